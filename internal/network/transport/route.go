package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
)

const (
	routeRoundTime = 200 * time.Millisecond
	// slowRouteRoundTime applies once no path has answered for fastRoundCount rounds, as after a crash of the peer.
	slowRouteRoundTime = time.Second
	fastRoundCount     = 5
	// directProbeCount probes in each of switchRoundCount rounds make it unlikely that a lossy path counts as cut.
	directProbeCount = 3
	switchRoundCount = 4
	// relayCandidateCount is the number of relays that one round tries.
	relayCandidateCount = 3
	// searchLifetime is how long a search continues after the latest SearchRoute.
	searchLifetime = 2 * time.Second
	// maxDrainRoundCount bounds the wait for a relayed connection to become idle after the direct path has returned.
	maxDrainRoundCount = 50
	// These limit the probes of all searches of a host, and the copies of its datagrams over paths that have not moved to a
	// relay. The bursts cover a zone's share of 200 peers. See journal/hosts/control-traffic-budgets.md.
	searchProbesPerSecond, searchProbeBurstCount = 50, 2000
	copiesPerSecond, copyBurstCount              = 50, 800
	// Slow rounds have a budget of their own, so that crashed peers leave the burst to the next cut. A stalled host uses it
	// too, because the burst would only wait in its queue.
	slowProbesPerSecond, slowProbeBurstCount = 30, 120
	// congestedCostFactor divides the budgets while the host has loss or delay with most peers, which no relay can repair.
	congestedCostFactor = 8
	// maxFastRouteCount settled routes are tested in every round. More of them share that number of tests.
	maxFastRouteCount = 5
)

// routeRound is what the probes of one round have shown.
type routeRound struct {
	hasDirectReply bool
	// relays have returned a reply, in this order.
	relays []ids.HostID
}

// routeState is the choice of the path to one peer. The zero value is the direct path.
type routeState struct {
	// relay is the latest host that has returned a reply, or 0.
	relay ids.HostID
	// isRelayed is true if new connections use relay.
	isRelayed bool
	// These count the consecutive rounds with a direct reply, with only relayed replies, and without any.
	directCount, relayedCount, silentCount int
}

// applyRound keeps a relay that works. It leaves the direct path only for one that has answered while that has not.
func (s routeState) applyRound(round routeRound) routeState {
	next := routeState{relay: s.relay, isRelayed: s.isRelayed}
	if len(round.relays) > 0 && !slices.Contains(round.relays, s.relay) {
		next.relay = round.relays[0]
	}
	switch {
	case round.hasDirectReply:
		next.directCount = s.directCount + 1
		next.isRelayed = s.isRelayed && next.directCount < switchRoundCount
	case len(round.relays) > 0:
		next.relayedCount = s.relayedCount + 1
		next.isRelayed = s.isRelayed || next.relayedCount >= switchRoundCount
	default:
		if next.silentCount = s.silentCount + 1; next.silentCount >= fastRoundCount {
			next.relay, next.isRelayed = 0, false
		}
	}
	return next
}

// getConnectionRelay returns 0 for the direct path.
func (s routeState) getConnectionRelay() ids.HostID {
	if s.isRelayed {
		return s.relay
	}
	return 0
}

// isSettled reports whether connections use a relay, and some path has answered in the latest round.
func (s routeState) isSettled() bool { return s.isRelayed && s.silentCount == 0 }

// isSlow reports whether slowRouteRoundTime applies.
func (s routeState) isSlow() bool { return s.silentCount >= fastRoundCount && s.relay == 0 }

// route exists while the direct path to a peer is in doubt.
type route struct {
	routeState
	round routeRound
	// candidates are tried in the current round, and untried in later ones.
	candidates, untried []ids.HostID
	searchTime, useTime time.Time
	// probeTime is the start of the latest round that has sent probes.
	probeTime time.Time
}

type routeTable struct {
	searchProbes, slowProbes, copies, relayDials retry.Budget

	mu         sync.Mutex
	listRelays func(peer ids.HostID) []ids.HostID
	routes     map[ids.HostID]*route
	dialRoutes map[ids.HostID]*dialRoute
	// dialRouteCounts counts the keys of dialRoutes by their low bits. It needs no lock, and keeps mu off the path of most datagrams.
	dialRouteCounts [1024]atomic.Int32
}

