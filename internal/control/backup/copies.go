package backup

import (
	"context"
	"fmt"
	"path"
	"slices"

	"evac/internal/base/ids"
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

// markSourceAsCopied follows the checkpoint of the finished import of record. The marker outlasts that VM.
func (s *Service) markSourceAsCopied(ctx context.Context, record vmrecord.Record) error {
	store, source := s.Objects.GetStore(), getSourceVM(record)
	if source == 0 {
		return nil
	} else if documents, err := listDocuments(ctx, store, getDocumentPrefix(source)); len(documents) == 0 {
		return err
	}
	return store.PutVerified(ctx, fmt.Sprintf("%s%016x", copiedPrefix, uint64(source)), wire.Encode(checkpoint.GetVersion(record.ImportSource)), metadataPriority)
}

// findCopiedVMs returns the VMs whose copy has their name, and the marked ones that have no later checkpoint than the copied one.
func findCopiedVMs(ctx context.Context, store *objectstore.Store, documents []Document) (map[ids.VMID]bool, error) {
	markers, err := checkpoint.ListMarkers(ctx, store, copiedPrefix)
	if err != nil {
		return nil, err
	}
	isCopied := map[ids.VMID]bool{}
	for _, document := range documents {
		if document.SourceVM != 0 && slices.ContainsFunc(documents, func(source Document) bool {
			return source.ID == document.SourceVM && source.Spec.Name == document.Spec.Name
		}) {
			isCopied[document.SourceVM] = true
		}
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
