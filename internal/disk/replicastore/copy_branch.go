package replicastore

import (
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/format/wire"
)

// A Copy is in one branch of its disk's history, and takes entries, records and offers only from that branch. It enters
// another one only if all its values belong to that history. See journal/recovery/branches-of-a-log.md.

var (
	// ErrOtherBranch reports a request from another branch than that of the copy.
	ErrOtherBranch = wire.NewError("disk.other_branch", "the copy is in another branch of the disk's history")
	// ErrForked reports a copy with writes that the disk's history lacks.
	ErrForked = wire.NewError("disk.forked", "the copy has writes that a forced recovery has not kept")
)

// branchChange makes a copy enter a branch.
type branchChange struct {
	Lineage Lineage `cbor:"1,keyasint,omitzero"`
	// Common is the stamp up to which the coverage and the pending entries stay valid.
	Common diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// Abandoned is removed from the holes.
	Abandoned coverage.Interval `cbor:"3,keyasint,omitzero"`
	// IsReentry means that the host's copy has been in this branch before, so its files were replaced by older or empty ones.
	IsReentry bool `cbor:"4,keyasint,omitempty"`
}

// recordMark is what a copy keeps of one version of the disk's record, for a recovery that finds no record.
type recordMark struct {
	Version     diskrecord.Version `cbor:"1,keyasint,omitzero"`
	IsImporting bool               `cbor:"2,keyasint,omitempty"`
	// Member, unless it is zero, is the incarnation in which the record names the copy as a member.
	Member ids.Incarnation `cbor:"3,keyasint,omitempty"`
}

// NewLineage converts the history of a disk's record.
func NewLineage(history diskrecord.History) Lineage {
	lineage := Lineage{BranchID: history.BranchID}
	for index, ancestor := range limitAncestors(history.Ancestors) {
		lineage.Ancestors[index], lineage.Proven[index] = Branch{ID: ancestor.ID, End: ancestor.End}, ancestor.Proven
	}
	return lineage
}

// BeginBranch returns the history of the branch branchID, which shares the writes of l up to end. Those up to proven are
// known to be committed.
func (l Lineage) BeginBranch(branchID uint64, end, proven diskrecord.Stamp) diskrecord.History {
	end = GetLaterStamp(end, diskrecord.OriginStamp) // A zero end marks an unused element of Ancestors.
	ancestors := []diskrecord.Ancestor{{ID: l.BranchID, End: end}}
	if proven = GetLaterStamp(proven, diskrecord.OriginStamp); proven.IsBefore(end) {
		ancestors[0].Proven = proven
	}
	for index, ancestor := range l.Ancestors {
		if !ancestor.End.IsZero() {
			ancestors = append(ancestors, diskrecord.Ancestor{ID: ancestor.ID, End: GetEarlierStamp(ancestor.End, end), Proven: l.Proven[index]})
		}
	}
	return diskrecord.History{BranchID: branchID, Ancestors: limitAncestors(ancestors)}
}

// limitAncestors keeps the oldest one, because FindCommonStamp takes a missing first branch for one that has never been left.
func limitAncestors(ancestors []diskrecord.Ancestor) []diskrecord.Ancestor {
	if len(ancestors) <= maxAncestorCount {
		return ancestors
	}
	return slices.Concat(ancestors[:maxAncestorCount-1], ancestors[len(ancestors)-1:])
}

// GetHead returns the last of the pending entries that follow Coverage.Applied without a gap, or else Coverage.Applied.
func (s CopyStatus) GetHead() diskrecord.Stamp {
	head := s.Coverage.Applied
	for _, pending := range s.Pending {
		if pending.After == head || pending.After == s.Coverage.Applied {
			head = pending.Through
		}
	}
	return head
}

