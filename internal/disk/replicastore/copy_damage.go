package replicastore

import (
	"context"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

const (
	// maxInspectedExtentCount bounds the entry pages that one call of CloseOverwrittenHoles reads.
	maxInspectedExtentCount = 1024
	// closedRunBlockCount is the unit in which it closes a hole, so that scattered writes do not fragment the set.
	closedRunBlockCount = ExtentBlockCount / 4
)

// VerifyExtent reads every block of extent, and updates whether it counts as damaged. It returns the lost blocks, each with
// the stamps up to the highest of their bounds.
func (c *Copy) VerifyExtent(extent int64) (lost coverage.Set, err error) {
	r, buffer := c.replica, acquireSlotBuffer()
	defer buffer.releaseBuffer()
	if err := r.validateExtent(extent); err != nil {
		return nil, err
	}
	blocks, _, hasDamage, err := r.readExtent(extent, buffer, selectAllBlocks)
	if err != nil {
		return nil, err
	}
	// One bound for all keeps the set small. It is at least the earliest stamp, so that its interval is not empty.
	blocks, bound := slices.DeleteFunc(blocks, Block.IsIntact), diskrecord.OriginStamp
	for _, block := range blocks {
		bound = GetLaterStamp(bound, block.Stamp)
	}
	for _, block := range blocks {
		lost = lost.AppendRegion(block.Index, block.Index+1, coverage.Intervals{{Through: bound}})
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	// A later change may have found damage that this read has not seen.
	if !hasDamage && r.table.getRow(extent).State != stateDamaged {
		r.health.markIntact(extent)
	}
	return lost, nil
}

// ListLostBlocks verifies the extents from first up to end that are known to be damaged, and returns the union of the results.
func (c *Copy) ListLostBlocks(first, end int64) (lost coverage.Set, err error) {
	for _, extent := range c.replica.ListDamagedExtents() {
		if extent < first || extent >= end {
			continue
		}
		regions, err := c.VerifyExtent(extent)
		if err != nil {
			return nil, err
		}
		for _, region := range regions {
			lost = lost.AppendRegion(region.First, region.End, region.Stamps)
		}
	}
	return lost, nil
}

// ListRecoverableBlocks returns the blocks of the damaged extents that are not corrupt, each with every stamp. They include those
// whose reads fail, because an I/O error may pass.
func (c *Copy) ListRecoverableBlocks() (recoverable coverage.Set, err error) {
	buffer := acquireSlotBuffer()
	defer buffer.releaseBuffer()
	for _, extent := range c.replica.ListDamagedExtents() {
		blocks, _, _, err := c.replica.readExtent(extent, buffer, selectAllBlocks)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			if !block.Corrupt {
				recoverable = recoverable.AppendRegion(block.Index, block.Index+1, coverage.Intervals{{Through: coverage.MaxStamp}})
			}
		}
	}
	return recoverable, nil
}

// FindStoredExtent returns the first extent from first on that has a slot, and the size of its data. It reads no file.
func (c *Copy) FindStoredExtent(first int64) (extent, dataBytes int64, isFound bool) {
	extent, value := committedView{replica: c.replica}.findRow(first, coverage.EndOfDisk, func(_ int64, value row) bool { return value.Slot != noSlot })
	return extent, int64(value.DataBlockCount) * BlockSize, extent != coverage.EndOfDisk
}

// VerifyIndex is Replica.VerifyIndex.
func (c *Copy) VerifyIndex() error { return c.replica.VerifyIndex() }

// CloseOverwrittenHoles closes the holes that no longer matter, because all their blocks in a part of an extent have later values. Such
// a hole otherwise outlasts the last copy that could fill it.
func (c *Copy) CloseOverwrittenHoles(ctx context.Context) error {
	view := c.getCommittedView(diskrecord.Stamp{})
	holes := view.coverage.Holes
	mayBeOverwritten := func(extent int64, value row) bool {
		return slices.ContainsFunc(holes.SelectBlocks(extent*ExtentBlockCount, (extent+1)*ExtentBlockCount), func(region coverage.Region) bool {
			return !value.Stamp.IsBefore(region.Stamps[0].Through)
		})
	}
	var closed coverage.Set
	for extent, inspectedCount := int64(0), 0; inspectedCount < maxInspectedExtentCount; extent, inspectedCount = extent+1, inspectedCount+1 {
		if extent, _ = view.findRow(extent, coverage.EndOfDisk, mayBeOverwritten); extent == coverage.EndOfDisk {
			break
		}
		var stamps [ExtentBlockCount]diskrecord.Stamp
		if _, err := view.readExtent(extent, nil, func(block Block) bool {
			if stamps[block.Index%ExtentBlockCount] = block.Stamp; !block.IsIntact() {
				stamps[block.Index%ExtentBlockCount] = diskrecord.Stamp{}
			}
			return false
		}); err != nil {
			return err
		}
		first := extent * ExtentBlockCount
		for _, region := range holes.SelectBlocks(first, first+ExtentBlockCount) {
			for start := region.First; start < region.End; start += closedRunBlockCount {
				end := min(start+closedRunBlockCount, region.End)
				earliest := slices.MinFunc(stamps[start-first:end-first], diskrecord.Stamp.Compare)
				closed = closed.AppendRegion(start, end, slices.DeleteFunc(slices.Clone(region.Stamps), func(hole coverage.Interval) bool {
					return earliest.IsBefore(hole.Through)
				}))
			}
		}
	}
	if len(closed) == 0 {
		return nil
	}
	return c.storeChange(ctx, copyChange{Filled: closed})
}
