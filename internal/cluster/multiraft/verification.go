package multiraft

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// verificationRound is a step of the restart rule, which the package comment states.
type verificationRound uint8

const (
	roundReadTerms verificationRound = iota
	roundConfirmTerm
	roundFenceTerm
)

// verification is the progress of a replica that may have existed in an earlier boot. It is
// discarded when the replica is verified and supports its own log.
type verification struct {
	round verificationRound
	// term is what reporters must have synced: 0, then the highest term M, then M+1.
	term uint64
	// ballot is what reporters must have synced in roundFenceTerm.
	ballot ballot
	// reports holds the latest answer of each host to a request of the current boot.
	reports map[ids.HostID]*report
	// isRequested holds the hosts that were asked for term since the last retry. It is nil until
	// the wake queue releases the first requests.
	isRequested map[ids.HostID]bool
	tickCount   int
}

// verifyRequest is the payload of kindVerify.
type verifyRequest struct {
	// Term is the lowest term that the recipient syncs before it reports.
	Term uint64 `cbor:"1,keyasint,omitempty"`
	// IsActive is true if the sender participates already, and only refreshes its reports.
	IsActive bool `cbor:"2,keyasint,omitempty"`
}

// advanceVerification completes every round that has enough reports, and requests the missing ones.
func (r *replica) advanceVerification() {
	v := r.verification
	if v == nil || !r.isRunning() {
		return
	}
	if v.round == roundFenceTerm && v.ballot.isBefore(r.storage.Ballots.getBallot(r.id)) {
		v.beginRound(roundReadTerms, 0)
	}
	if v.round == roundReadTerms && r.hasEnoughReports(v.isAnsweredBy) {
		highestTerm := max(r.storage.replicaRecord.Term, r.storage.Ballots.getBallot(r.id).Term, v.getHighestTerm())
		v.beginRound(roundConfirmTerm, highestTerm)
		r.raiseTerm(highestTerm)
	}
	if v.round == roundConfirmTerm && r.hasEnoughReports(v.isAnsweredBy) {
		v.beginRound(roundFenceTerm, v.term+1)
		v.ballot = ballot{ReplicaID: r.id, Term: v.term, BootCount: uint64(len(r.node.store.host.Boots)), Origin: r.node.origin}
		r.storeBallots(ballotTable{v.ballot})
	}
	if v.round == roundFenceTerm && !r.verified && r.hasEnoughReports(v.isAnsweredBy) {
		// An origin that still runs can have voted in any term that a reporter had reached before it stored the ballot.
		r.abstentionTerm = v.getHighestTerm()
		// Raft releases votes and acknowledgements only after the term is synced.
		r.raiseTerm(r.abstentionTerm)
		r.verified = true
		r.sendProbes(r.storage.Config.listAllHosts())
		r.scheduleCampaign(rejoinDelayTicks)
	}
	if r.verified && r.canSupportCandidate(r.storage.getLastPosition()) {
		r.verification = nil
		r.storeVerification()
	} else if v.isRequested != nil {
		for _, config := range r.listVerifyingConfigurations() {
			r.requestReports(config.listAllHosts())
		}
	}
}

func (v *verification) beginRound(round verificationRound, term uint64) {
	v.round, v.term = round, term
	clear(v.isRequested)
}

// isAnsweredBy reports whether the sender of received has synced what the current round requires.
func (v *verification) isAnsweredBy(received *report) bool {
	return received.Term >= v.term && (v.round != roundFenceTerm || received.Ballot == v.ballot)
}

// getHighestTerm returns the highest of the reported terms and that of the round.
func (v *verification) getHighestTerm() uint64 {
	highest := v.term
	for _, received := range v.reports {
		highest = max(highest, received.Term)
	}
	return highest
}

// countTick reports whether the requests are due to be repeated. The first answers to a restarted
// host are lost if the peers still use their old connections, so the first retries are early.
func (v *verification) countTick() bool {
	if v == nil || v.isRequested == nil {
		return false
	}
	v.tickCount++
	return v.tickCount%probeIntervalTicks == 0 || v.tickCount < probeIntervalTicks && v.tickCount%rejoinDelayTicks == 0
}

// requestReports asks those of hosts that have not been asked since the last retry.
func (r *replica) requestReports(hosts []ids.HostID) {
	v := r.verification
	for _, host := range hosts {
		if !v.isRequested[host] {
			v.isRequested[host] = true
			payload := wire.Encode(verifyRequest{Term: v.term, IsActive: r.verified})
			// In a group of two, r is part of the majority that must have synced M before M+1 is sent.
			r.node.runAfterWrite(func() { r.sendEnvelope(member{Host: host}, kindVerify, payload) })
		}
	}
}

// recordReport takes the answer to a request of the current boot.
func (r *replica) recordReport(from ids.HostID, received *report) {
	v := r.verification
	if v == nil {
		return
	}
	if previous := v.reports[from]; previous == nil || v.isAnsweredBy(received) || !v.isAnsweredBy(previous) && received.Term >= previous.Term {
		v.reports[from] = received
	}
	// A voter that missed the creation cannot sync a term until it has a replica.
	for _, m := range r.storage.Config.Members {
		if m.Host == from && m.isVoter() && received.ReplicaID < m.ID && received.Config == nil {
			r.sendSeed(m)
		}
	}
}

