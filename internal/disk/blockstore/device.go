package blockstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/vm/driver"
)

const (
	blockSize   = driver.BlockSize
	extentBytes = replicastore.ExtentBytes
)

// Device is an attached disk. It implements driver.BlockDevice and is safe for concurrent use.
type Device struct {
	store     *Store
	disk      ids.VMID
	sizeBytes int64
	epoch     ids.Epoch
	mode      attachMode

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

	attachTime time.Time
	// waitStartTime is when the pipeline last completed a round or ceased to be idle. It is nil while idle.
	waitStartTime atomic.Pointer[time.Time]

	// encodeMu is held from the dequeuing of writes until their data has been copied.
	encodeMu sync.Mutex

	mu sync.Mutex
	// record is the latest record under this device's attachment.
	record diskrecord.Record
	// acknowledged is the stamp of the last batch that reached every replica.
	acknowledged diskrecord.Stamp
	writes       []pendingWrite
	// nextRound is closed when a round that has not started yet has reached every replica.
	nextRound chan struct{}
	// stalledHosts have had a stalled read, the last of them at stallTime. The slice is replaced, never modified.
	stalledHosts []ids.HostID
	stallTime    time.Time
}

var _ driver.BlockDevice = (*Device)(nil)

// Attach returns a device for disk at once. In the background it records the local host as the
// owner of epoch, and fences and reconciles the replicas; I/O waits for that. A later Attach
// with the same or a higher epoch supersedes the device.
func (s *Store) Attach(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) *Device {
	return s.startDevice(disk, sizeBytes, epoch, attachWholeDisk)
}

func (s *Store) startDevice(disk ids.VMID, sizeBytes int64, epoch ids.Epoch, mode attachMode) *Device {
	d := &Device{
		store: s, disk: disk, sizeBytes: sizeBytes, epoch: epoch, mode: mode, attachTime: time.Now(),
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

// Err returns nil, or an error that matches ErrStaleEpoch, ErrDiskLost, ErrPartialImport, ErrClosed or, if the
// size passed to Attach is not the size of the disk, ErrInvalidArgument.
func (d *Device) Err() error { return context.Cause(d.ctx) }

// Close fails all pending requests, whose writes may still take effect.
func (d *Device) Close() {
	d.cancel(ErrClosed)
	<-d.stopped
}

func (d *Device) validateRange(offset, length int64) error {
	if offset < 0 || length < 0 || offset%blockSize != 0 || length%blockSize != 0 || offset > d.sizeBytes-length {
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

// verifyLastHolder probes the only complete replica that answers, if it may have restarted. No other replica can verify
// it, and an idle device would leave it without a repair.
func (d *Device) verifyLastHolder(host ids.HostID) {
	if status, err := d.store.sealReplica(d.ctx, host, sealRequest{Disk: d.disk}); !d.store.isSuspect(host) && (err != nil || !status.Verified) {
		d.requestRound()
	}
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
	batches := newPipeline(d)
	err := d.attachDisk(batches)
	if err == nil {
		close(d.ready)
		err = batches.serveRequests()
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
	batches.ticker.Stop()
	d.watches.setHosts(s.config.Liveness, nil)
	s.mu.Lock()
	delete(s.devices, d)
	s.mu.Unlock()
	close(d.stopped)
}

// mustAttemptStaleWrite reports whether a failpoint keeps the device running despite err, until a
// replica has rejected one of its writes. The device then acts like an owner that has not seen err.
func (d *Device) mustAttemptStaleWrite(err error) bool {
	return errors.Is(err, ErrStaleEpoch) && d.store.config.Failpoints.IsHoldingStaleInstances()
}
