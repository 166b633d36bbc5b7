package linksched

import (
	"testing"
	"time"
)

func TestBackgroundWorkYieldsAsIdleCPUTimeRunsOut(t *testing.T) {
	for idleFraction, expected := range map[float64]time.Duration{1: 0, minIdleCPUFraction: 0, minIdleCPUFraction / 2: 4 * time.Second, 0: 8 * time.Second} {
		s := New(testRate)
		s.SetIdleMeter(func() float64 { return idleFraction })
		if actual := s.GetYieldInterval(testRate); actual != expected || s.IsShortOfCPU() != (expected > 0) {
			t.Errorf("idle fraction %g: the interval is %v, expected %v; the host is short of CPU time: %t", idleFraction, actual, expected, s.IsShortOfCPU())
		}
	}
}
