package diskrecovery

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskprotocol"
)

func makeStamp(number int) (stamp diskrecord.Stamp) {
	for range number {
		stamp = diskrecord.Writer{Epoch: 1, AttachCount: 1}.GetStampAfter(stamp)
	}
	return stamp
}

func makeCopy(applied int) diskprotocol.CopySurvey {
	return diskprotocol.CopySurvey{Coverage: coverage.Coverage{Applied: makeStamp(applied)}, LastValue: makeStamp(applied)}
}

func makeRolledBackCopy(applied int) diskprotocol.CopySurvey {
	surveyed := makeCopy(applied)
	surveyed.MayLackEntries, surveyed.IsRolledBack = true, true
	return surveyed
}

// The log has the members 1 and 2, and starts at entry 2. Host 3 has left it.
func TestStaleCopies(t *testing.T) {
	type copies map[ids.HostID]diskprotocol.CopySurvey
	salvaged := makeCopy(3)
	salvaged.MayLackEntries = true
	for name, test := range map[string]struct {
		copies      copies
		commitLimit int
		expected    []ids.HostID
	}{
		"no member":                         {copies{3: makeCopy(2)}, 0, []ids.HostID{3}},
		"member without later entries":      {copies{1: makeCopy(2), 3: makeCopy(2)}, 0, nil},
		"member with later entries":         {copies{1: makeCopy(3), 3: makeCopy(2)}, 0, []ids.HostID{3}},
		"salvaged member":                   {copies{1: salvaged}, 0, nil},
		"member refilled from a nonmember":  {copies{1: makeRolledBackCopy(2), 3: makeCopy(2)}, 0, []ids.HostID{1, 3}},
		"member refilled from a member":     {copies{1: makeRolledBackCopy(3), 2: makeCopy(3)}, 0, nil},
		"member before the commit limit":    {copies{1: makeCopy(3)}, 4, []ids.HostID{1}},
		"member at the commit limit":        {copies{1: makeCopy(3), 2: makeCopy(4)}, 4, []ids.HostID{1}},
		"commit limit that is at the start": {copies{1: makeCopy(1)}, 2, nil},
	} {
		e := evidence{record: diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3}), answers: map[ids.HostID]diskprotocol.HostSurvey{}}
		e.record.Log = diskrecord.Log{
			IsEnabled: true, Writer: makeStamp(1).GetWriter(), Start: makeStamp(2), CommitLimit: makeStamp(test.commitLimit),
			Members: []diskrecord.Member{{Host: 1, Incarnation: 1}, {Host: 2, Incarnation: 2}},
		}
		for host, surveyed := range test.copies {
			e.answers[host] = diskprotocol.HostSurvey{Copy: &surveyed}
		}
		var staleHosts []ids.HostID
		for _, report := range e.listReports() {
			if report.IsStale {
				staleHosts = append(staleHosts, report.Host)
			}
		}
		if !slices.Equal(staleHosts, test.expected) {
			t.Errorf("%s: the stale copies are on hosts %v, expected %v", name, staleHosts, test.expected)
		}
	}
}
