package reconciler

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/diskrecord"
)

func TestOnlyAnotherMemberThanTheOwnerGivesUpTheLeadership(t *testing.T) {
	disk := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3})
	disk.Owner, disk.Log.Members = 1, []diskrecord.Member{{Host: 1}, {Host: 2}, {Host: 3}}
	for name, test := range map[string]struct {
		leader   ids.HostID
		statuses map[ids.HostID]liveness.Status
		expected []ids.HostID
	}{
		"member":          {2, nil, []ids.HostID{4, 5}},
		"owner":           {1, nil, nil},
		"outside the log": {4, nil, nil},
		"slow voter":      {2, map[ids.HostID]liveness.Status{4: {Slow: true}}, []ids.HostID{5}},
		"suspect voter":   {2, map[ids.HostID]liveness.Status{3: {Suspect: true}}, nil},
		"leaving owner":   {2, map[ids.HostID]liveness.Status{1: {Leaving: true}}, nil},
	} {
		getState := func(host ids.HostID) hoststate.State { return hoststate.FromHeartbeats(test.statuses[host]) }
		if hosts := listLeadersOutsideLog(test.leader, []ids.HostID{1, 2, 3, 4, 5}, disk, getState); !slices.Equal(hosts, test.expected) {
			t.Errorf("%s: the hosts are %v, expected %v", name, hosts, test.expected)
		}
	}
}
