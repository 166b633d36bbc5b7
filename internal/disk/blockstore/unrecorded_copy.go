package blockstore

import (
	"context"
	"maps"
	"math"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

// This file fills a backed replica from copies and checkpoints that the record does not name. See journal/recovery-from-backed-replica.md.

// RecoveryEpochGap is the least amount by which a forced recovery raises the highest epoch that it knows.
const RecoveryEpochGap = 1024

// mayUseUnrecordedCopies is false after the first checkpoint of a recovered disk. The bounds of absent
// blocks can then have epochs that an independent recovery has allocated too.
func mayUseUnrecordedCopies(checkpoints diskrecord.Checkpoints) bool {
	return checkpoints.IsSuspended() || checkpoints.NeedsRewrite && checkpoints.FirstVersion == 0
}

// fillFromUnrecordedCopies asks every agent for the blocks that are still absent, because a reconstructed record has no former hosts.
func (w *replicaWorker) fillFromUnrecordedCopies(ctx context.Context, replica *replicastore.Replica, record diskrecord.Record) error {
	s := w.store
	local, err := replica.GetStatus()
	if err != nil || local.AbsentExtentCount+local.DamagedExtentCount == 0 || !mayUseUnrecordedCopies(record.Checkpoints) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fillStepTime)
	defer cancel()
	hosts := subtractHosts(membership.ListAgents(s.config.Members), slices.Concat(record.ListHosts(), record.FormerHosts, []ids.HostID{s.host})...)
	statuses := s.fetchStatuses(ctx, w.disk, filterHosts(hosts, s.isAlive))
	maps.DeleteFunc(statuses, func(_ ids.HostID, status replicastore.Status) bool { return !canSupplyBlocks(status) })
	if len(statuses) == 0 {
		return nil
	}
	copier := &extentCopy{worker: w, replica: replica, progressLimits: computeProgressLimits(statuses, local), hasUnrecordedSources: true}
	return w.copyAbsentExtents(ctx, copier, record, statuses)
}

// openCheckpointAfterRecovery skips the checkpoints that an independent recovery may have uploaded.
func (w *replicaWorker) openCheckpointAfterRecovery(ctx context.Context, store *objectstore.Store, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (*checkpoint.Reader, error) {
	bound, err := w.findAbsentBound()
	if err != nil {
		return nil, err
	}
	if !bound.IsZero() {
		bound = replicastore.GetLaterStamp(bound, checkpoints.Latest.Stamp) // Both are on the local chain.
	}
	return checkpoint.OpenLatestStoredUpTo(ctx, store, w.disk, computeMaxSourceEpoch(bound), priority)
}

// findAbsentBound returns getEarliestAbsentBound of one local extent. A rebuild gives the same bound to all.
func (w *replicaWorker) findAbsentBound() (diskrecord.Stamp, error) {
	replica, err := w.store.engine.GetReplica(w.disk)
	if err != nil {
		return diskrecord.Stamp{}, err
	}
	extents, err := replica.ListAbsentExtents()
	for _, extent := range extents {
		// An extent that cannot be inspected must not keep the others from being fetched.
		if inventory, err := replica.InspectExtent(extent, diskrecord.Stamp{}); err == nil && inventory.LacksBlocks() {
			return getEarliestAbsentBound(inventory), nil
		}
	}
	return diskrecord.Stamp{}, err
}

// getEarliestAbsentBound ignores the origin of a clone, which is on every chain. It returns zero without any other bound.
func getEarliestAbsentBound(inventory *replicastore.Inventory) (bound diskrecord.Stamp) {
	for _, block := range inventory.Blocks {
		if block.Unavailable && diskrecord.OriginStamp.IsBefore(block.Stamp) && (bound.IsZero() || block.Stamp.IsBefore(bound)) {
			bound = block.Stamp
		}
	}
	return bound
}

// computeMaxSourceEpoch returns the last epoch that no forced recovery separates from bound. Such a recovery may have continued
// from a copy without that batch, and so from a lower epoch. Only half of the gap therefore counts. The zero bound sets no limit.
func computeMaxSourceEpoch(bound diskrecord.Stamp) ids.Epoch {
	if bound.IsZero() {
		return math.MaxUint64
	}
	return bound.Epoch + RecoveryEpochGap/2
}
