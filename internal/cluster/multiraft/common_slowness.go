package multiraft

import (
	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
)

// Slowness is common from minSlowPeerCount watched hosts and one in commonSlownessDivisor, until it is half as frequent.
const minSlowPeerCount, commonSlownessDivisor = 3, 4

// isSlownessCommon reports whether so many hosts are slow that the others would become slow too if they took over their leaderships.
func isSlownessCommon(slowCount, watchedCount int, wasCommon bool) bool {
	divisor := commonSlownessDivisor
	if wasCommon {
		divisor *= 2
	}
	return slowCount >= minSlowPeerCount && slowCount*divisor >= watchedCount
}

// updateCommonSlowness reports whether hasCommonSlowness has changed.
func (n *Node) updateCommonSlowness() bool {
	slowCount, watchedCount, wasCommon := 0, 0, n.hasCommonSlowness
	for host, p := range n.peers {
		if p.replicas != nil {
			if watchedCount++; hoststate.FromHeartbeats(n.config.Liveness.GetStatus(host)).IsSlow() {
				slowCount++
			}
		}
	}
	n.hasCommonSlowness = isSlownessCommon(slowCount, watchedCount, wasCommon)
	return n.hasCommonSlowness != wasCommon
}

// readHostStatus returns the liveness of host for the choice of leaders, in which common slowness does not count.
func (n *Node) readHostStatus(host ids.HostID) liveness.Status {
	status := n.config.Liveness.GetStatus(host)
	if n.hasCommonSlowness {
		return status.OmitSlowness()
	}
	return status
}

func (n *Node) handleLivenessChange(host ids.HostID) {
	if n.updateCommonSlowness() {
		n.applyHostStatus(n.host)
		for other := range n.peers {
			n.applyHostStatus(other)
		}
	}
	n.applyHostStatus(host)
}
