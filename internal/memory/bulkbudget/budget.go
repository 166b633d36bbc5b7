// Package bulkbudget bounds how many goroutines of one host copy, hash or compress guest pages at once.
//
// The Go scheduler has no priorities. If bulk work occupies all of its processors, a goroutine that carries a guest's
// packet waits behind that work for hundreds of milliseconds. All migrations and standby loads of a host therefore
// share one Budget. Work inside a pause, the answer to a page fault, and a source that is behind its deadline bypass it.
package bulkbudget

import (
	"context"
	"runtime"
)

// Budget serves its waiters in FIFO order. A nil Budget has no limit.
type Budget struct{ slots chan struct{} }

// ComputeSlotCount returns the size of the budget for a host with cpuCount CPUs whose Go scheduler has processorCount
// processors. The other half of each serves packets, disks, guests, and the encryption of the pages.
func ComputeSlotCount(cpuCount, processorCount int) int {
	return max(min(cpuCount, processorCount)/2, 1)
}

// New returns a budget of slotCount slots, or nil if slotCount is not positive.
func New(slotCount int) *Budget {
	if slotCount <= 0 {
		return nil
	}
	return &Budget{slots: make(chan struct{}, slotCount)}
}

// RunInSlot returns the result of compute, or the cause of ctx if that ends before a slot is free.
// compute must wait neither for another host nor for another slot.
func (b *Budget) RunInSlot(ctx context.Context, compute func() error) error {
	if b == nil {
		return compute()
	}
	select {
	case b.slots <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer func() { <-b.slots }()
	// A goroutine that a channel wakes inherits the time slice of its waker. Yielding puts this one
	// behind the goroutines that the network has made runnable.
	runtime.Gosched()
	return compute()
}
