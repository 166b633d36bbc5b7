package retry

import (
	"math"
	"testing"
	"time"
)

func TestBackoffDoublesWithJitterUpToItsMaximum(t *testing.T) {
	backoff := Backoff{Min: time.Second, Max: 5 * time.Second}
	for failureCount, bound := range map[int]time.Duration{0: time.Second, 1: time.Second, 2: 2 * time.Second, 3: 4 * time.Second, 4: 5 * time.Second, math.MaxInt: 5 * time.Second} {
		delays := map[time.Duration]bool{}
		for range 100 {
			delay := backoff.DrawDelay(failureCount)
			if delays[delay] = true; delay < bound/2 || delay > bound {
				t.Fatalf("the delay after %d failures is %v, expected %v to %v", failureCount, delay, bound/2, bound)
			}
		}
		if len(delays) < 50 {
			t.Errorf("100 delays after %d failures have %d distinct values, expected at least 50", failureCount, len(delays))
		}
	}
}
