package runtimetune

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestGCPercentFollowsScannedBytes(t *testing.T) {
	for _, test := range []struct {
		liveBytes, scannedBytes uint64
		expectedPercent         int
	}{{0, 0, 100}, {70 << 20, 4 << 20, 100}, {160 << 20, 8 << 20, 6}, {400 << 20, 200 << 20, 52}, {400 << 20, 400 << 20, 100}, {64 << 30, 0, 2}} {
		if percent := computeGCPercent(test.liveBytes, test.scannedBytes, false); percent != test.expectedPercent {
			t.Errorf("percent is %d for %+v", percent, test)
		}
	}
}

func TestDeferCollectionsRaisesTheHeapGoalUntilRelease(t *testing.T) {
	t.Setenv("GOGC", "")
	getGoalBytes := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	live := make([]byte, 2*minHeapGrowthBytes)
	defer runtime.KeepAlive(live)
	runtime.GC()
	LimitHeapGrowth()
	release := DeferCollections()
	if runtime.GC(); getGoalBytes() < unlimitedHeapBytes*9/10 || getGoalBytes() > unlimitedHeapBytes*11/10 {
		t.Fatalf("the heap goal is %d bytes, expected about %d", getGoalBytes(), unlimitedHeapBytes)
	}
	release()
	for deadline := time.Now().Add(time.Minute); getGoalBytes() > unlimitedHeapBytes/2; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("the heap goal is still %d bytes", getGoalBytes())
		}
	}
}
