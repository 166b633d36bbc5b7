package replicastore

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// committedView is a copy together with the pending entries that a commit point covers. Its coverage is taken before any block is
// read. Blocks only advance, so it is true for whatever a later read returns.
type committedView struct {
	replica  *Replica
	coverage coverage.Coverage
	entries  []*pendingEntry
}

func (c *Copy) getCommittedView(commitPoint diskrecord.Stamp) committedView {
	c.replica.mu.RLock()
	defer c.replica.mu.RUnlock()
	view := committedView{replica: c.replica, coverage: c.coverage, entries: c.listCommittedEntriesLocked(append(slices.Clip(c.unrecordedCommits), commitPoint)...)}
	for _, pending := range view.entries {
		view.coverage = view.coverage.AddEntry(pending.Interval)
	}
	return view
}

// GetCoverage returns the writes that the copy has, including the pending entries that commitPoint proves committed.
func (c *Copy) GetCoverage(commitPoint diskrecord.Stamp) coverage.Coverage {
	return c.getCommittedView(commitPoint).coverage
}

// readExtent returns the blocks of extent that isSelected accepts without their data. Their data may be in buffer.
func (v committedView) readExtent(extent int64, buffer *slotBuffer, isSelected func(Block) bool) ([]Block, error) {
	// An entry's slot is overwritten only after the entry has been applied, so the table is read last.
	written, err := v.readEntries(extent)
	if err != nil {
		return nil, err
	}
	isSuperseded := func(stored Block) bool {
		return written != nil && stored.Stamp.IsBefore(written[stored.Index%ExtentBlockCount].Stamp)
	}
	var overlaid map[int64]Block
	blocks, _, _, err := v.replica.readExtent(extent, buffer, func(stored Block) blockSelection {
		if !isSuperseded(stored) {
			delete(overlaid, stored.Index) // The extent is read again after a concurrent change.
			return selectValueIf(isSelected(stored))
		}
		if overlaid == nil {
			overlaid = make(map[int64]Block)
		}
		overlaid[stored.Index] = written[stored.Index%ExtentBlockCount]
		return selectNothing
	})
	for _, block := range overlaid {
		if isSelected(block) {
			blocks = append(blocks, block)
		}
	}
	slices.SortFunc(blocks, compareIndexes)
	return blocks, err
}

func compareIndexes(a, b Block) int { return cmp.Compare(a.Index, b.Index) }

// readEntries returns the last value that the entries write to each block of extent, or nil if they write none.
func (v committedView) readEntries(extent int64) (written *[ExtentBlockCount]Block, err error) {
	if err := v.replica.acquireFiles(); err != nil {
		return nil, err
	}
	defer v.replica.users.Done()
	first, end := v.replica.getExtentBounds(extent)
	for _, pending := range v.entries {
		if pending.findExtent(extent) != extent {
			continue
		}
		if written == nil {
			written = new([ExtentBlockCount]Block)
		}
		for _, change := range pending.Ranges {
			for index := max(first, change.First); index < min(end, change.First+change.Count); index++ {
				written[index-first] = change.Entry.describeBlock(index)
			}
		}
		for _, block := range pending.readBlocks(v.replica, extent, extent+1) {
			written[block.Index-first] = block
		}
	}
	return written, nil
}

// findEntryExtent returns the first extent from first on that one of the entries changes, or coverage.EndOfDisk.
func (v committedView) findEntryExtent(first int64) int64 {
	result := int64(coverage.EndOfDisk)
	for _, pending := range v.entries {
		result = min(result, pending.findExtent(first))
	}
	return result
}

// findRow returns the first extent from first up to end whose row isSelected accepts, or end. It skips zero rows. It releases
// the lock after every rowsPerLock rows, because a table can have millions.
func (v committedView) findRow(first, end int64, isSelected func(extent int64, value row) bool) (int64, row) {
	const rowsPerLock = 32 * chunkRowCount
	r := v.replica
	for ; first < min(end, r.GetExtentCount()); first += rowsPerLock {
		r.mu.RLock()
		for extent, value := range r.table.iterateRows(first, min(first+rowsPerLock, end)) {
			if isSelected(extent, value) {
				r.mu.RUnlock()
				return extent, value
			}
		}
		r.mu.RUnlock()
	}
	return end, row{}
}

// ReadBlocks returns count blocks from first on, as of the committed stamp commitPoint or a later one. A block is
// Unavailable if the copy cannot prove that it has the last write up to commitPoint.
func (c *Copy) ReadBlocks(commitPoint diskrecord.Stamp, first, count int64) ([]Block, error) {
	if count > MaxBlockCount || !isRangeValid(first, count, c.replica.getBlockCount()) {
		return nil, fmt.Errorf("%d blocks from block %d exceed %d blocks or the disk size %d: %w",
			count, first, MaxBlockCount, c.GetSizeBytes(), ErrInvalidArgument)
	}
	view, buffer := c.getCommittedView(commitPoint), acquireSlotBuffer()
	defer buffer.releaseBuffer()
	result := make([]Block, 0, count)
	for start, end := range splitRange(first, count) {
		blocks, err := view.readExtent(start/ExtentBlockCount, buffer, func(block Block) bool { return start <= block.Index && block.Index < end })
		if err != nil {
			return nil, err
		}
		for position, block := range blocks {
			if !view.coverage.HasProof(block.Index, block.Stamp, commitPoint) {
				blocks[position] = Block{Index: block.Index, Stamp: block.Stamp, Unavailable: true}
			}
		}
		result = appendBlockCopies(result, blocks, nil)
	}
	return result, nil
}

