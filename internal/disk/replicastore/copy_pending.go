package replicastore

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/format/wire"
)

// These bound the parts of descriptionBaseBytes that the holes and the stamps of the pending entries may take.
const (
	maxDescribedCoverageBytes = 384
	maxDescribedPendingCount  = 6
)

// pendingEntry is a log entry that is stored and not applied. It is immutable, and owns the slots of Rows.
type pendingEntry struct {
	Interval coverage.Interval `cbor:"1,keyasint"`
	// The changes are those of the entry's record.
	Ranges []rangeChange `cbor:"2,keyasint,omitempty"`
	Rows   []rowChange   `cbor:"3,keyasint,omitempty"`
	Blocks []blockChange `cbor:"4,keyasint,omitempty"`
	// Data has the content of Blocks. In the manifest it is encrypted under Nonce.
	Data  []byte `cbor:"5,keyasint,omitempty"`
	Nonce []byte `cbor:"6,keyasint,omitempty"`
}

// storedCopy is the part of the manifest that carries a Copy across a table commit, after which its records are overwritten.
type storedCopy struct {
	Coverage       coverage.Coverage  `cbor:"1,keyasint,omitzero"`
	Pending        []pendingEntry     `cbor:"2,keyasint,omitempty"`
	MayLackEntries bool               `cbor:"3,keyasint,omitempty"`
	IsConverting   bool               `cbor:"4,keyasint,omitempty"`
	MarkedVersion  diskrecord.Version `cbor:"30,keyasint,omitzero"`
	LastMember     ids.Incarnation    `cbor:"31,keyasint,omitempty"`
	// PendingStamps replaces Pending in a description.
	PendingStamps []diskrecord.Stamp `cbor:"32,keyasint,omitempty"`
	IsRolledBack  bool               `cbor:"33,keyasint,omitempty"`
}

func (p *pendingEntry) getRecord() *record {
	return &record{Ranges: p.Ranges, Rows: p.Rows, Blocks: p.Blocks, data: p.Data, Nonce: p.Nonce}
}

// readBlocks returns the blocks that the entry writes to the extents from first up to end, in ascending order. Once the entry is no
// longer pending, those in its slots may read as corrupt. The caller has acquired the files of r.
func (p *pendingEntry) readBlocks(r *Replica, first, end int64) (blocks []Block) {
	isSelected := func(extent int64) bool { return first <= extent && extent < end }
	data := p.Data
	for _, change := range p.Blocks {
		block := change.Entry.describeBlock(change.Index)
		if change.Entry.hasData() {
			block.Data, data = data[:BlockSize:BlockSize], data[BlockSize:]
		}
		if !isSelected(change.Index / ExtentBlockCount) {
			continue
		}
		if newEntry(block) != change.Entry { // The journal key was lost.
			block.Data, block.Corrupt = nil, true
		}
		blocks = append(blocks, block)
	}
	for _, change := range p.Rows {
		if isSelected(change.Extent) {
			buffer := acquireSlotBuffer()
			stored, _ := r.readView(extentView{extent: change.Extent, row: change.Row}, buffer, selectAllBlocks)
			blocks = appendBlockCopies(blocks, stored, nil)
			buffer.releaseBuffer()
		}
	}
	slices.SortFunc(blocks, compareIndexes)
	return blocks
}

// findExtent returns the first extent from first on that the entry changes, or coverage.EndOfDisk.
func (p *pendingEntry) findExtent(first int64) int64 {
	result := int64(coverage.EndOfDisk)
	include := func(start, end int64) {
		if first < end {
			result = min(result, max(start, first))
		}
	}
	for _, change := range p.Ranges {
		include(change.First/ExtentBlockCount, countExtents(change.First+change.Count))
	}
	for _, change := range p.Rows {
		include(change.Extent, change.Extent+1)
	}
	for _, change := range p.Blocks {
		include(change.Index/ExtentBlockCount, change.Index/ExtentBlockCount+1)
	}
	return result
}

// ListPendingBlocks returns the blocks that the pending entries write, each with every stamp.
func (c *Copy) ListPendingBlocks() (written coverage.Set) {
	c.replica.mu.RLock()
	entries := c.pending
	c.replica.mu.RUnlock()
	stamps := coverage.Intervals{{Through: coverage.MaxStamp}}
	for _, pending := range entries {
		var blocks, extents coverage.Set
		for _, change := range pending.Blocks {
			blocks = blocks.AppendRegion(change.Index, change.Index+1, stamps)
		}
		for _, change := range pending.Rows {
			extents = extents.Union(coverage.NewSet(change.Extent*ExtentBlockCount, (change.Extent+1)*ExtentBlockCount, stamps[0]))
		}
		written = written.Union(blocks).Union(extents)
	}
	return written
}

