package multiraft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// A pre-vote waits for the writes of the voters. A vote waits for those of the candidate, and then of the voters.
	preVoteStepCount, voteStepCount = 1, 2
	// syncsPerStep includes the batch that is in flight.
	syncsPerStep = 2
	// slowSyncDuration is the latency from which a vote can outlast the election timeout.
	slowSyncDuration = electionTicks * tickInterval / (voteStepCount * syncsPerStep)
	// slowSyncValidity is the time for which a slow sync describes its host.
	slowSyncValidity = voteStepCount * syncsPerStep * writeStallTimeout
	// maxQuickCandidacyCount candidacies may fail before the next ones wait longer.
	maxQuickCandidacyCount = 2
)

// electionWait describes the steps that the election for term still needed at startTime.
type electionWait struct {
	term      uint64
	startTime time.Time
	stepCount int
	// yieldedTerm is the latest term for which the pre-vote request of another replica has started a wait.
	yieldedTerm uint64
	// candidacyCount counts the terms, up to candidacyTerm, in which the replica has requested votes since it last had a leader.
	candidacyCount int
	candidacyTerm  uint64
}

func (r *replica) awaitVotes(term uint64) {
	if w := &r.electionWait; term > w.candidacyTerm {
		w.candidacyCount, w.candidacyTerm = w.candidacyCount+1, term
	}
	r.awaitElectionSteps(term, voteStepCount)
}

func (r *replica) awaitElectionSteps(term uint64, stepCount int) {
	if w := &r.electionWait; term >= w.term {
		w.term, w.startTime, w.stepCount = term, time.Now(), stepCount
	}
}

// awaitCandidate gives the sender of an acceptable request the time to win. Pre-votes count once per term, because
// a replica that cannot win repeats them without end.
func (r *replica) awaitCandidate(request *pb.Message) {
	term, last := request.GetTerm(), logPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}
	switch {
	case r.raw.BasicStatus().Lead != 0 || term <= r.storage.replicaRecord.Term || last.isBefore(r.storage.getLastPosition()):
	case request.GetType() == pb.MsgVote:
		r.awaitElectionSteps(term, voteStepCount)
	case term > r.electionWait.yieldedTerm:
		r.electionWait.yieldedTerm = term
		r.awaitElectionSteps(term, preVoteStepCount+voteStepCount)
	}
}

// isElectionSyncing reports whether the latest election may still be waiting for slow writes, in which case a new
// campaign would only end it. The local writes stand for those of the other voters.
func (r *replica) isElectionSyncing() bool {
	w, latency := r.electionWait, r.node.getPeakWriteLatency()
	// The local writes can be fast while those of the others are slow.
	if excessCount := w.candidacyCount - maxQuickCandidacyCount; excessCount > 0 {
		latency = max(latency, min(time.Duration(excessCount)*electionTicks*tickInterval, writeStallTimeout))
	}
	return r.leaderID == 0 && latency >= slowSyncDuration && time.Since(w.startTime) < time.Duration(w.stepCount*syncsPerStep)*latency
}

// getPeakWriteLatency returns the duration of the longest recent or running write, up to writeStallTimeout.
func (n *Node) getPeakWriteLatency() time.Duration {
	if time.Since(n.peakSyncTime) > slowSyncValidity {
		n.peakSyncDuration = 0
	}
	latency := n.peakSyncDuration
	if !n.writeStart.IsZero() {
		latency = max(latency, time.Since(n.writeStart))
	}
	return min(latency, writeStallTimeout)
}
