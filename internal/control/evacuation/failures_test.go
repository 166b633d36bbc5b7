package evacuation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestFailedTargetBacksOffAndStaysLastChoice(t *testing.T) {
	failures, now := targetFailures{}, time.Now()
	for _, backoff := range []time.Duration{1, 2, 4, 8, 16, 16} {
		failures.addFailure(1, now)
		// A concurrent migration fails for the same reason.
		failures.addFailure(1, now.Add(time.Millisecond))
		now = now.Add(backoff * time.Second)
		if len(failures.listHosts(now.Add(-1), false)) != 1 || len(failures.listHosts(now, false)) != 0 {
			t.Fatalf("the backoff after %d failures is not %d s", failures[1].count, backoff)
		}
	}
	if !slices.Equal(failures.listHosts(now, true), []ids.HostID{1}) || len(failures.listHosts(now.Add(failureTTL), true)) != 0 {
		t.Fatalf("the failure is not remembered for %v", failureTTL)
	}
}
