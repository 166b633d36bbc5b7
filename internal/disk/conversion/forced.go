package conversion

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

// A forced recovery opens the states for which Decide finds no end. The operator's choice of a source replaces that decision.

// ComputeProvenCoverage returns what a replica with state keeps in a conversion that nothing else proves a batch for.
func ComputeProvenCoverage(state replicastore.State) coverage.Coverage {
	plan, _ := PlanReplica(ForceConversion(diskrecord.Stamp{}, state.Progress.Epoch, state.Lineage.BranchID, nil), state, true)
	return plan.GetCoverage(state)
}

// ForceConversion returns the conversion of a history that ends at end, in the branch branchID, and that includes the chains of
// states. epoch is that of a batch in the branch.
func ForceConversion(end diskrecord.Stamp, epoch ids.Epoch, branchID uint64, states []replicastore.State) diskrecord.Conversion {
	h := history{End: end, FirstEpoch: computeFirstEpoch(diskrecord.Record{Epoch: epoch}), BranchID: branchID}.addCommitPoints(diskrecord.OriginStamp, end)
	// The chain of one copy may prove that of another.
	for range states {
		for _, state := range states {
			h = h.addChain(state)
		}
	}
	return diskrecord.Conversion(h)
}

// planForRecord is PlanReplica for the replica on host under the latest record, which a forced recovery may have changed.
func planForRecord(record diskrecord.Record, host ids.HostID, state replicastore.State) (plan replicastore.ConversionPlan, isConvertible bool) {
	merge := record.Log.History.PartialMerge
	isListed := record.HasReplica(host) || merge != nil && slices.Contains(merge.DonorHosts, host)
	// The record of a recovery from converted copies may have no conversion.
	conversion := diskrecord.Conversion{BranchID: record.GetBranchID()}
	if record.Log.Conversion != nil {
		conversion = *record.Log.Conversion
	}
	plan, isConvertible = PlanReplica(conversion, state, isListed)
	if merge != nil && merge.Host == host {
		// No other copy may have these values, and every copy with a write among them counts as forked afterwards.
		plan.Accepted = coverage.Interval{After: merge.LostAfter, Through: record.Recovery.End}
	}
	// The batches after the end of a recovery may have been acknowledged, although nothing proves that.
	wasCut := record.GetBranchID() != conversion.BranchID && record.Recovery.End.IsBefore(state.Progress)
	return plan, isConvertible && (isListed || !wasCut && !slices.Contains(record.ForkedHosts, host))
}
