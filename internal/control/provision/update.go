package provision

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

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

// BeginRestart restarts the guest of observed, if precondition accepts the VM's record and the next guest fits on some
// host. That room is held until ctx ends or, after a success, until the caller calls releaseRoom.
func (p *Provisioner) BeginRestart(ctx context.Context, observed vmrecord.Record, shutdownTimeout time.Duration, precondition Precondition) (_ vmrecord.Record, releaseRoom func(), err error) {
	if releaseRoom, err = p.reserveNextGuest(ctx, observed); err != nil {
		return observed, nil, fmt.Errorf("VM %s keeps running, because its pending change fits on no host: %w", observed.Spec.Name, err)
	}
	record, err := p.ChangeRecord(ctx, observed.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
		return vmrecord.Restart(record.Revision, observed.BootID, shutdownTimeout), precondition(record)
	})
	if err != nil {
		releaseRoom()
	}
	return record, releaseRoom, err
}

// reserveNextGuest keeps growth out of the evacuation reserve. It reserves under the VM's own ID, so that the
// placement after the shutdown finds the room, and no other VM does.
func (p *Provisioner) reserveNextGuest(ctx context.Context, record vmrecord.Record) (releaseRoom func(), err error) {
	current, desired := record.Spec, record.GetDesiredSpec()
	if !record.Booted || desired.MemoryBytes <= current.MemoryBytes && maps.Equal(desired.DriverOptions, current.DriverOptions) {
		return func() {}, nil
	}
	demand := supervisor.GetDemand(vmrecord.Record{ID: record.ID, Spec: desired}, desired.MemoryBytes <= current.MemoryBytes)
	demand.ReplacedVM, demand.AntiAffinityGroup = record.ID, ""
	owner, err := p.Placer.ReserveMemoryOn(ctx, record.Owner.Host, demand)
	if err != nil {
		demand.Displaced = false // It must not preempt.
		if owner, err = p.Placer.ReserveMemory(ctx, demand); err != nil {
			return nil, err
		}
	}
	stopRenewals := p.startRenewals(ctx, owner.Host, demand)
	return func() {
		// After a disconnect the restart goes on, and may still use the reservation before it expires.
		if stopRenewals(); ctx.Err() == nil {
			p.Placer.CancelReservation(ctx, owner.Host, demand.VM)
		}
	}, nil
}
