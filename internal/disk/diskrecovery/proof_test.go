package diskrecovery

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// The log has the members 1 and 2 in the incarnations 1 and 2, and starts at entry 2. Host 3 is listed outside it.
func TestProofOfTheLastWrite(t *testing.T) {
	type copies map[ids.HostID]diskprotocol.CopySurvey
	makeMember := func(lastMember, incarnation ids.Incarnation) diskprotocol.CopySurvey {
		surveyed := makeCopy(2)
		surveyed.LastMember, surveyed.Incarnation = lastMember, incarnation
		return surveyed
	}
	running, restarted, otherRestarted := makeMember(1, 1), makeMember(1, 7), makeMember(2, 8)
	salvaged, laterWriter := restarted, makeCopy(2)
	salvaged.MayLackEntries = true
	laterWriter.Coverage = coverage.Coverage{Applied: diskrecord.Stamp{Epoch: 2, Sequence: 1}}
	laterEntry := laterWriter
	laterEntry.Coverage.Applied.Sequence++
	keepRecord := func(*diskrecord.Record) {}
	closeLog := func(r *diskrecord.Record) { r.Log.Members = nil }
	suspendLog := func(r *diskrecord.Record) { r.Log.Members, r.Log.History.IsUndecided = nil, true }
	attachLaterWriter := func(r *diskrecord.Record) { r.Log.Members, r.Epoch = nil, 2 }
	restored := restarted
	restored.Mark.Pending = []diskrecord.Stamp{laterWriter.Coverage.Applied}
	limitCommits := func(r *diskrecord.Record) { r.Log.HasCommitLimit = true }
	for name, test := range map[string]struct {
		copies       copies
		changeRecord func(*diskrecord.Record)
		// expectedIfCommitted is for a record that a majority has, and expectedOtherwise for one that may be outdated.
		expectedIfCommitted, expectedOtherwise bool
	}{
		"running member":                       {copies{1: running}, keepRecord, true, true},
		"lone restarted member":                {copies{1: restarted}, keepRecord, false, false},
		"two restarted members":                {copies{1: restarted, 2: otherRestarted}, keepRecord, true, true},
		"member on a moved volume":             {copies{1: restarted, 9: otherRestarted}, keepRecord, true, true},
		"two copies of one member's volume":    {copies{1: restarted, 9: restarted}, keepRecord, false, false},
		"restarted member and a nonmember":     {copies{1: restarted, 3: makeCopy(2)}, keepRecord, false, false},
		"salvaged and restarted member":        {copies{1: salvaged, 2: otherRestarted}, keepRecord, false, false},
		"restarted member at a commit limit":   {copies{1: restarted}, limitCommits, true, false},
		"restarted sole member":                {copies{1: restarted}, func(r *diskrecord.Record) { r.Log.Members = r.Log.Members[:1] }, true, false},
		"write that bypassed the member":       {copies{1: running, 9: makeCopy(3)}, keepRecord, false, false},
		"write of a later log":                 {copies{1: running, 9: laterWriter}, keepRecord, false, false},
		"closed log and a restarted copy":      {copies{1: restarted}, closeLog, true, false},
		"closed log and a running copy":        {copies{1: running}, closeLog, true, true},
		"closed log and two copies":            {copies{1: restarted, 3: makeCopy(2)}, closeLog, true, true},
		"undecided closed log":                 {copies{1: restarted}, suspendLog, false, false},
		"undecided, two copies of a later log": {copies{1: laterWriter, 2: laterWriter}, suspendLog, true, true},
		"undecided, one copy of a later log":   {copies{1: laterWriter, 2: otherRestarted}, suspendLog, false, false},
		"undecided, unlisted second copy":      {copies{1: laterWriter, 9: laterWriter}, suspendLog, false, false},
		"two copies of a later log":            {copies{1: laterWriter, 2: laterWriter}, closeLog, false, false},
		"two copies of the attachment's log":   {copies{1: laterWriter, 2: laterWriter}, attachLaterWriter, true, true},
		"one copy of the attachment's log":     {copies{1: laterWriter, 2: otherRestarted}, attachLaterWriter, false, false},
		"that log has bypassed two copies":     {copies{1: laterWriter, 2: laterWriter, 9: laterEntry}, attachLaterWriter, false, false},
		"marks of a later log":                 {copies{1: restored, 2: restored}, keepRecord, false, false},
		"closed log and marks of a later one":  {copies{1: restored, 2: restored}, closeLog, true, false},
		"no record":                            {copies{1: running, 2: otherRestarted}, func(r *diskrecord.Record) { *r = diskrecord.Record{} }, false, false},
	} {
		for isCommitted, expected := range map[bool]bool{true: test.expectedIfCommitted, false: test.expectedOtherwise} {
			e := evidence{record: diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3}), isCommitted: isCommitted, answers: map[ids.HostID]diskprotocol.HostSurvey{}}
			e.record.Log = diskrecord.Log{
				IsEnabled: true, Writer: makeStamp(1).GetWriter(), Start: makeStamp(2),
				Members: []diskrecord.Member{{Host: 1, Incarnation: 1}, {Host: 2, Incarnation: 2}},
			}
			test.changeRecord(&e.record)
			for host, surveyed := range test.copies {
				e.answers[host] = diskprotocol.HostSurvey{Copy: &surveyed}
			}
			if isProven := !e.listReports()[0].IsUnproven; isProven != expected {
				t.Errorf("%s with isCommitted=%t: isProven is %t, expected %t", name, isCommitted, isProven, expected)
			}
		}
	}
}

func TestEarlierRecordProvesAPendingEntryCommitted(t *testing.T) {
	earlier := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3})
	earlier.Epoch, earlier.Ends = 1, []diskrecord.Stamp{makeStamp(3)}
	latest := earlier
	latest.Epoch, latest.Ends, latest.Log.Writer = 2, nil, diskrecord.Writer{Epoch: 2}
	surveyed := makeCopy(2)
	surveyed.Pending = []coverage.Interval{{After: makeStamp(2), Through: makeStamp(3)}}
	e := newEvidence(latest, nil, map[ids.HostID]diskprotocol.HostSurvey{1: {Copy: &surveyed, Record: earlier}})
	if applied := e.listReports()[0].Coverage.Applied; applied != makeStamp(3) {
		t.Errorf("the copy has the committed writes up to %s, expected %s", applied, makeStamp(3))
	}
}

func TestLoneUnconvertedReplicaIsProvenOnlyIfItHadNoPeer(t *testing.T) {
	for _, hadPeer := range []bool{false, true} {
		record := diskrecord.Record{Epoch: 1, AttachCount: 1, SetVersion: 1, Replicas: []diskrecord.Replica{{Host: 1, Complete: true}, {Host: 2, Complete: hadPeer}}}
		answers := map[ids.HostID]diskprotocol.HostSurvey{1: {Unconverted: &replicastore.State{Progress: makeStamp(2)}}, 2: {}}
		if isUnproven := newEvidence(record, nil, answers).listReports()[0].IsUnproven; isUnproven != hadPeer {
			t.Errorf("IsUnproven is %t beside an erased replica with Complete=%t", isUnproven, hadPeer)
		}
	}
}
