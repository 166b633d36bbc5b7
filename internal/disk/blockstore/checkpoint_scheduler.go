package blockstore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// This file starts the uploads and the fetches of a host. See journal/backups/checkpoints.md.

const (
	checkpointPollInterval = time.Second
	// defaultCheckpointInterval bounds how long a write stays out of the object store.
	defaultCheckpointInterval = time.Minute
	// The tails of a host's replicas together take tailLinkTime of its link. Each has a share within these bounds.
	tailLinkTime      = 2 * time.Second
	minTailShareBytes = 64 << 10
	maxTailShareBytes = 64 << 20
	// A tail of urgentTailFactor shares is over its budget.
	urgentTailFactor = 4
	// The limits bound the memory of the objects in flight.
	maxUploadCount = 3
	maxFillCount   = 2
	// A failed upload or fetch is repeated at intervals that double between these bounds.
	minObjectBackoff = time.Second
	maxObjectBackoff = 15 * time.Second
)

// Among repairs, uploads follow second copies, and fetches are last.
var uploadOrder, fetchOrder = copyrank.Third.GetOrder(), copyrank.Standby.GetOrder()

// checkpointScheduler is the state that the checkpoints of a host's replicas share.
type checkpointScheduler struct {
	wake                               workqueue.Signal
	uploadCount, fillCount, scrubCount atomic.Int32
	// isMigrating reports that guest memory has lately left or reached the host.
	isMigrating                    atomic.Bool
	committedCount, tailShareBytes atomic.Int64
	// verificationLock is held by readObjects. It bounds the memory of all disks together. Progress counts per whole
	// object, so the reads of many disks on a slow link would otherwise all be incomplete at the timeout of a recovery.
	verificationLock chan struct{}
	// verificationSlots bounds the calls of handleVerifyObject.
	verificationSlots *semaphore.Weighted
}

// localMember is a replica that its record names.
type localMember struct {
	worker  *replicaWorker
	replica *replicastore.Replica
	record  diskrecord.Record
	member  diskrecord.Replica
	status  replicastore.Status
}

// getObjectStore returns nil if the cluster has none, or the host does not know it yet.
func (s *Store) getObjectStore() *objectstore.Store {
	if s.config.GetObjectStore == nil {
		return nil
	}
	return s.config.GetObjectStore()
}

// HasObjectStore reports whether this host knows that the cluster has an object store.
func (s *Store) HasObjectStore() bool { return s.getObjectStore() != nil }

func (s *Store) listLocalMembers() (members []localMember) {
	for _, worker := range s.listWorkers() {
		local := localMember{worker: worker, record: worker.getRecord()}
		member, isMember := local.record.GetReplica(s.host)
		replica, err := s.engine.GetReplica(worker.disk)
		if err == nil && isMember && !local.record.Deleted {
			local.replica, local.member = replica, member
			if local.status, err = replica.GetStatus(); err == nil {
				members = append(members, local)
			}
		}
	}
	return members
}

func (s *Store) runCheckpointScheduler() {
	c, link := &s.checkpoints, s.config.Transport.GetScheduler()
	migratedBytes, migrationTime := int64(0), time.Time{}
	for c.wake.Wait(s.ctx, workqueue.AlignDelay(checkpointPollInterval)) {
		if byteCount := link.GetSentBytes(linksched.ClassMigration) + link.GetReceivedBytes(linksched.ClassMigration); byteCount > migratedBytes {
			migratedBytes, migrationTime = byteCount, time.Now()
		}
		c.isMigrating.Store(time.Since(migrationTime) < 2*checkpointPollInterval)
		members := s.listLocalMembers()
		replicaCount := int64(max(len(members), 1))
		c.tailShareBytes.Store(max(computeLinkBytes(s.getLinkRate(), tailLinkTime, replicaCount*maxTailShareBytes)/replicaCount, minTailShareBytes))
		for _, local := range members {
			if b := &local.worker.backing; b.needsConfirmation.Swap(false) {
				s.startObjectTask(&b.confirmation, nil, local.worker.confirmBacking)
			}
		}
		members = slices.DeleteFunc(members, func(local localMember) bool {
			return !local.member.Complete || local.status.Rebuilding || !s.mayUseObjectStore(local.record)
		})
		if s.HasObjectStore() {
			s.startUploads(members)
			s.startVerifications(members)
			if !s.isLeaving(s.host) {
				s.startObjectScrubs(members)
			}
		}
		s.startFills(members) // A recovery may have lost the store's setting. Other replicas then supply the blocks.
	}
}

