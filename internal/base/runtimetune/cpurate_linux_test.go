package runtimetune

import (
	"runtime"
	"testing"
	"time"
)

func TestCPURateIsPositiveAndAtMostTheAllowedCPUs(t *testing.T) {
	for _, threadCount := range []int{1, 2} {
		// The two clocks can differ by a tick.
		if rate, limit := MeasureCPURate(threadCount, 50*time.Millisecond), 1.25*float64(min(threadCount, runtime.NumCPU())); rate <= 0 || rate > limit {
			t.Errorf("%d threads have the rate %g, expected above 0 and at most %g", threadCount, rate, limit)
		}
	}
}
