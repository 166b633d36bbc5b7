package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/repair"
	"evac/internal/disk/replicastore"
)

const (
	// retryInterval is the delay after a failed step, and the time that an announced record has to arrive by itself.
	retryInterval = 400 * time.Millisecond
	// maxRetryInterval bounds the delay, which doubles with each failure.
	maxRetryInterval = 10 * time.Second
	// auditInterval is the period at which a copy is compared with its record without an event.
	auditInterval = 30 * time.Second
	// localAuditInterval replaces it for reads on a host that has a replica of the disk's group, because a read wakes an idle group.
	localAuditInterval = 5 * time.Minute
	// formerCopyInterval is the period at which a copy that may be listed again checks that.
	formerCopyInterval = 2 * time.Second
	// additionTimeout is the time for which a prepared replica waits to be added to the record.
	additionTimeout = 15 * time.Second
	// creationTimeout is the time for which an empty replica waits for its group to exist.
	creationTimeout = time.Minute
)

var errDeleting = errors.New("replica is being deleted")

// tracker follows the record of one disk. It outlasts a replay, which replaces the copy, and a deletion that a new copy follows at once.
type tracker struct {
	*replicaSet
	disk                             ids.VMID
	recordWake, fillWake, verifyWake workqueue.Signal
	filler                           *repair.Filler
	checkpoints                      *checkpointer.Disk
	startTime                        time.Time
	verification                     verification
	backing                          backing
	// isQuarantined is set while the copy has data and no record is known to list it.
	isQuarantined atomic.Bool
	// isUndeletable is set while only the failure of the storage keeps the copy from being deleted.
	isUndeletable atomic.Bool
	isFillBlocked atomic.Bool
	// branchLock is held while the copy enters a branch.
	branchLock *semaphore.Weighted
	// rescueLock is held while the copy receives a rescue. isRescuing is set while rescueCopy runs.
	rescueLock *semaphore.Weighted
	isRescuing atomic.Bool
	seal       atomic.Pointer[recoverySeal]
	// readTime is when the record was last read. Only followRecord uses it and hasAnnouncedFailure.
	readTime            time.Time
	hasAnnouncedFailure bool

	stateMu sync.Mutex
	// record is the latest committed record seen, or the zero record.
	record diskrecord.Record
	// namedVersion is the latest version of the record that a request has named, and namedTime is when.
	namedVersion diskrecord.Version
	namedTime    time.Time
	// prepareTime is when the replica was last prepared, or zero. The addition expects prepareVersion.
	prepareTime    time.Time
	prepareVersion diskrecord.Version
	isDeleting     bool
	// preparationCount counts the calls of prepareTracker whose copy may still be created.
	preparationCount atomic.Int32
}

// startTrackerLocked returns the tracker of disk, which it starts if there is none.
func (r *replicaSet) startTrackerLocked(disk ids.VMID) *tracker {
	t := r.trackers[disk]
	if t == nil {
		t = &tracker{
			replicaSet: r, disk: disk, startTime: time.Now(), namedTime: time.Now(), branchLock: semaphore.NewWeighted(1), rescueLock: semaphore.NewWeighted(1),
			recordWake: workqueue.NewSignal(), fillWake: workqueue.NewSignal(), verifyWake: workqueue.NewSignal(),
		}
		t.checkpoints = r.scheduler.NewDisk(disk, checkpointReplica{t})
		t.filler, r.trackers[disk] = r.receiver.NewFiller(disk, t.getRecord, t.checkpoints), t
		if r.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(r.ctx)
			r.goroutines.Go(func() { t.fillCopy(ctx) })
			r.goroutines.Go(func() { t.verifyCopy(ctx) })
			r.goroutines.Go(func() {
				defer cancel()
				t.followRecord(ctx)
			})
		}
	}
	return t
}

