package routelease

import (
	"maps"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
)

// gatewayContact is an agent's view of a gateway.
type gatewayContact struct {
	heartbeatTime time.Time
	// idleTime is heartbeatRequest.IdleTime.
	idleTime time.Duration
	pools    addresspool.Ranges
	// needsNudge is set if the gateway should not wait for its next heartbeat to learn of a vouch.
	needsNudge bool
}

// gatewayContacts decides which gateways a Voucher nudges. It is not safe for concurrent use.
type gatewayContacts map[ids.HostID]*gatewayContact

// recordHeartbeat follows the building of a reply, which has every vouch that a pending nudge would announce.
func (c gatewayContacts) recordHeartbeat(gateway ids.HostID, pools addresspool.Ranges) {
	c[gateway] = &gatewayContact{heartbeatTime: time.Now(), pools: pools}
	maps.DeleteFunc(c, func(_ ids.HostID, contact *gatewayContact) bool {
		return time.Since(contact.heartbeatTime) > ContactRetention
	})
}

// requestNudges follows a new vouch for address. The change of an established route concerns only the gateways that
// serve address, if any does. The lease of another gateway outlives the change, and announcements tell it the owner.
func (c gatewayContacts) requestNudges(address netip.Addr, isEstablished bool) {
	isServed := false
	for _, contact := range c {
		isServed = isServed || contact.pools.Contains(address) && time.Since(contact.heartbeatTime) <= LeaseDuration
	}
	for _, contact := range c {
		contact.needsNudge = contact.needsNudge || !isEstablished || !isServed || contact.pools.Contains(address) && time.Since(contact.heartbeatTime) <= LeaseDuration
	}
}

// takeNudges returns the gateways that need a nudge, and clears that need.
func (c gatewayContacts) takeNudges() (gateways []ids.HostID) {
	for gateway, contact := range c {
		if contact.needsNudge {
			gateways, contact.needsNudge = append(gateways, gateway), false
		}
	}
	return gateways
}
