package routelease

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/multiraft"
)

const (
	// routeRetention is how long the epoch of a route without vouches or packets is remembered.
	routeRetention = time.Minute
	// minFullRenewalInterval leaves room for the jitter of periodic heartbeats.
	minFullRenewalInterval = HeartbeatInterval / 2
	// renewalAge is the age from which a lease is recomputed, at a reply or at a lookup. A change of its vouches recomputes it
	// first, so it ends at the same time as if every reply had renewed it.
	renewalAge = LeaseDuration / 2
)

// Route says where the packets of one VM go.
type Route struct {
	VM      ids.VMID
	Address netip.Addr
	// Owner is zero while the VM runs nowhere.
	Owner ids.HostID
	// Epoch is the highest epoch seen in a vouch, a packet or an announcement.
	Epoch ids.Epoch
}

// Verdict is the result of Table.ObserveOwner.
type Verdict uint8

const (
	// VerdictAccepted means that the epoch is current and the lease is valid.
	VerdictAccepted Verdict = iota
	// VerdictStale means that a higher epoch is known.
	VerdictStale
	// VerdictNoLease means that no higher epoch is known, but the lease is not valid.
	VerdictNoLease
)

type routeState struct {
	Route
	// leaseStart never decreases. It is zero until the first majority.
	leaseStart time.Time
	vouches    map[ids.HostID]*vouch
	// generation is the newest one from a vouch or Table.getMinGeneration. The vouches of others have no effect.
	generation multiraft.Generation
	// supersededLeaseStart is the start of the latest lease that was refused for its generation.
	supersededLeaseStart time.Time
	// addressGeneration is that of the vouches that granted the latest lease.
	addressGeneration multiraft.Generation
	// hasLostAddress is set while another route holds the address, so that each reply may reverse that.
	hasLostAddress bool
	// lastUse is the Table.lastTick of the latest vouch or observation.
	lastUse time.Time
	// packetTime is the Table.lastTick of the latest lookup for a packet.
	packetTime time.Time
	// grant is nil or the only one for this route that is not revoked.
	grant *grant
}

type agentState struct {
	known cursor
	// sendTime is the send time of the heartbeat whose reply was applied last.
	sendTime time.Time
	// fullRenewalTime is the sendTime of the latest reply that renewed all routes.
	fullRenewalTime time.Time
	// useTime is the latest Table.lastTick at which the agent was the owner or a voter of a route in use.
	useTime time.Time
	// routes has the routes that hold a vouch of this agent.
	routes map[ids.VMID]*routeState
}

// Table holds a gateway's routes. Its methods are safe for concurrent use and do not allocate for
// known routes.
type Table struct {
	getMinGeneration func(ids.GroupID) multiraft.Generation
	// onIdlenessEnd is called with mu held.
	onIdlenessEnd func(agent ids.HostID)

	// updateMu is acquired before mu by all callers but those with a packet. A packet thus waits for at most one of them, and not
	// behind the heartbeats of all agents.
	updateMu sync.Mutex

	mu     sync.Mutex
	agents map[ids.HostID]*agentState
	routes map[ids.VMID]*routeState
	// routesByAddress holds the route with the highest addressGeneration, and then the latest leaseStart.
	// One generation reuses an address only after its previous group was destroyed, so that is the route
	// of the newest VM.
	routesByAddress map[netip.Addr]*routeState
	lastTick        time.Time
	// pools holds the addresses that the network routes to the gateway.
	pools             addresspool.Ranges
	agentsPerIdleTick int
}

func newTable() *Table {
	return &Table{
		onIdlenessEnd:   func(ids.HostID) {},
		agents:          make(map[ids.HostID]*agentState),
		routes:          make(map[ids.VMID]*routeState),
		routesByAddress: make(map[netip.Addr]*routeState),
		lastTick:        time.Now(),

		agentsPerIdleTick: defaultAgentsPerIdleTick,
	}
}

func (t *Table) lockForUpdate() {
	t.updateMu.Lock()
	t.mu.Lock()
}

func (t *Table) unlockAfterUpdate() {
	t.mu.Unlock()
	t.updateMu.Unlock()
}

// GetRoute returns the route of address if it has an owner and a valid lease.
func (t *Table) GetRoute(address netip.Addr) (Route, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	route := t.routesByAddress[address]
	if t.recordPacketLocked(route); route != nil && route.Owner != 0 && t.isLeaseValidLocked(route) && t.routesByAddress[address] == route {
		return route.Route, true
	}
	return Route{}, false
}

// HasAddress reports whether some VM has had a lease for address of late.
func (t *Table) HasAddress(address netip.Addr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.routesByAddress[address] != nil
}