func findPending(entries []*pendingEntry, stamp diskrecord.Stamp) (position int, isFound bool) {
	return slices.BinarySearchFunc(entries, stamp, func(pending *pendingEntry, stamp diskrecord.Stamp) int {
		return pending.Interval.Through.Compare(stamp)
	})
}

// listCommittedEntriesLocked returns the pending entries whose commit one of commitPoints proves.
func (c *Copy) listCommittedEntriesLocked(commitPoints ...diskrecord.Stamp) (entries []*pendingEntry) {
	for _, pending := range c.pending {
		if slices.ContainsFunc(commitPoints, func(point diskrecord.Stamp) bool { return point.ProvesCommitOf(pending.Interval.Through) }) {
			entries = append(entries, pending)
		}
	}
	return entries
}

// takeSnapshotLocked accepts a nil copy. The result shares the plaintext of the entries until encryptPending.
func (c *Copy) takeSnapshotLocked() *storedCopy {
	if c == nil {
		return nil
	}
	stored := &storedCopy{
		Coverage: c.coverage, MayLackEntries: c.mayLackEntries, IsRolledBack: c.isRolledBack, IsConverting: c.isConverting.Load(),
		MarkedVersion: c.markedVersion, LastMember: c.lastMember,
	}
	for _, pending := range c.pending {
		stored.Pending = append(stored.Pending, *pending)
	}
	return stored
}

// encryptPending accepts a nil receiver.
func (s *storedCopy) encryptPending(files *replicaFiles) {
	for index := 0; s != nil && index < len(s.Pending); index++ {
		pending := &s.Pending[index]
		pending.Data = slices.Clone(pending.Data)
		pending.Nonce = files.encryptData(pending.Data)
	}
}

// abbreviateForDescription fits s into the description, from which a salvage restores an older copy. It accepts a nil receiver.
func (s *storedCopy) abbreviateForDescription() *storedCopy {
	if s == nil {
		return nil
	}
	abbreviated := &storedCopy{Coverage: s.Coverage, MayLackEntries: true, IsRolledBack: s.IsRolledBack, IsConverting: s.IsConverting, LastMember: s.LastMember}
	for _, pending := range s.Pending[max(len(s.Pending)-maxDescribedPendingCount, 0):] {
		abbreviated.PendingStamps = append(abbreviated.PendingStamps, pending.Interval.Through)
	}
	if len(wire.Encode(s.Coverage)) > maxDescribedCoverageBytes {
		holes := s.Coverage.Holes
		abbreviated.Coverage.Holes = coverage.NewSet(holes[0].First, holes[len(holes)-1].End, holes.GetBounds())
	}
	return abbreviated
}

// restorePendingEntries takes the entries that a description only names from the records before it, which are in order. It accepts a nil receiver.
func (s *storedCopy) restorePendingEntries(records []*record, recordNumber uint64) {
	for index := 0; s != nil && index < len(s.PendingStamps); index++ {
		for _, content := range slices.Backward(records) { // A repeated delivery has replaced the earlier one.
			if content.Number <= recordNumber && content.Copy != nil && content.Copy.Entry.Through == s.PendingStamps[index] {
				s.Pending = append(s.Pending, pendingEntry{
					Interval: content.Copy.Entry, Ranges: content.Ranges, Rows: content.Rows, Blocks: content.Blocks, Data: slices.Clone(content.data), Nonce: content.Nonce,
				})
				break
			}
		}
	}
}

// loadCopy takes a replica's element of the manifest, which may be nil. No other goroutine has the replica.
func (r *Replica) loadCopy(stored *storedCopy) error {
	if stored == nil {
		return nil
	}
	c := r.enableCopy(stored.IsConverting)
	c.coverage, c.markedVersion, c.lastMember = stored.Coverage, stored.MarkedVersion, stored.LastMember
	c.mayLackEntries, c.isRolledBack = stored.MayLackEntries, stored.IsRolledBack
	c.branchID.Store(r.state.Lineage.BranchID)
	for _, pending := range stored.Pending {
		if err := pending.getRecord().validateRecord(r.getBlockCount()); err != nil {
			return fmt.Errorf("pending entry %s: %w", pending.Interval.Through, err)
		}
		r.files.applyKeystream(pending.Data, pending.Nonce)
		for _, change := range pending.Rows {
			r.slots.reserveSlot(change.Row.Slot)
		}
		c.pending = append(c.pending, &pending)
	}
	return stored.Coverage.Validate()
}

// reportReplay follows the replay of the journal. A copy that has lost records is an older copy with truthful holes.
func (c *Copy) reportReplay(hasLostRecords bool) {
	if hasLostRecords {
		c.replica.engine.config.Logger.Error("replica may have lost journal records", "disk", c.GetDisk(), "applied", c.coverage.Applied)
		c.mayLackEntries = true
	}
	c.publishSummaryLocked()
}
