package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

// This file recognizes a VM that its cluster has lost and then restored. No tombstone ever removes it from the bucket.

const copiedPrefix = "copied/"

// markSourceAsCopied follows a finished copy, and does nothing unless the source is in this cluster's bucket. It waits
// for the document of the copy, so that a restore always reports one of the two. The marker outlasts the copy.
func (r *restoration) markSourceAsCopied(ctx context.Context) error {
	store, source := r.service.Objects.GetStore(), r.stored.document.ID
	if store == nil || r.copiedName == "" || !store.HasKey(r.source.Secrets.Key) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readBackInterval)
	defer cancel()
	if documents, err := listDocuments(ctx, store, getDocumentPrefix(source)); len(documents) == 0 {
		return err
	}
	for {
		record := r.Entry.Record
		if stored, err := loadObject[Document](ctx, store, Document{ID: record.ID, ImageID: record.ImageID}.getName()); err == nil && stored.ImportID != 0 {
			return store.PutVerified(ctx, checkpoint.GetMarkerName(copiedPrefix, source), wire.Encode(checkpoint.GetVersion(r.copiedName)), metadataPriority)
		} else if err := workqueue.Sleep(ctx, pollInterval/2); err != nil {
			return fmt.Errorf("VM %s has its disk, but the object store lacks its spec: %w", record.Spec.Name, err)
		}
	}
}

// dropUnusableCopies deletes from markers the source of each copy that has no whole checkpoint. It returns documents
// without those copies, except one with a checkpoint of cluster version 2, which may be whole and have later writes.
func (s *Service) dropUnusableCopies(ctx context.Context, source Source, documents []Document, markers map[ids.VMID]objectstore.ObjectInfo) []Document {
	return slices.DeleteFunc(slices.Clone(documents), func(document Document) bool {
		if !document.IsImporting {
			return false
		}
		sourceIndex := slices.IndexFunc(documents, func(other Document) bool {
			return other.ID == document.SourceVM || document.ImportID.IsCopyOf(other.ID) && markers[other.ID].Name != ""
		})
		if sourceIndex < 0 {
			return false
		}
		stored, err := s.loadStoredVM(ctx, source, document.ID)
		if err != nil {
			return false
		} else if disk, err := stored.findNextDisk(ctx); err != nil || disk.name != "" || !errors.Is(stored.defect, errImportUnfinished) {
			return false
		}
		delete(markers, documents[sourceIndex].ID)
		return document.SourceVM != 0 || stored.latestName == ""
	})
}

// findCopiedVMs returns the marked VMs that have no later checkpoint than the copied one.
func findCopiedVMs(ctx context.Context, store *objectstore.Store, documents []Document, markers map[ids.VMID]objectstore.ObjectInfo) (map[ids.VMID]bool, error) {
	isCopied := map[ids.VMID]bool{}
	for _, document := range documents {
		if markers[document.ID].Name == "" {
			continue
		}
		copiedVersion, err := loadObject[uint64](ctx, store, markers[document.ID].Name)
		if err != nil && !objectstore.IsObjectLost(err) {
			return nil, err
		}
		names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(document.ID))
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(checkpoint.ListManifests(names), func(name string) bool { return checkpoint.GetVersion(name) > copiedVersion }) {
			isCopied[document.ID] = true
		}
	}
	return isCopied, nil
}