// getHighestCommitted returns the last position that r or a reporter has applied.
func (r *replica) getHighestCommitted() logPosition {
	highest := r.storage.Applied
	for _, received := range r.verification.reports {
		if highest.isBefore(received.Applied) {
			highest = received.Applied
		}
	}
	return highest
}

// listVerifyingConfigurations returns the newest committed configuration, and every later one in
// the log of r or of a reporter.
func (r *replica) listVerifyingConfigurations() []configuration {
	committed, pending := r.storage.Config, r.listPendingConfigurations()
	for _, received := range r.verification.reports {
		if received.Config != nil && received.Config.Position.Index > committed.Position.Index {
			committed = *received.Config
		}
		if !received.IsLearner {
			pending = append(pending, received.Pending...)
		}
	}
	// An entry that is not after a committed position is either applied or overwritten.
	highest := r.getHighestCommitted()
	pending = slices.DeleteFunc(pending, func(config configuration) bool { return !highest.isBefore(config.Position) })
	return append(pending, committed)
}

// canReportFor reports whether received, which may be nil, counts as the report of m. The later replica
// of a host answers for the one that it has replaced, whose term it has kept. The rule assumes one
// rollback, so two replicas that may both be rolled back do not verify each other. A displaced origin lacks what its
// successor has acknowledged.
func (r *replica) canReportFor(m member, received *report) bool {
	return received != nil && received.ReplicaID >= m.ID && (!received.MayBeRolledBack || !r.node.mayBeRolledBack()) &&
		(received.ActiveOrigin == 0 || !r.storage.Ballots.isDisplaced(received.ReplicaID, received.ActiveOrigin))
}

// hasEnoughReports reports whether, in each half of each verifying configuration, the other voters
// whose reports satisfy isAccepted are a majority by themselves, or else are all other voters.
func (r *replica) hasEnoughReports(isAccepted func(*report) bool) bool {
	for _, config := range r.listVerifyingConfigurations() {
		for _, isInHalf := range []func(member) bool{member.isOldVoter, member.isNewVoter} {
			voterCount, acceptedCount, missingCount := 0, 0, 0
			for _, m := range config.Members {
				if !isInHalf(m) {
					continue
				}
				voterCount++
				if received := r.verification.reports[m.Host]; r.canReportFor(m, received) && isAccepted(received) {
					acceptedCount++
				} else if m.Host != r.node.host {
					missingCount++
				}
			}
			if acceptedCount <= voterCount/2 && missingCount > 0 {
				return false
			}
		}
	}
	return true
}

// canSupportCandidate reports whether a log that ends at last has reached enough reported positions,
// and every position that a reporter knows to be committed.
func (r *replica) canSupportCandidate(last logPosition) bool {
	v := r.verification
	return v == nil || !last.isBefore(r.getHighestCommitted()) && r.hasEnoughReports(func(received *report) bool {
		return v.isAnsweredBy(received) && (received.IsLearner || !last.isBefore(received.Last))
	})
}

// answerVerification syncs the requested term, and then reports to the given boot of host.
func (n *Node) answerVerification(host ids.HostID, boot bootID, e *envelope) {
	reporter, syncedTerm, syncedBallot := n.replicas[e.Group], uint64(0), ballot{}
	if reporter != nil {
		reporter.runGuarded(func() {
			syncedTerm, syncedBallot = reporter.handleVerifyRequest(e), reporter.storage.Ballots.getBallot(e.From)
		})
	}
	n.runAfterWrite(func() {
		answer := n.createReport(e.Group, e.ConfigIndex)
		if answer.Boot = boot; n.replicas[e.Group] == reporter {
			answer.Term, answer.Ballot = syncedTerm, syncedBallot
		} else {
			answer.ReplicaID = 0
		}
		n.queueReply(host, e, kindReport, wire.Encode(answer))
	})
}

// handleVerifyRequest returns the term that r has after the pending write.
func (r *replica) handleVerifyRequest(e *envelope) uint64 {
	r.processReady()
	request, config := e.verifyRequest, r.storage.Config
	if _, isMember := config.findMember(e.From); isMember && r.isLeader() && !request.IsActive {
		// Heartbeats to a restarted host can be lost with the old connection, so the leader cannot
		// rely on kindInactive.
		r.markInactive(e.From)
	}
	if !config.hasRemoved(e.From) && r.raiseTerm(request.Term) && r.isActive() {
		r.scheduleCampaign(rejoinDelayTicks)
	}
	// The leader that this term deposes has the longest log, and nobody has a reason to replace it.
	if term := r.storage.replicaRecord.Term; r.lastLedTerm != 0 && term == r.lastLedTerm+1 && term == request.Term {
		r.startCampaign()
	}
	return r.storage.replicaRecord.Term
}
