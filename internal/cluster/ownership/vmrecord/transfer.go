package vmrecord

import (
	"cmp"
	"fmt"
	"time"
)

// ImportID identifies one import of a disk image. It is random.
type ImportID uint64

// ImportState says whether the disk holds a whole image.
type ImportState uint8

// The values are part of the disk format, and equal those of the API.
const (
	ImportNone ImportState = iota
	// ImportAwaited lasts from the creation of a VM for an image until the first import finishes.
	ImportAwaited
	// ImportIncomplete lasts from the start of any other import until an import finishes.
	ImportIncomplete
	ImportComplete
)

// BeginImport gives the stopped VM with the given revision a new epoch without an owner, under which
// the proposer may write the disk. It supersedes an earlier import.
func BeginImport(revision uint64, importID ImportID) Command {
	return Command{Operation: operationBeginImport, Time: time.Now(), Revision: revision, ImportID: importID, IsCounted: true}
}

// FinishImport records that every write of the import is durable.
func FinishImport(importID ImportID) Command {
	return Command{Operation: operationFinishImport, Time: time.Now(), ImportID: importID, IsCounted: true}
}

// HasUnfinishedImport reports whether the disk may hold only a part of an image.
func (r *Record) HasUnfinishedImport() bool {
	return r.ImportState == ImportAwaited || r.ImportState == ImportIncomplete
}

// ValidateImportFinished returns ErrConflict if HasUnfinishedImport.
func (r *Record) ValidateImportFinished() error {
	if r.HasUnfinishedImport() {
		return newStateError("an import into the disk of VM %s is running or has failed; wait for it, or repeat evac vm disk import or evac vm snapshot restore", r.Spec.Name)
	}
	return nil
}

// ValidateStopped returns ErrConflict unless the VM is stopped and has no owner.
func (r *Record) ValidateStopped() error {
	if r.Intent != IntentStopped || r.HasOwner() {
		return newStateError("VM %s is not stopped; run evac vm stop %[1]s", r.Spec.Name)
	}
	return nil
}

// stateError is an ErrConflict whose message is addressed to the operator.
type stateError string

func newStateError(format string, arguments ...any) error {
	return stateError(fmt.Sprintf(format, arguments...))
}

func (e stateError) Error() string { return string(e) }

func (stateError) Unwrap() error { return ErrConflict }

func (r *Record) claimDisk(command Command) error {
	if err := cmp.Or(r.ValidateStopped(), r.ValidateImportFinished()); err != nil {
		return err
	}
	if r.Epoch > command.Epoch {
		return errNoChange
	}
	r.startEpoch(r.LastEpoch+1, Owner{})
	return nil
}

func (r *Record) beginImport(command Command) error {
	if r.ImportID == command.ImportID {
		return errNoChange
	}
	if err := r.ValidateStopped(); err != nil {
		return err
	}
	if r.Revision != command.Revision {
		return r.newConflict("revision %d is not current", command.Revision)
	}
	if r.ImportState != ImportAwaited {
		r.ImportState = ImportIncomplete
	}
	r.ImportID, r.ImportSource = command.ImportID, command.ImportSource
	r.startEpoch(r.LastEpoch+1, Owner{})
	return nil
}

func (r *Record) finishImport(command Command) error {
	if r.ImportID != command.ImportID {
		return r.newConflict("another import has taken the disk")
	}
	if r.ImportState == ImportComplete {
		return errNoChange
	}
	r.ImportState = ImportComplete
	return nil
}
