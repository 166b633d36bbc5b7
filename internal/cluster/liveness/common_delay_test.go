package liveness

import (
	"slices"
	"testing"
	"time"
)

func TestDelayIsCommonOnlyAmongManyPeers(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		peaks     []time.Duration
		peerCount int
		expected  time.Duration
	}{
		"healthy":              {nil, 10, 0},
		"one slow peer":        {[]time.Duration{second}, 3, 0},
		"the slowest is alone": {[]time.Duration{3 * second, second}, 10, second},
		"one slow machine":     {slices.Repeat([]time.Duration{second}, 5), 80, 0},
		"two slow machines":    {slices.Repeat([]time.Duration{second}, 10), 80, second},
	} {
		if actual := selectCommonDelay(test.peaks, test.peerCount); actual != test.expected {
			t.Errorf("%s: the common delay is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestPeakRoundTripIsBoundedAndExpires(t *testing.T) {
	var peak peakRoundTrip
	for _, step := range []struct{ roundTrip, now, expected time.Duration }{
		{minCommonDelay - 1, 0, 0}, {time.Minute, 0, maxCommonDelay}, {time.Second, peakMemory - 1, maxCommonDelay}, {time.Second, peakMemory, time.Second},
	} {
		if peak.recordRoundTrip(step.roundTrip, step.now); peak.value != step.expected {
			t.Errorf("%+v: the peak is %v", step, peak.value)
		}
	}
}
