package multiraft

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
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
	if err == nil && batch.Cluster != n.cluster {
		err = fmt.Errorf("batch is from cluster %q, expected %q", batch.Cluster, n.cluster)
	}
	if err != nil {
		n.logger.Warn("dropped consensus batch", "from", from, "error", err)
		return
	}
	n.postTask(func() {
		if !n.recordSender(from, batch.Boot, cmp.Or(batch.Origin, batch.Boot)) {
			return
		}
		n.recordWitnessHeader(from, batch.Boot, batch.Witness)
		for index := range batch.Envelopes {
			n.dispatchEnvelope(from, batch.Boot, &batch.Envelopes[index])
		}
	})
}

func (n *Node) dispatchEnvelope(from ids.HostID, boot bootID, e *envelope) {
	n.addFence(fence{e.Group, e.getGeneration()})
	if r := n.replicas[e.Group]; r != nil && r.inquiry != nil {
		r.runGuarded(func() { r.observeEnvelope(from, e) })
	}
	if r := n.replicas[e.Group]; r != nil && len(e.Ballots) > 0 {
		r.runGuarded(func() { r.storeBallots(e.Ballots) })
	}
	r := n.replicas[e.Group]
	switch e.Kind {
	case kindProbe:
		if r != nil {
			r.runGuarded(func() { r.handleProbe(e) })
		}
		n.replyWithReport(from, e)
	case kindVerify:
		n.answerVerification(from, boot, e)
	case kindReport:
		if r != nil {
			r.runGuarded(func() { r.handleReport(from, e.report) })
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
	case r != nil && e.To < r.id, removed.Destroyed, e.To < removed.MinReplicaID, GetGeneration(e.To) < n.fences.getGeneration(e.Group):
		n.replyWithReport(from, e)
		n.queueReply(from, e, kindInactive, nil)
	case n.config.Machines[e.Group.Kind] == nil:
	case e.snapshot != nil:
		self, _ := e.snapshot.Config.findMember(e.To)
		// A participating voter may be needed for the quorum until the group has removed it.
		isNeeded := r != nil && r.isActive() && r.isVoter() && !e.snapshot.Config.hasRemoved(r.id)
		if self.Host == n.host && !isNeeded {
			installed := n.installReplica(e.Group, e.To, e.snapshot)
			installed.runGuarded(func() { installed.storeBallots(e.Ballots) })
			return installed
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
	case pb.MsgPreVoteResp:
		// Raft would also count a pre-vote for its current term, whose sender need not have synced that term.
		if r.processReady(); !m.GetReject() && m.GetTerm() != r.storage.replicaRecord.Term+1 {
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
	if r.storage.Config.hasRemoved(e.From) || r.storage.Ballots.isDisplaced(e.From, r.node.getPeer(from).origin) {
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
	request := e.message
	if request.GetTerm() > r.abstentionTerm && r.canSupportCandidate(logPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}) {
		r.awaitCandidate(request)
		if request.GetType() == pb.MsgPreVote {
			// Raft sends the pre-vote after this term is synced.
			r.raiseTerm(request.GetTerm() - 1)
		}
		r.stepMessage(request)
	} else if request.GetType() == pb.MsgPreVote && request.GetTerm() <= r.storage.replicaRecord.Term {
		// The rejection tells the candidate the term that it must exceed.
		r.deliverAfterWrite([]*pb.Message{{
			Type: pb.MsgPreVoteResp.Enum(), From: new(r.id), To: new(e.From), Term: new(r.storage.replicaRecord.Term), Reject: new(true),
		}})
	}
	r.resolveSplitVote(request)
}

// handleAbsence handles the reply of a host on which the member does not exist or participate.
func (r *replica) handleAbsence(absent member, e *envelope) {
	if r.processReady(); !r.isActive() {
		return
	}
	if !r.isLeader() {
		// A candidate may need the vote of a member that missed the creation.
		if _, isMember := r.storage.Config.findMember(absent.ID); isMember && e.Kind == kindMissing {
			r.sendSeed(absent)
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
