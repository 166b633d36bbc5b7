package addressrecord

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
)

func TestSetOwnerIsMonotonicIdempotentAndExclusive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var record Record
		owners := make(map[ids.Epoch]ids.HostID)
		for range 20 {
			command := SetOwner(ids.HostID(rapid.IntRange(0, 3).Draw(t, "owner")), ids.Epoch(rapid.IntRange(0, 8).Draw(t, "epoch")))
			previous := record
			if err := applyCommand(&record, command); err != nil {
				if !errors.Is(err, ErrStaleEpoch) || record != previous || command.Epoch > previous.Epoch {
					t.Fatalf("%+v on %+v gave %+v, error %v", command, previous, record, err)
				}
				continue
			}
			if err := applyCommand(&record, command); err != nil || record.Epoch < previous.Epoch || record.Owner != command.Owner {
				t.Fatalf("%+v twice on %+v gave %+v, error %v", command, previous, record, err)
			}
			if owner, ok := owners[record.Epoch]; ok && record.Owner != 0 && record.Owner != owner {
				t.Fatalf("epoch %d has owners %s and %s", record.Epoch, owner, record.Owner)
			}
			owners[record.Epoch] = record.Owner
		}
	})
}

func TestRepeatedCommandNeitherStartsNorEndsSuspension(t *testing.T) {
	record := Record{Owner: 1, Epoch: 1}
	for index, step := range []struct {
		command     Command
		expectedErr error
		expected    Record
	}{
		{Suspend(0), nil, Record{Owner: 1, Epoch: 1, Suspended: true, Revision: 1}},
		{SetOwner(1, 1), nil, Record{Owner: 1, Epoch: 1, Suspended: true, Revision: 1}},
		{Resume(1), nil, Record{Owner: 1, Epoch: 1, Revision: 2}},
		{Suspend(0), ErrStaleRevision, Record{Owner: 1, Epoch: 1, Revision: 2}},
		{Suspend(2), nil, Record{Owner: 1, Epoch: 1, Suspended: true, Revision: 3}},
		{Resume(1), ErrStaleRevision, Record{Owner: 1, Epoch: 1, Suspended: true, Revision: 3}},
		{SetOwner(0, 2), nil, Record{Epoch: 2, Revision: 4}},
	} {
		if err := applyCommand(&record, step.command); !errors.Is(err, step.expectedErr) || record != step.expected {
			t.Fatalf("step %d gave %+v and error %v, expected %+v and %v", index, record, err, step.expected, step.expectedErr)
		}
	}
}
