package workload

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	batchPageCount = 256
	// maximumBacklog limits the writes that the worker makes up for after it was delayed.
	maximumBacklog = 500 * time.Millisecond
	// The worker sleeps until burstPageCount writes are due, within the interval limits.
	burstPageCount  = 512
	minimumInterval = 5 * time.Millisecond
	maximumInterval = 100 * time.Millisecond
	sleepForever    = time.Duration(math.MaxInt64)
)

// progress is the part of the state that only the worker writes.
type progress struct {
	filledCount    atomic.Uint64 // Lower ranks have been written at least once.
	pageWrites     atomic.Uint64
	versionTotal   uint32
	writeGenerator generator
	dueWrites      float64
	accruedUntil   time.Duration
	verification
}

// worker holds the worker goroutine's copy of the plan.
type worker struct {
	*Workload
	plan     plan
	expected page
}

// Run is the worker goroutine. It returns when ctx ends.
func (w *Workload) Run(ctx context.Context) {
	current := &worker{Workload: w}
	timer := time.NewTimer(sleepForever)
	defer timer.Stop()
	var throttleDelay time.Duration
	for ctx.Err() == nil {
		start := time.Now()
		delay := current.runBatch()
		throttleDelay += time.Duration(float64(time.Since(start)) * current.plan.throttle / (1 - current.plan.throttle))
		if delay == 0 && throttleDelay < minimumInterval {
			continue
		}
		delay, throttleDelay = max(delay, min(throttleDelay, maximumBacklog)), 0
		if timer.Stop(); delay != sleepForever {
			timer.Reset(delay)
		}
		select {
		case <-timer.C:
		case <-w.wakeup:
		case <-ctx.Done():
		}
	}
}

// runBatch does a bounded amount of work and returns the time until more is due.
func (w *worker) runBatch() time.Duration {
	w.batchMutex.Lock()
	defer w.batchMutex.Unlock()
	if !w.isRunning.Load() {
		return sleepForever
	}
	w.planMutex.Lock()
	w.plan = w.Workload.plan
	w.planMutex.Unlock()

	delay := w.writeDuePages(time.Since(w.plan.clockOrigin))
	if isFilling, isVerifying := w.fillPages(), w.verifyPages(); isFilling || isVerifying {
		return 0
	}
	return delay
}

func (w *worker) writeDuePages(now time.Duration) time.Duration {
	rate := w.plan.getWritesPerSecond() * (1 - w.plan.throttle)
	if rate == 0 || w.plan.content.nonZeroCount == 0 {
		return sleepForever
	}
	p := w.progress
	elapsed := max(now-max(p.accruedUntil, w.plan.changedAt), 0)
	p.dueWrites = min(p.dueWrites+rate*elapsed.Seconds(), rate*maximumBacklog.Seconds()+2)
	p.accruedUntil = now

	windowStart := uint64(w.plan.getWindowStart(now))
	writeCount := 0
	for limit := int(min(p.dueWrites, batchPageCount)); writeCount < limit && w.isRunning.Load(); writeCount++ {
		w.writeDrawnRange(w.plan.sampler.drawRank(&p.writeGenerator, windowStart))
	}
	p.dueWrites -= float64(writeCount)
	p.pageWrites.Add(uint64(writeCount))
	if writeCount == batchPageCount {
		return 0
	}
	interval := min(max(burstPageCount/rate, minimumInterval.Seconds()), maximumInterval.Seconds())
	return time.Duration(max(interval, (1-p.dueWrites)/rate) * float64(time.Second))
}

// fillPages gives the next non-zero pages their first data and reports whether any remain.
func (w *worker) fillPages() bool {
	rank, nonZeroCount := w.progress.filledCount.Load(), w.plan.content.nonZeroCount
	if rank == nonZeroCount {
		return false
	}
	for end := min(rank+batchPageCount, nonZeroCount); rank < end && w.isRunning.Load(); rank++ {
		if w.versions[rank].writeCount == 0 {
			w.writePage(rank)
		}
	}
	w.progress.filledCount.Store(rank)
	return rank < nonZeroCount
}
