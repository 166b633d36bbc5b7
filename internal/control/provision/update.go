package provision

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

// UpdateSpec makes spec the desired one of a VM whose record precondition accepts. The disk grows first, so
// a failure can leave it larger than the spec says, but never smaller.
func (p *Provisioner) UpdateSpec(ctx context.Context, entry catalog.Entry, spec vmrecord.Spec, precondition Precondition) (vmrecord.Record, error) {
	return p.ChangeRecord(ctx, entry.Record.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
		current := record.GetDesiredSpec()
		err := cmp.Or(precondition(record), current.ValidateUpdate(spec))
		if err == nil && spec.DiskBytes > current.DiskBytes {
			if err = p.validateDiskRisk(ctx, entry.ListCompleteHosts(), spec.DiskBytes); err == nil {
				err = p.Disks.GrowDisk(ctx, record.ID, spec.DiskBytes)
			}
		}
		return vmrecord.UpdateSpec(record.Revision, spec), err
	})
}

// BeginRestart restarts the guest of observed, if precondition accepts the VM's record and the next guest fits on some host.
func (p *Provisioner) BeginRestart(ctx context.Context, observed vmrecord.Record, shutdownTimeout time.Duration, precondition Precondition) (vmrecord.Record, error) {
	if err := p.validateNextGuest(ctx, observed); err != nil {
		return observed, fmt.Errorf("VM %s keeps running, because its pending change fits on no host: %w", observed.Spec.Name, err)
	}
	return p.ChangeRecord(ctx, observed.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
		return vmrecord.Restart(record.Revision, observed.BootID, shutdownTimeout), precondition(record)
	})
}

// validateNextGuest keeps growth out of the evacuation reserve. It reserves under another ID, which leaves
// the reservation of a migration alone.
func (p *Provisioner) validateNextGuest(ctx context.Context, record vmrecord.Record) error {
	current, desired := record.Spec, record.GetDesiredSpec()
	if !record.Booted || desired.MemoryBytes <= current.MemoryBytes && maps.Equal(desired.DriverOptions, current.DriverOptions) {
		return nil
	}
	demand := supervisor.GetDemand(vmrecord.Record{ID: ids.New[ids.VMID](), Spec: desired}, desired.MemoryBytes <= current.MemoryBytes)
	demand.ReplacedVM, demand.AntiAffinityGroup = record.ID, ""
	owner, err := p.Placer.ReserveMemoryOn(ctx, record.Owner.Host, demand)
	if err != nil {
		demand.Displaced = false // It must not preempt.
		owner, err = p.Placer.ReserveMemory(ctx, demand)
	}
	if err == nil {
		p.Placer.CancelReservation(ctx, owner.Host, demand.VM)
	}
	return err
}
