package clusterstate

import (
	"context"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol"
)

// readHostPools returns the zero value without pools, and if their shard does not answer, which the snapshot shows anyway.
func (c *Collector) readHostPools(ctx context.Context) hostpool.Overview {
	if specs, _ := catalog.HostPools.GetCached(c.Catalog); len(specs) == 0 {
		return hostpool.Overview{}
	}
	readCtx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	overview, _ := poolcontrol.ReadOverview(readCtx, c.Catalog)
	if ctx.Err() != nil { // The controller is not to blame.
		return hostpool.Overview{}
	}
	return overview
}
