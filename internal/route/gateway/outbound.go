package gateway

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/route/guestfilter"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	// staleReportInterval limits the reports about one VM's packets to their sender.
	staleReportInterval = 50 * time.Millisecond
)

type staleSender struct {
	host ids.HostID
	vm   ids.VMID
}

func (s *shard) handleBacklog() {
	s.outboundMu.Lock()
	defer s.outboundMu.Unlock()
	s.backlog.popMessages(roundMessageCount, s.handleMessageLocked)
	s.writer.Flush()
}

// ownsHost is needed because the channel is not authenticated, and the permits and the packets of an instance must meet in one shard.
func (s *shard) ownsHost(host ids.HostID) bool {
	return tunnel.GetChannel(host)%len(s.shards) == s.index
}

func (s *shard) handleMessageLocked(message tunnel.Message) {
	switch message.Kind {
	case tunnel.KindFromGuest:
		if !s.ownsHost(message.From) {
			s.invalidCount.Add(1)
		} else if s.outboundHeld.hasPackets(message.VM) || !s.tryOutboundLocked(message.VM, message) {
			s.outboundHeld.holdPacket(message.VM, message)
			workqueue.Notify(s.packetHeld)
		}
	case tunnel.KindPermitChange:
		s.handlePermitLocked(message)
	case tunnel.KindAnnounce:
		if route, verdict := s.table.ObserveOwner(message.VM, message.From, message.Epoch); verdict == routelease.VerdictStale {
			s.staleAnnouncementCount.Add(1)
			s.reportStaleLocked(message.From, route)
		}
	case tunnel.KindProbe:
		s.fences.probes.recordPacketProbe(message.From)
		s.sendClock(message.From)
	case tunnel.KindPing:
		s.sendClock(message.From)
		s.writer.AppendControl(message.From, message.Record)
	case tunnel.KindServiceProbe:
		if !s.isOverloaded() {
			s.prober.recordAnswer(message.From, int64(message.Epoch))
		}
	case tunnel.KindEcho:
		s.writer.AppendControl(message.From, message.Record)
	case tunnel.KindInputLimit:
		s.inputLimits.setLimit(message, time.Now())
	case tunnel.KindRedirect:
		if owner, ok := message.GetRedirectOwner(); ok {
			s.table.ObserveOwner(message.VM, owner, message.Epoch)
			// The acknowledgement must follow every packet that used the older route.
			s.waitForInbound()
			s.writer.AppendControl(message.From, tunnel.Record{Kind: tunnel.KindRedirectAck, VM: message.VM, Epoch: message.Epoch})
		}
	}
}

// tryOutboundLocked forwards or rejects a guest's packet, or returns false if it lacks a lease or a permit.
func (s *shard) tryOutboundLocked(_ ids.VMID, message tunnel.Message) bool {
	source, destination, ok := tunnel.ParseAddresses(message.Payload)
	if !ok {
		s.invalidCount.Add(1)
		return true
	}
	isForDNS := destination == s.path.dnsAddress
	isForGuest := !isForDNS && s.path.network.Contains(destination)
	outputLock := &s.outputLocks[message.VM%ids.VMID(len(s.outputLocks))]
	outputLock.Lock()
	defer outputLock.Unlock()
	now, permitExpiry := s.fences.applyFences(), s.permits.getExpiry(message)
	route, verdict := s.outboundRoutes.ObserveOwner(message.VM, message.From, message.Epoch, now)
	switch {
	case verdict == routelease.VerdictNoLease:
		return false
	case verdict == routelease.VerdictStale:
		s.staleCount.Add(1)
		s.reportStaleLocked(message.From, route)
	case source != route.Address && !s.path.public.isOutputOf(route.Address, message.Payload, destination),
		isForDNS && !guestfilter.IsForDNSPort(message.Payload),
		!isForDNS && !isForGuest && !s.guestFilter.AllowsPacket(message.Payload):
		s.invalidCount.Add(1)
	case routelease.HasExpired(permitExpiry, now):
		s.requestPermitLocked(message)
		return false
	case isForGuest:
		s.inboundMu.Lock()
		s.routeInboundLocked(destination, message, now)
		s.inboundMu.Unlock()
	default:
		return s.tryWriteLocked(message, permitExpiry, now)
	}
	return true
}

// tryWriteLocked writes a permitted packet to the device, or returns false if its lease or its permit expires first.
func (s *shard) tryWriteLocked(message tunnel.Message, permitExpiry, now time.Time) bool {
	expiry := s.outboundRoutes.GetExpiry(message.VM, message.Epoch, now)
	if permitExpiry.Before(expiry) {
		expiry = permitExpiry
	}
	isWritten, hasExpired := s.queue.writePacketBefore(message.Payload, expiry, now)
	if isWritten {
		s.countForwarded(message.Payload)
	} else if !hasExpired {
		s.writeFailureCount.Add(1)
	}
	return !hasExpired
}

func (s *shard) reportStaleLocked(host ids.HostID, route routelease.Route) {
	if time.Since(s.lastReportReset) > staleReportInterval {
		clear(s.reportedSenders)
		s.lastReportReset = time.Now()
	}
	sender := staleSender{host, route.VM}
	if _, isReported := s.reportedSenders[sender]; !isReported {
		s.reportedSenders[sender] = struct{}{}
		s.writer.AppendControl(host, tunnel.Record{Kind: tunnel.KindStale, VM: route.VM, Epoch: route.Epoch})
	}
}
