package metrics

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"evac/internal/route/gateway"
)

// Gateway is the Source of a gateway.
type Gateway struct {
	Name     string
	GetStats func() gateway.Stats
}

// CheckReady implements Source.
func (g Gateway) CheckReady(context.Context) error {
	stats := g.GetStats()
	if stats.ForwardingFailure != "" {
		return errors.New(stats.ForwardingFailure)
	}
	if stats.AgentCount == 0 {
		return errors.New("the gateway knows no live agent")
	}
	if stats.Pools.Degradation != "" {
		return errors.New("the gateway is degraded: " + stats.Pools.Degradation)
	}
	if stats.Pools.IsStarting {
		return errors.New("the gateway cannot take over from another yet")
	}
	return nil
}

// Collect implements Source.
func (g Gateway) Collect(samples chan<- prometheus.Metric) {
	stats := g.GetStats()
	sendGauge(samples, "evac_gateway_info", "Constant 1.", 1, "host", g.Name)
	sendGauge(samples, "evac_gateway_agents", "Agents that gossip reports alive.", stats.AgentCount)
	sendGauge(samples, "evac_gateway_fence_blocked_agents", "Agents that reach the packet port but not the fence port.", stats.FenceBlockedAgentCount)
	sendGauge(samples, "evac_gateway_leased_routes", "Routes with an owner and a valid lease.", stats.RouteCount)
	sendFlag(samples, "evac_gateway_forwarding", "0 while the kernel's configuration keeps packets from clients or VMs.", stats.ForwardingFailure == "")
	sendFlag(samples, "evac_gateway_degraded", "1 while the gateway has a defect, or is later or lossier than another.", stats.Pools.Degradation != "")
	sendCounter(samples, "evac_gateway_repairs_total", "Restorations of the kernel's configuration.", stats.RepairCount)
	sendCounter(samples, "evac_gateway_forwarded_packets_total", "IP packets forwarded in either direction.", stats.ForwardedPackets)
	sendCounter(samples, "evac_gateway_datagrams_total", "Overlay datagrams sent and received.", stats.Datagrams)
	for direction, counts := range map[string]map[string]int64{"sent": stats.DatagramKinds.Sent, "received": stats.DatagramKinds.Received} {
		for kind, count := range counts {
			sendCounter(samples, "evac_gateway_datagrams_by_kind_total", "Overlay datagrams by the kind of their last record.", count, "direction", direction, "kind", kind)
		}
	}
	for direction, count := range map[string]int64{"to_guest": stats.HeldInboundPackets, "from_guest": stats.HeldOutboundPackets} {
		sendCounter(samples, "evac_gateway_held_packets_total", "Packets that have waited for a route, a lease or a permit.", count, "direction", direction)
	}
	sendGauge(samples, "evac_gateway_packing_interval_seconds", "How long a packet can wait to share a datagram.", stats.PackingInterval.Seconds())
	sendCounter(samples, "evac_gateway_forwarded_bytes_total", "IP bytes forwarded in either direction.", stats.ForwardedBytes)
	for kind, count := range map[string]int64{"packet": stats.StalePacketsRejected, "announcement": stats.StaleAnnouncementsRejected} {
		sendStaleRejections(samples, kind, count)
	}
	for reason, count := range map[string]int64{
		"unroutable": stats.UnroutablePackets, "invalid_packet": stats.InvalidPackets,
		"invalid_datagram": stats.InvalidDatagrams, "send_failure": stats.SendFailures, "overload": stats.OverloadPackets,
		"public_rate": stats.PublicPacketsLimited,
	} {
		sendDroppedPackets(samples, reason, count)
	}
}

func sendStaleRejections(samples chan<- prometheus.Metric, kind string, count int64) {
	sendCounter(samples, "evac_stale_rejections_total", "Operations of superseded owners that were fenced.", count, "kind", kind)
}

func sendDroppedPackets(samples chan<- prometheus.Metric, reason string, count int64) {
	sendCounter(samples, "evac_dropped_packets_total", "Overlay packets that were dropped.", count, "reason", reason)
}
