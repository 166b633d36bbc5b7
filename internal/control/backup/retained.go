package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// This file lists the objects that no VM uses, and that the collection keeps because they may be the only copy of
// something. Only an operator deletes them.

// RetentionReason says why objects are kept. The values equal those of the API.
type RetentionReason uint8

const (
	notRetained RetentionReason = iota
	// RetainedBeforeRecovery is for the objects of an existing VM that precede a forced recovery of its disk.
	RetainedBeforeRecovery
	// RetainedLostDisk is for a VM that was deleted after the loss of its disk.
	RetainedLostDisk
	// RetainedSnapshots is for the snapshots of a replaced VM that no existing VM has inherited.
	RetainedSnapshots
	// RetainedUnlistedVM is for a VM that the catalog does not list, and that is not known to be deleted.
	RetainedUnlistedVM
)

// RetainedObjects are the objects that one VM retains.
type RetainedObjects struct {
	VM ids.VMID
	// Name is empty if the VM's spec is lost.
	Name   string
	Reason RetentionReason
	// EndTime is that of their automatic deletion, or zero.
	EndTime     time.Time
	StoredBytes int64
	names       []string
}

// classifyRetention returns the only reason for which the VM of head can retain objects.
func classifyRetention(head vmhead.Head, isListed, isInherited bool) RetentionReason {
	switch {
	case isListed && checkpoint.FollowsRecovery(head.Checkpoint.Version, 0):
		return RetainedBeforeRecovery
	case isListed:
		return notRetained
	case head.IsDeleted() && !head.Retention.EndTime.IsZero():
		return RetainedLostDisk
	case isInherited && head.Damage == nil:
		return notRetained
	case !head.IsDeleted():
		return RetainedUnlistedVM
	case len(head.Retention.Pins) > 0:
		return RetainedSnapshots
	}
	return notRetained
}

// catalogUse has the VMs that the catalog lists, and the replaced ones whose snapshots belong to those.
type catalogUse struct{ isListed, isInherited map[ids.VMID]bool }

// readCatalogUse follows the reads of the bucket, so that no concurrent creation is taken for an unlisted VM.
func (s *Service) readCatalogUse(ctx context.Context) (catalogUse, error) {
	use := catalogUse{map[ids.VMID]bool{}, map[ids.VMID]bool{}}
	pending, pendingErrors := s.Provisioner.Catalog.ListEntriesAndReplacements(ctx)
	entries, shardErrors := s.Provisioner.Catalog.ListEntriesInAnyState(ctx)
	for _, entry := range append(entries, pending...) {
		use.isListed[entry.Record.ID], use.isInherited[entry.ReplacedVM] = true, true
		for _, predecessor := range entry.Record.Predecessors {
			use.isInherited[predecessor] = true
		}
	}
	if err := pendingErrors.ToError(); err != nil {
		return use, err
	}
	return use, shardErrors.ToError()
}

// ListRetainedObjects returns those of all VMs in ascending order of their IDs.
func (s *Service) ListRetainedObjects(ctx context.Context) ([]RetainedObjects, error) {
	store, err := s.Objects.RequireStore(ctx)
	if err != nil {
		return nil, err
	}
	vms, err := listStoredVMs(ctx, store)
	if err != nil {
		return nil, err
	}
	retained, _, err := s.findRetainedObjects(ctx, store, vms)
	return retained, err
}

