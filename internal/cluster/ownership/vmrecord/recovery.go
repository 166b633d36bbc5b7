package vmrecord

import (
	"slices"
	"time"

	"evac/internal/base/ids"
)

// recoveryChangeGap exceeds the changes that a recovery can lose, so that no ChangeCount is used twice.
const recoveryChangeGap = 1 << 20

// Settings is the part of a record that the operator's changes determine.
type Settings struct {
	// Revision is the Record.ChangeCount at which the VM had the other values.
	Revision     uint64      `cbor:"1,keyasint,omitempty"`
	Spec         Spec        `cbor:"2,keyasint,omitzero"`
	Intent       Intent      `cbor:"3,keyasint,omitempty"`
	ImportState  ImportState `cbor:"4,keyasint,omitempty"`
	ImportID     ImportID    `cbor:"5,keyasint,omitempty"`
	ImportSource string      `cbor:"6,keyasint,omitempty"`
}

// RecoveryBlock says why a forced recovery could not decide from which data the VM continues.
type RecoveryBlock struct {
	Reason string `cbor:"1,keyasint,omitempty"`
	// SilentHosts were alive, and did not answer. A later recovery needs their answers even if they have died since.
	SilentHosts []ids.HostID `cbor:"2,keyasint,omitempty"`
}

// IsEqual accepts nil for other.
func (b RecoveryBlock) IsEqual(other *RecoveryBlock) bool {
	return other != nil && b.Reason == other.Reason && slices.Equal(b.SilentHosts, other.SilentHosts)
}

// RecoveryOutcome is what a forced recovery has learned from other sources than the VM's group.
type RecoveryOutcome struct {
	// Settings replace those of a record with a lower ChangeCount.
	Settings Settings `cbor:"1,keyasint,omitzero"`
	// DiskBytes is the size of the largest copy of the disk.
	DiskBytes int64 `cbor:"2,keyasint,omitempty"`
	// IsImporting is true if the recovered disk has only a part of an import.
	IsImporting bool `cbor:"3,keyasint,omitempty"`
	// Block replaces Record.RecoveryBlock.
	Block *RecoveryBlock `cbor:"4,keyasint,omitempty"`
}

// GetSettings returns the settings as of the latest change.
func (r *Record) GetSettings() Settings {
	settings := Settings{
		Revision: r.ChangeCount, Spec: r.GetDesiredSpec(), Intent: r.Intent,
		ImportState: r.ImportState, ImportID: r.ImportID, ImportSource: r.ImportSource,
	}
	if r.IsRestarting {
		settings.Intent = IntentRunning
	}
	return settings
}

// ApplyRecovery evicts the owner, and continues at newEpoch, which must exceed every epoch that was ever allocated. It has
// no effect on a record that has reached newEpoch. A blocked record keeps its ChangeCount, so that a later recovery can
// compare it with that of other sources.
func ApplyRecovery(newEpoch ids.Epoch, outcome RecoveryOutcome) Command {
	unknownUpdate := PendingUpdate{ID: "lost-in-recovery", StartTime: time.Now(), HasNoRollout: true}
	return Command{
		Operation: operationReportRecovery, Time: unknownUpdate.StartTime, Epoch: newEpoch, IsCounted: outcome.Block == nil, Recovery: &outcome, PendingUpdate: unknownUpdate,
	}
}

// reportRecovery also takes the commands of earlier versions, which have no Recovery.
func (r *Record) reportRecovery(command Command) error {
	if r.LastEpoch >= command.Epoch {
		return errNoChange
	}
	if r.IsSuspended() { // A lost entry may have resumed it, and the disk may have lost writes.
		r.SavedState, r.RestartCause = nil, CauseRecovery
	} else if r.RestartCause == "" {
		r.RestartCause, r.PreviousHost = CauseRecovery, r.Owner.Name
	}
	r.abandonRollout(command.Time)
	r.Drain = Drain{} // The record may precede its cancellation.
	diskBytes, event := command.DiskBytes, Event{Type: EventRecovered, Cause: CauseRecovery, Message: RecoveryWarning}
	if outcome := command.Recovery; outcome != nil {
		r.applyOutcome(*outcome, command.PendingUpdate)
		diskBytes = outcome.DiskBytes
	}
	r.Booted, r.Unfenced, r.StandbyHolder = false, true, 0
	r.startEpoch(command.Epoch, Owner{})
	if diskBytes > 0 {
		desired := r.GetDesiredSpec()
		r.Spec.DiskBytes, desired.DiskBytes = max(r.Spec.DiskBytes, diskBytes), max(desired.DiskBytes, diskBytes)
		if r.NextSpec = nil; !r.Spec.HasEqualResources(desired) {
			r.NextSpec = new(Spec{}.WithResources(desired))
		}
	}
	if command.IsCounted {
		r.ChangeCount += recoveryChangeGap
	}
	if r.RecoveryBlock != nil {
		event.Type, event.Message = EventRecoveryBlocked, r.RecoveryBlock.Reason
	}
	r.appendEvent(command.Time, event)
	return nil
}

// applyOutcome records unknownUpdate if the record has missed changes, because its Rollout may then not be the latest.
func (r *Record) applyOutcome(outcome RecoveryOutcome, unknownUpdate PendingUpdate) {
	if r.Booted {
		r.RecoveredBootEpoch = r.Epoch
	}
	if r.Intent == IntentDeleted {
		return
	}
	if settings := outcome.Settings; settings.Revision > r.ChangeCount {
		settings.Spec.Name = r.Spec.Name // Only the catalog grants a name.
		r.ChangeCount, r.Spec, r.NextSpec = settings.Revision, settings.Spec, nil
		r.Intent, r.IsRestarting = settings.Intent, false
		if r.Rollout != nil && unknownUpdate.ID != "" {
			r.PendingUpdate = unknownUpdate
		}
		r.ImportState, r.ImportID, r.ImportSource = settings.ImportState, settings.ImportID, settings.ImportSource
	}
	if outcome.IsImporting && !r.HasUnfinishedImport() && r.Intent != IntentDeleted {
		// The new ID keeps the importer from finishing, and a restore from taking the disk for a whole copy of its source.
		r.ImportState, r.ImportID, r.ImportSource = ImportIncomplete, r.ImportID+1, ""
		r.Intent, r.IsRestarting = IntentStopped, false
	}
	r.RecoveryBlock = outcome.Block
}

// ValidateNotBlocked returns ErrConflict if the VM has a RecoveryBlock, and is not being deleted.
func (r *Record) ValidateNotBlocked() error {
	if r.RecoveryBlock != nil && r.Intent != IntentDeleted {
		return newStateError("the recovery of VM %s is blocked: %s", r.Spec.Name, r.RecoveryBlock.Reason)
	}
	return nil
}

// isRefusedWhileBlocked reports whether command could use the disk, or change the settings without deleting the VM.
func isRefusedWhileBlocked(command Command) bool {
	switch command.Operation {
	case operationAssign, operationClaimDisk:
		return true
	case operationReportRecovery:
		return false
	}
	return command.IsCounted && (command.Operation != operationSetIntent || command.Intent != IntentDeleted)
}
