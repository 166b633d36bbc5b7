package linksched

import (
	"testing"
	"time"
)

func TestSchedulingDelayIsNotTakenForCongestion(t *testing.T) {
	const configuredRate = 12e6
	for _, test := range []struct {
		timerLateness, standingDelay time.Duration
		expectsDecrease              bool
	}{
		{0, 10 * time.Millisecond, true},
		{2 * time.Millisecond, 10 * time.Millisecond, false},
		{2 * time.Millisecond, 30 * time.Millisecond, true},
	} {
		e, start := newEstimator(configuredRate), time.Now()
		for range 4 * schedulingDelaySampleCount {
			e.recordTimerLateness(test.timerLateness)
		}
		e.startInterval(start)
		e.updateRate(start.Add(100*time.Millisecond), observation{hasDelay: true, standingDelay: test.standingDelay, latestDelay: test.standingDelay})
		if (e.rate < configuredRate) != test.expectsDecrease {
			t.Errorf("%+v: the rate is %.0f of %.0f", test, e.rate, configuredRate)
		}
	}
}
