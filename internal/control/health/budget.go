package health

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"evac/internal/base/ids"
)

// An overloaded network stalls the exchanges with all peers at once. These limits keep the checks from adding to the
// overload, whatever the number of peers. See journal/hosts/control-traffic-budgets.md.
const (
	// maxPathsPerTick limits the stalled paths that get probes, and separately the new exchanges. Witnesses do not count.
	maxPathsPerTick = 6
	// These limit the control probes on paths that have not returned all of the previous ones. The burst covers two rounds
	// of jumbo frames to the witnesses.
	controlProbesPerTick, controlProbeBurstCount = 12, 256
)

// probeBudget is full as the zero value.
type probeBudget struct{ pathCount, controlProbeCount int }

func (b *probeBudget) startTick() {
	*b = probeBudget{controlProbeCount: max(b.controlProbeCount-controlProbesPerTick, 0)}
}

func (b *probeBudget) tryAdmitPath() bool {
	b.pathCount++
	return b.pathCount <= maxPathsPerTick
}

func (b *probeBudget) trySpend(controlProbeCount int) bool {
	if b.controlProbeCount+controlProbeCount > controlProbeBurstCount {
		return false
	}
	b.controlProbeCount += controlProbeCount
	return true
}

// orderPathsLocked returns the peers that have a path, in the order in which they get the budget: witnesses, paths whose
// diagnosis is advancing, and the others at random.
func (m *Monitor) orderPathsLocked() []ids.HostID {
	getRank := func(peer ids.HostID) int {
		switch path := m.peerPaths[peer]; {
		case slices.Contains(m.witnesses, peer):
			return 0
		case path.isUncongested() && path.stall.uncongestedCount < disconnectedRoundCount:
			return 1
		}
		return 2
	}
	peers := shufflePeers(slices.Collect(maps.Keys(m.peerPaths)))
	slices.SortStableFunc(peers, func(a, b ids.HostID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return peers
}

// drawIdlePeersLocked returns up to maxPathsPerTick of peers that are alive and have no running exchange.
func (m *Monitor) drawIdlePeersLocked(peers []ids.HostID) []ids.HostID {
	peers = slices.DeleteFunc(peers, func(peer ids.HostID) bool { return !m.canStartExchangeLocked(peer) })
	return shufflePeers(peers)[:min(len(peers), maxPathsPerTick)]
}

func shufflePeers(peers []ids.HostID) []ids.HostID {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}
