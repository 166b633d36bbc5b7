// Package guestcheck decides that a guest has failed although its process exists.
//
// A wrong decision loses the guest's memory. A check must therefore fail for its whole timeout while the
// guest could have passed it: any suspension, starvation or stall in between starts the timeout again.
//
// A disk request or a send of 250 ms is a stall, and so is an agent that runs 250 ms late or has not read the guest's
// output. A guest is starved while one of its threads waits for a CPU for half of the time, or waits for the host's kernel
// or a page. A probe is also suspended:
//
//   - from a warning of a restart until a minute after its withdrawal or the guest's move; and
//   - after a start has canceled a stop, for the rest of the shutdown timeout and at least a minute. After a move or a
//     restart of the agent, only the minute applies.
//
// Until a probe has passed, the longer of its two timeouts applies. A migration or a restart of the agent restarts that
// timeout, and those for a guest that has not booted. The HTTP path of a probe has at most 256 characters.
//
// Of the states that a WarningServer reports, only StateRestartExpected replaces that of a draining VM. After a restart of
// the agent, a waiting request continues with the guest's next retransmission, which can take as long as it has already
// waited.
//
// Without pvpanic, a panic is found after 2 to 5 s. A guest without clients drains for 7 s, so that cached DNS answers
// expire. Replies from DNS, DHCP and NTP servers do not count as clients.
package guestcheck

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"evac/internal/base/workqueue"
)

const (
	// checkInterval is the time between checks that pass.
	checkInterval = 2 * time.Second
	// sampleInterval is the time between checks that fail, and between samples of the host's state.
	sampleInterval = 500 * time.Millisecond
)

// ErrNoAnswer is the failure of a check that has not returned.
var ErrNoAnswer = errors.New("no answer")

// Check is one way to test a guest.
type Check struct {
	// Run returns nil if the guest is healthy. It may block until ctx ends. Calls do not overlap.
	Run func(ctx context.Context) error
	// GetTimeout returns how long failure must last.
	GetTimeout func(failure error) time.Duration
	// IsSuspended reports whether the guest is being stopped or slowed on purpose.
	IsSuspended func() bool
	// PID and Requests show whether the guest waits for its host or its agent.
	PID      int
	Requests *RequestTracker
	// HasUnreadOutput, unless it is nil, is driver.OutputInspector.HasUnreadOutput.
	HasUnreadOutput func(minDelay time.Duration) bool
}

// WaitForFailure returns the last error of a check that has failed for its timeout, or nil when ctx ends.
func (c Check) WaitForFailure(ctx context.Context) error {
	for workqueue.Sleep(ctx, workqueue.AlignDelay(checkInterval-workqueue.TickInterval)) == nil {
		if failure := c.retryUntilDecided(ctx); failure != nil {
			return failure
		}
	}
	return nil
}

// retryUntilDecided samples the host only while the check fails, so a healthy guest costs one call of Run.
func (c Check) retryUntilDecided(ctx context.Context) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make(chan error)
	attempts.Go(func() {
		defer cancel()
		c.retryUntilPassed(ctx, failures)
	})
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	threads, failure, sampleTime := threadSampler{pid: c.PID}, ErrNoAnswer, time.Now()
	for failedTime := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case failure = <-failures:
			continue
		case <-ticker.C:
		}
		failedTime += sampleInterval
		if c.hasAgentDelayed(sampleTime) || c.IsSuspended() || threads.sampleStarvation() {
			failedTime = 0
		}
		if sampleTime = time.Now(); failedTime >= c.GetTimeout(failure) && ctx.Err() == nil {
			return failure
		}
	}
}

// hasAgentDelayed reports whether the agent may have kept the guest or its answer waiting since the sample at sampleTime.
func (c Check) hasAgentDelayed(sampleTime time.Time) bool {
	isWaiting := c.Requests.hasStalledSince(sampleTime) || c.HasUnreadOutput != nil && c.HasUnreadOutput(stallThreshold)
	// A timer's goroutine overtakes the global run queue, in which the readers of sockets wait. Gosched passes through that queue.
	runtime.Gosched()
	return isWaiting || time.Since(sampleTime) > sampleInterval*3/2
}

func (c Check) retryUntilPassed(ctx context.Context, failures chan<- error) {
	for {
		if !c.IsSuspended() {
			err := c.Run(ctx)
			if err == nil {
				return
			}
			select {
			case failures <- err:
			case <-ctx.Done():
			}
		}
		if workqueue.Sleep(ctx, sampleInterval) != nil {
			return
		}
	}
}
