package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
	"evac/internal/memory/standby"
)

// This file deletes the objects of deleted VMs and images. Nothing else deletes an object of a deleted disk.

const (
	// tombstoneLifetime is how long a head outlives the deletion of its VM.
	tombstoneLifetime = 30 * 24 * time.Hour
	// maxCollectionDelay bounds the time between two collections of one deleted VM.
	maxCollectionDelay      = 24 * time.Hour
	maxConcurrentCollection = 16
)

// unlistedVM is what the last collection knows of a head whose VM the catalog does not list.
type unlistedVM struct {
	// head was read after the listing that had fingerprint.
	fingerprint vmhead.Fingerprint
	head        vmhead.Head
	// dueTime is that of the next collection, unless the head changes.
	dueTime time.Time
	// recordErr is the failure to read the head or to store a deletion, and collectErr any other.
	recordErr, collectErr error
}

// mayUseImage reports whether an object that the head keeps can refer to the image id.
func (v unlistedVM) mayUseImage(id vmrecord.ImageID) bool {
	return v.recordErr != nil || v.head.Damage != nil || v.head.Document.ImageID == id
}

// usesImage reports whether the disk of a VM began as candidate, or is about to get it.
func usesImage(record *vmrecord.Record, candidate image.Image) bool {
	return record.ImageID == candidate.ID || record.Rollout.IsActive() && strings.HasPrefix(record.Rollout.Source, candidate.GetPrefix())
}

// expireRetention removes from the head of a deleted VM what has expired at now.
func expireRetention(head *vmhead.Head, now time.Time) {
	if !now.Before(head.Retention.EndTime) {
		head.Retention.EndTime = time.Time{}
	}
	head.Retention.Pins = slices.DeleteFunc(slices.Clone(head.Retention.Pins), func(pin diskrecord.Pin) bool { return pin.IsHold() && now.After(pin.ExpiryTime) })
}

// computeCollectionTime returns when the objects of a deleted VM are listed again. The delay grows with the age of the
// deletion, because only an upload that was in flight at that time can add one.
func computeCollectionTime(head vmhead.Head, now time.Time) time.Time {
	dueTime := now.Add(min(max(now.Sub(head.DeletionTime), 0), maxCollectionDelay))
	expiryTimes := []time.Time{head.Retention.EndTime}
	for _, pin := range head.Retention.Pins {
		expiryTimes = append(expiryTimes, pin.ExpiryTime)
	}
	for _, expiryTime := range expiryTimes {
		if !expiryTime.IsZero() && expiryTime.Before(dueTime) {
			dueTime = expiryTime
		}
	}
	return dueTime
}

// collectGarbage deletes what no VM needs any more, if this host leads the settings. It also records the deletions that
// the store lacks. While that fails, a restore would bring those VMs back, so it is reported and repeated at each call.
func (s *Service) collectGarbage(ctx context.Context) error {
	store, catalogClient := s.Objects.GetStore(), s.Provisioner.Catalog
	intervalStart := time.Now().Truncate(collectionInterval)
	isDue := !intervalStart.Equal(s.collectionTime) || s.deletionResult.failure.Load() != nil
	if s.collectionTime = intervalStart; !catalogClient.IsSettingsLeader() {
		return errors.Join(s.deletionResult.recordResult(nil), s.conditionResult.recordResult(nil))
	} else if !isDue {
		return nil
	}
	// The entries must be listed after the images: see provision.Provisioner.createDisk.
	images, err := s.Provisioner.Images.ListImages(ctx)
	if err != nil {
		return err
	}
	entries, shardErrors := catalogClient.ListEntriesInAnyState(ctx)
	listing, err := vmhead.ListHeads(ctx, store)
	if err != nil {
		return s.deletionResult.recordResult(fmt.Errorf("list the specs of deleted VMs: %w", err))
	} else if err := shardErrors.ToError(); err != nil {
		return err
	}
	for _, entry := range entries {
		delete(listing, entry.Record.ID)
	}
	conditionErr := s.verifyConditions(ctx)
	unlisted := s.collectUnlistedVMs(ctx, listing, conditionErr)
	var recordErr error
	for _, vm := range unlisted {
		if err = errors.Join(err, vm.collectErr); recordErr == nil {
			recordErr = vm.recordErr
		}
	}
	if err = errors.Join(err, s.deletionResult.recordResult(recordErr), collectPacks(ctx, store)); conditionErr != nil {
		return errors.Join(err, conditionErr)
	}
	for _, candidate := range images {
		isUsed := func(entry catalog.Entry) bool { return usesImage(&entry.Record, candidate) }
		if candidate.IsDeleted() && !slices.ContainsFunc(entries, isUsed) && !slices.ContainsFunc(unlisted, func(vm unlistedVM) bool { return vm.mayUseImage(candidate.ID) }) {
			err = errors.Join(err, s.collectImage(ctx, store, candidate))
		}
	}
	return err
}

// verifyConditions returns nil if the heads are evidence for a deletion: without conditional puts, one can have lost its
// retention. An outage leaves the reported result as it is.
func (s *Service) verifyConditions(ctx context.Context) error {
	err := s.Objects.GetStore().VerifyConditions(ctx)
	if errors.Is(err, objectstore.ErrNoConditions) {
		err = fmt.Errorf("the objects of deleted VMs and images are kept until the store is upgraded or reconfigured: %w", err)
	} else if err != nil {
		return err
	}
	return s.conditionResult.recordResult(err)
}

