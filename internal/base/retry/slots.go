package retry

import (
	"context"
	"sync"
	"time"
)

const (
	// stepSlotCount exceeds the number of VMs whose groups a host of the usual size leads, so only a denser host waits.
	stepSlotCount = 16
	// maxSlotHoldTime keeps steps that wait for an absent host from blocking all others.
	maxSlotHoldTime = time.Second
)

// StepSlots limits the concurrency of one kind of step that a fault makes due for all VMs of a host at once. Without
// the limit the steps share the processors until all of them time out, and the heartbeats wait behind them.
type StepSlots struct{ used chan struct{} }

// NewStepSlots returns slots that are all free.
func NewStepSlots() StepSlots { return StepSlots{make(chan struct{}, stepSlotCount)} }

// AcquireSlot waits for a slot in the order of the calls, or until ctx ends. The slot is free again after the first
// call of release or after maxSlotHoldTime. release is never nil. A step's timeout should start after the wait.
func (s StepSlots) AcquireSlot(ctx context.Context) (release func()) {
	select {
	case s.used <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	freeSlot := sync.OnceFunc(func() { <-s.used })
	timer := time.AfterFunc(maxSlotHoldTime, freeSlot)
	return func() {
		timer.Stop()
		freeSlot()
	}
}
