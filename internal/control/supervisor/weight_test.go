package supervisor

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/control/lifecycle"
	"evac/internal/vm/driver/cpuweight"
)

func TestGuestKeepsItsHighWeightUntilItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state atomic.Pointer[lifecycle.State]
		var applied atomic.Uint32
		state.Store(&lifecycle.State{})
		changed := workqueue.NewSignal()
		go followWeightClass(t.Context(), changed, func() cpuweight.Class { return selectWeightClass(*state.Load()) }, func(class cpuweight.Class) { applied.Store(uint32(class)) })
		sending, receiving := lifecycle.State{Outgoing: lifecycle.Outgoing{Step: lifecycle.OutgoingPrecopy}}, lifecycle.State{Incoming: lifecycle.Incoming{Step: lifecycle.IncomingPostcopy}}
		for index, step := range []struct {
			state    lifecycle.State
			duration time.Duration
			expected cpuweight.Class
		}{
			{lifecycle.State{}, time.Minute, cpuweight.ClassStationary},
			{receiving, time.Millisecond, cpuweight.ClassMigrating},
			{lifecycle.State{}, catchUpDuration / 2, cpuweight.ClassMigrating},
			{sending, time.Minute, cpuweight.ClassMigrating},
			{lifecycle.State{}, 2 * catchUpDuration, cpuweight.ClassStationary},
		} {
			state.Store(&step.state)
			changed.Notify()
			if time.Sleep(step.duration); cpuweight.Class(applied.Load()) != step.expected {
				t.Errorf("step %d: the class is %d, expected %d", index, applied.Load(), step.expected)
			}
		}
	})
}
