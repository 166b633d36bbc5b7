package multiraft

import (
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/format/wire"
)

// targetTimeout is the time for which a leader pursues a target that no caller waits for.
const targetTimeout = time.Second

// observerTimeout is the time for which a target is pursued only for an observer that has no replica yet.
const observerTimeout = time.Second

// knownSilence covers the failure detection of a caller of SetMembers, and the time from its choice to the call.
const knownSilence = 2 * liveness.FailureTimeout

// membershipTarget is the latest SetMembers call that a leader has seen.
type membershipTarget struct {
	hosts, observers []ids.HostID
	// sender is the caller, or its relay.
	sender ids.HostID
	// callTime orders competing calls. adoptionTime is when the leader learned of hosts.
	callTime, adoptionTime time.Time
	expiryTime             time.Time
	barrier                writeBarrier
}

// writeBarrier is an empty entry whose acknowledgements show which members can write their logs.
type writeBarrier struct {
	// index is zero until the entry is proposed.
	index        uint64
	proposalTime time.Time
	isRepeated   bool
}

func (t membershipTarget) isActive() bool { return time.Now().Before(t.expiryTime) }

func (t membershipTarget) isObserver(m member) bool {
	return m.isLearner() && slices.Contains(t.observers, m.Host)
}

// processSetMembers updates the leader's target and reports whether q was answered.
func (r *replica) processSetMembers(q *request) bool {
	target, now := &r.leadership.target, time.Now()
	if !isSameHostSet(target.hosts, q.Hosts) || !isSameHostSet(target.observers, q.Observers) {
		if q.callTime.Before(target.callTime) || q.adoptedTerm == r.leadership.term {
			q.respond(response{Done: true, Error: wire.ConvertError(ErrSuperseded)})
			return true
		}
		*target = membershipTarget{hosts: q.Hosts, observers: q.Observers}
	}
	if !target.isActive() {
		target.adoptionTime, target.barrier = now, writeBarrier{}
		clear(r.leadership.answered)
		// Only a member has had the time since the previous target to catch up.
		members := r.storage.Config.listAllHosts()
		maps.DeleteFunc(r.leadership.lagStartTimes, func(host ids.HostID, _ time.Time) bool { return !slices.Contains(members, host) })
	}
	if q.callTime.After(target.callTime) {
		target.callTime = q.callTime
	}
	q.adoptedTerm, target.sender = r.leadership.term, q.sender
	target.expiryTime = now.Add(r.node.scaleTimeout(targetTimeout))
	if !r.isTargetReached() {
		return false
	}
	// The confirmed read proves that no other leader has changed the members meanwhile.
	if !r.processRead(q) {
		return false
	}
	target.expiryTime = time.Time{}
	return true
}

func (r *replica) isTargetReached() bool {
	target, members := r.leadership.target, r.storage.Config.listAllHosts()
	lacksObserver := slices.ContainsFunc(target.observers, func(host ids.HostID) bool { return !slices.Contains(members, host) })
	return r.hasTargetVoters() && (!lacksObserver || time.Since(target.adoptionTime) >= r.node.scaleTimeout(observerTimeout))
}

// hasTargetVoters reports whether the members, apart from the target's observers, are exactly its voters.
func (r *replica) hasTargetVoters() bool {
	config, target := r.storage.Config, r.leadership.target
	config.Members = slices.DeleteFunc(slices.Clone(config.Members), target.isObserver)
	return !r.leadership.changePending && len(config.Members) == len(target.hosts) && isSameHostSet(config.listAllHosts(), target.hosts) &&
		!slices.ContainsFunc(config.Members, func(m member) bool { return m.Role != roleVoter || r.isUnverified(m) })
}

// advanceMembership proposes the next step: leave a joint configuration, change the learners, or
// enter a joint configuration.
func (r *replica) advanceMembership() {
	l, config := r.leadership, r.storage.Config
	if l.changePending || !l.transferStart.IsZero() || !r.hasAppliedOwnTerm() {
		return
	}
	if config.isJoint() {
		// An outgoing leader transfers its leadership instead, and its successor continues.
		if self, _ := config.findMember(r.id); !self.isOutgoing() {
			r.proposeConfiguration(config.leaveJoint())
		}
		return
	}
	if !l.target.isActive() || r.isTargetReached() {
		l.hasStalledHost = false
		return
	}
	selected := map[uint64]bool{}
	var absentHosts []ids.HostID
	for _, host := range l.target.hosts {
		// Members are in the order of their addition, so a voter precedes its replacement.
		index := slices.IndexFunc(config.Members, func(m member) bool { return m.Host == host && !r.isUnverified(m) })
		if index >= 0 {
			selected[config.Members[index].ID] = true
		} else {
			absentHosts = append(absentHosts, host)
		}
	}
	r.detectStalls(selected, absentHosts)
	if next := r.planLearners(selected, absentHosts); !slices.Equal(next.Members, config.Members) {
		r.proposeConfiguration(next)
	} else if r.hasTargetVoters() {
		return // Only an observer is missing.
	} else if len(absentHosts) == 0 {
		r.enterJoint(selected)
	} else if l.hasStalledHost && slices.Contains(config.listHosts(member.isLearner), l.target.sender) {
		// The sender may reach the absent hosts, and needs a vote in order to take the leadership.
		for _, m := range config.Members {
			selected[m.ID] = selected[m.ID] || !slices.Contains(l.target.hosts, m.Host)
		}
		r.enterJoint(selected)
	}
}

