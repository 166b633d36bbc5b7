package diskrecord

import (
	"errors"
	"slices"
	"testing"

	"evac/internal/base/ids"
)

func TestUndecidedHistoryIsResolvedOnceAtItsEpoch(t *testing.T) {
	record, end := NewLogRecord(4096, []ids.HostID{1, 2, 3}), Stamp{Epoch: 2, Sequence: 1<<attachCountShift + 7}
	applyChange := func(recovery LogRecovery) error {
		return Apply(&record, ApplyRecovery(RecoveryChange{Epoch: 1030, Acknowledged: end, FirstVersion: 1, Log: &recovery}))
	}
	err := errors.Join(applyChange(LogRecovery{History: History{BranchID: 5, IsUndecided: true}}), Apply(&record, SetLost(record.GetVersion(), false)))
	if err != nil || !record.Lost || len(record.Replicas) != 3 || record.Acknowledged != end || !record.Log.Start.IsZero() {
		t.Fatalf("the undecided record is %+v, error %v", record, err)
	}
	resolution := LogRecovery{History: History{BranchID: 6}, Hosts: []ids.HostID{2}, Expected: record.GetVersion()}
	err = errors.Join(Apply(&record, AttachWriter(1, 1031, 9, 0, Handoff{})), applyChange(resolution))
	if err != nil || !record.Log.History.IsUndecided {
		t.Fatalf("a resolution for an earlier version has yielded %+v, error %v", record, err)
	}
	resolution.Expected = record.GetVersion()
	err = applyChange(resolution)
	resolved := record.GetVersion()
	resolution.Expected, resolution.History.BranchID = resolved, 7
	if err := errors.Join(err, applyChange(resolution)); err != nil || record.GetVersion() != resolved || record.GetBranchID() != 6 {
		t.Fatalf("the repeated resolution has yielded %+v, error %v", record, err)
	}
	if record.Lost || record.Epoch != 1031 || record.Log.Start != end || !slices.Equal(record.ListHosts(), []ids.HostID{2}) {
		t.Errorf("the resolved record is %+v", record)
	}
}
