package replicastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// raiseFenceLocked requires the replica's submitMu.
func (c *Copy) raiseFenceLocked(writer diskrecord.Writer) error {
	if writer.Compare(c.fence) < 0 {
		return fmt.Errorf("disk %s: writer %s is earlier than the fence %s: %w", c.GetDisk(), writer, c.fence, diskrecord.ErrStaleEpoch)
	}
	c.fence = writer
	return nil
}

// Seal rejects the writers before writer for the rest of the incarnation, and returns the status after all entries
// that it has accepted from them. It writes nothing, and succeeds also if the fence is already later.
func (c *Copy) Seal(ctx context.Context, writer diskrecord.Writer) (CopyStatus, error) {
	err := c.replica.changeState(ctx, func(*Status) (bool, error) {
		_ = c.raiseFenceLocked(writer) // A later fence rejects the same writers.
		return false, nil
	})
	if err != nil {
		return CopyStatus{}, err
	}
	return c.GetStatus()
}

// Probe checks and raises the fence, and submits commitPoint without waiting for its sync. That is deferred if it only applies pending entries,
// which are durable already, so that the probes of many disks add no syncs to those of their writes.
func (c *Copy) Probe(writer diskrecord.Writer, commitPoint diskrecord.Stamp) error {
	r := c.replica
	commit := newChange(record{Copy: &copyChange{CommitPoints: []diskrecord.Stamp{commitPoint}}})
	if summary := c.summary.Load(); summary != nil {
		_, commit.isDeferred = findPending(summary.pending, commitPoint)
	}
	_, err := r.submitChange(commit, func(*Status) (bool, error) {
		if err := c.raiseFenceLocked(writer); err != nil {
			return false, err
		}
		return !r.journal.isReadOnly && c.raiseCommitPointLocked(commitPoint), nil
	})
	return err
}

// raiseCommitPointLocked reports whether no record has commitPoint yet. It requires the replica's submitMu.
func (c *Copy) raiseCommitPointLocked(commitPoint diskrecord.Stamp) bool {
	isLater := c.submittedCommitPoint.IsBefore(commitPoint)
	c.submittedCommitPoint = GetLaterStamp(c.submittedCommitPoint, commitPoint)
	return isLater
}

func (c *Copy) validateEntry(writer diskrecord.Writer, entry LogEntry) error {
	if entry.GetInterval().IsEmpty() || writer.Compare(entry.Stamp.GetWriter()) < 0 {
		return fmt.Errorf("entry %s does not follow %s, or is after writer %s: %w", entry.Stamp, entry.Previous, writer, ErrInvalidArgument)
	}
	blockCount := c.replica.getBlockCount()
	for _, block := range entry.Blocks {
		if block.Stamp != entry.Stamp || len(block.Data) == 0 {
			return fmt.Errorf("block %d has stamp %s and %d bytes in entry %s: %w", block.Index, block.Stamp, len(block.Data), entry.Stamp, ErrInvalidArgument)
		}
	}
	if slices.ContainsFunc(entry.Discards, func(discard BlockRange) bool { return discard.Stamp != entry.Stamp }) {
		return fmt.Errorf("a discard of entry %s has another stamp: %w", entry.Stamp, ErrInvalidArgument)
	}
	return cmp.Or(validateDiscards(entry.Discards, 0, blockCount), validateBlocks(entry.Blocks, 0, blockCount))
}

// validateDiscards checks the count of discards, and that each is within the blocks from first up to end.
func validateDiscards(discards []BlockRange, first, end int64) error {
	for index, discard := range discards {
		isInside := discard.First >= first && isRangeValid(discard.First, discard.Count, end)
		if !isInside || discard.Corrupt || index >= MaxRangeCount {
			return fmt.Errorf("discard %d of %d blocks from block %d is invalid, expected at most %d discards of blocks %d up to %d: %w",
				index, discard.Count, discard.First, MaxRangeCount, first, end, ErrInvalidArgument)
		}
	}
	return nil
}

