package bulkbudget

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlotCountLeavesHalfOfTheScarcerResource(t *testing.T) {
	for _, test := range []struct{ cpuCount, processorCount, expected int }{{1, 4, 1}, {8, 20, 4}, {64, 4, 2}, {32, 35, 16}} {
		if actual := ComputeSlotCount(test.cpuCount, test.processorCount); actual != test.expected {
			t.Errorf("%+v: the slot count is %d", test, actual)
		}
	}
}

func TestWorkRunsInAtMostSlotCountSlots(t *testing.T) {
	for slotCount, expected := range map[int]time.Duration{0: time.Second, 1: 6 * time.Second, 3: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			budget, startTime := New(slotCount), time.Now()
			var workers sync.WaitGroup
			for range 6 {
				workers.Go(func() {
					_ = budget.RunInSlot(t.Context(), func() error {
						time.Sleep(time.Second)
						return nil
					})
				})
			}
			if workers.Wait(); time.Since(startTime) != expected {
				t.Errorf("%d slots: six tasks of 1 s took %v, expected %v", slotCount, time.Since(startTime), expected)
			}
		})
	}
}

func TestWaitForASlotEndsWithItsContext(t *testing.T) {
	budget, cause := New(1), errors.New("session ended")
	ctx, cancel := context.WithCancelCause(t.Context())
	err := budget.RunInSlot(ctx, func() error {
		cancel(cause)
		return budget.RunInSlot(ctx, func() error { return nil })
	})
	if !errors.Is(err, cause) {
		t.Errorf("the error is %v, expected %v", err, cause)
	}
}
