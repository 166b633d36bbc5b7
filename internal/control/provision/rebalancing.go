package provision

import (
	"context"

	"evac/internal/cluster/catalog"
)

var rebalancingPauseSetting = catalog.Setting[bool]{Name: "pause-rebalancing"}

// IsRebalancingPaused does not block. It is true until the host has learned the cluster's settings.
func (p *Provisioner) IsRebalancingPaused() bool {
	isPaused, isKnown := rebalancingPauseSetting.GetCached(p.Catalog)
	return isPaused || !isKnown
}

// ReadRebalancingPause returns the committed setting.
func (p *Provisioner) ReadRebalancingPause(ctx context.Context) (bool, error) {
	return rebalancingPauseSetting.Read(ctx, p.Catalog)
}

// SetRebalancingPause commits the setting. Moves that have been announced continue.
func (p *Provisioner) SetRebalancingPause(ctx context.Context, isPaused bool) error {
	return rebalancingPauseSetting.SetValue(ctx, p.Catalog, isPaused)
}
