package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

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
	// spareThreadCount is the number of threads for heartbeats and gossip. A busy shard does not yield its own.
	spareThreadCount = 2
	// Between two rounds, a shard lets input collect for a part of the packing interval, up to maxBatchDelay.
	batchDelayDivisor, maxBatchDelay = 8, 100 * time.Microsecond
	// maxHeavyVMCount VMs may exceed their shares of a shard that still serves the others well.
	maxHeavyVMCount = 8
	// stopPollTimeoutMS is how soon an idle shard notices the end of its context.
	stopPollTimeoutMS = 250
)

// shardCount is fixed before reserveThreads changes GOMAXPROCS.
var shardCount = min(runtime.GOMAXPROCS(0), tunnel.ChannelCount)

func reserveThreads() { runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), shardCount+spareThreadCount)) }

// shard forwards a part of the packets in one goroutine, with a socket queue and a TUN queue of its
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
	// isBusy is false while the shard waits for input.
	isBusy atomic.Bool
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

// forwardPackets serves both directions in turn until ctx ends or the device fails. It empties the
// socket before it forwards: to queue or drop a packet costs a small part of its write to the device,
// so a backlog forms in the fair queue and not in the kernel, where it would delay all VMs.
func (s *shard) forwardPackets(ctx context.Context) error {
	pushMessages := s.queueMessages
	descriptors := []unix.PollFd{
		{Fd: int32(s.receiver.GetDescriptor()), Events: unix.POLLIN}, {Fd: int32(s.queue.fd), Events: unix.POLLIN},
		{Fd: int32(s.writer.GetTimerDescriptor()), Events: unix.POLLIN},
	}
	for stop := ctx.Done(); ; {
		select {
		case <-stop:
			return nil
		default:
		}
		if hasInput, err := s.waitForInput(descriptors); err != nil {
			return fmt.Errorf("poll the overlay socket and the TUN device: %w", err)
		} else if !hasInput && !s.hasBacklog() {
			continue
		}
		if descriptors[0].Revents != 0 {
			for start := time.Now(); s.receiver.ReceiveBatch(pushMessages) && time.Since(start) < maxReadDuration; {
			}
		}
		s.handleBacklog()
		if descriptors[1].Revents == 0 {
			s.deviceLagStart = time.Time{}
		} else if err := s.readDevice(); err != nil {
			return err
		}
		if !s.inboundBacklog.isEmpty() {
			s.routeInbound(nil)
		}
		if descriptors[2].Revents != 0 {
			s.writer.HandleTimer()
		}
	}
}

func (s *shard) hasBacklog() bool {
	return !s.backlog.isEmpty() || !s.inboundBacklog.isEmpty() || !s.deviceLagStart.IsZero()
}

// isOverloaded reports whether the shard delays packets that a probe overtakes: those in the device, or those of more than a few VMs.
func (s *shard) isOverloaded() bool {
	return !s.deviceLagStart.IsZero() && time.Since(s.deviceLagStart) > maxBurstDuration ||
		max(s.backlog.countStandingQueues(), s.inboundBacklog.countStandingQueues()) > maxHeavyVMCount
}

// waitForInput does not wait while the shard has a backlog. The last of descriptors is the writer's timer.
func (s *shard) waitForInput(descriptors []unix.PollFd) (hasInput bool, err error) {
	if s.hasBacklog() {
		return pollBriefly(descriptors, 0)
	}
	if interval := s.socket.GetInterval(); interval > 0 && s.isBusy.Load() {
		// On a busy gateway, a wake-up for each packet would cost more than the packet.
		_, _ = pollBriefly(descriptors[len(descriptors)-1:], min(interval/batchDelayDivisor, maxBatchDelay))
		if hasInput, err = pollBriefly(descriptors, 0); hasInput || err != nil {
			return hasInput, err
		}
	}
	s.isBusy.Store(false)
	count, err := unix.Poll(descriptors, stopPollTimeoutMS)
	if s.isBusy.Store(count > 0); errors.Is(err, unix.EINTR) {
		return false, nil
	}
	return count > 0, err
}

// pollBriefly makes a raw system call, so the thread keeps its processor and does not wake the runtime's monitor thread.
func pollBriefly(descriptors []unix.PollFd, timeout time.Duration) (hasInput bool, err error) {
	timespec := unix.NsecToTimespec(timeout.Nanoseconds())
	count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptors[0])), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
	if errno != 0 && errno != unix.EINTR {
		return false, errno
	}
	return int(count) > 0, nil
}

func (s *shard) countForwarded(packet []byte) {
	s.forwardedPacketCount.Add(1)
	s.forwardedByteCount.Add(int64(len(packet)))
}