func (s *Service) findRetainedObjects(ctx context.Context, store *objectstore.Store, vms []ids.VMID) (retained []RetainedObjects, use catalogUse, _ error) {
	heads, err := vmhead.LoadHeads(ctx, store, vms...)
	if err == nil {
		use, err = s.readCatalogUse(ctx)
	}
	if err != nil {
		return nil, use, err
	}
	for _, vm := range vms {
		head, hasHead := heads[vm]
		found := RetainedObjects{VM: vm, Name: head.Document.Spec.Name, Reason: classifyRetention(head, use.isListed[vm], use.isInherited[vm])}
		if found.Reason == notRetained {
			continue
		} else if found.Reason == RetainedLostDisk {
			found.EndTime = head.Retention.EndTime
		}
		objects, err := store.List(ctx, checkpoint.GetDiskPrefix(vm))
		if found.names = checkpoint.SelectNames(objects); err == nil && found.Reason == RetainedBeforeRecovery {
			found.names, err = s.selectObjectsBeforeRecovery(ctx, store, vm, found.names)
		}
		if err != nil {
			return nil, use, fmt.Errorf("list the objects of VM %v: %w", vm, err)
		}
		for _, object := range objects {
			if _, isRetained := slices.BinarySearch(found.names, object.Name); isRetained {
				found.StoredBytes += object.SizeBytes
			}
		}
		if len(found.names) > 0 || hasHead && found.Reason != RetainedBeforeRecovery {
			retained = append(retained, found)
		}
	}
	return retained, use, nil
}

// selectObjectsBeforeRecovery returns those of names that precede the last recovery of the disk, and that neither a
// snapshot nor the latest checkpoint lists. Until the disk has a checkpoint after that recovery, it may need them all.
func (s *Service) selectObjectsBeforeRecovery(ctx context.Context, store *objectstore.Store, vm ids.VMID, names []string) ([]string, error) {
	readCtx, cancel := context.WithTimeout(ctx, provision.CreateTimeout)
	defer cancel()
	record, err := vmrecord.Type.Read(readCtx, s.Provisioner.Groups, vm)
	if err != nil || record.RecoveryBlock != nil {
		return nil, err
	}
	disk, err := diskrecord.Type.Read(readCtx, s.Provisioner.Groups, vm)
	if err != nil || disk.Checkpoints.IsSuspended() || disk.Lost {
		return nil, err
	}
	firstVersion := disk.Checkpoints.FirstVersion
	disk.Checkpoints.FirstVersion = 0
	return (&checkpoint.Collector{Disk: vm}).SelectGarbage(ctx, store, disk, slices.DeleteFunc(names, func(name string) bool { return checkpoint.GetVersion(name) >= firstVersion }))
}

// DeleteRetainedObjects commits the deletion of what ListRetainedObjects returns for vm. The next collection deletes the
// objects of a VM that does not exist. The VM itself is not deleted, so a host that returns can bring it back.
func (s *Service) DeleteRetainedObjects(ctx context.Context, vm ids.VMID) error {
	store, err := s.Objects.RequireStore(ctx)
	if err != nil {
		return err
	}
	retained, use, err := s.findRetainedObjects(ctx, store, []ids.VMID{vm})
	switch {
	case err != nil:
		return err
	case len(retained) == 0:
		return fmt.Errorf("retained objects of VM %v: %w; see evac cluster retained list", vm, ErrNotFound)
	case retained[0].Reason == RetainedBeforeRecovery:
		return checkpoint.DeleteObjects(ctx, store, retained[0].names)
	case retained[0].Reason == RetainedUnlistedVM:
		if location := catalog.LocateVM(ctx, s.Transport, s.Provisioner.Catalog.Members, vm); !location.IsRemoved && len(location.Voters) > 0 {
			return fmt.Errorf("a host still has a record of VM %v, which may need its objects; see evac vm recover: %w", vm, vmrecord.ErrConflict)
		}
	}
	if err := store.VerifyConditions(ctx); errors.Is(err, objectstore.ErrNoConditions) {
		return fmt.Errorf("no collection would delete the objects of VM %v: %w: %w", vm, err, vmrecord.ErrConflict)
	}
	_, err = vmhead.DiscardObjects(ctx, store, vm, func(head *vmhead.Head) {
		if head.IsAbandoned, head.Retention.EndTime = true, (time.Time{}); !use.isInherited[vm] {
			head.Retention.Pins = nil
		}
	})
	return err
}
