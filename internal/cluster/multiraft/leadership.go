package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
)

const (
	// unverifiedTimeout is the time that a member gets to verify itself before it is listed.
	unverifiedTimeout = 2 * time.Second
	// transferTimeout bounds the time for which a failed leader transfer delays proposals.
	transferTimeout = 300 * time.Millisecond
	// transferRetryDelay is the time for which a member is skipped after a failed transfer.
	transferRetryDelay = time.Second
	// leaderAvoidanceDuration outlasts a change of the voters.
	leaderAvoidanceDuration = 10 * time.Second
)

// leadership is the state of a leader in one term.
type leadership struct {
	term uint64
	// inactiveSince holds the members that answered that they are not participating.
	inactiveSince map[uint64]time.Time
	// answered holds the members that have sent a Raft message since the last change in the liveness
	// of any member, or in target. A match index may describe a replica that a restart has lost.
	answered map[uint64]bool
	// contactTimes holds when each member was last sent a message that resets its election timeout.
	contactTimes map[uint64]time.Time

	target        membershipTarget
	changePending bool
	// lagStartTimes holds since when each host of target has lacked a member that has caught up.
	lagStartTimes  map[ids.HostID]time.Time
	hasStalledHost bool
	// probeSent limits the probes of prospective learners to one round per tick, and voterProbeSent the
	// heartbeats before a joint configuration. One replacement needs both within a tick.
	probeSent, voterProbeSent bool

	// transferStart is zero unless a transfer to transferee is in progress.
	transferStart    time.Time
	transferee       uint64
	transferFailures map[uint64]time.Time
	// suggestedHost is the argument of SuggestLeader. It applies until suggestionExpiry.
	suggestedHost    ids.HostID
	suggestionExpiry time.Time
	// isYielding is true if the suggestion is that of YieldLeadership.
	isYielding bool
}

// SuggestLeader makes a local leader of group try once to transfer its leadership to the voter on host. It does not block.
func (n *Node) SuggestLeader(group ids.GroupID, host ids.HostID) { n.suggestLeader(group, host, false) }

// YieldLeadership is SuggestLeader for a leader that cannot do its work. It applies even if host is leaving or slow.
func (n *Node) YieldLeadership(group ids.GroupID, host ids.HostID) {
	n.suggestLeader(group, host, true)
}

func (n *Node) suggestLeader(group ids.GroupID, host ids.HostID, isYielding bool) {
	n.postTask(func() {
		if r := n.replicas[group]; r != nil && r.isLeader() {
			l := r.leadership
			l.suggestedHost, l.suggestionExpiry, l.isYielding = host, time.Now().Add(transferRetryDelay), isYielding
			r.wakeReplica()
		}
	})
}

// AvoidLeader keeps the local replica of group from transferring the leadership to host for leaderAvoidanceDuration, unless it
// must give the leadership up and has no other choice. It does not block.
func (n *Node) AvoidLeader(group ids.GroupID, host ids.HostID) {
	n.postTask(func() {
		if r := n.replicas[group]; r != nil {
			r.avoidedLeader, r.avoidanceExpiry = host, time.Now().Add(leaderAvoidanceDuration)
			time.AfterFunc(leaderAvoidanceDuration, func() { n.postTask(func() { n.wakeLeader(group) }) })
		}
	})
}

func (n *Node) wakeLeader(group ids.GroupID) {
	if r := n.replicas[group]; r != nil && r.isLeader() {
		r.wakeReplica()
	}
}

func (r *replica) isAvoidedLeader(host ids.HostID) bool {
	return host == r.avoidedLeader && time.Now().Before(r.avoidanceExpiry)
}

// getYieldTarget returns the voter that can do what the leader r cannot, or 0. A group that waits for a stalled host goes to
// the sender of its target, which chose the host, and either reaches it or finds it stalled too.
func (r *replica) getYieldTarget() ids.HostID {
	l := r.leadership
	if l.isYielding && time.Now().Before(l.suggestionExpiry) {
		return l.suggestedHost
	}
	isSenderVoter := slices.ContainsFunc(r.storage.Config.Members, func(m member) bool { return m.Host == l.target.sender && !m.isLearner() })
	if r.followsVMGroup() && l.hasStalledHost && l.target.sender != r.node.host && isSenderVoter && !r.storage.Config.isJoint() {
		return l.target.sender
	}
	return 0
}

// followsVMGroup reports whether the leader of a VM group chooses the voters of r.
func (r *replica) followsVMGroup() bool {
	return r.group.Kind == ids.KindDisk || r.group.Kind == ids.KindAddress
}

func newLeadership(term uint64) *leadership {
	return &leadership{
		term: term, inactiveSince: map[uint64]time.Time{}, answered: map[uint64]bool{}, transferFailures: map[uint64]time.Time{},
		lagStartTimes: map[ids.HostID]time.Time{}, contactTimes: map[uint64]time.Time{},
	}
}

// isTransferActive reports whether a transfer is in progress or may be retried.
func (l *leadership) isTransferActive() bool {
	return !l.transferStart.IsZero() || time.Since(l.transferFailures[l.transferee]) < transferRetryDelay
}

// hasAppliedOwnTerm reports whether the leader has applied every entry of earlier terms.
func (r *replica) hasAppliedOwnTerm() bool { return r.storage.Applied.Term == r.leadership.term }

