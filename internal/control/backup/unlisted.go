package backup

import (
	"context"
	"errors"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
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
	documents, err := listDocuments(ctx, store, documentPrefix)
	if err != nil {
		return nil, err
	}
	entries, shardErrors := catalogClient.ListEntriesInAnyState(ctx)
	if err := shardErrors.ToError(); err != nil {
		return nil, err
	}
	markers, err := checkpoint.ListMarkers(ctx, store, checkpoint.DeletionPrefix)
	if err != nil {
		return nil, err
	}
	for _, document := range documents {
		isListed := slices.ContainsFunc(entries, func(entry catalog.Entry) bool { return entry.Record.ID == document.ID })
		if !isListed && markers[document.ID].Name == "" && !catalog.LocateVM(ctx, s.Transport, catalogClient.Members, document.ID).IsRemoved {
			vms = append(vms, document.ID)
		}
	}
	return vms, nil
}
