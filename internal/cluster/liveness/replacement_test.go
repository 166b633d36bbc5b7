package liveness

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReplacementDelayLeavesMostOfNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectDelay := func(status Status, key uint64, expected time.Duration) {
			t.Helper()
			if delay := status.GetReplacementDelay(key); (delay - expected).Abs() > 20*time.Millisecond {
				t.Errorf("delay of key %d is %v for %+v, expected %v", key, delay, status, expected)
			}
		}
		status := Status{Leaving: true}
		expectDelay(status, 0, 0)
		status.setDeadline(time.Now().Add(time.Hour), time.Now())
		expectDelay(status, 0, 7200*time.Millisecond)
		expectDelay(status, 999, 18*time.Second)

		time.Sleep(time.Second)
		status.setDeadline(time.Now().Add(19*time.Second), time.Now())
		expectDelay(status, 0, 4*time.Second)
		expectDelay(status, 999, 7*time.Second)
		status.Suspect = true
		expectDelay(status, 999, 0)
	})
}
