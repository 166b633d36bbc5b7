package checkpointer

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
)

func TestOrderOfUploaders(t *testing.T) {
	replicas := []diskrecord.Replica{{Host: 1}, {Host: 2, Complete: true, Backing: diskrecord.OriginStamp}, {Host: 3, Complete: true}, {Host: 4, Complete: true}}
	for name, test := range map[string]struct {
		disk     ids.VMID
		log      diskrecord.Log
		costs    map[ids.HostID]uploaderCost
		expected []ids.HostID
	}{
		"full replicas first":        {expected: []ids.HostID{3, 4, 2}},
		"the disk breaks ties":       {disk: 4, expected: []ids.HostID{4, 3, 2}},
		"leaving, then silent hosts": {costs: map[ids.HostID]uploaderCost{3: costSilent, 4: costLeaving}, expected: []ids.HostID{2, 4, 3}},
		"closed log":                 {log: diskrecord.Log{IsEnabled: true}, expected: []ids.HostID{3, 4, 1, 2}},
		"incomplete member":          {log: diskrecord.Log{IsEnabled: true, Members: []diskrecord.Member{{Host: 1}}}, expected: []ids.HostID{3, 4, 1, 2}},
		"incomplete outside the log": {log: diskrecord.Log{IsEnabled: true, Members: []diskrecord.Member{{Host: 3}}}, expected: []ids.HostID{3, 4, 2}},
	} {
		hosts := orderUploaders(test.disk, diskrecord.Record{Replicas: replicas, Log: test.log}, func(host ids.HostID) uploaderCost { return test.costs[host] })
		if !slices.Equal(hosts, test.expected) {
			t.Errorf("%s: the order is %v, expected %v", name, hosts, test.expected)
		}
	}
}

func TestRankOfACheckpoint(t *testing.T) {
	three := diskrecord.Record{Replicas: []diskrecord.Replica{{Host: 1, Complete: true}, {Host: 2, Complete: true}, {Host: 3}}}
	for name, test := range map[string]struct {
		record      diskrecord.Record
		stableHosts []ids.HostID
		expected    copyrank.Rank
	}{
		"two lasting copies":  {three, []ids.HostID{1, 2}, copyrank.Third},
		"one lasting copy":    {three, []ids.HostID{1, 3}, copyrank.Second},
		"only a rebuild":      {three, []ids.HostID{3}, copyrank.Third},
		"no stable host":      {three, nil, copyrank.First},
		"cluster of one host": {diskrecord.Record{Replicas: three.Replicas[:1]}, []ids.HostID{1}, copyrank.Third},
	} {
		if rank := computeRank(test.record, func(host ids.HostID) bool { return slices.Contains(test.stableHosts, host) }); rank != test.expected {
			t.Errorf("%s: the rank is %v, expected %v", name, rank, test.expected)
		}
	}
}
