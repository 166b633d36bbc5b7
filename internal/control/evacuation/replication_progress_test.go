package evacuation

import (
	"testing"
	"time"
)

func TestReplicationChangesAStalledOrLateReceiver(t *testing.T) {
	const rate, totalBytes = 100e6, 1e9
	for name, test := range map[string]struct {
		sentBytes    int64
		timeToStop   time.Duration
		isYielding   bool
		failureCount int
		expected     bool
	}{
		"stalled":                         {timeToStop: noDeadline, expected: true},
		"waits for a link":                {timeToStop: time.Minute, isYielding: true},
		"stalled like the previous one":   {timeToStop: time.Minute, failureCount: 1},
		"slow and in time":                {sentBytes: 30e6, timeToStop: 2 * time.Minute},
		"slow and late":                   {sentBytes: 30e6, timeToStop: time.Minute, expected: true},
		"slow, and a new one is late too": {sentBytes: 30e6, timeToStop: 5 * time.Second},
	} {
		now := time.Now()
		sample := progressSample{now.Add(-minReplicationSampleTime), totalBytes}
		if needsOther := sample.needsOtherReceiver(replicationReading{
			time: now, age: minReplicationSampleTime, remainingBytes: totalBytes - test.sentBytes, totalBytes: totalBytes, localRate: rate, rate: rate, isYielding: test.isYielding, timeToStop: test.timeToStop, failureCount: test.failureCount,
		}); needsOther != test.expected {
			t.Errorf("%s: needsOtherReceiver is %t, expected %t", name, needsOther, test.expected)
		}
	}
}
