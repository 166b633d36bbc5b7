package gateway

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

func TestFencePortIsBlockedByTimeAndLoggedOnce(t *testing.T) {
	const interval, agentCount = 5 * time.Second, 3
	for name, test := range map[string]struct {
		gaps      []time.Duration
		isBlocked bool
	}{
		"firewall":                  {[]time.Duration{0, interval, interval, interval}, true},
		"three lost probes":         {[]time.Duration{0, interval, interval}, false},
		"backlog":                   {make([]time.Duration, 20), false},
		"backlog after a long stop": {[]time.Duration{0, time.Minute, 0, 0, 0}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var log strings.Builder
			monitor := newProbeMonitor(membership.NewStatic().Join(membership.Member{ID: 9}), slog.New(slog.NewTextHandler(&log, nil)))
			for _, gap := range test.gaps {
				time.Sleep(gap)
				for agent := range ids.HostID(agentCount) {
					monitor.recordPacketProbe(agent + 1)
				}
			}
			expectedLineCount := 0
			if test.isBlocked {
				expectedLineCount = 1
			}
			if lineCount := strings.Count(log.String(), "\n"); lineCount != expectedLineCount || monitor.countBlockedAgents() != agentCount*expectedLineCount {
				t.Errorf("%s: %d log lines and %d blocked agents, expected %d and %d", name, lineCount, monitor.countBlockedAgents(), expectedLineCount, agentCount*expectedLineCount)
			}
		})
	}
}
