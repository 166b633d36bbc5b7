package vmrecord

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

func newSavedState(epoch ids.Epoch) SavedState {
	return SavedState{Copy: SavedCopy{Epoch: epoch, Holder: hostB.Host, CopyID: uint64(epoch)}, HolderName: hostB.Name, Digest: [32]byte{byte(epoch)}}
}

func newSuspendedRecord(t *testing.T) *Record {
	record := newBootedRecord(t)
	applyAll(t, record, BeginSuspension(1, 2, hostB), CommitSuspension(newSavedState(2), "test"))
	return record
}

// suspensionModel follows what the holders and the guests may have done, from the results of the commands alone.
type suspensionModel struct {
	record *Record
	// sent holds every command so far. Any of them may be delivered late, and again.
	sent []Command
	// diskUseCount counts the permissions to write or replace the disk. diskUseCounts has its value at each suspension.
	diskUseCount  int
	diskUseCounts map[ids.Epoch]int
	// resumers holds the attempt that was allowed to continue each saved state.
	resumers map[ids.Epoch]UpdateID
	// copies holds whether each copy has been released by its holder.
	copies map[SavedCopy]bool
}

// drawCommand returns a command of a proposer that has read the current record.
func (m *suspensionModel) drawCommand(t *rapid.T) Command {
	r, saved := m.record, newSavedState(m.record.LastEpoch)
	if r.IsSuspended() {
		saved = *r.SavedState
	}
	moved, resized := saved, r.GetDesiredSpec()
	moved.Copy.MoveCount, moved.Copy.CopyID = saved.GetLastMoveCount()+1, uint64(len(m.sent))<<8
	copies := saved.ListCopies()
	first, last := copies[0].Copy, copies[len(copies)-1].Copy
	moved.Replicas, moved.LastMoveCount = nil, 0
	resized.MemoryBytes++
	progress := BeginSuspension(r.Epoch, r.LastEpoch+1, hostB)
	switch {
	case r.Intent != IntentRunning && !r.HasOwner():
		progress = SetIntent(r.Revision, IntentRunning)
	case r.Intent != IntentRunning:
		progress = Release(r.Epoch, "", "")
	case !r.HasOwner():
		progress = Assign(r.Epoch, hostA, 0)
	case r.IsSuspended():
		progress = Resume(r.Epoch, saved)
	case !r.Booted:
		progress = Boot(r.Epoch, ids.BootID(1000+len(m.sent)))
	case r.Migration != nil:
		progress = CommitSuspension(saved, "test")
	}
	if rapid.IntRange(0, 9).Draw(t, "progress") < 6 {
		return progress
	}
	return rapid.SampledFrom([]Command{
		AddSavedCopy(moved), AddSavedCopy(moved), RemoveSavedCopy(first, last), RemoveSavedCopy(last, first), RemoveLostCopy(first, ""), RemoveLostCopy(last, ""),
		Boot(r.Epoch, ids.BootID(1000+len(m.sent))), DiscardSavedState(saved, CauseSuspendTimeout, ""),
		AbortMigration(r.Epoch, r.LastEpoch, ""), CommitMigration(r.LastEpoch, hostB, false), BeginMigration(r.Epoch, r.LastEpoch+1, hostB),
		Evict(r.Epoch, CauseHostFailure), Release(r.Epoch, CauseStartFailure, ""), Decline(r.Epoch), UpdateSpec(r.Revision, resized),
		SetIntent(r.Revision, IntentStopped), Restart(r.Revision, r.BootID, 0), BeginDrain(r.Revision, time.Minute), ClaimDisk(r.Epoch),
		BeginImport(r.Revision, ImportID(1+len(m.sent))), FinishImport(r.ImportID), ApplyRecovery(r.LastEpoch+10, RecoveryOutcome{}),
	}).Draw(t, "command")
}

func (m *suspensionModel) deliverCommand(t *rapid.T, command Command) {
	r := m.record
	before, encoded := *r, wire.Encode(*r)
	if command.SavedState != nil && !m.copies[command.SavedState.Copy] && command.Operation == operationAddSavedCopy {
		m.copies[command.SavedState.Copy] = false
	}
	if err := Apply(r, command); err != nil {
		if !bytes.Equal(encoded, wire.Encode(*r)) {
			t.Fatalf("the rejected operation %d has changed the record", command.Operation)
		}
		return
	}
	hasEffect := r.Revision != before.Revision
	switch command.Operation {
	case operationBoot, operationBeginImport, operationReportRecovery, operationCommitMigration:
		if hasEffect {
			m.diskUseCount++
		}
	case operationBeginMigration:
		if hasEffect {
			m.copies[newSavedState(command.MigrationEpoch).Copy] = false
		}
	case operationCommitSuspension:
		if hasEffect {
			m.diskUseCounts[command.SavedState.Copy.Epoch] = m.diskUseCount
		}
	case operationResume:
		m.checkResumption(t, command)
	}
	if before.IsSuspended() && (r.IsSuspended() || command.Operation == operationResume) && (r.BootID != before.BootID || !r.Spec.HasEqualResources(before.Spec)) {
		t.Fatalf("operation %d has changed the boot or the resources of a suspended guest", command.Operation)
	}
	if command.Operation == operationRemoveSavedCopy && command.Cause == "" && before.IsSuspended() && !r.IsSuspended() {
		t.Fatal("the last copy of a saved state was given up")
	}
	if latest := r.getLatestEvent().Type; before.IsSuspended() && !r.IsSuspended() && latest != EventResumed && latest != EventEvicted && latest != EventStopped && latest != EventRecovered {
		t.Fatalf("operation %d has ended a suspension with the event %s", command.Operation, latest)
	}
}

