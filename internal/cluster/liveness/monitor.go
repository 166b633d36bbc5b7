// Package liveness detects failed hosts and spreads revocation notices by direct heartbeats.
//
// Two hosts exchange one datagram per direction every 500 ms while either watches the other. Each
// heartbeat echoes the send time of the latest one received, so contact means a round trip: a host
// that can only send, or only receive, has no contact. Time during which the local process is
// frozen does not count as a peer's silence. Ticks fall on multiples of the interval in wall-clock
// time, so that the heartbeats of all peers arrive in one burst and cause few wake-ups.
//
// All work between hosts needs connections. While transport.IsDisconnected reports a peer, its heartbeats are neither echoed nor
// counted as contact, so both hosts treat each other as in a partition of all traffic.
//
// A host that is itself slow sees its peers as late. The monitor therefore also keeps a score of the local host's
// slowness, and distinguishes a silent host from one that shows signs of life without timely contact.
//
// The round trips of the heartbeats give transport.Congestion. While those with many peers are long, an allowance extends each
// timeout for a silence, so that a late peer does not become suspect.
//
// A status only triggers work. Safety never depends on it.
package liveness

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/transport"
)

const (
	// SuspectTimeout is the silence after which a host is Suspect.
	SuspectTimeout = 1500 * time.Millisecond
	// FailureTimeout is the silence after which a host is Failed. A 2 s freeze does not reach it.
	FailureTimeout = 4 * time.Second

	heartbeatInterval = workqueue.TickInterval
	// maxEchoAge is how long after its send time an echoed heartbeat proves contact. A healthy
	// peer holds an echo for up to heartbeatInterval.
	maxEchoAge = heartbeatInterval * 3 / 2
	// remoteWatchTimeout is how long a peer gets heartbeats after it last asked for them.
	remoteWatchTimeout = 4 * heartbeatInterval
	// deadlineTolerance is the smallest correction of a peer's deadline that is reported.
	deadlineTolerance = 100 * time.Millisecond
)

// Status is the local view of one host.
type Status struct {
	// Suspect is also true when Failed is.
	Suspect, Failed bool
	// Silence is the time since the last round trip or the start of the watch.
	Silence time.Duration
	// EffectiveSilence is the time since the latest sign of life, but at least Silence less MaxLifeExtension.
	// It excludes the allowance for long round trips.
	EffectiveSilence time.Duration
	// HasContact is true if Silence counts from a round trip.
	HasContact bool
	// Incarnation is zero until the host has been heard.
	Incarnation ids.Incarnation
	// Leaving is true while the host is under notice or draining.
	Leaving bool
	// Deadline is the end of the notice on the local clock, or zero.
	Deadline time.Time
	// Slow is true while the host's timers keep firing late, or it keeps losing heartbeats with most of its peers.
	Slow bool
	// noticeTime is when Deadline became known, or zero.
	noticeTime time.Time
	// HasDrainTimeout is true if Deadline is the drain timeout of an exiting agent, and the host has no notice.
	HasDrainTimeout bool
}

// peer is a host that is watched locally, watches the local host, or both. Durations are readings
// of the activeClock.
type peer struct {
	peerContact
	pathTiming
	watchCount        int
	remoteWatchExpiry time.Duration
	latest            heartbeat
	latestTime        time.Duration
	contactStart      time.Duration
	// previousIncarnation identifies delayed heartbeats from before the peer's restart.
	previousIncarnation ids.Incarnation
	// sequence is that of the latest heartbeat to the peer.
	sequence uint64
	path     pathQuality
	peak     peakRoundTrip
	// slowReplicaExpiry is when the heartbeats to the peer stop to carry flagSlowReplica.
	slowReplicaExpiry time.Duration
}

type outgoingHeartbeat struct {
	to        ids.HostID
	heartbeat heartbeat
}

// effects is the work that an update leaves for after Monitor.mu is released.
type effects struct {
	heartbeats []outgoingHeartbeat
	changed    []ids.HostID
	// late hosts have missed a heartbeat, so their paths may be cut.
	late []ids.HostID
}

// Monitor tracks the status of watched hosts. Its methods are safe for concurrent use.
type Monitor struct {
	transport    *transport.Transport
	host         ids.HostID
	isShortOfCPU func() bool
	snapshots    snapshots
	// changes calls the subscribers for the reader of the heartbeats, which they must not delay.
	changes *workqueue.Queue[ids.HostID]

	// mu guards the fields below.
	mu             sync.Mutex
	clock          activeClock
	local          Status
	leavingVersion uint32
	// sequence counts all heartbeats.
	sequence    uint64
	peers       map[ids.HostID]*peer
	subscribers map[*func(ids.HostID)]struct{}
	// timer is nil before Start. It also runs without peers, because its lateness shows a slow host. delayTimer
	// maps its delays to those of a simulated host.
	timer      *time.Timer
	delayTimer func(time.Duration) time.Duration
	nextTick   time.Time
	slowness   slowness
	delay      delayEstimate
	// closed is true before Start and after Close.
	closed      bool
	isSuspended bool
	isMigrating bool
	// firstContactDeadline is the time until which a host that was never heard has no witnessed silence.
	firstContactDeadline time.Time
}

