package health

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/placement"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// witnessCount agents stand for the fleet when a host asks whether a fault is on its own side.
	witnessCount    = 5
	minWitnessCount = 2
	// sizeLossRoundCount consecutive rounds that lose only the full-size probe limit a path's segments.
	sizeLossRoundCount = 3
	// limitedProbeTickCount is the period at which a path with limited segments is tested again.
	limitedProbeTickCount = 4
	// unreachableRoundCount rounds without an exchange make a peer unreachable.
	unreachableRoundCount = 5
	// disconnectedRoundCount uncongested rounds without an exchange show that TCP is blocked. They
	// outlast a connection attempt that began during an earlier outage.
	disconnectedRoundCount = 10
	// connectedTickCount is how long an exchange sets flagConnected. It is below disconnectedRoundCount,
	// so that no host stops its heartbeats when all lose TCP together.
	connectedTickCount = 6
)

// exchangeMethod returns its request.
var exchangeMethod = transport.Method[[]byte, []byte]{Name: "health.exchange", Class: linksched.ClassControl}

var errNoHeartbeats = errors.New("the host sends no heartbeats")

func (m *Monitor) handleExchange(_ context.Context, _ ids.HostID, payload []byte) ([]byte, error) {
	// The answers of a start that keeps failing would otherwise postpone the failover of the host's VMs.
	if !m.Liveness.IsSendingHeartbeats() {
		return nil, errNoHeartbeats
	}
	return payload, nil
}

// exchangeData sends a full-size segment to peer and back.
func (m *Monitor) exchangeData(ctx context.Context, peer ids.HostID) error {
	_, err := exchangeMethod.Call(ctx, m.Transport, peer, make([]byte, m.Transport.GetFullPacketBytes()))
	return err
}

// peerPath exists from the start of an exchange until one succeeds, and while segments are limited.
// Probes then tell why the exchange does not complete.
type peerPath struct {
	probeRound
	// cancelExchange is nil unless an exchange is running.
	cancelExchange context.CancelFunc
	stall          exchangeStall
	hasExchanged   bool
	isLimited      bool
}

// exchangeStall describes the rounds since an exchange has been due. All counts but the first are streaks.
type exchangeStall struct {
	roundCount, silentCount, uncongestedCount, sizeLossCount int
	// failureRound is the roundCount at which a connection last failed. A slow connection does not fail.
	failureRound    int
	isPeerConnected bool
}

func (s exchangeStall) isDisconnected() bool {
	return s.uncongestedCount >= disconnectedRoundCount && s.failureRound > s.roundCount-s.uncongestedCount
}

func (s exchangeStall) isSilent() bool { return s.silentCount > sizeLossRoundCount }

type peerCheck struct {
	peerPaths map[ids.HostID]*peerPath
	witnesses []ids.HostID
	// probingPeers have sent control probes since the last tick, so their path may need limited segments from this end too.
	probingPeers map[ids.HostID]bool
	// witnessTick is when the witnesses were last asked, and exchangeTick when an exchange last succeeded.
	witnessTick, exchangeTick int
	probes                    probeBudget
}

func newPeerCheck() peerCheck {
	return peerCheck{peerPaths: map[ids.HostID]*peerPath{}, probingPeers: map[ids.HostID]bool{}, exchangeTick: -connectedTickCount}
}

func (m *Monitor) handlePathProbe(peer ids.HostID, payload []byte) {
	header, ok := decodeProbe(payload)
	m.mu.Lock()
	defer m.mu.Unlock()
	switch path := m.peerPaths[peer]; {
	case !ok:
	case header.flags&flagReply == 0:
		if header.flags&flagControl != 0 {
			m.probingPeers[peer] = true
		}
		if header.flags |= flagReply; m.isConnectedLocked() {
			header.flags |= flagConnected
		}
		m.Transport.SendPathProbe(peer, header.encodeProbe(len(payload)))
	case path != nil:
		path.recordReply(header)
		path.stall.isPeerConnected = header.flags&flagConnected != 0
	}
}

func (m *Monitor) isConnectedLocked() bool { return m.tickCount-m.exchangeTick < connectedTickCount }

// countWitnessesLocked passes a zero path for a witness that has none.
func (m *Monitor) countWitnessesLocked(matches func(peerPath) bool) (count int) {
	for _, witness := range m.witnesses {
		if matches(m.getPeerPathLocked(witness)) {
			count++
		}
	}
	return count
}

