package vmrecord

import (
	"fmt"
	"time"

	"evac/internal/base/ids"
)

// A suspension is a migration to a file: it begins and aborts like any other, and its commit leaves the VM without an
// owner and with a SavedState. These rules make the resumption safe:
//
//   - Only CommitSuspension creates a SavedState, and it ends the epoch of the guest that was saved.
//   - While a record has a SavedState, Boot is rejected, so no guest can write the disk.
//   - Every other use of the disk needs a stop or a recovery, and both discard the SavedState.
//   - Resume removes the SavedState, and a removed one never returns.
//
// A suspended guest counts as one that runs and cannot react. docs/suspension.md has the table of commands and timers:
//
//   - A command that would ask the guest to shut down discards the SavedState. A drain only does so at its end.
//   - A time that was promised to the guest's clients or its operator keeps running. One that the guest needs for its own shutdown
//     stands still.

const (
	// DefaultSuspendTimeout applies to a Spec whose SuspendTimeout is zero.
	DefaultSuspendTimeout = time.Hour
	// NoSuspension is the Spec.SuspendTimeout of a VM that is never suspended.
	NoSuspension time.Duration = -1

	minSuspendTimeout = time.Second
	maxSuspendTimeout = 7 * 24 * time.Hour
	// maxResumeFailureCount is the number of owners in a row that may fail to load a SavedState in a log of version 4.
	maxResumeFailureCount = 3
)

// SavedCopy identifies one copy of the memory and the device state of a paused guest.
type SavedCopy struct {
	// Epoch is that of the suspension, and MoveCount the number of earlier copies with the same content.
	Epoch     ids.Epoch `cbor:"1,keyasint,omitempty"`
	MoveCount uint32    `cbor:"2,keyasint,omitempty"`
	// Holder has the copy under CopyID.
	Holder ids.HostID `cbor:"3,keyasint,omitempty"`
	CopyID uint64     `cbor:"4,keyasint,omitempty"`
}

// SavedState is what the guest of a suspended VM continues from.
type SavedState struct {
	Copy       SavedCopy `cbor:"1,keyasint,omitzero"`
	HolderName string    `cbor:"2,keyasint,omitempty"`
	// Digest is the SHA-256 of the manifest, which has the device state and the hashes of all pages.
	Digest      [32]byte  `cbor:"3,keyasint,omitzero"`
	SuspendTime time.Time `cbor:"4,keyasint,omitzero"`
	// IsForDrain is set if the guest's host had no notice, and its agent was exiting. Such a VM suspends no others.
	IsForDrain bool `cbor:"5,keyasint,omitempty"`
	// Replicas holds the copies besides Copy. See GetLastMoveCount for LastMoveCount.
	Replicas      []SavedReplica `cbor:"6,keyasint,omitempty"`
	LastMoveCount uint32         `cbor:"7,keyasint,omitempty"`
}

// GetSuspendTimeout returns how long the VM may stay suspended, which is zero if it is never suspended.
func (s Spec) GetSuspendTimeout() time.Duration {
	if s.SuspendTimeout == 0 {
		return DefaultSuspendTimeout
	}
	return max(s.SuspendTimeout, 0)
}

func (s Spec) validateSuspendTimeout() error {
	if timeout := s.SuspendTimeout; timeout != 0 && timeout != NoSuspension && (timeout < minSuspendTimeout || timeout > maxSuspendTimeout) {
		return fmt.Errorf("suspend timeout %v is neither 0s nor between %v and 7d", timeout, minSuspendTimeout)
	}
	return nil
}

// IsSuspended is true from CommitSuspension until Resume or the loss of the saved state.
func (r *Record) IsSuspended() bool { return r.SavedState != nil }

// AllowsSuspension reports whether the VM has a whole guest whose memory is worth keeping.
func (r *Record) AllowsSuspension() bool {
	return r.Booted && r.PageSource.Host == 0 && r.Intent == IntentRunning && r.Spec.GetSuspendTimeout() > 0
}

// GetSuspensionDeadline returns when the saved state of a suspended VM is to be discarded.
func (r *Record) GetSuspensionDeadline() time.Time {
	return r.SavedState.SuspendTime.Add(r.Spec.GetSuspendTimeout())
}

// MayNeedCopy returns false only if neither r nor any later record names saved.
func (r *Record) MayNeedCopy(saved SavedCopy) bool {
	if r.IsSuspended() && r.SavedState.Copy.Epoch == saved.Epoch {
		return r.SavedState.HasCopy(saved) || r.SavedState.GetLastMoveCount() < saved.MoveCount
	}
	return r.LastEpoch < saved.Epoch || r.IsMigratingTo(saved.Epoch)
}

// BeginSuspension is BeginMigration for a guest that is to be saved on holder.
func BeginSuspension(epoch, suspensionEpoch ids.Epoch, holder Owner) Command {
	command := BeginMigration(epoch, suspensionEpoch, holder)
	command.IsSuspension = true
	return command
}

// CommitSuspension ends the epoch of the guest that saved holds. Only its owner may propose it, after the guest has
// parked and its permits are revoked.
func CommitSuspension(saved SavedState, reason string) Command {
	return Command{Operation: operationCommitSuspension, Time: time.Now(), SavedState: &saved, Message: reason, KeepsSuspendedGuest: true}
}

// DiscardSavedState makes the VM restart, unless the first copy of its saved state has changed or one was added.
func DiscardSavedState(saved SavedState, cause Cause, message string) Command {
	return Command{Operation: operationDiscardSavedState, Time: time.Now(), SavedState: &saved, Cause: cause, Message: message}
}

