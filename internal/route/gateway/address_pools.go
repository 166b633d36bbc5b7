package gateway

import (
	"log/slog"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport"
	"evac/internal/route/gateway/poolclaim"
)

func (f *forwarder) newPoolClaimer(config Config, peers *transport.Transport, members membership.Directory, names *nameServer, logger *slog.Logger) *poolclaim.Claimer {
	claims := poolclaim.Config{
		Transport: peers, Members: members, Logger: logger,
		OnRound: func(status poolclaim.Status) {
			f.leases.SetPools(status.Served)
			// The output of a public address must keep to its gateway until the pool has left.
			f.path.isAvoided.Store(status.Degradation != "" && len(status.Served) == 0)
		},
		OnPoolChange: func(pools catalog.PoolCopy) {
			f.path.public.setPools(pools)
			names.Directory.SetPools(pools.Pools)
		},
		IsForwarding: func() bool { return f.path.getFailure() == "" },
		// The leases do not depend on the catalog, and the catalog covers a cluster without VMs.
		HasReachedMajority: func(maxAge time.Duration) bool {
			return f.table.AreMostLeasesRenewed(maxAge) || names.Directory.HaveMostShardsLeaders(maxAge) && !f.leases.AreMostRoutesBlocked()
		},
		Measure: func(reference poolclaim.Reference) poolclaim.Measurement {
			return f.measureService(reference, names, config.PoolHook != "")
		},
	}
	if config.PoolHook != "" {
		claims.RunHook = poolclaim.Hook{Command: config.PoolHook, GatewayAddress: config.Address.Addr()}.RunCommand
	}
	return poolclaim.New(claims)
}

func (f *forwarder) measureService(reference poolclaim.Reference, names *nameServer, hasHook bool) poolclaim.Measurement {
	measurement := f.prober.measureService(reference.MaxDelay)
	clients, err := f.path.clients.checkRoutes(reference.Clients, len(f.path.public.table.Load().byGatewayAddress) > 0)
	if measurement.Clients = clients; err != nil {
		measurement.Defect = err.Error()
	}
	// Without a hook, a load balancer that polls /readyz would never send the client's packet that ends these states.
	if err := f.path.clients.checkLinks(); hasHook && err != nil {
		measurement.Defect = err.Error()
	}
	if hasHook && f.path.isUnproven.Load() {
		measurement.Defect = unprovenPathDefect
	}
	measurement.NameFailure = names.getFailure()
	return measurement
}
