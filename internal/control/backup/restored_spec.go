package backup

import (
	"context"
	"fmt"

	"evac/internal/cluster/ownership/vmrecord"
)

// This file decides which spec a repeated restore of a cluster leaves on a VM.

// adaptSpec returns the spec that a restore of stored gives the existing VM of record. An earlier call may have dropped
// the address, and no disk shrinks.
func adaptSpec(stored vmrecord.Spec, record vmrecord.Record) vmrecord.Spec {
	existing := record.GetDesiredSpec()
	if stored.DiskBytes = max(stored.DiskBytes, existing.DiskBytes); existing.Address == "" {
		stored.Address = ""
	}
	return stored
}

// selectSpec returns the spec of whichever has changed it since the last restore: the bucket, which has stored, or the
// operator. It returns false if both may have. The growth of the disk counts for neither.
func selectSpec(stored vmrecord.Spec, record vmrecord.Record) (_ vmrecord.Spec, isSelected bool) {
	stored = adaptSpec(stored, record)
	existing := record.GetDesiredSpec()
	if existing.DiskBytes = stored.DiskBytes; record.RestoredSpec == nil || existing.Equal(stored) {
		return stored, existing.Equal(stored)
	}
	restored := adaptSpec(*record.RestoredSpec, record)
	if restored.DiskBytes = stored.DiskBytes; restored.Equal(stored) {
		return existing, true
	}
	return stored, restored.Equal(existing)
}

// refreshSpec gives the result of selectSpec to a VM that an earlier call has restored. One that has been started keeps
// its own, which is reported.
func (r *restoration) refreshSpec(ctx context.Context, stored vmrecord.Spec) error {
	observed := r.Entry.Record
	spec, isSelected := selectSpec(stored, observed)
	updatedErr := fmt.Errorf("VM %s is unchanged, because it may have been updated in this cluster, and the bucket has another spec for it; "+
		"keep it with evac vm start %[1]s, or delete this copy and repeat the command: %w", spec.Name, vmrecord.ErrConflict)
	switch {
	case observed.GetDesiredSpec().Equal(spec):
		return r.recordRestoredSpec(ctx, stored)
	case observed.GetDesiredSpec().ValidateUpdate(spec) != nil:
		return fmt.Errorf("the bucket now has another image or driver for VM %s; delete this copy and repeat the command: %w", spec.Name, vmrecord.ErrConflict)
	}
	record, err := r.service.Provisioner.UpdateSpec(ctx, r.Entry, spec, func(current vmrecord.Record) error {
		if !wasNeverStarted(current) {
			return fmt.Errorf("VM %s is unchanged, because it has been started, and the bucket has another spec for it: %w", spec.Name, vmrecord.ErrConflict)
		} else if !isSelected || !current.GetDesiredSpec().Equal(observed.GetDesiredSpec()) {
			return updatedErr
		}
		return requireImport(observed)(current)
	})
	if err != nil {
		return err
	}
	r.Entry.Record = record
	return r.recordRestoredSpec(ctx, stored)
}

// recordRestoredSpec leaves r.Entry as it is, because the later steps compare the record with the one that was validated.
func (r *restoration) recordRestoredSpec(ctx context.Context, stored vmrecord.Spec) (err error) {
	record := r.Entry.Record
	if stored = adaptSpec(stored, record); record.RestoredSpec == nil || !record.RestoredSpec.Equal(stored) {
		_, err = vmrecord.Type.Propose(ctx, r.service.Provisioner.Groups, record.ID, vmrecord.SetRestoredSpec(stored))
	}
	return err
}
