package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
)

const maxConcurrentLoads = 64

// openSource fails unless another cluster has written to source. Nothing is ever written there.
func (s *Service) openSource(ctx context.Context, source Source) (*objectstore.Store, error) {
	store, err := s.Objects.OpenStore(source.URL, source.Secrets)
	if err != nil {
		return nil, err
	}
	if _, err = store.GetOwner(ctx); errors.Is(err, objectstore.ErrNotFound) {
		return nil, fmt.Errorf("the objects of this data key at %s: %w; the URL must have the cluster's prefix", source.URL, ErrNotFound)
	}
	return store, err
}

// ListBackups returns the VMs and the images of source. Of several VMs with one name, it returns the
// latest: the others were deleted. A document that cannot be read has only its IDs, and RestoreVM reports why.
func (s *Service) ListBackups(ctx context.Context, source Source) ([]Document, []image.Image, error) {
	store, err := s.openSource(ctx, source)
	if err != nil {
		return nil, nil, err
	}
	documents, err := listDocuments(ctx, store, documentPrefix)
	if err != nil {
		return nil, nil, err
	}
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for index, listed := range documents {
		loads.Go(func() error {
			loaded, err := loadObject[Document](ctx, store, listed.getName())
			if err == nil {
				documents[index] = loaded
			}
			return ctx.Err()
		})
	}
	images, err := loadImages(ctx, store)
	if err := errors.Join(err, loads.Wait()); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(documents, func(a, b Document) int {
		return cmp.Or(cmp.Compare(a.Spec.Name, b.Spec.Name), b.CreateTime.Compare(a.CreateTime))
	})
	return slices.CompactFunc(documents, func(a, b Document) bool { return a.Spec.Name != "" && a.Spec.Name == b.Spec.Name }), images, nil
}

func loadImages(ctx context.Context, store *objectstore.Store) ([]image.Image, error) {
	index, err := loadObject[imageIndex](ctx, store, imageIndexName)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	}
	return index.Images, err
}

// RestoreImage copies an image of source, unless this cluster has one of its name.
func (s *Service) RestoreImage(ctx context.Context, source Source, id vmrecord.ImageID) (isRestored bool, err error) {
	store, err := s.openSource(ctx, source)
	if err != nil {
		return false, err
	}
	images, err := loadImages(ctx, store)
	index := slices.IndexFunc(images, func(i image.Image) bool { return i.ID == id })
	if index < 0 {
		return false, cmp.Or(err, fmt.Errorf("image %016x: %w", uint64(id), ErrNotFound))
	}
	reader, err := checkpoint.Open(ctx, store, images[index].Manifest, copyPriority)
	if err == nil {
		_, err = s.CopyToImage(ctx, images[index].Name, reader)
	}
	if errors.Is(err, image.ErrExists) {
		return false, nil
	}
	return err == nil, err
}

// RestoredVM is the result of RestoreVM.
type RestoredVM struct {
	Entry catalog.Entry
	// IsRestored is false if the VM's disk was not written, because it has other data.
	IsRestored     bool
	CheckpointTime time.Time
}

// RestoreVM creates a VM of source with its latest checkpoint, and starts it if it was running. It
// writes only to the disk of a VM with an equal spec that awaits its first import. After ErrOutdated the VM is stopped.
func (s *Service) RestoreVM(ctx context.Context, source Source, vm ids.VMID, staysStopped bool) (result RestoredVM, err error) {
	document, manifest, err := s.loadBackup(ctx, source, vm)
	if err != nil {
		return result, err
	}
	if manifest.Name != "" { // The document can be older than the disk's growth.
		reader, err := s.openCheckpoint(ctx, source, manifest.Name)
		if err != nil {
			return result, err
		}
		document.Spec.DiskBytes = max(document.Spec.DiskBytes, reader.Manifest.SizeBytes)
	}
	p := s.Provisioner
	if result.Entry, _, err = p.CreateVM(ctx, provision.Request{Spec: document.Spec, AwaitsImport: true}); err != nil {
		return result, err
	}
	record, err := vmrecord.Type.Read(ctx, p.Groups, result.Entry.Record.ID)
	if err == nil && record.ImportState == vmrecord.ImportAwaited {
		record, err = s.importCheckpoint(ctx, result.Entry, source, manifest.Name, func(current vmrecord.Record) error {
			if current.ImportState != vmrecord.ImportAwaited {
				return fmt.Errorf("another import into VM %s has completed: %w", current.Spec.Name, vmrecord.ErrConflict)
			}
			return nil
		})
		result.IsRestored, result.CheckpointTime = true, manifest.ModifiedTime
	}
	mustStart := document.IsRunning && !staysStopped && record.ImportState == vmrecord.ImportComplete && record.BootID == 0
	if err == nil && manifest.isOutdated && (mustStart || result.IsRestored) {
		err = fmt.Errorf("%w; the VM is stopped and has its disk as of %s; evac vm start %s accepts that", ErrOutdated, manifest.ModifiedTime.UTC().Format(time.RFC3339), record.Spec.Name)
	} else if err == nil && mustStart {
		record, err = p.SetIntent(ctx, record.ID, vmrecord.IntentRunning)
	}
	result.Entry.Record = record
	return result, err
}

type storedManifest struct {
	objectstore.ObjectInfo
	// isOutdated reports that the source has the manifest of a later checkpoint, which cannot be restored.
	isOutdated bool
}

// loadBackup returns no manifest for a disk that never had a checkpoint.
func (s *Service) loadBackup(ctx context.Context, source Source, vm ids.VMID) (document Document, manifest storedManifest, err error) {
	store, err := s.openSource(ctx, source)
	if err != nil {
		return document, manifest, err
	}
	listed, err := listDocuments(ctx, store, fmt.Sprintf("%s%016x", documentPrefix, uint64(vm)))
	if len(listed) == 0 {
		return document, manifest, cmp.Or(err, fmt.Errorf("VM %v: %w", vm, ErrNotFound))
	}
	if document, err = loadObject[Document](ctx, store, listed[0].getName()); err != nil {
		return document, manifest, err
	} else if document.IsImporting {
		return document, manifest, fmt.Errorf("an import into VM %s was unfinished, so its checkpoint is no whole disk: %w", document.Spec.Name, vmrecord.ErrConflict)
	}
	names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(vm))
	if err != nil || document.IsEmpty && !slices.ContainsFunc(names, checkpoint.IsManifestName) {
		return document, manifest, err
	}
	reader, err := checkpoint.OpenLatestIntact(ctx, store, vm, copyPriority)
	if err != nil {
		return document, manifest, err
	}
	objects, err := store.List(ctx, strings.TrimSuffix(reader.Name, path.Ext(reader.Name))) // One of its two objects may be missing.
	if len(objects) == 0 {
		return document, manifest, cmp.Or(err, objectstore.ErrNotFound)
	}
	return document, storedManifest{objectstore.ObjectInfo{Name: reader.Name, ModifiedTime: objects[0].ModifiedTime}, checkpoint.HasLaterManifest(names, reader.Name)}, nil
}
