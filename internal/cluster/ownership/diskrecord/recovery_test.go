package diskrecord

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"evac/internal/base/ids"
)

func newCheckpointedRecord() Record {
	record := NewRecord(4096, []ids.HostID{1, 2, 3})
	record.Epoch, record.Acknowledged = 5, Stamp{Epoch: 5, Sequence: 9}
	record.Checkpoints.Latest = Checkpoint{Version: 3, Stamp: record.Acknowledged, Manifest: "3"}
	record.Checkpoints.Pins = []Pin{{ID: "kept"}, {ID: "deleted"}}
	return record
}

func TestRecoveryFromANamedSourceIsOneIdempotentChange(t *testing.T) {
	record, end := newCheckpointedRecord(), Stamp{Epoch: 5, Sequence: 2}
	record.ForkedHosts = []ids.HostID{4, 5}
	command := ApplyRecovery(RecoveryChange{
		Epoch: 1029, Acknowledged: end, SizeBytes: 8192, DroppedPins: []string{"deleted"}, FirstVersion: 1,
		Log: &LogRecovery{History: History{BranchID: 1}, Hosts: []ids.HostID{4}},
	})
	attached := record
	if err := errors.Join(Apply(&attached, Attach(1, 1030, 1, 0)), Apply(&record, command)); err != nil {
		t.Fatal(err)
	}
	c := record.Checkpoints
	if !slices.Equal(record.ListHosts(), []ids.HostID{4}) || !slices.Equal(record.ForkedHosts, []ids.HostID{5}) || record.Acknowledged != end || record.SizeBytes != 8192 {
		t.Errorf("the record is %+v, expected only host 4 at %s", record, end)
	}
	if !c.IsSuspended() || c.Latest.Version != 0 || c.GetNextVersion() <= 3 || len(c.Pins) != 1 {
		t.Errorf("the checkpoints are %+v, expected none that is later than the source, and one pin", c)
	}
	repeated := record
	if err := Apply(&repeated, command); err != nil || !reflect.DeepEqual(repeated, record) {
		t.Errorf("a repetition returned %v and left %+v, expected %+v", err, repeated, record)
	}
	if err := Apply(&attached, command); !errors.Is(err, ErrStaleEpoch) {
		t.Errorf("the recovery after a later attachment returned %v, expected ErrStaleEpoch", err)
	}
}

func TestOnlyAHostOutsideTheReplicaSetIsForked(t *testing.T) {
	record := newCheckpointedRecord()
	record.FormerHosts = []ids.HostID{4}
	if err := Apply(&record, SetForked(record.GetVersion(), 1, true)); !errors.Is(err, ErrInvalidCommand) {
		t.Errorf("the command for a member returned %v, expected ErrInvalidCommand", err)
	}
	for _, isForked := range []bool{true, false} {
		if err := Apply(&record, SetForked(record.GetVersion(), 4, isForked)); err != nil || slices.Contains(record.ForkedHosts, 4) != isForked || len(record.FormerHosts) > 0 {
			t.Errorf("isForked=%t: the record is %+v after the error %v", isForked, record, err)
		}
	}
}
