package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// FindUnlistedVMs returns the VMs that the object store has, and that are neither in the catalog nor known to be deleted.
func (s *Service) FindUnlistedVMs(ctx context.Context) (vms []ids.VMID, _ error) {
	store, err := s.Objects.RequireStore(ctx)
	if errors.Is(err, objectstore.ErrNotConfigured) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	catalogClient := s.Provisioner.Catalog
	// In this order, no concurrent creation or deletion is taken for a loss.
	listing, err := vmhead.ListHeads(ctx, store)
	if err != nil {
		return nil, err
	}
	entries, shardErrors := catalogClient.ListEntriesInAnyState(ctx)
	if err := shardErrors.ToError(); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		delete(listing, entry.Record.ID)
	}
	if len(listing) == 0 {
		return nil, nil
	}
	heads, err := vmhead.LoadHeads(ctx, store, slices.Collect(maps.Keys(listing))...)
	if err != nil {
		return nil, err
	}
	for _, vm := range slices.Sorted(maps.Keys(heads)) {
		if !heads[vm].IsDeleted() && !catalog.LocateVM(ctx, s.Transport, catalogClient.Members, vm).IsRemoved {
			vms = append(vms, vm)
		}
	}
	return vms, nil
}
