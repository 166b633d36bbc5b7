package provision

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

// rolloutSnapshotCount covers the former content of a disk and, before a rollback, what the new guest has written.
const rolloutSnapshotCount = 2

func (p *Provisioner) validateFreePins(ctx context.Context, vm ids.VMID) error {
	disk, err := diskrecord.Type.Read(ctx, p.Groups, vm)
	if err == nil && disk.Checkpoints.CountFreePins() < rolloutSnapshotCount {
		return fmt.Errorf("a rollout takes up to %d snapshots, and the limit is %d; delete some with evac vm snapshot delete: %w", rolloutSnapshotCount, diskrecord.MaxPinCount, diskrecord.ErrTooManyPins)
	}
	return err
}

// BeginRollout gives rollout to a VM whose record precondition accepts, which must require the revision of entry. A larger
// disk is allocated first, and stays after a rollback.
func (p *Provisioner) BeginRollout(ctx context.Context, entry catalog.Entry, rollout vmrecord.Rollout, drainTimeout time.Duration, precondition Precondition) (vmrecord.Record, error) {
	err := p.Disks.ValidateNotLost(ctx, entry.Record.ID)
	if err == nil && rollout.Source != "" {
		err = p.validateFreePins(ctx, entry.Record.ID)
	}
	if err == nil && rollout.ShouldRun {
		err = p.validateNextGuestFits(ctx, entry.Record, *rollout.Spec)
	}
	if err != nil {
		return entry.Record, fmt.Errorf("VM %s is unchanged: %w", entry.Record.Spec.Name, err)
	}
	if grown := entry.Record.GetDesiredSpec(); rollout.Spec.DiskBytes > grown.DiskBytes {
		grown.DiskBytes = rollout.Spec.DiskBytes
		updated, err := p.UpdateSpec(ctx, entry, grown, precondition)
		if err != nil {
			return updated, err
		}
		precondition = func(record vmrecord.Record) error {
			if record.ChangeCount != updated.ChangeCount {
				return fmt.Errorf("the disk of VM %s has grown, but the VM changed before its rollout began: %w", record.Spec.Name, vmrecord.ErrConflict)
			}
			return nil
		}
	}
	return p.ChangeRecord(ctx, entry.Record.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
		rollout.FormerNextSpec = record.NextSpec
		return vmrecord.BeginRollout(record.Revision, rollout, drainTimeout), precondition(record)
	})
}

// validateNextGuestFits reserves nothing, because the drain that follows may last for days.
func (p *Provisioner) validateNextGuestFits(ctx context.Context, record vmrecord.Record, spec vmrecord.Spec) error {
	releaseRoom, err := p.reserveNextGuest(ctx, record, spec)
	if err != nil {
		return fmt.Errorf("its next guest fits on no host: %w", err)
	}
	releaseRoom()
	return nil
}

// HoldFormerMemory keeps other VMs from the memory of the guest that the rollout of record has stopped, so that it can at least
// be rolled back. The reservation outlasts stop until it expires, which bridges the time until the next step or the boot.
func (p *Provisioner) HoldFormerMemory(ctx context.Context, record vmrecord.Record) (stop func()) {
	var formerHost string
	for _, event := range record.Events {
		formerHost = cmp.Or(event.PreviousHost, formerHost)
	}
	members := p.Placer.Members.ListMembers()
	index := slices.IndexFunc(members, func(member membership.Member) bool { return member.Name == formerHost })
	if index < 0 {
		return func() {}
	}
	demand := supervisor.GetDemand(vmrecord.Record{ID: record.ID, Spec: *record.Rollout.FormerSpec}, true)
	_, _ = p.Placer.ReserveMemoryOn(ctx, members[index].ID, demand) // If that host is closed, the VM may use the reserve of another.
	return p.startRenewals(ctx, members[index].ID, demand)
}
