package replicastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// A conversion makes a Copy of a replica, in its own files. It replaces each value that is absent or not from the history by
// an earlier one from the undo log, or else by that of a block which was never written. The holes that this opens are in the
// same record. The replica keeps its State and its undo log until the last record, so an interrupted conversion starts again
// and finds the converted blocks committed. No Copy is served before that record. See journal/disks/conversion.md.

// One record of a conversion ends with the extent at which it reaches one of these limits.
const (
	maxConversionExtentCount = 256
	maxConversionBlockCount  = ExtentBlockCount
)

// conversionChange is the part of a record that belongs to a conversion. The ranges and the blocks of the record are unconditional.
type conversionChange struct {
	Applied diskrecord.Stamp `cbor:"1,keyasint,omitzero"`
	// Holes is added to those of the earlier records.
	Holes  coverage.Set `cbor:"2,keyasint,omitempty"`
	IsLast bool         `cbor:"3,keyasint,omitempty"`
	// BranchID is the branch of the resulting Copy.
	BranchID uint64 `cbor:"30,keyasint,omitempty"`
}

// validateChange accepts a nil receiver.
func (c *conversionChange) validateChange() error {
	if c == nil {
		return nil
	}
	return coverage.Coverage{Applied: c.Applied, Holes: c.Holes}.Validate()
}

// NeedsConversion reports whether the files are not those of a Copy yet.
func (r *Replica) NeedsConversion() bool {
	c := r.copy.Load()
	return c == nil || c.isConverting.Load()
}

// GetUnconvertedState returns the State that the replica had before its conversion, or ErrInvalidArgument once that has ended.
// It returns ErrIncomplete for the target of an unfinished move.
func (r *Replica) GetUnconvertedState() (State, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !r.NeedsConversion() {
		return State{}, fmt.Errorf("disk %s has been converted: %w", r.GetDisk(), ErrInvalidArgument)
	}
	if r.state.IsArriving {
		return State{}, fmt.Errorf("the move of disk %s has not ended: %w", r.GetDisk(), ErrIncomplete)
	}
	return r.state, r.getError()
}

// ConvertToCopy makes the replica available through Engine.GetCopy. Nothing else may change the replica meanwhile. After a
// failure or a crash it must be called again. A plan with a later Applied then leaves a hole.
func (r *Replica) ConvertToCopy(ctx context.Context, plan ConversionPlan) error {
	// A record of an earlier call may have outlasted its timeout.
	if err := r.changeState(ctx, func(*Status) (bool, error) { return false, nil }); err != nil || !r.NeedsConversion() {
		return err
	}
	r.mu.RLock()
	c := &replicaConversion{replica: r, plan: plan, state: r.state, undo: r.undo}
	r.mu.RUnlock()
	mayNeedChange := func(_ int64, value row) bool {
		return value.State != statePresent || plan.PrefixEnd.IsBefore(value.Stamp)
	}
	for extent := int64(0); ; extent++ {
		if extent, _ = (committedView{replica: r}).findRow(extent, coverage.EndOfDisk, mayNeedChange); extent == coverage.EndOfDisk {
			break
		}
		if err := cmp.Or(context.Cause(ctx), c.stageExtent(extent)); err != nil {
			return err
		}
		if c.extentCount >= maxConversionExtentCount || len(c.staged.Blocks) >= maxConversionBlockCount {
			if err := c.commitRecord(ctx, false); err != nil {
				return err
			}
		}
	}
	defer r.releaseFormerImage()
	return c.commitRecord(ctx, true)
}

// replicaConversion is one call of ConvertToCopy.
type replicaConversion struct {
	replica *Replica
	plan    ConversionPlan
	state   State
	undo    undoLog

	// staged is the next record, which changes extentCount extents and opens holes.
	staged      record
	holes       coverage.Set
	extentCount int
}

// isKept is also true for a corrupt block whose bound is committed, which a Copy repairs.
func (c *replicaConversion) isKept(stored entry) bool {
	return stored.State != stateAbsent && c.plan.IsCommitted(c.state, stored.Stamp)
}

func (c *replicaConversion) stageExtent(extent int64) error {
	r := c.replica
	if err := r.acquireFiles(); err != nil {
		return err
	}
	defer r.users.Done()
	r.mu.RLock()
	view := r.getViewLocked(extent)
	r.mu.RUnlock()
	if err := r.loadPageForChange(&view); err != nil {
		return r.describeStorageFailure(err)
	}
	var replacements []Block
	revisions := c.listRevisions(extent)
	for index, end := r.getExtentBounds(extent); index < end; index++ {
		if stored := view.page.getEntry(index); c.isKept(stored) {
			c.extendLastHole(index, stored)
		} else {
			block, lost := c.findCommittedValue(index, stored, revisions)
			replacements, c.holes = append(replacements, block), c.holes.AppendRegion(index, index+1, lost.GetStamps(index))
		}
	}
	if len(replacements) > 0 {
		c.staged.addBlocksOrRanges(replacements)
		c.extentCount++
	}
	return nil
}

