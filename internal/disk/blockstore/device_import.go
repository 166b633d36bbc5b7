package blockstore

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/disk/diskprotocol"
)

// The VM's record says whether an import is unfinished, but a forced recovery can lose that. So the import's first batch
// sets replicastore.Lineage.IsImporting, which every copy stores with its data, and one after its last write clears it.

// ErrPartialImport reports that the disk has only a part of an image. Only an import can attach it.
var ErrPartialImport = diskprotocol.ErrPartialImport

// attachMode is the effect of a device on the import flag.
type attachMode uint8

const (
	attachWholeDisk attachMode = iota
	attachBeforeImport
	attachAfterImport
)

// AttachForImport is Attach for a device that overwrites the disk. Until its FinishImport, Attach fails with ErrPartialImport.
func (s *Store) AttachForImport(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) *Device {
	return s.startDevice(disk, sizeBytes, epoch, attachBeforeImport)
}

// FinishImport closes a result of AttachForImport, and marks the disk as whole. Every write must have returned.
func (d *Device) FinishImport(ctx context.Context) error {
	d.Close()
	successor := d.store.startDevice(d.disk, d.sizeBytes, d.epoch, attachAfterImport)
	defer successor.Close()
	return successor.WaitUntilReady(ctx)
}

// computeImportFlag returns the flag of the device's batches, given that of the head to which it attaches.
func (d *Device) computeImportFlag(isHeadImporting bool) (bool, error) {
	if isHeadImporting && d.mode == attachWholeDisk {
		return false, fmt.Errorf("attach disk %s: %w", d.disk, ErrPartialImport)
	}
	return d.mode == attachBeforeImport, nil
}