// Resume permits the owner of epoch to continue from saved, whose every page it must have verified. It is Boot otherwise.
func Resume(epoch ids.Epoch, saved SavedState) Command {
	return Command{Operation: operationResume, Time: time.Now(), Epoch: epoch, SavedState: &saved, UpdateID: ids.New[UpdateID](), KeepsSuspendedGuest: true}
}

func (r *Record) applySuspensionCommand(command Command) error {
	if command.SavedState == nil {
		return r.newConflict("the command has no saved state")
	}
	switch command.Operation {
	case operationCommitSuspension:
		return r.commitSuspension(command, *command.SavedState)
	case operationResume:
		return r.resumeGuest(command, *command.SavedState)
	case operationMoveSavedState:
		return r.moveSavedState(*command.SavedState)
	case operationAddSavedCopy:
		return r.addSavedCopy(*command.SavedState)
	case operationRemoveSavedCopy:
		return r.removeSavedCopy(command)
	}
	if !r.IsSuspended() || r.SavedState.Copy != command.SavedState.Copy || r.SavedState.LastMoveCount != command.SavedState.LastMoveCount {
		return r.newConflict("its saved state is not %+v", command.SavedState.Copy)
	}
	r.discardSavedState(command.Time, command.Cause, command.Message)
	return nil
}

// hasContent reports whether the VM is suspended with saved, or with another copy of it.
func (r *Record) hasContent(saved SavedState) bool {
	return r.IsSuspended() && r.SavedState.Copy.Epoch == saved.Copy.Epoch && r.SavedState.Digest == saved.Digest
}

func (r *Record) commitSuspension(command Command, saved SavedState) error {
	if r.hasContent(saved) {
		return errNoChange
	}
	if !r.IsMigratingTo(saved.Copy.Epoch) || !r.Migration.IsSuspension || !r.AllowsSuspension() || r.IsDraining() && !command.KeepsSuspendedGuest {
		return r.newConflict("suspension %d is not in progress, or no longer allowed", saved.Copy.Epoch)
	}
	saved.SuspendTime = command.Time
	r.SavedState, r.Booted, r.StandbyHolder, r.FailureCount = &saved, false, 0, 0
	r.RestartCause, r.PreviousHost = CauseSavedStateLost, r.Owner.Name
	r.startEpoch(saved.Copy.Epoch, Owner{})
	r.appendEvent(command.Time, Event{Type: EventSuspended, PreviousHost: r.PreviousHost, Message: fmt.Sprintf("%s; host %s has its memory", command.Message, saved.HolderName)})
	return nil
}

func (r *Record) resumeGuest(command Command, saved SavedState) error {
	switch {
	case command.Epoch != r.Epoch || !r.HasOwner():
		return r.newConflict("epoch %d is not current, or has no owner", command.Epoch)
	case r.Booted && r.ResumeID == command.UpdateID:
		return errNoChange
	case !r.hasContent(saved):
		return r.newConflict("it has no saved state of epoch %d", saved.Copy.Epoch)
	}
	duration := max(command.Time.Sub(r.SavedState.SuspendTime), 0).Round(100 * time.Millisecond)
	r.appendEvent(command.Time, Event{Type: EventResumed, PreviousHost: r.PreviousHost, Message: fmt.Sprintf("after %v", duration)})
	for _, end := range []*time.Time{&r.ExpectedShutdownEnd, &r.CanceledStopEnd} {
		if command.KeepsSuspendedGuest && end.After(r.SavedState.SuspendTime) {
			*end = end.Add(duration)
		}
	}
	r.SavedState, r.ResumeID, r.Booted, r.Unfenced = nil, command.UpdateID, true, false
	r.RestartCause, r.PreviousHost, r.FailureCount = "", "", 0
	return nil
}

// moveSavedState applies a command of version 4, whose saved states had one copy.
func (r *Record) moveSavedState(moved SavedState) error {
	switch {
	case r.hasContent(moved) && r.SavedState.Copy == moved.Copy:
		return errNoChange
	case !r.hasContent(moved) || r.SavedState.Copy.MoveCount+1 != moved.Copy.MoveCount:
		return r.newConflict("its saved state does not precede %+v", moved.Copy)
	}
	moved.SuspendTime = r.SavedState.SuspendTime
	r.SavedState = &moved
	return nil
}

// discardSavedState also ends the epoch of an owner, whose guest was started only for that state and has not run.
func (r *Record) discardSavedState(now time.Time, cause Cause, message string) {
	if r.HasOwner() {
		r.startEpoch(r.LastEpoch+1, Owner{})
	}
	r.SavedState, r.RestartCause, r.FailureCount, r.WaitReason = nil, cause, 0, ""
	event := Event{Type: EventEvicted, Cause: cause, PreviousHost: r.PreviousHost, Message: message}
	if r.Intent != IntentRunning {
		r.LastShutdown, event.Type, r.RestartCause = 0, EventStopped, ""
	}
	r.appendEvent(now, event)
}

// settleSuspension follows each change.
func (r *Record) settleSuspension(now time.Time) {
	switch {
	case !r.IsSuspended():
	case r.Intent != IntentRunning:
		r.discardSavedState(now, CauseSuspensionCanceled, "the guest was suspended, and has ended without a shutdown")
	case r.FailureCount >= maxResumeFailureCount && !r.RetriesResumption:
		r.discardSavedState(now, CauseSavedStateLost, fmt.Sprintf("%d attempts to resume the guest have failed", r.FailureCount))
	}
}

// EndsSavedState is false for the causes with which a suspended VM loses only a host that was loading its memory.
func (c Cause) EndsSavedState() bool {
	return c == CauseSavedStateLost || c == CauseSuspendTimeout || c == CauseSuspensionCanceled
}
