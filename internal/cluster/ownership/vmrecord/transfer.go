package vmrecord

import (
	"cmp"
	"fmt"
	"path"
	"time"

	"evac/internal/base/ids"
)

// ImportID identifies one import of a disk image. It is random, except that of NewCopyImportID.
type ImportID uint64

// Cluster version 2 has no Record.ImportSource, and the restore of a snapshot replaces it. The ImportID of a copy of
// another VM's disk therefore has this layout:
//
//	copyImportTag (15 bits) | IsOutdatedCopy | the last 24 bits of that VM's ID | 24 random bits
const (
	copyImportTag  = 0x6058
	copyFieldBits  = 24
	copyFieldLimit = 1 << copyFieldBits
	copyTagShift   = 2*copyFieldBits + 1
	outdatedFlag   = 1 << (2 * copyFieldBits)
)

// NewImportID returns an ID for which IsCopy is false.
func NewImportID() ImportID {
	for {
		if id := ids.New[ImportID](); !id.IsCopy() {
			return id
		}
	}
}

// NewCopyImportID returns an ID for which IsCopyOf(source) is true.
func NewCopyImportID(source ids.VMID, isOutdated bool) ImportID {
	id := copyImportTag<<copyTagShift | ImportID(source%copyFieldLimit)<<copyFieldBits
	if isOutdated {
		id |= outdatedFlag
	}
	return id.NewSuccessor()
}

// NewSuccessor returns another ID with the source of id.
func (id ImportID) NewSuccessor() ImportID {
	if !id.IsCopy() {
		return NewImportID()
	}
	return id ^ (1 + ids.New[ImportID]()%(copyFieldLimit-1))
}

// IsCopy reports a result of NewCopyImportID. One random ID of the previous release in 32,768 passes for one.
func (id ImportID) IsCopy() bool { return id>>copyTagShift == copyImportTag }

// IsOutdatedCopy is IsCopy for a checkpoint that was known not to be the latest.
func (id ImportID) IsOutdatedCopy() bool { return id.IsCopy() && id&outdatedFlag != 0 }

// IsCopyOf is IsCopy for the given source.
func (id ImportID) IsCopyOf(source ids.VMID) bool {
	return id.IsCopy() && ids.VMID(id>>copyFieldBits)%copyFieldLimit == source%copyFieldLimit
}

// ParseSourceVM returns the VM that has the checkpoint importSource, or zero unless that is another one than vm.
func ParseSourceVM(vm ids.VMID, importSource string) ids.VMID {
	if source, err := ids.Parse[ids.VMID](path.Dir(importSource)); err == nil && source != vm {
		return source
	}
	return 0
}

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

// SetRestoredSpec sets Record.RestoredSpec.
func SetRestoredSpec(spec Spec) Command {
	return Command{Operation: operationSetRestoredSpec, Time: time.Now(), Spec: &spec}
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
