package diskclient

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/vm/driver"
)

const blockSize = driver.BlockSize

// Device is an attached disk. It implements driver.BlockDevice and is safe for concurrent use.
type Device struct {
	client    *Client
	disk      ids.VMID
	sizeBytes int64
	epoch     ids.Epoch
	attachID  uint64
	isImport  bool

	// ctx ends with the cause that Err returns.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// readContext ends with ctx, or earlier if a failpoint keeps a superseded device running.
	readContext context.Context
	cancelReads context.CancelCauseFunc
	// stopped is closed when the commit point is final.
	ready, failed, stopped chan struct{}

	queue requestQueue
	// changed reports a new record, or a new state of a watched host.
	changed workqueue.Signal
	watches diskpeers.Watches
	// waitStartTime is when the device last completed a round or ceased to be idle. It is nil while idle.
	waitStartTime atomic.Pointer[time.Time]
	waits         waitMeter
	readOrder     readOrder
	// refusedReadSlot is held by the one read that repeats its request after diskprotocol.ErrLinkBusy.
	refusedReadSlot chan struct{}

	mu sync.Mutex
	// record is the latest one seen, which may name a later attachment.
	record diskrecord.Record
	// progress has the writer of the last log that the device has opened, and its commit point.
	progress diskrecord.Handoff
	// finalWriter has handed its commit point over, and commits nothing more.
	finalWriter diskrecord.Writer
	// isSuspended means that the device must not attach again, and that the next attachment closes the log.
	isSuspended bool
}

var _ driver.BlockDevice = (*Device)(nil)

func newDevice(c *Client, disk ids.VMID, sizeBytes int64, epoch ids.Epoch) *Device {
	d := &Device{
		client: c, disk: disk, sizeBytes: sizeBytes, epoch: epoch, attachID: ids.New[uint64](),
		ready: make(chan struct{}), failed: make(chan struct{}), stopped: make(chan struct{}),
		queue: requestQueue{submitted: workqueue.NewSignal()}, changed: workqueue.NewSignal(), refusedReadSlot: make(chan struct{}, 1),
	}
	d.waits.cause, d.waits.totals.sampleTime = waitForAttachment, time.Now()
	d.ctx, d.cancel = context.WithCancelCause(c.ctx)
	d.readContext, d.cancelReads = context.WithCancelCause(d.ctx)
	return d
}

// WaitUntilReady returns nil once the device has opened its log.
func (d *Device) WaitUntilReady(ctx context.Context) error {
	return waitUntilClosed(ctx, d.ctx, d.ready)
}

// Failed is closed when the device has lost the disk. Close does not close it.
func (d *Device) Failed() <-chan struct{} { return d.failed }

// Err returns nil, or an error that matches diskrecord.ErrStaleEpoch, diskprotocol.ErrDiskLost, ErrClosed,
// diskprotocol.ErrPartialImport or replicastore.ErrInvalidArgument.
func (d *Device) Err() error { return context.Cause(d.ctx) }

// Close fails all pending requests, whose writes may still take effect. The log is closed in the background.
func (d *Device) Close() {
	d.cancel(ErrClosed)
	<-d.stopped
}

// WriteAt returns nil when data is committed. It does not retain data.
func (d *Device) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if err := d.validateRange(offset, int64(len(data))); err != nil {
		return err
	}
	defer d.logSlowRequest("write", d.waits.getTotals())
	share, err := d.client.node.Transport.GetScheduler().WaitForDiskShare(ctx, linksched.Egress, d.disk, d.countRemoteMembers()*len(data))
	if err != nil {
		return err
	}
	if err := d.submitWrites(ctx, splitWrite(data, offset/blockSize)...); err != nil {
		return err
	}
	_ = share.WaitUntilEnded(ctx) // The write is committed even if ctx ends.
	return nil
}

// DiscardRange returns nil when the range is zero in a committed entry. A range of any length takes one entry.
func (d *Device) DiscardRange(ctx context.Context, offset, length int64) error {
	if err := d.validateRange(offset, length); err != nil || length == 0 {
		return err
	}
	return d.submitWrites(ctx, queuedWrite{first: offset / blockSize, count: length / blockSize})
}

func (d *Device) submitWrites(ctx context.Context, writes ...queuedWrite) error {
	if err := d.Err(); err != nil {
		return err
	}
	d.queue.appendWrites(ctx, writes)
	for _, write := range writes {
		if err := waitUntilClosed(ctx, d.ctx, write.done); err != nil {
			d.queue.waitForEncoder()
			return err
		}
	}
	return nil
}

func (d *Device) countRemoteMembers() int {
	log := d.getRecord().Log
	if log.HasMember(d.client.node.Transport.GetHost()) {
		return len(log.Members) - 1
	}
	return len(log.Members)
}

func (d *Device) validateRange(offset, length int64) error {
	isAligned := offset%blockSize == 0 && length%blockSize == 0
	if !isAligned || min(offset, length) < 0 || offset > d.sizeBytes-length {
		return fmt.Errorf("disk %s: %d bytes at offset %d are not aligned to %d or exceed the size %d: %w",
			d.disk, length, offset, blockSize, d.sizeBytes, replicastore.ErrInvalidArgument)
	}
	return nil
}

// waitUntilClosed takes the context of a request, and one of its device.
func waitUntilClosed(ctx, deviceContext context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-deviceContext.Done():
		return context.Cause(deviceContext)
	}
}

func (d *Device) observeRecord(record diskrecord.Record) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if record.IsLaterThan(d.record) {
		d.record = record
		d.changed.Notify()
	}
}

func (d *Device) getRecord() diskrecord.Record {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.record
}

func (d *Device) getProgress() diskrecord.Handoff {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.progress
}

func (d *Device) setProgress(writer diskrecord.Writer, committed diskrecord.Stamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.progress = diskrecord.Handoff{Writer: writer, Final: committed}
}

// setWaiting restarts the time that ListStalls measures, or ends it.
func (d *Device) setWaiting(isWaiting bool) {
	if isWaiting {
		d.waitStartTime.Store(new(time.Now()))
	} else {
		d.waitStartTime.Store(nil)
	}
}
