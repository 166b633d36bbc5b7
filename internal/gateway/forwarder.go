package gateway

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/ids"
	"evac/internal/overlay/tunnel"
	"evac/internal/routelease"
	"evac/internal/workqueue"
)

const (
	// Held packets are retried after a heartbeat reply, but within these intervals.
	minRetryInterval = 5 * time.Millisecond
	maxRetryInterval = 500 * time.Millisecond
	// staleReportInterval limits the reports about one VM's packets to their sender.
	staleReportInterval = 50 * time.Millisecond
)

type staleSender struct {
	host ids.HostID
	vm   ids.VMID
}

// forwarder moves packets between the TUN device and the overlay. Inbound is towards guests.
type forwarder struct {
	device    *tunDevice
	socket    *tunnel.Socket
	leases    *routelease.Client
	table     *routelease.Table
	vmNetwork netip.Prefix
	// packetHeld is ready after a packet was put on hold.
	packetHeld chan struct{}

	staleCount, staleAnnouncementCount, invalidCount, writeFailureCount atomic.Int64
	forwardedPacketCount, forwardedByteCount                            atomic.Int64

	// outboundMu guards the next fields. It is held from a lease check to the TUN write, so the
	// epochs of a VM never decrease on the device. It is acquired before inboundMu.
	outboundMu   sync.Mutex
	outboundHeld holdQueues[ids.VMID]
	// reportedSenders have been sent KindStale since lastReportReset.
	reportedSenders map[staleSender]struct{}
	lastReportReset time.Time
	// needsFlush is true if outbound processing has appended to writer.
	needsFlush bool

	// inboundMu guards the next fields. It is held from a route lookup to the append to writer,
	// so a KindRedirectAck follows every packet that used the older route.
	inboundMu   sync.Mutex
	inboundHeld holdQueues[netip.Addr]
	writer      *tunnel.Writer
}

func newForwarder(device *tunDevice, socket *tunnel.Socket, leases *routelease.Client, vmNetwork netip.Prefix) *forwarder {
	return &forwarder{
		device: device, socket: socket, leases: leases, table: leases.GetTable(), vmNetwork: vmNetwork,
		packetHeld:      make(chan struct{}, 1),
		reportedSenders: make(map[staleSender]struct{}),
		writer:          socket.NewWriter(),
	}
}

func (f *forwarder) handleDeviceBatch(packets [][]byte) {
	f.inboundMu.Lock()
	defer f.inboundMu.Unlock()
	for _, packet := range packets {
		// The kernel also sends IPv6 neighbor discovery to the device.
		if _, destination, ok := tunnel.ParseAddresses(packet); ok && f.vmNetwork.Contains(destination) {
			f.routeInboundLocked(destination, tunnel.Message{Record: tunnel.Record{Payload: packet}})
		}
	}
	f.writer.Flush()
}

func (f *forwarder) routeInboundLocked(destination netip.Addr, message tunnel.Message) {
	if f.inboundHeld.hasPackets(destination) || !f.tryInboundLocked(destination, message) {
		f.inboundHeld.holdPacket(destination, message)
		workqueue.Notify(f.packetHeld)
	}
}

// tryInboundLocked returns false if destination has no valid route.
func (f *forwarder) tryInboundLocked(destination netip.Addr, message tunnel.Message) bool {
	route, ok := f.table.GetRoute(destination)
	if ok {
		f.writer.Append(route.Owner, tunnel.Record{Kind: tunnel.KindToGuest, VM: route.VM, Epoch: route.Epoch, Payload: message.Payload})
		f.countForwarded(message.Payload)
	}
	return ok
}

// retryInboundLocked is tryInboundLocked for a held packet. The hold can outlast the takeover
// delay, so a packet from a guest is dropped unless its epoch is still accepted.
func (f *forwarder) retryInboundLocked(destination netip.Addr, message tunnel.Message) bool {
	if message.Kind == tunnel.KindFromGuest {
		if _, verdict := f.table.ObserveOwner(message.VM, message.From, message.Epoch); verdict != routelease.VerdictAccepted {
			f.inboundHeld.droppedCount.Add(1)
			return true
		}
	}
	return f.tryInboundLocked(destination, message)
}

