package multiraft

import (
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// commitHintSender is the sender of locally generated heartbeats. Replica IDs are lower.
const commitHintSender = math.MaxInt64

// maxUnknownSenderCount limits replica.unknownSenders.
const maxUnknownSenderCount = 32

// receiveBatch runs on the transport's reader.
func (n *Node) receiveBatch(from ids.HostID, payload []byte) {
	if n.getQueuedTaskCount() > maxQueuedTasks || from == n.host {
		return
	}
	batch, err := decodeBatch(payload)
	if err != nil {
		n.logger.Warn("dropped consensus batch", "from", from, "error", err)
		return
	}
	n.postTask(func() {
		if n.rolledBack || !n.checkWitnessed(from, batch.Witnessed) || !n.recordSender(from, batch) {
			return
		}
		sawCurrentBoot := findWatermark(batch.Witnessed, n.durable.Boot) >= 0
		for index := range batch.Envelopes {
			n.dispatchEnvelope(from, &batch.Envelopes[index], sawCurrentBoot)
		}
	})
}

func (n *Node) dispatchEnvelope(from ids.HostID, e *envelope, sawCurrentBoot bool) {
	r := n.replicas[e.Group]
	switch e.Kind {
	case kindProbe, kindVerify:
		if r != nil {
			r.runGuarded(func() { r.handleProbe(e) })
		}
		n.replyWithReport(from, e)
	case kindReport:
		if r != nil {
			r.runGuarded(func() { r.handleReport(from, e.report, sawCurrentBoot) })
		}
	case kindMissing, kindInactive:
		if r != nil && r.id == e.To && r.isActive() && r.getReplicaHost(e.From) == from {
			r.runGuarded(func() { r.handleAbsence(member{ID: e.From, Host: from}, e) })
		}
	default:
		if r = n.resolveRecipient(from, e); r != nil && e.message != nil {
			r.runGuarded(func() { r.handleRaftMessage(from, e) })
		}
	}
}

// resolveRecipient returns the replica e.To, which it creates if e has a snapshot. If the replica
// does not exist, it tells the sender and returns nil.
func (n *Node) resolveRecipient(from ids.HostID, e *envelope) *replica {
	r, removed := n.replicas[e.Group], n.tombstones[e.Group]
	switch {
	case r != nil && r.id == e.To:
		return r
	case r != nil && e.To < r.id, removed.Destroyed, e.To < removed.MinReplicaID:
		n.replyWithReport(from, e)
		n.queueReply(from, e, kindInactive, nil)
	case n.config.Machines[e.Group.Kind] == nil:
	case e.snapshot != nil:
		self, _ := e.snapshot.Config.findMember(e.To)
		// A participating voter may be needed for the quorum until the group has removed it.
		isNeeded := r != nil && r.isActive() && r.isVoter() && !e.snapshot.Config.hasRemoved(r.id)
		if self.Host == n.host && !isNeeded {
			return n.installReplica(e.Group, e.To, e.snapshot)
		}
	default:
		header := &pb.Message{Type: e.message.Type, Term: e.message.Term, Index: e.message.Index}
		n.queueReply(from, e, kindMissing, encodeProto(header))
	}
	return nil
}

func (r *replica) handleRaftMessage(from ids.HostID, e *envelope) {
	m := e.message
	if !r.admitSender(from, e) {
		return
	}
	if r.isLeader() {
		delete(r.leadership.inactiveSince, e.From)
		r.leadership.answered[e.From] = true
	}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		r.handleVoteRequest(from, e)
		return
	case pb.MsgHeartbeat:
		r.processReady()
		if lastIndex := r.storage.getLastPosition().Index; m.GetCommit() > lastIndex && m.GetTerm() >= r.storage.replicaRecord.Term {
			r.node.logger.Warn("dropped heartbeat beyond the log", "group", r.group, "commit", m.GetCommit(), "last", lastIndex)
			r.node.queueReply(from, e, kindInactive, nil)
			return
		}
	case pb.MsgAppResp:
		if !m.GetReject() && m.GetIndex() > r.storage.getLastPosition().Index {
			return
		}
	case pb.MsgTimeoutNow:
		// Raft does not campaign while a committed configuration change is unapplied.
		r.processReady()
	}
	if !r.isActive() {
		return
	}
	if !raft.IsResponseMsg(m.GetType()) {
		r.wakeReplica()
	}
	r.stepMessage(m)
	if e.Kind == kindQuiesce {
		r.quiesceFollower(m)
	}
}

