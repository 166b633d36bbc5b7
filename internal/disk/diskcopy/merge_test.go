package diskcopy

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

func makeStamp(number uint64) diskrecord.Stamp {
	if number == 0 {
		return diskrecord.Stamp{}
	}
	return diskrecord.Stamp{Epoch: 1, Sequence: 1<<replicastore.WriterShift + number}
}

// makeReport returns a copy that has applied the writes after the first number, up to the second.
func makeReport(host ids.HostID, after, through uint64) Report {
	last := makeStamp(through)
	held := coverage.Coverage{Applied: last, Holes: coverage.NewDiskSet(coverage.Interval{Through: makeStamp(after)})}
	return Report{Host: host, Last: last, LastValue: last, Acknowledged: last, Coverage: held}
}

func TestComputeMerge(t *testing.T) {
	checkpoint := DescribeCheckpoint(diskrecord.Checkpoint{Manifest: "m", Stamp: makeStamp(4)}, replicastore.Lineage{})
	unreadable, pending, informed, otherBranch, backed := checkpoint, makeReport(1, 0, 4), makeReport(1, 0, 4), makeReport(2, 0, 4), makeReport(1, 0, 9)
	unreadable.IsUnreadable, backed.NeedsCheckpoint = true, true
	pending.Last, pending.Pending = makeStamp(5), []coverage.Interval{{After: makeStamp(4), Through: makeStamp(5)}}
	informed.Last, informed.Coverage = makeStamp(9), informed.Coverage.Advance(makeStamp(9))
	otherBranch.Lineage = replicastore.NewLineage(replicastore.Lineage{}.BeginBranch(7, makeStamp(2), makeStamp(2)))
	for name, test := range map[string]struct {
		source           Report
		others           []Report
		end, lostThrough uint64
		hosts            []ids.HostID
	}{
		"three parts":              {makeReport(3, 6, 9), []Report{makeReport(1, 0, 3), makeReport(2, 3, 6)}, 9, 0, []ids.HostID{3, 2, 1}},
		"missing part":             {makeReport(3, 6, 9), []Report{makeReport(1, 0, 3)}, 9, 6, []ids.HostID{3, 1}},
		"later copy":               {makeReport(1, 0, 3), []Report{makeReport(2, 0, 4)}, 3, 0, []ids.HostID{1}},
		"own pending entry":        {pending, nil, 5, 0, []ids.HostID{1}},
		"pending entry of a donor": {makeReport(2, 5, 9), []Report{pending}, 9, 0, []ids.HostID{2, 1}},
		"only knows of later ones": {informed, nil, 4, 0, []ids.HostID{1}},
		"checkpoint":               {makeReport(1, 4, 9), []Report{checkpoint}, 9, 0, []ids.HostID{1, 0}},
		"unreadable checkpoint":    {makeReport(1, 4, 9), []Report{unreadable}, 9, 4, []ids.HostID{1}},
		"donor of another branch":  {makeReport(1, 4, 9), []Report{otherBranch}, 9, 4, []ids.HostID{1}},
		"backed without a store":   {backed, nil, 9, 9, []ids.HostID{1}},
	} {
		merge := ComputeMerge(test.source, append(test.others, test.source))
		var hosts []ids.HostID
		for _, report := range merge.Copies {
			hosts = append(hosts, report.Host)
		}
		if merge.End != makeStamp(test.end) || merge.Lost.GetBounds().Through != makeStamp(test.lostThrough) || !slices.Equal(hosts, test.hosts) {
			t.Errorf("%s: the merge ends at %s, lacks %v and has the hosts %v, expected %d, writes up to %d and %v",
				name, merge.End, merge.Lost, hosts, test.end, test.lostThrough, test.hosts)
		}
	}
}
