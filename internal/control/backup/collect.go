package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/memory/standby"
)

// collectGarbage deletes what no VM needs any more, if this host leads the settings. It first records all deletions
// in the store. While that fails, a restore would bring those VMs back, so it is reported and repeated at each call.
func (s *Service) collectGarbage(ctx context.Context) error {
	store, catalogClient := s.Objects.GetStore(), s.Provisioner.Catalog
	intervalStart := time.Now().Truncate(collectionInterval)
	isDue := !intervalStart.Equal(s.collectionTime) || s.deletionResult.failure.Load() != nil
	if s.collectionTime = intervalStart; !catalogClient.IsSettingsLeader() || !isDue {
		return s.deletionResult.recordResult(nil)
	}
	// The entries must be listed after the images: see provision.Provisioner.createDisk.
	images, err := s.Provisioner.Images.ListImages(ctx)
	if err != nil {
		return err
	}
	entries, shardErrors := catalogClient.ListEntriesInAnyState(ctx)
	documents, err := listDocuments(ctx, store, documentPrefix)
	if err != nil {
		return s.deletionResult.recordResult(fmt.Errorf("list the specs of deleted VMs: %w", err))
	} else if err := shardErrors.ToError(); err != nil {
		return err
	}
	listedVMs, usedImages := map[ids.VMID]bool{}, map[vmrecord.ImageID]bool{}
	for _, entry := range entries {
		listedVMs[entry.Record.ID], usedImages[entry.Record.ImageID] = true, true
	}
	var deleted []Document
	for _, document := range documents {
		// Only a tombstone proves a deletion. A recovered catalog can lack a VM whose hosts are down.
		if listedVMs[document.ID] || !catalog.LocateVM(ctx, s.Transport, catalogClient.Members, document.ID).IsRemoved {
			usedImages[document.ImageID] = true
		} else if err := checkpoint.RecordDeletion(ctx, store, document.ID); err != nil {
			return s.deletionResult.recordResult(fmt.Errorf("store the deletion of VM %v: %w", document.ID, err))
		} else {
			deleted = append(deleted, document)
		}
	}
	markers, err := checkpoint.ListMarkers(ctx, store, checkpoint.DeletionPrefix)
	minVersions, listErr := checkpoint.ListMarkers(ctx, store, minVersionPrefix)
	copied, copiedErr := checkpoint.ListMarkers(ctx, store, copiedPrefix)
	err = errors.Join(s.deletionResult.recordResult(err), listErr, copiedErr)
	for _, entry := range entries {
		for _, name := range []string{markers[entry.Record.ID].Name, copied[entry.Record.ID].Name} {
			if name != "" {
				readCtx, cancel := context.WithTimeout(ctx, provision.CreateTimeout)
				err = errors.Join(err, s.removeOutdatedMarker(readCtx, entry.Record.ID, name))
				cancel()
			}
		}
	}
	for _, document := range deleted {
		err = errors.Join(err, collectVM(ctx, store, document))
	}
	err = errors.Join(err, collectPacks(ctx, store), collectMarkers(ctx, store, markers, documents), collectMarkers(ctx, store, minVersions, documents),
		s.collectDivergenceMarkers(ctx, listedVMs, documents))
	for _, candidate := range images {
		if candidate.IsDeleted() && !usedImages[candidate.ID] {
			err = errors.Join(err, s.collectImage(ctx, store, candidate))
		}
	}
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

// collectVM deletes the document last, because the next pass finds the remaining objects through it.
func collectVM(ctx context.Context, store *objectstore.Store, document Document) error {
	if err := checkpoint.DeleteAll(ctx, store, checkpoint.GetDiskPrefix(document.ID)); err != nil {
		return err
	}
	return store.Delete(ctx, document.getName())
}

// collectMarkers deletes those of VMs without a document.
func collectMarkers(ctx context.Context, store *objectstore.Store, markers map[ids.VMID]objectstore.ObjectInfo, documents []Document) (err error) {
	for _, vm := range slices.Sorted(maps.Keys(markers)) {
		age, hasDocument := time.Since(markers[vm].ModifiedTime), slices.ContainsFunc(documents, func(document Document) bool { return document.ID == vm })
		if err == nil && !hasDocument && age > collectionInterval {
			err = store.Delete(ctx, markers[vm].Name)
		}
	}
	return err
}

// collectDivergenceMarkers deletes those of VMs that are gone, or whose record has the latest stored checkpoint again.
func (s *Service) collectDivergenceMarkers(ctx context.Context, listedVMs map[ids.VMID]bool, documents []Document) error {
	store := s.Objects.GetStore()
	markers, err := checkpoint.ListMarkers(ctx, store, checkpoint.DivergencePrefix)
	for _, vm := range slices.Sorted(maps.Keys(markers)) {
		if listedVMs[vm] && s.hasLatestStoredCheckpoint(ctx, vm) {
			err = errors.Join(err, store.Delete(ctx, markers[vm].Name))
		}
	}
	return errors.Join(err, collectMarkers(ctx, store, markers, documents))
}

// hasLatestStoredCheckpoint reports whether a restore is known to take the history of the disk's committed record.
func (s *Service) hasLatestStoredCheckpoint(ctx context.Context, vm ids.VMID) bool {
	ctx, cancel := context.WithTimeout(ctx, provision.CreateTimeout)
	defer cancel()
	disk, err := diskrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
	if err != nil {
		return false
	}
	names, err := checkpoint.ListNames(ctx, s.Objects.GetStore(), checkpoint.GetDiskPrefix(vm))
	return err == nil && slices.Index(checkpoint.ListManifests(names), disk.Checkpoints.Latest.Manifest) == 0
}

// removeOutdatedMarker deletes a marker that keeps a restore from a VM, if the VM has returned or its deletion is lost.
func (s *Service) removeOutdatedMarker(ctx context.Context, vm ids.VMID, name string) error {
	store := s.Objects.GetStore()
	if _, err := store.Get(ctx, name, metadataPriority); errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	// The record is read after the marker, so a marker of this generation would show as its intent.
	record, err := vmrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
	if err != nil || record.Intent == vmrecord.IntentDeleted {
		return err
	}
	return store.Delete(ctx, name)
}

// collectImage waits until the published list has dropped the deleted image.
func (s *Service) collectImage(ctx context.Context, store *objectstore.Store, deleted image.Image) error {
	published, err := loadImages(ctx, store)
	if err != nil || slices.ContainsFunc(published, func(i image.Image) bool { return i.ID == deleted.ID }) {
		return err
	}
	return s.Provisioner.Images.CollectImage(ctx, store, deleted)
}
