package multiraft

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
)

// staleBootTimeout exceeds the time for which batches of an ended boot can still arrive.
const staleBootTimeout = 10 * time.Second

// peer is what the event loop knows about another host.
type peer struct {
	// replicas are the local replicas that have the host as a member. The host is watched, and
	// status is maintained, while there are any.
	replicas     map[*replica]struct{}
	releaseWatch func()
	status       liveness.Status

	// boot is the sender of the latest batch, which arrived at lastBatchTime.
	boot          bootID
	lastBatchTime time.Time
	// origin is that of boot.
	origin bootID
	// Batches from previousBoot are dropped for staleBootTimeout after bootChangeTime.
	previousBoot   bootID
	bootChangeTime time.Time
	// watermark is the latest one witnessed of the peer. confirmedBoot is for witnessHeader.Confirmed.
	watermark     watermark
	confirmedBoot bootID
}

func (n *Node) getPeer(host ids.HostID) *peer {
	p := n.peers[host]
	if p == nil {
		p = &peer{}
		n.peers[host] = p
	}
	return p
}

func (n *Node) getHostState(host ids.HostID) hoststate.State {
	if host == n.host {
		return n.localState
	}
	return hoststate.FromHeartbeats(n.getHostStatus(host))
}

func (n *Node) getHostStatus(host ids.HostID) liveness.Status {
	if p := n.peers[host]; p != nil && host != n.host {
		return p.status
	}
	return liveness.Status{}
}

// setWatchedHosts makes r receive the liveness changes of exactly hosts.
func (n *Node) setWatchedHosts(r *replica, hosts []ids.HostID) {
	retained := map[ids.HostID]bool{}
	for _, host := range hosts {
		if host == n.host {
			continue
		}
		retained[host] = true
		p := n.getPeer(host)
		if p.replicas == nil {
			p.replicas, p.releaseWatch = map[*replica]struct{}{}, n.config.Liveness.Watch(host)
			p.status = n.readHostStatus(host)
		}
		p.replicas[r] = struct{}{}
	}
	for _, host := range r.watchedHosts {
		if p := n.peers[host]; host != n.host && !retained[host] {
			if delete(p.replicas, r); len(p.replicas) == 0 {
				p.releaseWatch()
				p.replicas, p.releaseWatch, p.status = nil, nil, liveness.Status{}
			}
		}
	}
	r.watchedHosts = hosts
}

func (n *Node) releasePeers() {
	for _, r := range n.replicas {
		n.setWatchedHosts(r, nil)
	}
}

// applyHostStatus wakes the replicas for which the liveness of host has changed.
func (n *Node) applyHostStatus(host ids.HostID) {
	status := n.readHostStatus(host)
	state := hoststate.FromHeartbeats(status)
	hasSameRole := func(other hoststate.State) bool {
		return other.IsLeaving() == state.IsLeaving() && other.CanLead() == state.CanLead()
	}
	if host == n.host {
		if !hasSameRole(n.localState) {
			n.localState = state
			n.auditTicker.Reset(n.getAuditInterval())
			for _, r := range n.replicas {
				if r.isLeader() {
					n.queueWake(r)
				}
			}
		}
		return
	}
	p := n.peers[host]
	if p == nil || p.replicas == nil {
		return
	}
	previous := p.status
	status.Suspect = status.Suspect && !n.defersSuspicion(previous, status)
	p.status = status
	// The first incarnation counts as a change, because the host may have restarted before it was heard.
	if previous.Suspect == status.Suspect && hasSameRole(hoststate.FromHeartbeats(previous)) && previous.Incarnation == status.Incarnation {
		return
	}
	for r := range p.replicas {
		// A follower depends only on its leader.
		if r.isLeader() || r.getLeaderHost() == host || r.leaderID == 0 {
			n.queueWake(r)
		}
	}
}

// recordSender returns false for a delayed batch from a boot that has ended.
func (n *Node) recordSender(host ids.HostID, boot, origin bootID) bool {
	p, now := n.getPeer(host), time.Now()
	if boot == p.previousBoot && now.Sub(p.bootChangeTime) < staleBootTimeout {
		return false
	}
	p.lastBatchTime, p.origin = now, origin
	if boot != p.boot {
		p.previousBoot, p.boot, p.bootChangeTime = p.boot, boot, now
		n.handlePeerRestart(host, p)
	}
	return true
}

// handlePeerRestart is called for the first batch of a peer's boot.
func (n *Node) handlePeerRestart(host ids.HostID, p *peer) {
	for r := range p.replicas {
		if p.previousBoot != 0 && r.isActive() && r.getLeaderHost() == host {
			r.runGuarded(r.abandonLeader)
		} else if r.leaderID == 0 || p.previousBoot != 0 && r.isLeader() {
			n.queueWake(r)
		}
	}
}
