package diskrecord

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

func TestApplyRejectsInvalidCommands(t *testing.T) {
	record := NewRecord(4096, []ids.HostID{1, 2})
	for _, command := range []Command{Attach(1, 5, 77, 0), AddReplicas(Version{Epoch: 5, AttachCount: 1, SetVersion: 1}, 3)} {
		if err := Apply(&record, command); err != nil {
			t.Fatal(err)
		}
	}
	version := record.GetVersion()
	for name, test := range map[string]struct {
		command  Command
		expected error
	}{
		"repeated attachment":    {Attach(1, 5, 77, 0), nil},
		"lower epoch":            {Attach(1, 4, 78, 0), ErrStaleEpoch},
		"second owner of epoch":  {Attach(2, 5, 78, 1), ErrStaleEpoch},
		"delayed attachment":     {Attach(1, 5, 78, 0), ErrVersionMismatch},
		"old set version":        {RemoveReplicas(Version{Epoch: 5, AttachCount: 1, SetVersion: 1}, Stamp{}, 2), ErrVersionMismatch},
		"old epoch":              {PromoteReplica(Version{Epoch: 4, AttachCount: 1, SetVersion: 2}, 3), ErrVersionMismatch},
		"last complete replicas": {RemoveReplicas(version, Stamp{}, 1, 2), ErrInvalidCommand},
		"duplicate host":         {AddReplicas(version, 2), ErrInvalidCommand},
		"unknown host":           {PromoteReplica(version, 9), ErrInvalidCommand},
		"unknown operation":      {Command{Operation: 200, Expected: version}, ErrInvalidCommand},
	} {
		actual := record
		if err := Apply(&actual, test.command); !errors.Is(err, test.expected) || !reflect.DeepEqual(actual, record) {
			t.Errorf("%s: error %v, expected %v; record %+v, expected %+v", name, err, test.expected, actual, record)
		}
	}
}

func TestApplyKeepsInvariantsAndIgnoresRepeatedCommands(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record := NewRecord(4096, []ids.HostID{1, 2, 3})
		var applied []Command
		for step := range 40 {
			host, version := ids.HostID(rapid.IntRange(1, 6).Draw(t, "host")), record.GetVersion()
			epoch := ids.Epoch(rapid.IntRange(1, 8).Draw(t, "epoch"))
			command := rapid.SampledFrom([]Command{
				Attach(host, epoch, uint64(step+1), uint64(step%2)), AddReplicas(version, host),
				RemoveReplicas(version, Stamp{Epoch: epoch}, host), PromoteReplica(version, host), ClearFormerHosts(version),
			}).Draw(t, "command")
			before := record
			if Apply(&record, command) == nil {
				applied = append(applied, command)
			}
			if record.GetVersion().Compare(version) < 0 || record.Acknowledged.IsBefore(before.Acknowledged) ||
				len(record.ListCompleteHosts()) == 0 || slices.ContainsFunc(record.FormerHosts, record.HasReplica) {
				t.Fatalf("command %+v changed %+v to %+v", command, before, record)
			}
			for _, repeated := range applied {
				actual := record
				if _ = Apply(&actual, repeated); !slices.Equal(wire.Encode(actual), wire.Encode(record)) {
					t.Fatalf("repeated command %+v changed %+v to %+v", repeated, record, actual)
				}
			}
		}
	})
}
