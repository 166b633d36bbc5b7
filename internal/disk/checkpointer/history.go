package checkpointer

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
func (c *Client) reportDivergence(ctx context.Context, disk ids.VMID, version uint64) error {
	_, err := vmhead.Update(ctx, c.GetObjectStore(), disk, func(head *vmhead.Head) error {
		head.Divergence = vmhead.Divergence{Version: version, ReportTime: time.Now().Truncate(DivergenceReportInterval)}
		return nil
	})
	return err
}

// listObjects returns the objects of disk, and a later read of its record. It returns ErrOutdatedRecord if one of the
// manifests cannot belong to the history of that record. If that manifest follows a recovery, which may be an abandoned
// one, it also marks it for the restore of a cluster.
func (c *Client) listObjects(ctx context.Context, disk ids.VMID) (names []string, record diskrecord.Record, err error) {
	if names, err = checkpoint.ListNames(ctx, c.GetObjectStore(), checkpoint.GetDiskPrefix(disk)); err != nil {
		return nil, record, err
	} else if record, err = c.node.ReadAnyRecord(ctx, disk); err != nil {
		return nil, record, err
	}
	checkpoints, manifestNames := record.Checkpoints, checkpoint.ListManifests(names)
	// A failed commit leaves a manifest of the next version. Only a successful one, or a faulty store, removes the latest.
	isLatestCollected := len(record.Replicas) == 1 && checkpoints.Latest.Version > 0 && !checkpoints.NeedsRewrite && !slices.Contains(manifestNames, checkpoints.Latest.Manifest)
	for _, name := range manifestNames {
		version, nextVersion := checkpoint.GetVersion(name), checkpoints.GetNextVersion()
		if version > nextVersion || version == nextVersion && isLatestCollected {
			if checkpoint.FollowsRecovery(version, 0) {
				err = c.reportDivergence(ctx, disk, version)
			}
			return names, record, errors.Join(fmt.Errorf("the bucket has checkpoint %d of disk %s, and its record has %d: %w", version, disk, checkpoints.Latest.Version, ErrOutdatedRecord), err)
		}
	}
	return names, record, nil
}

// ValidateHistory returns ErrOutdatedRecord if the bucket shows that the record of disk is from an old data directory.
func (c *Client) ValidateHistory(ctx context.Context, disk ids.VMID) error {
	if !c.HasObjectStore() {
		return nil
	}
	_, _, err := c.listObjects(ctx, disk)
	return err
}

// AcceptOutdatedRecord does nothing unless ValidateHistory returns ErrOutdatedRecord. Checkpoints then continue after
// those in the bucket, which are never deleted.
func (c *Client) AcceptOutdatedRecord(ctx context.Context, disk ids.VMID) error {
	if !c.HasObjectStore() {
		return nil
	}
	names, _, err := c.listObjects(objectstore.WithoutStallRetries(ctx), disk)
	if !errors.Is(err, ErrOutdatedRecord) {
		return nil // A recovery does not depend on the store.
	}
	// The versions of a recovery are its time, on a clock that may be ahead of this one.
	highestVersion := int64(checkpoint.GetVersion(names[len(names)-1]))
	_, err = c.node.ProposeToAnyRecord(ctx, disk, diskrecord.SuspendCheckpoints(time.Unix(0, max(time.Now().UnixNano(), highestVersion+int64(time.Second)))))
	return err
}

// confirmHistory is listObjects for the uploader, whose lock it requires.
func (d *Disk) confirmHistory(ctx context.Context) (names []string, err error) {
	u := &d.uploader
	names, record, err := d.client.listObjects(ctx, d.id)
	if errors.Is(err, ErrOutdatedRecord) {
		u.isHistoryConfirmed = false
	}
	if err != nil || u.isHistoryConfirmed {
		return names, err
	}
	// What looks like the manifest of a failed commit can be the only later checkpoint of another history.
	for _, name := range checkpoint.ListManifests(names) {
		if len(record.Replicas) == 1 && checkpoint.GetVersion(name) == record.Checkpoints.GetNextVersion() {
			manifest, err := checkpoint.LoadManifest(ctx, d.client.GetObjectStore(), name, objectstore.FixedPriority(linksched.ClassUrgentRepair))
			if err == nil {
				u.collector.AddManifest(name, manifest)
				u.foreignPins = append(u.foreignPins, diskrecord.Pin{Checkpoint: manifest.Describe(name)})
			} else if !objectstore.IsObjectLost(err) {
				return nil, err
			}
		}
	}
	u.isHistoryConfirmed = true
	return names, nil
}