func (r *replica) getMatchIndexes() map[uint64]uint64 {
	indexes := make(map[uint64]uint64, len(r.storage.Config.Members))
	r.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { indexes[id] = progress.Match })
	return indexes
}

func (r *replica) markInactive(id uint64) {
	if _, known := r.leadership.inactiveSince[id]; !known {
		r.leadership.inactiveSince[id] = time.Now()
		r.wakeReplica()
		// The group may quiesce before the member is due to be listed as unverified.
		time.AfterFunc(unverifiedTimeout, func() { r.node.postTask(r.markDirty) })
	}
}

func (r *replica) isResponsive(m member) bool {
	_, inactive := r.leadership.inactiveSince[m.ID]
	return !inactive && !r.node.getHostStatus(m.Host).Suspect
}

func (r *replica) isUnverified(m member) bool {
	since, inactive := r.leadership.inactiveSince[m.ID]
	return inactive && time.Since(since) >= unverifiedTimeout && !r.node.getHostStatus(m.Host).Suspect
}

// hasUnverifiedMember reports whether r needs a call of SetMembers, which only the leader knows. A disk or address
// group gets that call only if it has the leader of its VM group, so colocation is then no mere optimization.
func (r *replica) hasUnverifiedMember() bool {
	return slices.ContainsFunc(r.storage.Config.Members, r.isUnverified)
}

// rankLeader is lower for a better leader. A slow host is still better than one that leaves.
func rankLeader(state hoststate.State) uint64 {
	switch {
	case state.CanLead():
		return 0
	case !state.IsLeaving():
		return 1
	}
	return 2
}

// chooseTransferee returns the voter that should lead instead of r, if there is one.
func (r *replica) chooseTransferee() (member, bool) {
	l := r.leadership
	self, _ := r.storage.Config.findMember(r.id)
	mustTransfer := self.isOutgoing() || r.node.isWriteStalled()
	var requiredHost ids.HostID
	isSuggested, ignoresRank := time.Now().Before(l.suggestionExpiry), mustTransfer
	if yieldTarget := r.getYieldTarget(); !mustTransfer && yieldTarget != 0 {
		requiredHost, ignoresRank = yieldTarget, true
	} else if !mustTransfer && r.node.localState.CanLead() {
		if isSuggested {
			requiredHost = l.suggestedHost
		} else if requiredHost = r.getColocationHost(); requiredHost == 0 {
			return member{}, false
		}
	}
	matchIndexes, requiredRank := r.getMatchIndexes(), max(rankLeader(r.node.localState), 1)-1
	for _, m := range r.rankVoters() {
		failureTime, hasFailed := l.transferFailures[m.ID]
		switch {
		case m.ID == r.id, m.isOutgoing(), !r.isResponsive(m), matchIndexes[m.ID] < r.storage.Commit:
		case !ignoresRank && (rankLeader(r.node.getHostState(m.Host)) > requiredRank || r.isAvoidedLeader(m.Host)):
		case requiredHost != 0 && (m.Host != requiredHost || hasFailed && !isSuggested && !r.hasUnverifiedMember()):
		case !hasFailed || time.Since(failureTime) >= transferRetryDelay:
			return m, true
		}
	}
	return member{}, false
}

// getColocationHost returns the leader of the VM group if r is an idle disk or address group of
// the same VM with another leader.
func (r *replica) getColocationHost() ids.HostID {
	// With slow syncs, the election would stop the group for much longer than colocation saves.
	isBusy := r.awakeTicks < idleTicks || len(r.requests) > 0 || r.leadership.target.isActive() ||
		r.node.getPeakWriteLatency() >= slowSyncDuration && !r.hasUnverifiedMember()
	if !r.followsVMGroup() || isBusy && !r.leadership.hasStalledHost || r.storage.Config.isJoint() {
		return 0
	}
	if r.leadership.hasStalledHost && r.leadership.target.sender != r.node.host {
		return 0
	}
	sibling := r.node.replicas[ids.VMID(r.group.Key).GetGroup(ids.KindVM)]
	if sibling == nil || sibling.isLeader() {
		return 0
	}
	return sibling.getLeaderHost()
}

// wakeSiblings lets the disk and address groups follow a new leader of their VM group.
func (r *replica) wakeSiblings() {
	if r.group.Kind != ids.KindVM || r.isLeader() {
		return
	}
	for _, kind := range []ids.GroupKind{ids.KindDisk, ids.KindAddress} {
		if sibling := r.node.replicas[ids.VMID(r.group.Key).GetGroup(kind)]; sibling != nil && sibling.isLeader() {
			sibling.wakeReplica()
		}
	}
}

func (r *replica) transferLeadershipIfNeeded() {
	l := r.leadership
	if !l.transferStart.IsZero() {
		if time.Since(l.transferStart) >= r.node.scaleTimeout(transferTimeout) {
			r.raw.TransferLeader(r.id) // Aborts the transfer.
			l.transferStart, l.transferFailures[l.transferee] = time.Time{}, time.Now()
			r.wakeReplica()
			r.processRequests()
		}
		return
	}
	if l.changePending && !r.node.isWriteStalled() {
		return
	}
	if transferee, found := r.chooseTransferee(); found && r.node.changeLimiter.Allow() {
		l.transferStart, l.transferee = time.Now(), transferee.ID
		r.wakeReplica()
		r.raw.TransferLeader(transferee.ID)
	}
}