// CompareHistory returns the stamp up to which the copy shares the history of record. isForked reports a later value. A
// pending entry counts only in an unlisted copy, because the recovery has decided those of the copies that it has listed.
func (s CopyStatus) CompareHistory(record diskrecord.Record, isListed bool) (common diskrecord.Stamp, isForked bool) {
	if s.Lineage.BranchID == record.GetBranchID() {
		return coverage.MaxStamp, false
	}
	lastWrite := s.LastValue
	if head := s.GetHead(); !isListed && head != s.Coverage.Applied {
		lastWrite = GetLaterStamp(lastWrite, head)
	}
	local := State{Lineage: s.Lineage, Progress: GetLaterStamp(s.GetHead(), s.LastValue)}
	common, _ = local.FindCommonStamp(NewLineage(record.Log.History), coverage.MaxStamp)
	return common, common.IsBefore(lastWrite)
}

// GetBranchID returns CopyStatus.Lineage.BranchID.
func (c *Copy) GetBranchID() uint64 { return c.branchID.Load() }

// ValidateBranch returns ErrOtherBranch unless the copy is in the branch branchID.
func (c *Copy) ValidateBranch(branchID uint64) error {
	if local := c.GetBranchID(); local != branchID {
		return fmt.Errorf("disk %s: branch is %x, expected %x: %w", c.GetDisk(), local, branchID, ErrOtherBranch)
	}
	return nil
}

// commitInBranch commits next unless the copy is outside the branch branchID, or is leaving it.
func (c *Copy) commitInBranch(ctx context.Context, next *change, branchID uint64) error {
	return c.replica.commitChange(ctx, next, func(*Status) (bool, error) {
		if c.isLeavingBranch {
			return false, fmt.Errorf("disk %s is leaving branch %x: %w", c.GetDisk(), c.GetBranchID(), ErrOtherBranch)
		}
		return true, c.ValidateBranch(branchID)
	})
}

// EnterBranch makes the copy a part of the history of record, which lists it, or returns ErrForked. If merge is not nil, the
// copy keeps all its values and gives up the writes that it lacks after merge.LostAfter. isReentry, which means that the host's
// copy has been in that branch before, has the effect of ExposeRollback. Calls must not overlap.
func (c *Copy) EnterBranch(ctx context.Context, record diskrecord.Record, merge *diskrecord.PartialMerge, isReentry bool) (err error) {
	if err := c.replica.changeState(ctx, func(*Status) (bool, error) {
		c.isLeavingBranch, c.fence = true, record.GetWriter() // An independent recovery may have had later writers.
		return false, nil
	}); err != nil {
		return err
	}
	status, err := c.GetStatus()
	common, isForked := status.CompareHistory(record, true)
	entered := branchChange{Lineage: NewLineage(record.Log.History), Common: common, IsReentry: isReentry}
	if merge != nil && status.Lineage.BranchID == merge.BranchID {
		entered.Common, entered.Abandoned = record.Recovery.End, coverage.Interval{After: merge.LostAfter, Through: record.Recovery.End}
		isForked = entered.Common.IsBefore(status.LastValue)
	}
	switch {
	case err != nil, status.Lineage.BranchID == record.GetBranchID():
	case isForked:
		err = fmt.Errorf("disk %s has values up to %s, and shares the history up to %s: %w", c.GetDisk(), status.LastValue, entered.Common, ErrForked)
	default:
		mark := recordMark{Version: record.GetVersion(), IsImporting: record.Log.IsImporting}
		if status.IsReadOnly {
			// No later record can be stored, and the replay that ends this state yields a copy that enters the branch again.
			c.replica.mu.Lock()
			c.applyBranchLocked(entered)
			c.updateStateLocked()
			c.replica.mu.Unlock()
		} else if err := c.storeChange(ctx, copyChange{Branch: &entered, Mark: &mark}); err != nil {
			return err // The record may still be applied, so the copy takes no offers until the next call.
		}
	}
	c.replica.submitMu.Lock()
	defer c.replica.submitMu.Unlock()
	c.isLeavingBranch, c.submittedCommitPoint = false, diskrecord.Stamp{}
	return err
}

