package runtimetune

import "testing"

func TestGCPercentFollowsScannedBytes(t *testing.T) {
	for _, test := range []struct {
		liveBytes, scannedBytes uint64
		expectedPercent         int
	}{{0, 0, 100}, {70 << 20, 4 << 20, 100}, {160 << 20, 8 << 20, 6}, {400 << 20, 200 << 20, 52}, {400 << 20, 400 << 20, 100}, {64 << 30, 0, 2}} {
		if percent := computeGCPercent(test.liveBytes, test.scannedBytes); percent != test.expectedPercent {
			t.Errorf("percent is %d for %+v", percent, test)
		}
	}
}
