package backup

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
)

// This file has the steps of a rollout that move data; see package rolloutstep.

// CompleteImport copies the source of the import that record has begun, and finishes it.
func (s *Service) CompleteImport(ctx context.Context, record vmrecord.Record) error {
	request := copyRequest{VM: record.ID, SizeBytes: record.Spec.DiskBytes, Epoch: record.Epoch, Manifest: record.ImportSource}
	if _, err := liveness.CallUntilFailure(ctx, s.Liveness, copyMethod, s.chooseLocalCopyHost(record.ID), request); err != nil {
		return fmt.Errorf("write the disk of VM %s: %w", record.Spec.Name, err)
	}
	_, err := vmrecord.Type.Propose(ctx, s.Provisioner.Groups, record.ID, vmrecord.FinishImport(record.ImportID))
	return err
}

// chooseLocalCopyHost is chooseCopyHost by the local replica of the disk's record, if there is one.
func (s *Service) chooseLocalCopyHost(vm ids.VMID) ids.HostID {
	var entry catalog.Entry
	disk, _, _ := diskrecord.Type.GetLocal(s.Provisioner.Groups, vm)
	entry.SetDisk(disk)
	return s.chooseCopyHost(entry)
}
