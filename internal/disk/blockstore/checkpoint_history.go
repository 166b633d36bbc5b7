package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
)

// This file keeps a disk's record from an old data directory away from the objects of its later history. A sole
// voter leads its group from any copy of its directory, and only the bucket may be there to show that. Of two
// independent recoveries the earlier can prevail, and then looks the same.

// ErrOutdatedRecord reports that the bucket has a checkpoint which the disk's record has never committed.
var ErrOutdatedRecord = wire.NewError("blockstore.outdated_record", "the disk's record is from an old data directory, or precedes another recovery; start the other hosts, or accept that state with evac vm recover VM --source HOST")

// DivergenceReportInterval is how often a record that keeps finding another history renews its vmhead.Divergence.
const DivergenceReportInterval = 30 * time.Second

// reportDivergence stores that a committed record of disk does not descend from its stored checkpoint of version.
func (s *Store) reportDivergence(ctx context.Context, disk ids.VMID, version uint64) error {
	_, err := vmhead.Update(ctx, s.getObjectStore(), disk, func(head *vmhead.Head) error {
		head.Divergence = vmhead.Divergence{Version: version, ReportTime: time.Now().Truncate(DivergenceReportInterval)}
		return nil
	})
	return err
}

// listObjects returns the objects of disk, and a later read of its record. It returns ErrOutdatedRecord if one of the
// manifests cannot belong to the history of that record. If that manifest follows a recovery, which may be an abandoned
// one, it also marks it for the restore of a cluster.
func (s *Store) listObjects(ctx context.Context, disk ids.VMID) (names []string, record diskrecord.Record, err error) {
	if names, err = checkpoint.ListNames(ctx, s.getObjectStore(), checkpoint.GetDiskPrefix(disk)); err != nil {
		return nil, record, err
	} else if record, err = s.readRecord(ctx, disk); err != nil {
		return nil, record, err
	}
	c, manifestNames := record.Checkpoints, checkpoint.ListManifests(names)
	// A failed commit leaves a manifest of the next version. Only a successful one, or a faulty store, removes the latest.
	isLatestCollected := len(record.Replicas) == 1 && c.Latest.Version > 0 && !c.NeedsRewrite && !slices.Contains(manifestNames, c.Latest.Manifest)
	for _, name := range manifestNames {
		version, nextVersion := checkpoint.GetVersion(name), c.GetNextVersion()
		if version > nextVersion || version == nextVersion && isLatestCollected {
			if checkpoint.FollowsRecovery(version, 0) {
				err = s.reportDivergence(ctx, disk, version)
			}
			return names, record, errors.Join(fmt.Errorf("the bucket has checkpoint %d of disk %s, and its record has %d: %w", version, disk, c.Latest.Version, ErrOutdatedRecord), err)
		}
	}
	return names, record, nil
}

// ValidateHistory returns ErrOutdatedRecord if the bucket shows that the record of disk is from an old data directory.
func (s *Store) ValidateHistory(ctx context.Context, disk ids.VMID) error {
	if !s.HasObjectStore() {
		return nil
	}
	_, _, err := s.listObjects(ctx, disk)
	return err
}

// AcceptOutdatedRecord does nothing unless ValidateHistory returns ErrOutdatedRecord. Checkpoints then continue after
// those in the bucket, which are never deleted.
func (s *Store) AcceptOutdatedRecord(ctx context.Context, disk ids.VMID) error {
	if !s.HasObjectStore() {
		return nil
	}
	names, _, err := s.listObjects(objectstore.WithoutStallRetries(ctx), disk)
	if !errors.Is(err, ErrOutdatedRecord) {
		return nil // A recovery does not depend on the store.
	}
	// The versions of a recovery are its time, on a clock that may be ahead of this one.
	highestVersion := int64(checkpoint.GetVersion(names[len(names)-1]))
	_, err = s.proposeCommand(ctx, disk, diskrecord.SuspendCheckpoints(time.Unix(0, max(time.Now().UnixNano(), highestVersion+int64(time.Second)))))
	return err
}

// confirmHistory is listObjects for the uploader, whose lock it requires.
func (w *replicaWorker) confirmHistory(ctx context.Context) (names []string, err error) {
	u := &w.uploader
	names, record, err := w.store.listObjects(ctx, w.disk)
	if errors.Is(err, ErrOutdatedRecord) {
		u.isHistoryConfirmed = false
	}
	if err != nil || u.isHistoryConfirmed {
		return names, err
	}
	// What looks like the manifest of a failed commit can be the only later checkpoint of another history.
	for _, name := range checkpoint.ListManifests(names) {
		if len(record.Replicas) == 1 && checkpoint.GetVersion(name) == record.Checkpoints.GetNextVersion() {
			manifest, err := checkpoint.LoadManifest(ctx, w.store.getObjectStore(), name, objectstore.FixedPriority(linksched.ClassUrgentRepair))
			if err == nil {
				u.collector.AddManifest(name, manifest)
				u.foreignPins = append(u.foreignPins, diskrecord.Pin{Checkpoint: manifest.Describe(name)})
			} else if !isObjectLost(err) {
				return nil, err
			}
		}
	}
	u.isHistoryConfirmed = true
	return names, nil
}
