package tunnel

import (
	"math"
	"testing"
	"time"
)

// Each pair of nodes has Poisson arrivals in both directions. One controller passes through all loads in turn.
func TestIntervalFollowsTheLoadWithinASecond(t *testing.T) {
	const limit = 24_000
	controller, now := intervalController{packing: Packing{MaxDatagramRate: limit}}, time.Duration(0)
	for _, load := range []struct {
		peerCount, packetRate    float64
		minInterval, maxInterval time.Duration
		maxRate                  float64
	}{
		{49, 2000, 0, 0, 2000},
		{49, 20_000, 0, 0, 20_000},
		{49, 40_000, 2 * time.Millisecond, 4 * time.Millisecond, 1.02 * limit},
		{147, 80_000, 10 * time.Millisecond, 13 * time.Millisecond, 1.02 * limit},
		{400, 80_000, MaxInterval, MaxInterval, 60_000},
		{1, 100_000, busyInterval, busyInterval, 2700},
		{49, 2000, 0, 0, 2000},
	} {
		var interval time.Duration
		var rate float64
		for end := now + time.Second; now < end; now += adjustmentPeriod {
			interval, rate = controller.updateInterval(now), load.packetRate
			if arrivals := load.packetRate / 2 / load.peerCount * interval.Seconds(); arrivals > 0 {
				rate /= arrivals + math.Exp(-arrivals)
			}
			count := int64(rate / 2 * adjustmentPeriod.Seconds())
			controller.recordCount.Add(int64(load.packetRate / 2 * adjustmentPeriod.Seconds()))
			controller.sentCount.Add(count)
			controller.receivedCount.Add(count)
		}
		if interval < load.minInterval || interval > load.maxInterval || rate > load.maxRate {
			t.Errorf("%+v gave the interval %v and %.0f datagrams/s", load, interval, rate)
		}
	}
}
