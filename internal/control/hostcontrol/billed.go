package hostcontrol

import (
	"evac/internal/cluster/membership"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// addBilledTotals fills in the bytes sent to other zones, and the use of the object store.
func (c *Controller) addBilledTotals(detail *Detail) {
	statistics := c.Objects.GetStatistics()
	detail.ObjectStoreBytes, detail.BilledTotals = statistics.SumWireBytes(), map[string]int64{"object_store_throttled_requests": statistics.ThrottledCount}
	for operation, count := range statistics.RequestCounts {
		detail.BilledTotals["object_store_"+objectstore.Operation(operation).String()+"_requests"] = count
	}
	var crossZoneBytes [linksched.ClassCount]int64
	var gatewayBytes int64
	local, _ := c.Members.GetMember(c.Transport.GetHost())
	for host, counters := range c.Transport.GetScheduler().GetBytesByPeer() {
		if peer, _ := c.Members.GetMember(host); peer.Zone != "" && peer.Zone != local.Zone {
			for class, byteCount := range counters[linksched.Egress] {
				crossZoneBytes[class] += byteCount
			}
			if peer.Role == membership.RoleGateway {
				gatewayBytes += counters[linksched.Egress][linksched.ClassGuestIO]
			}
		}
	}
	detail.BilledTotals["cross_zone_gateway_bytes"] = gatewayBytes // It is a part of the class of guest I/O.
	for class, byteCount := range crossZoneBytes {
		detail.CrossZoneBytes += byteCount
		detail.BilledTotals["cross_zone_"+linksched.Class(class).String()+"_bytes"] = byteCount
	}
}
