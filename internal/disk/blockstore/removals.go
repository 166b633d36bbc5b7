package blockstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// This file has the removals from a replica set that the controller does not make: by the writer, by
// a failing replica, and for an urgent copy. diskrecord.Apply keeps two copies whatever their order.

// removeFailedReplicas commits the writer's removal of as many failed hosts as the record permits,
// and returns the latest record seen. unusable lists those that need not leave two copies.
func (s *Store) removeFailedReplicas(ctx context.Context, disk ids.VMID, record diskrecord.Record,
	acknowledged diskrecord.Stamp, failed, unusable []ids.HostID,
) diskrecord.Record {
	buildCommand, hosts := diskrecord.DiscardReplicas, unusable
	if len(unusable) == 0 {
		buildCommand, hosts = diskrecord.RemoveReplicas, record.SelectRemovableHosts(failed)
	}
	if len(hosts) == 0 {
		return record
	}
	updated, err := s.proposeCommand(ctx, disk, buildCommand(record.GetVersion(), acknowledged, hosts...))
	if err == nil {
		s.config.Logger.Info("removed unresponsive disk replicas", "disk", disk, "hosts", hosts, "suspect", filterHosts(hosts, s.isSuspect))
	}
	if updated.SetVersion == 0 {
		return record
	}
	return updated
}

// notifyStorageFailure starts the withdrawalDelay at a failed write. A writer removes no replica if all have failed.
func (s *Store) notifyStorageFailure(disk ids.VMID) {
	if worker := s.getWorker(disk); worker != nil && !worker.isHandlingFailure.Load() {
		worker.wake.Notify()
	}
}

// handleStorageFailure withdraws the replica once the failure has lasted for withdrawalDelay. A disk
// without writes has no device that would notice it. It returns the delay until the next step.
func (w *replicaWorker) handleStorageFailure(ctx context.Context) time.Duration {
	w.store.admission.recordStorageFailure()
	if w.failureTime.IsZero() {
		w.failureTime = time.Now()
		w.isHandlingFailure.Store(true)
	}
	// The replica of a leaving host is being replaced already, and its successor needs every source.
	if time.Since(w.failureTime) >= withdrawalDelay && !w.store.isLeaving(w.store.host) {
		w.withdrawReplica(ctx, false)
	}
	return 10 * workerRetryInterval
}

// withdrawReplica removes the local replica from the record. A complete one needs two other trusted
// replicas, and a rebuilding one needs one.
func (w *replicaWorker) withdrawReplica(ctx context.Context, isDiverged bool) bool {
	s := w.store
	record, err := s.readRecord(ctx, w.disk)
	local, isMember := record.GetReplica(s.host)
	if err != nil || !isMember {
		return false
	}
	result := s.surveyReplicas(ctx, w.disk, record, diskrecord.Version{})
	if otherCount := len(subtractHosts(result.trusted, s.host)); otherCount == 0 || local.Complete && otherCount < diskrecord.MinCopyCount {
		return false
	}
	buildCommand := diskrecord.RemoveReplicas
	if isDiverged {
		buildCommand = diskrecord.DiscardReplicas
	}
	if _, err = s.proposeCommand(ctx, w.disk, buildCommand(record.GetVersion(), result.committed, s.host)); err == nil {
		s.config.Logger.Warn("withdrew unusable disk replica", "disk", w.disk)
	}
	return err == nil
}

// thirdCopy is a local replica of a disk that has two other full replicas on stable hosts.
type thirdCopy struct {
	disk      ids.VMID
	sizeBytes int64
	// cost is 0 for a removed replica, 1 for a rebuilding one and 2 for a complete one.
	cost int
}

// listThirdCopies returns the cheapest first, and the largest among equals.
func (s *Store) listThirdCopies() (copies []thirdCopy) {
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		if len(filterHosts(subtractHosts(record.ListFullHosts(), s.host), s.isStable)) < minStableReplicaCount {
			continue
		}
		switch local, isMember := record.GetReplica(s.host); {
		case local.Complete:
			copies = append(copies, thirdCopy{worker.disk, record.SizeBytes, 2})
		case isMember:
			copies = append(copies, thirdCopy{worker.disk, record.SizeBytes, 1})
		case slices.Contains(record.FormerHosts, s.host):
			copies = append(copies, thirdCopy{worker.disk, record.SizeBytes, 0})
		}
	}
	slices.SortFunc(copies, func(a, b thirdCopy) int { return cmp.Or(a.cost-b.cost, cmp.Compare(b.sizeBytes, a.sizeBytes)) })
	return copies
}

// sumAvailableBytes returns the free space after the deletion of copies.
func (s *Store) sumAvailableBytes(copies []thirdCopy) int64 {
	availableBytes := s.config.CapacityBytes - s.engine.GetUsedBytes()
	for _, candidate := range copies {
		availableBytes += candidate.sizeBytes
	}
	return availableBytes
}

// displaceThirdCopy deletes one third copy, provided that all of them together would make room for request.
func (s *Store) displaceThirdCopy(ctx context.Context, request prepareRequest) bool {
	copies := s.listThirdCopies()
	return s.sumAvailableBytes(copies) >= request.SizeBytes && slices.ContainsFunc(copies, func(candidate thirdCopy) bool {
		err := s.deleteThirdCopy(ctx, candidate.disk)
		if err == nil {
			s.config.Logger.Warn("displaced the third copy of a disk; add hosts", "disk", candidate.disk, "for_disk", request.Disk)
		}
		return err == nil
	})
}

func (s *Store) deleteThirdCopy(ctx context.Context, disk ids.VMID) error {
	replica, err := s.engine.GetReplica(disk)
	if err != nil {
		return err
	}
	status, err := replica.GetStatus()
	if err != nil {
		return err
	}
	record, err := s.readRecord(ctx, disk)
	if err != nil {
		return err
	}
	if record.HasReplica(s.host) {
		if len(s.listLastingCopies(ctx, disk, record)) < minStableReplicaCount {
			return diskrecord.ErrTooFewCopies
		}
		if _, err := s.proposeCommand(ctx, disk, diskrecord.RemoveReplicas(record.GetVersion(), diskrecord.Stamp{}, s.host)); err != nil {
			return err
		}
	}
	return s.deleteRedundantReplica(ctx, replica, status)
}
