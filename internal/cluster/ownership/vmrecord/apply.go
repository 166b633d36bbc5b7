package vmrecord

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
)

// ErrConflict is the class of rejections: the record is not in the state that the command expects.
var ErrConflict = wire.NewError("vm_conflict", "the VM's record has changed")

// errNoChange makes Apply succeed without a new revision.
var errNoChange = errors.New("command has no effect")

// Type proposes commands to, and reads records from, VM groups.
var Type = multiraft.RecordType[Record, Command]{Kind: ids.KindVM, ApplyToState: applyWithArchive}

// Apply changes record by command, or returns an error and leaves it unchanged.
func Apply(record *Record, command Command) error {
	err := record.dispatchCommand(command)
	switch {
	case errors.Is(err, errNoChange):
		return nil
	case err == nil:
		record.Revision++
		record.settleDrain()
		record.settleSuspension(command.Time)
		record.prepareNextGuest(command)
		record.reportDeletion(command.Time)
		if command.IsCounted {
			record.ChangeCount++
		}
		if !command.ChangeTime.IsZero() {
			record.ChangeTime = command.ChangeTime
			record.addUpdateID(command.UpdateID)
		}
	}
	return err
}

func (r *Record) dispatchCommand(command Command) error {
	if err := r.ValidateNotBlocked(); err != nil && isRefusedWhileBlocked(command) {
		return err
	} else if r.Rollout.IsActive() && r.isRefusedDuringRollout(command) {
		return r.ValidateNoRollout()
	}
	switch command.Operation {
	case operationAssign:
		return r.assignOwner(command)
	case operationCommitMigration:
		return r.commitMigration(command)
	case operationCommitSuspension, operationMoveSavedState, operationDiscardSavedState, operationResume, operationAddSavedCopy, operationRemoveSavedCopy:
		return r.applySuspensionCommand(command)
	case operationSetIntent:
		return r.setIntent(command)
	case operationUpdateSpec:
		return r.updateSpec(command)
	case operationClaimRevision:
		return r.requireRevision(command)
	case operationNoteSnapshot:
		return nil
	case operationSetRestoredSpec:
		r.RestoredSpec = command.Spec
		return nil
	case operationBeginDrain:
		return r.beginDrain(command)
	case operationEndDrain:
		return r.endDrain(command)
	case operationBeginRollout:
		return r.beginRollout(command)
	case operationAdvanceRollout:
		return r.advanceRollout(command)
	case operationSetPendingUpdate:
		return r.setPendingUpdate(command)
	case operationRestart:
		return r.beginRestart(command)
	case operationExpectShutdown:
		return r.expectShutdown(command)
	case operationClaimDisk:
		return r.claimDisk(command)
	case operationBeginImport:
		return r.beginImport(command)
	case operationFinishImport:
		return r.finishImport(command)
	case operationTrimEvents:
		return r.trimEvents(command)
	case operationSetIdentity:
		return r.setIdentity(command)
	case operationReportRecovery:
		return r.reportRecovery(command)
	}
	if command.Epoch != r.Epoch {
		return r.newConflict("epoch %d is not current", command.Epoch)
	}
	switch command.Operation {
	case operationBoot:
		return r.bootGuest(command)
	case operationDecline, operationRelease, operationEvict:
		return r.removeOwner(command)
	case operationBeginMigration:
		return r.beginMigration(command)
	case operationAbortMigration:
		return r.abortMigration(command)
	case operationFinishPostcopy:
		return r.finishPostcopy(command)
	case operationReportWait:
		return r.reportWait(command)
	case operationDeferResources:
		return r.deferResources(command)
	case operationPassProbe:
		r.IsProbePending = false
		return nil
	case operationEndWait:
		r.WaitReason = ""
		return nil
	case operationSetSilenceTime:
		r.SilenceTime = command.Time
		return nil
	case operationSetOwnerDeadline:
		r.OwnerDeadline = command.Time
		return nil
	case operationSetStandbyHolder:
		r.StandbyHolder = command.Owner.Host
		return nil
	}
	return fmt.Errorf("VM %s: unknown operation %d", r.Spec.Name, command.Operation)
}

