package diskclient

import "evac/internal/cluster/ownership/diskrecord"

// Suspend makes the commit point final, and returns the argument of Client.AttachAfterHandoff. It does not block. Requests
// wait from then on, and Close leaves the log open.
func (d *Device) Suspend() diskrecord.Handoff {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.finalWriter, d.isSuspended = d.progress.Writer, true
	d.changed.Notify()
	return d.progress
}

// Resume follows Suspend if the migration was aborted. The device takes the log over as a later writer, which voids the
// result of Suspend, and continues its requests. It fails if another device has attached.
func (d *Device) Resume() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isSuspended = false
	d.changed.Notify()
}

// Stop is Suspend and Close.
func (d *Device) Stop() diskrecord.Handoff {
	defer d.Close()
	return d.Suspend()
}

// advanceCommitPoint reports false if the commit point of the writer of stamp is final.
func (d *Device) advanceCommitPoint(stamp diskrecord.Stamp) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if stamp.GetWriter() == d.finalWriter {
		return false
	}
	d.progress.Final = stamp
	return true
}

func (d *Device) getSuspension() (finalWriter diskrecord.Writer, isSuspended bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.finalWriter, d.isSuspended
}

// waitUntilResumed returns at once unless the device is suspended.
func (d *Device) waitUntilResumed() error {
	for {
		if _, isSuspended := d.getSuspension(); !isSuspended || !d.changed.Wait(d.ctx, 0) {
			return d.Err()
		}
	}
}