// getCheckpointRank returns the rank that a current checkpoint has among the copies of a disk: the second beside one complete
// replica on a stable host, and the first if no such host has even begun a rebuild.
func (s *Store) getCheckpointRank(record diskrecord.Record) copyrank.Rank {
	hasHadSecondReplica := len(record.Replicas) > 1 || record.RemovalVersion > 0 // A cluster of one host would upload without pause.
	if hasHadSecondReplica && len(filterHosts(record.ListCompleteHosts(), s.isStable)) == 1 {
		return copyrank.Second
	}
	if len(filterHosts(record.ListHosts(), s.isStable)) == 0 {
		return copyrank.First
	}
	return copyrank.Third
}

// mayUseObjectStore reports whether the local replica uploads and fetches. A leaving host spends its link on its guests and on
// the copies that replace it, unless the disk has no staying host.
func (s *Store) mayUseObjectStore(record diskrecord.Record) bool {
	return !s.isLeaving(s.host) || s.getCheckpointRank(record) == copyrank.First
}

// startUploads serves the checkpoints by rank, and then the oldest first.
func (s *Store) startUploads(members []localMember) {
	ranks := map[*replicaWorker]copyrank.Rank{}
	for _, local := range members {
		ranks[local.worker] = s.getCheckpointRank(local.record)
	}
	slices.SortFunc(members, func(a, b localMember) int {
		return cmp.Or(cmp.Compare(ranks[a.worker], ranks[b.worker]), a.record.Checkpoints.Latest.Time.Compare(b.record.Checkpoints.Latest.Time))
	})
	for _, local := range members {
		if u := &local.worker.uploader; s.checkpoints.uploadCount.Load() < maxUploadCount && u.task.isReady() && s.isUploadDue(local) {
			s.startObjectTask(&u.task, &s.checkpoints.uploadCount, local.worker.maintainCheckpoints)
		}
	}
}

// startFills serves the disks with the fewest lasting full replicas first, and ends one fill before the next.
func (s *Store) startFills(members []localMember) {
	slices.SortFunc(members, func(a, b localMember) int {
		return cmp.Or(cmp.Compare(len(filterHosts(a.record.ListFullHosts(), s.isStable)), len(filterHosts(b.record.ListFullHosts(), s.isStable))),
			cmp.Compare(a.status.AbsentExtentCount, b.status.AbsentExtentCount))
	})
	for _, local := range members {
		if (local.member.IsBacked() || local.status.AbsentExtentCount > 0) && !local.status.IsReadOnly && s.checkpoints.fillCount.Load() < maxFillCount {
			s.startObjectTask(&local.worker.backing.fill, &s.checkpoints.fillCount, local.worker.fillReplica)
		}
	}
}

// objectTask is an activity of one replica that runs at most once at a time. The zero value is ready.
type objectTask struct {
	isRunning atomic.Bool
	// backoff is guarded by isRunning.
	backoff backoff
	// failure is nil unless the last run has failed.
	failure atomic.Pointer[taskFailure]
}

type taskFailure struct {
	err error
	// since is the end of the first of the consecutive runs that have failed.
	since time.Time
}

// getTaskFailure also counts the failed requests of a run that has not ended, which takes long if the store is silent.
func (s *Store) getTaskFailure(task *objectTask) *taskFailure {
	failure := task.failure.Load()
	if store := s.getObjectStore(); store != nil && (failure != nil || task.isRunning.Load()) {
		if statistics := store.GetStatistics(); statistics.LastError != nil && (failure == nil || statistics.FailingSince.Before(failure.since)) {
			return &taskFailure{statistics.LastError, statistics.FailingSince}
		}
	}
	return failure
}

// isReady is called only by the scheduler.
func (t *objectTask) isReady() bool { return !t.isRunning.Load() && !t.backoff.isActive() }

