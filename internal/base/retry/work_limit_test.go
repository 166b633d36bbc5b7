package retry

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func acquireSlot(t *testing.T, limit *WorkLimit, priority Priority) *Slot {
	return limit.AcquireSlot(t.Context(), nil, func() Priority { return priority })
}

// runSteps runs stepCount steps of duration, and returns how many at most ran when each one began.
func runSteps(t *testing.T, limit *WorkLimit, priority Priority, stepCount int, duration time.Duration) (runningCounts []int) {
	var steps sync.WaitGroup
	var mu sync.Mutex
	var runningCount atomic.Int32
	for range stepCount {
		steps.Go(func() {
			defer acquireSlot(t, limit, priority).Release()
			defer runningCount.Add(-1)
			mu.Lock()
			runningCounts = append(runningCounts, int(runningCount.Add(1)))
			mu.Unlock()
			time.Sleep(duration)
		})
	}
	steps.Wait()
	return runningCounts
}

func TestLateStepsShrinkTheLimitToTheMinimumOfTheirPriority(t *testing.T) {
	for _, priority := range []Priority{PriorityDeferrable, PriorityRepair, PriorityCritical} {
		synctest.Test(t, func(t *testing.T) {
			limit := NewWorkLimit(func() bool { return true })
			runningCounts := runSteps(t, limit, priority, 80, 5*time.Second)
			for index, count := range runningCounts {
				if count > maxSlotCount || index >= 40 && count > minSlotCounts[priority] {
					t.Fatalf("priority %d ran %v steps at once, expected at most %d and finally %d", priority, runningCounts, maxSlotCount, minSlotCounts[priority])
				}
			}
			if factor := limit.GetOverloadFactor(); factor != maxSlotCount {
				t.Errorf("the overload factor is %d, expected %d", factor, maxSlotCount)
			}
		})
	}
}

func TestTimelyStepsRestoreTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasDelay atomic.Bool
		hasDelay.Store(true)
		limit := NewWorkLimit(hasDelay.Load)
		runSteps(t, limit, PriorityDeferrable, 40, 5*time.Second)
		time.Sleep(lateStepDuration)
		runSteps(t, limit, PriorityDeferrable, 100, time.Millisecond)
		if limit.slotCount != 2 {
			t.Errorf("100 quick steps under delay leave %d slots, expected 2", limit.slotCount)
		}
		hasDelay.Store(false)
		runSteps(t, limit, PriorityDeferrable, maxSlotCount, time.Millisecond)
		if limit.slotCount != maxSlotCount || limit.IsOverloaded() {
			t.Errorf("quick steps without delay leave %d slots, expected %d", limit.slotCount, maxSlotCount)
		}
	})
}

func TestStepsThatWaitForAnAbsentHostLoseTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, startTime := NewWorkLimit(func() bool { return false }), time.Now()
		for range maxSlotCount + 1 {
			defer acquireSlot(t, limit, PriorityDeferrable).Release()
		}
		if elapsed := time.Since(startTime); elapsed != timelyStepDuration {
			t.Errorf("the last step waited %v, expected %v", elapsed, timelyStepDuration)
		}
		if time.Sleep(time.Minute); limit.slotCount != maxSlotCount {
			t.Errorf("the limit is %d, expected %d", limit.slotCount, maxSlotCount)
		}
	})
}

func TestWaitingStepStartsWhenItBecomesUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, startTime := NewWorkLimit(func() bool { return true }), time.Now()
		for range maxSlotCount {
			defer acquireSlot(t, limit, PriorityDeferrable).Release()
		}
		withdrawn := limit.RequestSlot(PriorityDeferrable)
		withdrawn.Release()
		withdrawn.Release()
		changed := make(chan struct{}, 1)
		time.AfterFunc(time.Minute, func() { changed <- struct{}{} })
		limit.AcquireSlot(t.Context(), changed, func() Priority {
			if time.Since(startTime) < time.Minute {
				return PriorityDeferrable
			}
			return PriorityRepair
		}).Release()
		if elapsed, waitingCount := time.Since(startTime), limit.queues[PriorityDeferrable].waiting.Len(); elapsed != time.Minute || waitingCount != 0 {
			t.Errorf("the step started after %v and %d requests wait, expected 1m0s and none", elapsed, waitingCount)
		}
	})
}
