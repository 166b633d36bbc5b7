package gateway

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	maxShardCount = 4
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
	// packetHeld is ready after a packet was put on hold.
	packetHeld chan struct{}

	staleCount, staleAnnouncementCount, invalidCount, writeFailureCount atomic.Int64
	forwardedPacketCount, forwardedByteCount                            atomic.Int64

	fences fenceReader

	shards      []*shard
	freeBatches sync.Pool
}

// shard forwards a part of the packets, with one goroutine for each direction. A write to the TUN
// device or to the socket runs the kernel's forwarding path on the calling thread, so one thread
// would limit the whole gateway. All messages about one VM reach one shard, in their order of
// arrival. The kernel assigns each inbound flow to a queue.
type shard struct {
	*forwarder
	queue   *tunQueue
	batches chan *messageBatch
	// pending belongs to the receiver.
	pending *messageBatch
	// unfinishedBatchCount covers pending, batches and the batch that is being handled.
	unfinishedBatchCount atomic.Int64

	// outboundMu guards the next fields. It is held from a lease check to the TUN write, so the
	// epochs of a VM never decrease on the device. It is acquired before the inboundMu of any shard.
	outboundMu   sync.Mutex
	outboundHeld holdQueues[ids.VMID]
	// reportedSenders have been sent KindStale since lastReportReset.
	reportedSenders map[staleSender]struct{}
	lastReportReset time.Time
	// needsFlush is true if outbound processing has appended to writer.
	needsFlush bool

	// inboundMu guards the next fields. It is held from a route lookup to the append to writer.
	inboundMu   sync.Mutex
	inboundHeld holdQueues[netip.Addr]
	writer      *tunnel.Writer
}

func getShardCount() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), maxShardCount) }

// newForwarder creates a shard for each queue of device.
func newForwarder(device tunDevice, socket, fenceSocket *tunnel.Socket, leases *routelease.Client, probes *probeMonitor, path *kernelPath) *forwarder {
	f := &forwarder{
		socket: socket, fenceSocket: fenceSocket, leases: leases, table: leases.GetTable(), path: path,
		packetHeld: make(chan struct{}, 1),
	}
	f.fences.table, f.fences.probes, f.fences.receiver = f.table, probes, fenceSocket.NewReceiver()
	f.freeBatches.New = func() any { return new(messageBatch) }
	for _, queue := range device {
		f.shards = append(f.shards, &shard{
			forwarder: f, queue: queue, writer: socket.NewWriter(),
			reportedSenders: make(map[staleSender]struct{}), batches: make(chan *messageBatch, shardQueueLength),
		})
	}
	return f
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
	hasPackets := false
	for _, s := range f.shards {
		s.outboundMu.Lock()
		hasPackets = s.outboundHeld.retryPackets(s.tryOutboundLocked) || hasPackets
		s.outboundMu.Unlock()
		s.inboundMu.Lock()
		hasPackets = s.inboundHeld.retryPackets(s.retryInboundLocked) || hasPackets
		s.writer.Flush()
		s.inboundMu.Unlock()
	}
	return hasPackets
}

func (f *forwarder) getStats() Stats {
	var droppedCount int64
	for _, s := range f.shards {
		droppedCount += s.inboundHeld.droppedCount.Load() + s.outboundHeld.droppedCount.Load()
	}
	return Stats{
		StalePacketsRejected:       f.staleCount.Load(),
		StaleAnnouncementsRejected: f.staleAnnouncementCount.Load(),
		ForwardedPackets:           f.forwardedPacketCount.Load(),
		ForwardedBytes:             f.forwardedByteCount.Load(),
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
