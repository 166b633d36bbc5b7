package simulation

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/network/transport"
	productgateway "evac/internal/route/gateway"
)

func (c *Cluster) serveGatewayStats(g *gateway, peers *transport.Transport) {
	productgateway.StatsMethod.Handle(peers, func(context.Context, ids.HostID, struct{}) (productgateway.Stats, error) {
		return c.buildGatewayStats(g), nil
	})
}

func (c *Cluster) buildGatewayStats(g *gateway) productgateway.Stats {
	stats := productgateway.Stats{RouteCount: g.client.GetTable().CountValidRoutes(), StalePacketsRejected: g.stalePacketCount.Load()}
	stats.SupersededRouteCount = g.client.GetTable().CountSupersededRoutes()
	_, stats.BlockedRouteCount = g.client.CountBlockedRoutes()
	for _, host := range c.ListHosts() {
		if p := host.process.Load(); p != nil && c.canDeliver(p.id, g.id) {
			stats.AgentCount++
		}
	}
	return stats
}

// ListGatewayStats returns the statistics of each gateway.
func (c *Cluster) ListGatewayStats() (stats []productgateway.Stats) {
	for _, g := range c.gateways {
		stats = append(stats, c.buildGatewayStats(g))
	}
	return stats
}

// IsolateGateways blocks all traffic of every gateway until Heal.
func (c *Cluster) IsolateGateways() {
	c.Logf("isolate the gateways")
	for _, g := range c.gateways {
		c.blockTraffic([]ids.HostID{g.id}, c.listOtherIDs(g.id))
		c.blockTraffic(c.listOtherIDs(g.id), []ids.HostID{g.id})
	}
}