func newRouteTable() routeTable {
	return routeTable{
		searchProbes: retry.NewBudget(searchProbesPerSecond, searchProbeBurstCount),
		slowProbes:   retry.NewBudget(slowProbesPerSecond, slowProbeBurstCount),
		copies:       retry.NewBudget(copiesPerSecond, copyBurstCount),
		relayDials:   retry.NewBudget(relayDialsPerSecond, relayDialBurstCount),
		dialRoutes:   map[ids.HostID]*dialRoute{},
		routes:       map[ids.HostID]*route{},
	}
}

func (t *Transport) trySpendPackets(budget retry.Budget, packetCount int) bool {
	if t.GetCongestion().IsCongested() {
		packetCount *= congestedCostFactor
	}
	return budget.TrySpendMany(packetCount)
}

// admitRoundLocked reports whether r may send the probes of a round now.
func (t *Transport) admitRoundLocked(r *route) bool {
	table := &t.routes
	budget := table.searchProbes
	switch isLate := r.searchTime.After(r.probeTime); {
	case r.isSettled():
		// This is no search, and must not depend on their budget: it ends with the cut.
		if time.Since(r.probeTime) >= routeRoundTime*time.Duration(len(table.routes))/maxFastRouteCount {
			return true
		}
		if !isLate {
			return false
		}
	case !r.isRelayed && r.directCount > 0 && !isLate:
		return false
	case r.isSlow(), t.GetCongestion().IsStalled:
		budget = table.slowProbes
	}
	return t.trySpendPackets(budget, directProbeCount+len(r.candidates))
}

func (table *routeTable) getDialRouteCount(peer ids.HostID) *atomic.Int32 {
	return &table.dialRouteCounts[peer%ids.HostID(len(table.dialRouteCounts))]
}

// EnableRelays lets the Transport reach a peer through another host while the direct path is cut. listRelays returns
// the hosts that may relay to a peer, best first. It must neither block nor call the Transport.
func (t *Transport) EnableRelays(listRelays func(peer ids.HostID) []ids.HostID) {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	t.routes.listRelays = listRelays
}

// SearchRoute reports that peer is late. The Transport then tests the direct path and relays for some seconds.
func (t *Transport) SearchRoute(peer ids.HostID) {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	if r := t.ensureRouteLocked(peer, 0); r != nil {
		r.searchTime, r.useTime = time.Now(), time.Now()
	}
}

