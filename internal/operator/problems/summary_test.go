package problems

import (
	"testing"
	"time"

	"evac/internal/operator/clusterstate"
)

func TestScrapeWaitsBrieflyOnlyBesideARecentSummary(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		hostCount     int
		age, expected time.Duration
	}{
		{9, time.Second, 0}, {9, 3 * time.Second, briefRefreshTimeout}, {9, 4 * time.Second, refreshTimeout},
		{400, 2 * time.Second, 0}, {400, 6 * time.Second, briefRefreshTimeout}, {400, 7 * time.Second, refreshTimeout},
	} {
		previous := &evaluation{snapshot: &clusterstate.Snapshot{Hosts: make([]clusterstate.Host, test.hostCount)}, endTime: now.Add(-test.age)}
		if actual := previous.getRefreshTimeout(now); actual != test.expected {
			t.Errorf("%d hosts, age %v: the timeout is %v, expected %v", test.hostCount, test.age, actual, test.expected)
		}
	}
	if actual := (*evaluation)(nil).getRefreshTimeout(now); actual != refreshTimeout {
		t.Errorf("without a summary the timeout is %v, expected %v", actual, refreshTimeout)
	}
}