func (r *Record) newConflict(format string, arguments ...any) error {
	return fmt.Errorf("VM %s at epoch %d: %s: %w", r.Spec.Name, r.Epoch, fmt.Sprintf(format, arguments...), ErrConflict)
}

// startEpoch ends the current epoch together with its migration.
func (r *Record) startEpoch(epoch ids.Epoch, owner Owner) {
	r.Epoch, r.LastEpoch, r.Owner = epoch, max(r.LastEpoch, epoch), owner
	r.Migration, r.PageSource, r.WaitReason, r.FenceAge, r.SilenceTime = nil, Owner{}, "", 0, time.Time{}
	r.OwnerDeadline = time.Time{}
}

func (r *Record) assignOwner(command Command) error {
	if r.Owner == command.Owner && r.Epoch > command.Epoch {
		return errNoChange
	}
	if command.Epoch != r.Epoch || r.HasOwner() || r.Intent != IntentRunning {
		return r.newConflict("it needs no owner after epoch %d", command.Epoch)
	}
	r.startEpoch(r.LastEpoch+1, command.Owner)
	r.FenceAge = command.FenceAge
	return nil
}

func (r *Record) bootGuest(command Command) error {
	if r.Booted && r.BootID == command.BootID {
		return errNoChange
	}
	if r.Booted || !r.HasOwner() || r.IsSuspended() {
		return r.newConflict("it is not waiting to boot")
	}
	event := Event{Type: EventStarted}
	if r.RestartCause != "" && r.BootID != 0 {
		event = Event{Type: EventRestarted, Cause: r.RestartCause, PreviousHost: r.PreviousHost}
	}
	r.Booted, r.BootID, r.BootTime, r.Unfenced = true, command.BootID, command.Time, false
	r.IsProbePending = command.AwaitsProbe
	r.RestartCause, r.PreviousHost, r.Platform, r.Hardware = "", "", command.Platform, command.Hardware
	r.ExpectedShutdownEnd, r.CanceledStopEnd, r.FormerSpec = time.Time{}, time.Time{}, nil
	r.appendEvent(command.Time, event)
	return nil
}

func (r *Record) removeOwner(command Command) error {
	if !r.HasOwner() {
		return r.newConflict("it has no owner")
	}
	if command.Operation == operationDecline && r.Booted {
		return r.newConflict("it has booted")
	}
	command = r.interpretPowerOff(command)
	switch {
	case command.Cause == CauseStartFailure,
		command.Cause.IsGuestFailure() && !r.hasRunStably(command.Time):
		r.FailureCount++
	default:
		r.FailureCount = 0
	}
	r.RetriesResumption = r.RetriesResumption || command.RetriesResumption && r.IsSuspended()
	r.recordShutdown(command)
	previousHost, wasBooted := cmp.Or(command.FailedHost, r.Owner.Name), r.Booted
	r.Unfenced = r.Unfenced || command.Operation == operationEvict
	r.Booted, r.StandbyHolder = false, 0
	r.startEpoch(r.LastEpoch+1, Owner{})
	// An owner that never booted leaves the cause of the earlier loss in place.
	if wasBooted {
		r.RestartCause, r.PreviousHost = command.Cause, previousHost
	}
	switch {
	case command.Cause != "":
		r.appendEvent(command.Time, Event{Type: EventEvicted, Cause: command.Cause, PreviousHost: previousHost, Message: command.Message})
	case command.Shutdown != 0:
		r.appendEvent(command.Time, Event{Type: EventStopped, PreviousHost: previousHost, Message: command.Message})
	case wasBooted:
		r.appendEvent(command.Time, Event{Type: EventStopped, PreviousHost: previousHost})
	}
	return nil
}

func (r *Record) beginMigration(command Command) error {
	migration := Migration{Epoch: command.MigrationEpoch, Target: command.Owner, IsSuspension: command.IsSuspension}
	if r.Migration != nil && *r.Migration == migration {
		return errNoChange
	}
	if !r.Booted || migration.Epoch <= r.LastEpoch {
		return r.newConflict("migration epoch %d cannot begin after epoch %d", migration.Epoch, r.LastEpoch)
	}
	r.Migration, r.LastEpoch = &migration, migration.Epoch
	return nil
}

