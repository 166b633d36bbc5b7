package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"evac/internal/route/overlay/tunnel"
)

const (
	// A worker gives half of its load to a new one if it spends splitLoadPercent of a loadPeriod in its shards. Two workers
	// merge if they have needed less than mergeLoadPercent together during mergePeriod.
	splitLoadPercent, mergeLoadPercent = 75, 50
	loadPeriod, mergePeriod            = 20 * time.Millisecond, time.Second
	// Between two rounds, a worker lets input collect for a part of the packing interval, up to maxBatchDelay.
	batchDelayDivisor, maxBatchDelay = 8, 100 * time.Microsecond
	// busyPollTimeoutMS is how long a worker waits without releasing its processor of the Go runtime. Each release wakes two more threads.
	busyPollTimeoutMS = 5
	// stopPollTimeoutMS is how soon an idle worker notices the end of its context.
	stopPollTimeoutMS = 250
)

// workerSet serves the shards with as few goroutines as their load needs. With one for each shard, nearly every packet of a gateway
// below its capacity costs a wake-up, and under CPU shortage each shard gets only its fraction of the gateway's share
// (journal/packets/gateway-workers.md).
type workerSet struct {
	// getInterval returns the packing interval.
	getInterval func() time.Duration
	ctx         context.Context
	group       *errgroup.Group
	shards      []*shard

	mu      sync.Mutex
	workers []*worker
}

// worker waits for the descriptors of its shards. Each shard belongs to one worker, which passes it on only between rounds.
type worker struct {
	set   *workerSet
	epoll int
	// isBusy is false while the worker waits for input.
	isBusy atomic.Bool
	// hasNewShards is set while newShards is not empty.
	hasNewShards atomic.Bool

	// set.mu guards these. loadPercent is that of the latest mergePeriod, plus that of the workers merged since.
	newShards   []*shard
	loadPercent int

	shards []*shard
	events [tunnel.ChannelCount * sourceCount]unix.EpollEvent
	// mergeBusyTime is the time in the shards' rounds between the two starts.
	loadPeriodStart, mergePeriodStart time.Time
	mergeBusyTime                     time.Duration
}

// serveShards returns when ctx ends or a device fails.
func (s *workerSet) serveShards(ctx context.Context) error {
	s.group, s.ctx = errgroup.WithContext(ctx)
	if err := s.startWorker(slices.Clone(s.shards)); err != nil {
		return err
	}
	return s.group.Wait()
}

func (s *workerSet) startWorker(shards []*shard) error {
	w, err := s.addWorker(shards)
	if err == nil {
		s.group.Go(w.forwardPackets)
	}
	return err
}

func (s *workerSet) addWorker(shards []*shard) (*worker, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	w := &worker{set: s, epoll: epoll, shards: shards, loadPercent: splitLoadPercent, loadPeriodStart: time.Now(), mergePeriodStart: time.Now()}
	if err := w.changeInterest(unix.EPOLL_CTL_ADD, shards); err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	w.isBusy.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.workers = append(s.workers, w)
	return w, nil
}

func (s *workerSet) isAnyBusy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.workers, func(w *worker) bool { return w.isBusy.Load() })
}

func (w *worker) changeInterest(operation int, shards []*shard) error {
	for _, s := range shards {
		for source, descriptor := range s.descriptors {
			if err := unix.EpollCtl(w.epoll, operation, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.index), Pad: int32(source)}); err != nil {
				return fmt.Errorf("change the epoll events of shard %d: %w", s.index, err)
			}
		}
	}
	return nil
}

func (w *worker) forwardPackets() error {
	defer w.closeWorker()
	for stop := w.set.ctx.Done(); len(w.shards) > 0; {
		select {
		case <-stop:
			return nil
		default:
		}
		eventCount, err := w.waitForEvents()
		if err != nil {
			return fmt.Errorf("poll the overlay socket and the TUN device: %w", err)
		}
		if w.hasNewShards.Load() {
			w.takeNewShards()
		}
		for _, event := range w.events[:eventCount] {
			w.set.shards[event.Fd].events[event.Pad] = true
		}
		now, err := w.runRounds()
		if err != nil {
			return err
		}
		if now.Sub(w.loadPeriodStart) >= loadPeriod {
			if err := w.balanceLoad(now); err != nil {
				return err
			}
		}
	}
	return nil
}

// runRounds serves the shards that have work, and returns the time of its end. It flushes them last, so that their
// packets for one host share a datagram.
func (w *worker) runRounds() (now time.Time, err error) {
	served := make([]*shard, 0, tunnel.ChannelCount)
	now = time.Now()
	chargeTime := func(s *shard) {
		start := now
		now = time.Now()
		s.busyTime += now.Sub(start)
	}
	for _, s := range w.shards {
		if s.events == [sourceCount]bool{} && !s.hasBacklog() {
			continue
		}
		if err := s.runRound(); err != nil {
			return now, err
		}
		served = append(served, s)
		chargeTime(s)
	}
	for _, s := range served {
		s.writer.Flush()
		chargeTime(s)
	}
	return now, nil
}

