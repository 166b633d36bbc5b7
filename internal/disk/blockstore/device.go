package blockstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/vm/driver"
)

const (
	blockSize = driver.BlockSize

	// The size limit of a batch adapts between these bounds so that a batch takes about
	// targetBatchDuration. A slow link then neither delays control messages nor looks stalled.
	minBatchBlockCount  = 32
	maxBatchBlockCount  = 512
	targetBatchDuration = 200 * time.Millisecond
	// maxBatchLinkTime bounds how long the copies of one batch occupy the link, and so how long the
	// writes of other disks wait behind them.
	maxBatchLinkTime = 40 * time.Millisecond
)

// Device is an attached disk. It implements driver.BlockDevice and is safe for concurrent use.
type Device struct {
	store     *Store
	disk      ids.VMID
	sizeBytes int64
	epoch     ids.Epoch

	// ctx ends with the cause that Err returns.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	ready   chan struct{}
	failed  chan struct{}
	stopped chan struct{}
	// readCtx ends with ctx, or earlier if a failpoint keeps a superseded device running.
	readCtx     context.Context
	cancelReads context.CancelCauseFunc
	// submitted reports new requests, and changed reports a new record or liveness status.
	submitted, changed workqueue.Signal
	watches            watchSet
	watchedVersion     diskrecord.Version
	calls              sync.WaitGroup

	mu sync.Mutex
	// record is the latest record under this device's attachment.
	record diskrecord.Record
	// acknowledged is the stamp of the last batch that reached every replica.
	acknowledged diskrecord.Stamp
	writes       []pendingWrite
	// nextRound is closed when a round that has not started yet has reached every replica.
	nextRound chan struct{}
}

var _ driver.BlockDevice = (*Device)(nil)

// pendingWrite is a contiguous write of at most minBatchBlockCount blocks.
type pendingWrite struct {
	first int64
	data  []byte
	// canceled is the Done channel of the caller's context.
	canceled <-chan struct{}
	done     chan struct{}
}

// Attach returns a device for disk at once. In the background it records the local host as the
// owner of epoch, and fences and reconciles the replicas; I/O waits for that. A later Attach
// with the same or a higher epoch supersedes the device.
func (s *Store) Attach(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) *Device {
	d := &Device{
		store: s, disk: disk, sizeBytes: sizeBytes, epoch: epoch,
		ready: make(chan struct{}), failed: make(chan struct{}), stopped: make(chan struct{}),
		submitted: workqueue.NewSignal(), changed: workqueue.NewSignal(),
	}
	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	d.readCtx, d.cancelReads = context.WithCancelCause(d.ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.startGoroutineLocked(d.run) {
		s.devices[d] = struct{}{}
	} else {
		d.cancel(ErrClosed)
		close(d.stopped)
	}
	return d
}

// WaitUntilReady returns nil once the replicas are fenced and identical.
func (d *Device) WaitUntilReady(ctx context.Context) error {
	return waitUntilClosed(ctx, d.ctx, d.ready)
}

// Failed is closed when the device has lost the disk. Close does not close it.
func (d *Device) Failed() <-chan struct{} { return d.failed }

// Err returns nil, or an error that matches ErrStaleEpoch, ErrDiskLost, ErrClosed or, if the
// size passed to Attach is not the size of the disk, ErrInvalidArgument.
func (d *Device) Err() error { return context.Cause(d.ctx) }

// Close fails all pending requests, whose writes may still take effect.
func (d *Device) Close() {
	d.cancel(ErrClosed)
	<-d.stopped
}

// WriteAt returns nil when data is durable on every replica. It does not retain data.
func (d *Device) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if err := cmp.Or(d.validateRange(data, offset), d.Err()); err != nil {
		return err
	}
	var writes []pendingWrite
	for chunk := range slices.Chunk(bytes.Clone(data), minBatchBlockCount*blockSize) {
		writes = append(writes, pendingWrite{first: offset / blockSize, data: chunk, canceled: ctx.Done(), done: make(chan struct{})})
		offset += int64(len(chunk))
	}
	d.mu.Lock()
	d.writes = append(d.writes, writes...)
	d.mu.Unlock()
	d.submitted.Notify()
	for _, write := range writes {
		if err := waitUntilClosed(ctx, d.ctx, write.done); err != nil {
			return err
		}
	}
	return nil
}

func (d *Device) validateRange(data []byte, offset int64) error {
	length := int64(len(data))
	if offset < 0 || offset%blockSize != 0 || length%blockSize != 0 || offset > d.sizeBytes-length {
		return fmt.Errorf("disk %s: %d bytes at offset %d are not aligned to %d or exceed the size %d: %w",
			d.disk, length, offset, blockSize, d.sizeBytes, ErrInvalidArgument)
	}
	return nil
}

// waitUntilClosed returns the cause of deviceCtx if that ends before done is closed.
func waitUntilClosed(ctx, deviceCtx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-deviceCtx.Done():
		return context.Cause(deviceCtx)
	}
}

// requestRound returns a channel that is closed when a round started after the call has ended.
func (d *Device) requestRound() <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.nextRound == nil {
		d.nextRound = make(chan struct{})
		d.submitted.Notify()
	}
	return d.nextRound
}

