package blockstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Every deletion of a replica's files is in this file, and passes its evidence to Config.Removals.

// collectionInterval is the period at which a replica that the record does not name looks for evidence.
const collectionInterval = 10 * time.Second

var (
	deleteMethod        = transport.Method[deleteRequest, struct{}]{Name: "disk.v2.delete", Class: linksched.ClassControl}
	leaderVersionMethod = transport.Method[ids.VMID, uint64]{Name: "disk.v2.leader_version", Class: linksched.ClassControl}
)

// deleteRequest reports that the deletion of Disk is committed, unless OnlyIfUnused is set.
type deleteRequest struct {
	Disk ids.VMID `cbor:"1,keyasint,omitempty"`
	// OnlyIfUnused keeps a replica that has been fenced or written.
	OnlyIfUnused bool `cbor:"2,keyasint,omitempty"`
}

// isWholeCopy reports whether a replica holds a written disk as of some batch.
func isWholeCopy(status replicastore.Status) bool {
	return !status.Rebuilding && isWritten(status)
}

// isWritten is false for a replica that has nothing but the origin of a clone.
func isWritten(status replicastore.Status) bool {
	return diskrecord.OriginStamp.IsBefore(status.Progress)
}

func newDeletion(disk ids.VMID) removal.Deletion {
	return removal.Deletion{Group: disk.GetGroup(ids.KindDisk)}
}

// deleteFiles deletes replica if getEvidence, which sees the status after all earlier changes, justifies it.
func (s *Store) deleteFiles(ctx context.Context, replica *replicastore.Replica,
	getEvidence func(replicastore.Status) (removal.Evidence, error),
) error {
	disk := replica.GetDisk()
	subject, worker := removal.NewDiskSubject(disk, s.host), s.getWorker(disk)
	if worker != nil && worker.isQuarantined.Load() {
		subject = removal.NewQuarantinedSubject(disk, s.host)
	}
	err := replica.Delete(ctx, func(status replicastore.Status) (removal.Permit, error) {
		evidence, err := getEvidence(status)
		if err != nil {
			return removal.Permit{}, err
		}
		return s.config.Removals.Authorize(subject, evidence)
	})
	if worker != nil && err == nil {
		s.announcedDisks.RemoveDisk(disk)
		worker.wake.Notify()
	}
	return err
}

// deleteUnlessPrepared deletes replica unless it has been prepared since status was read. Nil
// evidence deletes only a replica that was never written.
func (s *Store) deleteUnlessPrepared(ctx context.Context, replica *replicastore.Replica, status replicastore.Status, evidence removal.Evidence) error {
	return s.deleteFiles(ctx, replica, func(current replicastore.Status) (removal.Evidence, error) {
		// A rebuild appends the last batch of its source before it copies a block.
		unwritten := removal.NeverWritten{Disk: replica.GetDisk(), HasProgress: isWritten(current)}
		return cmp.Or[removal.Evidence](evidence, unwritten), current.ValidateGeneration(status.Generation)
	})
}

func (w *replicaWorker) deleteReplica(ctx context.Context, replica *replicastore.Replica, status replicastore.Status, evidence removal.Evidence) time.Duration {
	if err := w.store.deleteUnlessPrepared(ctx, replica, status, evidence); err != nil {
		w.store.config.Logger.Debug("disk replica was not deleted", "disk", w.disk, "error", err)
	}
	return workerRetryInterval
}

func (s *Store) handleDelete(ctx context.Context, _ ids.HostID, request deleteRequest) (struct{}, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err == nil {
		err = s.deleteFiles(ctx, replica, func(status replicastore.Status) (removal.Evidence, error) {
			if request.OnlyIfUnused {
				return removal.NeverWritten{Disk: request.Disk, HasProgress: isWritten(status)}, validateUnused(status)
			}
			return newDeletion(request.Disk), nil
		})
	}
	if errors.Is(err, replicastore.ErrNotFound) {
		err = nil
	}
	return struct{}{}, err
}

// listLastingCopies is listVerifiedCopies for the stable hosts, of which record must have two.
func (s *Store) listLastingCopies(ctx context.Context, disk ids.VMID, record diskrecord.Record) []ids.HostID {
	if !s.hasTwoLastingCopies(record) {
		return nil
	}
	return s.listVerifiedCopies(ctx, disk, record, s.isStable)
}

