package blockstore

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/replicastore"
)

// This file decides whether a checkpoint may have only a part of an import. Each import writes under an epoch of its
// own, so the VM's record is read only if the writer has changed since the last whole checkpoint.

// importObservation is what is known of a disk's imports before an upload pins its first block.
type importObservation struct {
	// If hasWholeEpoch, no state that the disk has from now on is partial while its stamp is within wholeEpoch.
	hasWholeEpoch bool
	wholeEpoch    ids.Epoch
	// vm is nil unless its record was read.
	vm *vmrecord.Record
}

func (s *Store) readVM(ctx context.Context, disk ids.VMID) (vmrecord.Record, error) {
	if s.config.ReadVM == nil {
		return vmrecord.Record{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, groupTimeout)
	defer cancel()
	vm, err := s.config.ReadVM(ctx, disk)
	if err != nil {
		return vm, fmt.Errorf("read the import state of VM %s: %w", disk, err)
	}
	return vm, nil
}

// observeImports takes the committed record of disk, and the manifest that the upload extends.
func (s *Store) observeImports(ctx context.Context, disk ids.VMID, record diskrecord.Record, parent checkpoint.Manifest) (importObservation, error) {
	o := importObservation{wholeEpoch: parent.Stamp.Epoch}
	if o.hasWholeEpoch = parent.IsSelfDescribing() && !parent.IsImporting; o.hasWholeEpoch && record.Epoch <= o.wholeEpoch {
		return o, nil
	}
	vm, err := s.readVM(ctx, disk)
	if o.vm = &vm; !vm.HasUnfinishedImport() {
		o.hasWholeEpoch, o.wholeEpoch = true, vm.LastEpoch
	}
	return o, err
}

func (a *uploadSource) IsImporting(ctx context.Context, stamp diskrecord.Stamp) (bool, error) {
	switch before := a.imports; {
	case before.hasWholeEpoch && stamp.Epoch <= before.wholeEpoch:
		return false, nil
	case before.vm == nil:
		return false, fmt.Errorf("the writer of epoch %d has attached during the upload: %w", stamp.Epoch, replicastore.ErrChanged)
	case before.vm.HasUnfinishedImport():
		return true, nil
	default:
		after, err := a.worker.store.readVM(ctx, a.worker.disk)
		return after.ImportID != before.vm.ImportID, err
	}
}
