package diskcopy

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

// Merge is the state of a disk that one copy yields together with any number of others.
type Merge struct {
	// End is the last write of that state.
	End diskrecord.Stamp
	// Copies have no value from outside that state. The source is the first, and at most one is a checkpoint.
	Copies []Report
	// Lost has the writes up to End that none of Copies has. Unless it is empty, the state is the newest surviving
	// value of each block, which the disk may never have had.
	Lost coverage.Set
}

// IsExact reports whether the disk has had the state of m.
func (m Merge) IsExact() bool { return len(m.Lost) == 0 }

// GetProvenEnd returns the last write up to End that one of Copies knows to be committed.
func (m Merge) GetProvenEnd() diskrecord.Stamp {
	proven := m.Copies[0].Coverage.Applied
	for _, report := range m.Copies {
		// The commit point of a later writer says nothing about the entries of this one.
		if applied := report.Coverage.Applied; applied.GetWriter() == m.End.GetWriter() && report.Lineage.BranchID == m.Copies[0].Lineage.BranchID {
			proven = replicastore.GetLaterStamp(proven, applied)
		}
	}
	return replicastore.GetEarlierStamp(proven, m.End)
}

// GetCheckpoint returns the checkpoint among Copies, or the zero one.
func (m Merge) GetCheckpoint() diskrecord.Checkpoint {
	if index := slices.IndexFunc(m.Copies, Report.IsCheckpoint); index >= 0 {
		return m.Copies[index].Checkpoint
	}
	return diskrecord.Checkpoint{}
}

// ComputeMerge returns the latest exact state that has every value of source, or else the state with the newest values
// of source and of the copies in its branch. others may include source, and has the checkpoints in descending order of version.
func ComputeMerge(source Report, others []Report) Merge {
	for _, end := range []diskrecord.Stamp{source.Last, source.Coverage.Applied, source.LastValue} {
		if merge := mergeThrough(source, others, end); merge.IsExact() && !end.IsBefore(source.LastValue) {
			return merge
		}
	}
	isInOtherBranch := func(other Report) bool {
		return !other.IsCheckpoint() && !other.IsUnconverted && other.Lineage.BranchID != source.Lineage.BranchID
	}
	return mergeThrough(source, slices.DeleteFunc(slices.Clone(others), isInOtherBranch), source.Last)
}

func mergeThrough(source Report, others []Report, end diskrecord.Stamp) Merge {
	head := source
	head.Last = end
	usable := slices.DeleteFunc(slices.Clone(others), func(other Report) bool {
		common, isProven := other.FindCommonStamp(head)
		isInHistory := !common.IsBefore(other.LastValue) && (isProven || other.Defect == "")
		return !isInHistory || other.IsUnreadable || other.Host == source.Host
	})
	// The replicas that reach furthest come first, because a record cannot list any number.
	replicas := slices.DeleteFunc(slices.Clone(usable), Report.IsCheckpoint)
	slices.SortStableFunc(replicas, func(a, b Report) int { return b.LastValue.Compare(a.LastValue) })
	copies := slices.Concat([]Report{source}, selectCheckpoint(usable), replicas)
	merge := Merge{End: end, Copies: copies[:min(len(copies), diskrecord.MaxReplicaCount-diskrecord.TargetReplicaCount)]}
	merge.Lost = coverage.NewDiskSet(coverage.Interval{Through: end})
	for index, report := range merge.Copies {
		common, _ := report.FindCommonStamp(head)
		if index == 0 {
			common = end
		}
		if !report.NeedsCheckpoint || merge.GetCheckpoint().Manifest != "" {
			merge.Lost = merge.Lost.Subtract(report.getCovered(common, head))
		}
	}
	return merge
}

// selectCheckpoint returns the checkpoint among reports that reaches furthest, or nil. Only the first of each branch counts: one from
// before the acceptance of an outdated record can have a later stamp than its successors. Versions do not order different branches.
func selectCheckpoint(reports []Report) (selected []Report) {
	seenBranches := map[uint64]bool{}
	for _, report := range reports {
		if !report.IsCheckpoint() || seenBranches[report.Lineage.BranchID] {
			continue
		}
		seenBranches[report.Lineage.BranchID] = true
		if selected == nil || selected[0].LastValue.IsBefore(report.LastValue) {
			selected = []Report{report}
		}
	}
	return selected
}

// getCovered returns the writes up to common that r has in the history which ends with head.
func (r Report) getCovered(common diskrecord.Stamp, head Report) coverage.Set {
	held, end := r.Coverage, head.Last
	for _, pending := range r.Pending {
		// A conversion also learns the commit of the batch at which the gap of head ends.
		precedesGap := r.IsUnconverted && head.IsUnconverted && head.Coverage.Holes.GetBounds().Through.ProvesCommitOf(pending.Through)
		if precedesGap || end.ProvesCommitOf(pending.Through) {
			held = held.AddEntry(pending)
		}
	}
	return held.GetCovered().Intersect(coverage.NewDiskSet(coverage.Interval{Through: replicastore.GetEarlierStamp(common, end)}))
}

// DescribeCheckpoint returns the report of a checkpoint of lineage. Every stored one has an acknowledged state of its disk.
func DescribeCheckpoint(checkpoint diskrecord.Checkpoint, lineage replicastore.Lineage) Report {
	stamp := checkpoint.Stamp
	return Report{
		Checkpoint: checkpoint, Lineage: lineage, Last: stamp, LastValue: stamp, Acknowledged: stamp,
		Coverage: coverage.Coverage{Applied: stamp}, IsImporting: checkpoint.IsImporting,
	}
}
