package supervisor

import (
	"context"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/vm/driver"
	"evac/internal/vm/guestcheck"
)

// Disk is a guest's attachment to its disk; see diskclient.Device.
type Disk interface {
	driver.BlockDevice
	WaitUntilReady(ctx context.Context) error
	Failed() <-chan struct{}
	Err() error
	Suspend() diskrecord.Handoff
	Resume()
	Close()
}

// lazyDisk is the disk of a guest that starts before its instance may attach the disk, as a
// migration target does. I/O waits until then.
type lazyDisk struct {
	attached chan struct{}
	device   Disk
	closed   bool
	requests *guestcheck.RequestTracker
	activity *activity
}

func newLazyDisk(requests *guestcheck.RequestTracker, activity *activity) *lazyDisk {
	return &lazyDisk{attached: make(chan struct{}), requests: requests, activity: activity}
}

// setDevice is called at most once. It precedes close, whose calls do not overlap.
func (d *lazyDisk) setDevice(device Disk) {
	d.device = device
	close(d.attached)
}

func (d *lazyDisk) close() {
	if d.device != nil && !d.closed {
		d.closed = true
		d.device.Close()
	}
}

func (d *lazyDisk) waitUntilAttached(ctx context.Context) error {
	select {
	case <-d.attached:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *lazyDisk) ReadAt(ctx context.Context, data []byte, offset int64) error {
	defer d.requests.EndRequest(d.requests.BeginRequest())
	defer d.activity.countDiskRequest(time.Now())
	if err := d.waitUntilAttached(ctx); err != nil {
		return err
	}
	d.activity.own[CounterDiskReadBytes].Add(int64(len(data)))
	return d.device.ReadAt(ctx, data, offset)
}

func (d *lazyDisk) WriteAt(ctx context.Context, data []byte, offset int64) error {
	defer d.requests.EndRequest(d.requests.BeginRequest())
	defer d.activity.countDiskRequest(time.Now())
	if err := d.waitUntilAttached(ctx); err != nil {
		return err
	}
	d.activity.own[CounterDiskWrittenBytes].Add(int64(len(data)))
	return d.device.WriteAt(ctx, data, offset)
}

func (d *lazyDisk) DiscardRange(ctx context.Context, offset, length int64) error {
	defer d.requests.EndRequest(d.requests.BeginRequest())
	defer d.activity.countDiskRequest(time.Now())
	if err := d.waitUntilAttached(ctx); err != nil {
		return err
	}
	return d.device.DiscardRange(ctx, offset, length)
}
