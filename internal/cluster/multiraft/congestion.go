package multiraft

import (
	"slices"
	"time"

	"evac/internal/base/retry"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
)

// A host is throttled while it is congested, stalled or overloaded and has more than maxUnthrottledReplicaCount awake replicas,
// whose heartbeats and campaigns may cause the congestion. See journal/hosts/recovery-from-delay.md.
const (
	maxUnthrottledReplicaCount = 48
	// minThrottledTickInterval stays well below the election timeout of the other hosts.
	minThrottledTickInterval = 4 * tickInterval
	throttledWakeCost        = 32
)

// scaleTimeout extends a timeout that waits for another host while the round trips are long.
func (n *Node) scaleTimeout(timeout time.Duration) time.Duration {
	return n.config.Transport.ScaleTimeout(timeout)
}

func (n *Node) isThrottled() bool {
	congestion := n.config.Transport.GetCongestion()
	return len(n.awake) > maxUnthrottledReplicaCount && (congestion.IsCongested() || congestion.IsStalled || n.workLimit.IsOverloaded())
}

// getTickInterval keeps the election timeout, and the leader's check of its quorum, above the round trip.
func (n *Node) getTickInterval() time.Duration {
	if n.isThrottled() {
		return max(n.scaleTimeout(tickInterval), minThrottledTickInterval)
	}
	return n.scaleTimeout(tickInterval)
}

func (n *Node) tryAdmitWake() bool {
	if n.isThrottled() {
		return n.wakeLimiter.AllowN(time.Now(), throttledWakeCost)
	}
	return n.wakeLimiter.Allow()
}

// defersSuspicion reports whether the groups ignore that a host has become suspect, until it has failed. While the local link
// is stalled they could win no election, and their campaigns would wait in its queue.
func (n *Node) defersSuspicion(previous, current liveness.Status) bool {
	return !previous.Suspect && !current.Failed && len(n.replicas) > maxUnthrottledReplicaCount && n.config.Transport.GetCongestion().IsStalled
}

// admitTick lets r skip ticks while the hosts that it waits for are later than most: its leader, or else a majority of the voters.
func (r *replica) admitTick() bool {
	congestion := r.node.config.Transport.GetCongestion()
	if len(congestion.PeerDelayFactors) == 0 {
		return true
	}
	factor := congestion.GetPeerFactor(r.getLeaderHost())
	if r.leaderID == 0 || r.isLeader() {
		var factors []int
		for _, host := range r.storage.Config.listHosts(member.isVoter) {
			factors = append(factors, congestion.GetPeerFactor(host))
		}
		slices.Sort(factors)
		factor = factors[len(factors)/2]
	}
	if r.tickCredit += congestion.DelayFactor; r.tickCredit < factor {
		return false
	}
	r.tickCredit %= factor
	return true
}

// GetWorkLimit returns the limit that all background work of the host shares.
func (n *Node) GetWorkLimit() *retry.WorkLimit { return n.workLimit }

// hasDelay reports whether steps can be late for another reason than an absent host. It may be called outside the event loop.
func (n *Node) hasDelay() bool {
	slowSyncTime := n.slowSyncTime.Load()
	hasSlowSyncs := slowSyncTime != nil && time.Since(*slowSyncTime) < slowSyncValidity
	return hasSlowSyncs || n.config.Liveness.GetCommonDelay() > 0 || hoststate.FromHeartbeats(n.config.Liveness.GetStatus(n.host)).IsSlow()
}
