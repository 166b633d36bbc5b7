package runtimetune

import "testing"

func TestGCPercentFollowsScannedBytes(t *testing.T) {
	for _, test := range []struct {
		liveBytes, scannedBytes uint64
		expectedPercent         int
	}{{0, 0, 100}, {70 << 20, 4 << 20, 100}, {160 << 20, 8 << 20, 15}, {400 << 20, 200 << 20, 55}, {400 << 20, 400 << 20, 100}, {64 << 30, 0, 5}} {
		if percent := computeGCPercent(test.liveBytes, test.scannedBytes); percent != test.expectedPercent {
			t.Errorf("percent is %d for %+v", percent, test)
		}
	}
}
