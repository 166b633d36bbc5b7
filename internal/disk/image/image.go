// Package image keeps the named checkpoints from which new disks are cloned.
//
// The list of images is one cluster setting. An image is added before its first object is written,
// completed after its last, and marked as deleted before any is removed. A deleted image has no name
// any more, but stays in the list until package backup has found that no VM was created from it.
package image

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

const (
	// Prefix begins the names of the objects of all images.
	Prefix = "images/"
	// maxImageCount includes the deleted images that VMs still use.
	maxImageCount  = 2000
	cleanupTimeout = 5 * time.Second
)

// The classes of rejections.
var (
	ErrNotFound = wire.NewError("image.not_found", "no such image")
	ErrExists   = wire.NewError("image.exists", "an image with this name exists")
	ErrTooMany  = wire.NewError("image.too_many", "the cluster has too many images")
)

var imagesSetting = catalog.Setting[[]Image]{Name: "images"}

// Image is one entry of the list.
type Image struct {
	ID vmrecord.ImageID `cbor:"1,keyasint"`
	// Name is empty once the image is deleted.
	Name       string    `cbor:"2,keyasint,omitempty"`
	SizeBytes  int64     `cbor:"3,keyasint"`
	CreateTime time.Time `cbor:"4,keyasint"`
	// Manifest is the name of the checkpoint. It is empty until the import is complete.
	Manifest string `cbor:"5,keyasint,omitempty"`
}

// IsDeleted reports that the image will never be the origin of another disk.
func (i Image) IsDeleted() bool { return i.Name == "" }

// GetPrefix returns the common beginning of the names of the image's objects.
func (i Image) GetPrefix() string { return fmt.Sprintf("%s%016x/", Prefix, uint64(i.ID)) }

// GetOriginID returns the image from which the disk of record has last got its whole content, or zero if that was no image.
func GetOriginID(record vmrecord.Record) vmrecord.ImageID {
	if record.ImportID == 0 {
		return record.ImageID
	}
	directory, isImage := strings.CutPrefix(path.Dir(record.ImportSource), Prefix)
	if id, err := ids.Parse[vmrecord.ImageID](directory); err == nil && isImage && !record.HasUnfinishedImport() {
		return id
	}
	return 0
}

// Registry has no state of its own.
type Registry struct {
	Catalog *catalog.Client
	Objects *objectstore.Follower
}

// ListImages returns the committed list, oldest first.
func (r *Registry) ListImages(ctx context.Context) ([]Image, error) {
	return imagesSetting.Read(ctx, r.Catalog)
}

// GetCachedImages is ListImages as of the latest setting that this host knows.
func (r *Registry) GetCachedImages() (images []Image, isKnown bool) {
	return imagesSetting.GetCached(r.Catalog)
}

// FindImage returns the complete image that has name.
func (r *Registry) FindImage(ctx context.Context, name string) (Image, error) {
	images, err := r.ListImages(ctx)
	if index := slices.IndexFunc(images, func(i Image) bool { return !i.IsDeleted() && i.Name == name && i.Manifest != "" }); index >= 0 {
		return images[index], nil
	} else if err == nil {
		err = fmt.Errorf("image %.80q: %w, or its import is incomplete; see evac image list", name, ErrNotFound)
	}
	return Image{}, err
}

// WriteFunc stores a checkpoint under prefix, and returns the name of its manifest.
type WriteFunc func(store *objectstore.Store, prefix string) (manifestName string, err error)

// ImportImage adds the image that write stores. It replaces an incomplete image of that name.
func (r *Registry) ImportImage(ctx context.Context, name string, sizeBytes int64, write WriteFunc) (Image, error) {
	store, err := r.Objects.RequireStore(ctx)
	if err != nil {
		return Image{}, err
	}
	added := Image{ID: ids.New[vmrecord.ImageID](), Name: name, SizeBytes: sizeBytes, CreateTime: time.Now()}
	if _, err := imagesSetting.Update(ctx, r.Catalog, func(images []Image) ([]Image, error) { return addImage(images, added) }); err != nil {
		return Image{}, err
	}
	if added.Manifest, err = write(store, added.GetPrefix()); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = r.DeleteImage(ctx, name, added.ID) // Otherwise the list shows it as incomplete.
		return Image{}, err
	}
	err = r.changeImage(ctx, name, added.ID, func(stored *Image) { *stored = added })
	if errors.Is(err, ErrNotFound) {
		// The collection of the deleted image may have preceded the last uploads.
		return Image{}, errors.Join(fmt.Errorf("the image was deleted or replaced during its import: %w", err), r.deleteUnlistedObjects(ctx, store, added))
	}
	return added, err
}

func (r *Registry) deleteUnlistedObjects(ctx context.Context, store *objectstore.Store, image Image) error {
	images, err := r.ListImages(ctx)
	if err != nil || slices.ContainsFunc(images, func(i Image) bool { return i.ID == image.ID }) {
		return err
	}
	return checkpoint.DeleteAll(ctx, store, image.GetPrefix())
}

func addImage(images []Image, added Image) ([]Image, error) {
	if slices.ContainsFunc(images, func(i Image) bool { return i.ID == added.ID }) {
		return images, nil
	} else if len(images) >= maxImageCount {
		return nil, fmt.Errorf("%w: the limit is %d, including deleted images that VMs use", ErrTooMany, maxImageCount)
	}
	if index := slices.IndexFunc(images, func(i Image) bool { return i.Name == added.Name }); index >= 0 {
		if images[index].Manifest != "" {
			return nil, fmt.Errorf("image %s: %w", added.Name, ErrExists)
		}
		images[index].Name = ""
	}
	return append(images, added), nil
}

// DeleteImage frees name, which must belong to id unless that is zero.
func (r *Registry) DeleteImage(ctx context.Context, name string, id vmrecord.ImageID) error {
	return r.changeImage(ctx, name, id, func(stored *Image) { stored.Name = "" })
}

func (r *Registry) changeImage(ctx context.Context, name string, id vmrecord.ImageID, change func(*Image)) error {
	_, err := imagesSetting.Update(ctx, r.Catalog, func(images []Image) ([]Image, error) {
		index := slices.IndexFunc(images, func(i Image) bool { return !i.IsDeleted() && i.Name == name && (id == 0 || i.ID == id) })
		if index < 0 {
			return nil, fmt.Errorf("image %.80q: %w", name, ErrNotFound)
		}
		id = images[index].ID
		change(&images[index])
		return images, nil
	})
	return err
}

// CollectImage removes a deleted image from which no existing VM was created, with its objects.
func (r *Registry) CollectImage(ctx context.Context, store *objectstore.Store, deleted Image) error {
	if err := checkpoint.DeleteAll(ctx, store, deleted.GetPrefix()); err != nil {
		return err
	}
	_, err := imagesSetting.Update(ctx, r.Catalog, func(images []Image) ([]Image, error) {
		return slices.DeleteFunc(images, func(i Image) bool { return i.ID == deleted.ID }), nil
	})
	return err
}