// admitSender reports whether r may process a Raft message, and otherwise tells the sender why not.
func (r *replica) admitSender(from ids.HostID, e *envelope) bool {
	if r.storage.Config.hasRemoved(e.From) {
		r.node.replyWithReport(from, e)
		return false
	}
	if !r.isActive() {
		r.node.queueReply(from, e, kindInactive, nil)
		return false
	}
	if sender, found := r.storage.Config.findMember(e.From); found {
		return sender.Host == from
	}
	if r.unknownSenders == nil || len(r.unknownSenders) >= maxUnknownSenderCount {
		r.unknownSenders = map[uint64]ids.HostID{}
	}
	r.unknownSenders[e.From] = from
	return true
}

func (r *replica) handleVoteRequest(from ids.HostID, e *envelope) {
	if e.ConfigIndex < r.storage.Config.Position.Index {
		r.node.replyWithReport(from, e)
	}
	if r.processReady(); !r.isActive() {
		return
	}
	// The liveness event may still be in the wake queue, and Raft ignores votes until then.
	if r.leaderID == e.From || r.node.getHostStatus(r.getLeaderHost()).Suspect {
		_ = r.raw.ForgetLeader() // Fails only with lease-based reads.
		r.scheduleCampaign(rejoinDelayTicks)
	} else {
		r.probeLeader()
	}
	r.wakeReplica()
	if r.canSupportCandidate(logPosition{Term: e.message.GetLogTerm(), Index: e.message.GetIndex()}) {
		r.stepMessage(e.message)
	}
	r.resolveSplitVote(e.message)
}

func (r *replica) handleProbe(e *envelope) {
	r.processReady()
	if _, isMember := r.storage.Config.findMember(e.From); !isMember || !r.isLeader() {
		return
	}
	if e.Kind == kindVerify {
		// Heartbeats to a restarted host can be lost with the old connection, so the leader cannot
		// rely on kindInactive.
		r.markInactive(e.From)
		return
	}
	delete(r.leadership.inactiveSince, e.From)
	r.wakeReplica()
	r.sendHeartbeat(e.From, kindRaft)
}

func (r *replica) handleReport(from ids.HostID, received *report, sawCurrentBoot bool) {
	if r.processReady(); r.removed {
		return
	}
	config := received.Config
	isNewer := config != nil && config.Position.Index > r.storage.Config.Position.Index
	switch {
	case received.Destroyed:
		r.removeReplica(r.storage.Config, true)
		return
	case isNewer && config.hasRemoved(r.id):
		r.removeReplica(*config, false)
		return
	case isNewer:
		r.node.hints.addHosts(r.group, config.listAllHosts())
		r.commitPosition(config.Position)
	}
	if sawCurrentBoot && !r.removed {
		r.recordReport(from, received)
	}
}

// commitPosition advances the commit index of a leaderless replica to a configuration entry that
// is known to be committed. Without it, the replica could wait forever for the votes of members
// that have applied their removal.
func (r *replica) commitPosition(position logPosition) {
	s := &r.storage
	if term, err := s.Term(position.Index); err != nil || term != position.Term || !r.isActive() || r.leaderID != 0 || position.Index <= s.Commit {
		return
	}
	r.stepMessage(&pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(uint64(commitHintSender)), To: new(r.id),
		Term: new(s.replicaRecord.Term), Commit: new(position.Index),
	})
	r.abandonLeader()
}

// handleAbsence handles the reply of a host on which the member does not exist or participate.
func (r *replica) handleAbsence(absent member, e *envelope) {
	if r.processReady(); !r.isActive() {
		return
	}
	if !r.isLeader() {
		// A candidate may need the vote of a member that missed the creation. The snapshot holds only
		// committed state, so it need not come from a leader.
		if _, isMember := r.storage.Config.findMember(absent.ID); isMember && e.Kind == kindMissing {
			r.sendEnvelope(absent, kindSeed, wire.Encode(r.storage.createSnapshot()))
		}
		return
	}
	if e.Kind == kindMissing && e.message.GetTerm() != r.leadership.term {
		return
	}
	if e.Kind == kindInactive || r.getMatchIndexes()[absent.ID] > 0 {
		r.markInactive(absent.ID)
		return
	}
	// Respond as an empty replica would, which makes Raft send a snapshot.
	response := &pb.Message{From: new(absent.ID), To: new(r.id), Term: e.message.Term}
	switch e.message.GetType() {
	case pb.MsgHeartbeat:
		response.Type = pb.MsgHeartbeatResp.Enum()
	case pb.MsgApp:
		response.Type, response.Reject, response.Index = pb.MsgAppResp.Enum(), new(true), e.message.Index
	default:
		return
	}
	r.stepMessage(response)
}
