package vmrecord

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

var hostA, hostB = Owner{Host: 1, Incarnation: 1, Name: "a"}, Owner{Host: 2, Incarnation: 1, Name: "b"}

func newBootedRecord(t *testing.T) *Record {
	record := NewRecord(7, Spec{Name: "vm"}, netip.MustParseAddr("10.200.0.16"), hostA, time.Now())
	applyAll(t, &record, Boot(1, 100))
	return &record
}

func applyAll(t *testing.T, record *Record, commands ...Command) {
	t.Helper()
	for _, command := range commands {
		if err := Apply(record, command); err != nil {
			t.Fatalf("operation %d: %v", command.Operation, err)
		}
	}
}

func expectConflict(t *testing.T, record *Record, command Command) {
	t.Helper()
	if err := Apply(record, command); !errors.Is(err, ErrConflict) {
		t.Fatalf("operation %d returned %v, expected a conflict", command.Operation, err)
	}
}

func TestCommitAndAbortExcludeEachOther(t *testing.T) {
	begin, commit, abort := BeginMigration(1, 2, hostB), CommitMigration(2, hostB, false), AbortMigration(1, 2, "test")
	committed := newBootedRecord(t)
	applyAll(t, committed, begin, commit, commit)
	expectConflict(t, committed, abort)
	aborted := newBootedRecord(t)
	applyAll(t, aborted, begin, abort, abort)
	expectConflict(t, aborted, commit)
	expectConflict(t, aborted, begin)
}

func TestAbortPreemptsDelayedBegin(t *testing.T) {
	record := newBootedRecord(t)
	applyAll(t, record, AbortMigration(1, 2, "timeout"))
	expectConflict(t, record, BeginMigration(1, 2, hostB))
}

func TestDelayedDeclineCannotReleaseRunningGuest(t *testing.T) {
	expectConflict(t, newBootedRecord(t), Decline(1))
}

func TestUnfencedLastsUntilAnOwnerBoots(t *testing.T) {
	record := newBootedRecord(t)
	applyAll(t, record, Evict(1, CauseHostFailure), Assign(2, hostB, 0), Decline(3), Assign(4, hostB, 0))
	if !record.Unfenced {
		t.Fatal("a declined assignment cleared Unfenced")
	}
	applyAll(t, record, Boot(5, 101))
	event := record.Events[len(record.Events)-1]
	if record.Unfenced || event.Type != EventRestarted || event.Cause != CauseHostFailure || event.PreviousHost != "a" {
		t.Fatalf("Unfenced is %v and the last event is %+v", record.Unfenced, event)
	}
}

func drawCommand(t *rapid.T, record *Record) Command {
	epoch := record.Epoch - ids.Epoch(rapid.IntRange(0, 1).Draw(t, "age"))
	migrationEpoch := record.LastEpoch + ids.Epoch(rapid.IntRange(0, 1).Draw(t, "step"))
	owner := rapid.SampledFrom([]Owner{hostA, hostB}).Draw(t, "owner")
	return rapid.SampledFrom([]Command{
		Assign(epoch, owner, 0), Boot(epoch, ids.BootID(record.Revision)+1000), Decline(epoch),
		Release(epoch, CauseGuestExit, ""), Evict(epoch, CauseHostFailure),
		BeginMigration(epoch, migrationEpoch, owner), AbortMigration(epoch, migrationEpoch, ""),
		CommitMigration(migrationEpoch, owner, false), CommitMigration(migrationEpoch, owner, true), FinishPostcopy(epoch),
		ReportWait(epoch, EventCapacityNeeded, "memory"), SetIntent(record.Revision, IntentStopped), SetIntent(record.Revision, IntentRunning),
	}).Draw(t, "command")
}

// TestInvariantsHoldUnderDelayedAndRepeatedCommands replays earlier commands at random, as retries do.
func TestInvariantsHoldUnderDelayedAndRepeatedCommands(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		record := newBootedRecord(outer)
		ownerOfEpoch := map[ids.Epoch]Owner{1: hostA}
		var history []Command
		for range 200 {
			command := drawCommand(t, record)
			if len(history) > 0 && rapid.Bool().Draw(t, "replay") {
				command = rapid.SampledFrom(history).Draw(t, "earlier")
			}
			history = append(history, command)
			before, encoded := *record, wire.Encode(record)
			if err := Apply(record, command); err != nil && !bytes.Equal(encoded, wire.Encode(record)) {
				t.Fatalf("rejected operation %d changed the record", command.Operation)
			}
			if owner, ok := ownerOfEpoch[record.Epoch]; (ok && owner != record.Owner) || record.Epoch < before.Epoch {
				t.Fatalf("epoch %d after epoch %d has owners %v and %v", record.Epoch, before.Epoch, owner, record.Owner)
			}
			ownerOfEpoch[record.Epoch] = record.Owner
			last := record.Events[len(record.Events)-1]
			if record.BootID != before.BootID && (last.Type != EventRestarted || last.BootID != record.BootID || record.Epoch != before.Epoch || before.Booted) {
				t.Fatalf("the boot ID changed with event %+v", last)
			}
			if before.Unfenced && !record.Unfenced && command.Operation != operationBoot {
				t.Fatalf("operation %d cleared Unfenced", command.Operation)
			}
		}
	})
}

func TestRecoveryReusesNoChangeCount(t *testing.T) {
	lost, survivor := newBootedRecord(t), newBootedRecord(t)
	for _, intent := range []Intent{IntentStopped, IntentRunning, IntentStopped} {
		applyAll(t, lost, SetIntent(lost.Revision, intent))
	}
	applyAll(t, survivor, ApplyRecovery(lost.LastEpoch+1, RecoveryOutcome{}))
	if survivor.ChangeCount <= lost.ChangeCount {
		t.Errorf("ChangeCount is %d after the recovery, expected more than %d", survivor.ChangeCount, lost.ChangeCount)
	}
}

func TestRepeatedUpdateDiffersFromEqualUpdate(t *testing.T) {
	record := newBootedRecord(t)
	first, concurrent := UpdateSpec(record.Revision, Spec{Name: "vm", Priority: 1}), UpdateSpec(record.Revision, Spec{Name: "vm", Priority: 1})
	applyAll(t, record, first)
	expectConflict(t, record, concurrent)
	applyAll(t, record, UpdateSpec(record.Revision, Spec{Name: "vm", Priority: 2}), first)
	if record.Spec.Priority != 2 {
		t.Errorf("the priority is %d after a repetition of the first update, expected 2", record.Spec.Priority)
	}
}
