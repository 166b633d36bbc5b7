package vmrecord

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	slowCopyTime = 15 * time.Minute
	// recoveryFailure is the Rollout.Failure after a forced recovery.
	recoveryFailure = "a forced recovery has interrupted it"
)

// RolloutPhase is the progress of a Rollout.
type RolloutPhase uint8

// The values are part of the disk format, and equal those of the API.
const (
	RolloutNone RolloutPhase = iota
	// RolloutDraining lasts until the VM has stopped, and its disk is in a snapshot that can be read.
	RolloutDraining
	// RolloutWriting copies Rollout.Source over the disk.
	RolloutWriting
	// RolloutVerifying runs the new spec until its guest is ready.
	RolloutVerifying
	// RolloutRollingBack stops the new guest, and restores the snapshot.
	RolloutRollingBack
	RolloutDone
	RolloutRolledBack
	// RolloutFailed has left the VM as it was at the failure.
	RolloutFailed
)

// rolloutTransitions has the successors of each active phase.
var rolloutTransitions = map[RolloutPhase][]RolloutPhase{
	RolloutDraining:    {RolloutWriting, RolloutRolledBack},
	RolloutWriting:     {RolloutVerifying, RolloutDone, RolloutRollingBack},
	RolloutVerifying:   {RolloutDone, RolloutRollingBack, RolloutFailed},
	RolloutRollingBack: {RolloutRolledBack, RolloutFailed},
	RolloutFailed:      {RolloutRollingBack},
}

// Rollout is the latest change of a VM's image or resources that keeps its identity. While it is active, the leader of the
// VM's group advances it, and the VM accepts no other change than its deletion or an earlier end of its drain.
type Rollout struct {
	// ID is shared by the VMs of one rolling update. IsUndo reports that this one reverts that update.
	ID        string    `cbor:"1,keyasint,omitempty"`
	IsUndo    bool      `cbor:"2,keyasint,omitempty"`
	StartTime time.Time `cbor:"3,keyasint,omitzero"`
	// Phase began at PhaseTime, when the VM's latest import was PhaseImportID.
	Phase         RolloutPhase `cbor:"4,keyasint,omitempty"`
	PhaseTime     time.Time    `cbor:"5,keyasint,omitzero"`
	PhaseImportID ImportID     `cbor:"6,keyasint,omitempty"`
	// Spec is the new one, which only an active rollout keeps. FormerSpec is that of the guest that it replaces.
	Spec       *Spec `cbor:"7,keyasint,omitempty"`
	FormerSpec *Spec `cbor:"8,keyasint,omitempty"`
	// Image is the one of Spec.
	Image string `cbor:"9,keyasint,omitempty"`
	// Source is the manifest of the disk's new content, and Snapshot names the former. Both are empty if the disk is kept.
	Source   string `cbor:"10,keyasint,omitempty"`
	Snapshot string `cbor:"11,keyasint,omitempty"`
	// ShouldRun applies to Spec, and WasRunning to FormerSpec.
	ShouldRun  bool `cbor:"12,keyasint,omitempty"`
	WasRunning bool `cbor:"13,keyasint,omitempty"`
	// KeepsFailedGuest makes a guest that does not become ready lead to RolloutFailed.
	KeepsFailedGuest bool `cbor:"14,keyasint,omitempty"`
	// HasStarted reports that a guest may have written to the new content.
	HasStarted bool `cbor:"15,keyasint,omitempty"`
	// Failure is empty unless the rollout has failed or was canceled.
	Failure string `cbor:"16,keyasint,omitempty"`
	// Target lets an undo be repeated after its failure, and is nil for one of version 4. Another rollout has it if an earlier
	// one with the same ID has changed the VM.
	Target *UndoTarget `cbor:"17,keyasint,omitempty"`
	// AppliedSpec repeats Spec, and outlasts the rollout. It is nil for an undo, and for a rollout of version 4.
	AppliedSpec *Spec `cbor:"18,keyasint,omitempty"`
	// UndoneTime is the GetUpdateTime of the rollout that an undo reverts.
	UndoneTime time.Time `cbor:"19,keyasint,omitzero"`
	// FormerNextSpec is the Record.NextSpec that was pending beside FormerSpec.
	FormerNextSpec *Spec `cbor:"20,keyasint,omitempty"`
}

// IsActive accepts nil.
func (r *Rollout) IsActive() bool {
	return r != nil && r.Phase >= RolloutDraining && r.Phase <= RolloutRollingBack
}

// IsAtStepOf reports whether r has made no progress since earlier.
func (r *Rollout) IsAtStepOf(earlier *Rollout) bool {
	return r != nil && r.Phase == earlier.Phase && r.StartTime.Equal(earlier.StartTime) && r.PhaseTime.Equal(earlier.PhaseTime)
}

