package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
)

const (
	pinPrefix = "snapshot/"
	// ScheduledPrefix begins the names of the snapshots that a schedule takes and deletes.
	ScheduledPrefix = "auto-"
	// TimeLayout is the format of a UTC time in the name of a snapshot.
	TimeLayout = "20060102T150405Z"
)

// Snapshot is a pinned checkpoint.
type Snapshot struct {
	Name string
	diskrecord.Checkpoint
}

// CreateSnapshot returns the snapshot that has name, which it takes unless the VM has one.
func (s *Service) CreateSnapshot(ctx context.Context, record vmrecord.Record, name string) (Snapshot, error) {
	store, err := s.Objects.RequireStore(ctx)
	if err == nil {
		err = record.ValidateImportFinished()
	}
	if err != nil {
		return Snapshot{}, err
	}
	// The deletion of a disk leaves its pinned objects, which collectGarbage finds through the document.
	if _, err = loadObject[Document](ctx, store, s.buildDocument(record).getName()); errors.Is(err, objectstore.ErrNotFound) {
		err = s.publishChangedDocument(ctx, record, &leaderState{})
	}
	if err != nil {
		return Snapshot{}, err
	}
	pinned, err := s.Provisioner.Disks.PinCheckpoint(ctx, record.ID, pinPrefix+name)
	if err != nil {
		return Snapshot{}, fmt.Errorf("snapshot the disk of VM %s: %w", record.Spec.Name, err)
	}
	return Snapshot{name, pinned}, nil
}

// ListSnapshots returns the snapshots of vm in the order of their creation.
func (s *Service) ListSnapshots(ctx context.Context, vm ids.VMID) (snapshots []Snapshot, err error) {
	disk, err := diskrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
	for _, pin := range disk.Checkpoints.Pins {
		if name, isSnapshot := strings.CutPrefix(pin.ID, pinPrefix); isSnapshot {
			snapshots = append(snapshots, Snapshot{name, pin.Checkpoint})
		}
	}
	return snapshots, err
}

// FindSnapshot returns the snapshot that has name, and version unless that is zero.
func (s *Service) FindSnapshot(ctx context.Context, record vmrecord.Record, name string, version uint64) (Snapshot, error) {
	snapshots, err := s.ListSnapshots(ctx, record.ID)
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

// DeleteSnapshot leaves a later snapshot of the same name alone.
func (s *Service) DeleteSnapshot(ctx context.Context, vm ids.VMID, snapshot Snapshot) error {
	_, err := diskrecord.Type.Propose(ctx, s.Provisioner.Groups, vm, diskrecord.RemovePinOfVersion(pinPrefix+snapshot.Name, snapshot.Version))
	return err
}

// applySchedule skips a VM that does not run, whose equal snapshots would displace all earlier ones.
func (s *Service) applySchedule(ctx context.Context, record vmrecord.Record, state *leaderState) error {
	schedule := record.Spec.SnapshotSchedule
	dueTime := time.Now().UTC().Truncate(schedule.Interval)
	if schedule.Interval == 0 || !record.Booted || state.snapshotTime.Equal(dueTime) && state.schedule == schedule {
		return nil
	}
	// A former leader must not delete snapshots under an outdated schedule.
	if current, err := vmrecord.Type.Read(ctx, s.Provisioner.Groups, record.ID); err != nil || current.Spec.SnapshotSchedule != schedule {
		return err
	}
	if _, err := s.CreateSnapshot(ctx, record, ScheduledPrefix+dueTime.Format(TimeLayout)); err != nil {
		s.Logger.Warn("a scheduled snapshot failed and will be repeated", "vm", record.Spec.Name, "error", err)
		return err
	}
	snapshots, err := s.ListSnapshots(ctx, record.ID)
	snapshots = slices.DeleteFunc(snapshots, func(snapshot Snapshot) bool { return !strings.HasPrefix(snapshot.Name, ScheduledPrefix) })
	for ; err == nil && len(snapshots) > schedule.KeepCount; snapshots = snapshots[1:] {
		err = s.DeleteSnapshot(ctx, record.ID, snapshots[0])
	}
	if err == nil {
		state.snapshotTime, state.schedule = dueTime, schedule
	}
	return err
}
