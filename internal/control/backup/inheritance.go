package backup

import (
	"context"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/vmhead"
)

// This file gives a VM the snapshots of the VMs that it has replaced. Their disks have no records any more, so their
// pins are in their heads, where the commands of package diskrecord are applied with conditional puts.

// loadInheritedSnapshots returns the snapshots of predecessors, oldest first.
func (s *Service) loadInheritedSnapshots(ctx context.Context, predecessors []ids.VMID) (snapshots []Snapshot, _ error) {
	if len(predecessors) == 0 {
		return nil, nil
	}
	store, err := s.Objects.RequireStore(ctx)
	if err != nil {
		return nil, err
	}
	heads, err := vmhead.LoadHeads(ctx, store, predecessors...)
	for _, predecessor := range predecessors {
		head := heads[predecessor]
		if err == nil {
			err = head.Damage
		}
		for _, snapshot := range selectSnapshots(predecessor, diskrecord.Checkpoints{Pins: head.Retention.Pins}) {
			snapshot.IsInherited = true
			snapshots = append(snapshots, snapshot)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the snapshots of the replaced VMs %v: %w", predecessors, err)
	}
	return snapshots, nil
}

// changeInheritedPins applies command to the pins that the deleted VM retains.
func (s *Service) changeInheritedPins(ctx context.Context, vm ids.VMID, command diskrecord.Command) error {
	_, err := vmhead.Update(ctx, s.Objects.GetStore(), vm, func(head *vmhead.Head) error {
		record := diskrecord.Record{Checkpoints: diskrecord.Checkpoints{Pins: head.Retention.Pins}}
		if head.Damage != nil {
			return head.Damage
		} else if err := diskrecord.Apply(&record, command); err != nil {
			return err
		}
		head.Retention.Pins = record.Checkpoints.Pins
		return nil
	})
	return err
}

// inheritedSnapshots caches those of one VM for its leader.
type inheritedSnapshots struct {
	snapshots []Snapshot
	loadTime  time.Time
}

// refreshInheritedSnapshots reads the heads once per readBackInterval, until they have no snapshot. None is ever added.
func (s *Service) refreshInheritedSnapshots(ctx context.Context, cache *inheritedSnapshots, predecessors []ids.VMID) error {
	if !cache.loadTime.IsZero() && (len(cache.snapshots) == 0 || time.Since(cache.loadTime) < readBackInterval) {
		return nil
	}
	snapshots, err := s.loadInheritedSnapshots(ctx, predecessors)
	if err == nil {
		*cache = inheritedSnapshots{snapshots, time.Now()}
	}
	return err
}
