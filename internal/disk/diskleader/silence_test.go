package diskleader

import (
	"testing"
	"time"
)

func TestWitnessedPeriodsOfOneSilenceAddUp(t *testing.T) {
	// Each sample has the seconds of the whole silence and of its latest witnessed period.
	for name, test := range map[string]struct {
		samples  [][2]time.Duration
		expected time.Duration
	}{
		"one period":    {[][2]time.Duration{{5, 5}, {20, 20}}, 20},
		"two periods":   {[][2]time.Duration{{17, 17}, {20, 0}, {37, 16}}, 33},
		"short periods": {[][2]time.Duration{{5, 3}, {10, 0}, {15, 3}, {20, 1}}, 1},
		"an answer":     {[][2]time.Duration{{17, 17}, {5, 5}}, 5},
	} {
		var sum silenceSum
		for _, sample := range test.samples {
			sum = sum.addSample(sample[0]*time.Second, sample[1]*time.Second)
		}
		if total := sum.getTotal(); total != test.expected*time.Second {
			t.Errorf("%s: the sum is %v, expected %d s", name, total, test.expected)
		}
	}
}
