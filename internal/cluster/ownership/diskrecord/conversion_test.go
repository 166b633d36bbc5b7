package diskrecord

import (
	"errors"
	"reflect"
	"testing"

	"evac/internal/base/ids"
)

func TestConvertRecord(t *testing.T) {
	// The end is from an attachment that a forced recovery of the group has lost.
	end := Stamp{Epoch: 5, Sequence: 2<<attachCountShift + 9}
	record := Record{
		Epoch: 4, AttachCount: 3, SetVersion: 7, Acknowledged: Stamp{Epoch: 4, Sequence: 1}, Lost: true, Detached: true, FormerHosts: []ids.HostID{4, 5},
		Replicas: []Replica{{Host: 1, Complete: true}, {Host: 2, Complete: true, Backing: OriginStamp}, {Host: 3, HoldsTail: true, TailBase: OriginStamp, JoinVersion: 6}},
	}
	command := ConvertRecord(record.GetVersion(), Conversion{End: end}, true, []ids.HostID{4})
	for _, invalid := range []Command{
		ConvertRecord(record.GetVersion(), Conversion{End: OriginStamp}, false, nil),
		ConvertRecord(record.GetVersion(), Conversion{End: end}, false, []ids.HostID{1}),
		{Operation: operationConvertRecord, Expected: record.GetVersion()},
	} {
		if err := Apply(&record, invalid); !errors.Is(err, ErrInvalidCommand) || record.Log.IsEnabled {
			t.Fatalf("command %+v returns %v, expected ErrInvalidCommand and no change", invalid, err)
		}
	}
	expected := Record{
		Epoch: 5, AttachCount: 2, SetVersion: 8, Acknowledged: end,
		Replicas: []Replica{{Host: 1, Complete: true}, {Host: 2}, {Host: 3, JoinVersion: 6}, {Host: 4, JoinVersion: 8}},
		Log:      Log{IsEnabled: true, Writer: end.GetWriter(), Start: end, IsImporting: true, Conversion: &Conversion{End: end}},
	}
	for _, expectedErr := range []error{nil, ErrVersionMismatch} {
		if err := Apply(&record, command); !errors.Is(err, expectedErr) || !reflect.DeepEqual(record, expected) {
			t.Fatalf("the result is %+v, %v; expected %+v, %v", record, err, expected, expectedErr)
		}
	}
}
