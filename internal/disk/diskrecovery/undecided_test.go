package diskrecovery

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/diskprotocol"
)

// Epoch 2 has taken the log over at entry 3, and has closed it. Both copies still have the entries 3 and 4 pending.
func TestUndecidedRecordStillDecidesPendingEntries(t *testing.T) {
	for _, branchID := range []uint64{0, 7} {
		record := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3})
		record.Epoch, record.Log.Writer, record.Log.Start, record.Log.History.BranchID = 2, diskrecord.Writer{Epoch: 2}, makeStamp(3), branchID
		for _, epoch := range []ids.Epoch{1026, 2050} {
			if err := diskrecord.Apply(&record, diskrecord.ApplyRecovery(evidence{}.buildChange(diskcopy.Selection{Epoch: epoch}, nil, uint64(epoch), time.Time{}))); err != nil {
				t.Fatal(err)
			}
			surveyed := makeCopy(2)
			surveyed.Lineage.BranchID = branchID
			surveyed.Pending = []coverage.Interval{{After: makeStamp(2), Through: makeStamp(3)}, {After: makeStamp(3), Through: makeStamp(4)}}
			e := newEvidence(record, nil, map[ids.HostID]diskprotocol.HostSurvey{1: {Copy: &surveyed}, 2: {Copy: &surveyed}})
			if report := e.listReports()[0]; report.Last != makeStamp(3) || report.Coverage.Applied != makeStamp(3) {
				t.Errorf("branch %d, epoch %d: the copy ends at %s and is committed up to %s, expected %s for both", branchID, epoch, report.Last, report.Coverage.Applied, makeStamp(3))
			}
			if change, isResolved := e.planResolution(1, time.Time{}); !isResolved || change.Acknowledged != makeStamp(3) {
				t.Errorf("branch %d, epoch %d: the resolution ends at %s (isResolved: %t), expected %s", branchID, epoch, change.Acknowledged, isResolved, makeStamp(3))
			}
		}
	}
}

func TestEarlierRecordProvesAPendingEntryCommittedBesideAnUndecidedOne(t *testing.T) {
	earlier := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3})
	earlier.Epoch, earlier.Ends = 1, []diskrecord.Stamp{makeStamp(3)}
	latest := earlier
	latest.Epoch, latest.Ends, latest.Log.Writer = 2, nil, diskrecord.Writer{Epoch: 2}
	if err := diskrecord.Apply(&latest, diskrecord.ApplyRecovery(evidence{}.buildChange(diskcopy.Selection{Epoch: 1026}, nil, 1, time.Time{}))); err != nil {
		t.Fatal(err)
	}
	surveyed := makeCopy(2)
	surveyed.Pending = []coverage.Interval{{After: makeStamp(2), Through: makeStamp(3)}}
	e := newEvidence(latest, nil, map[ids.HostID]diskprotocol.HostSurvey{1: {Copy: &surveyed, Record: earlier}})
	if applied := e.listReports()[0].Coverage.Applied; applied != makeStamp(3) {
		t.Errorf("the copy has the committed writes up to %s, expected %s", applied, makeStamp(3))
	}
}
