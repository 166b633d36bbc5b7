package guestcheck

import (
	"context"
	"math"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newUnansweredCheck(timeout time.Duration) Check {
	return Check{
		PID: math.MaxInt32, Requests: new(RequestTracker), IsSuspended: func() bool { return false },
		GetTimeout: func(error) time.Duration { return timeout },
		Run: func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	}
}

// The scheduler runs the goroutine of an expired timer next, and appends one whose socket is readable to its global queue.
func TestLongRunQueueStartsTimeoutAgain(t *testing.T) {
	const busyCount, timeSlice, timeout = 1500, time.Millisecond, 2 * sampleInterval
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithTimeout(t.Context(), 4*timeout)
	var busy sync.WaitGroup
	defer busy.Wait()
	defer cancel()
	for range busyCount {
		busy.Go(func() {
			for ctx.Err() == nil {
				for startTime := time.Now(); time.Since(startTime) < timeSlice; {
				}
				runtime.Gosched()
			}
		})
	}
	if failure := newUnansweredCheck(timeout).retryUntilDecided(ctx); failure != nil {
		t.Errorf("the check failed with %q, expected no verdict while the agent's goroutines wait %v for a CPU", failure, busyCount*timeSlice)
	}
}

func TestUnreadOutputStartsTimeoutAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		readTime, check := time.Now().Add(time.Minute), newUnansweredCheck(timeout)
		check.HasUnreadOutput = func(time.Duration) bool { return !time.Now().After(readTime) }
		if failure := check.retryUntilDecided(t.Context()); failure == nil || time.Since(readTime) != timeout {
			t.Errorf("the failure %v came %v after the agent had read the output, expected %v", failure, time.Since(readTime), timeout)
		}
	})
}
