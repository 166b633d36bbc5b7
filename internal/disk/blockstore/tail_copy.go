package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A rebuilding replica that has joined too late for a merge copies the earlier batches from another member. The
// disk then no longer depends on that member. See journal/disks/tail-copy.md.

// tailMethod returns the status of a rebuilding replica that has every acknowledged batch after its gap.
var tailMethod = transport.Method[ids.VMID, replicastore.Status]{Name: "disk.v3.tail", Class: linksched.ClassControl}

func (s *Store) handleTail(ctx context.Context, _ ids.HostID, disk ids.VMID) (replicastore.Status, error) {
	record, err := s.readRecord(ctx, disk)
	if err != nil {
		return replicastore.Status{}, err
	}
	status, err := s.handleSeal(ctx, s.host, sealRequest{Disk: disk, Version: record.GetVersion()})
	if err != nil {
		return status, err
	}
	if worker := s.getWorker(disk); worker == nil || !worker.getTail(record, status).isCurrent() {
		return status, fmt.Errorf("replica of disk %s at %s has no tail that is known to be current: %w", disk, status.Progress, replicastore.ErrIncomplete)
	}
	return status, nil
}

// fetchTails returns the results of tailMethod from the rebuilding replicas other than that on target.
func (s *Store) fetchTails(ctx context.Context, disk ids.VMID, record diskrecord.Record, target ids.HostID) map[ids.HostID]replicastore.Status {
	hosts := subtractHosts(record.ListHosts(), append(record.ListCompleteHosts(), target)...)
	return fetchResponses(ctx, s, tailMethod, slices.DeleteFunc(hosts, s.isSuspect), disk)
}

// canCompleteWithTail reports whether the former copy on host lacks only batches that a rebuilding replica can supply.
func (s *Store) canCompleteWithTail(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) bool {
	status := s.fetchStatuses(ctx, disk, []ids.HostID{host})[host]
	for _, tail := range s.fetchTails(ctx, disk, record, host) {
		if hasWholeProgress(status) && !status.GetWholeProgress().IsBefore(tail.Base) {
			return true
		}
	}
	return false
}

// copyTail takes the tail of any other rebuilding replica that can supply one. The next attempt can then merge.
func (a *rebuildAttempt) copyTail(ctx context.Context) {
	w, s := a.worker, a.worker.store
	ctx, stopMonitor := w.cancelOnPlanChange(ctx, func(current rebuildPlan) bool {
		return current.joinVersion != a.plan.joinVersion || a.plan.needsMerge && !current.needsMerge
	})
	tails := s.fetchTails(ctx, w.disk, a.record, s.host)
	hasCopied := slices.ContainsFunc(s.orderSources(slices.Collect(maps.Keys(tails))), func(host ids.HostID) bool {
		err := a.copyTailFrom(ctx, host, tails[host])
		if err != nil {
			s.config.Logger.Debug("copy of a disk's tail ended", "disk", w.disk, "source", host, "error", err)
		}
		return err == nil
	})
	if stopMonitor(); hasCopied {
		s.config.Logger.Info("copied the later batches of a disk for a merge", "disk", w.disk)
		w.wake.Notify()
	}
}

func (a *rebuildAttempt) copyTailFrom(ctx context.Context, host ids.HostID, tail replicastore.Status) error {
	s, disk := a.worker.store, a.worker.disk
	local, err := a.joinTail(ctx, host, tail)
	if err != nil {
		return err
	}
	// A local block of that period which the source lacks is from a discarded batch.
	byteCounts, isCopied := make(map[int64]int64), make(map[int64]bool)
	for summarized, generation := range map[ids.HostID]uint64{host: tail.Generation, s.host: local.Generation} {
		for summary, err := range s.fetchSummaries(ctx, summarized, disk, 0, a.replica.GetExtentCount(), diskrecord.Stamp{}) {
			if err := errors.Join(err, summary.Status.ValidateGeneration(generation)); err != nil {
				return err
			}
			changed := slices.DeleteFunc(summary.Extents, func(listed replicastore.ExtentSummary) bool { return listed.Stamp.IsBefore(tail.First) })
			for _, listed := range changed {
				byteCounts[listed.Extent] = max(byteCounts[listed.Extent], int64(listed.DataBlockCount)*blockSize, blockSize)
			}
			if summarized == host {
				discarded, err := a.replica.CopyTailDiscards(ctx, local.Generation, changed)
				if err != nil {
					return err
				}
				maps.Copy(isCopied, discarded)
			}
		}
	}
	maps.DeleteFunc(byteCounts, func(extent, _ int64) bool { return isCopied[extent] })
	var pending []replicastore.PendingExtent
	for _, extent := range slices.Sorted(maps.Keys(byteCounts)) {
		pending = append(pending, replicastore.PendingExtent{Extent: extent, ByteCount: byteCounts[extent]})
	}
	a.worker.remainingBytes.Store(sumPendingBytes(pending))
	a.worker.isCopyingTail.Store(true)
	defer a.worker.isCopyingTail.Store(false)
	copier := &extentCopy{
		worker: a.worker, replica: a.replica, sources: []copySource{{host, tail.Generation}}, generation: local.Generation, rank: tailRank,
		checkpoint: tail.Base, firstStamp: tail.First, progressLimits: map[ids.HostID]diskrecord.Stamp{host: tail.Progress},
	}
	if err := copier.copyExtents(ctx, pending); err != nil {
		return err
	}
	a.copyUndoValues(ctx, copySource{host, tail.Generation}, local.Generation, tail.First)
	return a.replica.AdoptGap(ctx, local.Generation, tail.State)
}

// joinTail brings the local replica to the last batch of tail, which is the result of tailMethod on host. It
// returns the local status, whose gap ends later than that of tail and no later than its progress.
func (a *rebuildAttempt) joinTail(ctx context.Context, host ids.HostID, tail replicastore.Status) (replicastore.Status, error) {
	local, err := a.replica.GetStatus()
	if err != nil {
		return local, err
	}
	batch, current, err := a.worker.store.fetchChanges(ctx, host, changesRequest{Disk: a.worker.disk, After: local.Progress})
	if err := errors.Join(err, current.ValidateGeneration(tail.Generation)); err != nil {
		return local, err
	}
	// A second gap would discard the batches that the local replica has received, unless the tail has them too.
	isSuperseded := local.Progress.IsBefore(tail.Acknowledged) && !local.Base.IsBefore(tail.Base)
	if (local.First.IsZero() || isSuperseded || batch.Continues(local.Progress)) && !batch.SpreadsCorruption(local.Progress) {
		if err := a.replica.CatchUp(ctx, batch); err != nil {
			return local, err
		}
	}
	if local, err = a.replica.GetStatus(); err != nil {
		return local, err
	}
	if !local.HasAncestor(tail.Progress) || !tail.Base.IsBefore(local.Base) || tail.Progress.IsBefore(local.Base) {
		return local, fmt.Errorf("the batches from %s to %s do not extend those from %s to %s", tail.Base, tail.Progress, local.Base, local.Progress)
	}
	a.worker.recordCurrentTail(ctx, a.replica, a.record)
	return local, nil
}