func (m *Monitor) getPeerPathLocked(peer ids.HostID) peerPath {
	if path := m.peerPaths[peer]; path != nil {
		return *path
	}
	return peerPath{}
}

func (m *Monitor) matchMostWitnessesLocked(matches func(peerPath) bool) bool {
	return 2*m.countWitnessesLocked(matches) > len(m.witnesses)
}

// haveWitnessesAnsweredLocked reports whether most witnesses have completed an exchange in the round that ends.
func (m *Monitor) haveWitnessesAnsweredLocked() bool {
	return m.witnessTick == m.tickCount-1 && m.matchMostWitnessesLocked(func(path peerPath) bool { return path.hasExchanged })
}

// advancePeersLocked ends one round and starts the next.
func (m *Monitor) advancePeersLocked(needsWitnesses bool) {
	var unreachable []ids.HostID
	m.probes.startTick()
	for _, peer := range m.orderPathsLocked() {
		path := m.peerPaths[peer]
		member, _ := m.Members.GetMember(peer)
		if !member.Alive || path.hasExchanged && (!path.isLimited || path.hasFullSizeReply) {
			m.removePathLocked(peer, path)
			continue
		}
		m.advancePathLocked(peer, path)
		needsWitnesses = needsWitnesses || path.stall.uncongestedCount > 0 && (path.stall.uncongestedCount <= connectedTickCount || !m.isConnectedLocked())
		// A degraded peer reports its fault itself.
		if !hoststate.FromGossip(member).IsDegraded() && (path.isLimited || path.stall.roundCount >= unreachableRoundCount && path.stall.failureRound > 0) {
			unreachable = append(unreachable, peer)
		}
	}
	for _, peer := range m.Transport.ListRelayedPeers() {
		if !hoststate.GetGossipedState(m.Members, peer).IsDegraded() && !slices.Contains(unreachable, peer) {
			unreachable = append(unreachable, peer)
		}
	}
	m.replaceWitnessesLocked()
	m.judgeWitnessesLocked()
	// These faults are on the local side of all paths.
	if m.symptoms[KindLargePacketsLost] != nil || m.symptoms[KindPeersUnreachable] != nil || m.Transport.GetCongestion().IsCongested() {
		unreachable = nil
	}
	m.symptoms[KindPeerUnreachable] = m.describeUnreachable(unreachable)
	for _, peer := range m.listDuePeersLocked(needsWitnesses) {
		m.startExchangeLocked(peer)
	}
}

// listDuePeersLocked returns the agents with which an exchange should start.
func (m *Monitor) listDuePeersLocked(needsWitnesses bool) (due []ids.HostID) {
	optional := slices.Collect(maps.Keys(m.probingPeers))
	clear(m.probingPeers)
	if needsWitnesses {
		m.witnessTick, due = m.tickCount, append(due, m.witnesses...)
	}
	if m.tickCount%routineTickCount != 0 {
		return append(due, m.drawIdlePeersLocked(optional)...)
	}
	responsive, suspects := m.Liveness.ListWatchedHosts()
	if peers := slices.Compact(slices.Sorted(slices.Values(append(responsive, m.witnesses...)))); len(peers) > 0 {
		// The offset keeps hosts that started together from choosing the same peer.
		due = append(due, peers[(uint64(m.tickCount/routineTickCount)+uint64(m.Transport.GetHost())>>1)%uint64(len(peers))])
	}
	return append(due, m.drawIdlePeersLocked(append(optional, suspects...))...)
}

func (m *Monitor) advancePathLocked(peer ids.HostID, path *peerPath) {
	// A round trip that outlasts a round explains the stall, and no probe would return in time.
	if m.Transport.GetCongestion().IsPeerDelayed(peer) {
		return
	}
	send := func(payload []byte) { m.Transport.SendPathProbe(peer, payload) }
	if path.hasExchanged {
		if path.startRound(); m.tickCount%limitedProbeTickCount == 0 {
			path.sendFullSizeProbe(m.Transport.GetFullProbeBytes(), send)
		}
		return
	}
	// The replies of a path that is not admitted wait for its next turn.
	if !slices.Contains(m.witnesses, peer) && !m.probes.tryAdmitPath() {
		return
	}
	stall, fullSizeBytes := &path.stall, m.Transport.GetFullProbeBytes()
	stall.roundCount++
	stall.silentCount = countStreak(stall.silentCount, path.replyCount == 0)
	stall.uncongestedCount = countStreak(stall.uncongestedCount, path.isUncongested())
	stall.sizeLossCount = countStreak(stall.sizeLossCount, path.isUncongested() && !path.hasFullSizeReply)
	if stall.sizeLossCount >= sizeLossRoundCount && !path.isLimited {
		path.isLimited, stall.uncongestedCount = true, 0
		m.Transport.LimitSegmentsTo(peer, true)
	}
	// A path that has delivered a whole round can carry another, so only the others cost credit.
	maySendAll := path.isUncongested() || !stall.isSilent() && m.probes.trySpend(countControlProbes(fullSizeBytes))
	if path.startRound(); maySendAll {
		path.sendAllProbes(fullSizeBytes, send)
	} else {
		path.sendMinimalProbe(send)
	}
	m.startExchangeLocked(peer)
}

