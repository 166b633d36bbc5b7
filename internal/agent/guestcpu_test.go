package agent

import (
	"math"
	"testing"
	"time"
)

func TestGuestCPURateFollowsOnlySustainedUse(t *testing.T) {
	for name, test := range map[string]struct {
		duration time.Duration
		expected float64
	}{
		"the past of an adopted guest": {guestCPUSampleInterval, 0},
		"a boot":                       {40 * time.Second, 0.38},
		"an hour":                      {time.Hour, 4},
	} {
		var meter guestCPUMeter
		for elapsed := time.Duration(0); elapsed < test.duration; elapsed += guestCPUSampleInterval {
			meter.addSample(map[int]float64{1: 1e6 + 3*elapsed.Seconds(), 2: elapsed.Seconds()}, guestCPUSampleInterval)
		}
		if math.Abs(meter.rate-test.expected) > 0.01 {
			t.Errorf("%s: the rate is %.3f, expected %.2f", name, meter.rate, test.expected)
		}
	}
}
