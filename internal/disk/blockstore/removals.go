package blockstore

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// This file has the removals from a replica set that the controller does not make: by the writer, and by
// a failing replica. diskrecord.Apply keeps two copies whatever their order.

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
