package gateway

import (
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
	// roundMessageCount is the number of messages that a shard handles between two reads of its socket.
	roundMessageCount = 128
	// maxReadDuration limits the reading in one round, so that a shard also forwards under any load.
	maxReadDuration = time.Millisecond
	// A shard that is behind reads at least minReadBatchCount batches from the device for each that it forwards, however slow its CPU is.
	minReadBatchCount = 4
	// spareThreadCount is the number of threads for heartbeats and gossip. A busy worker does not yield its own.
	spareThreadCount = 2
	// maxHeavyVMCount VMs may exceed their shares of a shard that still serves the others well.
	maxHeavyVMCount = 8
)

// These index the descriptors of a shard.
const (
	sourceSocket = iota
	sourceDevice
	sourceTimer
	sourceCount
)

// shardCount is fixed before reserveThreads changes GOMAXPROCS.
var shardCount = min(runtime.GOMAXPROCS(0), tunnel.ChannelCount)

func reserveThreads() { runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), shardCount+spareThreadCount)) }

// shard forwards a part of the packets in one worker at a time, with a socket queue and a TUN queue of its
// own. The shards share the send queue of each host. The kernel passes all
// records from one host to one shard, in their order of arrival, and assigns each inbound flow to a shard.
type shard struct {
	*forwarder
	index    int
	queue    *tunQueue
	receiver *tunnel.Receiver
	writer   *tunnel.Writer
	// backlog holds the messages from the socket, and inboundBacklog results of admitPackets.
	backlog, inboundBacklog fairQueue
	admittedMessages        [tunBatchSize]tunnel.Message
	// pushMessages is queueMessages, bound once because a method value allocates.
	pushMessages func([]tunnel.Message)
	descriptors  [sourceCount]int
	// events marks the descriptors that are readable. busyTime is the duration of the rounds in the worker's current load period.
	events   [sourceCount]bool
	busyTime time.Duration
	// deviceLagStart is zero if the last round has emptied the TUN queue, and otherwise the start of the first such round.
	deviceLagStart time.Time

	forwardedPacketCount, forwardedByteCount atomic.Int64

	// outboundMu guards the next fields. It is acquired before the inboundMu of any shard.
	outboundMu     sync.Mutex
	outboundRoutes *routelease.Cache
	outboundHeld   holdQueues[ids.VMID]
	permits        permitTable
	// reportedSenders have been sent KindStale since lastReportReset.
	reportedSenders map[staleSender]struct{}
	lastReportReset time.Time

	// inboundMu guards the next fields. It is held from a route lookup to the append to writer.
	inboundMu     sync.Mutex
	inboundRoutes *routelease.Cache
	inboundHeld   holdQueues[netip.Addr]
}

// runRound serves both directions once, according to s.events. It empties the
// socket before it forwards: to queue or drop a packet costs a small part of its write to the device,
// so a backlog forms in the fair queue and not in the kernel, where it would delay all VMs.
func (s *shard) runRound() error {
	events := s.events
	s.events = [sourceCount]bool{}
	if events[sourceSocket] {
		for start := time.Now(); s.receiver.ReceiveBatch(s.pushMessages) && time.Since(start) < maxReadDuration; {
		}
	}
	if !s.backlog.isEmpty() {
		s.handleBacklog()
	}
	if !events[sourceDevice] {
		s.deviceLagStart = time.Time{}
	} else if err := s.readDevice(); err != nil {
		return err
	}
	if !s.inboundBacklog.isEmpty() {
		s.routeInbound(nil)
	}
	if events[sourceTimer] {
		s.writer.HandleTimer()
	}
	return nil
}

func (s *shard) hasBacklog() bool {
	return !s.backlog.isEmpty() || !s.inboundBacklog.isEmpty() || !s.deviceLagStart.IsZero()
}

// isOverloaded reports whether the shard delays packets that a probe overtakes: those in the device, or those of more than a few VMs.
func (s *shard) isOverloaded() bool {
	return !s.deviceLagStart.IsZero() && time.Since(s.deviceLagStart) > maxBurstDuration ||
		max(s.backlog.countStandingQueues(), s.inboundBacklog.countStandingQueues()) > maxHeavyVMCount
}

func (s *shard) countForwarded(packet []byte) {
	s.forwardedPacketCount.Add(1)
	s.forwardedByteCount.Add(int64(len(packet)))
}
