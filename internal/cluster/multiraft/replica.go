package multiraft

import (
	"runtime/debug"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
)

// replica is the local member of one group. Only the event loop accesses it.
type replica struct {
	node    *Node
	group   ids.GroupID
	id      uint64
	storage replicaStorage
	raw     *raft.RawNode

	// verified is false while the replica waits for reports. A disabled replica hit a broken
	// invariant and stays out until it is replaced or the host restarts. A removed replica is no
	// longer in Node.replicas.
	verified, disabled, removed bool
	verification                *verification
	// inquiry is nil unless r has been the only voter since its store was opened.
	inquiry *inquiry
	// halted is true if r is disabled because it cannot interpret an entry.
	halted bool
	// abstentionTerm is the highest term in which an earlier boot may have voted.
	abstentionTerm uint64

	// leaderID and leadership reflect the last processed Ready. leadership is nil on non-leaders.
	leaderID   uint64
	leadership *leadership
	// lastLedTerm is the last term of this boot in which r was the leader, or 0.
	lastLedTerm uint64
	// avoidedLeader is the argument of AvoidLeader. It applies until avoidanceExpiry.
	avoidedLeader   ids.HostID
	avoidanceExpiry time.Time
	// unknownSenders holds the hosts of replicas that are newer than the local configuration.
	unknownSenders map[uint64]ids.HostID
	watchedHosts   []ids.HostID

	wakeQueued bool
	// isLeaderQuiescent is true on a follower from its leader's kindQuiesce until its next wake-up.
	isLeaderQuiescent bool
	// awakeTicks counts the ticks since the last request or wake-up.
	awakeTicks int
	// tickCredit is the sum of the local delay factors since the latest tick that admitTick has admitted.
	tickCredit int
	// campaignTicks is the number of ticks until the next early campaign, or 0 if none is scheduled.
	campaignTicks, campaignCount int
	electionWait                 electionWait
	// splitVoteTerm is the last term in which r may give up its candidacy for a new campaign.
	splitVoteTerm uint64

	requests  []*request
	published *view
}

// startReplica instantiates a replica. A new replica cannot have existed in an earlier boot.
func (n *Node) startReplica(group ids.GroupID, stored *storedReplica, isNew bool) *replica {
	r := &replica{node: n, group: group, id: stored.ID, verified: isNew, storage: replicaStorage{
		replicaRecord: stored.replicaRecord, tree: newItemTree(stored.items), compacted: stored.Applied, entries: stored.entries,
	}}
	switch {
	case isNew:
		r.storeVerification()
	case r.canResume():
		r.verified, r.abstentionTerm = true, stored.AbstentionTerm
	default:
		r.verification = &verification{reports: map[ids.HostID]*report{}}
	}
	if !isNew && r.isSoleVoter() {
		r.inquiry = newInquiry()
	}
	n.replicas[group] = r
	n.setWatchedHosts(r, stored.Config.listAllHosts())
	r.runGuarded(func() {
		var err error
		r.raw, err = raft.NewRawNode(&raft.Config{
			ID: r.id, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: &r.storage, Applied: stored.Applied.Index,
			AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
			MaxSizePerMsg: maxBatchBytes, MaxCommittedSizePerReady: 16 * MaxCommandBytes,
			MaxUncommittedEntriesSize: 16 * MaxCommandBytes, MaxInflightMsgs: 64,
			Logger: libraryLogger{n.logger.With("group", group)},
		})
		if err != nil {
			panic(err)
		}
		if n.config.Machines[group.Kind] == nil {
			panic("no state machine is registered for the kind")
		}
		r.wakeReplica()
		if !isNew {
			n.queueWake(r)
		}
	})
	return r
}

// installReplica creates the replica id from a snapshot, replacing any local replica or tombstone.
func (n *Node) installReplica(group ids.GroupID, id uint64, initial *snapshot) *replica {
	stored := &storedReplica{replicaRecord: initial.newReplicaRecord(id), items: initial.Items}
	if old := n.replicas[group]; old != nil {
		stored.Term, stored.Ballots = max(stored.Term, old.storage.replicaRecord.Term), old.storage.Ballots.dropRemoved(initial.Config)
		old.removeSuperseded(id)
	}
	delete(n.tombstones, group)
	n.pending.replaceReplica(group, stored.replicaRecord, stored.items)
	self, _ := initial.Config.findMember(id)
	return n.startReplica(group, stored, self.Boot == n.boot)
}

func (r *replica) deactivateReplica() {
	r.disabled, r.leadership, r.leaderID = true, nil, 0
	r.redirectRequests()
	r.wakeReplica()
}

// runGuarded runs action and marks r for processing. A panic disables only this replica.
func (r *replica) runGuarded(action func()) {
	if r.removed {
		return
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case haltError:
			r.haltReplica(cause)
		default:
			r.node.logger.Error("replica disabled", "group", r.group, "cause", cause, "stack", string(debug.Stack()))
			r.node.stats.disabledCount.Add(1)
			// The state in memory may be inconsistent, so nothing of it is stored.
			r.node.keptWords.setProgress(keptProgress{})
			r.deactivateReplica()
		}
	}()
	r.markDirty()
	action()
}

// isRunning reports whether r stores terms and applies entries, which it also does while unverified.
func (r *replica) isRunning() bool { return !r.disabled && !r.removed }

func (r *replica) isActive() bool { return r.verified && r.isRunning() }
func (r *replica) isLeader() bool { return r.leadership != nil }
func (r *replica) markDirty()     { r.node.dirty[r] = struct{}{} }

func (r *replica) isVoter() bool {
	self, found := r.storage.Config.findMember(r.id)
	return found && self.isVoter()
}

func (r *replica) wakeReplica() {
	if !r.removed {
		r.awakeTicks, r.isLeaderQuiescent = 0, false
		r.node.awake[r] = struct{}{}
		r.markDirty()
	}
}

func (r *replica) getReplicaHost(id uint64) ids.HostID {
	if m, found := r.storage.Config.findMember(id); found {
		return m.Host
	}
	return r.unknownSenders[id]
}

func (r *replica) getLeaderHost() ids.HostID { return r.getReplicaHost(r.leaderID) }

func (r *replica) sendEnvelope(to member, kind envelopeKind, payload []byte) {
	r.node.queueEnvelope(to.Host, envelope{
		Kind: kind, Group: r.group, From: r.id, To: to.ID, ConfigIndex: r.storage.Config.Position.Index, Payload: payload,
	})
}

func (r *replica) sendRaftMessage(m *pb.Message) {
	if isVoteRequest(m) && !r.canSupportCandidate(logPosition{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		return
	}
	if host := r.getReplicaHost(m.GetTo()); r.isClearedBy(host) && r.admitLeaderMessage(m) {
		r.sendEnvelope(member{ID: m.GetTo(), Host: host}, kindRaft, encodeProto(m))
	}
}

// sendSeed creates the replica of a member that missed the creation. The snapshot holds only committed
// state, so it need not come from a leader.
func (r *replica) sendSeed(to member) {
	r.sendEnvelope(to, kindSeed, encodeSnapshot(r.storage.createSnapshot()))
}

func isVoteResponse(m *pb.Message) bool {
	return m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp
}

func isVoteRequest(m *pb.Message) bool {
	return m.GetType() == pb.MsgVote || m.GetType() == pb.MsgPreVote
}
