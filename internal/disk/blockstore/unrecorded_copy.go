package blockstore

import (
	"bytes"
	"context"
	"errors"
	"maps"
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

// maxComparedExtentCount bounds the reads of hasLocalWrites.
const maxComparedExtentCount = 16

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
	// Stamps prove a block current only on one chain. Independent recoveries allocate the same epochs, from RecoveryEpochGap on.
	maps.DeleteFunc(statuses, func(_ ids.HostID, status replicastore.Status) bool {
		return !canSupplyBlocks(status) || status.Progress.Epoch >= RecoveryEpochGap
	})
	if len(statuses) == 0 {
		return nil
	}
	copier := &extentCopy{worker: w, replica: replica, progressLimits: computeProgressLimits(statuses, local)}
	return w.copyAbsentExtents(ctx, copier, record, statuses)
}

// openCheckpointAfterRecovery prefers a checkpoint that no recovery separates from the absent blocks. Stamps cannot
// tell whether any other is on the local chain, so its content is compared.
func (w *replicaWorker) openCheckpointAfterRecovery(ctx context.Context, store *objectstore.Store, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (*checkpoint.Reader, error) {
	bound, err := w.findAbsentBound()
	if err != nil {
		return nil, err
	}
	if bound.IsZero() {
		return checkpoint.OpenLatestStored(ctx, store, w.disk, priority)
	}
	recorded := checkpoints.Latest.Stamp
	// Another recovery may have continued from a copy with a lower epoch, so only half of the gap counts.
	maxEpoch := max(bound.Epoch, recorded.Epoch) + RecoveryEpochGap/2
	isAccepted := func(stamp diskrecord.Stamp) bool { return !stamp.IsBefore(bound) && stamp.Epoch <= maxEpoch }
	if maxEpoch >= RecoveryEpochGap {
		stamps, err := checkpoint.ListGenerationStamps(ctx, store, w.disk, priority)
		if err != nil {
			return nil, err
		}
		stamps = slices.DeleteFunc(stamps, func(stamp diskrecord.Stamp) bool { return !isAccepted(stamp) })
		if stamps = slices.Compact(stamps); len(stamps) > 1 { // Several recoveries have used these epochs.
			// A rebuild copies the last batch, so the bound can precede the checkpoint that gave it.
			stamps = slices.DeleteFunc(stamps, func(stamp diskrecord.Stamp) bool {
				return stamp != recorded && stamp != bound && stamp != replicastore.GetNextStamp(bound)
			})
			isAccepted = func(stamp diskrecord.Stamp) bool {
				return slices.Contains(stamps, stamp) && (len(stamps) == 1 || stamp == recorded)
			}
		}
	}
	reader, err := checkpoint.OpenLatestMatching(ctx, store, w.disk, func(r *checkpoint.Reader) (bool, error) {
		_, isInsufficient := w.backing.insufficientManifests.Load(r.Name)
		return isAccepted(r.Manifest.Stamp) && !isInsufficient, nil
	}, priority)
	if !errors.Is(err, checkpoint.ErrNoneReadable) {
		return reader, err
	}
	return checkpoint.OpenLatestMatching(ctx, store, w.disk, func(r *checkpoint.Reader) (bool, error) { return w.hasLocalWrites(ctx, r, bound) }, priority)
}

// hasLocalWrites returns false if reader lacks a local write from after bound that precedes its stamp. It compares a sample.
func (w *replicaWorker) hasLocalWrites(ctx context.Context, reader *checkpoint.Reader, bound diskrecord.Stamp) (bool, error) {
	replica, err := w.store.engine.GetReplica(w.disk)
	if err != nil {
		return false, err
	}
	summary, err := replica.SummarizeExtents(0, int(replica.GetExtentCount()))
	if err != nil {
		return false, err
	}
	written := slices.DeleteFunc(summary.Extents, func(extent replicastore.ExtentSummary) bool { return !bound.IsBefore(extent.Stamp) })
	for _, extent := range written[:min(len(written), maxComparedExtentCount)] {
		storedBlocks, err := reader.WithSize(replica.GetSizeBytes()).ReadExtents(ctx, extent.Extent, extent.Extent+1)
		if isObjectLost(err) {
			continue
		} else if err != nil {
			return false, err
		}
		localBlocks, _, err := replica.ReadBlocks(storedBlocks[0].Index, int64(len(storedBlocks)))
		if err != nil {
			return false, err
		}
		for position, local := range localBlocks {
			stored := storedBlocks[position]
			isComparable := local.IsIntact() && stored.IsIntact() && !reader.Manifest.Stamp.IsBefore(local.Stamp) && !local.Stamp.IsBefore(stored.Stamp)
			if isComparable && !bytes.Equal(bytes.TrimRight(local.Data, "\x00"), bytes.TrimRight(stored.Data, "\x00")) { // A block of zeros may have no data.
				return false, nil
			}
		}
	}
	return true, nil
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
