// Package removal is the only code of a node that removes or truncates stored data.
//
// A disk replica, a Raft replica or a saved state is removed with a Permit, which a Gate issues for Evidence that
// was committed in consensus. A missing reference, an unknown identity, a failed read and a
// suspected rollback have no Evidence type: such files are kept. A Raft store and a data directory
// are no Subject, because evac never removes one.
//
// A file whose loss costs only time belongs to a Disposable class, which accepts only the names
// that evac gives to such files.
//
// The test in test/removals fails if other code removes, truncates or renames over a file.
//
// The disposable files are standby files and objects, temporary files, markers of finished deletions, accept-volume and the
// token files of a released spot host. evac dev down and a drill also remove the data directory that they created.
package removal

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
)

// ErrNoEvidence reports that a removal was refused. Nothing has been changed.
var ErrNoEvidence = errors.New("insufficient evidence for a removal")

// Kind is the type of the data that a removal destroys.
type Kind string

// The kinds of Subject.
const (
	KindDiskReplica        Kind = "disk replica"
	KindQuarantinedReplica Kind = "quarantined disk replica"
	KindRaftReplica        Kind = "Raft replica"
	KindSavedState         Kind = "saved state"
)

// Subject is one host's copy of one resource.
type Subject struct {
	Kind Kind
	// Group is the Raft group of the resource: the disk group for a disk replica.
	Group  ids.GroupID
	Holder ids.HostID
}

// NewDiskSubject returns the replica of disk on holder.
func NewDiskSubject(disk ids.VMID, holder ids.HostID) Subject {
	return Subject{KindDiskReplica, disk.GetGroup(ids.KindDisk), holder}
}

// NewQuarantinedSubject returns a copy of disk that holder keeps but does not serve.
func NewQuarantinedSubject(disk ids.VMID, holder ids.HostID) Subject {
	return Subject{KindQuarantinedReplica, disk.GetGroup(ids.KindDisk), holder}
}

// NewRaftSubject returns the replica of group on holder.
func NewRaftSubject(group ids.GroupID, holder ids.HostID) Subject {
	return Subject{KindRaftReplica, group, holder}
}

func (s Subject) String() string {
	return fmt.Sprintf("%s of %s on host %s", s.Kind, s.Group, s.Holder)
}

// Gate validates the removals of one host. The zero value neither logs nor observes them.
type Gate struct {
	Logger *slog.Logger
	// Observer is called for each authorized removal, while the data still exists. The caller of
	// Authorize may hold locks or be an event loop, so Observer must not sleep or wait for the local host.
	Observer func(Subject, Evidence)
}

// Authorize returns a Permit if evidence allows the removal of subject, and otherwise an error that
// wraps ErrNoEvidence.
func (g Gate) Authorize(subject Subject, evidence Evidence) (Permit, error) {
	if evidence == nil {
		return Permit{}, fmt.Errorf("remove %s: %w", subject, ErrNoEvidence)
	}
	if err := evidence.validateFor(subject); err != nil {
		return Permit{}, fmt.Errorf("remove %s: %w: %w", subject, ErrNoEvidence, err)
	}
	if g.Observer != nil {
		g.Observer(subject, evidence)
	}
	if g.Logger != nil {
		log := g.Logger.Info
		if subject.Kind == KindRaftReplica {
			log = g.Logger.Debug // A notice removes hundreds.
		}
		log("removing a "+string(subject.Kind), "group", subject.Group, "evidence", fmt.Sprintf("%T%+v", evidence, evidence))
	}
	return Permit{subject}, nil
}

// Permit allows the removal of the files of one Subject. The zero Permit allows nothing.
type Permit struct{ subject Subject }

// GetSubject returns what the permit was issued for.
func (p Permit) GetSubject() Subject { return p.subject }

// ValidateFor returns an error that wraps ErrNoEvidence unless p was issued for kind and group.
func (p Permit) ValidateFor(kind Kind, group ids.GroupID) error {
	if kind == "" || p.subject.Kind != kind || p.subject.Group != group {
		return fmt.Errorf("remove %s of %s: %w: the permit is for %q", kind, group, ErrNoEvidence, p.subject)
	}
	return nil
}

// RemoveFile removes a file, or an empty directory, of the subject. A missing file is no error.
// The caller syncs the parent directory.
func (p Permit) RemoveFile(files vfs.FS, path string) error {
	if err := p.ValidateFor(p.subject.Kind, p.subject.Group); err != nil {
		return err
	}
	return removeFile(files, path)
}

// TruncateFile shortens a file of the subject. It returns errors.ErrUnsupported for a file without
// a descriptor.
func (p Permit) TruncateFile(file vfs.File, sizeBytes int64) error {
	if err := p.ValidateFor(p.subject.Kind, p.subject.Group); err != nil {
		return err
	}
	return truncateFile(file, sizeBytes)
}

func removeFile(files vfs.FS, path string) error {
	if err := files.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func truncateFile(file vfs.File, sizeBytes int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Ftruncate(int(file.Fd()), sizeBytes)
}