func (d *Device) getState() (diskrecord.Record, diskrecord.Stamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.record, d.acknowledged
}

// adoptRecord replaces the record with a later one of the same attachment.
func (d *Device) adoptRecord(record diskrecord.Record) {
	d.mu.Lock()
	defer d.mu.Unlock()
	version, known := record.GetVersion(), d.record.GetVersion()
	if known.AttachCount != 0 && version.CompareWriter(known) == 0 && version.SetVersion > known.SetVersion {
		d.record = record
		d.changed.Notify()
	}
}

func (d *Device) run() {
	s := d.store
	unregister := context.AfterFunc(s.ctx, func() { d.cancel(ErrClosed) })
	err := d.attachDisk()
	if err == nil {
		close(d.ready)
		err = d.serveRounds()
	}
	if d.ctx.Err() == nil {
		s.config.Logger.Warn("block device failed", "disk", d.disk, "epoch", d.epoch, "error", err)
		d.cancel(err)
		close(d.failed)
		if record, acknowledged := d.getState(); errors.Is(err, ErrDiskLost) {
			s.recordFinalStamp(d.disk, record, acknowledged)
		}
	}
	unregister()
	d.calls.Wait()
	d.watches.setHosts(s.config.Liveness, nil)
	s.mu.Lock()
	delete(s.devices, d)
	s.mu.Unlock()
	close(d.stopped)
}

// serveRounds replicates one batch at a time. A round without writes is a probe.
func (d *Device) serveRounds() error {
	blockLimit := minBatchBlockCount
	for d.submitted.Wait(d.ctx, 0) {
		writes, round, isFull := d.takeRequests(blockLimit)
		if len(writes) == 0 && round == nil {
			continue
		}
		_, previous := d.getState()
		batch := buildBatch(writes, previous)
		start := time.Now()
		if err := d.replicateBatch(batch, len(writes) > 0); err != nil {
			if len(writes) == 0 && d.mustAttemptStaleWrite(err) {
				d.cancelReads(err) // A pending read could block the guest's next write.
				continue
			}
			return err
		}
		for _, write := range writes {
			close(write.done)
		}
		if round != nil {
			close(round)
		}
		if duration := time.Since(start); duration > targetBatchDuration {
			blockLimit = max(blockLimit/2, minBatchBlockCount)
		} else if isFull && duration < targetBatchDuration/2 {
			blockLimit = min(blockLimit*2, computeMaxBatchBlockCount(d.store.config.Transport.GetScheduler().GetRate()))
		}
	}
	return d.Err()
}

// mustAttemptStaleWrite reports whether a failpoint keeps the device running despite err, until a
// replica has rejected one of its writes. The device then acts like an owner that has not seen err.
func (d *Device) mustAttemptStaleWrite(err error) bool {
	return errors.Is(err, ErrStaleEpoch) && d.store.config.Failpoints.IsHoldingStaleInstances()
}

// computeMaxBatchBlockCount takes the link rate in bytes per second, or zero if it is unlimited.
func computeMaxBatchBlockCount(linkRate int64) int {
	if linkRate == 0 {
		return maxBatchBlockCount
	}
	blockCount := int(float64(linkRate) * maxBatchLinkTime.Seconds() / (diskrecord.TargetReplicaCount * blockSize))
	return min(max(blockCount, minBatchBlockCount), maxBatchBlockCount)
}

// takeRequests dequeues writes of at most blockLimit blocks, and the pending round.
func (d *Device) takeRequests(blockLimit int) (writes []pendingWrite, round chan struct{}, isFull bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.writes) > 0 && len(d.writes[0].data)/blockSize <= blockLimit {
		write := d.writes[0]
		d.writes[0], d.writes = pendingWrite{}, d.writes[1:]
		select {
		case <-write.canceled:
		default:
			writes = append(writes, write)
			blockLimit -= len(write.data) / blockSize
		}
	}
	if isFull = len(d.writes) > 0; isFull {
		d.submitted.Notify()
	}
	round, d.nextRound = d.nextRound, nil
	return writes, round, isFull
}

// buildBatch returns the successor of previous, in which the last write of a block prevails.
func buildBatch(writes []pendingWrite, previous diskrecord.Stamp) replicastore.Batch {
	batch := replicastore.Batch{Previous: previous}
	if len(writes) == 0 {
		return batch
	}
	batch.Stamp = diskrecord.Stamp{Epoch: previous.Epoch, Sequence: previous.Sequence + 1}
	for _, write := range slices.Backward(writes) {
		index := write.first
		for data := range slices.Chunk(write.data, blockSize) {
			batch.Blocks = append(batch.Blocks, replicastore.Block{Index: index, Stamp: batch.Stamp, Data: data})
			index++
		}
	}
	slices.SortStableFunc(batch.Blocks, func(a, b replicastore.Block) int { return cmp.Compare(a.Index, b.Index) })
	batch.Blocks = slices.CompactFunc(batch.Blocks, func(a, b replicastore.Block) bool { return a.Index == b.Index })
	return batch
}
