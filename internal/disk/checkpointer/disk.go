package checkpointer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// maxReadAttemptCount bounds the checkpoints that one read tries while they are being replaced.
const maxReadAttemptCount = 4

// Disk is the state of one local replica's checkpoints. It is safe for concurrent use.
type Disk struct {
	client    *Client
	scheduler *Scheduler
	id        ids.VMID
	replica   Replica

	uploader uploader
	scrub    objectScrub
	// opened caches the indexes of the objects.
	opened atomic.Pointer[openedCheckpoint]
	// confirmationTime is nil after a failed read.
	confirmationTime atomic.Pointer[time.Time]
	readFailure      failureState
}

type openedCheckpoint struct {
	// name is the record's, which after a forced recovery may not be that of the reader's manifest.
	name   string
	reader *checkpoint.Reader
}

// NewDisk returns the state of replica, the local one of the disk id.
func (s *Scheduler) NewDisk(id ids.VMID, replica Replica) *Disk {
	d := &Disk{client: s.client, scheduler: s, id: id, replica: replica}
	d.uploader.lock, d.uploader.collector.Disk = semaphore.NewWeighted(1), id
	return d
}

// HasObjectStore is Client.HasObjectStore.
func (d *Disk) HasObjectStore() bool { return d.client.HasObjectStore() }

// HasUploadFailed reports whether the last upload that was due has failed.
func (d *Disk) HasUploadFailed() bool { return d.uploader.task.failure.Load() != nil }

// HasReadFailed reports whether the last ReadCheckpoint has failed.
func (d *Disk) HasReadFailed() bool { return d.readFailure.Load() != nil }

// GetReadFailure is nil unless the last ReadCheckpoint has failed, or the store fails now.
func (d *Disk) GetReadFailure() *Failure { return d.client.includeStoreFailure(d.readFailure.Load()) }

// OpenCheckpoint returns a reader whose stamp is the one up to which it has every write of the local replica's history.
func (d *Disk) OpenCheckpoint(ctx context.Context, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (*checkpoint.Reader, error) {
	if checkpoints.IsSuspended() {
		return d.replica.OpenCheckpointAfterRecovery(ctx, checkpoints, priority)
	}
	return d.OpenReader(checkpoints.Latest.Manifest, priority, func(store *objectstore.Store) (*checkpoint.Reader, error) {
		if checkpoints.Latest.Version == 0 {
			return nil, diskrecord.ErrNoCheckpoint
		}
		return checkpoint.Open(ctx, store, checkpoints.Latest.Manifest, priority)
	})
}

// OpenReader returns the reader that is cached under name, or else caches the result of open.
func (d *Disk) OpenReader(name string, priority objectstore.Priority, open func(*objectstore.Store) (*checkpoint.Reader, error)) (*checkpoint.Reader, error) {
	store, previous := d.client.GetObjectStore(), d.opened.Load()
	if previous != nil && previous.name == name {
		return previous.reader.WithPriority(priority), nil
	} else if store == nil {
		return nil, fmt.Errorf("%w: %w", objectstore.ErrUnavailable, ErrNoObjectStore)
	}
	reader, err := open(store)
	if err != nil {
		return nil, err
	}
	if previous != nil {
		reader.AdoptCache(previous.reader)
	}
	d.opened.Store(&openedCheckpoint{name, reader})
	return reader, nil
}

// ReleaseReader removes the reader from the cache, and returns it or nil.
func (d *Disk) ReleaseReader() *checkpoint.Reader {
	return cmp.Or(d.opened.Swap(nil), &openedCheckpoint{}).reader
}

// ReadCheckpoint calls read with the latest checkpoint. An object that is lost twice leads to a rewrite.
func (d *Disk) ReadCheckpoint(ctx context.Context, priority objectstore.Priority, read func(*checkpoint.Reader) error) (err error) {
	for attempt := range maxReadAttemptCount {
		checkpoints := d.replica.GetRecord().Checkpoints
		var reader *checkpoint.Reader
		if reader, err = d.OpenCheckpoint(ctx, checkpoints, priority); err == nil {
			err = read(reader)
		}
		if objectstore.IsObjectLost(err) && checkpoints.IsSuspended() {
			d.ReleaseReader()
		}
		if !objectstore.IsObjectLost(err) || attempt > 0 && !d.ReportObjectFailure(ctx, checkpoints.Latest.Version, err) {
			break
		}
	}
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		d.confirmationTime.Store(nil)
	}
	if ctx.Err() == nil {
		d.readFailure.recordOutcome(err)
	}
	if errors.Is(err, objectstore.ErrInterrupted) {
		d.scrub.interruptionTime.CompareAndSwap(nil, new(time.Now()))
	}
	return err
}

// ConfirmCheckpoint returns nil if every object of the latest checkpoint exists.
func (d *Disk) ConfirmCheckpoint(ctx context.Context) error {
	startTime := time.Now()
	err := d.ReadCheckpoint(ctx, objectstore.FixedPriority(linksched.ClassUrgentRepair), func(reader *checkpoint.Reader) error { return reader.Verify(ctx) })
	if err == nil {
		d.confirmationTime.Store(&startTime)
	}
	return err
}

// GetConfirmationTime returns the start of the last successful ConfirmCheckpoint, or zero if a read has failed since.
func (d *Disk) GetConfirmationTime() time.Time {
	return *cmp.Or(d.confirmationTime.Load(), new(time.Time))
}

// ReportObjectFailure takes the error of a read of the checkpoint of the given version. It reports whether that
// checkpoint has been replaced, in which case the object may have been collected.
func (d *Disk) ReportObjectFailure(ctx context.Context, version uint64, err error) (isReplaced bool) {
	if !objectstore.IsObjectLost(err) {
		return false
	}
	known := d.replica.GetRecord()
	wasKnown := known.Checkpoints.NeedsRewrite
	if !wasKnown && len(known.Replicas) == 1 && errors.Is(d.client.ValidateHistory(ctx, d.id), ErrOutdatedRecord) {
		return false // A later history has collected the object.
	}
	record, proposalErr := d.client.node.ProposeToAnyRecord(ctx, d.id, diskrecord.RequestRewrite(version))
	if d.replica.ObserveRecord(record); proposalErr == nil && !wasKnown {
		d.client.node.Logger.Error("an object of a checkpoint is missing or damaged; the disk is uploaded again", "disk", d.id, "error", err)
	}
	return errors.Is(proposalErr, diskrecord.ErrStaleCheckpoint)
}
