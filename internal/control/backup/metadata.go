package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

// This file publishes the objects that are overwritten. A store can lose one, or execute an earlier put after a later
// one, so each is read back once per readBackInterval.

const (
	readBackInterval  = 30 * time.Second
	imageIndexName    = image.Prefix + "index"
	imageIndexVersion = 1
)

type imageIndex struct {
	Version int           `cbor:"1,keyasint"`
	Images  []image.Image `cbor:"2,keyasint,omitempty"`
}

// loadImages accepts a missing index only if no image has objects.
func loadImages(ctx context.Context, store *objectstore.Store) ([]image.Image, error) {
	data, err := store.Get(ctx, imageIndexName, metadataPriority)
	if errors.Is(err, objectstore.ErrNotFound) {
		if names, listErr := checkpoint.ListNames(ctx, store, image.Prefix); len(names) == 0 {
			return nil, listErr
		}
	}
	if err != nil {
		return nil, err
	}
	index, err := wire.Decode[imageIndex](data)
	return index.Images, err
}

// publication is what one task knows of its object.
type publication struct {
	result taskResult
	// content was in the store at readTime. It is nil after a failure.
	content  []byte
	readTime time.Time
}

// publishIfDue calls publish unless the store has lately had content.
func (p *publication) publishIfDue(content []byte, publish func() error) error {
	if bytes.Equal(content, p.content) && time.Since(p.readTime) < readBackInterval {
		return nil
	}
	err := p.result.runTask(publish)
	if p.content, p.readTime = content, time.Now(); err != nil {
		p.content = nil // A put that fails may take effect.
	}
	return err
}

// readBack returns no data for an object that must be stored again. mayBeIntact reports that it may only be unavailable.
func readBack(ctx context.Context, store *objectstore.Store, name string) (data []byte, mayBeIntact bool, err error) {
	if data, err = store.Get(ctx, name, metadataPriority); objectstore.MayObjectBeLost(err) {
		return nil, !objectstore.IsObjectLost(err), nil
	}
	return data, false, err
}

func selectUsableImages(images []image.Image) []image.Image {
	return slices.DeleteFunc(images, func(i image.Image) bool { return i.IsDeleted() || i.Manifest == "" })
}

func encodeImageIndex(images []image.Image) []byte {
	return wire.Encode(imageIndex{imageIndexVersion, selectUsableImages(images)})
}

// publishMetadata stores the complete images and the cluster's ID, if this host leads the settings.
func (s *Service) publishMetadata(ctx context.Context) {
	images, isKnown := s.Provisioner.Images.GetCachedImages()
	if !s.Provisioner.Catalog.IsSettingsLeader() || !isKnown {
		s.metadata.content = nil
		_ = s.metadata.result.recordResult(nil)
		return
	}
	_ = s.metadata.publishIfDue(encodeImageIndex(images), func() error { // The next call repeats it.
		if err := s.publishImages(ctx); err != nil {
			return fmt.Errorf("store the list of images: %w", err)
		} else if err := s.Objects.RepairClaim(ctx); err != nil {
			return fmt.Errorf("store the cluster's ID: %w", err)
		}
		return nil
	})
}

func (s *Service) publishImages(ctx context.Context) error {
	store := s.Objects.GetStore()
	stored, mayBeIntact, err := readBack(ctx, store, imageIndexName)
	if err != nil {
		return err
	}
	images, err := s.Provisioner.Images.ListImages(ctx)
	if err == nil && mayBeIntact {
		err = requireKnownImages(ctx, store, images)
	}
	if err == nil {
		index, _ := wire.Decode[imageIndex](stored) // One that cannot be decoded is replaced.
		images, err = keepUnknownImages(ctx, store, images, index.Images)
	}
	if content := encodeImageIndex(images); err == nil && !bytes.Equal(stored, content) {
		return store.PutVerified(ctx, imageIndexName, content, metadataPriority)
	}
	return err
}

// requireKnownImages fails if an index that cannot be read may have the only entry of a stored image.
func requireKnownImages(ctx context.Context, store *objectstore.Store, images []image.Image) error {
	names, err := checkpoint.ListNames(ctx, store, image.Prefix)
	for _, name := range checkpoint.ListManifests(names) {
		if !slices.ContainsFunc(images, func(i image.Image) bool { return strings.HasPrefix(name, i.GetPrefix()) }) {
			return fmt.Errorf("object %s may list the unknown image %s: %w", imageIndexName, name, objectstore.ErrInterrupted)
		}
	}
	return err
}

// keepUnknownImages adds to images those of published that it has no entry for, as in an old data directory or a
// recovered catalog. A deleted image keeps its entry until it has left the index, and then loses its manifest.
func keepUnknownImages(ctx context.Context, store *objectstore.Store, images, published []image.Image) ([]image.Image, error) {
	isKnown := map[vmrecord.ImageID]bool{}
	for _, known := range images {
		isKnown[known.ID] = true
	}
	for _, unknown := range slices.DeleteFunc(published, func(i image.Image) bool { return isKnown[i.ID] }) {
		if _, err := checkpoint.LoadManifest(ctx, store, unknown.Manifest, metadataPriority); err == nil {
			images = append(images, unknown)
		} else if !objectstore.IsObjectLost(err) {
			return nil, err
		}
	}
	// A name belongs to the latest image that has had it.
	images, createTimes := selectUsableImages(images), map[string]time.Time{}
	for _, usable := range images {
		if usable.CreateTime.After(createTimes[usable.Name]) {
			createTimes[usable.Name] = usable.CreateTime
		}
	}
	return slices.DeleteFunc(images, func(i image.Image) bool { return i.CreateTime.Before(createTimes[i.Name]) }), nil
}