// prepareTracker precedes every creation of a copy. After a success the caller must call endPreparation. The tracker lasts until then,
// and for additionTimeout unless it deletes a copy.
func (r *replicaSet) prepareTracker(disk ids.VMID, version diskrecord.Version) (*tracker, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.startTrackerLocked(disk)
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	err := t.nameVersionLocked(version)
	if err == nil {
		t.prepareTime, t.prepareVersion = time.Now(), version
		t.preparationCount.Add(1)
	}
	return t, err
}

func (t *tracker) endPreparation() {
	t.preparationCount.Add(-1)
	t.recordWake.Notify()
}

// findCopy returns the copy of disk for a request whose sender has seen version of the record.
func (r *replicaSet) findCopy(disk ids.VMID, version diskrecord.Version) (*tracker, *replicastore.Copy, error) {
	t := r.getTracker(disk)
	if t == nil {
		return nil, nil, fmt.Errorf("disk %s: %w", disk, replicastore.ErrNotFound)
	}
	t.stateMu.Lock()
	err := t.nameVersionLocked(version)
	t.stateMu.Unlock()
	if err != nil {
		return nil, nil, err
	}
	local, err := r.engine.GetCopy(disk)
	return t, local, err
}

// nameVersionLocked keeps the copy from being deleted on a record before version. It requires stateMu.
func (t *tracker) nameVersionLocked(version diskrecord.Version) error {
	if t.isDeleting {
		return fmt.Errorf("disk %s: %w", t.disk, errDeleting)
	}
	if version.Compare(t.namedVersion) > 0 {
		if t.namedVersion.Compare(t.record.GetVersion()) <= 0 {
			t.namedTime = time.Now()
		}
		t.namedVersion = version
		t.recordWake.Notify()
	}
	return nil
}

func (t *tracker) observeRecord(record diskrecord.Record) {
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	previous := t.record
	if !record.IsLaterThan(previous) && (!record.Deleted || previous.Deleted) {
		return
	}
	// A fill that finds a lost object changes the record, and must not wake itself.
	if t.record = record; record.Deleted || record.GetVersion() != previous.GetVersion() || record.Checkpoints.Latest.Version != previous.Checkpoints.Latest.Version {
		t.recordWake.Notify()
		t.fillWake.Notify()
	}
}

func (t *tracker) getRecord() diskrecord.Record {
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	return t.record
}

// getListedCopy returns the copy and the latest known record, if that lists it and has its branch.
func (t *tracker) getListedCopy() (local *replicastore.Copy, status replicastore.CopyStatus, record diskrecord.Record, isListed bool) {
	local, err := t.engine.GetCopy(t.disk)
	if record = t.getRecord(); err != nil || record.Deleted || !record.HasReplica(t.host) || local.GetBranchID() != record.GetBranchID() {
		return nil, status, record, false
	}
	status, err = local.GetStatus()
	return local, status, record, err == nil
}

// getTimeSincePrepare is very long if the replica has not been prepared since the start of the server.
func (t *tracker) getTimeSincePrepare() time.Duration {
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	return time.Since(t.prepareTime)
}

// followRecord runs until the host has no copy of the disk.
func (t *tracker) followRecord(ctx context.Context) {
	for failureDelay := retryInterval; !t.removeIfUnused(); {
		delay, err := t.reconcileCopy(ctx)
		if err == nil {
			failureDelay = retryInterval
		} else {
			t.storageBackoff.observeError(err)
			t.config.Node.Logger.Debug("disk replica does not follow its record yet", "disk", t.disk, "error", err)
			delay, failureDelay = failureDelay, min(2*failureDelay, maxRetryInterval)
		}
		if !t.recordWake.Wait(ctx, delay) {
			return
		}
	}
}

// removeIfUnused is atomic with prepareTracker.
func (t *tracker) removeIfUnused() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	isPreparing := t.preparationCount.Load() > 0 // It precedes the lookup, because a preparation can end in between.
	_, err := t.engine.GetReplica(t.disk)
	isUnused := !isPreparing && errors.Is(err, replicastore.ErrNotFound) && t.getTimeSincePrepare() > additionTimeout
	if isUnused {
		delete(t.trackers, t.disk)
	}
	return isUnused
}

