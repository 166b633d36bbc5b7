package provision

import (
	"cmp"
	"context"

	"evac/internal/cluster/catalog"
)

// groupSizeSetting overrides Provisioner.InitialGroupSize once an operator has set it.
var groupSizeSetting = catalog.Setting[int]{Name: "group-size"}

// GetGroupSize returns the number of voters of each VM, disk and address group, without blocking. Until
// the host has reached the catalog, isKnown is false and size is the one that the cluster was created with.
func (p *Provisioner) GetGroupSize() (size int, isKnown bool) {
	size, isKnown = groupSizeSetting.GetCached(p.Catalog)
	return cmp.Or(size, p.InitialGroupSize), isKnown
}

// ReadGroupSize is a linearizable GetGroupSize.
func (p *Provisioner) ReadGroupSize(ctx context.Context) (int, error) {
	size, err := groupSizeSetting.Read(ctx, p.Catalog)
	return cmp.Or(size, p.InitialGroupSize), err
}

// SetGroupSize commits a size that placement.ValidateGroupSize accepts. The reconcilers then resize every group.
func (p *Provisioner) SetGroupSize(ctx context.Context, size int) error {
	return groupSizeSetting.SetValue(ctx, p.Catalog, size)
}
