package provision

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// FindOrigin returns the image of spec, if a new disk of spec can start from it.
func (p *Provisioner) FindOrigin(ctx context.Context, spec vmrecord.Spec) (found image.Image, err error) {
	if _, err = p.Images.Objects.RequireStore(ctx); err != nil {
		return found, err
	}
	if found, err = p.Images.FindImage(ctx, spec.Image); err == nil && found.SizeBytes > spec.DiskBytes {
		err = fmt.Errorf("%w: a disk of %s cannot hold the %s of image %s",
			vmrecord.ErrInvalidSpec, units.FormatBytes(spec.DiskBytes), units.FormatBytes(found.SizeBytes), found.Name)
	}
	return found, err
}

// loadOrigin sets imageID and origin, if the disk starts from an image.
func (p *Provisioner) loadOrigin(ctx context.Context, c *creation) error {
	if c.Spec.Image == "" || c.AwaitsImport {
		return nil
	}
	found, err := p.FindOrigin(ctx, c.Spec)
	if err != nil {
		return err
	}
	store, err := p.Images.Objects.RequireStore(ctx)
	if err != nil {
		return err
	}
	c.imageID = found.ID
	c.origin, err = checkpoint.LoadManifest(ctx, store, found.Manifest, objectstore.FixedPriority(linksched.ClassControl))
	return err
}

// createDisk follows the registration of the entry. An image is collected only if a listing after its
// deletion shows no entry with its ID, so an image that is not deleted now outlives the VM.
func (p *Provisioner) createDisk(ctx context.Context, c *creation, hosts []ids.HostID) error {
	if c.imageID == 0 {
		return p.Disks.CreateDisk(ctx, c.vm, c.Spec.DiskBytes, hosts, c.entry.Voters...)
	}
	if current, err := p.Images.FindImage(ctx, c.Spec.Image); err != nil {
		return err
	} else if current.ID != c.imageID {
		return fmt.Errorf("image %s was replaced", c.Spec.Image)
	}
	return p.Disks.CloneDisk(ctx, c.vm, c.Spec.DiskBytes, c.origin, hosts, c.entry.Voters...)
}
