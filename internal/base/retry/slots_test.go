package retry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestStepWaitsForAReleaseOrTheHoldTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, startTime := NewStepSlots(), time.Now()
		requireSlotAfter := func(expected time.Duration) (release func()) {
			release = slots.AcquireSlot(t.Context())
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Fatalf("the step got its slot after %v, expected %v", elapsed, expected)
			}
			return release
		}
		release := requireSlotAfter(0)
		for range stepSlotCount - 1 {
			requireSlotAfter(0)
		}
		time.AfterFunc(maxSlotHoldTime/4, func() { release(); release() })
		requireSlotAfter(maxSlotHoldTime / 4)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		slots.AcquireSlot(ended)()
		requireSlotAfter(maxSlotHoldTime)
	})
}