// HasRolloutCopied reports whether an import has finished that began in the current phase of the rollout.
func (r *Record) HasRolloutCopied() bool {
	return r.ImportID != r.Rollout.PhaseImportID && r.ImportState == ImportComplete
}

// IsKeptDownByRollout reports a VM that ran before its rollout, which has since copied its disk for longer than
// slowCopyTime, or has failed and left it stopped. A later request ends the second case.
func (r *Record) IsKeptDownByRollout(now time.Time) bool {
	if r.Rollout == nil || !r.Rollout.WasRunning || r.Intent != IntentStopped {
		return false
	}
	switch r.Rollout.Phase {
	case RolloutWriting, RolloutRollingBack:
		return now.Sub(r.Rollout.PhaseTime) > slowCopyTime
	case RolloutFailed:
		return !r.ChangeTime.After(r.Rollout.PhaseTime)
	case RolloutRolledBack:
		return r.Rollout.Failure == recoveryFailure && !r.ChangeTime.After(r.Rollout.PhaseTime)
	}
	return false
}

// IsDisplacedByRollout reports a VM that is to boot in the memory that its rollout has taken from it.
func (r *Record) IsDisplacedByRollout() bool {
	rollout := r.Rollout
	return rollout != nil && rollout.WasRunning && r.Spec.MemoryBytes <= rollout.FormerSpec.MemoryBytes &&
		(rollout.Phase == RolloutVerifying || rollout.Phase == RolloutRolledBack && !r.ChangeTime.After(rollout.PhaseTime))
}

// BeginRollout gives rollout to the VM with the given revision, whose guest drains for at most drainTimeout. The record
// supplies the fields that describe its former state.
func BeginRollout(revision uint64, rollout Rollout, drainTimeout time.Duration) Command {
	now := time.Now()
	return Command{Operation: operationBeginRollout, Time: now, Revision: revision, Rollout: &rollout, EndTime: now.Add(drainTimeout), IsCounted: true}
}

// AdvanceRollout moves the rollout of the VM with the given revision to phase. failure is the reason, if that is one.
func AdvanceRollout(revision uint64, phase RolloutPhase, failure string) Command {
	return Command{Operation: operationAdvanceRollout, Time: time.Now(), Revision: revision, Rollout: &Rollout{Phase: phase, Failure: failure}, IsCounted: true}
}

// BeginRolloutImport is BeginImport of the checkpoint source, for the VM's active rollout.
func BeginRolloutImport(record Record, source string) Command {
	command := BeginImport(record.Revision, record.ImportID.NewSuccessor())
	command.ImportSource, command.Rollout = source, &Rollout{}
	return command
}

// ValidateNoRollout returns ErrConflict if the VM has an active rollout.
func (r *Record) ValidateNoRollout() error {
	if r.Rollout.IsActive() {
		return newStateError("VM %s is in a rollout; see evac rollout status %[1]s, or cancel it with evac rollout undo %[1]s", r.Spec.Name)
	}
	return nil
}

// isRefusedDuringRollout reports whether command could put data on the disk that the rollout would overwrite without a
// snapshot, or change what it is about to replace.
func (r *Record) isRefusedDuringRollout(command Command) bool {
	isDraining := r.Rollout.Phase == RolloutDraining
	switch command.Operation {
	case operationAdvanceRollout, operationEndDrain, operationFinishImport, operationReportRecovery:
		return false
	case operationBeginImport:
		return command.Rollout == nil || r.HasRolloutCopied()
	case operationBeginDrain:
		return !isDraining
	case operationSetIntent:
		return command.Intent != IntentDeleted && (command.Intent != IntentStopped || !isDraining)
	}
	return command.IsCounted
}

func (r *Record) beginRollout(command Command) error {
	if command.Rollout == nil || command.Rollout.Spec == nil {
		return fmt.Errorf("%w: the rollout of VM %s has no spec", ErrInvalidSpec, r.Spec.Name)
	} else if r.Intent == IntentDeleted {
		return r.newConflict("it is being deleted")
	} else if err := cmp.Or(r.requireRevision(command), r.ValidateImportFinished()); err != nil {
		return err
	}
	rollout, former := *command.Rollout, r.Spec
	rollout.FormerSpec, rollout.Image, rollout.StartTime = &former, rollout.Spec.Image, command.Time
	rollout.WasRunning = r.Intent == IntentRunning || r.IsRestarting
	r.PendingUpdate = PendingUpdate{}
	r.setRolloutPhase(rollout, RolloutDraining, command.Time)
	r.drainGuest(command)
	return nil
}

