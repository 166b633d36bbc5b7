package replicalag

import (
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestOneLateHostOfTwoDoesNotRaiseTheMedian(t *testing.T) {
	const judgedHost, expected = 3, 2 * time.Millisecond
	var latencies PeerLatencies
	now := time.Now()
	for host, latency := range map[ids.HostID]time.Duration{1: expected, 2: 460 * time.Millisecond, judgedHost: time.Second} {
		latencies.RecordConfirmation(host, latency, now)
	}
	if median := latencies.GetMedian(judgedHost, now); median != expected {
		t.Errorf("the median is %v, expected %v", median, expected)
	}
}