// ObserveOwner judges authenticated evidence that owner runs vm under epoch. Unless the epoch is
// stale, the route switches to owner at once: a host uses an epoch only after the VM group has
// allocated it, and committed it or left it to a source that never resumes. The verdict holds for the moment of the call, so the caller must act on it
// immediately.
func (t *Table) ObserveOwner(vm ids.VMID, owner ids.HostID, epoch ids.Epoch) (Route, Verdict) {
	t.mu.Lock()
	defer t.mu.Unlock()
	route := t.ensureRouteLocked(vm)
	if epoch < route.Epoch {
		return route.Route, VerdictStale
	}
	if route.Owner != owner || route.Epoch != epoch {
		route.revokeGrant()
	}
	if route.Owner, route.Epoch = owner, epoch; t.isInUseLocked(route) {
		t.recordUseLocked(owner)
	}
	if !t.isLeaseValidLocked(route) || t.routesByAddress[route.Address] != route {
		return route.Route, VerdictNoLease
	}
	return route.Route, VerdictAccepted
}

// CountValidRoutes returns the number of addresses for which GetRoute succeeds.
func (t *Table) CountValidRoutes() int {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	count, now := 0, time.Now()
	for _, route := range t.routesByAddress {
		if route.Owner != 0 && t.hasLeaseWithinLocked(route, LeaseDuration, now) {
			count++
		}
	}
	return count
}

// AreMostLeasesRenewed reports whether over half of the routes have leases that began within maxAge. It ignores
// the unused routes of a fleet in which those are seldom renewed.
func (t *Table) AreMostLeasesRenewed(maxAge time.Duration) bool {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	routeCount, renewedCount, now := 0, 0, time.Now()
	for _, route := range t.routesByAddress {
		if t.getIdleTickCountLocked() > minIdleTickCount && !t.isInUseLocked(route) {
			continue
		}
		if routeCount++; t.hasLeaseWithinLocked(route, maxAge, now) {
			renewedCount++
		}
	}
	return 2*renewedCount > routeCount
}

// CountSupersededRoutes returns the number of VMs for which only the majority of a superseded generation vouches.
func (t *Table) CountSupersededRoutes() (count int) {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	for _, route := range t.routes {
		if !route.supersededLeaseStart.IsZero() && time.Since(route.supersededLeaseStart) < LeaseDuration && !t.isLeaseValidLocked(route) {
			count++
		}
	}
	return count
}

func (t *Table) isSupersededLocked(route *routeState, generation multiraft.Generation) bool {
	if t.getMinGeneration != nil {
		route.generation = max(route.generation, t.getMinGeneration(route.VM.GetGroup(ids.KindAddress)))
	}
	return generation < route.generation
}

func (t *Table) isLeaseValidLocked(route *routeState) bool {
	return t.hasLeaseWithinLocked(route, LeaseDuration, time.Now())
}

// hasLeaseWithinLocked reports whether the lease of route began less than maxAge before now.
func (t *Table) hasLeaseWithinLocked(route *routeState, maxAge time.Duration, now time.Time) bool {
	if getElapsed(route.leaseStart, now) < maxAge {
		return true
	}
	t.refreshLeaseLocked(route)
	return getElapsed(route.leaseStart, now) < maxAge
}

// getElapsed returns the larger of the monotonic and the wall-clock interval. The monotonic clock
// counts through a stopped process and ignores clock steps; the wall clock also counts through a
// suspended machine.
func getElapsed(start, now time.Time) time.Duration {
	return max(now.Sub(start), now.Round(0).Sub(start.Round(0)))
}

func (t *Table) ensureRouteLocked(vm ids.VMID) *routeState {
	route := t.routes[vm]
	if route == nil {
		route = &routeState{Route: Route{VM: vm}, vouches: make(map[ids.HostID]*vouch)}
		t.routes[vm] = route
	}
	route.lastUse = t.lastTick
	return route
}

// recordTick must be called every HeartbeatInterval. A late call affects no lease.
func (t *Table) recordTick() {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	now := time.Now()
	t.lastTick = now
	for vm, route := range t.routes {
		if len(route.vouches) == 0 && now.Sub(route.lastUse) > routeRetention {
			route.revokeGrant()
			delete(t.routes, vm)
			if t.routesByAddress[route.Address] == route {
				delete(t.routesByAddress, route.Address)
			}
		}
	}
}

func (t *Table) buildRequest(host ids.HostID) (request heartbeatRequest) {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	if agent := t.agents[host]; agent != nil {
		request.Known = agent.known
	}
	if len(t.agents) > maxSmallFleetSize {
		request.IdleTime = time.Duration(t.getIdleTickCountLocked()) * HeartbeatInterval
	}
	return request
}

