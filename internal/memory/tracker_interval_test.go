package memory

import (
	"testing"
	"time"
)

func TestUntrackedScanIntervalGrowsWithRewritesUpToALimit(t *testing.T) {
	for rewriteCount, expected := range map[int]time.Duration{0: 0, 5000: 2400 * time.Millisecond, 1 << 20: dirtyRateTimeConstant} {
		if actual := computeUntrackedScanInterval(rewriteCount); actual != expected {
			t.Errorf("%d rewrites: the interval is %v, expected %v", rewriteCount, actual, expected)
		}
	}
}
