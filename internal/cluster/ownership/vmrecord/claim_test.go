package vmrecord

import (
	"errors"
	"testing"
)

func TestClaimDiskNeedsStoppedVMAndPrecedesNextOwner(t *testing.T) {
	owner := Owner{Host: 1}
	for _, record := range []Record{{Epoch: 3, LastEpoch: 3}, {Epoch: 3, LastEpoch: 3, Intent: IntentStopped, Owner: owner}} {
		if err := Apply(&record, ClaimDisk(3)); !errors.Is(err, ErrConflict) {
			t.Errorf("a claim on %+v gave %v, expected a conflict", record, err)
		}
	}
	record := Record{Epoch: 3, LastEpoch: 4, Intent: IntentStopped}
	for range 2 {
		if err := Apply(&record, ClaimDisk(3)); err != nil || record.Epoch != 5 || record.HasOwner() {
			t.Fatalf("a claim gave %v and %+v, expected epoch 5 without an owner", err, record)
		}
	}
	err := Apply(&record, SetIntent(record.Revision, IntentRunning))
	if err := errors.Join(err, Apply(&record, Assign(5, owner, 0))); err != nil || record.Epoch != 6 {
		t.Fatalf("a start gave %v and epoch %d, expected epoch 6", err, record.Epoch)
	}
}
