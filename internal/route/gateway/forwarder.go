package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/route/guestfilter"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	// Held packets are retried after a heartbeat reply, but within these intervals.
	minRetryInterval = 5 * time.Millisecond
	maxRetryInterval = 500 * time.Millisecond
)

// forwarder moves packets between the TUN device and the overlay. Inbound is towards guests.
type forwarder struct {
	socket, fenceSocket *tunnel.Socket
	leases              *routelease.Client
	table               *routelease.Table
	path                *kernelPath
	guestFilter         *guestfilter.Filter
	prober              *serviceProber
	// packetHeld is ready after a packet was put on hold.
	packetHeld chan struct{}

	staleCount, staleAnnouncementCount, invalidCount, writeFailureCount atomic.Int64

	fences      fenceReader
	inputLimits inputLimits

	// outputLocks has a mutex for each VM, by its ID. A shard holds it from a lease check to the TUN write, so the epochs of a
	// VM never decrease on the device, although its hosts use different shards. It is acquired between outboundMu and inboundMu.
	outputLocks [1024]sync.Mutex

	shards  []*shard
	workers workerSet
}

// newForwarder creates a shard for each queue of device.
func newForwarder(device tunDevice, socket, fenceSocket *tunnel.Socket, leases *routelease.Client, probes *probeMonitor, path *kernelPath) *forwarder {
	f := &forwarder{
		socket: socket, fenceSocket: fenceSocket, leases: leases, table: leases.GetTable(), path: path,
		packetHeld: make(chan struct{}, 1), prober: newServiceProber(),
	}
	f.fences.table, f.fences.probes, f.fences.receiver = f.table, probes, fenceSocket.NewReceiver(0)
	for index, queue := range device {
		s := &shard{
			forwarder: f, index: index, queue: queue, receiver: socket.NewReceiver(index), writer: socket.GetWriter(index),
			outboundRoutes: f.table.NewCache(), inboundRoutes: f.table.NewCache(), reportedSenders: make(map[staleSender]struct{}),
		}
		s.pushMessages = s.queueMessages
		s.descriptors = [...]int{sourceSocket: s.receiver.GetDescriptor(), sourceDevice: queue.fd, sourceTimer: s.writer.GetTimerDescriptor()}
		f.shards = append(f.shards, s)
	}
	f.workers.shards, f.workers.getInterval = f.shards, socket.GetInterval
	return f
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
	hasPackets := false
	for _, s := range f.shards {
		s.outboundMu.Lock()
		s.inboundMu.Lock()
		hasPackets = s.inboundHeld.retryPackets(s.retryInboundLocked) || hasPackets
		s.inboundMu.Unlock()
		hasPackets = s.outboundHeld.retryPackets(s.tryOutboundLocked) || hasPackets
		s.writer.Flush()
		s.outboundMu.Unlock()
	}
	return hasPackets
}

func (f *forwarder) getStats() Stats {
	var droppedCount, overloadCount, packetCount, byteCount, heldInboundCount, heldOutboundCount int64
	for _, s := range f.shards {
		droppedCount += s.inboundHeld.droppedCount.Load() + s.outboundHeld.droppedCount.Load()
		overloadCount += s.backlog.droppedCount.Load() + s.inboundBacklog.droppedCount.Load()
		heldInboundCount += s.inboundHeld.heldCount.Load()
		heldOutboundCount += s.outboundHeld.heldCount.Load()
		packetCount += s.forwardedPacketCount.Load()
		byteCount += s.forwardedByteCount.Load()
	}
	return Stats{
		StalePacketsRejected:       f.staleCount.Load(),
		StaleAnnouncementsRejected: f.staleAnnouncementCount.Load(),
		ForwardedPackets:           packetCount,
		ForwardedBytes:             byteCount,
		Datagrams:                  f.socket.GetDatagramCount(),
		DatagramKinds:              f.socket.CountDatagramsByKind(),
		HeldInboundPackets:         heldInboundCount,
		HeldOutboundPackets:        heldOutboundCount,
		PackingInterval:            f.socket.GetInterval(),
		OverloadPackets:            overloadCount,
		PublicPacketsLimited:       f.path.public.limitedCount.Load(),
		UnroutablePackets:          droppedCount,
		InvalidPackets:             f.invalidCount.Load(),
		InvalidDatagrams:           f.socket.GetInvalidDatagramCount() + f.fenceSocket.GetInvalidDatagramCount(),
		SendFailures:               f.socket.GetSendFailureCount() + f.writeFailureCount.Load(),
		RouteCount:                 f.table.CountValidRoutes(),
		FenceBlockedAgentCount:     f.fences.probes.countBlockedAgents(),
		RepairCount:                f.path.repairCount.Load(),
		ForwardingFailure:          f.path.getFailure(),
	}
}
