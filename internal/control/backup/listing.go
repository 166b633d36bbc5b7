package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// This file lists the VMs and images of a bucket for a restore. Nothing is written there.

// Listing is the content of a Source.
type Listing struct {
	// Documents has the latest of several VMs with one name, and EarlierDocuments the others. CopiedDocuments has
	// those that the cluster had restored itself, and DeletedDocuments the deleted ones that retain a checkpoint.
	Documents, EarlierDocuments, CopiedDocuments, DeletedDocuments []vmhead.Document
	// DocumentErrors has the VMs whose documents cannot be read. Documents has only their IDs.
	DocumentErrors map[ids.VMID]error
	Images         []image.Image
	// ImagesError is set if the list of images cannot be read.
	ImagesError error
}

// addDocuments sorts documents into Documents and EarlierDocuments.
func (l *Listing) addDocuments(documents []vmhead.Document) {
	slices.SortFunc(documents, compareDocuments)
	for index, document := range documents {
		if index > 0 && document.Spec.Name != "" && documents[index-1].Spec.Name == document.Spec.Name {
			l.EarlierDocuments = append(l.EarlierDocuments, document)
		} else {
			l.Documents = append(l.Documents, document)
		}
	}
}

// compareDocuments orders by name, and the VMs of one name latest first.
func compareDocuments(a, b vmhead.Document) int {
	return cmp.Or(cmp.Compare(a.Spec.Name, b.Spec.Name), b.CreateTime.Compare(a.CreateTime), cmp.Compare(a.ID, b.ID))
}

// ListBackups returns the VMs and the images of source. An object that cannot be read costs only what it describes.
func (s *Service) ListBackups(ctx context.Context, source Source) (Listing, error) {
	store, err := s.Objects.OpenStore(source.URL, source.Secrets)
	if err != nil {
		return Listing{}, err
	}
	heads, documentErrors, err := loadAllHeads(ctx, store)
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{DocumentErrors: documentErrors}
	if listing.Images, listing.ImagesError = loadImages(ctx, store); len(heads)+len(documentErrors)+len(listing.Images) == 0 {
		if _, err = store.GetOwner(ctx); errors.Is(err, objectstore.ErrNotFound) {
			return listing, fmt.Errorf("the objects of this data key at %s: %w; the URL must have the cluster's prefix", source.URL, ErrNotFound)
		} else if err != nil {
			return listing, err
		}
	}
	_, _ = s.readSourceState(ctx, source, store) // It only shortens the wait of a later restore.
	var documents []vmhead.Document
	for vm := range documentErrors {
		documents = append(documents, vmhead.Document{ID: vm})
	}
	for vm, head := range heads {
		if head.IsDeleted() {
			if delete(heads, vm); isRestorable(head) {
				listing.DeletedDocuments = append(listing.DeletedDocuments, head.Document)
			}
		}
	}
	dropUnusableCopies(ctx, store, heads)
	for _, head := range heads {
		if isCopied, err := isSuperseded(ctx, store, head); err != nil {
			return listing, err
		} else if isCopied {
			listing.CopiedDocuments = append(listing.CopiedDocuments, head.Document)
		} else {
			documents = append(documents, head.Document)
		}
	}
	listing.addDocuments(documents)
	slices.SortFunc(listing.CopiedDocuments, compareDocuments)
	slices.SortFunc(listing.DeletedDocuments, compareDocuments)
	return listing, nil
}

// isRestorable reports whether head has a spec, and the bucket keeps checkpoints for it.
func isRestorable(head vmhead.Head) bool {
	return head.HasDocument() && (!head.IsDeleted() || !head.Retention.IsZero())
}

// listStoredVMs returns the VMs that have a head or objects of a disk, in ascending order.
func listStoredVMs(ctx context.Context, store *objectstore.Store) ([]ids.VMID, error) {
	vms, err := checkpoint.ListDisks(ctx, store)
	if err != nil {
		return nil, err
	}
	listing, err := vmhead.ListHeads(ctx, store)
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(vms, maps.Keys(listing))))), err
}

// loadAllHeads returns the heads that have a document or a deletion, and the reason why each other VM has neither.
func loadAllHeads(ctx context.Context, store *objectstore.Store) (heads map[ids.VMID]vmhead.Head, errs map[ids.VMID]error, _ error) {
	vms, err := listStoredVMs(ctx, store)
	if err != nil {
		return nil, nil, err
	}
	heads, loadErr := vmhead.LoadHeads(ctx, store, vms...)
	errs = map[ids.VMID]error{}
	for _, vm := range vms {
		head, isLoaded := heads[vm]
		if head.HasDocument() || head.IsDeleted() {
			continue
		}
		if delete(heads, vm); head.Damage != nil || !isLoaded && loadErr != nil {
			errs[vm] = cmp.Or(head.Damage, loadErr)
		} else if names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(vm)); err != nil {
			return nil, nil, err
		} else if hasOwnCheckpoint(names) {
			errs[vm] = fmt.Errorf("the spec of VM %v: %w", vm, objectstore.ErrNotFound)
		}
	}
	return heads, errs, ctx.Err()
}

// hasOwnCheckpoint takes the objects of a disk. The first manifest of a clone does not count, because it only refers to
// its image, and a failed creation can leave one.
func hasOwnCheckpoint(names []string) bool {
	return slices.ContainsFunc(names, checkpoint.IsManifestName) && slices.ContainsFunc(names, func(name string) bool {
		return !checkpoint.IsManifestName(name) || checkpoint.GetVersion(name) > 1
	})
}