func (f *forwarder) handleSocketBatch(messages []tunnel.Message) {
	f.outboundMu.Lock()
	defer f.outboundMu.Unlock()
	for _, message := range messages {
		switch message.Kind {
		case tunnel.KindFromGuest:
			if f.outboundHeld.hasPackets(message.VM) || !f.tryOutboundLocked(message.VM, message) {
				f.outboundHeld.holdPacket(message.VM, message)
				workqueue.Notify(f.packetHeld)
			}
		case tunnel.KindAnnounce:
			if route, verdict := f.table.ObserveOwner(message.VM, message.From, message.Epoch); verdict == routelease.VerdictStale {
				f.staleAnnouncementCount.Add(1)
				f.reportStaleLocked(message.From, route)
			}
		case tunnel.KindRedirect:
			if owner, ok := message.GetRedirectOwner(); ok {
				f.table.ObserveOwner(message.VM, owner, message.Epoch)
				f.replyLocked(message.From, tunnel.Record{Kind: tunnel.KindRedirectAck, VM: message.VM, Epoch: message.Epoch})
			}
		}
	}
	f.flushRepliesLocked()
}

// tryOutboundLocked forwards or rejects a guest's packet, or returns false if its VM has no lease.
func (f *forwarder) tryOutboundLocked(vm ids.VMID, message tunnel.Message) bool {
	source, destination, ok := tunnel.ParseAddresses(message.Payload)
	if !ok {
		f.invalidCount.Add(1)
		return true
	}
	isForGuest := f.vmNetwork.Contains(destination)
	route, verdict := f.table.ObserveOwner(vm, message.From, message.Epoch)
	switch {
	case verdict == routelease.VerdictNoLease:
		return false
	case verdict == routelease.VerdictStale:
		f.staleCount.Add(1)
		f.reportStaleLocked(message.From, route)
	case source != route.Address:
		f.invalidCount.Add(1)
	case isForGuest:
		f.inboundMu.Lock()
		f.routeInboundLocked(destination, message)
		f.inboundMu.Unlock()
		f.needsFlush = true
	case f.device.writePacket(message.Payload):
		f.countForwarded(message.Payload)
	default:
		f.writeFailureCount.Add(1)
	}
	return true
}

func (f *forwarder) reportStaleLocked(host ids.HostID, route routelease.Route) {
	if time.Since(f.lastReportReset) > staleReportInterval {
		clear(f.reportedSenders)
		f.lastReportReset = time.Now()
	}
	sender := staleSender{host, route.VM}
	if _, isReported := f.reportedSenders[sender]; !isReported {
		f.reportedSenders[sender] = struct{}{}
		f.replyLocked(host, tunnel.Record{Kind: tunnel.KindStale, VM: route.VM, Epoch: route.Epoch})
	}
}

// replyLocked requires outboundMu.
func (f *forwarder) replyLocked(to ids.HostID, record tunnel.Record) {
	f.inboundMu.Lock()
	defer f.inboundMu.Unlock()
	f.writer.Append(to, record)
	f.needsFlush = true
}

// flushRepliesLocked requires outboundMu.
func (f *forwarder) flushRepliesLocked() {
	if f.needsFlush {
		f.needsFlush = false
		f.inboundMu.Lock()
		defer f.inboundMu.Unlock()
		f.writer.Flush()
	}
}

func (f *forwarder) countForwarded(packet []byte) {
	f.forwardedPacketCount.Add(1)
	f.forwardedByteCount.Add(int64(len(packet)))
}

// runRetries releases held packets until ctx ends. It is idle while none are held.
func (f *forwarder) runRetries(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.packetHeld:
		}
		for f.retryHeldPackets() {
			time.Sleep(minRetryInterval)
			select {
			case <-ctx.Done():
				return
			case <-f.leases.Updated():
			case <-f.packetHeld: // The packet may have given its route an owner.
			case <-time.After(maxRetryInterval):
			}
		}
	}
}

// retryHeldPackets reports whether packets remain.
func (f *forwarder) retryHeldPackets() bool {
	f.outboundMu.Lock()
	hasOutbound := f.outboundHeld.retryPackets(f.tryOutboundLocked)
	f.outboundMu.Unlock()
	f.inboundMu.Lock()
	defer f.inboundMu.Unlock()
	hasInbound := f.inboundHeld.retryPackets(f.retryInboundLocked)
	f.writer.Flush()
	return hasOutbound || hasInbound
}

func (f *forwarder) getStats() Stats {
	return Stats{
		StalePacketsRejected:       f.staleCount.Load(),
		StaleAnnouncementsRejected: f.staleAnnouncementCount.Load(),
		ForwardedPackets:           f.forwardedPacketCount.Load(),
		ForwardedBytes:             f.forwardedByteCount.Load(),
		UnroutablePackets:          f.inboundHeld.droppedCount.Load() + f.outboundHeld.droppedCount.Load(),
		InvalidPackets:             f.invalidCount.Load(),
		InvalidDatagrams:           f.socket.GetInvalidDatagramCount(),
		SendFailures:               f.socket.GetSendFailureCount() + f.writeFailureCount.Load(),
		RouteCount:                 f.table.CountValidRoutes(),
	}
}
