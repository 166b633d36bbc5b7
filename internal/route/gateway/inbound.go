package gateway

import (
	"net/netip"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

// handleDeviceBatch applies the fences first, so a backlog in the socket does not keep packets on an old route.
func (s *shard) handleDeviceBatch(packets [][]byte) {
	now := s.fences.applyFences()
	defer s.writer.Flush()
	s.inboundMu.Lock()
	defer s.inboundMu.Unlock()
	for _, packet := range packets {
		// The kernel also sends IPv6 neighbor discovery to the device.
		source, destination, isForVM := tunnel.ParseAddresses(packet)
		if isForVM && !s.path.network.Contains(destination) {
			destination, isForVM = s.path.public.admitInput(packet, destination, now)
		}
		if isForVM && s.path.recordInput(source, destination) {
			s.routeInboundLocked(destination, tunnel.Message{Record: tunnel.Record{Payload: packet}}, now)
		}
	}
}

func (s *shard) routeInboundLocked(destination netip.Addr, message tunnel.Message, now time.Time) {
	if s.inboundHeld.hasPackets(destination) || !s.tryInboundLocked(destination, message, now) {
		s.inboundHeld.holdPacket(destination, message)
		workqueue.Notify(s.packetHeld)
	}
}

// tryInboundLocked returns false if destination has no valid route.
func (s *shard) tryInboundLocked(destination netip.Addr, message tunnel.Message, now time.Time) bool {
	route, ok := s.inboundRoutes.GetRoute(destination, now)
	if ok && s.inputLimits.admitPacket(route.Owner, route.VM, message.Payload, now) {
		if message.Kind == tunnel.KindFromGuest {
			tunnel.AddSenderTag(message.Payload, message.VM, message.Epoch)
		}
		s.writer.Append(route.Owner, tunnel.Record{Kind: tunnel.KindToGuest, VM: route.VM, Epoch: route.Epoch, Payload: message.Payload})
		s.countForwarded(message.Payload)
	}
	return ok
}

// retryInboundLocked is tryInboundLocked for a held packet. The hold can outlast the takeover
// delay, so a packet from a guest is dropped unless its epoch is still accepted. Without a permit it returns to the
// outbound hold queue. It requires outboundMu too.
func (s *shard) retryInboundLocked(destination netip.Addr, message tunnel.Message) bool {
	now := s.fences.applyFences()
	if message.Kind == tunnel.KindFromGuest {
		if _, verdict := s.inboundRoutes.ObserveOwner(message.VM, message.From, message.Epoch, now); verdict != routelease.VerdictAccepted {
			s.inboundHeld.droppedCount.Add(1)
			return true
		}
		if _, hasRoute := s.inboundRoutes.GetRoute(destination, now); !hasRoute {
			return false
		}
		if s.outboundHeld.hasPackets(message.VM) || routelease.HasExpired(s.permits.getExpiry(message), now) {
			s.outboundHeld.holdPacket(message.VM, message)
			return true
		}
	}
	return s.tryInboundLocked(destination, message, now)
}

// waitForInbound returns when every packet whose route any shard has looked up is in the queue of its host.
func (f *forwarder) waitForInbound() {
	for _, s := range f.shards {
		s.inboundMu.Lock()
		s.inboundMu.Unlock() //nolint:staticcheck // The mutex is a barrier.
	}
}
