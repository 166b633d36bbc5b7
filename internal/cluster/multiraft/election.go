package multiraft

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// rejoinDelayTicks lets an existing leader or candidate act before a replica campaigns.
	rejoinDelayTicks = 2
	// rankDelayTicks separates the first campaigns of the voters.
	rankDelayTicks = 2
	// maxEarlyCampaignCount campaigns are attempted before Raft's election timeout takes over.
	maxEarlyCampaignCount = 5
	// splitVoteTicks lets the remaining voters decide between two candidates before one tries again.
	splitVoteTicks = 3
	// probeIntervalTicks is the period at which a replica without a leader requests reports.
	probeIntervalTicks = 10
)

func (r *replica) handleTick() {
	if !r.admitTick() {
		return
	}
	r.awakeTicks++
	if r.processReady(); r.removed {
		return
	}
	if r.verification.countTick() || r.verification == nil && r.leaderID == 0 && r.awakeTicks%probeIntervalTicks == 0 {
		r.probeMembers()
	}
	if !r.isActive() || r.isLeader() && r.quiesceLeader() || r.completeQuiescence() || r.isElectionSyncing() {
		return
	}
	r.raw.Tick()
	if r.isLeader() {
		r.advanceInquiry()
		r.leadership.probeSent, r.leadership.voterProbeSent = false, false
	} else if !r.isVoter() && r.awakeTicks > 2*electionTicks {
		// A learner has no election timeout.
		_ = r.raw.ForgetLeader()
	}
	if r.campaignTicks > 0 {
		if r.campaignTicks--; r.campaignTicks == 0 {
			r.startCampaign()
		}
	}
}

// observeLeader updates leaderID and leadership from the RawNode.
func (r *replica) observeLeader() {
	status := r.raw.BasicStatus()
	if r.isLeader() && (status.RaftState != raft.StateLeader || status.GetTerm() != r.leadership.term) {
		r.leadership = nil
	}
	if !r.isLeader() && status.RaftState == raft.StateLeader {
		r.leadership, r.lastLedTerm = newLeadership(status.GetTerm()), status.GetTerm()
		r.node.stats.electionCount.Add(1)
	}
	if status.Lead == r.leaderID {
		return
	}
	r.leaderID = status.Lead
	r.wakeReplica()
	if r.leaderID != 0 {
		r.campaignTicks, r.electionWait = 0, electionWait{}
		r.wakeSiblings()
	}
}

// reevaluatePeers wakes r after a change in the liveness of a member.
func (r *replica) reevaluatePeers() {
	r.wakeReplica()
	r.processReady()
	switch {
	case r.removed:
	case r.isLeader():
		clear(r.leadership.answered)
		r.leadership.voterProbeSent = false
	case r.leaderID == 0:
		r.probeMembers()
		if r.isActive() && r.campaignTicks == 0 {
			r.scheduleCampaign(rejoinDelayTicks)
		}
	case r.node.getHostStatus(r.getLeaderHost()).Suspect:
		r.abandonLeader()
	default:
		r.probeLeader()
	}
}

// probeLeader wakes the leader, whose heartbeats keep a woken follower from campaigning.
func (r *replica) probeLeader() {
	r.sendEnvelope(member{Host: r.getLeaderHost()}, kindProbe, nil)
}

// abandonLeader lets r vote and campaign without waiting for the election timeout.
func (r *replica) abandonLeader() {
	_ = r.raw.ForgetLeader() // Fails only with lease-based reads.
	r.wakeReplica()
	r.scheduleCampaign(0)
}

// raiseTerm makes r a follower without a leader in term, and returns false if r has reached term already.
func (r *replica) raiseTerm(term uint64) bool {
	if r.processReady(); !r.isRunning() || term <= r.storage.replicaRecord.Term {
		return false
	}
	r.stepMessage(&pb.Message{Type: pb.MsgForgetLeader.Enum(), From: new(r.id), To: new(r.id), Term: new(term)})
	r.processReady()
	r.wakeReplica()
	return true
}

// rankVoters returns the voters in order of preference as leader. Groups with equal keys and hosts
// have the same order, and other groups have independent orders.
func (r *replica) rankVoters() []member {
	getScore := func(m member) uint64 {
		score := rand.NewPCG(r.group.Key, uint64(m.Host)).Uint64() >> 5
		state := r.node.getHostState(m.Host)
		for bit, isPenalized := range []bool{!state.CanLead(), state.IsLeaving(), r.isAvoidedLeader(m.Host), m.isOutgoing(), state.IsSuspect()} {
			if isPenalized {
				score |= 1 << (59 + bit)
			}
		}
		return score
	}
	voters := slices.DeleteFunc(slices.Clone(r.storage.Config.Members), member.isLearner)
	slices.SortFunc(voters, func(a, b member) int { return cmp.Compare(getScore(a), getScore(b)) })
	return voters
}

func (r *replica) scheduleCampaign(delayTicks int) {
	voters := r.rankVoters()
	rank := slices.IndexFunc(voters, func(m member) bool { return m.ID == r.id })
	r.campaignCount, r.campaignTicks = 0, max(0, delayTicks+rank*rankDelayTicks)
	if r.campaignTicks == 0 || len(voters) == 1 {
		r.startCampaign()
	}
}

// startCampaign starts a pre-vote, which does not disturb a leader that still has a quorum.
func (r *replica) startCampaign() {
	r.campaignTicks = 0
	if r.processReady(); !r.isActive() || r.leaderID != 0 || !r.isVoter() {
		return
	}
	if status := r.raw.BasicStatus(); status.RaftState != raft.StateCandidate || status.GetTerm() == r.splitVoteTerm {
		_ = r.raw.Campaign() // Stepping MsgHup returns no error.
	}
	if r.campaignCount++; r.campaignCount < maxEarlyCampaignCount {
		r.campaignTicks = r.campaignCount + rand.IntN(2)
	}
}

// resolveSplitVote schedules another campaign if r and the sender of request are candidates of one
// term. Raft would wait 1 to 2 s for its election timeout. Only the candidate with the later log, or
// else the lower ID, does so, and the other one can vote for it.
func (r *replica) resolveSplitVote(request *pb.Message) {
	status := r.raw.BasicStatus()
	if request.GetType() != pb.MsgVote || status.RaftState != raft.StateCandidate || status.GetTerm() != request.GetTerm() {
		return
	}
	last, rivalLast := r.storage.getLastPosition(), logPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if rivalLast.isBefore(last) || rivalLast == last && r.id < request.GetFrom() {
		r.splitVoteTerm, r.campaignTicks = status.GetTerm(), splitVoteTicks
		r.awaitElectionSteps(status.GetTerm(), 0)
	}
}
