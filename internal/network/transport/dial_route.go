package transport

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
)

const (
	// dialRetestInterval separates the tests of the direct path while a relay works.
	dialRetestInterval = time.Second
	// dialSearchLifetime is how long a search without a result continues after the latest failed dial or datagram of the peer.
	dialSearchLifetime = 5 * time.Second
	// These limit the test dials through relays of all searches of a host. Each costs up to two TLS handshakes.
	relayDialsPerSecond, relayDialBurstCount = 30, 600
)

// dialRound is what the test dials of one round have shown.
type dialRound struct {
	// isConnected is true if the path through relay, which is 0 for the direct one, has completed a TLS handshake with the peer.
	isConnected bool
	relay       ids.HostID
	// hasReachedRelay is true if another host has accepted a connection, so that the local host can use TCP.
	hasReachedRelay bool
}

// dialState is what dials have shown about the paths to a peer after one has failed.
type dialState struct {
	// hasPath is true if new connections use relay, which is 0 for the direct path, whatever the datagram probes show.
	hasPath bool
	relay   ids.HostID
	// hasReachedRelay is true if any round since the latest success had dialRound.hasReachedRelay.
	hasReachedRelay bool
	// isDisconnected is true if a further round has failed after such a round.
	isDisconnected bool
}

// applyRound keeps a relay until the direct path works. Only a failed dial through it gives it up.
func (s dialState) applyRound(round dialRound) dialState {
	switch {
	case round.isConnected:
		return dialState{hasPath: true, relay: round.relay}
	case s.relay != 0:
		return s
	}
	return dialState{hasReachedRelay: s.hasReachedRelay || round.hasReachedRelay, isDisconnected: s.hasReachedRelay}
}

// dialRoute exists from a failed dial until the path that the datagram probes select carries connections again.
type dialRoute struct {
	dialState
	// untried are the relays of later rounds.
	untried []ids.HostID
	// datagramTime is when the peer was last heard, and roundTime when the latest round began.
	failureTime, datagramTime, roundTime, useTime time.Time
}

// isRoundDue tests a peer without a path only while it sends datagrams, so that a crash causes no dials.
func (r *dialRoute) isRoundDue(now time.Time) bool {
	if r.hasPath {
		return now.Sub(r.roundTime) >= dialRetestInterval
	}
	return r.datagramTime.After(r.roundTime)
}

// IsDisconnected reports whether peer sends datagrams, but has no control connection from this host and accepts none,
// directly or through a relay. It is false if this host can connect to no other host either.
func (t *Transport) IsDisconnected(peer ids.HostID) bool {
	if t.routes.getDialRouteCount(peer).Load() == 0 {
		return false
	}
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	r := t.routes.dialRoutes[peer]
	return r != nil && r.isDisconnected && !t.hasControlConnection(peer)
}

// dialSelectedPath opens a connection through relay, which is a result of selectConnectionRelay, and sends hello.
func (t *Transport) dialSelectedPath(ctx context.Context, peer, relay ids.HostID, hello frame) (*secureConn, error) {
	socket, err := t.dialPath(ctx, peer, relay, linksched.Class(hello.value), func() { t.SearchRoute(peer) })
	var conn *secureConn
	if err != nil {
		err = describeError(ErrUnreachable, peer, err)
	} else {
		conn, err = t.secureSocket(ctx, socket, peer, hello)
	}
	if peer != t.config.Host && (err == nil || ctx.Err() == nil) {
		t.recordDial(peer, relay, err == nil)
	}
	return conn, err
}

// recordDial starts a search for a path after a failure of the selected one.
func (t *Transport) recordDial(peer, relay ids.HostID, isConnected bool) {
	table := &t.routes
	table.mu.Lock()
	defer table.mu.Unlock()
	r := table.dialRoutes[peer]
	if isConnected {
		if r != nil && !r.hasPath {
			r.dialState = r.applyRound(dialRound{isConnected: true, relay: relay})
		}
		return
	}
	if relay != table.getConnectionRelayLocked(peer) {
		return
	}
	// The replies to the datagram probes show whether the peer runs.
	probed := t.ensureRouteLocked(peer, 0)
	if probed == nil {
		return
	}
	if r == nil {
		r = &dialRoute{}
		if !t.startGoroutine(func() { t.maintainDialRoute(peer, r) }) {
			return
		}
		table.dialRoutes[peer] = r
		table.getDialRouteCount(peer).Add(1)
	}
	probed.searchTime, r.failureTime, r.useTime = time.Now(), time.Now(), time.Now()
	r.hasPath, r.relay = false, 0
}

// recordDatagram notes that the process of peer runs.
func (t *Transport) recordDatagram(peer ids.HostID) {
	if t.routes.getDialRouteCount(peer).Load() == 0 {
		return
	}
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	if r := t.routes.dialRoutes[peer]; r != nil {
		r.datagramTime = time.Now()
	}
}

// maintainDialRoute runs the rounds of r, one at a time, until it is no longer needed.
func (t *Transport) maintainDialRoute(peer ids.HostID, r *dialRoute) {
	for workqueue.Sleep(t.ctx, t.scalePeerTimeout(peer, routeRoundTime)) == nil && t.keepDialRoute(peer, r) {
		if relays, isDue := t.startDialRound(peer, r); isDue {
			t.finishDialRound(peer, r, t.testDialPaths(peer, relays))
		}
	}
}

