package qemu

import (
	"context"
	"sync"
	"syscall"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/vm/driver/child"
)

const (
	maxThrottle    = 0.99
	throttlePeriod = 20 * time.Millisecond
	// minRunTime lengthens the period of a strong throttle, because shorter sleeps are inexact.
	minRunTime = time.Millisecond
)

// throttle stops and continues the whole QEMU process. QEMU's own throttle is available only to
// a migration that it runs itself.
type throttle struct {
	process *child.Process
	started chan struct{}

	mu       sync.Mutex
	fraction float64
}

func (t *throttle) setFraction(fraction float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if fraction > 0 {
		t.fraction = min(fraction, maxThrottle)
		workqueue.Notify(t.started)
	} else if t.fraction > 0 {
		t.fraction = 0
		t.process.SendSignal(syscall.SIGCONT)
	}
}

// stopProcess returns the fraction, and does nothing if that is 0.
func (t *throttle) stopProcess() float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fraction > 0 {
		t.process.SendSignal(syscall.SIGSTOP)
	}
	return t.fraction
}

func (t *throttle) runCycles(ctx context.Context) {
	for ctx.Err() == nil {
		fraction := t.stopProcess()
		if fraction == 0 {
			select {
			case <-t.started:
			case <-ctx.Done():
			}
			continue
		}
		runTime := max(minRunTime, time.Duration(float64(throttlePeriod)*(1-fraction)))
		_ = workqueue.Sleep(ctx, time.Duration(float64(runTime)*fraction/(1-fraction)))
		t.process.SendSignal(syscall.SIGCONT)
		_ = workqueue.Sleep(ctx, runTime)
	}
}
