package multiraft

import pb "go.etcd.io/raft/v3/raftpb"

// idleTicks must pass without a request before a leader quiesces.
const idleTicks = 2

// quiesceLeader stops the ticks of the group if it is idle, and reports whether it did.
func (r *replica) quiesceLeader() bool {
	l, s := r.leadership, &r.storage
	lastIndex := s.getLastPosition().Index
	if r.awakeTicks < idleTicks || len(r.requests) > 0 || s.Applied.Index != lastIndex || s.Config.isJoint() ||
		l.target.isActive() || l.isTransferActive() || !s.Config.hasQuorum(r.isResponsive) {
		return false
	}
	matchIndexes := r.getMatchIndexes()
	for _, m := range s.Config.Members {
		if r.isResponsive(m) && (matchIndexes[m.ID] != lastIndex || m.ID != r.id && !l.answered[m.ID]) {
			return false
		}
	}
	if _, found := r.chooseTransferee(); found {
		return false
	}
	for _, m := range s.Config.Members {
		if m.ID != r.id && r.isResponsive(m) {
			r.sendHeartbeat(m.ID, kindQuiesce)
		}
	}
	r.stopTicking()
	return true
}

func (r *replica) quiesceFollower(heartbeat *pb.Message) {
	r.processReady()
	s := &r.storage
	if r.isActive() && r.verification == nil && r.leaderID == heartbeat.GetFrom() && s.replicaRecord.Term == heartbeat.GetTerm() &&
		s.getLastPosition().Index == heartbeat.GetCommit() && !r.node.getHostStatus(r.getLeaderHost()).Suspect {
		r.isLeaderQuiescent = true
		r.completeQuiescence()
	}
}

// completeQuiescence reports whether the leader of r has quiesced, so that its silence is no reason to campaign.
// r then ticks only until the requests that it holds have ended.
func (r *replica) completeQuiescence() bool {
	if r.isLeaderQuiescent && len(r.requests) == 0 {
		r.stopTicking()
	}
	return r.isLeaderQuiescent
}

func (r *replica) stopTicking() {
	delete(r.node.awake, r)
	r.storage.truncateLog(0)
}
