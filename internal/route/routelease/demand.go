package routelease

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
)

// In a large fleet, most agents have no part in the routes that one gateway uses. Such an idle agent gets one heartbeat in
// several ticks, and their number grows with the fleet, so that a gateway's heartbeats per second do not. The lease of an
// unused route lapses if those ticks outlast it, or after a change of owner or voters. Its first packet then waits for a round trip.
//
// A route is in use if its address is in a pool of the gateway, or a packet has recently needed it. Its owner and voters are
// not idle. Nothing here grants or extends a lease, so the invariant does not depend on it.
const (
	// An idle agent's interval has a tick for every defaultAgentsPerIdleTick agents, within these bounds. The lower one still
	// renews leases without a gap.
	defaultAgentsPerIdleTick           = 100
	minIdleTickCount, maxIdleTickCount = 4, 40
	// ContactRetention is how long after a heartbeat an agent must expect that the gateway still runs.
	ContactRetention = maxIdleTickCount * HeartbeatInterval * 3 / 2
	// maxSmallFleetSize agents are never idle. It is the number of hosts with which one host shares VMs.
	maxSmallFleetSize = 96
	// useRetention is how long a route is in use after its last packet.
	useRetention = time.Minute
)

// isIdleHeartbeatDue reports whether an idle agent gets the heartbeat of dueTime. Its ID selects the tick, so that at any
// moment most routes have recent leases.
func isIdleHeartbeatDue(dueTime time.Time, agent ids.HostID, idleTickCount int) bool {
	// The low bits of the ID select the slot within a tick.
	return (uint64(dueTime.UnixNano()/int64(HeartbeatInterval))+uint64(agent)>>32)%uint64(idleTickCount) == 0
}

// setPools ends the idleness of the hosts of the routes in pools, whose leases may have lapsed at a change.
func (t *Table) setPools(pools addresspool.Ranges) {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	if slices.Equal(pools, t.pools) {
		return
	}
	t.pools = pools
	for _, route := range t.routes {
		if pools.Contains(route.Address) {
			t.recordRouteUseLocked(route)
		}
	}
}

// canSkipHeartbeat reports whether host, which has last answered at replyTime, needs no heartbeat at dueTime. It is false
// for an agent that has never answered.
func (t *Table) canSkipHeartbeat(host ids.HostID, dueTime, replyTime time.Time) bool {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	tickCount := t.getIdleTickCountLocked()
	return t.isIdleLocked(t.agents[host]) && time.Since(replyTime) < time.Duration(tickCount)*HeartbeatInterval && !isIdleHeartbeatDue(dueTime, host, tickCount)
}

func (t *Table) getIdleTickCountLocked() int {
	return min(max(len(t.agents)/t.agentsPerIdleTick, minIdleTickCount), maxIdleTickCount)
}

func (t *Table) isIdleLocked(agent *agentState) bool {
	return agent != nil && len(t.agents) > maxSmallFleetSize && t.lastTick.Sub(agent.useTime) > LeaseDuration
}

func (t *Table) isInUseLocked(route *routeState) bool {
	return t.lastTick.Sub(route.packetTime) < useRetention || t.pools.Contains(route.Address)
}

// recordPacketLocked ends the idleness of the hosts of route. It accepts a nil route.
func (t *Table) recordPacketLocked(route *routeState) {
	if route == nil {
		return
	}
	wasInUse := t.isInUseLocked(route)
	if route.packetTime = t.lastTick; !wasInUse {
		t.recordRouteUseLocked(route)
	}
	// An agent sends its guests' output only to gateways whose heartbeats are recent.
	t.recordUseLocked(route.Owner)
}

func (t *Table) recordRouteUseLocked(route *routeState) {
	for voter := range route.vouches {
		t.recordUseLocked(voter)
	}
	t.recordUseLocked(route.Owner)
}

func (t *Table) recordUseLocked(host ids.HostID) {
	if agent := t.agents[host]; agent != nil {
		if t.isIdleLocked(agent) {
			t.onIdlenessEnd(host)
		}
		agent.useTime = t.lastTick
	}
}
