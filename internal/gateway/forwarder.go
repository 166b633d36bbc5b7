package gateway

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/overlay/tunnel"
	"evac/internal/routelease"
	"evac/internal/workqueue"
)

const (
	// Held packets are retried after a heartbeat reply, but within these intervals.
	minRetryInterval = 5 * time.Millisecond
	maxRetryInterval = 500 * time.Millisecond
)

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

	confirmations confirmationTable

	shards      []*outboundShard
	freeBatches sync.Pool

	// inboundMu guards the next fields. It is held from a route lookup to the append to writer,
	// so a KindRedirectAck follows every packet that used the older route.
	inboundMu   sync.Mutex
	inboundHeld holdQueues[netip.Addr]
	writer      *tunnel.Writer
}

func newForwarder(device *tunDevice, socket *tunnel.Socket, leases *routelease.Client, vmNetwork netip.Prefix) *forwarder {
	f := &forwarder{
		device: device, socket: socket, leases: leases, table: leases.GetTable(), vmNetwork: vmNetwork,
		packetHeld: make(chan struct{}, 1),
		writer:     socket.NewWriter(),
	}
	f.freeBatches.New = func() any { return new(messageBatch) }
	for range min(max(runtime.GOMAXPROCS(0)/2, 1), maxShardCount) {
		f.shards = append(f.shards, &outboundShard{
			forwarder: f, reportedSenders: make(map[staleSender]struct{}), batches: make(chan *messageBatch, shardQueueLength),
		})
	}
	return f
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
// delay, so a packet from a guest is dropped unless its epoch is still accepted, and waits for a
// confirmation like any other delayed packet.
func (f *forwarder) retryInboundLocked(destination netip.Addr, message tunnel.Message) bool {
	if message.Kind == tunnel.KindFromGuest {
		if _, verdict := f.table.ObserveOwner(message.VM, message.From, message.Epoch); verdict != routelease.VerdictAccepted {
			f.inboundHeld.droppedCount.Add(1)
			return true
		}
		if time.Until(f.confirmations.getDeadline(message)) <= 0 {
			if _, hasRoute := f.table.GetRoute(destination); hasRoute && f.confirmations.startRequest(message) {
				f.writer.Append(message.From, tunnel.Record{Kind: tunnel.KindConfirmRequest, VM: message.VM, Epoch: message.Epoch})
			}
			return false
		}
	}
	return f.tryInboundLocked(destination, message)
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
	hasOutbound := false
	for _, shard := range f.shards {
		shard.outboundMu.Lock()
		hasOutbound = shard.outboundHeld.retryPackets(shard.tryOutboundLocked) || hasOutbound
		shard.outboundMu.Unlock()
	}
	f.inboundMu.Lock()
	defer f.inboundMu.Unlock()
	hasInbound := f.inboundHeld.retryPackets(f.retryInboundLocked)
	f.writer.Flush()
	return hasOutbound || hasInbound
}

func (f *forwarder) getStats() Stats {
	droppedCount := f.inboundHeld.droppedCount.Load()
	for _, shard := range f.shards {
		droppedCount += shard.outboundHeld.droppedCount.Load()
	}
	return Stats{
		StalePacketsRejected:       f.staleCount.Load(),
		StaleAnnouncementsRejected: f.staleAnnouncementCount.Load(),
		ForwardedPackets:           f.forwardedPacketCount.Load(),
		ForwardedBytes:             f.forwardedByteCount.Load(),
		UnroutablePackets:          droppedCount,
		InvalidPackets:             f.invalidCount.Load(),
		InvalidDatagrams:           f.socket.GetInvalidDatagramCount(),
		SendFailures:               f.socket.GetSendFailureCount() + f.writeFailureCount.Load(),
		RouteCount:                 f.table.CountValidRoutes(),
	}
}
