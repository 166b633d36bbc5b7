package blockstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/replicastore"
)

// minConfirmationDelay is the first delay between two checks that a pinned batch has reached every replica. It doubles up to
// checkpointer.PollInterval.
const minConfirmationDelay = 20 * time.Millisecond

// checkpointReplica implements checkpointer.Replica.
type checkpointReplica struct{ worker *replicaWorker }

func (r checkpointReplica) GetRecord() diskrecord.Record { return r.worker.getRecord() }

func (r checkpointReplica) ObserveRecord(record diskrecord.Record) { r.worker.adoptRecord(record) }

func (r checkpointReplica) EstimateBytesAfter(stamp diskrecord.Stamp) int64 {
	replica, err := r.worker.store.engine.GetReplica(r.worker.disk)
	if err != nil {
		return 0
	}
	return replica.EstimateTailBytes(stamp)
}

func (r checkpointReplica) HasWorkingUploader(ctx context.Context, hosts []ids.HostID) bool {
	for _, status := range r.worker.store.fetchStatuses(ctx, r.worker.disk, hosts) {
		if !status.HasUploadFailed {
			return true
		}
	}
	return false
}

func (r checkpointReplica) OpenSource(_ context.Context, record diskrecord.Record) (checkpointer.Source, checkpointer.Content, error) {
	s := r.worker.store
	replica, err := s.engine.GetReplica(r.worker.disk)
	if err != nil {
		return nil, checkpointer.Content{}, err
	}
	member, _ := record.GetReplica(s.host)
	if !member.Complete {
		return nil, checkpointer.Content{}, fmt.Errorf("host %s has no replica from which a checkpoint can be made: %w", s.host, replicastore.ErrIncomplete)
	}
	liveBytes, _ := replica.GetStoredBytes() // The pin returns the error.
	return &uploadSource{worker: r.worker, replica: replica, record: record, member: member}, checkpointer.Content{Backing: member.Backing, LiveBytes: liveBytes}, nil
}

// uploadSource implements checkpointer.Source.
type uploadSource struct {
	worker  *replicaWorker
	replica *replicastore.Replica
	// record, member, sizeBytes and imports are from the start of the upload.
	record    diskrecord.Record
	member    diskrecord.Replica
	sizeBytes int64
	imports   importObservation
	// pin is that of the last pass.
	pin *replicastore.Pin
}

func (a *uploadSource) PrepareUpload(ctx context.Context, parent checkpoint.Manifest) (sizeBytes int64, err error) {
	if a.imports, err = a.worker.store.observeImports(ctx, a.worker.disk, a.record, parent); err != nil {
		return 0, err
	}
	a.replica.Grow(max(a.record.SizeBytes, parent.SizeBytes))
	a.sizeBytes = a.replica.GetSizeBytes()
	return a.sizeBytes, nil
}

func (a *uploadSource) PinChanges(_ context.Context, plan checkpoint.Plan) (*replicastore.Pin, error) {
	pin, err := a.replica.PinChanges(plan.GetAfter)
	if err != nil {
		return nil, err
	}
	status := pin.GetStatus()
	if !status.Verified || status.Progress.IsBefore(a.record.Checkpoints.Latest.Stamp) || a.pin != nil && status.Generation != a.pin.GetStatus().Generation {
		pin.Release()
		return nil, fmt.Errorf("the replica at %s may have been rolled back or rebuilt: %w", status.Progress, replicastore.ErrChanged)
	}
	if sizeBytes := a.replica.GetSizeBytes(); sizeBytes > a.sizeBytes {
		pin.Release()
		return nil, fmt.Errorf("the disk has grown to %d bytes: %w", sizeBytes, replicastore.ErrChanged)
	}
	a.pin = pin
	return pin, nil
}

func (a *uploadSource) ConfirmState(ctx context.Context, stamp diskrecord.Stamp) error {
	if err := a.waitUntilAcknowledged(ctx, stamp); err != nil {
		return err
	}
	return a.confirmMembership(ctx)
}

// waitUntilAcknowledged returns nil once no takeover can discard the pinned batch: its writer has announced it, or
// every recorded replica has it. Only the latter ever holds for the last batch of a device that is idle or gone.
func (a *uploadSource) waitUntilAcknowledged(ctx context.Context, stamp diskrecord.Stamp) error {
	s, disk, pinned := a.worker.store, a.worker.disk, a.pin.GetStatus()
	ctx, cancel := context.WithTimeout(ctx, lossTimeout)
	defer cancel()
	for delay := minConfirmationDelay; ; delay = min(2*delay, checkpointer.PollInterval) {
		status, err := a.replica.GetStatus()
		if err := cmp.Or(err, status.ValidateGeneration(pinned.Generation)); err != nil || !status.Acknowledged.IsBefore(stamp) {
			return err
		}
		surveyed := a.worker.getRecord()
		statuses := s.fetchStatuses(ctx, disk, surveyed.ListHosts())
		record, err := s.readRecord(ctx, disk)
		if a.worker.adoptRecord(record); err == nil && record.GetVersion() == surveyed.GetVersion() &&
			!slices.ContainsFunc(record.ListHosts(), func(host ids.HostID) bool { return !statuses[host].HasAncestor(pinned.Progress) }) {
			return nil
		}
		if err := workqueue.Sleep(ctx, delay); err != nil {
			return fmt.Errorf("batch %s has not reached every replica: %w", pinned.Progress, err)
		}
	}
}

// confirmMembership proves that the replica had every acknowledged write at its pin.
func (a *uploadSource) confirmMembership(ctx context.Context) error {
	record, err := a.worker.store.readRecord(ctx, a.worker.disk)
	if member, _ := record.GetReplica(a.member.Host); err == nil && (!member.Complete || member.JoinVersion != a.member.JoinVersion) {
		err = fmt.Errorf("uploader %s has left the replica set: %w", a.member.Host, diskrecord.ErrStaleCheckpoint)
	}
	return err
}
