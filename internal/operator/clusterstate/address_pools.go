package clusterstate

import "evac/internal/cluster/catalog/addresspool"

// ListPoolGateways returns the names of those of hosts that serve pool.
func ListPoolGateways(hosts []Host, pool addresspool.Pool) (names []string) {
	for index := range hosts {
		if host := &hosts[index]; host.IsReachable && host.Gateway.Pools.Served.Contains(pool.Prefix.Addr()) {
			names = append(names, host.Member.Name)
		}
	}
	return names
}