// keepDialRoute removes r and returns false if it is no longer needed.
func (t *Transport) keepDialRoute(peer ids.HostID, r *dialRoute) bool {
	table := &t.routes
	table.mu.Lock()
	defer table.mu.Unlock()
	isNeeded := min(time.Since(r.failureTime), time.Since(r.datagramTime)) < dialSearchLifetime
	if r.hasPath {
		isInUse := time.Since(r.useTime) < idleTimeout || t.hasConnectionThrough(peer, r.relay)
		isNeeded = isInUse && r.relay != table.getProbedRelayLocked(peer)
	}
	if !isNeeded {
		delete(table.dialRoutes, peer)
		table.getDialRouteCount(peer).Add(-1)
		if r.hasPath {
			t.ensureRouteLocked(peer, 0) // It closes the connections that still use a relay.
		}
	}
	return isNeeded
}

// startDialRound returns the relays that the next round tries, if one is due.
func (t *Transport) startDialRound(peer ids.HostID, r *dialRoute) (relays []ids.HostID, isDue bool) {
	table := &t.routes
	table.mu.Lock()
	defer table.mu.Unlock()
	if !r.isRoundDue(time.Now()) {
		return nil, false
	}
	if r.roundTime = time.Now(); r.hasPath {
		return nil, true
	}
	if len(r.untried) == 0 {
		r.untried = t.listDialRelaysLocked(peer)
	}
	if count := min(relayCandidateCount, len(r.untried)); t.trySpendPackets(table.relayDials, count) {
		relays, r.untried = r.untried[:count], r.untried[count:]
	}
	return relays, true
}

// listDialRelaysLocked puts the hosts to which a direct connection exists first, and those to which a dial has failed last.
func (t *Transport) listDialRelaysLocked(peer ids.HostID) []ids.HostID {
	var connected, unknown, failed []ids.HostID
	for _, relay := range t.routes.listRelays(peer) {
		switch {
		case t.routes.dialRoutes[relay] != nil || t.routes.getProbedRelayLocked(relay) != 0:
			failed = append(failed, relay)
		case t.hasControlConnection(relay):
			connected = append(connected, relay)
		default:
			unknown = append(unknown, relay)
		}
	}
	return slices.Concat(connected, unknown, failed)
}

// finishDialRound ends the dials that wait on another path than the result. Open connections keep theirs until they fail.
func (t *Transport) finishDialRound(peer ids.HostID, r *dialRoute, round dialRound) {
	t.routes.mu.Lock()
	defer t.routes.mu.Unlock()
	// While the host is congested, a dial can fail for lack of time.
	if !round.isConnected && t.GetCongestion().IsCongested() {
		return
	}
	if r.dialState = r.applyRound(round); !round.isConnected {
		return
	}
	r.untried = nil
	t.mu.Lock()
	defer t.mu.Unlock()
	for class := range linksched.Class(linksched.ClassCount) {
		key := connectionKey{peer, class}
		if c := t.connections[key]; c != nil && r.relay != 0 && c.getSocket() == nil && ids.HostID(c.relay.Load()) != r.relay {
			delete(t.connections, key)
			c.cancel(describeError(ErrUnreachable, peer, errRouteChanged))
		}
	}
}

// testDialPaths returns the first path that completes a handshake with peer. The direct one starts dialSearchDelay earlier.
func (t *Transport) testDialPaths(peer ids.HostID, relays []ids.HostID) (round dialRound) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	var mu sync.Mutex
	var dials sync.WaitGroup
	for _, relay := range append([]ids.HostID{0}, relays...) {
		dials.Go(func() {
			if relay != 0 && workqueue.Sleep(ctx, t.scalePeerTimeout(peer, dialSearchDelay)) != nil {
				return
			}
			err := t.testDialPath(ctx, peer, relay)
			mu.Lock()
			defer mu.Unlock()
			round.hasReachedRelay = round.hasReachedRelay || relay != 0 && !errors.Is(err, errRelayUnreachable)
			if err == nil && !round.isConnected {
				round.isConnected, round.relay = true, relay
				cancel()
			}
		})
	}
	dials.Wait()
	return round
}

func (t *Transport) testDialPath(ctx context.Context, peer, relay ids.HostID) error {
	socket, err := t.dialPath(ctx, peer, relay, linksched.ClassControl, func() {})
	if err != nil {
		return err
	}
	conn, err := t.secureSocket(ctx, socket, peer, frame{kind: frameHello, value: uint64(linksched.ClassControl)})
	if err == nil {
		conn.Close()
	}
	return err
}

// hasControlConnection reports whether the dial of the control connection to peer has succeeded, and it has not failed since.
func (t *Transport) hasControlConnection(peer ids.HostID) bool {
	c := t.getControlConnection(peer)
	return c != nil && c.getSocket() != nil
}

// hasConnectionThrough reports whether a multiplexed connection to peer uses relay, which is 0 for the direct path.
func (t *Transport) hasConnectionThrough(peer, relay ids.HostID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for class := range linksched.Class(linksched.ClassCount) {
		if c := t.connections[connectionKey{peer, class}]; c != nil && ids.HostID(c.relay.Load()) == relay {
			return true
		}
	}
	return false
}
