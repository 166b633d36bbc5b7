package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

// This file publishes the objects that are overwritten. A store can lose one, or execute an earlier put after a later
// one, so each is read back once per readBackInterval.

const readBackInterval = 30 * time.Second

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
	err := publish()
	if p.content, p.readTime = content, time.Now(); err != nil {
		p.content = nil // A put that fails may take effect.
	}
	return p.result.recordResult(err)
}

// readBack returns no data for an object that must be stored again.
func readBack(ctx context.Context, store *objectstore.Store, name string) ([]byte, error) {
	data, err := store.Get(ctx, name, metadataPriority)
	if objectstore.IsObjectLost(err) {
		return nil, nil
	}
	return data, err
}

func selectUsableImages(images []image.Image) []image.Image {
	return slices.DeleteFunc(images, func(i image.Image) bool { return i.IsDeleted() || i.Manifest == "" })
}

func encodeImageIndex(images []image.Image) []byte {
	return wire.Encode(imageIndex{formatVersion, selectUsableImages(images)})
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
	stored, err := readBack(ctx, store, imageIndexName)
	if err != nil {
		return err
	}
	images, err := s.Provisioner.Images.ListImages(ctx)
	if content := encodeImageIndex(images); err == nil && !bytes.Equal(stored, content) {
		return store.PutVerified(ctx, imageIndexName, content, metadataPriority)
	}
	return err
}