// ListRelayedPeers returns the peers that this host reaches only through a relay, in ascending order.
func (t *Transport) ListRelayedPeers() (peers []ids.HostID) {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	for peer, r := range t.routes.routes {
		if r.isRelayed {
			peers = append(peers, peer)
		}
	}
	for peer, r := range t.routes.dialRoutes {
		if r.relay != 0 {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// ensureRouteLocked returns nil if no host may relay to peer. relay is one that is known to work, or 0.
func (t *Transport) ensureRouteLocked(peer, relay ids.HostID) *route {
	table := &t.routes
	if r := table.routes[peer]; r != nil || table.listRelays == nil {
		return r
	}
	r := &route{routeState: routeState{relay: relay}, searchTime: time.Now(), useTime: time.Now()}
	if table.drawCandidatesLocked(peer, r); len(r.candidates) == 0 || !t.startGoroutine(func() { t.maintainRoute(peer, r) }) {
		return nil
	}
	table.routes[peer] = r
	return r
}

// drawCandidatesLocked selects the relays of the next round. A relay that has just answered needs no alternative.
func (table *routeTable) drawCandidatesLocked(peer ids.HostID, r *route) {
	if r.candidates = nil; r.relay != 0 {
		if r.candidates = append(r.candidates, r.relay); r.silentCount == 0 {
			return
		}
	}
	if len(r.untried) == 0 {
		r.untried = table.listRelays(peer)
	}
	count := min(relayCandidateCount, len(r.untried))
	r.candidates, r.untried = append(r.candidates, r.untried[:count]...), r.untried[count:]
}

// selectDatagramRelays returns the hosts that get a copy of a datagram to peer. During the first round those are all
// candidates, so that a heartbeat arrives before the peer is suspect.
func (t *Transport) selectDatagramRelays(peer ids.HostID) (relays []ids.HostID) {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	r := t.routes.routes[peer]
	if r == nil || r.directCount > 0 {
		return nil
	}
	r.useTime = time.Now()
	switch {
	case r.relay != 0:
		relays = []ids.HostID{r.relay}
	case r.silentCount == 0 && !t.GetCongestion().IsStalled:
		relays = r.candidates
	}
	if !r.isRelayed && !t.trySpendPackets(t.routes.copies, len(relays)) {
		return nil
	}
	return relays
}

// selectConnectionRelay returns 0 for the direct path.
func (t *Transport) selectConnectionRelay(peer ids.HostID) ids.HostID {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	if r := t.routes.routes[peer]; r != nil {
		r.useTime = time.Now()
	}
	if r := t.routes.dialRoutes[peer]; r != nil {
		r.useTime = time.Now()
	}
	return t.routes.getConnectionRelayLocked(peer)
}

// getConnectionRelayLocked prefers a path that a dial has tested to the one that the datagram probes select.
func (table *routeTable) getConnectionRelayLocked(peer ids.HostID) ids.HostID {
	if r := table.dialRoutes[peer]; r != nil && r.hasPath {
		return r.relay
	}
	return table.getProbedRelayLocked(peer)
}

// getProbedRelayLocked returns the relay for connections that the datagram probes select, or 0.
func (table *routeTable) getProbedRelayLocked(peer ids.HostID) ids.HostID {
	if r := table.routes[peer]; r != nil {
		return r.getConnectionRelay()
	}
	return 0
}

// recordRouteReply records the answer to a probe through relay, which is 0 for the direct path.
func (t *Transport) recordRouteReply(peer, relay ids.HostID) {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	switch r := t.routes.routes[peer]; {
	case r == nil:
	case relay == 0:
		r.round.hasDirectReply = true
	case !slices.Contains(r.round.relays, relay):
		r.round.relays = append(r.round.relays, relay)
	}
}

// adoptRelay makes the answers to a relayed datagram take its path, although this host may not have missed peer.
func (t *Transport) adoptRelay(peer, relay ids.HostID) {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	if r := t.ensureRouteLocked(peer, relay); r != nil && r.relay == 0 {
		r.relay = relay
	}
}

// maintainRoute runs the rounds of r until it is no longer needed.
func (t *Transport) maintainRoute(peer ids.HostID, r *route) {
	table := &t.routes
	for isNeeded := true; isNeeded; {
		table.mu.Lock()
		previous, candidates := r.routeState, r.candidates
		isProbed := t.admitRoundLocked(r)
		if isProbed {
			r.probeTime = time.Now()
		}
		table.mu.Unlock()
		if isProbed {
			t.sendRouteProbes(peer, candidates)
		}
		delay := routeRoundTime
		if previous.isSlow() {
			delay = retry.AddJitter(slowRouteRoundTime)
		}
		if workqueue.Sleep(t.ctx, t.scalePeerTimeout(peer, delay)) != nil {
			return
		}
		table.mu.Lock()
		if isProbed {
			r.routeState, r.round = r.applyRound(r.round), routeRound{}
			table.drawCandidatesLocked(peer, r)
		}
		tested := table.dialRoutes[peer]
		hasRelayedConnection := (tested == nil || !tested.hasPath) && t.rerouteConnections(peer, r.routeState)
		// A search that its budget has stopped does not outlive its cause.
		isInUse := r.relay != 0 && r.directCount == 0 && (isProbed || r.isRelayed) && time.Since(r.useTime) < idleTimeout
		if isNeeded = hasRelayedConnection || isInUse || time.Since(r.searchTime) < searchLifetime; !isNeeded {
			delete(table.routes, peer)
		}
		table.mu.Unlock()
	}
}

// rerouteConnections closes the multiplexed connections to peer that take another path than state, so that the next
// call dials again. A relayed one may first finish its calls. Streams keep their paths until they fail.
func (t *Transport) rerouteConnections(peer ids.HostID, state routeState) (hasRelayedConnection bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for class := range linksched.Class(linksched.ClassCount) {
		key := connectionKey{peer, class}
		c := t.connections[key]
		if c == nil {
			continue
		}
		relay := ids.HostID(c.relay.Load())
		mayFinish := !state.isRelayed && state.directCount > 0 && state.directCount < maxDrainRoundCount && !c.isIdle()
		if relay == state.getConnectionRelay() || mayFinish {
			hasRelayedConnection = hasRelayedConnection || relay != 0
			continue
		}
		delete(t.connections, key)
		c.cancel(describeError(ErrConnectionLost, peer, errRouteChanged))
	}
	return hasRelayedConnection
}