// ListAllocatedExtents returns, in ascending order, at most maxCount extents from first on that may have a non-zero byte as of
// commitPoint. The list is complete up to listedEnd, which is at most end. It reads no file.
func (c *Copy) ListAllocatedExtents(commitPoint diskrecord.Stamp, first, end int64, maxCount int) (extents []int64, listedEnd int64, err error) {
	if first < 0 || first >= end || end > c.replica.GetExtentCount() {
		return nil, 0, fmt.Errorf("extents %d up to %d are not within the disk's %d: %w", first, end, c.replica.GetExtentCount(), ErrInvalidArgument)
	}
	view := c.getCommittedView(commitPoint)
	missing := view.coverage.GetMissing(commitPoint)
	for next := first; next < end; next++ {
		limit := min(end, view.findEntryExtent(next), missing.FindBlock(next*ExtentBlockCount)/ExtentBlockCount)
		next, _ = view.findRow(next, limit, func(_ int64, value row) bool { return value.DataBlockCount > 0 || value.State != statePresent })
		if next < end && len(extents) == maxCount {
			end = next
		} else if next < end {
			extents = append(extents, next)
		}
	}
	return extents, end, c.replica.getError()
}

// PinChanges pins the blocks whose stamps are greater than the result of getAfter for their extent, which is at least minAfter. They
// are those of one state of the disk, which has every applied entry. It returns ErrIncomplete if the copy lacks a write after minAfter,
// or if a fill has brought a block from after Applied. It ends an earlier pin.
func (c *Copy) PinChanges(minAfter diskrecord.Stamp, getAfter func(extent int64) diskrecord.Stamp) (*Pin, error) {
	return c.PinChangesBesideLoss(minAfter, getAfter, nil)
}

// PinChangesBesideLoss is PinChanges for a copy that may lack the writes of lost, which must end before the end of the disk.
// The pin has a corrupt block for each that such a write may have changed last.
func (c *Copy) PinChangesBesideLoss(minAfter diskrecord.Stamp, getAfter func(extent int64) diskrecord.Stamp, lost coverage.Set) (*Pin, error) {
	r := c.replica
	r.mu.Lock()
	defer r.mu.Unlock()
	pin, applied := r.pinChangesLocked(getAfter), c.coverage.Applied
	if applied.IsBefore(GetLaterStamp(pin.stamp, minAfter)) || !c.coverage.Fill(lost).HasInterval(coverage.Interval{After: minAfter, Through: applied}) {
		pin.endPin()
		return nil, fmt.Errorf("disk %s has blocks up to %s, has applied %s and has %d holes, expected every write after %s: %w",
			c.GetDisk(), pin.stamp, applied, c.coverage.CountHoles(), minAfter, ErrIncomplete)
	}
	pin.addLostWrites(lost.Intersect(c.coverage.Holes).SelectBlocks(0, r.getBlockCount()))
	return pin, r.getError()
}

func (p *Pin) addLostWrites(lost coverage.Set) {
	p.lost = lost
	for _, region := range lost {
		bound := region.Stamps[len(region.Stamps)-1].Through
		for extent := region.First / ExtentBlockCount; extent*ExtentBlockCount < region.End; extent++ {
			if p.getAfter(extent).IsBefore(bound) {
				p.listed, p.stamp = append(p.listed, extent), GetLaterStamp(p.stamp, bound)
			}
		}
	}
	slices.Sort(p.listed)
	p.listed = slices.Compact(p.listed)
}

// markLostBlocks takes the pinned blocks of extent, and makes each block corrupt that is older than a lost write to it.
func (p *Pin) markLostBlocks(extent int64, blocks []Block) []Block {
	for _, region := range p.lost.SelectBlocks(extent*ExtentBlockCount, (extent+1)*ExtentBlockCount) {
		bound := region.Stamps[len(region.Stamps)-1].Through
		for index := region.First; index < region.End && p.getAfter(extent).IsBefore(bound); index++ {
			lost := Block{Index: index, Stamp: bound, Corrupt: true}
			if position, isPinned := slices.BinarySearchFunc(blocks, lost, compareIndexes); !isPinned {
				blocks = slices.Insert(blocks, position, lost)
			} else if blocks[position].Stamp.IsBefore(bound) {
				blocks[position] = lost
			}
		}
	}
	return blocks
}