// ApplyRecord durably applies the pending entries that a committed record of the disk has committed, drops those that
// it has discarded, and advances to its Log.Start. The record may be outdated. It writes nothing if nothing changes,
// and returns ErrOtherBranch for a record of another branch.
func (c *Copy) ApplyRecord(ctx context.Context, diskRecord diskrecord.Record) error {
	status, err := c.GetStatus()
	if err := cmp.Or(err, c.ValidateBranch(diskRecord.GetBranchID())); err != nil {
		return err
	}
	c.Grow(diskRecord.SizeBytes)
	decided := copyChange{Mark: c.selectRecordMark(diskRecord.GetVersion(), diskRecord.Log.IsImporting, diskRecord.Log)}
	for _, pending := range status.Pending {
		switch diskRecord.GetEntryOutcome(pending.Through) {
		case diskrecord.EntryCommitted:
			decided.CommitPoints = append(decided.CommitPoints, pending.Through)
		case diskrecord.EntryDiscarded:
			decided.Dropped = append(decided.Dropped, pending.Through)
		case diskrecord.EntryUndecided:
		}
	}
	if status.Coverage.Applied.IsBefore(diskRecord.Log.Start) {
		decided.CommitPoints = append(decided.CommitPoints, diskRecord.Log.Start)
	}
	decided.HasJoinedLog = status.MayLackEntries &&
		slices.ContainsFunc(diskRecord.Log.Members, func(member diskrecord.Member) bool { return member.Incarnation == c.incarnation })
	if len(decided.CommitPoints)+len(decided.Dropped) == 0 && !decided.HasJoinedLog && decided.Mark == nil {
		return nil
	}
	c.rememberCommits(diskRecord.GetBranchID(), decided.CommitPoints)
	return c.commitInBranch(ctx, newChange(record{Copy: &decided}), diskRecord.GetBranchID())
}

// rememberCommits makes the copy serve the pending entries that commitPoints of branchID cover, even if it can store no record.
// Readers know only the commit point of the latest writer, which proves nothing about the entries of earlier ones.
func (c *Copy) rememberCommits(branchID uint64, commitPoints []diskrecord.Stamp) {
	c.replica.mu.Lock()
	defer c.replica.mu.Unlock()
	if c.ValidateBranch(branchID) == nil {
		c.unrecordedCommits = commitPoints
	}
}

// Commit durably applies the pending entries that the committed stamp commitPoint covers, and advances to it.
func (c *Copy) Commit(ctx context.Context, commitPoint diskrecord.Stamp) error {
	c.replica.mu.RLock()
	isNew := c.coverage.Applied.IsBefore(commitPoint) || len(c.listCommittedEntriesLocked(commitPoint)) > 0
	c.replica.mu.RUnlock()
	if !isNew {
		return nil
	}
	return c.storeChange(ctx, copyChange{CommitPoints: []diskrecord.Stamp{commitPoint}})
}

func (c *Copy) storeChange(ctx context.Context, content copyChange) error {
	return c.replica.commitChange(ctx, newChange(record{Copy: &content}), func(*Status) (bool, error) { return true, nil })
}

// ReadEntry returns the pending entry with stamp. It returns ErrNotFound if there is none, and ErrIncomplete if it is not intact.
func (c *Copy) ReadEntry(stamp diskrecord.Stamp) (LogEntry, error) {
	r := c.replica
	if err := r.acquireFiles(); err != nil {
		return LogEntry{}, err
	}
	defer r.users.Done()
	r.mu.RLock()
	position, isFound := findPending(c.pending, stamp)
	entries := c.pending
	r.mu.RUnlock()
	if !isFound {
		return LogEntry{}, fmt.Errorf("disk %s has no pending entry %s: %w", c.GetDisk(), stamp, ErrNotFound)
	}
	pending := entries[position]
	result := LogEntry{Stamp: stamp, Previous: pending.Interval.After, Blocks: pending.readBlocks(r, 0, r.GetExtentCount())}
	for _, change := range pending.Ranges {
		result.Discards = append(result.Discards, BlockRange{First: change.First, Count: change.Count, Stamp: stamp})
	}
	for _, block := range result.Blocks {
		if !block.IsIntact() {
			return LogEntry{}, fmt.Errorf("disk %s: block %d of pending entry %s: %w", c.GetDisk(), block.Index, stamp, ErrIncomplete)
		}
	}
	return result, nil
}
