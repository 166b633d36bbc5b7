package memory

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAllocationLimitIsLiftedOnlyForSlowMemory(t *testing.T) {
	const threadCount, batchCount = 16, 2000
	for pageTime, expectedConcurrency := range map[time.Duration]float64{3 * time.Microsecond: allocationSlotCount, 13 * time.Microsecond: threadCount} {
		synctest.Test(t, func(t *testing.T) {
			limit, start := allocationLimit{slots: make(chan struct{}, allocationSlotCount)}, time.Now()
			var threads sync.WaitGroup
			for range threadCount {
				threads.Go(func() {
					for range batchCount {
						release := limit.acquireSlot(MaxBatchPages)
						time.Sleep(MaxBatchPages * pageTime)
						release()
					}
				})
			}
			threads.Wait()
			concurrency := (threadCount * batchCount * MaxBatchPages * pageTime).Seconds() / time.Since(start).Seconds()
			if concurrency > expectedConcurrency*1.01 || concurrency < expectedConcurrency*0.95 {
				t.Errorf("%.1f threads allocated at once with %v per page, expected %.0f", concurrency, pageTime, expectedConcurrency)
			}
		})
	}
}
