package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

// This file recognizes a VM that its cluster has lost and then restored. No tombstone ever removes it from the bucket.

const copiedPrefix = "copied/"

// getSourceVM returns the value of Document.SourceVM.
func getSourceVM(record vmrecord.Record) ids.VMID {
	if source, err := ids.Parse[ids.VMID](path.Dir(record.ImportSource)); err == nil && source != record.ID {
		return source
	}
	return 0
}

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

// lacksWholeDisk reports a copy whose checkpoints all precede the end of its import. Its source stands for it.
func (s *Service) lacksWholeDisk(ctx context.Context, source Source, vm ids.VMID) bool {
	stored, err := s.loadStoredVM(ctx, source, vm)
	if err != nil {
		return false
	}
	disk, err := stored.findNextDisk(ctx)
	return err == nil && disk.name == "" && errors.Is(stored.defect, errImportUnfinished)
}

// findCopiedVMs returns the marked VMs that have no later checkpoint than the copied one.
func findCopiedVMs(ctx context.Context, store *objectstore.Store, documents, unusableCopies []Document) (map[ids.VMID]bool, error) {
	markers, err := checkpoint.ListMarkers(ctx, store, copiedPrefix)
	if err != nil {
		return nil, err
	}
	for _, unusable := range unusableCopies {
		delete(markers, unusable.SourceVM)
	}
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