// checkResumption takes a command that has succeeded, after which its proposer runs the guest.
func (m *suspensionModel) checkResumption(t *rapid.T, command Command) {
	epoch := command.SavedState.Copy.Epoch
	if resumer, isResumed := m.resumers[epoch]; isResumed {
		if resumer != command.UpdateID {
			t.Fatalf("the saved state of epoch %d was resumed twice", epoch)
		}
		return
	}
	if count, isSaved := m.diskUseCounts[epoch]; !isSaved || count != m.diskUseCount {
		t.Fatalf("the saved state of epoch %d was resumed after another use of the disk, or was never committed", epoch)
	}
	m.resumers[epoch] = command.UpdateID
	m.diskUseCount++
}

func (m *suspensionModel) checkInvariants(t *rapid.T) {
	r := m.record
	isReleased := func(listed SavedReplica) bool { return m.copies[listed.Copy] }
	if r.IsSuspended() && (r.Booted || r.Intent != IntentRunning || slices.ContainsFunc(r.SavedState.ListCopies(), isReleased)) {
		t.Fatalf("the suspended record has a guest, should not run, or names a released copy: %+v", r)
	}
	for saved := range m.copies {
		m.copies[saved] = m.copies[saved] || !r.MayNeedCopy(saved)
	}
}

func TestSavedStateResumesAtMostOnceAndOnlyOnItsOwnDisk(t *testing.T) {
	resumeCount := 0
	rapid.Check(t, func(property *rapid.T) {
		m := &suspensionModel{record: newBootedRecord(t), diskUseCounts: map[ids.Epoch]int{}, resumers: map[ids.Epoch]UpdateID{}, copies: map[SavedCopy]bool{}}
		for range 200 {
			m.sent = append(m.sent, m.drawCommand(property))
			// The latest command may be delayed, and an earlier one may arrive instead.
			age := max(0, rapid.IntRange(-12, 6).Draw(property, "age"))
			command := m.sent[max(0, len(m.sent)-1-age)]
			if command.Operation == operationResume && rapid.Bool().Draw(property, "isOtherGuest") {
				command = Resume(command.Epoch, *command.SavedState)
			}
			m.deliverCommand(property, command)
			m.checkInvariants(property)
		}
		resumeCount += len(m.resumers)
	})
	if resumeCount < 100 {
		t.Errorf("the runs have resumed %d saved states, expected at least 100", resumeCount)
	}
}

func TestSuspensionAndAbortExcludeEachOther(t *testing.T) {
	expectConflict(t, newSuspendedRecord(t), AbortMigration(1, 2, "test"))
	aborted := newBootedRecord(t)
	applyAll(t, aborted, BeginSuspension(1, 2, hostB))
	expectConflict(t, aborted, CommitMigration(2, hostB, false))
	applyAll(t, aborted, AbortMigration(1, 2, "test"))
	expectConflict(t, aborted, CommitSuspension(newSavedState(2), "test"))
}

func TestFailedStartsDiscardNoSavedState(t *testing.T) {
	record := newSuspendedRecord(t)
	for range 2 * maxResumeFailureCount {
		applyAll(t, record, Assign(record.Epoch, hostA, 0))
		applyAll(t, record, Release(record.Epoch, CauseStartFailure, "test"))
	}
	if applyAll(t, record, Assign(record.Epoch, hostA, 0)); !record.IsSuspended() {
		t.Errorf("the saved state is gone: %+v", record.getLatestEvent())
	}
}

func TestRepeatedFailuresToResumeRestartTheVMInALogOfVersion4(t *testing.T) {
	record := newSuspendedRecord(t)
	for range maxResumeFailureCount {
		if !record.IsSuspended() {
			t.Fatalf("the saved state is gone after %d failures", record.FailureCount)
		}
		applyAll(t, record, Assign(record.Epoch, hostA, 0))
		release := Release(record.Epoch, CauseStartFailure, "test")
		release.RetriesResumption = false
		applyAll(t, record, release)
	}
	applyAll(t, record, Assign(record.Epoch, hostA, 0))
	applyAll(t, record, Boot(record.Epoch, 101))
	if event := record.getLatestEvent(); event.Type != EventRestarted || event.Cause != CauseSavedStateLost {
		t.Errorf("the latest event is %+v, expected a restart with the cause %s", event, CauseSavedStateLost)
	}
}

func TestSuspendTimeoutLimits(t *testing.T) {
	for timeout, isValid := range map[time.Duration]bool{0: true, NoSuspension: true, time.Second: true, -2: false, time.Millisecond: false, maxSuspendTimeout + 1: false} {
		if err := (Spec{SuspendTimeout: timeout}).validateSuspendTimeout(); (err == nil) != isValid {
			t.Errorf("the suspend timeout %v gives the error %v", timeout, err)
		}
	}
}

func TestMoveOfVersion4ReplacesTheCopy(t *testing.T) {
	record, moved := newSuspendedRecord(t), newSavedState(2)
	moved.Copy.MoveCount, moved.Copy.Holder = 1, hostA.Host
	applyAll(t, record, Command{Operation: operationMoveSavedState, Time: time.Now(), SavedState: &moved})
	if copies := record.SavedState.ListCopies(); len(copies) != 1 || copies[0].Copy != moved.Copy || record.MayNeedCopy(newSavedState(2).Copy) {
		t.Errorf("the copies are %+v, expected only %+v", copies, moved.Copy)
	}
}