func (w *worker) closeWorker() {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	w.set.workers = slices.DeleteFunc(w.set.workers, func(other *worker) bool { return other == w })
	_ = unix.Close(w.epoll)
}

// waitForEvents does not wait while a shard has a backlog.
func (w *worker) waitForEvents() (eventCount int, err error) {
	if slices.ContainsFunc(w.shards, (*shard).hasBacklog) {
		return w.pollBriefly(0)
	}
	if w.isBusy.Load() {
		if interval := w.set.getInterval(); interval > 0 {
			// On a busy gateway, a wake-up for each packet would cost more than the packet.
			delay := unix.NsecToTimespec(min(interval/batchDelayDivisor, maxBatchDelay).Nanoseconds())
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0)
		}
		w.isBusy.Store(false)
		eventCount, err = w.pollBriefly(busyPollTimeoutMS)
	} else if eventCount, err = unix.EpollWait(w.epoll, w.events[:], stopPollTimeoutMS); errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	w.isBusy.Store(eventCount > 0)
	return eventCount, err
}

// pollBriefly makes a raw system call, so the thread keeps its processor and does not wake the runtime's monitor thread.
func (w *worker) pollBriefly(timeoutMS uintptr) (eventCount int, err error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epoll), uintptr(unsafe.Pointer(&w.events)), uintptr(len(w.events)), timeoutMS, 0, 0)
	if errno != 0 && errno != unix.EINTR {
		return 0, errno
	}
	return max(int(count), 0), nil
}

func (w *worker) takeNewShards() {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	w.takeNewShardsLocked()
}

func (w *worker) takeNewShardsLocked() {
	w.shards, w.newShards = append(w.shards, w.newShards...), nil
	w.hasNewShards.Store(false)
}

// balanceLoad ends a loadPeriod. After a merge the worker has no shards.
func (w *worker) balanceLoad(now time.Time) error {
	var busyTime time.Duration
	for _, s := range w.shards {
		busyTime += s.busyTime
	}
	var moved []*shard
	if 100*busyTime >= splitLoadPercent*now.Sub(w.loadPeriodStart) {
		w.shards, moved = splitShards(w.shards)
	}
	for _, s := range slices.Concat(w.shards, moved) {
		s.busyTime = 0
	}
	if w.loadPeriodStart, w.mergeBusyTime = now, w.mergeBusyTime+busyTime; len(moved) > 0 {
		w.set.mu.Lock()
		w.mergePeriodStart, w.mergeBusyTime, w.loadPercent = now, 0, splitLoadPercent
		w.set.mu.Unlock()
		return cmp.Or(w.changeInterest(unix.EPOLL_CTL_DEL, moved), w.set.startWorker(moved))
	}
	if duration := now.Sub(w.mergePeriodStart); duration >= mergePeriod {
		loadPercent := int(100 * w.mergeBusyTime / duration)
		w.mergePeriodStart, w.mergeBusyTime = now, 0
		return w.mergeIfUnderloaded(loadPercent)
	}
	return nil
}

// splitShards divides shards into two parts of similar busyTime. moved is empty if there is only one shard.
func splitShards(shards []*shard) (kept, moved []*shard) {
	var keptTime, movedTime time.Duration
	for _, s := range slices.SortedStableFunc(slices.Values(shards), func(a, b *shard) int { return cmp.Compare(b.busyTime, a.busyTime) }) {
		if keptTime <= movedTime {
			kept, keptTime = append(kept, s), keptTime+s.busyTime
		} else {
			moved, movedTime = append(moved, s), movedTime+s.busyTime
		}
	}
	return kept, moved
}

// mergeIfUnderloaded gives all shards to the first other worker that has the capacity.
func (w *worker) mergeIfUnderloaded(loadPercent int) error {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	w.loadPercent = loadPercent
	w.takeNewShardsLocked()
	// The other worker would serve a backlog only at its next event.
	if slices.ContainsFunc(w.shards, (*shard).hasBacklog) {
		return nil
	}
	for _, other := range w.set.workers {
		if other != w && other.loadPercent+loadPercent < mergeLoadPercent {
			shards := w.shards
			other.newShards, other.loadPercent = append(other.newShards, shards...), other.loadPercent+loadPercent
			other.hasNewShards.Store(true)
			w.shards, w.loadPercent = nil, mergeLoadPercent // No worker merges into this one any more.
			return other.changeInterest(unix.EPOLL_CTL_ADD, shards)
		}
	}
	return nil
}
