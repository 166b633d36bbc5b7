package tunnel

import (
	"math"
	"testing"
	"time"
)

// An overloaded gateway gets its input in bursts, and the agents learn its interval late.
func TestDatagramRateKeepsItsLimitUnderBurstsAndDelay(t *testing.T) {
	const limit, agentCount, packetsPerAgent, stepCount = 24000, 49, 600.0, 3000
	// countDatagrams is for Poisson arrivals in one direction.
	countDatagrams := func(interval time.Duration) int64 {
		seconds := max(interval, time.Microsecond).Seconds()
		return int64(agentCount * -math.Expm1(-packetsPerAgent*seconds) / seconds * adjustmentPeriod.Seconds())
	}
	for _, test := range []struct {
		delay time.Duration
		// The gateway handles datagrams in one of burstStepCount steps, and with isStopped does not run in the others.
		burstStepCount int
		isStopped      bool
	}{{0, 1, false}, {2 * time.Second, 1, false}, {0, 2, false}, {500 * time.Millisecond, 5, false}, {500 * time.Millisecond, 15, false}, {time.Second, 40, true}} {
		controller := intervalController{packing: Packing{MaxDatagramRate: limit}}
		intervals := make([]time.Duration, 1+test.delay/adjustmentPeriod)
		var pendingCount, totalCount int64
		for step := 1; step <= stepCount; step++ {
			count := countDatagrams(controller.getInterval()) + countDatagrams(intervals[step-1])
			if pendingCount += count; step%test.burstStepCount == 0 {
				controller.receivedCount.Add(pendingCount)
				pendingCount = 0
			}
			if pendingCount == 0 || !test.isStopped {
				controller.updateInterval(time.Duration(step) * adjustmentPeriod)
			}
			intervals = append(intervals, controller.getInterval())
			if step > stepCount/2 {
				totalCount += count
			}
		}
		meanRate := float64(totalCount) / (stepCount / 2 * adjustmentPeriod).Seconds()
		// Bursts make the controller err towards fewer datagrams.
		if meanRate > limit*1.05 || meanRate < limit*0.7 || test.burstStepCount == 1 && meanRate < limit*0.95 {
			t.Errorf("%+v: the mean rate is %.0f, expected about %d", test, meanRate, limit)
		}
		for step := range 2 * time.Second / adjustmentPeriod {
			controller.updateInterval((stepCount + 1 + step) * adjustmentPeriod)
		}
		if interval := controller.getInterval(); interval != 0 {
			t.Errorf("%+v: the interval is %v after 2 s without load, expected 0", test, interval)
		}
	}
}
