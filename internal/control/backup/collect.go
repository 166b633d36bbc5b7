package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
	"evac/internal/memory/standby"
)

// collectGarbage deletes what no VM needs any more, if this host leads the settings.
func (s *Service) collectGarbage(ctx context.Context) error {
	store, catalogClient := s.Objects.GetStore(), s.Provisioner.Catalog
	if !catalogClient.IsSettingsLeader() {
		return nil
	}
	// The entries must be listed after the images: see provision.Provisioner.createDisk.
	images, err := s.Provisioner.Images.ListImages(ctx)
	if err != nil {
		return err
	}
	entries, shardErrors := catalogClient.ListEntriesInAnyState(ctx)
	documents, err := listDocuments(ctx, store, documentPrefix)
	if err := errors.Join(err, shardErrors.ToError()); err != nil {
		return err
	}
	listedVMs, usedImages := map[ids.VMID]bool{}, map[vmrecord.ImageID]bool{}
	for _, entry := range entries {
		listedVMs[entry.Record.ID], usedImages[entry.Record.ImageID] = true, true
	}
	for _, document := range documents {
		// Only a tombstone proves a deletion. A recovered catalog can lack a VM whose hosts are down.
		if listedVMs[document.ID] || !catalog.LocateVM(ctx, s.Transport, catalogClient.Members, document.ID).IsRemoved {
			usedImages[document.ImageID] = true
		} else {
			err = errors.Join(err, collectVM(ctx, store, document))
		}
	}
	err = errors.Join(err, collectPacks(ctx, store))
	for _, candidate := range images {
		if candidate.IsDeleted() && !usedImages[candidate.ID] {
			err = errors.Join(err, s.Provisioner.Images.CollectImage(ctx, store, candidate))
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

// publishImages stores the complete images, if this host leads the settings. The next call repeats a failed put.
func (s *Service) publishImages(ctx context.Context) {
	if !s.Provisioner.Catalog.IsSettingsLeader() {
		s.publishedIndex = ""
		return
	}
	images, isKnown := s.Provisioner.Images.GetCachedImages()
	data := wire.Encode(imageIndex{formatVersion, slices.DeleteFunc(images, func(i image.Image) bool { return i.IsDeleted() || i.Manifest == "" })})
	if !isKnown || string(data) != s.publishedIndex && s.Objects.GetStore().PutVerified(ctx, imageIndexName, data, metadataPriority) != nil {
		data = nil
	}
	s.publishedIndex = string(data)
}
