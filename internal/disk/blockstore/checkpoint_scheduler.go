package blockstore

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/replicastore"
)

// This file starts the fetches of a host beside the tasks of package checkpointer. See journal/backups/checkpoints.md.

// maxFillCount bounds the memory of the objects in flight.
const maxFillCount = 2

// checkpointScheduler is the state that the checkpoints of a host's replicas share.
type checkpointScheduler struct {
	*checkpointer.Scheduler
	fillCount atomic.Int32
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

func (s *Store) startCheckpointScheduler() {
	s.checkpoints.verificationLock, s.checkpoints.verificationSlots = make(chan struct{}, 1), semaphore.NewWeighted(maxVerificationCount)
	s.checkpoints.Scheduler = checkpointer.NewScheduler(s.Client, checkpointer.Config{
		Interval: s.config.CheckpointInterval, ScrubInterval: cmp.Or(s.config.ScrubInterval, defaultScrubInterval), Failpoints: s.config.Failpoints,
		FindDisk: func(disk ids.VMID) *checkpointer.Disk {
			if worker := s.getWorker(disk); worker != nil {
				return worker.checkpoints
			}
			return nil
		},
	})
	s.goroutines.Go(func() { s.checkpoints.Run(s.ctx, s.startObjectTasks) })
}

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

func (s *Store) describeMember(local localMember) checkpointer.ReplicaState {
	return checkpointer.ReplicaState{
		Disk: local.worker.checkpoints, Record: local.record, StartTime: local.worker.getPreparationTime(),
		IsCurrent: local.member.Complete, MayBeRolledBack: !local.status.Verified,
		IsBacked: local.member.IsBacked(), AbsentBytes: local.status.AbsentExtentCount * extentBytes,
		FetchFailure: s.checkpoints.GetTaskFailure(&local.worker.backing.fill),
	}
}

func (s *Store) startObjectTasks(ctx context.Context) {
	var states []checkpointer.ReplicaState
	var fetching []localMember
	for _, local := range s.listLocalMembers() {
		if b := &local.worker.backing; b.needsConfirmation.Swap(false) {
			s.checkpoints.StartTask(ctx, &b.confirmation, nil, local.worker.checkpoints.ConfirmCheckpoint)
		}
		state := s.describeMember(local)
		state.IsCurrent = state.IsCurrent && !local.status.Rebuilding
		if states = append(states, state); state.IsCurrent && s.MayUseObjectStore(local.record) {
			fetching = append(fetching, local)
		}
	}
	if s.checkpoints.StartDueTasks(ctx, states); s.HasObjectStore() {
		s.startVerifications(ctx, fetching)
	}
	s.startFills(ctx, fetching) // A recovery may have lost the store's setting. Other replicas then supply the blocks.
}

// startFills serves the disks with the fewest lasting full replicas first, and ends one fill before the next.
func (s *Store) startFills(ctx context.Context, members []localMember) {
	slices.SortFunc(members, func(a, b localMember) int {
		return cmp.Or(cmp.Compare(len(filterHosts(a.record.ListFullHosts(), s.isStable)), len(filterHosts(b.record.ListFullHosts(), s.isStable))),
			cmp.Compare(a.status.AbsentExtentCount, b.status.AbsentExtentCount))
	})
	for _, local := range members {
		if (local.member.IsBacked() || local.status.AbsentExtentCount > 0) && !local.status.IsReadOnly && s.checkpoints.fillCount.Load() < maxFillCount {
			s.checkpoints.StartTask(ctx, &local.worker.backing.fill, &s.checkpoints.fillCount, local.worker.fillReplica)
		}
	}
}

// GetCheckpointUsage returns the zero value in a cluster that has never had an object store.
func (s *Store) GetCheckpointUsage() CheckpointUsage {
	var states []checkpointer.ReplicaState
	for _, local := range s.listLocalMembers() {
		states = append(states, s.describeMember(local))
	}
	return s.checkpoints.GetUsage(states)
}