func (r *Record) commitMigration(command Command) error {
	// An eviction can allocate the epoch of a migration whose BeginMigration it preempted, so
	// the owner is compared as well.
	if r.Epoch == command.MigrationEpoch && r.Owner == command.Owner && r.Booted {
		return errNoChange
	}
	if !r.IsMigratingTo(command.MigrationEpoch) || r.Migration.Target != command.Owner || r.Migration.IsSuspension {
		return r.newConflict("migration %d is not in progress", command.MigrationEpoch)
	}
	source := r.Owner
	r.startEpoch(command.MigrationEpoch, command.Owner)
	if command.Postcopy {
		r.PageSource = source
	} else {
		r.appendEvent(command.Time, Event{Type: EventMigrated, PreviousHost: source.Name})
	}
	return nil
}

func (r *Record) abortMigration(command Command) error {
	if r.IsMigratingTo(command.MigrationEpoch) {
		message := fmt.Sprintf("to %s: %s", r.Migration.Target.Name, command.Message)
		if r.Migration.IsSuspension {
			message = "the suspension " + message
		}
		r.Migration = nil
		r.appendEvent(command.Time, Event{Type: EventMigrationAborted, Message: message})
		return nil
	}
	if command.MigrationEpoch <= r.LastEpoch {
		return errNoChange
	}
	r.LastEpoch = command.MigrationEpoch
	return nil
}

func (r *Record) finishPostcopy(command Command) error {
	if r.PageSource.Host == 0 {
		return errNoChange
	}
	r.appendEvent(command.Time, Event{Type: EventMigrated, PreviousHost: r.PageSource.Name, Message: "post-copy"})
	r.PageSource = Owner{}
	return nil
}

func (r *Record) reportWait(command Command) error {
	if r.WaitReason == command.Message {
		return errNoChange
	}
	// The figures in a reason change often; only a new kind of wait is an event.
	if !command.OmitsEvent && (r.WaitReason == "" || r.getLatestEvent().Type != command.EventType) {
		r.appendEvent(command.Time, Event{Type: command.EventType, Message: command.Message})
	}
	r.WaitReason = command.Message
	return nil
}

func (r *Record) setIntent(command Command) error {
	if r.Intent == command.Intent && !r.IsRestarting && !r.IsDraining() {
		return r.shortenShutdown(command)
	}
	if r.Intent == IntentDeleted {
		return r.newConflict("it is being deleted")
	}
	if err := r.ValidateImportFinished(); err != nil && command.Intent == IntentRunning {
		return err
	}
	if r.Revision != command.Revision {
		return r.newConflict("revision %d is not current", command.Revision)
	}
	r.Intent, r.ShutdownTimeout, r.WaitReason, r.FailureCount = command.Intent, command.ShutdownTimeout, "", 0
	r.Conflict, r.IsRestarting, r.Drain = "", false, Drain{}
	r.CanceledStopEnd, r.Successor, r.Replacement = command.CanceledStopEnd, command.Successor, command.Replacement
	if r.Intent == IntentDeleted && !r.HasEventArchive() {
		r.appendEvent(command.Time, Event{Type: EventDeleted})
	}
	return nil
}

func (r *Record) updateSpec(command Command) error {
	if command.Spec == nil {
		return fmt.Errorf("%w: the update of VM %s has no spec", ErrInvalidSpec, r.Spec.Name)
	}
	// A command of version 1 has no ID, and changes no resources.
	if command.UpdateID == 0 && !r.Spec.HasEqualResources(*command.Spec) {
		return fmt.Errorf("%w: an update of version 1 cannot change the resources of VM %s", ErrInvalidSpec, r.Spec.Name)
	}
	isEqual := r.GetDesiredSpec().Equal(*command.Spec)
	if slices.Contains(r.UpdateIDs, command.UpdateID) || isEqual && (command.UpdateID == 0 || r.Revision == command.Revision) {
		return errNoChange
	}
	if r.Revision != command.Revision {
		return r.newConflict("revision %d is not current", command.Revision)
	}
	if err := r.GetDesiredSpec().ValidateUpdate(*command.Spec); err != nil {
		return err
	}
	r.setDesiredSpec(*command.Spec)
	r.addUpdateID(command.UpdateID)
	return nil
}
