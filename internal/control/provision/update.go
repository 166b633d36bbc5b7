package provision

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/control/supervisor"
)

// UpdateSpec makes spec the desired one of a VM whose record precondition accepts. The disk grows first, so
// a failure can leave it larger than the spec says, but never smaller.
func (p *Provisioner) UpdateSpec(ctx context.Context, entry catalog.Entry, spec vmrecord.Spec, precondition Precondition) (vmrecord.Record, error) {
	record, err := vmrecord.Type.Read(ctx, p.Groups, entry.Record.ID)
	if err == nil && spec.DiskBytes > record.GetDesiredSpec().DiskBytes {
		if err = cmp.Or(precondition(record), record.ValidateNoRollout(), record.GetDesiredSpec().ValidateUpdate(spec)); err == nil {
			precondition, err = p.growDisk(ctx, entry, spec.DiskBytes, precondition)
		}
	}
	if err != nil {
		return record, err
	}
	return p.ChangeRecord(ctx, record.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
		return vmrecord.UpdateSpec(record.Revision, spec.WithSlotsOf(record.Spec)), cmp.Or(precondition(record), record.GetDesiredSpec().ValidateUpdate(spec))
	})
}

// growDisk claims the VM's revision when the space is reserved, and then commits the growth. It returns the
// precondition for the rest of the update, whose failure is no longer a refusal without effect.
func (p *Provisioner) growDisk(ctx context.Context, entry catalog.Entry, sizeBytes int64, precondition Precondition) (Precondition, error) {
	if err := p.admitDisk(ctx, diskrisk.Disk{ID: entry.Record.ID, Hosts: entry.ListCompleteHosts(), Bytes: sizeBytes}); err != nil {
		return nil, err
	}
	if err := p.Disks.GrowDisk(ctx, entry.Record.ID, sizeBytes, sync.OnceValue(func() error {
		_, err := p.ChangeRecord(ctx, entry.Record.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
			return vmrecord.ClaimRevision(record.Revision), precondition(record)
		})
		return err
	})); err != nil {
		return nil, err
	}
	NoteEffect(ctx)
	return func(record vmrecord.Record) error {
		if record.Intent == vmrecord.IntentDeleted {
			return fmt.Errorf("VM %s is being deleted: %w", record.Spec.Name, catalog.ErrNotFound)
		}
		record.ChangeCount-- // The claim is a counted change.
		if precondition(record) != nil {
			return fmt.Errorf("the disk of VM %s has grown, but the VM changed before its spec was stored; repeat the update", record.Spec.Name)
		}
		return nil
	}, nil
}

// BeginRestart restarts the guest of observed, if precondition accepts the VM's record and the next guest fits on some
// host. That room is held until ctx ends or, after a success, until the caller calls releaseRoom.
func (p *Provisioner) BeginRestart(ctx context.Context, observed vmrecord.Record, shutdownTimeout time.Duration, precondition Precondition) (_ vmrecord.Record, releaseRoom func(), err error) {
	if releaseRoom, err = p.reserveNextGuest(ctx, observed, observed.GetDesiredSpec()); err != nil {
		return observed, nil, fmt.Errorf("VM %s keeps its guest, because the next one fits on no host: %w", observed.Spec.Name, err)
	}
	record, err := p.ChangeRecord(ctx, observed.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
		command := vmrecord.Restart(record.Revision, observed.BootID, shutdownTimeout)
		command.AppliesNextSpec = true
		return command, precondition(record)
	})
	if err != nil {
		releaseRoom()
	}
	return record, releaseRoom, err
}

// reserveNextGuest keeps growth out of the evacuation reserve. It reserves under the VM's own ID, so that the
// placement after the shutdown finds the room, and no other VM does. The guest's own room is not certain either: its
// host may be closed, or another VM may wait for memory.
func (p *Provisioner) reserveNextGuest(ctx context.Context, record vmrecord.Record, desired vmrecord.Spec) (releaseRoom func(), err error) {
	if !record.Booted && !record.IsSuspended() {
		return func() {}, nil
	}
	demand := supervisor.GetDemand(vmrecord.Record{ID: record.ID, Spec: desired}, desired.MemoryBytes <= record.Spec.MemoryBytes)
	demand.ReplacedVM, demand.AntiAffinityGroup = record.ID, ""
	var owner vmrecord.Owner
	if record.HasOwner() {
		owner, err = p.Placer.ReserveMemoryOn(ctx, record.Owner.Host, demand)
	}
	if !record.HasOwner() || err != nil {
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
