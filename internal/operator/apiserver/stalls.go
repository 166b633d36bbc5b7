package apiserver

import (
	"context"
	"sync"
	"time"

	"evac/internal/base/workqueue"
)

const stallSampleInterval = 250 * time.Millisecond

// stall is a time of more than maxRequestDelay in which the process did not run.
type stall struct {
	endTime  time.Time
	duration time.Duration
}

// stallDetector notices that the process was stopped, suspended or starved.
type stallDetector struct {
	mu         sync.Mutex
	sampleTime time.Time
	lastStall  stall
}

func (d *stallDetector) sampleClock(ctx context.Context) {
	for workqueue.Sleep(ctx, stallSampleInterval) == nil {
		d.getLastStall()
	}
}

// getLastStall takes a sample itself, because after a stall a handler can run before sampleClock does.
func (d *stallDetector) getLastStall() stall {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	// Only the wall clock counts the time for which the machine was suspended.
	if gap := max(now.Sub(d.sampleTime), now.Round(0).Sub(d.sampleTime)); gap > maxRequestDelay {
		d.lastStall = stall{endTime: now, duration: gap}
	}
	d.sampleTime = now
	return d.lastStall
}
