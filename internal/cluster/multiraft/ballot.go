package multiraft

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
)

var errDisplaced = errors.New("another process has run with a copy of this data directory; this one must restart to catch up")

// ballot is the claim of an origin to be the only one that acts as a replica. The package comment states the rule.
type ballot struct {
	_         struct{} `cbor:",toarray"`
	ReplicaID uint64
	// Term is that of the last round of the verification.
	Term uint64
	// BootCount lets a boot outrank a predecessor that has ended during its last round.
	BootCount uint64
	Origin    bootID
}

func (b ballot) isBefore(other ballot) bool {
	return cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.BootCount, other.BootCount), cmp.Compare(b.Origin, other.Origin)) < 0
}

// ballotTable holds the highest known ballot of each member that has one. It is immutable.
type ballotTable []ballot

// getBallot returns the zero value if the replica has no ballot.
func (t ballotTable) getBallot(replicaID uint64) ballot {
	if index := slices.IndexFunc(t, func(b ballot) bool { return b.ReplicaID == replicaID }); index >= 0 {
		return t[index]
	}
	return ballot{}
}

// isDisplaced reports whether the replica belongs to another origin.
func (t ballotTable) isDisplaced(replicaID uint64, origin bootID) bool {
	owner := t.getBallot(replicaID).Origin
	return owner != 0 && owner != origin
}

// mergeTable returns t with the higher ballots of other, unless config has removed their replicas.
func (t ballotTable) mergeTable(other ballotTable, config configuration) (merged ballotTable, hasChanged bool) {
	for _, received := range other {
		if !config.hasRemoved(received.ReplicaID) && t.getBallot(received.ReplicaID).isBefore(received) {
			t = append(slices.DeleteFunc(slices.Clone(t), func(b ballot) bool { return b.ReplicaID == received.ReplicaID }), received)
			hasChanged = true
		}
	}
	return t, hasChanged
}

// dropRemoved returns t without the replicas that config has removed.
func (t ballotTable) dropRemoved(config configuration) ballotTable {
	retained, _ := ballotTable(nil).mergeTable(t, config)
	return retained
}

// computeOriginDigest returns GroupInfo.OriginDigest. Origins are random.
func (t ballotTable) computeOriginDigest(config configuration) (digest uint64) {
	for _, m := range config.Members {
		if m.isVoter() {
			digest ^= uint64(t.getBallot(m.ID).Origin)
		}
	}
	return digest
}

// storeBallots syncs the higher ones of received before any later vote, acknowledgement or report.
func (r *replica) storeBallots(received ballotTable) {
	merged, hasChanged := r.storage.Ballots.mergeTable(received, r.storage.Config)
	if !hasChanged || !r.isRunning() {
		return
	}
	if r.verified && merged.isDisplaced(r.id, r.node.origin) {
		r.node.reportFailure(errDisplaced)
		return
	}
	r.storage.Ballots = merged
	r.node.pending.setReplicaRecord(r.group, r.storage.replicaRecord)
	r.node.pending.mustSync = true
	if r.verified {
		r.discardCountedResponses()
	}
}

// discardCountedResponses ends a leadership or a campaign, which may rest on the responses of a displaced origin.
func (r *replica) discardCountedResponses() {
	switch r.raw.BasicStatus().RaftState {
	case raft.StateFollower:
		r.wakeReplica()
		return
	case raft.StateLeader:
		r.raiseTerm(r.raw.BasicStatus().GetTerm() + 1)
	default:
		// No majority need have the term of a candidate, so it must not start the next one.
		r.stepLocalHeartbeat(0)
		_ = r.raw.ForgetLeader() // Fails only with lease-based reads.
	}
	r.scheduleCampaign(rejoinDelayTicks)
}