// applyReply applies the reply to the latest buildRequest for host. The heartbeats of one host must
// not overlap.
func (t *Table) applyReply(host ids.HostID, sendTime time.Time, reply heartbeatReply) {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	agent := t.agents[host]
	if agent == nil {
		agent = &agentState{routes: make(map[ids.VMID]*routeState)}
		t.agents[host] = agent
	}
	if reply.IsSnapshot {
		for vm := range agent.routes {
			t.withdrawVouchLocked(host, vm)
		}
	}
	for _, vm := range reply.Withdrawn {
		t.withdrawVouchLocked(host, vm)
	}
	for _, updated := range reply.Updated {
		route := t.ensureRouteLocked(updated.VM)
		t.refreshLeaseLocked(route)
		route.revokeGrant()
		route.vouches[host] = &updated
		agent.routes[updated.VM] = route
		generation := multiraft.GetGeneration(updated.ConfigIndex)
		if t.isSupersededLocked(route, generation) {
			continue
		}
		// Only a lease changes a known address.
		route.Address, route.generation = cmp.Or(route.Address, updated.Address), generation
		// Applied state is committed, so one vouch suffices to raise the epoch.
		if updated.Epoch > route.Epoch || (updated.Epoch == route.Epoch && updated.Owner == 0) {
			route.Owner, route.Epoch = updated.Owner, updated.Epoch
		}
	}
	agent.known, agent.sendTime = reply.Current, sendTime
	renewRoute := func(route *routeState, isDue bool) {
		if isDue {
			t.renewLeaseLocked(route, route.vouches[host])
		}
		if (isDue || !agent.useTime.Equal(t.lastTick)) && t.isInUseLocked(route) {
			agent.useTime = t.lastTick
			t.recordUseLocked(route.Owner)
		}
	}
	for _, updated := range reply.Updated {
		renewRoute(agent.routes[updated.VM], true)
	}
	if !needsFullRenewal(sendTime, agent.fullRenewalTime) {
		return
	}
	agent.fullRenewalTime = sendTime
	dueStart := sendTime.Add(-renewalAge)
	for _, route := range agent.routes {
		renewRoute(route, route.leaseStart.Before(dueStart) || route.hasLostAddress)
	}
}

// needsFullRenewal reports whether a reply renews all routes of its agent, and not only the updated ones. Nudges would otherwise
// make the gateway's work the product of the changes and the routes.
func needsFullRenewal(sendTime, fullRenewalTime time.Time) bool {
	return getElapsed(fullRenewalTime, sendTime) >= minFullRenewalInterval
}

func (t *Table) removeAgent(host ids.HostID) {
	t.lockForUpdate()
	defer t.unlockAfterUpdate()
	if agent := t.agents[host]; agent != nil {
		for vm := range agent.routes {
			t.withdrawVouchLocked(host, vm)
		}
		delete(t.agents, host)
	}
}

func (t *Table) withdrawVouchLocked(host ids.HostID, vm ids.VMID) {
	routes := t.agents[host].routes
	if route := routes[vm]; route != nil {
		t.refreshLeaseLocked(route)
		delete(route.vouches, host)
		delete(routes, vm)
		route.lastUse = t.lastTick
	}
}

// renewLeaseLocked extends the lease by the vouches that agree with reference.
func (t *Table) renewLeaseLocked(route *routeState, reference *vouch) {
	start := t.getMajorityTimeLocked(route, reference, reference.Voters)
	if len(reference.OutgoingVoters) > 0 {
		if outgoing := t.getMajorityTimeLocked(route, reference, reference.OutgoingVoters); outgoing.Before(start) {
			start = outgoing
		}
	}
	if !start.After(route.leaseStart) {
		return
	}
	if t.isSupersededLocked(route, multiraft.GetGeneration(reference.ConfigIndex)) {
		route.supersededLeaseStart = start
		return
	}
	route.leaseStart = start
	if route.Address != reference.Address && t.routesByAddress[route.Address] == route {
		route.revokeGrant()
		delete(t.routesByAddress, route.Address)
	}
	route.Address, route.addressGeneration = reference.Address, reference.AddressGeneration
	if current := t.routesByAddress[route.Address]; current != nil && current != route {
		t.refreshLeaseLocked(current)
	}
	current := t.routesByAddress[route.Address]
	route.hasLostAddress = current != nil && cmp.Or(cmp.Compare(route.addressGeneration, current.addressGeneration), route.leaseStart.Compare(current.leaseStart)) < 0
	if current != route && !route.hasLostAddress {
		if current.revokeGrant(); current != nil {
			current.hasLostAddress = true
		}
		t.routesByAddress[route.Address] = route
	}
}

// refreshLeaseLocked applies the replies that have arrived since the lease of route was last computed.
func (t *Table) refreshLeaseLocked(route *routeState) {
	var previous *vouch
	for _, reference := range route.vouches {
		if previous == nil || !reference.agreesWith(previous) {
			t.renewLeaseLocked(route, reference)
		}
		previous = reference
	}
}

// getMajorityTimeLocked returns the latest time at or after which a majority of voters were sent a
// heartbeat that they answered in agreement with reference, or zero if there is no such majority.
func (t *Table) getMajorityTimeLocked(route *routeState, reference *vouch, voters []ids.HostID) time.Time {
	sendTimes := make([]time.Time, 0, 8)
	for _, voter := range voters {
		if v := route.vouches[voter]; v != nil && v.agreesWith(reference) {
			sendTimes = append(sendTimes, t.agents[voter].sendTime)
		}
	}
	majority := len(voters)/2 + 1
	if len(sendTimes) < majority {
		return time.Time{}
	}
	slices.SortFunc(sendTimes, time.Time.Compare)
	return sendTimes[len(sendTimes)-majority]
}
