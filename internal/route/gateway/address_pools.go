package gateway

import (
	"log/slog"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport"
	"evac/internal/route/directory"
	"evac/internal/route/gateway/poolclaim"
)

func (f *forwarder) newPoolClaimer(config Config, peers *transport.Transport, members membership.Directory, names *directory.Directory, logger *slog.Logger) *poolclaim.Claimer {
	claims := poolclaim.Config{
		Transport: peers, Members: members, OnRound: f.leases.SetPools, Logger: logger,
		OnPoolChange: func(pools catalog.PoolCopy) {
			f.path.public.setPools(pools)
			names.SetPools(pools.Pools)
		},
		IsForwarding: func() bool { return f.path.getFailure() == "" },
		// The leases do not depend on the catalog, and the catalog covers a cluster without VMs.
		HasReachedMajority: func(maxAge time.Duration) bool {
			return f.table.AreMostLeasesRenewed(maxAge) || names.HaveMostShardsLeaders(maxAge) && !f.leases.AreMostRoutesBlocked()
		},
	}
	if config.PoolHook != "" {
		claims.RunHook = poolclaim.Hook{Command: config.PoolHook, GatewayAddress: config.Address.Addr()}.RunCommand
	}
	return poolclaim.New(claims)
}
