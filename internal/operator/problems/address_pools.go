package problems

import (
	"slices"

	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/operator/clusterstate"
)

// checkAddressPools reports the failures of hooks, and the first pool without a gateway of each zone.
func (f *finder) checkAddressPools() {
	for index := range f.Hosts {
		if host := &f.Hosts[index]; host.Gateway.Pools.HookFailure != "" {
			f.addProblem(KindPoolHookFailing, SubjectHost, host.Member.Name, "%s", host.Gateway.Pools.HookFailure)
		}
	}
	for _, zone := range f.AddressPools.ListZones() {
		unserved := slices.DeleteFunc(f.AddressPools.SelectZone(zone), func(pool addresspool.Pool) bool {
			return len(clusterstate.ListPoolGateways(f.Hosts, pool)) > 0
		})
		if len(unserved) > 0 {
			f.addProblem(KindPoolWithoutGateway, SubjectAddress, unserved[0].Prefix.String(), "no gateway serves this pool of zone %s (such pools: %d)", zone, len(unserved))
		}
	}
}