// New is NewStopped followed by Start.
func New(t *transport.Transport, incarnation ids.Incarnation) *Monitor {
	m := NewStopped(t, incarnation)
	m.Start()
	return m
}

// NewStopped returns a monitor that handles the datagrams of t. Until Start it sends and answers no
// heartbeat and suspects no host. The caller must call Close.
func NewStopped(t *transport.Transport, incarnation ids.Incarnation) *Monitor {
	m := &Monitor{
		closed:       true,
		delayTimer:   func(delay time.Duration) time.Duration { return delay },
		transport:    t,
		host:         t.GetHost(),
		isShortOfCPU: t.GetScheduler().IsShortOfCPU,
		clock:        activeClock{lastReading: time.Now()},
		local:        Status{Incarnation: incarnation},
		peers:        make(map[ids.HostID]*peer),
		subscribers:  make(map[*func(ids.HostID)]struct{}),
	}
	m.changes = workqueue.New(slog.New(slog.DiscardHandler), func(_ context.Context, host ids.HostID) error {
		m.applyEffects(effects{changed: []ids.HostID{host}})
		return nil
	})
	m.publishLocalLocked()
	t.HandleDatagram(m.handleDatagram)
	return m
}

// Start begins the heartbeats, from which the silence of watched hosts counts. It must precede Close.
func (m *Monitor) Start() {
	var pending effects
	m.mu.Lock()
	m.closed = false
	now := m.advanceClockLocked()
	m.nextTick = workqueue.GetNextTick(m.clock.lastReading)
	m.timer = time.AfterFunc(time.Until(m.nextTick), m.handleTimer)
	for host, p := range m.peers {
		p.lastContact = now
		m.publishPeerLocked(host, p)
		m.queueHeartbeatLocked(&pending, host, p, flagReplyRequested)
	}
	m.mu.Unlock()
	m.applyEffects(pending)
}

// Close stops sending and answering heartbeats.
func (m *Monitor) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	m.publishLocalLocked()
	if m.timer != nil {
		m.timer.Stop()
	}
}

// Watch monitors host until release is called. Watches are reference-counted, and silence counts
// from the start of the first. Neither Watch nor release calls a subscriber.
func (m *Monitor) Watch(host ids.HostID) (release func()) {
	if host == m.host {
		return func() {}
	}
	var pending effects
	m.mu.Lock()
	now := m.advanceClockLocked()
	p := m.ensurePeerLocked(host)
	p.watchCount++
	if p.watchCount == 1 {
		p.hasContact, p.lastContact, p.lifeSignTime = false, now, 0
		p.status.Suspect, p.status.Failed = false, false
		m.publishPeerLocked(host, p)
		m.queueHeartbeatLocked(&pending, host, p, flagReplyRequested)
	}
	m.mu.Unlock()
	m.applyEffects(pending)
	return sync.OnceFunc(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		p.watchCount--
		m.publishPeerLocked(host, p)
	})
}

// ProbeHost asks a watched host for an immediate heartbeat. Without it, the end of an outage shows only at
// the next tick. It does nothing while the round trips with host are long.
func (m *Monitor) ProbeHost(host ids.HostID) {
	var pending effects
	m.mu.Lock()
	if p := m.peers[host]; p != nil && p.estimate.excessFactor == 0 {
		m.advanceClockLocked()
		m.queueHeartbeatLocked(&pending, host, p, flagReplyRequested)
	}
	m.mu.Unlock()
	m.applyEffects(pending)
}

// ListWatchedHosts returns the watched hosts that are not Suspect, and those that are.
func (m *Monitor) ListWatchedHosts() (responsive, suspects []ids.HostID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for host, p := range m.peers {
		if p.watchCount > 0 && p.status.Suspect {
			suspects = append(suspects, host)
		} else if p.watchCount > 0 {
			responsive = append(responsive, host)
		}
	}
	return responsive, suspects
}

// SetSuspended stops or resumes the heartbeats. Without them, the host is treated as a partitioned one.
func (m *Monitor) SetSuspended(isSuspended bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isSuspended = isSuspended
}

