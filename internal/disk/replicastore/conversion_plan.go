package replicastore

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// ConversionPlan says which batches of one replica are in the history of its disk. Each method takes the State of that replica.
type ConversionPlan struct {
	// PrefixEnd is a batch of the history as of which the replica has had every block, or zero.
	PrefixEnd diskrecord.Stamp
	// Applied is a batch of the history from PrefixEnd on. The replica has appended every batch after State.Base up to it.
	Applied diskrecord.Stamp
	// CommitPoints prove further batches, whose blocks a resync may have copied.
	CommitPoints []diskrecord.Stamp
	// Accepted has the stamps of which an operator has accepted any surviving value. The blocks with them need no proof.
	Accepted coverage.Interval
	// BranchID is that of the history.
	BranchID uint64
}

// GetCoverage returns the coverage of the converted replica, apart from the holes of single blocks.
func (p ConversionPlan) GetCoverage(state State) coverage.Coverage {
	gap := coverage.Interval{After: p.PrefixEnd, Through: GetEarlierStamp(state.Base, p.Applied)}
	return coverage.Coverage{Applied: p.Applied, Holes: coverage.NewDiskSet(gap)}
}

// IsCommitted reports whether a block with stamp is known to be from the history. The stamps between PrefixEnd and State.First
// are those of copied blocks, and also those of discarded batches.
func (p ConversionPlan) IsCommitted(state State, stamp diskrecord.Stamp) bool {
	isAfterGap := !stamp.IsBefore(state.First) && !p.Applied.IsBefore(stamp)
	return !p.PrefixEnd.IsBefore(stamp) || isAfterGap || p.Accepted.HasStamp(stamp) ||
		slices.ContainsFunc(p.CommitPoints, func(point diskrecord.Stamp) bool { return point.ProvesCommitOf(stamp) })
}

// ComputeLostStamps returns the hole of a block whose value with stamp is replaced by its value as of the batch previous. It has no
// stamp between the end of the gap and State.First: the history has none, and only this replica may know that.
func (p ConversionPlan) ComputeLostStamps(state State, previous, stamp diskrecord.Stamp) coverage.Interval {
	if stamp.IsBefore(state.First) {
		previous, stamp = GetEarlierStamp(previous, p.PrefixEnd), GetEarlierStamp(stamp, state.Base)
	}
	return coverage.Interval{After: previous, Through: GetEarlierStamp(stamp, p.Applied)}
}
