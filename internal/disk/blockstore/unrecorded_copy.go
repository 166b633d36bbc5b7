package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

// This file fills a backed replica from copies and checkpoints that the record does not name. See journal/recovery/recovery-from-backed-replica.md.

// RecoveryEpochGap is the least amount by which a forced recovery raises the highest epoch that it knows.
const RecoveryEpochGap = replicastore.RecoveryEpochGap

// errForeignCheckpoints reports that the bucket has checkpoints of the disk, which may all lack a write of the local chain.
var errForeignCheckpoints = errors.New("no readable checkpoint is known to belong to the recovered history; start a host that has a full copy of the disk")

// fillFromUnrecordedCopies asks every agent for the blocks that are still absent, because a reconstructed record has no former hosts.
func (w *replicaWorker) fillFromUnrecordedCopies(ctx context.Context, replica *replicastore.Replica, record diskrecord.Record) error {
	s := w.store
	local, err := replica.GetStatus()
	if err != nil || local.AbsentExtentCount+local.DamagedExtentCount == 0 || !record.Checkpoints.NeedsRewrite {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fillStepTime)
	defer cancel()
	hosts := subtractHosts(membership.ListAgents(s.config.Members), slices.Concat(record.ListHosts(), record.FormerHosts, []ids.HostID{s.host})...)
	statuses := s.fetchStatuses(ctx, w.disk, filterHosts(hosts, s.isAlive))
	limits, commonStamps := computeProgressLimits(statuses, local), map[ids.HostID]diskrecord.Stamp{}
	for host, source := range statuses {
		if !source.First.IsZero() {
			source.Lineage = replicastore.Lineage{} // The blocks before the gap may be of another chain.
		}
		limit, isLimited := limits[host]
		if !isLimited {
			limit = source.GetWholeProgress()
		}
		common, isRelated := local.FindCommonStamp(source.Lineage, source.Progress)
		limits[host], commonStamps[host] = replicastore.GetEarlierStamp(limit, common), common
		if !isRelated || !canSupplyBlocks(source) {
			delete(statuses, host)
		}
	}
	if len(statuses) == 0 {
		return nil
	}
	return w.copyAbsentExtents(ctx, &extentCopy{worker: w, replica: replica, progressLimits: limits, commonStamps: commonStamps}, record, statuses)
}

// omitValuesAfter makes the blocks that were written after common unavailable. Their stamps can equal those of other local writes.
func omitValuesAfter(blocks []replicastore.Block, common diskrecord.Stamp) {
	for position, block := range blocks {
		if block.IsIntact() && common.IsBefore(block.Stamp) {
			blocks[position] = replicastore.Block{Index: block.Index, Stamp: block.Stamp, Unavailable: true}
		}
	}
}

// findProvenStamp returns the stamp up to which the checkpoint of reader has every batch of the local chain. It supplies no
// block with a later bound. checkpoints is from the record of the local replica.
func findProvenStamp(local replicastore.State, checkpoints diskrecord.Checkpoints, reader *checkpoint.Reader) diskrecord.Stamp {
	common, isRelated := local.FindCommonStamp(reader.Manifest.Lineage, reader.Manifest.Stamp)
	// Data of cluster version 2 has no lineage, but a surviving record names the checkpoints that precede its recovery.
	version, recordedVersion := checkpoint.GetVersion(reader.Name), checkpoints.Latest.Version
	if !isRelated && recordedVersion > 0 && version >= recordedVersion && !checkpoint.FollowsRecovery(version, recordedVersion) {
		return reader.Manifest.Stamp
	}
	return common
}

// openCheckpointAfterRecovery returns a checkpoint whose findProvenStamp reaches the bound of the absent blocks. It prefers
// one without a batch of another chain, which may have overwritten some of them.
func (w *replicaWorker) openCheckpointAfterRecovery(ctx context.Context, store *objectstore.Store, local replicastore.State, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (reader *checkpoint.Reader, err error) {
	bound, err := w.findAbsentBound()
	if err != nil {
		return nil, err
	}
	hasForeignCheckpoint := false
	for _, acceptsOtherBatches := range []bool{false, true} {
		reader, err = checkpoint.OpenLatestMatching(ctx, store, w.disk, func(r *checkpoint.Reader) bool {
			proven := findProvenStamp(local, checkpoints, r)
			hasForeignCheckpoint = hasForeignCheckpoint || proven.IsBefore(bound) && !r.Manifest.Stamp.IsBefore(bound)
			_, isInsufficient := w.backing.insufficientManifests.Load(r.Name)
			return !proven.IsBefore(bound) && !isInsufficient && (acceptsOtherBatches || proven == r.Manifest.Stamp)
		}, priority)
		if !errors.Is(err, checkpoint.ErrNoneReadable) {
			return reader, err
		}
	}
	w.backing.insufficientManifests.Clear() // Each has had its turn.
	if hasForeignCheckpoint {
		err = fmt.Errorf("blocks up to batch %s are absent: %w: %w", bound, errForeignCheckpoints, err)
	}
	return nil, err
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
