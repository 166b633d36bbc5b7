package load

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/testing/drill/history"
)

func TestFinalChecksWaitWhileTheBacklogShrinks(t *testing.T) {
	const callCount, callDuration = 5, silenceTimeout / 2
	for _, stalledCount := range []int64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			countPending := func() int64 { return max(callCount-int64(time.Since(startTime)/callDuration), stalledCount) }
			if waitForPendingCalls(t.Context(), history.Now(), countPending); countPending() != stalledCount {
				t.Errorf("the wait ended with %d pending calls, expected %d", countPending(), stalledCount)
			}
		})
	}
}
