package reconciler

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
)

func TestVoterChangeIsUrgentOnlyBesideUnstableVoters(t *testing.T) {
	for _, test := range []struct {
		unstableCount ids.HostID
		unverified    []ids.HostID
		expected      retry.Priority
	}{
		{0, nil, retry.PriorityDeferrable},
		{0, []ids.HostID{5}, retry.PriorityRepair},
		{2, nil, retry.PriorityRepair},
		{3, nil, retry.PriorityCritical},
	} {
		info := multiraft.GroupInfo{Voters: []ids.HostID{1, 2, 3, 4, 5}, Unverified: test.unverified}
		if priority := chooseMemberPriority(info, func(host ids.HostID) bool { return host > test.unstableCount }); priority != test.expected {
			t.Errorf("%+v has priority %d", test, priority)
		}
	}
}

func TestSlownessAloneTriggersNoStep(t *testing.T) {
	for _, test := range []struct {
		previous, current liveness.Status
		expected          bool
	}{
		{liveness.Status{}, liveness.Status{Slow: true, Silence: time.Second}, true},
		{liveness.Status{}, liveness.Status{}, false},
		{liveness.Status{}, liveness.Status{Slow: true, Leaving: true}, false},
		{liveness.Status{Suspect: true}, liveness.Status{Slow: true}, false},
		{liveness.Status{Suspect: true}, liveness.Status{Slow: true, Suspect: true}, false},
	} {
		if hasOnlySlownessChanged(test.previous, test.current) != test.expected {
			t.Errorf("%+v has the opposite result", test)
		}
	}
}
