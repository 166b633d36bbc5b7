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
		e.byteCounts[Egress] = 0.9 * configuredRate / 10
		e.updateRate(start.Add(100*time.Millisecond), observation{hasDelay: true, standingDelay: test.standingDelay, latestDelay: test.standingDelay})
		if (e.rate < configuredRate) != test.expectsDecrease {
			t.Errorf("%+v: the rate is %.0f of %.0f", test, e.rate, configuredRate)
		}
	}
}

func TestOnlyLossThatDependsOnTheRateKeepsItLow(t *testing.T) {
	const configuredRate, interval, intervalCount = 12e6, roundsPerInterval * probeInterval, 600
	for name, test := range map[string]struct {
		// The mean rate is expected between these fractions of configuredRate.
		backgroundFraction, policedFraction, minFraction, maxFraction float64
	}{
		"faulty link":               {0.5, 1, 0.3, 1},
		"policer":                   {0, 0.02, 0.01, 0.03},
		"policer on a faulty link":  {0.5, 0.02, minRateFraction, 0.04},
		"policer below the minimum": {0, minRateFraction / 2, minRateFraction, 2 * minRateFraction},
	} {
		e, now, meanFraction := newEstimator(configuredRate), time.Now(), 0.0
		for index := range 2 * intervalCount {
			deliveredFraction := min(test.policedFraction*configuredRate/e.rate, 1) * (1 - test.backgroundFraction)
			e.startInterval(now)
			e.byteCounts[Egress], now = int(deliveredFraction*e.rate*interval.Seconds()), now.Add(interval)
			e.updateRate(now, observation{hasDelay: true, wasExhausted: true, lossFraction: 1 - deliveredFraction})
			if index >= intervalCount {
				meanFraction += e.rate / configuredRate / intervalCount
			}
		}
		if meanFraction < 0.99*test.minFraction || meanFraction > test.maxFraction {
			t.Errorf("%s: the mean rate is %.4f of the link, expected %v to %v", name, meanFraction, test.minFraction, test.maxFraction)
		}
	}
}

func TestLateTimersEnlargeTheQuantum(t *testing.T) {
	const configuredRate = 12e6
	for timerLateness, expectedDuration := range map[time.Duration]time.Duration{0: quantumDuration, 20 * time.Millisecond: windowDuration / 2} {
		s := New(configuredRate)
		for range 4 * schedulingDelaySampleCount {
			s.estimator.recordTimerLateness(timerLateness)
		}
		expectedBytes := int(configuredRate*expectedDuration.Seconds()) / segmentBytes * segmentBytes
		if actualBytes := s.NewFlow(Egress, 1, ClassStandby).GetLimits().QuantumBytes; actualBytes != expectedBytes {
			t.Errorf("timers that are %v late give a quantum of %d bytes, expected %d", timerLateness, actualBytes, expectedBytes)
		}
	}
}
