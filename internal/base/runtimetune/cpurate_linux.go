package runtimetune

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// MeasureCPURate keeps threadCount threads busy for duration, and returns the CPU seconds per second that they have
// obtained together. That includes the effects of other processes, scheduling weights, affinity and quotas.
// The threads preempt no others when they wake up.
func MeasureCPURate(threadCount int, duration time.Duration) float64 {
	var threads sync.WaitGroup
	var cpuNanoseconds atomic.Int64
	startTime := time.Now()
	for range threadCount {
		threads.Go(func() {
			_ = RunOnBatchThread(0, func() error {
				startNanoseconds := getThreadCPUNanoseconds()
				for time.Since(startTime) < duration { //nolint:revive // The loop is the load.
				}
				cpuNanoseconds.Add(getThreadCPUNanoseconds() - startNanoseconds)
				return nil
			})
		})
	}
	threads.Wait()
	return float64(max(cpuNanoseconds.Load(), 1)) / float64(time.Since(startTime))
}

func getThreadCPUNanoseconds() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for an unknown clock.
	return now.Nano()
}