// planLearners removes the learners that are neither selected nor observers, and adds one for each absent host or observer whose
// current boot is known. It probes the other absent hosts.
func (r *replica) planLearners(selected map[uint64]bool, absentHosts []ids.HostID) configuration {
	l, next := r.leadership, r.storage.Config
	next.Members = slices.DeleteFunc(slices.Clone(next.Members), func(m member) bool { return m.isLearner() && !selected[m.ID] && !l.target.isObserver(m) })
	members := next.listAllHosts()
	absentObservers := slices.DeleteFunc(slices.Clone(l.target.observers), func(host ids.HostID) bool { return slices.Contains(members, host) })
	var silentHosts []ids.HostID
	for _, host := range slices.Concat(absentHosts, absentObservers) {
		if p := r.node.getPeer(host); p.lastBatchTime.Before(l.target.adoptionTime) || !r.isClearedBy(host) {
			silentHosts = append(silentHosts, host)
		} else {
			next.Members = append(next.Members, member{ID: next.NextReplicaID, Host: host, Role: roleLearner, Boot: p.boot})
			next.NextReplicaID++
		}
	}
	if !l.probeSent {
		for _, host := range silentHosts {
			l.probeSent = true
			r.sendEnvelope(member{Host: host}, kindProbe, nil)
		}
	}
	return next
}

// enterJoint makes the selected members the voters once every learner among them has caught up.
func (r *replica) enterJoint(selected map[uint64]bool) {
	next, isCurrent := r.storage.Config, r.newProgressCheck()
	next.Members = slices.Clone(next.Members)
	for index, m := range next.Members {
		switch {
		case r.leadership.target.isObserver(m):
		case m.isLearner() && !isCurrent(m):
			return
		case m.isLearner():
			next.Members[index].Role = roleIncoming
		case !selected[m.ID]:
			next.Members[index].Role = roleOutgoing
		}
	}
	// A target that trades a working voter for a suspect one was chosen before their roles were reversed.
	isOutdated := slices.ContainsFunc(next.Members, func(m member) bool { return m.isNewVoter() && r.isNewlySuspect(m.Host) }) &&
		len(next.listHosts(func(m member) bool { return m.isOutgoing() && isCurrent(m) && !r.node.getHostState(m.Host).IsLeaving() })) >
			len(next.listHosts(func(m member) bool { return m.Role == roleIncoming }))
	isShrinking := len(next.listHosts(member.isNewVoter)) < len(next.listHosts(member.isOldVoter))
	switch l := r.leadership; {
	case isOutdated || !next.hasQuorum(isCurrent):
		l.target.barrier = writeBarrier{}
	case isShrinking && !r.confirmWritableQuorum(next):
		// Fewer voters tolerate fewer losses. An entry that cannot commit now might do so after those losses.
	case next.hasQuorum(func(m member) bool { return m.ID == r.id || l.answered[m.ID] }):
		r.proposeConfiguration(next)
	case !l.voterProbeSent:
		// A voter may have crashed without being suspect yet. The entry would then stay in the log, and commit
		// when the outgoing voters return.
		l.voterProbeSent = true
		for _, m := range next.Members {
			if m.ID != r.id && isCurrent(m) && !l.answered[m.ID] {
				r.sendHeartbeat(m.ID, kindRaft)
			}
		}
		r.wakeReplica()
	}
}

// confirmWritableQuorum reports whether a quorum of next has just stored a writeBarrier, and proposes one if necessary.
// A heartbeat cannot show that, because a member with a stalled log answers it.
func (r *replica) confirmWritableQuorum(next configuration) bool {
	barrier, matchIndexes := &r.leadership.target.barrier, r.getMatchIndexes()
	if barrier.index != 0 {
		if !next.hasQuorum(func(m member) bool { return r.isResponsive(m) && matchIndexes[m.ID] >= barrier.index }) {
			return false
		}
		// The first acknowledgements of a slow barrier are outdated. More than one repetition would starve slow volumes.
		if barrier.isRepeated || time.Since(barrier.proposalTime) < r.node.scaleTimeout(liveness.SuspectTimeout)+3*r.node.getWriteLatency() {
			return true
		}
	}
	// r.storage lacks the entries of a pending Ready, after which advanceState calls again.
	if r.wakeReplica(); !r.raw.HasReady() && r.raw.Propose(nil) == nil {
		*barrier = writeBarrier{index: r.storage.getLastPosition().Index + 1, proposalTime: time.Now(), isRepeated: barrier.index != 0}
	}
	return false
}

// isNewlySuspect reports whether host is suspect, and the caller of SetMembers may not have known that.
func (r *replica) isNewlySuspect(host ids.HostID) bool {
	return r.node.getHostStatus(host).Suspect && r.node.config.Liveness.GetStatus(host).Silence < time.Since(r.leadership.target.callTime)+knownSilence
}

// proposeConfiguration may do nothing, in which case the next tick retries.
func (r *replica) proposeConfiguration(next configuration) {
	changes, err := r.storage.Config.computeChanges(next)
	if err != nil {
		r.node.logger.Error("planned an invalid configuration", "group", r.group, "error", err)
		return
	}
	r.wakeReplica()
	if r.node.changeLimiter.Allow() {
		// Raft inspects only whether Changes is empty. Replicas recompute the changes from Context.
		change := &pb.ConfChangeV2{Changes: changes[0].GetChanges(), Context: wire.Encode(next)}
		r.leadership.changePending = r.raw.ProposeConfChange(change) == nil
	}
}
