package health

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/vm/driver"
)

const (
	// gatewayLossRoundCount consecutive rounds make a gateway unreachable.
	gatewayLossRoundCount = 4
	// discoveryTickCount is how long a gateway may take to learn the address of this host by gossip.
	discoveryTickCount = 60
	echoPollInterval   = 25 * time.Millisecond
)

// Overlay carries probes on the path of the guests' packets.
type Overlay interface {
	// SendEcho asks gateway to return payload, of at most driver.MTU bytes.
	SendEcho(gateway ids.HostID, payload []byte)
	// HandleEchoes sets the receiver of returned payloads, which must not block or retain them.
	HandleEchoes(func(gateway ids.HostID, payload []byte))
	// IsHeartbeatOverdue reports whether the calls by which gateway renews its routes have stopped.
	IsHeartbeatOverdue(gateway ids.HostID) bool
}

type gatewayPath struct {
	probeRound
	// firstJudgedTick lies in the future until the first reply, or for discoveryTickCount.
	firstJudgedTick int
	// isPending is true from a full-size probe until a reply to one.
	isPending          bool
	fullSizeReplyCount int
	lossRoundCount     int
	isUnreachable      bool
	// overdueRoundCount counts the rounds in which the gateway has returned every probe, since its heartbeats are overdue.
	overdueRoundCount int
}

// isUnusable reports whether the gateway loses the packets of the local guests, or cannot renew routes through the local voters.
func (p *gatewayPath) isUnusable() bool {
	return p.isUnreachable || p.overdueRoundCount >= gatewayLossRoundCount
}

type gatewayCheck struct {
	gatewayPaths map[ids.HostID]*gatewayPath
}

func newGatewayCheck() gatewayCheck { return gatewayCheck{map[ids.HostID]*gatewayPath{}} }

func (m *Monitor) handleEcho(gateway ids.HostID, payload []byte) {
	header, ok := decodeProbe(payload)
	m.mu.Lock()
	defer m.mu.Unlock()
	if path := m.gatewayPaths[gateway]; ok && path != nil {
		path.firstJudgedTick = 0
		if path.recordReply(header); header.flags&flagFullSize != 0 {
			path.isPending, path.isUnreachable, path.lossRoundCount = false, false, 0
			path.fullSizeReplyCount++
		}
	}
}

// advanceGatewaysLocked ends one round and starts the next. It reports whether that needs the witnesses,
// whose answers show that a gateway's silence is not caused by the local link or process.
func (m *Monitor) advanceGatewaysLocked() (needsWitnesses bool) {
	var gateways, unreachable []ids.HostID
	for _, member := range m.Members.ListMembers() {
		if member.Role == membership.RoleGateway {
			gateways = append(gateways, member.ID)
		}
	}
	maps.DeleteFunc(m.gatewayPaths, func(gateway ids.HostID, _ *gatewayPath) bool { return !slices.Contains(gateways, gateway) })
	for index, gateway := range gateways {
		path := m.gatewayPaths[gateway]
		if path == nil {
			path = &gatewayPath{firstJudgedTick: m.tickCount + discoveryTickCount, isPending: true}
			m.gatewayPaths[gateway] = path
		}
		if path.isPending && !path.isUnreachable && m.tickCount >= path.firstJudgedTick {
			needsWitnesses = true
			path.lossRoundCount = countStreak(path.lossRoundCount, path.isUncongested() || path.replyCount == 0 && m.haveWitnessesAnsweredLocked())
			path.isUnreachable = path.lossRoundCount >= gatewayLossRoundCount
		}
		// A gateway that is stopped or overloaded loses probes too, and is judged by those.
		isOverdue := m.tickCount >= path.firstJudgedTick && m.Overlay.IsHeartbeatOverdue(gateway)
		if !isOverdue {
			path.overdueRoundCount = 0
		} else if path.isUncongested() {
			path.overdueRoundCount++
		}
		if path.isUnusable() {
			unreachable = append(unreachable, gateway)
		}
		send := func(payload []byte) { m.Overlay.SendEcho(gateway, payload) }
		if path.startRound(); path.isPending || isOverdue && !path.isUnusable() {
			path.sendAllProbes(driver.MTU, send)
		} else if m.tickCount%(routineTickCount*len(gateways)) == routineTickCount*index || m.isGatewayFailingLocked() {
			path.isPending = true
			path.sendFullSizeProbe(driver.MTU, send)
		}
	}
	m.symptoms[KindGatewaysUnreachable], m.symptoms[KindGatewayUnreachable] = nil, nil
	if len(unreachable) == len(gateways) {
		m.symptoms[KindGatewaysUnreachable] = m.describeUnreachable(unreachable)
	} else if partial := m.describeUnreachable(unreachable); partial != nil {
		// The path to an overloaded gateway stalls for seconds, and moves add to its load. The smaller the
		// part of the flows that a host has lost, the longer it can wait for that to pass.
		partial.extraTickCount = confirmationTickCount * max(len(gateways)/len(unreachable)-2, 0)
		m.symptoms[KindGatewayUnreachable] = partial
	}
	return needsWitnesses
}

// isGatewayFailingLocked reports whether a gateway has begun to lose probes, so that the others should not wait for their turn.
func (m *Monitor) isGatewayFailingLocked() bool {
	for _, path := range m.gatewayPaths {
		if path.lossRoundCount > 0 && !path.isUnreachable {
			return true
		}
	}
	return false
}

// describeUnreachable returns nil if targets is empty.
func (m *Monitor) describeUnreachable(targets []ids.HostID) *symptom {
	if len(targets) == 0 {
		return nil
	}
	return &symptom{detail: strings.Join(slices.Sorted(slices.Values(membership.ListNames(m.Members, targets))), ", "), targets: targets}
}

// canReachGateway reports whether gateway renews its routes, and returns a full-size probe before ctx ends.
func (m *Monitor) canReachGateway(ctx context.Context, gateway ids.HostID) bool {
	if m.Overlay.IsHeartbeatOverdue(gateway) {
		return false
	}
	countReplies := func() int {
		m.mu.Lock()
		defer m.mu.Unlock()
		if path := m.gatewayPaths[gateway]; path != nil {
			return path.fullSizeReplyCount
		}
		return 0
	}
	initialCount := countReplies()
	m.Overlay.SendEcho(gateway, probeHeader{flags: flagFullSize}.encodeProbe(driver.MTU))
	for workqueue.Sleep(ctx, echoPollInterval) == nil {
		if countReplies() > initialCount {
			return true
		}
	}
	return false
}