// reconcileCopy performs one step, and returns the delay until the next.
func (t *tracker) reconcileCopy(ctx context.Context) (time.Duration, error) {
	local, err := t.engine.GetCopy(t.disk)
	if err == nil {
		_, err = local.GetStatus()
	}
	if errors.Is(err, replicastore.ErrStorageFailed) {
		t.isUndeletable.Store(t.isFailedCopyUnneeded(ctx))
	}
	if err != nil {
		return 0, err
	}
	stored, _, hasGroup := diskrecord.Type.GetLocal(t.config.Node.Groups, t.disk)
	t.observeRecord(stored)
	var applyErr error
	if record := t.getRecord(); record.HasReplica(t.host) && !record.Deleted {
		if !t.tryGrowth(local, record.SizeBytes) {
			record.SizeBytes = local.GetSizeBytes()
		}
		applyErr = local.ApplyRecord(ctx, record)
		t.announceWriteFailure(ctx, record)
		t.fillWake.Notify() // A replay may have replaced the copy.
	}
	if readDelay := t.computeReadDelay(hasGroup); readDelay > 0 && !errors.Is(applyErr, replicastore.ErrOtherBranch) {
		return min(readDelay, workqueue.AlignDelay(auditInterval)), applyErr
	}
	record, err := t.readRecordInSlot(ctx, errors.Is(applyErr, replicastore.ErrOtherBranch))
	if errors.Is(err, errReadSuperseded) {
		return retryInterval, applyErr
	} else if err != nil {
		return retryInterval, t.collectWithoutRecord(ctx, local, err)
	}
	t.readTime = time.Now()
	if err := t.followBranch(ctx, local, record); err != nil {
		return 0, err
	} else if t.mayReturn(record) {
		return formerCopyInterval, t.collectUnlistedCopy(ctx, local, record)
	} else if !record.HasReplica(t.host) {
		if err = t.collectUnlistedCopy(ctx, local, record); errors.Is(err, errRetained) {
			return formerCopyInterval, nil
		}
		return max(additionTimeout-t.getTimeSincePrepare(), retryInterval), err
	}
	t.isQuarantined.Store(false)
	t.isUndeletable.Store(false)
	return retryInterval, applyErr
}

// announceWriteFailure changes the version of record once per failure of the storage. The leader of an idle disk polls only after a change.
func (t *tracker) announceWriteFailure(ctx context.Context, record diskrecord.Record) {
	if t.engine.GetWriteError() == nil {
		t.hasAnnouncedFailure = false
	} else if !t.hasAnnouncedFailure {
		_, err := t.config.Node.ProposeCommand(ctx, t.disk, diskrecord.OrderReplicas(record.GetVersion(), record.ListHosts()))
		t.hasAnnouncedFailure = err == nil
	}
}

// computeReadDelay returns the time until the record must be read. It usually arrives by itself, from the local replica of
// the group or from its leader.
func (t *tracker) computeReadDelay(hasGroup bool) time.Duration {
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	switch version := t.record.GetVersion(); {
	case version == (diskrecord.Version{}), version.Compare(t.namedVersion) < 0:
		return retryInterval - time.Since(t.namedTime)
	case t.record.Deleted, !t.record.HasReplica(t.host), t.isQuarantined.Load(), t.isUndeletable.Load():
		return 0
	case t.readTime.IsZero() && t.prepareTime.IsZero():
		return 0 // The local replica of the group may have missed its own removal.
	case hasGroup:
		return localAuditInterval - min(time.Since(t.readTime), time.Since(t.prepareTime))
	}
	return auditInterval - min(time.Since(t.readTime), time.Since(t.prepareTime))
}
