package diskleader

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
)

// This file applies copyrank.Removal to the replicas of one disk.

// isPartial reports whether r lacks the part of the disk that its first fill has not reached.
func (o observation) isPartial(r replicaObservation) bool {
	return r.status.IsInFirstFill() && !r.status.IsBackedBy(o.record.Checkpoints)
}

func (o observation) countRequiredCopies(r replicaObservation) int {
	removal := r.removal
	removal.IsPartial = r.isMissing || o.isPartial(r) || !r.hasAnswered() && len(o.replicas) >= crowdedReplicaCount
	return removal.CountRequiredCopies()
}

// countStayingCopies counts the complete replicas on staying hosts that have answered.
func (o observation) countStayingCopies() int {
	return len(o.selectReplicas(func(r replicaObservation) bool { return r.isUsable() && r.hasAnswered() && o.isComplete(r) }))
}

// mustRetain reports whether r stays listed although the record would accept its deletion beside two copies.
func (o observation) mustRetain(r replicaObservation) bool {
	return o.countRequiredCopies(r) == copyrank.FullStrengthCount && o.countStayingCopies() < copyrank.FullStrengthCount
}

func (o observation) countSuccessors(leaving replicaObservation) int {
	return len(o.selectReplicas(func(other replicaObservation) bool { return other.canSucceed(leaving) }))
}

// isSucceeded reports whether r is on a leaving host, and two others that outlast it can keep the writes.
func (o observation) isSucceeded(r replicaObservation) bool {
	return r.state.IsLeaving() && o.countSuccessors(r) >= diskrecord.MinCopyCount
}

// isThirdMember reports whether r goes on receiving the writes beside its two successors, because no third one is listed. Of several such
// replicas only the longest-lived does, so that the writer sends no more than three copies.
func (o observation) isThirdMember(r replicaObservation) bool {
	candidates := o.selectReplicas(func(other replicaObservation) bool {
		return o.isSucceeded(other) && other.isWritable() && !other.isExpiring() && o.countSuccessors(other) < o.countRequiredCopies(other)
	})
	// The first of equal deadlines stays, whatever the jitter of their observation.
	index := slices.IndexFunc(candidates, func(candidate replicaObservation) bool {
		return !slices.ContainsFunc(candidates, func(other replicaObservation) bool { return copyrank.Outlasts(other.lifetime, candidate.lifetime) })
	})
	return index >= 0 && candidates[index].Host == r.Host
}
