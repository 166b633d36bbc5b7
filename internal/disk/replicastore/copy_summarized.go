package replicastore

import (
	"context"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// CloseSummarizedHoles closes the stamps of each of the record's write summaries whose blocks all have later values here. It closes
// none of them otherwise, so that a disk with a lost write waits for the hosts that have it.
func (c *Copy) CloseSummarizedHoles(ctx context.Context, diskRecord diskrecord.Record) error {
	view := c.getCommittedView(diskrecord.Stamp{})
	var closed coverage.Set
	for _, summary := range diskRecord.Log.Summaries {
		missing := view.coverage.Holes.Intersect(coverage.NewDiskSet(coverage.Interval{After: summary.After, Through: summary.Through}))
		if isOverwritten, err := view.areOverwritten(missing, summary.Ranges); err != nil {
			return err
		} else if isOverwritten {
			closed = closed.Union(missing)
		}
	}
	if len(closed) == 0 {
		return nil
	}
	return c.commitInBranch(ctx, newChange(record{Copy: &copyChange{Filled: closed}}), diskRecord.GetBranchID())
}

// areOverwritten reports whether each block of ranges has an intact value that is not before its stamps in missing.
func (v committedView) areOverwritten(missing coverage.Set, ranges []diskrecord.BlockRange) (bool, error) {
	inspectedCount := 0
	for _, written := range ranges {
		for _, region := range missing.SelectBlocks(written.First, written.End) {
			lastStamp := region.Stamps[len(region.Stamps)-1].Through
			for first, end := range splitRange(region.First, region.End-region.First) {
				if inspectedCount++; inspectedCount > maxInspectedExtentCount || end > v.replica.getBlockCount() {
					return false, nil
				}
				overwrittenCount := int64(0)
				_, err := v.readExtent(first/ExtentBlockCount, nil, func(block Block) bool {
					if first <= block.Index && block.Index < end && block.IsIntact() && !block.Stamp.IsBefore(lastStamp) {
						overwrittenCount++
					}
					return false
				})
				if err != nil || overwrittenCount < end-first {
					return false, err
				}
			}
		}
	}
	return true, nil
}
