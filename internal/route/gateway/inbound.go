package gateway

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

// readDevice forwards one batch from the device. If that does not empty its queue, the shard is behind. It then moves the
// packets to inboundBacklog, which costs a small part of forwarding them, so that a flooded VM does not delay the others.
func (s *shard) readDevice() error {
	for start, batchCount := time.Now(), 1; ; batchCount++ {
		packets, err := s.queue.readPackets()
		if err != nil {
			return err
		}
		isFull, messages := len(packets) == tunBatchSize, s.admitPackets(packets)
		if !isFull && s.inboundBacklog.isEmpty() {
			s.routeInbound(messages)
		} else {
			s.inboundBacklog.pushMessages(messages)
		}
		if !isFull {
			s.deviceLagStart = time.Time{}
			return nil
		}
		if batchCount >= minReadBatchCount && time.Since(start) >= maxReadDuration {
			s.deviceLagStart = cmp.Or(s.deviceLagStart, start)
			return nil
		}
	}
}

// admitPackets returns a message for each packet to a VM, which is valid until the next call. Its field VM has the VM's address.
func (s *shard) admitPackets(packets [][]byte) []tunnel.Message {
	now, messages := time.Now(), s.admittedMessages[:0]
	for _, packet := range packets {
		// The kernel also sends IPv6 neighbor discovery to the device.
		source, destination, isForVM := tunnel.ParseAddresses(packet)
		if isForVM && !s.path.network.Contains(destination) {
			destination, isForVM = s.path.public.admitInput(packet, destination, now)
		}
		if isForVM && s.path.recordInput(source, destination) {
			octets := destination.As4()
			messages = append(messages, tunnel.Message{Record: tunnel.Record{Kind: tunnel.KindToGuest, VM: ids.VMID(binary.BigEndian.Uint32(octets[:])), Payload: packet}})
		}
	}
	return messages
}

// routeInbound forwards messages, which come from admitPackets, and then a batch of inboundBacklog. It applies the fences first, so a backlog
// in the socket does not keep packets on an old route. The caller must flush s.writer.
func (s *shard) routeInbound(messages []tunnel.Message) {
	now := s.fences.applyFences()
	s.inboundMu.Lock()
	defer s.inboundMu.Unlock()
	routeMessage := func(message tunnel.Message) {
		var octets [4]byte
		binary.BigEndian.PutUint32(octets[:], uint32(message.VM))
		s.routeInboundLocked(netip.AddrFrom4(octets), message, now)
	}
	for _, message := range messages {
		routeMessage(message)
	}
	s.inboundBacklog.popMessages(tunBatchSize, routeMessage)
}

func (s *shard) routeInboundLocked(destination netip.Addr, message tunnel.Message, now time.Time) {
	if !s.inboundHeld.hasPackets(destination) && s.tryInboundLocked(destination, message, now) {
		return
	}
	if s.table.HasAddress(destination) {
		s.inboundHeld.holdPacket(destination, message)
	} else {
		s.inboundHeld.holdUnknownPacket(destination, message)
	}
	workqueue.Notify(s.packetHeld)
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