// startObjectTask does nothing unless task is ready. runningCount, if set, counts the run.
func (s *Store) startObjectTask(task *objectTask, runningCount *atomic.Int32, run func(context.Context) error) {
	if !task.isReady() {
		return
	}
	runningCount = cmp.Or(runningCount, new(atomic.Int32))
	task.isRunning.Store(true)
	runningCount.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutineLocked(func() {
		start, err := time.Now(), run(s.ctx)
		if err == nil {
			task.backoff = backoff{until: start.Add(checkpointPollInterval / 2)}
			task.failure.Store(nil)
		} else {
			task.backoff = task.backoff.extend(minObjectBackoff, maxObjectBackoff)
			task.failure.Store(&taskFailure{err, cmp.Or(task.failure.Load(), &taskFailure{since: time.Now()}).since})
			s.config.Logger.Debug("object store task failed", "error", err)
		}
		task.isRunning.Store(false)
		runningCount.Add(-1)
		s.checkpoints.wake.Notify()
	})
}

// CheckpointUsage describes the part that a host has in checkpoints.
type CheckpointUsage struct {
	// CommittedCount counts the checkpoints that the host has uploaded.
	CommittedCount int64 `cbor:"1,keyasint,omitempty"`
	// TailBytes estimates what its complete replicas have beyond their checkpoints.
	TailBytes int64 `cbor:"2,keyasint,omitempty"`
	// AbsentBytes is the size of the extents that its backed replicas have yet to fetch.
	BackedReplicaCount int   `cbor:"3,keyasint,omitempty"`
	AbsentBytes        int64 `cbor:"4,keyasint,omitempty"`
	// FailingDisks have uploads or fetches that fail. Failure has lasted longest, for FailureDuration.
	FailingDisks    []ids.VMID    `cbor:"5,keyasint,omitempty"`
	FailureDuration time.Duration `cbor:"6,keyasint,omitempty"`
	Failure         string        `cbor:"7,keyasint,omitempty"`
	// LaggingDisks have tails that could not leave within a notice to all holders, as during a large import.
	LaggingDisks []ids.VMID `cbor:"8,keyasint,omitempty"`
}

// GetCheckpointUsage returns the zero value in a cluster that has never had an object store.
func (s *Store) GetCheckpointUsage() (usage CheckpointUsage) {
	usage.CommittedCount = s.checkpoints.committedCount.Load()
	var tails []diskrisk.Disk
	for _, local := range s.listLocalMembers() {
		if !local.member.Complete {
			continue
		}
		failure, latest := s.getTaskFailure(&local.worker.uploader.task), local.record.Checkpoints.Latest
		if s.HasObjectStore() {
			tailBytes := local.replica.EstimateTailBytes(getTailStart(local.record))
			tails = append(tails, diskrisk.Disk{ID: local.worker.disk, Hosts: local.record.ListCompleteHosts(), Bytes: tailBytes})
			usage.TailBytes += tailBytes
		} else if latest.Version > 0 {
			failure = &taskFailure{fmt.Errorf("%w; set it again with its data key", ErrNoObjectStore), local.worker.getPreparationTime()}
		}
		if local.member.IsBacked() {
			usage.BackedReplicaCount, usage.AbsentBytes = usage.BackedReplicaCount+1, usage.AbsentBytes+local.status.AbsentExtentCount*extentBytes
			failure = cmp.Or(failure, s.getTaskFailure(&local.worker.backing.fill))
		}
		// A reconstructed record lists a backed replica as full, whose upload then fails only because its fill does.
		if local.record.Checkpoints.IsSuspended() && local.status.AbsentExtentCount > 0 && s.HasObjectStore() {
			failure = cmp.Or(s.getTaskFailure(&local.worker.backing.fill), failure)
		}
		// A leaving host repeats no task, so its last failure says nothing about the store.
		if failure != nil && !s.isLeaving(s.host) {
			if usage.FailingDisks = append(usage.FailingDisks, local.worker.disk); time.Since(failure.since) >= usage.FailureDuration {
				usage.FailureDuration, usage.Failure = time.Since(failure.since), failure.err.Error()
			}
		}
	}
	if len(tails) > 0 {
		usage.LaggingDisks = slices.Sorted(maps.Keys(placement.BuildFleet(s.config.Members).FindDisksAtRisk(tails)))
	}
	return usage
}