// Subscribe calls callback after any field but the silences and HasContact changes for a watched host or the local
// host, and when a sign of life ends an effective silence. Calls may be concurrent, and one may still run after cancel returns. The callback must not
// block; it may call the monitor.
func (m *Monitor) Subscribe(callback func(host ids.HostID)) (cancel func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.subscribers[&callback] = struct{}{}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.subscribers, &callback)
	}
}

// SetLeaving sets the local host's Leaving and Deadline and sends them to all watchers at once.
func (m *Monitor) SetLeaving(leaving bool, deadline time.Time) {
	var pending effects
	m.mu.Lock()
	if m.local.Leaving != leaving || !m.local.Deadline.Equal(deadline) {
		m.advanceClockLocked()
		m.local.Leaving = leaving
		m.local.setDeadline(deadline, m.clock.lastReading)
		m.publishLocalLocked()
		m.leavingVersion++
		pending.changed = append(pending.changed, m.host)
		for host, p := range m.peers {
			m.queueHeartbeatLocked(&pending, host, p, 0)
		}
	}
	m.mu.Unlock()
	m.applyEffects(pending)
}

func (m *Monitor) ensurePeerLocked(host ids.HostID) *peer {
	p := m.peers[host]
	if p == nil {
		p = &peer{sequence: m.sequence, peerContact: peerContact{allowance: m.delay.getAllowance()}}
		m.peers[host] = p
	}
	return p
}

// handleTimer runs at every tick and whenever a peer's silence reaches a timeout.
func (m *Monitor) handleTimer() {
	var pending effects
	m.mu.Lock()
	now := m.advanceClockLocked()
	isTick := !m.clock.lastReading.Before(m.nextTick)
	if isTick {
		m.judgeTickLocked(&pending, m.clock.lastReading.Sub(m.nextTick))
		m.updateCommonDelayLocked()
		// The offset prevents a second tick if the wall clock is slightly behind the timer.
		m.nextTick = workqueue.GetNextTick(m.clock.lastReading.Add(time.Millisecond))
		pending.heartbeats = make([]outgoingHeartbeat, 0, len(m.peers))
	}
	congestion := m.estimateCongestionLocked()
	delay := m.nextTick.Sub(m.clock.lastReading)
	for host, p := range m.peers {
		if p.watchCount == 0 && now >= p.remoteWatchExpiry+p.allowance {
			delete(m.peers, host)
			continue
		}
		var flags uint16
		if p.watchCount > 0 {
			if p.updateTimeouts(now) {
				pending.changed = append(pending.changed, host)
			}
			m.checkAcknowledgmentsLocked(host, p)
			m.publishPeerLocked(host, p)
			silence := now - p.allowance - p.lastContact
			if !p.status.Suspect {
				delay = min(delay, SuspectTimeout-silence)
			} else if !p.status.Failed {
				delay = min(delay, FailureTimeout-silence)
			}
			// Neither a reply nor another route would shorten a queue.
			if now-p.lastContact > maxEchoAge+max(p.allowance, p.estimate.getAllowance()) {
				flags = flagReplyRequested
				pending.late = append(pending.late, host)
			}
		}
		if isTick && !p.skipTick(m.delay) {
			m.queueHeartbeatLocked(&pending, host, p, flags)
		}
	}
	if !m.closed {
		m.timer.Reset(m.delayTimer(delay))
	}
	m.mu.Unlock()
	m.transport.SetCongestion(congestion)
	m.applyEffects(pending)
}

func (m *Monitor) handleDatagram(from ids.HostID, payload []byte) {
	received, err := decodeHeartbeat(payload)
	if err != nil || from == m.host {
		return // An invalid heartbeat is equivalent to a lost one.
	}
	received.isDisconnected = m.transport.IsDisconnected(from)
	var pending effects
	m.mu.Lock()
	m.applyHeartbeatLocked(&pending, from, received)
	m.mu.Unlock()
	m.applyEffects(effects{heartbeats: pending.heartbeats})
	for _, host := range pending.changed {
		m.changes.Add(host)
	}
}

