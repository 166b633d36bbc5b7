package replicaserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// canUploadMethod reports whether the called host is expected to upload the next checkpoint of a disk.
var canUploadMethod = transport.Method[ids.VMID, bool]{Name: "disk.v4.can_upload", Class: linksched.ClassControl}

func (r *replicaSet) newCheckpointScheduler() *checkpointer.Scheduler {
	return checkpointer.NewScheduler(r.checkpointClient, checkpointer.Config{
		Interval: r.config.CheckpointInterval, ScrubInterval: cmp.Or(r.config.ScrubInterval, defaultScrubInterval), Failpoints: r.config.Failpoints,
		FindDisk: func(disk ids.VMID) *checkpointer.Disk {
			if t := r.getTracker(disk); t != nil {
				return t.checkpoints
			}
			return nil
		},
	})
}

func (r *replicaSet) runCheckpoints() {
	r.scheduler.Run(r.ctx, func(ctx context.Context) {
		r.scheduler.StartDueTasks(ctx, r.listReplicaStates())
		for _, t := range r.listTrackers() {
			t.startBackingTasks(ctx)
		}
	})
}

func (r *replicaSet) listReplicaStates() (states []checkpointer.ReplicaState) {
	for _, t := range r.listTrackers() {
		if state, isListed := t.describeReplica(); isListed {
			states = append(states, state)
		}
	}
	return states
}

func (r *replicaSet) handleCanUpload(_ context.Context, _ ids.HostID, disk ids.VMID) (bool, error) {
	t := r.getTracker(disk)
	if t == nil || !r.checkpointClient.HasObjectStore() {
		return false, nil
	}
	state, _ := t.describeReplica()
	return state.IsCurrent && r.checkpointClient.MayUseObjectStore(state.Record) && !t.checkpoints.HasUploadFailed(), nil
}

// describeReplica returns the zero state unless the latest known record lists the copy.
func (t *tracker) describeReplica() (state checkpointer.ReplicaState, isListed bool) {
	_, status, record, isListed := t.getListedCopy()
	if !isListed {
		return state, false
	}
	holes := status.Coverage.Holes
	state = checkpointer.ReplicaState{
		Disk: t.checkpoints, Record: record, StartTime: t.startTime, IsCurrent: t.validateUploader(record, status) == nil,
		IsBacked: len(holes) > 0, AbsentBytes: holes.CountBlocks(status.SizeBytes/replicastore.BlockSize) * replicastore.BlockSize,
	}
	if state.IsBacked {
		state.FetchFailure = t.checkpoints.GetReadFailure()
	}
	return state, true
}

// validateUploader returns replicastore.ErrIncomplete unless record shows that the copy has, applied or pending, every
// acknowledged write after the latest checkpoint. A member has those after Log.Start, and its coverage shows the earlier ones.
// Single blocks that no source can supply are exempt, so that the other writes still reach the store.
func (t *tracker) validateUploader(record diskrecord.Record, status replicastore.CopyStatus) error {
	host := t.host
	if !record.HasReplica(host) || !record.Log.ReachesReplica(host, status.Incarnation) {
		return fmt.Errorf("the replica on host %s is not a member of the log in its incarnation: %w", host, replicastore.ErrIncomplete)
	}
	required := coverage.Interval{After: record.Checkpoints.GetUsableStamp(), Through: replicastore.GetLaterStamp(record.Log.Start, status.Coverage.Applied)}
	if !status.Coverage.Fill(t.getLostWrites(status.Coverage)).HasInterval(required) {
		return fmt.Errorf("the replica on host %s lacks some of the writes %s: %w", host, required, replicastore.ErrIncomplete)
	}
	return nil
}

// getLostWrites returns the holes of held if they are single blocks that the last fill has found no source for.
func (t *tracker) getLostWrites(held coverage.Coverage) coverage.Set {
	if t.isFillBlocked.Load() && hasOnlyBlockHoles(held) {
		return held.Holes
	}
	return nil
}

func hasOnlyBlockHoles(held coverage.Coverage) bool {
	return len(held.Holes) > 0 && held.Holes[len(held.Holes)-1].End != coverage.EndOfDisk
}

// hasOnlyShortHoles relies on fills, and the writes that replace their blocks, leaving at least a quarter of an extent.
func hasOnlyShortHoles(held coverage.Coverage) bool {
	return len(held.Holes) > 0 && !slices.ContainsFunc(held.Holes, func(region coverage.Region) bool {
		return region.End-region.First >= replicastore.ExtentBlockCount/4
	})
}

// checkpointReplica implements checkpointer.Replica.
type checkpointReplica struct{ tracker *tracker }

func (r checkpointReplica) GetRecord() diskrecord.Record { return r.tracker.getRecord() }

func (r checkpointReplica) ObserveRecord(record diskrecord.Record) { r.tracker.observeRecord(record) }

func (r checkpointReplica) EstimateBytesAfter(stamp diskrecord.Stamp) int64 {
	local, err := r.tracker.engine.GetCopy(r.tracker.disk)
	if err != nil {
		return 0
	}
	return local.EstimateBytesAfter(stamp)
}

func (r checkpointReplica) HasWorkingUploader(ctx context.Context, hosts []ids.HostID) bool {
	for _, host := range hosts {
		if canUpload, err := diskpeers.CallHost(ctx, r.tracker.config.Node, canUploadMethod, host, r.tracker.disk); err == nil && canUpload {
			return true
		}
	}
	return false
}

// OpenCheckpointAfterRecovery opens only the checkpoint that the recovery has found to be in the history.
func (r checkpointReplica) OpenCheckpointAfterRecovery(ctx context.Context, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (*checkpoint.Reader, error) {
	t := r.tracker
	if _, _, record, isListed := t.getListedCopy(); checkpoints.GetUsableStamp().IsZero() || !isListed && t.getRecord().GetPartialMerge(t.host) == nil {
		return nil, fmt.Errorf("the checkpoints of disk %s are suspended in version %s: %w", t.disk, record.GetVersion(), diskrecord.ErrNoCheckpoint)
	}
	return t.checkpoints.OpenReader(checkpoints.Latest.Manifest, priority, func(store *objectstore.Store) (*checkpoint.Reader, error) {
		return checkpoint.Open(ctx, store, checkpoints.Latest.Manifest, priority)
	})
}

func (r checkpointReplica) OpenSource(ctx context.Context, record diskrecord.Record) (checkpointer.Source, checkpointer.Content, error) {
	local, err := r.tracker.engine.GetCopy(r.tracker.disk)
	if err != nil {
		return nil, checkpointer.Content{}, err
	}
	source := &uploadSource{tracker: r.tracker, local: local}
	status, err := source.applyRecord(ctx, record)
	return source, checkpointer.Content{Backing: status.Coverage.Holes.GetBounds().Through, LiveBytes: status.StoredBytes}, err
}
