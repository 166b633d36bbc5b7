package replicastore

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// RequestFill returns the request for the blocks of needed, which is a part of the holes or of a result of ListLostBlocks.
func (c *Copy) RequestFill(needed coverage.Set, maxBytes int64) FillRequest {
	branchID, current := c.GetBranchID(), c.GetCoverage(diskrecord.Stamp{})
	// A source has only the last value of a block, so the request includes every later stamp that the copy lacks.
	var later coverage.Set
	for _, region := range needed {
		later = later.AppendRegion(region.First, region.End, coverage.Intervals{{After: region.Stamps[0].After, Through: coverage.MaxStamp}})
	}
	return FillRequest{Missing: later.Intersect(current.GetMissing(coverage.MaxStamp)).Union(needed), CommitPoint: current.Applied, MaxBytes: maxBytes, BranchID: branchID}
}

// MergeOffer durably merges a source's answer to request, and closes the holes that it covers. Offers may be merged concurrently
// with each other and with entries, in any order and however late. It does not retain offer.
func (c *Copy) MergeOffer(ctx context.Context, request FillRequest, offer Offer) error {
	r := c.replica
	if err := cmp.Or(request.Validate(), r.journal.getError()); err != nil {
		return err
	}
	if err := request.validateOffer(offer); err != nil {
		return err
	}
	c.Grow(offer.SizeBytes)
	fill := newChange(record{Copy: &copyChange{Filled: offer.Covered}})
	fill.timeout = bulkTimeout
	defer func() {
		if !fill.isEnqueued {
			r.freeSlots(fill.record.Rows)
		}
	}()
	damagedExtents := slices.DeleteFunc(r.ListDamagedExtents(), func(extent int64) bool { return !hasExtent(offer.Covered, extent) })
	if err := c.stageOffer(&fill.record, offer, damagedExtents); err != nil {
		return err
	}
	if len(fill.record.data) > 0 {
		if err := r.journal.waitForBulkShare(ctx); err != nil {
			return err
		}
	}
	fill.record.encryptData(r.files)
	if err := cmp.Or(r.syncSlots(fill.record.Rows), r.cachePages(&fill.record)); err != nil {
		return err
	}
	if err := c.commitInBranch(ctx, fill, request.BranchID); err != nil {
		return err
	}
	for _, extent := range damagedExtents {
		if _, err := c.VerifyExtent(extent); err != nil {
			return err
		}
	}
	return nil
}

func hasExtent(set coverage.Set, extent int64) bool {
	return set.FindBlock(extent*ExtentBlockCount) < (extent+1)*ExtentBlockCount
}

// stageOffer adds the values that replace local ones to content. The slots of its rows are not synced.
func (c *Copy) stageOffer(content *record, offer Offer, damagedExtents []int64) error {
	c.replica.splitChanges(content, offer.Discards, nil)
	offered := make(map[int64][]Block)
	for blocks := range splitByExtent(offer.Blocks, func(block Block) int64 { return block.Index }) {
		offered[blocks[0].Index/ExtentBlockCount] = blocks
	}
	for _, extent := range damagedExtents {
		offered[extent] = c.listImpliedBlocks(offer, extent, offered[extent])
	}
	for _, extent := range slices.Sorted(maps.Keys(offered)) {
		if err := c.stageExtent(content, offered[extent], offer.Covered, slices.Contains(damagedExtents, extent)); err != nil {
			return err
		}
	}
	return nil
}

// listImpliedBlocks completes the listed blocks of extent. A block that the source omits was not written by any covered
// stamp, so it is offered as never written. That value replaces only a lost one, and only with a proof from stamp zero on.
func (c *Copy) listImpliedBlocks(offer Offer, extent int64, listed []Block) []Block {
	first, end := c.replica.getExtentBounds(extent)
	blocks := make([]Block, end-first)
	for position := range blocks {
		blocks[position].Index = first + int64(position)
	}
	for _, discard := range offer.Discards {
		for index := max(first, discard.First); index < min(end, discard.First+discard.Count); index++ {
			blocks[index-first].Stamp = discard.Stamp
		}
	}
	for _, block := range listed {
		blocks[block.Index-first] = block
	}
	return blocks
}

// stageExtent applies the merge rule to the offered blocks of one extent. Many blocks go to a free slot, and a few to the journal.
func (c *Copy) stageExtent(content *record, offered []Block, covered coverage.Set, isDamaged bool) error {
	buffer, extent := acquireSlotBuffer(), offered[0].Index/ExtentBlockCount
	defer buffer.releaseBuffer()
	dataBlockCount := 0
	for _, block := range offered {
		dataBlockCount += len(block.Data) / BlockSize
	}
	// The local values are needed to complete a slot, and to find the corrupt ones.
	prefersSlot := dataBlockCount >= minDirectBlockCount && c.replica.hasSpareSlots()
	local := make([]Block, 0, ExtentBlockCount)
	var offeredStamps [ExtentBlockCount]diskrecord.Stamp
	for _, block := range offered {
		offeredStamps[block.Index%ExtentBlockCount] = block.Stamp
	}
	values, view, _, err := c.replica.readExtent(extent, buffer, func(stored Block) blockSelection {
		position := stored.Index % ExtentBlockCount
		local = append(local[:position], stored) // The extent is read again after a concurrent change.
		return selectValueIf((prefersSlot || isDamaged) && !stored.Stamp.IsBefore(offeredStamps[position]))
	})
	if err != nil {
		return err
	}
	for _, block := range values {
		local[block.Index%ExtentBlockCount] = block
	}
	var accepted []Block
	first, merged := extent*ExtentBlockCount, slices.Clone(local)
	for _, block := range offered {
		stored := local[block.Index-first]
		version := coverage.BlockVersion{Stamp: stored.Stamp, IsLost: !stored.IsIntact()}
		if version.IsReplacedBy(coverage.BlockVersion{Stamp: block.Stamp}, covered.GetStamps(block.Index)) {
			accepted, merged[block.Index-first] = append(accepted, block), block
		}
	}
	if prefersSlot && len(accepted) >= minDirectBlockCount && !slices.ContainsFunc(merged, isLost) && c.replica.claimSlot() {
		return c.stageSlot(content, merged, view.row.Digest)
	}
	for _, block := range accepted {
		content.addBlock(block, GetLaterStamp(block.Stamp, local[block.Index-first].Stamp))
	}
	return nil
}

func isLost(block Block) bool { return !block.IsIntact() }

// stageSlot writes the blocks of an extent to a free slot, which replaces the extent if that still has expectedDigest.
func (c *Copy) stageSlot(content *record, blocks []Block, expectedDigest uint64) error {
	image := newSlotImage(acquireSlotBuffer(), blocks)
	defer c.replica.engine.copyWrites.acquireTurn()()
	change, err := c.replica.writeImage(image)
	if err == nil {
		change.ExpectedDigest = expectedDigest
		content.Rows = append(content.Rows, change)
	}
	return err
}