// listVerifiedCopies returns the other hosts that satisfy isIncluded and confirm a complete and current replica, which
// lacks no block of which the local one has a value. A forked copy has none.
func (s *Store) listVerifiedCopies(ctx context.Context, disk ids.VMID, record diskrecord.Record, isIncluded func(ids.HostID) bool) []ids.HostID {
	if !record.HasReplica(s.host) && s.validateNotForked(ctx, disk, record, s.host) != nil {
		return nil
	}
	result := s.surveyReplicas(ctx, disk, record, diskrecord.Version{})
	hosts := filterHosts(subtractHosts(result.listWritableHosts(), s.host), func(host ids.HostID) bool {
		if !isIncluded(host) || result.statuses[host].DamagedExtentCount == 0 {
			return isIncluded(host)
		}
		isNeeded, err := s.offerRepair(ctx, disk, s.host, host)
		return err == nil && !isNeeded
	})
	// A writer's removal does not wait for a full successor.
	if replica, err := s.engine.GetReplica(disk); err == nil {
		if result.statuses[s.host], _ = replica.GetStatus(); s.mustAwaitFullCopy(s.host, result.statuses, hosts) {
			return nil
		}
	}
	return hosts
}

// isUndeletableReplica reports whether only its failed storage keeps a leaving host from deleting the replica of disk.
func (s *Store) isUndeletableReplica(ctx context.Context, disk ids.VMID) bool {
	if s.engine.GetWriteError() == nil || !s.isLeaving(s.host) {
		return false
	}
	record, err := s.readRecord(ctx, disk)
	return errors.Is(err, multiraft.ErrGroupNotFound) ||
		err == nil && (record.Deleted || !record.HasReplica(s.host) && len(s.listLastingCopies(ctx, disk, record)) >= minStableReplicaCount)
}

// confirmRedundancy takes the result of a linearizable read.
func (s *Store) confirmRedundancy(ctx context.Context, disk ids.VMID, record diskrecord.Record) removal.Redundancy {
	return removal.Redundancy{
		Disk: disk, SetVersion: record.SetVersion, RecordedHosts: record.ListHosts(), VerifiedHosts: s.listLastingCopies(ctx, disk, record),
	}
}

func (s *Store) runOrphanCollection() {
	for workqueue.Sleep(s.ctx, workqueue.AlignDelay(collectionInterval)) == nil {
		for _, orphan := range s.engine.ListOrphans() {
			if orphan.Disk == 0 {
				continue // No evidence can name it.
			}
			if err := s.collectOrphan(s.ctx, orphan); err != nil {
				s.config.Logger.Debug("keeping replica files that the manifest does not name", "files", orphan.Names, "error", err)
			}
		}
	}
}

// collectOrphan removes files that no manifest names once their disk is deleted or at full strength.
func (s *Store) collectOrphan(ctx context.Context, orphan replicastore.Orphan) error {
	var evidence removal.Evidence
	switch record, err := s.readRecord(ctx, orphan.Disk); {
	case errors.Is(err, multiraft.ErrGroupNotFound), err == nil && record.Deleted:
		evidence = newDeletion(orphan.Disk)
	case err != nil:
		return err
	default:
		s.engine.SetOrphanDiskSize(orphan.Disk, record.SizeBytes)
		redundancy := removal.Redundancy{Disk: orphan.Disk, SetVersion: record.SetVersion, RecordedHosts: record.ListHosts()}
		result := s.surveyReplicas(ctx, orphan.Disk, record, diskrecord.Version{})
		redundancy.VerifiedHosts = filterHosts(result.listWritableHosts(), func(host ids.HostID) bool {
			return result.statuses[host].DamagedExtentCount+result.statuses[host].AbsentExtentCount == 0
		})
		evidence = redundancy
	}
	permit, err := s.config.Removals.Authorize(removal.NewQuarantinedSubject(orphan.Disk, s.host), evidence)
	if err != nil {
		return err
	}
	return s.engine.RemoveOrphan(orphan, permit)
}

