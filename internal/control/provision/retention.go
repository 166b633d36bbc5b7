package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// This file tells the bucket what outlasts the deletion of a VM. Package backup deletes every other object of a deleted
// VM, also if it learns of the deletion only from a tombstone. So a retention is stored before the deletion is proposed.

// findStore returns nil if the cluster has no object store.
func (p *Provisioner) findStore(ctx context.Context) (*objectstore.Store, error) {
	store, err := p.Images.Objects.RequireStore(ctx)
	if errors.Is(err, objectstore.ErrNotConfigured) {
		return nil, nil
	}
	return store, err
}

func updateRetention(ctx context.Context, store *objectstore.Store, vm ids.VMID, change func(*vmhead.Retention)) error {
	_, err := vmhead.Update(ctx, store, vm, func(head *vmhead.Head) error {
		change(&head.Retention)
		return nil
	})
	return err
}

// RetainObjects keeps every object of the disk of the VM until endTime, if that VM is deleted. That is zero without a store.
// A lost head gets the spec of lastKnown, because a VM without a leader does not repair it.
func (p *Provisioner) RetainObjects(ctx context.Context, lastKnown vmrecord.Record) (endTime time.Time, _ error) {
	store, err := p.findStore(ctx)
	if store == nil {
		return endTime, err
	}
	endTime = time.Now().Add(vmhead.RetentionPeriod)
	_, err = vmhead.Update(ctx, store, lastKnown.ID, func(head *vmhead.Head) error {
		if head.Retention.EndTime = endTime; objectstore.IsObjectLost(head.Damage) {
			head.Document = vmhead.NewDocument(lastKnown)
		}
		return nil
	})
	return endTime, err
}

// SelectSnapshotPins returns the pins of snapshots, without the reservations of the VM that has had them.
func SelectSnapshotPins(pins []diskrecord.Pin) (selected []diskrecord.Pin) {
	for _, pin := range pins {
		if pin.ReservedEpoch = 0; strings.HasPrefix(pin.ID, checkpoint.SnapshotPinPrefix) {
			selected = append(selected, pin)
		}
	}
	return selected
}

func (p *Provisioner) readInheritablePins(ctx context.Context, vm ids.VMID) ([]diskrecord.Pin, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	disk, err := diskrecord.Type.Read(ctx, p.Groups, vm)
	return SelectSnapshotPins(disk.Checkpoints.Pins), err
}

// inheritance is what the head of a VM keeps for its replacement.
type inheritance struct {
	// predecessors is the vmrecord.Record.Predecessors of the replacement.
	predecessors []ids.VMID
	// If hasPins, pins has every snapshot that was acknowledged up to this revision of the VM's record.
	hasPins  bool
	pins     []diskrecord.Pin
	revision uint64
}

// prepareInheritance stores the snapshots of replaced in its head. If isRetained, RetainObjects has been called, and the
// snapshots may be unknown.
func (p *Provisioner) prepareInheritance(ctx context.Context, replaced vmrecord.Record, isRetained bool) (stored inheritance, _ error) {
	ctx, cancel := context.WithTimeout(ctx, CreateTimeout)
	defer cancel()
	store, err := p.findStore(ctx)
	if store == nil {
		return stored, err
	}
	stored.pins, err = p.readInheritablePins(ctx, replaced.ID)
	if stored.hasPins, stored.revision = err == nil, replaced.Revision; len(stored.pins) > 0 && stored.hasPins {
		err = updateRetention(ctx, store, replaced.ID, func(retention *vmhead.Retention) { retention.Pins = stored.pins })
	} else if isRetained {
		err = nil
	}
	if err != nil {
		return stored, err
	}
	ctx, cancel = context.WithTimeout(ctx, destroyTimeout)
	defer cancel()
	predecessors := slices.DeleteFunc(slices.Clone(replaced.Predecessors), func(vm ids.VMID) bool {
		head, err := vmhead.Update(ctx, store, vm, func(head *vmhead.Head) error {
			for index := range head.Retention.Pins {
				head.Retention.Pins[index].ReservedEpoch = 0
			}
			return nil
		})
		return err == nil && len(head.Retention.Pins) == 0
	})
	stored.predecessors = append(predecessors, replaced.ID)
	return stored, nil
}

