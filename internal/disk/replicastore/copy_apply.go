package replicastore

import (
	"cmp"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// copyChange is the part of a record that belongs to a Copy. Its fields take effect in their order.
type copyChange struct {
	// Entry, unless empty, makes the ranges, rows and blocks of the record a pending entry. Otherwise they are committed
	// values, which are merged at once.
	Entry coverage.Interval `cbor:"1,keyasint,omitzero"`
	// Filled is removed from the holes.
	Filled coverage.Set `cbor:"2,keyasint,omitempty"`
	// Dropped has the stamps of pending entries that are not needed.
	Dropped []diskrecord.Stamp `cbor:"3,keyasint,omitempty"`
	// CommitPoints are committed stamps.
	CommitPoints []diskrecord.Stamp `cbor:"4,keyasint,omitempty"`
	// HasJoinedLog clears CopyStatus.MayLackEntries and CopyStatus.IsRolledBack.
	HasJoinedLog bool `cbor:"5,keyasint,omitempty"`
	// IsRolledBack sets them.
	IsRolledBack bool          `cbor:"30,keyasint,omitempty"`
	Branch       *branchChange `cbor:"31,keyasint,omitempty"`
	Mark         *recordMark   `cbor:"32,keyasint,omitempty"`
	// HasFormerFiles clears CopyStatus.IsRolledBack of a copy that was created again, and has merged the files that it replaces.
	HasFormerFiles bool `cbor:"33,keyasint,omitempty"`
}

// validateChange accepts a nil receiver.
func (c *copyChange) validateChange() error {
	if c == nil {
		return nil
	}
	return c.Filled.Validate()
}

// applyRecordLocked applies a durable record, whose data it decrypts in place. Like all of this file, it requires the replica's mu.
func (c *Copy) applyRecordLocked(content *record) error {
	r, change, hadHoles := c.replica, content.Copy, len(c.coverage.Holes) > 0
	r.recordNumber = content.Number
	r.files.applyKeystream(content.data, content.Nonce)
	if !change.Entry.IsEmpty() {
		c.addPendingLocked(&pendingEntry{Interval: change.Entry, Ranges: content.Ranges, Rows: content.Rows, Blocks: content.Blocks, Data: slices.Clone(content.data)})
	} else if err := c.mergeChangesLocked(content, func(staged rowChange, current row) bool { return staged.ExpectedDigest == current.Digest }); err != nil {
		return err
	}
	if len(change.Filled) > 0 {
		c.coverage, r.tail = c.coverage.Fill(change.Filled), tailMeter{} // The meter counts only entries.
	}
	for _, stamp := range change.Dropped {
		c.dropPendingLocked(stamp)
	}
	if err := c.commitEntriesLocked(append(slices.Clip(change.CommitPoints), c.coverage.Applied)); err != nil {
		return err
	}
	if notify := r.engine.config.OnHole; notify != nil && !hadHoles && len(c.coverage.Holes) > 0 {
		notify()
	}
	c.mayLackEntries = c.mayLackEntries && !change.HasJoinedLog || change.IsRolledBack
	c.isRolledBack = c.isRolledBack && !change.HasJoinedLog && (!change.HasFormerFiles || c.lastMember != 0) || change.IsRolledBack
	if change.Branch != nil {
		c.applyBranchLocked(*change.Branch)
	}
	if mark := change.Mark; mark != nil && mark.Version.Compare(c.markedVersion) > 0 {
		c.markedVersion, c.lastMember, r.state.Lineage.IsImporting = mark.Version, cmp.Or(mark.Member, c.lastMember), mark.IsImporting
	}
	c.updateStateLocked()
	return nil
}

// updateStateLocked sets State.Progress, which is the bound of the blocks of a lost table chunk, and keeps State.Lineage.
func (c *Copy) updateStateLocked() {
	c.replica.state = State{Progress: GetLaterStamp(c.coverage.Applied, c.replica.table.latestStamp), Lineage: c.replica.state.Lineage}
	c.publishSummaryLocked()
	c.branchID.Store(c.replica.state.Lineage.BranchID)
}

// addPendingLocked replaces an earlier delivery of the entry, whose slots may be damaged.
func (c *Copy) addPendingLocked(added *pendingEntry) {
	c.dropPendingLocked(added.Interval.Through)
	position, _ := findPending(c.pending, added.Interval.Through)
	c.pending = slices.Insert(slices.Clip(c.pending), position, added)
}

// removePendingLocked returns nil if no entry with stamp is pending. The slots of the result belong to the caller.
func (c *Copy) removePendingLocked(stamp diskrecord.Stamp) (removed *pendingEntry) {
	if position, isFound := findPending(c.pending, stamp); isFound {
		removed, c.pending = c.pending[position], slices.Concat(c.pending[:position], c.pending[position+1:])
	}
	return removed
}

func (c *Copy) dropPendingLocked(stamp diskrecord.Stamp) {
	if dropped := c.removePendingLocked(stamp); dropped != nil {
		for _, change := range dropped.Rows {
			c.replica.retiredSlots = append(c.replica.retiredSlots, retiredSlot{slot: change.Row.Slot})
		}
	}
}

func (c *Copy) commitEntriesLocked(commitPoints []diskrecord.Stamp) error {
	for _, pending := range c.listCommittedEntriesLocked(commitPoints...) {
		c.removePendingLocked(pending.Interval.Through)
		content := pending.getRecord()
		if err := c.mergeChangesLocked(content, func(written rowChange, current row) bool { return !written.Row.Stamp.IsBefore(current.Stamp) }); err != nil {
			return err
		}
		if pending.Interval.After == c.coverage.Applied {
			c.replica.tail.countBatch(pending.Interval.After, content)
		}
		c.coverage = c.coverage.AddEntry(pending.Interval)
	}
	for _, commitPoint := range commitPoints {
		c.coverage = c.coverage.Advance(commitPoint)
	}
	return nil
}

// mergeChangesLocked writes committed values, apart from those whose block has a later stamp. replacesRow reports whether a
// slot has every value that its extent must keep.
func (c *Copy) mergeChangesLocked(content *record, replacesRow func(change rowChange, current row) bool) error {
	r := c.replica
	for _, change := range content.Ranges {
		if err := c.mergeRangeLocked(change); err != nil {
			return err
		}
	}
	for _, change := range content.Rows {
		if replacesRow(change, r.table.getRow(change.Extent)) {
			r.replaceRowLocked(change.Extent, change.Row, nil)
		} else if err := c.mergeSlotLocked(change); err != nil {
			return err
		}
	}
	return r.applyBlockChangesLocked(content, true)
}

func (c *Copy) mergeRangeLocked(change rangeChange) error {
	r, uniform := c.replica, newUniformRow(change.Entry)
	for first, end := range splitRange(change.First, change.Count) {
		extent := first / ExtentBlockCount
		switch current := r.table.getRow(extent); {
		case change.Entry.Stamp.IsBefore(current.Stamp) && current.Slot == noSlot:
			continue
		case !change.Entry.Stamp.IsBefore(current.Stamp) && end-first == ExtentBlockCount:
			r.replaceRowLocked(extent, uniform, nil)
			continue
		}
		err := r.modifyPageLocked(extent, func(entries *page, _ slotID) error {
			for index := first; index < end; index++ {
				if !change.Entry.Stamp.IsBefore(entries.getEntry(index).Stamp) {
					entries.setEntry(index, change.Entry)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeSlotLocked copies the blocks of a slot one by one, because its extent has later ones. It retires the slot.
func (c *Copy) mergeSlotLocked(change rowChange) error {
	r, buffer := c.replica, acquireSlotBuffer()
	defer buffer.releaseBuffer()
	r.retiredSlots = append(r.retiredSlots, retiredSlot{slot: change.Row.Slot})
	blocks, _ := r.readView(extentView{extent: change.Extent, row: change.Row}, buffer, selectAllBlocks)
	return r.modifyPageLocked(change.Extent, func(entries *page, slot slotID) error {
		var intact record
		for _, block := range blocks {
			switch current := entries.getEntry(block.Index); {
			case block.Stamp.IsBefore(current.Stamp), block.Stamp == current.Stamp && current.hasData() && !block.IsIntact():
			case block.IsIntact():
				intact.addBlock(block, block.Stamp)
			default:
				entries.setEntry(block.Index, entry{Stamp: block.Stamp, State: stateDamaged})
			}
		}
		_, err := r.applyBlocksLocked(entries, slot, intact.Blocks, intact.data, true)
		return err
	})
}