// extendLastHole keeps the blocks that were written between absent ones from splitting their region. A hole before the stamp
// of an intact block takes nothing from its proof.
func (c *replicaConversion) extendLastHole(index int64, stored entry) {
	if len(c.holes) == 0 || stored.State != statePresent {
		return
	}
	if last := c.holes[len(c.holes)-1]; last.End == index && !stored.Stamp.IsBefore(last.Stamps[len(last.Stamps)-1].Through) {
		c.holes = c.holes.AppendRegion(index, index+1, last.Stamps)
	}
}

// extentRevision is one change of an extent in the undo log.
type extentRevision struct {
	// stamps are those that the batch has written.
	stamps coverage.Interval
	// provenThrough is a batch up to which replaced has every write that the replica claims.
	provenThrough diskrecord.Stamp
	captured      undoExtent
	replaced      *page
}

// listRevisions returns the readable revisions of extent, latest first. The caller has acquired the files.
func (c *replicaConversion) listRevisions(extent int64) (revisions []extentRevision) {
	for position, batch := range slices.Backward(c.undo) {
		captured, exists := batch.Extents[extent]
		if !exists {
			continue
		}
		revision := extentRevision{stamps: coverage.Interval{After: batch.Previous, Through: batch.Stamp}, provenThrough: batch.Previous, captured: captured}
		if position < len(c.undo)-len(c.undo.listLastBatches(c.state.Progress)) {
			revision.provenThrough = GetEarlierStamp(batch.Previous, c.plan.PrefixEnd) // The batch precedes a gap.
		}
		if revision.replaced, _ = c.replica.loadUndoPage(extent, captured); revision.replaced != nil { // Otherwise the values are lost.
			revisions = append(revisions, revision)
		}
	}
	return revisions
}

// findCommittedValue returns the replacement of the block with the entry stored, and the writes that the replacement may lack.
func (c *replicaConversion) findCommittedValue(index int64, stored entry, revisions []extentRevision) (block Block, lost coverage.Set) {
	addLostStamps := func(previous diskrecord.Stamp) {
		lost = lost.Union(coverage.NewSet(index, index+1, c.plan.ComputeLostStamps(c.state, previous, stored.Stamp)))
	}
	for _, revision := range revisions {
		if !revision.captured.Changed.hasBlock(index) || !revision.stamps.HasStamp(stored.Stamp) {
			continue
		}
		addLostStamps(revision.provenThrough)
		if stored = revision.replaced.getEntry(index); stored.State != statePresent || !c.isKept(stored) {
			continue
		}
		if block = stored.describeBlock(index); !stored.hasData() {
			return block, lost
		}
		if block.Data = make([]byte, BlockSize); c.replica.readUndoData(c.undo, revision.captured.Row.Slot, block, stored.Checksum) {
			return block, lost
		}
	}
	addLostStamps(diskrecord.Stamp{})
	return Block{Index: index}, lost
}

func (c *replicaConversion) commitRecord(ctx context.Context, isLast bool) error {
	r, held := c.replica, c.plan.GetCoverage(c.state)
	c.staged.Conversion = &conversionChange{Applied: held.Applied, Holes: held.Holes.Union(c.holes), IsLast: isLast, BranchID: c.plan.BranchID}
	next := newChange(c.staged)
	c.staged, c.holes, c.extentCount, next.timeout = record{}, nil, 0, bulkTimeout
	next.record.encryptData(r.files)
	if err := r.cachePages(&next.record); err != nil {
		return err
	}
	return r.commitChange(ctx, next, func(status *Status) (bool, error) {
		if isLast {
			status.State = State{}
		}
		return true, nil
	})
}

// applyConversionLocked applies a durable record of a conversion, whose data it decrypts in place. It requires r.mu.
func (r *Replica) applyConversionLocked(content *record) error {
	isResumed := r.copy.Load() != nil
	c := r.enableCopy(true)
	r.recordNumber = content.Number
	r.files.applyKeystream(content.data, content.Nonce)
	for _, change := range content.Ranges {
		if err := r.applyRangeLocked(change, nil); err != nil {
			return err
		}
	}
	if err := r.applyBlockChangesLocked(content, false); err != nil {
		return err
	}
	applied, holes := content.Conversion.Applied, content.Conversion.Holes
	if isResumed { // After a forced recovery the plan may keep batches that an earlier record has reverted.
		holes = holes.Union(c.coverage.GetMissing(applied))
	}
	c.coverage = coverage.Coverage{Applied: applied, Holes: holes}
	if !content.Conversion.IsLast {
		return nil
	}
	r.releaseUndoLocked(func(diskrecord.Stamp) bool { return true })
	// The removed stamps must not become the bound of a lost table chunk, because no source could prove a value up to them.
	r.tail, r.table.latestStamp = tailMeter{}, diskrecord.Stamp{}
	for _, value := range r.table.iterateRows(0, r.GetExtentCount()) {
		r.table.latestStamp = GetLaterStamp(r.table.latestStamp, value.Stamp)
	}
	if branchID := content.Conversion.BranchID; r.state.Lineage.BranchID != branchID {
		r.state.Lineage = Lineage{BranchID: branchID}
	}
	c.updateStateLocked()
	r.needsSalvage.Store(false)
	c.isConverting.Store(false)
	return nil
}
