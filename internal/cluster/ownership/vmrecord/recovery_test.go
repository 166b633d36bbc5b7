package vmrecord

import (
	"errors"
	"net/netip"
	"testing"
	"time"
)

func newRecoveryTestRecord() Record {
	record := NewRecord(1, Spec{Name: "lobby", MemoryBytes: 1 << 20, DiskBytes: 1 << 20}, netip.Addr{}, Owner{Host: 1}, time.Time{})
	record.Booted, record.BootID, record.ChangeCount = true, 7, 5
	return record
}

func TestBlockedRecordAcceptsOnlyADeletionOrARecovery(t *testing.T) {
	blocked := newRecoveryTestRecord()
	applyAll(t, &blocked, ApplyRecovery(1024, RecoveryOutcome{Block: &RecoveryBlock{Reason: "a host is silent"}}))
	if blocked.HasOwner() || blocked.ChangeCount != 5 || blocked.RecoveredBootEpoch != 1 || blocked.getLatestEvent().Type != EventRecoveryBlocked {
		t.Fatalf("the record is %+v, expected no owner, the earlier change count, and a %s event", blocked, EventRecoveryBlocked)
	}
	spec := blocked.Spec
	spec.Priority++
	for name, test := range map[string]struct {
		command    Command
		isAccepted bool
	}{
		"assignment": {Assign(blocked.Epoch, Owner{Host: 2}, 0), false},
		"stop":       {SetIntent(blocked.Revision, IntentStopped), false},
		"update":     {UpdateSpec(blocked.Revision, spec), false},
		"growth":     {ClaimRevision(blocked.Revision), false},
		"deletion":   {SetIntent(blocked.Revision, IntentDeleted), true},
		"recovery":   {ApplyRecovery(2048, RecoveryOutcome{}), true},
	} {
		record := blocked
		if err := Apply(&record, test.command); test.isAccepted != (err == nil) || err != nil && !errors.Is(err, ErrConflict) {
			t.Errorf("%s: the error is %v, expected isAccepted=%t", name, err, test.isAccepted)
		} else if test.isAccepted && record.ValidateNotBlocked() != nil {
			t.Errorf("%s: the record is still blocked", name)
		}
	}
}

func TestRecoveryTakesOnlySettingsOfAHigherRevision(t *testing.T) {
	for revision, expectedPriority := range map[uint64]int32{4: 0, 5: 0, 6: 9} {
		record := newRecoveryTestRecord()
		settings := record.GetSettings()
		settings.Revision, settings.Spec.Priority, settings.Spec.Name = revision, 9, "renamed"
		applyAll(t, &record, ApplyRecovery(1024, RecoveryOutcome{Settings: settings}))
		if record.Spec.Priority != expectedPriority || record.Spec.Name != "lobby" || record.ChangeCount <= revision+recoveryChangeGap {
			t.Errorf("revision %d: the spec is %+v at change count %d, expected priority %d", revision, record.Spec, record.ChangeCount, expectedPriority)
		}
	}
}

func TestRecoveryOfAPartialImportStopsTheVM(t *testing.T) {
	record := newRecoveryTestRecord()
	applyAll(t, &record, ApplyRecovery(1024, RecoveryOutcome{IsImporting: true}))
	if err := Apply(&record, SetIntent(record.Revision, IntentRunning)); record.Intent != IntentStopped || !errors.Is(err, ErrConflict) {
		t.Errorf("the intent is %d after a start that returned %v, expected a refusal", record.Intent, err)
	}
}