// collectUnlistedVMs returns the state of each VM of listing. It makes no request for one that is unchanged and not due.
// It only records deletions unless conditionErr, the result of verifyConditions, is nil.
func (s *Service) collectUnlistedVMs(ctx context.Context, listing map[ids.VMID]vmhead.Fingerprint, conditionErr error) []unlistedVM {
	vms := slices.Sorted(maps.Keys(listing))
	states := make([]unlistedVM, len(vms))
	var collections errgroup.Group
	collections.SetLimit(maxConcurrentCollection)
	for index, vm := range vms {
		states[index] = s.unlistedVMs[vm]
		isWaiting := conditionErr != nil && states[index].head.IsDeletionCommitted()
		if states[index].fingerprint != listing[vm] || !isWaiting && !time.Now().Before(states[index].dueTime) {
			collections.Go(func() error {
				states[index] = s.collectUnlistedVM(ctx, vm, conditionErr == nil)
				states[index].fingerprint = listing[vm]
				return nil
			})
		}
	}
	_ = collections.Wait()
	s.unlistedVMs = map[ids.VMID]unlistedVM{}
	for index, vm := range vms {
		s.unlistedVMs[vm] = states[index]
	}
	return states
}

func (s *Service) collectUnlistedVM(ctx context.Context, vm ids.VMID, mayDelete bool) (state unlistedVM) {
	store := s.Objects.GetStore()
	head, err := vmhead.Load(ctx, store, vm)
	// Only a tombstone proves a deletion. A recovered catalog can lack a VM whose hosts are down. A head that cannot be
	// read may have retained objects, so it is left to the operator.
	var location catalog.Location
	if err == nil && head.Damage == nil && !head.IsDeletionCommitted() {
		location = catalog.LocateVM(ctx, s.Transport, s.Provisioner.Catalog.Members, vm)
	}
	if err == nil && (head.IsDeletionCommitted() || location.IsRemoved) {
		head, err = vmhead.RecordDeletion(ctx, store, vm, func(head *vmhead.Head) { expireRetention(head, time.Now()) })
	} else if err == nil && head.IsDeleted() {
		head, err = vmhead.Update(ctx, store, vm, func(head *vmhead.Head) error {
			if head.IsDeleted() {
				expireRetention(head, time.Now())
			}
			return head.Damage
		})
	}
	if err != nil {
		return unlistedVM{recordErr: fmt.Errorf("store the deletion of VM %v: %w", vm, err)}
	}
	// A VM whose hosts have returned since its objects were discarded may need those that are left, or upload new ones.
	mayBeNeeded := !head.IsDeleted() || !head.IsDeletionCommitted() && len(location.Voters) > 0
	if state.head = head; mayBeNeeded || !mayDelete {
		return state
	} else if state.collectErr = collectDeletedVM(ctx, store, vm, head); state.collectErr == nil {
		state.dueTime = computeCollectionTime(head, time.Now())
	}
	return state
}

// collectDeletedVM deletes the objects that head does not retain. Once none is left, the head loses its spec, which may
// have secrets, and is removed after tombstoneLifetime.
func collectDeletedVM(ctx context.Context, store *objectstore.Store, vm ids.VMID, head vmhead.Head) error {
	if !head.Retention.EndTime.IsZero() {
		return nil
	}
	names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(vm))
	if err == nil {
		record := diskrecord.Record{Deleted: true, Checkpoints: diskrecord.Checkpoints{Pins: head.Retention.Pins}}
		err = (&checkpoint.Collector{Disk: vm}).CollectGarbage(ctx, store, record, names)
	}
	if err != nil || !head.Retention.IsZero() {
		return err
	} else if time.Since(head.DeletionTime) >= tombstoneLifetime {
		return vmhead.Remove(ctx, store, vm)
	}
	_, err = vmhead.Update(ctx, store, vm, func(head *vmhead.Head) error {
		if head.IsDeleted() && head.Retention.IsZero() {
			*head = vmhead.Head{Sequence: head.Sequence, DeletionTime: head.DeletionTime, IsVMDeleted: head.IsVMDeleted}
		}
		return nil
	})
	return err
}

// collectPacks deletes the standby packs that their holders have left. An early deletion only repeats a part of a fill.
func collectPacks(ctx context.Context, store *objectstore.Store) error {
	packs, err := store.List(ctx, standby.PackPrefix)
	for _, pack := range packs {
		if err == nil && time.Since(pack.ModifiedTime) > standby.PackLifetime {
			err = store.Delete(ctx, pack.Name)
		}
	}
	return err
}

// collectImage waits until the published list has dropped the deleted image.
func (s *Service) collectImage(ctx context.Context, store *objectstore.Store, deleted image.Image) error {
	published, err := loadImages(ctx, store)
	if err != nil || slices.ContainsFunc(published, func(i image.Image) bool { return i.ID == deleted.ID }) {
		return err
	}
	return s.Provisioner.Images.CollectImage(ctx, store, deleted)
}
