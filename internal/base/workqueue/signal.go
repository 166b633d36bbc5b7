package workqueue

import (
	"context"
	"time"
)

// Signal wakes one goroutine. Notifications coalesce.
type Signal chan struct{}

// NewSignal returns a Signal without a notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() { Notify(s) }

// Wait returns after a notification or timeout, or false if ctx has ended. A timeout of zero
// never expires.
func (s Signal) Wait(ctx context.Context, timeout time.Duration) bool {
	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	}
	select {
	case <-s:
	case <-expired:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Notify leaves a value in signal, which must have a buffer, unless one is there already.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Sleep waits for duration, or returns the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// SleepWhileActive is like Sleep, but reports whether ctx is still active afterwards.
func SleepWhileActive(ctx context.Context, duration time.Duration) bool {
	return Sleep(ctx, duration) == nil && ctx.Err() == nil
}