func (m *Monitor) applyHeartbeatLocked(pending *effects, from ids.HostID, received heartbeat) {
	isWatching := received.flags&flagWatching != 0
	if m.closed || (!isWatching && m.peers[from] == nil) {
		return
	}
	now := m.advanceClockLocked()
	p := m.ensurePeerLocked(from)
	previousStatus := p.status
	isNewIncarnation := received.incarnation != p.latest.incarnation
	if isNewIncarnation {
		// The order of two incarnations is only a guess from their arrival, so the guess is
		// revised when the supposedly newer one is silent.
		if received.incarnation == p.previousIncarnation && now-p.lastContact < SuspectTimeout+p.allowance {
			return
		}
		p.previousIncarnation = p.latest.incarnation
	} else if received.sequence <= p.latest.sequence {
		return
	}

	var deadline time.Time
	if received.flags&flagHasDeadline != 0 {
		deadline = m.clock.lastReading.Add(received.timeToDeadline)
	}
	// A delayed heartbeat overestimates the deadline, so the earliest estimate is kept.
	if isNewIncarnation || received.leavingVersion != p.latest.leavingVersion ||
		p.status.Deadline.Sub(deadline) > deadlineTolerance {
		p.status.setDeadline(deadline, m.clock.lastReading)
	}
	p.status.Incarnation = received.incarnation
	p.status.Leaving = received.flags&flagLeaving != 0
	p.status.HasDrainTimeout = received.flags&flagDrainTimeout != 0
	p.status.Slow = received.flags&flagSlow != 0
	isEcho := received.echoIncarnation == m.local.Incarnation && !received.isDisconnected
	showsLife := isEcho && received.echoTime > p.latest.echoTime || received.flags&flagLate != 0
	if !isNewIncarnation {
		p.path.recordHeartbeat(received, p.latest, now)
	}
	if isEcho {
		p.recordEcho(received, now)
		if p.peak.recordRoundTrip(p.roundTrip, now) && p.peak.value > m.GetCommonDelay() {
			m.updateCommonDelayLocked()
		}
	}
	if received.flags&flagSlowReplica != 0 {
		m.slowness.slowReplicaExpiry = now + FailureTimeout
	}
	p.latest, p.latestTime = received, now
	if isWatching {
		p.remoteWatchExpiry = now + remoteWatchTimeout
	}
	if contactTime := min(now, received.echoTime+maxEchoAge); isEcho && contactTime >= p.lastContact {
		if !p.hasContact || now-p.lastContact >= SuspectTimeout+p.allowance {
			p.hasContact, p.contactStart = true, now
		}
		p.lastContact = contactTime
	}
	p.updateTimeouts(now)
	hasEndedSilence := showsLife && p.recordLifeSign(m.clock)
	m.publishPeerLocked(from, p)
	if p.watchCount > 0 && (p.status != previousStatus || hasEndedSilence) {
		pending.changed = append(pending.changed, from)
	}
	if received.flags&flagReplyRequested != 0 || (isNewIncarnation && isWatching) {
		m.queueHeartbeatLocked(pending, from, p, 0)
	}
}

// updateTimeouts recomputes Suspect and Failed and reports whether either changed.
func (p *peer) updateTimeouts(now time.Duration) bool {
	previousStatus := p.status
	p.status.Suspect = now-p.lastContact >= SuspectTimeout+p.allowance
	p.status.Failed = now-p.lastContact >= FailureTimeout+p.allowance
	return p.status != previousStatus
}

func (m *Monitor) queueHeartbeatLocked(pending *effects, to ids.HostID, p *peer, flags uint16) {
	if m.closed || m.isSuspended {
		return
	}
	m.sequence++
	p.sequence++
	h := heartbeat{
		flags:           flags | m.takeSlownessFlagsLocked(p),
		incarnation:     m.local.Incarnation,
		sequence:        p.sequence,
		sendTime:        m.clock.elapsed,
		echoIncarnation: p.latest.incarnation,
		echoTime:        p.latest.sendTime,
		leavingVersion:  m.leavingVersion,
		echoDelay:       m.clock.elapsed - p.latestTime,
	}
	if p.latest.isDisconnected {
		h.echoIncarnation = 0
	}
	if p.watchCount > 0 {
		h.flags |= flagWatching
	}
	if m.local.Leaving {
		h.flags |= flagLeaving
	}
	if m.local.HasDrainTimeout {
		h.flags |= flagDrainTimeout
	}
	if m.delay.acceptsSparseHeartbeats() {
		h.flags |= flagAcceptsSparse
	}
	if m.isMigrating {
		h.flags |= flagMigrating
	}
	if !m.local.Deadline.IsZero() {
		h.flags |= flagHasDeadline
		h.timeToDeadline = m.local.Deadline.Sub(m.clock.lastReading)
	}
	pending.heartbeats = append(pending.heartbeats, outgoingHeartbeat{to, h})
}

func (m *Monitor) applyEffects(pending effects) {
	for _, host := range pending.late {
		m.transport.SearchRoute(host)
	}
	for _, outgoing := range pending.heartbeats {
		m.transport.SendDatagram(outgoing.to, outgoing.heartbeat.encode())
	}
	if len(pending.changed) == 0 {
		return
	}
	m.mu.Lock()
	callbacks := make([]func(ids.HostID), 0, len(m.subscribers))
	for callback := range m.subscribers {
		callbacks = append(callbacks, *callback)
	}
	m.mu.Unlock()
	for _, host := range pending.changed {
		for _, callback := range callbacks {
			callback(host)
		}
	}
}
