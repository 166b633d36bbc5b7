package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/vmhead"
)

const (
	// ScheduledPrefix begins the names of the snapshots that a schedule takes and deletes.
	ScheduledPrefix = "auto-"
	// TimeLayout is the format of a UTC time in the name of a snapshot.
	TimeLayout = "20060102T150405Z"
)

// Snapshot is a pinned checkpoint.
type Snapshot struct {
	Name string
	// Disk is the VM that has taken it. If IsInherited, that VM has been replaced.
	Disk        ids.VMID
	IsInherited bool
	diskrecord.Checkpoint
	// CreateTime is zero for a snapshot of cluster version 2.
	CreateTime time.Time
	// PinRevision differs between two snapshots with the same name and version. It can also change for one snapshot.
	PinRevision uint64
	// Verification is vmhead.Unverified until LoadVerifications has found a result.
	Verification vmhead.Verification
}

func (s Snapshot) getPinID() string { return checkpoint.SnapshotPinPrefix + s.Name }

// selectSnapshots returns those of disk in the order of their creation.
func selectSnapshots(disk ids.VMID, checkpoints diskrecord.Checkpoints) (snapshots []Snapshot) {
	for _, pin := range checkpoints.Pins {
		if name, isSnapshot := strings.CutPrefix(pin.ID, checkpoint.SnapshotPinPrefix); isSnapshot {
			snapshot := Snapshot{Name: name, Disk: disk, Checkpoint: pin.Checkpoint, CreateTime: pin.CreateTime}
			if snapshot.Version == checkpoints.Latest.Version { // No other version can be pinned again.
				snapshot.PinRevision = checkpoints.Revision
			}
			snapshots = append(snapshots, snapshot)
		}
	}
	return snapshots
}

// pinFunc has the contract of checkpointer.Client.PinCheckpoint.
type pinFunc func(ctx context.Context, vm ids.VMID, pinID string) (diskrecord.Checkpoint, error)

// takeSnapshot does nothing if the VM has a snapshot with snapshotName. record is committed.
func (s *Service) takeSnapshot(ctx context.Context, record vmrecord.Record, snapshotName string, pinCheckpoint pinFunc) error {
	store, err := s.Objects.RequireStore(ctx)
	if err == nil {
		err = cmp.Or(record.ValidateImportFinished(), record.ValidateNotBlocked())
	}
	if err != nil {
		return err
	}
	inherited, err := s.loadInheritedSnapshots(ctx, record.Predecessors)
	if err != nil || slices.ContainsFunc(inherited, func(snapshot Snapshot) bool { return snapshot.Name == snapshotName }) {
		return err
	}
	// The collection finds the objects of a deleted VM, and the image that they refer to, through its head.
	head, err := vmhead.Load(ctx, store, record.ID)
	if err == nil && !head.HasDocument() {
		_, err = s.publishHead(ctx, s.buildDocument(ctx, record, false))
	}
	if err != nil {
		return err
	}
	snapshot := Snapshot{Name: snapshotName, Disk: record.ID}
	if snapshot.Checkpoint, err = pinCheckpoint(ctx, record.ID, snapshot.getPinID()); errors.Is(err, diskrecord.ErrPartialCheckpoint) {
		err = fmt.Errorf("%w: %w", err, vmrecord.ErrConflict)
	} else if err == nil {
		err = s.confirmSnapshot(ctx, record, snapshot)
	}
	if err == nil { // Without its entry in the head, the snapshot would end with the disk's group.
		err = s.publishSnapshots(ctx, record.ID)
	}
	if err != nil {
		return fmt.Errorf("snapshot the disk of VM %s: %w", record.Spec.Name, err)
	}
	return nil
}

// confirmSnapshot takes a snapshot that was pinned after the read of record. It fails if the VM has been deleted since,
// because a replacement may then have inherited only the earlier snapshots. A later one sees the new revision.
func (s *Service) confirmSnapshot(ctx context.Context, record vmrecord.Record, snapshot Snapshot) error {
	current, err := vmrecord.Type.Propose(ctx, s.Provisioner.Groups, record.ID, vmrecord.NoteSnapshot())
	if err == nil && current.Intent == vmrecord.IntentDeleted {
		return fmt.Errorf("the VM has meanwhile been deleted or replaced: %w", ErrNotFound)
	} else if snapshot.Stamp.Epoch <= record.LastEpoch {
		return err
	}
	// The disk has had another writer. A checkpoint that is not self-describing may have only a part of its import.
	if reader, openErr := s.openCheckpoint(ctx, Source{}, snapshot.Manifest); openErr == nil && reader.Manifest.IsSelfDescribing() {
		return err
	} else if err = cmp.Or(err, requireImport(record)(current)); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdTimeout)
		defer cancel()
		return errors.Join(err, s.changePins(ctx, snapshot, diskrecord.RemovePinOfVersion(snapshot.getPinID(), snapshot.Version, 0)))
	}
	return nil
}

// ListSnapshots returns the snapshots of the VM of record, with the inherited ones, in the order of their creation.
func (s *Service) ListSnapshots(ctx context.Context, record vmrecord.Record) ([]Snapshot, error) {
	inherited, err := s.loadInheritedSnapshots(ctx, record.Predecessors)
	if err != nil {
		return nil, err
	}
	disk, err := diskrecord.Type.Read(ctx, s.Provisioner.Groups, record.ID)
	return append(inherited, selectSnapshots(record.ID, disk.Checkpoints)...), err
}

// FindSnapshot returns the snapshot that has name, and version unless that is zero.
func (s *Service) FindSnapshot(ctx context.Context, record vmrecord.Record, name string, version uint64) (Snapshot, error) {
	snapshots, err := s.ListSnapshots(ctx, record)
	index := slices.IndexFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Name == name })
	switch {
	case err != nil:
		return Snapshot{}, err
	case index < 0:
		return Snapshot{}, fmt.Errorf("snapshot %.80q of VM %s: %w; see evac vm snapshot list %[2]s", name, record.Spec.Name, ErrNotFound)
	case version != 0 && snapshots[index].Version != version:
		return Snapshot{}, fmt.Errorf("version %d of snapshot %s: %w; the name now belongs to version %d", version, name, ErrNotFound, snapshots[index].Version)
	}
	return snapshots[index], nil
}
