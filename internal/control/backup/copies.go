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
	"evac/internal/disk/vmhead"
)

// This file recognizes a VM that its cluster has lost and then restored. No tombstone ever removes it from the bucket.

// markSourceAsCopied follows a finished copy, and does nothing unless the source is in this cluster's bucket. It waits
// for the head of the copy, so that a restore always reports one of the two. The mark outlasts the copy.
func (r *restoration) markSourceAsCopied(ctx context.Context) error {
	store, source, record := r.service.Objects.GetStore(), r.stored.document.ID, r.Entry.Record
	if r.copiedName == "" || !r.service.isOwnSource(r.source) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readBackInterval)
	defer cancel()
	if head, err := vmhead.Load(ctx, store, source); !head.HasDocument() {
		return err
	}
	for {
		if head, _ := vmhead.Load(ctx, store, record.ID); head.Document.ImportID != 0 {
			break
		} else if err := workqueue.Sleep(ctx, pollInterval/2); err != nil {
			return fmt.Errorf("VM %s has its disk, but the object store lacks its spec: %w", record.Spec.Name, err)
		}
	}
	_, err := vmhead.Update(ctx, store, source, func(head *vmhead.Head) error {
		head.IsCopied, head.CopiedVersion = true, checkpoint.GetVersion(r.copiedName)
		return nil
	})
	return err
}

// dropUnusableCopies clears IsCopied for the source of each copy that has no whole checkpoint. It deletes those copies
// from heads, except one with a checkpoint of cluster version 2, which may be whole and have later writes.
func dropUnusableCopies(ctx context.Context, store *objectstore.Store, heads map[ids.VMID]vmhead.Head) {
	for vm, head := range heads {
		source := findCopySource(head.Document, heads)
		if source == 0 {
			continue
		}
		stored, err := loadStoredVM(ctx, store, vm)
		if err != nil {
			continue
		} else if disk, err := stored.findNextDisk(ctx); err != nil || disk.name != "" || !errors.Is(stored.defect, errImportUnfinished) {
			continue
		}
		sourceHead := heads[source]
		sourceHead.IsCopied = false
		if heads[source] = sourceHead; head.Document.SourceVM != 0 || stored.latestName == "" {
			delete(heads, vm)
		}
	}
}

// findCopySource returns the VM of heads that the unfinished import of document copies, or zero.
func findCopySource(document vmhead.Document, heads map[ids.VMID]vmhead.Head) ids.VMID {
	if !document.IsImporting {
		return 0
	}
	for vm, head := range heads {
		if vm == document.SourceVM || head.IsCopied && document.ImportID.IsCopyOf(vm) {
			return vm
		}
	}
	return 0
}

// isSuperseded reports whether the VM of head was copied, and has no later checkpoint than the copied one.
func isSuperseded(ctx context.Context, store *objectstore.Store, head vmhead.Head) (bool, error) {
	if !head.IsCopied {
		return false, nil
	}
	names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(head.Document.ID))
	return !slices.ContainsFunc(checkpoint.ListManifests(names), func(name string) bool { return checkpoint.GetVersion(name) > head.CopiedVersion }), err
}