// applyBranchLocked requires the replica's mu.
func (c *Copy) applyBranchLocked(entered branchChange) {
	for _, pending := range c.pending {
		if entered.Common.IsBefore(pending.Interval.Through) {
			c.dropPendingLocked(pending.Interval.Through)
		}
	}
	applied := GetEarlierStamp(c.coverage.Applied, entered.Common)
	c.coverage = coverage.Coverage{Applied: applied, Holes: c.coverage.GetMissing(applied).Subtract(coverage.NewDiskSet(entered.Abandoned))}
	c.replica.state.Lineage, c.replica.tail, c.markedVersion = entered.Lineage, tailMeter{}, diskrecord.Version{}
	c.unrecordedCommits = nil
	if entered.IsReentry {
		c.markRollbackLocked()
	} else {
		c.mayLackEntries, c.isRolledBack = false, false // The copy has not been a member in the new branch.
	}
}

// markRollbackLocked returns true if the copy has already reported that it may lack entries. It requires the replica's mu.
func (c *Copy) markRollbackLocked() (isExplained bool) {
	isExplained = c.mayLackEntries
	c.mayLackEntries, c.isRolledBack = true, c.isRolledBack || !isExplained
	return isExplained
}

// SealWriter rejects the latest writer that has contacted the copy. That writer can attach again if its group has a majority.
func (c *Copy) SealWriter(ctx context.Context) error {
	return c.replica.changeState(ctx, func(*Status) (bool, error) {
		c.fence.AttachCount++
		return false, nil
	})
}

// GetLatestEpoch returns the latest epoch under which a writer has contacted the copy, or the copy has seen an opened log.
func (c *Copy) GetLatestEpoch() ids.Epoch {
	c.replica.submitMu.Lock()
	epoch := c.fence.Epoch
	c.replica.submitMu.Unlock()
	c.replica.mu.RLock()
	defer c.replica.mu.RUnlock()
	return max(epoch, c.markedVersion.Epoch)
}

// selectRecordMark returns the mark to store for the given version of the record, or nil if that adds nothing. log is
// zero, or that of the record.
func (c *Copy) selectRecordMark(version diskrecord.Version, isImporting bool, log diskrecord.Log) *recordMark {
	c.replica.mu.RLock()
	defer c.replica.mu.RUnlock()
	mark := &recordMark{Version: version, IsImporting: isImporting}
	if slices.ContainsFunc(log.Members, func(member diskrecord.Member) bool { return member.Incarnation == c.incarnation }) {
		mark.Member = c.incarnation
	}
	hasNewLog := log.Writer.Epoch == version.Epoch && c.markedVersion.Epoch < version.Epoch || mark.Member != 0 && mark.Member != c.lastMember
	if isRelevant := hasNewLog || isImporting || c.replica.state.Lineage.IsImporting; !isRelevant || version.Compare(c.markedVersion) <= 0 {
		return nil
	}
	return mark
}

// MarkImporting durably stores whether the disk has an unfinished import in the given version of its record, which has
// committed commitPoint. It precedes every Append, and usually writes nothing.
func (c *Copy) MarkImporting(ctx context.Context, version diskrecord.Version, isImporting bool, commitPoint diskrecord.Stamp) error {
	mark := c.selectRecordMark(version, isImporting, diskrecord.Log{})
	if mark == nil {
		return nil
	}
	// Without the commit point, a copy that has missed the end of an import would look like a whole image.
	content := copyChange{Mark: mark, CommitPoints: []diskrecord.Stamp{commitPoint}}
	return c.replica.commitChange(ctx, newChange(record{Copy: &content}), func(*Status) (bool, error) {
		return true, c.raiseFenceLocked(version.GetWriter())
	})
}

// ExposeRollback takes a copy that lacks a write which it has had. It sets CopyStatus.IsRolledBack, unless lost journal records
// explain that. The change is durable before any later one of the copy.
func (c *Copy) ExposeRollback() {
	r := c.replica
	r.mu.Lock()
	isExplained := c.markRollbackLocked()
	r.mu.Unlock()
	if isExplained {
		return
	}
	// A copy that cannot store the record cannot change either, so the next start exposes it again.
	_, _ = r.submitChange(newChange(record{Copy: &copyChange{IsRolledBack: true}}), func(*Status) (bool, error) { return !r.journal.isReadOnly, nil })
}
