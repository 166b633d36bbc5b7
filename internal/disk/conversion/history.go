package conversion

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// maxInFlightBatchCount is the highest number of unacknowledged batches that a writer of any release has had.
const maxInFlightBatchCount = 4

// history adds the proofs of the package comment to a diskrecord.Conversion. Its methods do not modify their receiver.
type history diskrecord.Conversion

// findCommittedStamp returns the last batch up to stamp that has the writer of stamp and is proven, or the zero stamp.
func (h history) findCommittedStamp(stamp diskrecord.Stamp) (committed diskrecord.Stamp) {
	if !replicastore.IsAttachmentStamp(stamp) && stamp.Epoch >= h.FirstEpoch {
		// A writer issues no other batch before its attachment is acknowledged.
		batchNumber := stamp.Sequence % (1 << replicastore.WriterShift)
		committed = diskrecord.Stamp{Epoch: stamp.Epoch, Sequence: stamp.Sequence - min(batchNumber, maxInFlightBatchCount)}
	}
	for _, point := range h.CommitPoints {
		if replicastore.IsSameWriter(point, stamp) {
			committed = replicastore.GetLaterStamp(committed, replicastore.GetEarlierStamp(point, stamp))
		}
	}
	return committed
}

// findChainEnd returns the last proven batch on the chain of a replica.
func (h history) findChainEnd(state replicastore.State) diskrecord.Stamp {
	acknowledged := state.Acknowledged
	if !replicastore.IsSameWriter(acknowledged, state.Progress) || acknowledged.Epoch < h.FirstEpoch {
		acknowledged = h.findCommittedStamp(acknowledged)
	}
	return replicastore.GetLaterStamp(acknowledged, h.findCommittedStamp(state.Progress))
}

// addCommitPoints keeps the latest commit point of each writer, in ascending order.
func (h history) addCommitPoints(points ...diskrecord.Stamp) history {
	points = slices.DeleteFunc(slices.Concat(h.CommitPoints, points), diskrecord.Stamp.IsZero)
	slices.SortFunc(points, func(a, b diskrecord.Stamp) int { return b.Compare(a) })
	h.CommitPoints = slices.CompactFunc(points, replicastore.IsSameWriter)
	slices.Reverse(h.CommitPoints)
	return h
}

// addChain adds the batches that a replica knows to precede its last proven one.
func (h history) addChain(state replicastore.State) history {
	end := h.findChainEnd(state)
	ancestors := append(state.WriterEnds[:], state.Base, state.Acknowledged, end)
	return h.addCommitPoints(slices.DeleteFunc(ancestors, end.IsBefore)...)
}

// mayBeForked reports whether a replica that the record does not list may have writes that a forced recovery has not kept.
func (h history) mayBeForked(state replicastore.State) bool {
	if state.Progress.IsZero() {
		return false
	}
	mayPrecedeRecovery := state.Progress.Epoch < h.FirstEpoch && h.findCommittedStamp(state.Acknowledged) != state.Acknowledged
	return mayPrecedeRecovery || state.Lineage.BranchID != h.BranchID
}

// PlanReplica returns what a replica with state keeps. isConvertible is false for files that must stay as they are, because they
// may have acknowledged writes that are not in the history. isListed reports that the disk's record lists the replica.
func PlanReplica(conversion diskrecord.Conversion, state replicastore.State, isListed bool) (plan replicastore.ConversionPlan, isConvertible bool) {
	h := history(conversion)
	isConvertible = isListed || !h.mayBeForked(state)
	h = h.addChain(state)
	plan.CommitPoints, plan.Applied, plan.BranchID = h.CommitPoints, h.findChainEnd(state), h.BranchID
	if plan.PrefixEnd = plan.Applied; !state.First.IsZero() {
		plan.PrefixEnd = h.findCommittedStamp(state.GapStart.Stamp)
		plan.Applied = replicastore.GetLaterStamp(plan.Applied, plan.PrefixEnd)
	}
	return plan, isConvertible && !h.End.IsBefore(plan.Applied)
}
