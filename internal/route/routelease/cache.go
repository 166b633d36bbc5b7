package routelease

import (
	"net/netip"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
)

const (
	// maxCachedRouteCount is the size at which a Cache drops its entries, among them those of deleted VMs.
	maxCachedRouteCount = 1 << 16
	// maxGrantDuration makes a Cache tell the Table that a route is in use before its owner would count as idle.
	maxGrantDuration = 2 * HeartbeatInterval
)

// grant states that the Table routes an address and accepts its owner until expiry. The Table revokes
// it before any change that could alter that answer. Only isRevoked is mutable.
type grant struct {
	Route
	expiry    time.Time
	isRevoked atomic.Bool
}

// HasExpired reports whether the monotonic or the wall clock of now has reached expiry.
func HasExpired(expiry, now time.Time) bool {
	return !now.Before(expiry) || !now.Round(0).Before(expiry.Round(0))
}

// isValid accepts a nil g.
func (g *grant) isValid(now time.Time) bool {
	return g != nil && !g.isRevoked.Load() && !HasExpired(g.expiry, now)
}

func (r *routeState) revokeGrant() {
	if r != nil && r.grant != nil {
		r.grant.isRevoked.Store(true)
		r.grant = nil
	}
}

// getGrant returns nil unless GetRoute would return the route of vm.
func (t *Table) getGrant(vm ids.VMID) *grant {
	t.mu.Lock()
	defer t.mu.Unlock()
	route := t.routes[vm]
	if t.recordPacketLocked(route); route == nil || route.Owner == 0 || !t.isLeaseValidLocked(route) || t.routesByAddress[route.Address] != route {
		return nil
	}
	if now := time.Now(); !route.grant.isValid(now) {
		route.revokeGrant()
		duration := min(LeaseDuration-getElapsed(route.leaseStart, now), maxGrantDuration)
		route.grant = &grant{Route: route.Route, expiry: now.Add(duration)}
	}
	return route.grant
}

// Cache gives the answers of a Table, but takes its lock only about once a second for each route that
// does not change. A cached answer holds for the time now, so that a packet needs only one reading of the clock. It is not safe for concurrent use.
type Cache struct {
	table           *Table
	grantsByVM      map[ids.VMID]*grant
	grantsByAddress map[[4]byte]*grant
}

// NewCache returns an empty cache.
func (t *Table) NewCache() *Cache {
	return &Cache{table: t, grantsByVM: map[ids.VMID]*grant{}, grantsByAddress: map[[4]byte]*grant{}}
}

// GetRoute is Table.GetRoute for an IPv4 address.
func (c *Cache) GetRoute(address netip.Addr, now time.Time) (Route, bool) {
	if cached := c.grantsByAddress[address.As4()]; cached.isValid(now) {
		return cached.Route, true
	}
	route, ok := c.table.GetRoute(address)
	if !ok {
		return Route{}, false
	}
	c.loadGrant(route.VM)
	return c.table.GetRoute(address)
}

// ObserveOwner is Table.ObserveOwner.
func (c *Cache) ObserveOwner(vm ids.VMID, owner ids.HostID, epoch ids.Epoch, now time.Time) (Route, Verdict) {
	cached := c.grantsByVM[vm]
	if !cached.isValid(now) {
		c.loadGrant(vm)
	} else if cached.Owner == owner && cached.Epoch == epoch {
		return cached.Route, VerdictAccepted
	}
	return c.table.ObserveOwner(vm, owner, epoch)
}

// GetExpiry returns a time until which the lease of vm covers epoch, or the zero time if it does not.
func (c *Cache) GetExpiry(vm ids.VMID, epoch ids.Epoch, now time.Time) time.Time {
	if !c.grantsByVM[vm].isValid(now) {
		c.loadGrant(vm)
	}
	if cached := c.grantsByVM[vm]; cached != nil && !cached.isRevoked.Load() && cached.Epoch == epoch {
		return cached.expiry
	}
	return time.Time{}
}

func (c *Cache) loadGrant(vm ids.VMID) {
	if len(c.grantsByVM) >= maxCachedRouteCount {
		clear(c.grantsByVM)
		clear(c.grantsByAddress)
	}
	if loaded := c.table.getGrant(vm); loaded != nil {
		c.grantsByVM[vm], c.grantsByAddress[loaded.Address.As4()] = loaded, loaded
	}
}
