package routelease

import (
	"time"

	"evac/internal/base/ids"
)

// blockedRouteDelay is how long a route lacks a lease before it counts as blocked. It outlasts a restart of the voters' agents.
const blockedRouteDelay = 2 * time.Second

// IsHeartbeatOverdue reports whether gateway has sent no heartbeat for so long that the local vouches no longer count there.
func (v *Voucher) IsHeartbeatOverdue(gateway ids.HostID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if contact := v.contacts[gateway]; contact != nil {
		return time.Since(contact.heartbeatTime) > contact.idleTime+LeaseDuration
	}
	return time.Since(v.startTime) > ContactRetention
}

// CountBlockedRoutes returns the number of routes with an owner, and of those that have no lease because the heartbeats to
// too many of their voters fail, although gossip lists them as alive.
func (c *Client) CountBlockedRoutes() (routeCount, blockedCount int) {
	failing := map[ids.HostID]bool{}
	for key := range c.failingAgents.Range {
		member, _ := c.members.GetMember(key.(ids.HostID))
		failing[member.ID] = member.Alive
	}
	return c.table.countBlockedRoutes(failing)
}

// AreMostRoutesBlocked reports whether CountBlockedRoutes finds over half of the routes blocked.
func (c *Client) AreMostRoutesBlocked() bool {
	routeCount, blockedCount := c.CountBlockedRoutes()
	return 2*blockedCount > routeCount
}

func (t *Table) countBlockedRoutes(failing map[ids.HostID]bool) (routeCount, blockedCount int) {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	for _, route := range t.routes {
		if route.Owner == 0 || len(route.vouches) == 0 {
			continue
		}
		if routeCount++; len(failing) > 0 && time.Since(route.leaseStart) > LeaseDuration+blockedRouteDelay && lacksMajority(route.getNewestVouch().Voters, failing) {
			blockedCount++
		}
	}
	return routeCount, blockedCount
}

// getNewestVouch returns the vouch with the latest configuration, or nil if there is none.
func (r *routeState) getNewestVouch() (newest *vouch) {
	for _, v := range r.vouches {
		if newest == nil || v.ConfigIndex > newest.ConfigIndex {
			newest = v
		}
	}
	return newest
}

// lacksMajority reports whether the voters that are not failing are no majority.
func lacksMajority(voters []ids.HostID, failing map[ids.HostID]bool) bool {
	answeringCount := 0
	for _, voter := range voters {
		if !failing[voter] {
			answeringCount++
		}
	}
	return 2*answeringCount <= len(voters)
}
