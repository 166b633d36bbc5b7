package liveness

import (
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
)

// snapshots let GetStatus work without Monitor.mu. After a fault, the work of every VM calls it, and a heartbeat that
// queued for the mutex behind those calls would make healthy peers suspect.
type snapshots struct {
	local atomic.Pointer[localSnapshot]
	// peers maps each watched host to an immutable *peerContact.
	peers sync.Map
	// commonDelay is a time.Duration.
	commonDelay atomic.Int64
}

type localSnapshot struct {
	status Status
	clock  activeClock
	closed bool
}

// peerContact is the part of a peer from which its Status follows. Durations are readings of the activeClock.
type peerContact struct {
	// status has zero silences and HasContact, so that comparing two values detects a reportable change.
	status      Status
	lastContact time.Duration
	// hasContact is true if no silence has reached SuspectTimeout since the round trip at peer.contactStart.
	hasContact bool
	// lifeSignTime is when the peer last showed, while it was suspect, that its agent runs. It may be zero.
	lifeSignTime time.Duration
	// allowance is the silence that long round trips excuse. It extends every timeout.
	allowance time.Duration
}

// publishLocalLocked must follow each change of m.local, m.clock and m.closed.
func (m *Monitor) publishLocalLocked() {
	m.snapshots.local.Store(&localSnapshot{status: m.local, clock: m.clock, closed: m.closed})
}

// publishPeerLocked must follow each change of p.peerContact and p.watchCount.
func (m *Monitor) publishPeerLocked(host ids.HostID, p *peer) {
	if p.watchCount == 0 {
		m.snapshots.peers.Delete(host)
	} else if published, _ := m.snapshots.peers.Load(host); published == nil || *published.(*peerContact) != p.peerContact {
		m.snapshots.peers.Store(host, new(p.peerContact))
	}
}

func (m *Monitor) advanceClockLocked() time.Duration {
	m.clock.advance(time.Now())
	m.publishLocalLocked()
	return m.clock.elapsed
}

// GetStatus returns the status of a watched host or the local host, and zero for other hosts. It never blocks.
func (m *Monitor) GetStatus(host ids.HostID) Status {
	if host == m.host {
		return m.snapshots.local.Load().status
	}
	published, isWatched := m.snapshots.peers.Load(host)
	if !isWatched {
		return Status{}
	}
	// The clock is read second, so that it is never behind the contact.
	contact, local := published.(*peerContact), *m.snapshots.local.Load()
	status := contact.status
	if !local.closed {
		status.Silence, status.HasContact = local.clock.advance(time.Now())-contact.lastContact, contact.hasContact
		status.EffectiveSilence = contact.getEffectiveSilence(local.clock)
	}
	return status
}