// validateRolloutPhase returns nil if the record has done what precedes next.
func (r *Record) validateRolloutPhase(next RolloutPhase) error {
	if r.Rollout == nil || r.Intent == IntentDeleted || !slices.Contains(rolloutTransitions[r.Rollout.Phase], next) {
		return r.newConflict("its rollout cannot enter phase %d", next)
	}
	endsCopy := next != RolloutRollingBack && next != RolloutFailed && (r.Rollout.Phase == RolloutWriting || r.Rollout.Phase == RolloutRollingBack)
	if endsCopy && r.Rollout.Source != "" && !r.HasRolloutCopied() {
		return r.newConflict("its rollout has not copied the disk")
	} else if endsCopy || next == RolloutWriting {
		return r.ValidateStopped()
	}
	return nil
}

func (r *Record) advanceRollout(command Command) error {
	if command.Rollout == nil {
		return r.newConflict("the command has no phase")
	}
	next := command.Rollout.Phase
	if err := cmp.Or(r.requireRevision(command), r.validateRolloutPhase(next)); err != nil {
		return err
	}
	rollout := *r.Rollout
	if rollout.Failure != "" && command.Rollout.Failure != "" {
		rollout.Failure += "; "
	}
	switch rollout.Failure += command.Rollout.Failure; {
	case next == RolloutRollingBack && rollout.Source != "":
		r.requestShutdown(0) // The guest may never have reached its power button.
	case next == RolloutRollingBack:
		r.requestShutdown(DefaultShutdownTimeout)
	case next == RolloutFailed:
	case rollout.Phase == RolloutWriting:
		r.replaceSpec(*rollout.Spec)
		r.restoreNextSpec(rollout.getNextSpecAfterUndo())
		r.resumeAfterRollout(rollout.ShouldRun)
		rollout.HasStarted = rollout.ShouldRun
	case next == RolloutRolledBack:
		if !r.HasOwner() {
			r.replaceSpec(*rollout.FormerSpec)
			r.restoreNextSpec(rollout.FormerNextSpec)
		}
		r.resumeAfterRollout(rollout.WasRunning)
	}
	r.setRolloutPhase(rollout, next, command.Time)
	return nil
}

// replaceSpec requires a VM without an owner. It keeps what only the catalog and a growth of the disk can change.
func (r *Record) replaceSpec(spec Spec) {
	spec.Name, spec.DiskBytes = r.Spec.Name, r.GetDesiredSpec().DiskBytes
	r.Spec, r.NextSpec, r.FormerSpec = spec, nil, nil
}

// restoreNextSpec follows replaceSpec, and makes the resources of next pending again. next may be nil.
func (r *Record) restoreNextSpec(next *Spec) {
	if next == nil {
		return
	}
	pending := *next
	if pending.DiskBytes = r.Spec.DiskBytes; !r.Spec.HasEqualResources(pending) {
		r.NextSpec = &pending
	}
}

// resumeAfterRollout lets the current guest continue unless it is shutting down, and otherwise boots the next one.
func (r *Record) resumeAfterRollout(shouldRun bool) {
	switch {
	case !shouldRun || r.Conflict != "":
	case r.Intent == IntentStopped && r.HasOwner():
		r.IsRestarting = true
	default:
		r.Intent, r.Drain, r.ShutdownTimeout, r.FailureCount, r.WaitReason = IntentRunning, Drain{}, 0, 0, ""
	}
}

// abandonRollout ends an active rollout after a forced recovery. The record may be older than the disk, so no step is safe.
func (r *Record) abandonRollout(now time.Time) {
	if !r.Rollout.IsActive() {
		return
	}
	rollout, phase := *r.Rollout, RolloutFailed
	if rollout.Failure = recoveryFailure; rollout.Phase == RolloutDraining {
		phase = RolloutRolledBack
	}
	r.setRolloutPhase(rollout, phase, now)
}

func (r *Record) setRolloutPhase(rollout Rollout, phase RolloutPhase, now time.Time) {
	rollout.Phase, rollout.PhaseTime, rollout.PhaseImportID = phase, now, r.ImportID
	if r.Rollout = &rollout; !rollout.IsActive() {
		rollout.Spec = nil
	}
	r.appendEvent(now, Event{Type: EventRollout, Message: rollout.Describe()})
}

var rolloutDescriptions = map[RolloutPhase]string{
	RolloutDraining: "drains the guest", RolloutWriting: "writes the disk", RolloutVerifying: "waits for the new guest", RolloutRollingBack: "is being rolled back",
	RolloutDone: "is done", RolloutRolledBack: "was rolled back", RolloutFailed: "has failed",
}

// Describe returns a sentence about the phase.
func (r *Rollout) Describe() string {
	if r.Failure != "" {
		return fmt.Sprintf("its rollout %s: %s", rolloutDescriptions[r.Phase], r.Failure)
	}
	return "its rollout " + rolloutDescriptions[r.Phase]
}
