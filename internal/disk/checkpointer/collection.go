package checkpointer

import (
	"context"
	"slices"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
)

// A disk's objects are listed at most once per MinSweepInterval after a change, and otherwise once per maxSweepInterval.
const (
	MinSweepInterval = time.Minute
	maxSweepInterval = time.Hour
)

func (u *uploader) isSweepDue(checkpoints diskrecord.Checkpoints) bool {
	age := time.Since(u.sweepTime)
	return checkpoints.Latest.Version > 0 && (age >= maxSweepInterval || age >= MinSweepInterval && checkpoints.Revision != u.sweptRevision)
}

// sweepObjects deletes what failed uploads and removed pins have left, and notices missing objects.
func (d *Disk) sweepObjects(ctx context.Context, record diskrecord.Record) error {
	u, latest := &d.uploader, record.Checkpoints.Latest
	if err := u.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.lock.Release(1)
	names, err := d.confirmHistory(ctx)
	if err != nil || record.Checkpoints.IsSuspended() {
		return err
	}
	if err := d.loadManifest(ctx, latest); err != nil {
		return err
	}
	isMissing := func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return !isListed
	}
	lacksObject := slices.ContainsFunc(u.manifest.Objects, func(object checkpoint.Object) bool { return !object.IsInherited && isMissing(object.Name) })
	if lacksObject || isMissing(latest.Manifest) || isMissing(checkpoint.GetCopyName(latest.Manifest)) {
		d.ReportObjectFailure(ctx, latest.Version, objectstore.ErrNotFound)
	}
	_ = d.checkRecoveryBlock(ctx, record, sweepBlockCheckTimeout) // The collection has its result.
	return d.collectGarbage(ctx, record, names)
}

// collectGarbage requires the uploader's lock. It leaves a deleted disk to package backup, because its VM may retain objects.
func (d *Disk) collectGarbage(ctx context.Context, record diskrecord.Record, candidates []string) error {
	if record.Deleted || record.AreCheckpointsBlocked() || !d.uploader.mayCollect {
		return nil
	}
	record.Checkpoints.Pins = slices.Concat(record.Checkpoints.Pins, d.uploader.foreignPins)
	return d.uploader.collector.CollectGarbage(ctx, d.client.GetObjectStore(), record, candidates)
}