// deleteRedundantReplica deletes a replica that has left the set, if enough others are confirmed.
func (s *Store) deleteRedundantReplica(ctx context.Context, replica *replicastore.Replica, status replicastore.Status) error {
	record, err := s.readRecord(ctx, replica.GetDisk())
	if err != nil {
		return err
	}
	return s.deleteUnlessPrepared(ctx, replica, status, s.confirmRedundancy(ctx, replica.GetDisk(), record))
}

// collectUnrecordedReplica handles a replica that record, the result of a linearizable read, does not name.
func (w *replicaWorker) collectUnrecordedReplica(ctx context.Context, replica *replicastore.Replica,
	status replicastore.Status, record diskrecord.Record,
) time.Duration {
	s := w.store
	if w.recordFork(ctx, record) {
		return collectionInterval
	}
	if record.Lost && isProvablyCurrent(record, status) {
		_ = s.adoptReplica(ctx, w.disk, record, s.host, status) // The next step repeats it.
		return workerRetryInterval
	}
	retryDelay := 2 * workerRetryInterval
	if w.isPreparedWhileLeaving.Load() && w.getRemainingTime(additionTimeout) > 0 {
		return retryDelay
	}
	if !s.isLeaving(s.host) || s.isReturning.Load() {
		retryDelay = collectionInterval
		if slices.Contains(record.FormerHosts, s.host) {
			return retryDelay
		}
		if remaining := w.getRemainingTime(additionTimeout); remaining > 0 {
			return remaining
		}
	}
	var evidence removal.Evidence
	if !status.Progress.IsZero() {
		evidence = s.confirmRedundancy(ctx, w.disk, record)
	}
	w.deleteReplica(ctx, replica, status, evidence)
	return retryDelay
}

func (w *replicaWorker) handleReadError(ctx context.Context, replica *replicastore.Replica, status replicastore.Status, err error) time.Duration {
	isUnknown := errors.Is(err, multiraft.ErrGroupUnknown)
	// A replica that was prepared but never added has no group that would keep its hints current.
	isUnused := isUnknown || status.Rebuilding && !w.getRecord().HasReplica(w.store.host)
	switch {
	case errors.Is(err, multiraft.ErrGroupNotFound):
		return w.deleteReplica(ctx, replica, status, newDeletion(w.disk))
	case isUnused && !isWritten(status) && w.getRemainingTime(creationTimeout) <= 0:
		return w.deleteReplica(ctx, replica, status, nil)
	case isUnknown:
		w.setQuarantined(isWholeCopy(status))
	}
	w.failedReadCount = min(w.failedReadCount+1, 6)
	return workerRetryInterval << (w.failedReadCount - 1)
}

func (w *replicaWorker) setQuarantined(isQuarantined bool) {
	if wasQuarantined := w.isQuarantined.Swap(isQuarantined); isQuarantined && !wasQuarantined {
		w.store.config.Logger.Info("no record names a disk replica; it is quarantined until its disk is at full strength or gone", "disk", w.disk)
	}
}

func (s *Store) listQuarantinedDisks() []ids.VMID {
	disks := s.engine.ListUnservedDisks()
	for _, worker := range s.listWorkers() {
		if worker.isQuarantined.Load() {
			disks = append(disks, worker.disk)
		}
	}
	slices.Sort(disks)
	return disks
}

// isGroupReplicaOutdated asks the leader once per auditInterval, without waking the group. An idle
// group replica that missed its own removal would otherwise keep the disk replica forever.
func (w *replicaWorker) isGroupReplicaOutdated(ctx context.Context, info multiraft.GroupInfo) bool {
	if info.IsLeader || time.Since(w.auditTime) < auditInterval-time.Second {
		return false
	}
	w.auditTime = time.Now()
	if info.Leader == 0 {
		return true
	}
	setVersion, err := callHost(ctx, w.store, leaderVersionMethod, info.Leader, w.disk)
	return err != nil || setVersion != w.getRecord().SetVersion
}

// handleLeaderVersion returns zero unless the local host leads the group of disk.
func (s *Store) handleLeaderVersion(_ context.Context, _ ids.HostID, disk ids.VMID) (uint64, error) {
	if record, info, _ := diskrecord.Type.GetLocal(s.config.Groups, disk); info.IsLeader {
		return record.SetVersion, nil
	}
	return 0, nil
}