func (m *Monitor) removePathLocked(peer ids.HostID, path *peerPath) {
	if path.cancelExchange != nil {
		path.cancelExchange()
	}
	m.Transport.LimitSegmentsTo(peer, false)
	delete(m.peerPaths, peer)
}

func (m *Monitor) canStartExchangeLocked(peer ids.HostID) bool {
	member, _ := m.Members.GetMember(peer)
	return member.Alive && m.getPeerPathLocked(peer).cancelExchange == nil
}

func (m *Monitor) startExchangeLocked(peer ids.HostID) {
	if !m.canStartExchangeLocked(peer) {
		return
	}
	if m.peerPaths[peer] == nil {
		m.peerPaths[peer] = &peerPath{}
	}
	path := m.peerPaths[peer]
	ctx, cancel := context.WithCancel(m.ctx)
	path.hasExchanged, path.cancelExchange = false, cancel
	m.group.Go(func() {
		defer cancel()
		err := m.exchangeData(ctx, peer)
		if err == nil {
			m.Liveness.RecordAnswer(peer)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if path.cancelExchange = nil; errors.Is(err, transport.ErrUnreachable) || errors.Is(err, transport.ErrConnectionLost) {
			path.stall.failureRound = max(path.stall.roundCount, 1)
		} else if ctx.Err() == nil {
			// Any other error is an answer of peer.
			path.hasExchanged, path.stall, m.exchangeTick = true, exchangeStall{}, m.tickCount
		}
	})
}

// replaceWitnessesLocked keeps witnessCount agents that answer probes.
func (m *Monitor) replaceWitnessesLocked() {
	isUnsuitable := func(peer ids.HostID) bool {
		member, _ := m.Members.GetMember(peer)
		return !member.Alive || m.getPeerPathLocked(peer).stall.isSilent()
	}
	if m.witnesses = slices.DeleteFunc(m.witnesses, isUnsuitable); len(m.witnesses) == witnessCount {
		return
	}
	for _, peer := range placement.ListNeighbors(m.Members, m.Transport.GetHost()) {
		if len(m.witnesses) < witnessCount && !isUnsuitable(peer) && !slices.Contains(m.witnesses, peer) {
			m.witnesses = append(m.witnesses, peer)
		}
	}
}

// judgeWitnessesLocked derives the symptoms that are on this host's side of all paths.
func (m *Monitor) judgeWitnessesLocked() {
	hasWitnesses := len(m.witnesses) >= minWitnessCount
	losesLargePackets := hasWitnesses && m.matchMostWitnessesLocked(func(path peerPath) bool { return path.isLimited })
	if losesLargePackets != (m.symptoms[KindLargePacketsLost] != nil) {
		m.Transport.LimitSegments(losesLargePackets)
		if m.symptoms[KindLargePacketsLost] = nil; losesLargePackets {
			m.symptoms[KindLargePacketsLost] = &symptom{detail: fmt.Sprintf("the MTU of its paths is below %d bytes", m.Transport.GetFullPacketBytes())}
		}
	}
	if m.symptoms[KindPeersUnreachable] != nil && m.isConnectedLocked() {
		m.symptoms[KindPeersUnreachable] = nil
		m.Liveness.SetSuspended(false)
	} else if hasWitnesses && !m.isConnectedLocked() && m.countWitnessesLocked(func(path peerPath) bool { return path.stall.isDisconnected() }) == len(m.witnesses) {
		m.symptoms[KindPeersUnreachable] = &symptom{}
		// The host can neither serve disks nor send guests. Without its heartbeats, the ordinary failover
		// fences them and restarts them elsewhere.
		m.Liveness.SetSuspended(m.matchMostWitnessesLocked(func(path peerPath) bool { return path.stall.isPeerConnected }))
	}
}