// findLateSnapshots returns the snapshots of the committed record that are missing from stored. Each acknowledged snapshot
// has changed the record's revision, so a deletion that is conditional on that revision misses none.
func (p *Provisioner) findLateSnapshots(ctx context.Context, record vmrecord.Record, stored inheritance) ([]diskrecord.Pin, error) {
	if !stored.hasPins || record.Revision == stored.revision {
		return nil, nil
	}
	pins, err := p.readInheritablePins(ctx, record.ID)
	return selectMissingPins(pins, stored.pins), err
}

// selectMissingPins returns those of pins that kept lacks.
func selectMissingPins(pins, kept []diskrecord.Pin) []diskrecord.Pin {
	return slices.DeleteFunc(slices.Clone(pins), func(pin diskrecord.Pin) bool {
		return slices.ContainsFunc(kept, func(other diskrecord.Pin) bool {
			return other.ID == pin.ID && other.Checkpoint.Version == pin.Checkpoint.Version
		})
	})
}

// prepareFinalRetention returns the change of the head that accompanies the committed deletion of record. It precedes the
// deletion of the disk. If the head may lack a snapshot, it stores that change itself, and fails while the store does.
func (p *Provisioner) prepareFinalRetention(ctx context.Context, record vmrecord.Record) (func(*vmhead.Head), error) {
	var pins []diskrecord.Pin
	isComplete := true
	if replacement := record.Replacement; replacement != nil && len(replacement.Predecessors) > 0 {
		readCtx, cancel := context.WithTimeout(ctx, destroyTimeout)
		defer cancel()
		// The disk's record only tells which snapshots have been deleted since.
		var err error
		if pins, err = p.readInheritablePins(readCtx, record.ID); err != nil {
			pins, isComplete = replacement.LateSnapshots, false
		}
	}
	setPins := func(head *vmhead.Head) {
		switch {
		case head.IsDeleted():
		case isComplete:
			head.Retention.Pins = pins
		default:
			head.Retention.Pins = slices.Concat(slices.DeleteFunc(slices.Clone(head.Retention.Pins), func(earlier diskrecord.Pin) bool {
				return slices.ContainsFunc(pins, func(late diskrecord.Pin) bool { return late.ID == earlier.ID })
			}), pins)
		}
	}
	if len(pins) == 0 || p.areRetained(ctx, record.ID, pins) {
		return setPins, nil
	}
	_, err := p.recordDeletion(ctx, record.ID, setPins)
	return setPins, err
}

// areRetained reports whether the head of vm is known to have all of pins.
func (p *Provisioner) areRetained(ctx context.Context, vm ids.VMID, pins []diskrecord.Pin) bool {
	store := p.Images.Objects.GetStore()
	if store == nil {
		return false
	}
	head, err := vmhead.Load(ctx, store, vm)
	return err == nil && len(selectMissingPins(pins, head.Retention.Pins)) == 0
}

func (p *Provisioner) recordDeletion(ctx context.Context, vm ids.VMID, amend func(*vmhead.Head)) (vmhead.Head, error) {
	store := p.Images.Objects.GetStore()
	if store == nil {
		return vmhead.Head{}, nil
	}
	return vmhead.RecordDeletion(ctx, store, vm, amend)
}

// ConfirmReplacement follows ReplaceVM, and returns nil if no restore of the cluster brings the replaced VM back.
func (p *Provisioner) ConfirmReplacement(ctx context.Context, replaced ids.VMID) error {
	_, err := p.recordDeletion(ctx, replaced, func(*vmhead.Head) {})
	return err
}

// ConfirmDeletion is ConfirmReplacement for DeleteVM. It also deletes the snapshots that record has inherited, which
// DestroyVM cannot do: it also destroys the failed attempts of a replacement.
func (p *Provisioner) ConfirmDeletion(ctx context.Context, record vmrecord.Record) error {
	head, err := p.recordDeletion(ctx, record.ID, func(head *vmhead.Head) { head.Retention.Pins = nil })
	if err != nil {
		return err
	}
	for _, predecessor := range record.Predecessors {
		err := updateRetention(ctx, p.Images.Objects.GetStore(), predecessor, func(retention *vmhead.Retention) {
			if len(retention.Pins) > 0 && head.Retention.EndTime.After(retention.EndTime) {
				retention.EndTime = head.Retention.EndTime
			}
			retention.Pins = nil
		})
		if err != nil {
			return fmt.Errorf("delete the snapshots of the replaced VM %v: %w", predecessor, err)
		}
	}
	return nil
}
