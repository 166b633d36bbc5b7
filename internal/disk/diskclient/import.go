package diskclient

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
)

// AttachForImport is Attach for a device that overwrites the disk. Until its FinishImport, Attach fails with
// diskprotocol.ErrPartialImport.
func (c *Client) AttachForImport(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) *Device {
	d := newDevice(c, disk, sizeBytes, epoch)
	d.isImport = true
	return c.startDevice(d, diskrecord.Handoff{})
}

// FinishImport closes a result of AttachForImport, and marks the disk as whole. Every write must have returned.
func (d *Device) FinishImport(ctx context.Context) error {
	err := d.WaitUntilReady(ctx)
	if d.Close(); err != nil {
		return err
	}
	for record := d.getRecord(); record.AttachID == d.attachID; record = d.getRecord() {
		if !record.Log.IsImporting {
			return nil
		}
		record, err := d.client.node.ProposeCommand(ctx, d.disk, diskrecord.SetImporting(record.GetVersion(), false))
		if d.observeRecord(record); err == nil || errors.Is(err, diskprotocol.ErrDiskLost) {
			return err
		}
		if !errors.Is(err, diskrecord.ErrVersionMismatch) && !workqueue.SleepWhileActive(ctx, retryInterval) {
			return fmt.Errorf("finish the import into disk %s: %w", d.disk, err)
		}
	}
	return fmt.Errorf("disk %s was attached again during its import: %w", d.disk, diskrecord.ErrStaleEpoch)
}
