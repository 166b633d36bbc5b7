package replicastore

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// Copy is a replica that applies writes only after their commit. Package diskprotocol has the protocol, and package
// coverage the meaning of holes. A Copy is safe for concurrent use, and keeps these invariants across a crash:
//
//  1. A log entry is first pending: it is in the journal, the manifest or free slots, and changes no block.
//  2. A pending entry is applied by the record that has its commit point, so a replay applies the same entries.
//  3. Entries and fills replace a block only by one with the same or a later stamp, or by one that is proven up to
//     the bound of a lost value. Their order therefore does not matter.
//  4. The blocks of a fill and the holes that they close are in one record.
//
// After a deletion or an I/O error its methods fail, and Engine.GetCopy returns its successor, if any.
type Copy struct {
	replica     *Replica
	incarnation ids.Incarnation
	// isConverting is set while the blocks may have values that are not committed; see conversion.go.
	isConverting atomic.Bool
	// branchID repeats that of the lineage in the replica's State.
	branchID atomic.Uint64
	// summary is published before isConverting and branchID change.
	summary atomic.Pointer[copySummary]

	// The replica's submitMu guards these fields, which last only as long as the incarnation.
	fence diskrecord.Writer
	// submittedCommitPoint is the latest one in a record that may not be durable yet.
	submittedCommitPoint diskrecord.Stamp
	// isLeavingBranch rejects offers and records during EnterBranch.
	isLeavingBranch bool
	// deliveries includes every unfinished one.
	deliveries []delivery

	// The replica's mu guards the remaining fields. The slices are replaced, but never modified.
	coverage coverage.Coverage
	// pending is in ascending order of stamp.
	pending        []*pendingEntry
	mayLackEntries bool
	isRolledBack   bool
	// markedVersion is the version of the disk's record from which Lineage.IsImporting comes.
	markedVersion diskrecord.Version
	lastMember    ids.Incarnation
	// unrecordedCommits are committed stamps that may be in no record. Only reads use them, because a replay lacks them.
	unrecordedCommits []diskrecord.Stamp
}

// CreateCopy returns the copy of disk, which it creates empty if there is none, and grows to at least sizeBytes.
func (e *Engine) CreateCopy(ctx context.Context, disk ids.VMID, sizeBytes int64) (*Copy, error) {
	return e.createCopy(ctx, disk, sizeBytes, copyChange{})
}

// RecreateCopy is CreateCopy for a member of the log that has lost its files. A new copy has CopyStatus.IsRolledBack.
func (e *Engine) RecreateCopy(ctx context.Context, disk ids.VMID, sizeBytes int64) (*Copy, error) {
	return e.createCopy(ctx, disk, sizeBytes, copyChange{IsRolledBack: true})
}

func (e *Engine) createCopy(ctx context.Context, disk ids.VMID, sizeBytes int64, creation copyChange) (*Copy, error) {
	if err := ValidateSize(sizeBytes); err != nil {
		return nil, err
	}
	if existing, err := e.GetCopy(disk); err == nil {
		existing.Grow(sizeBytes)
		return existing, e.GetWriteError()
	}
	replica, err := e.createReplica(ctx, disk, sizeBytes, State{}, record{Copy: &creation})
	if err != nil {
		return nil, err
	}
	return replica.getCopy()
}

func (r *Replica) getCopy() (*Copy, error) {
	if !r.NeedsConversion() {
		return r.copy.Load(), nil
	}
	if r.creation != nil && r.creation.record.Copy != nil {
		return nil, fmt.Errorf("disk %s: %w", r.GetDisk(), ErrNotFound) // Its creation has not been applied.
	}
	return nil, fmt.Errorf("disk %s: %w", r.GetDisk(), ErrNotConverted)
}

// GetCopy returns the copy of disk, ErrNotFound, ErrNotConverted or ErrStorageFailed. The copy may be read-only.
func (e *Engine) GetCopy(disk ids.VMID) (*Copy, error) {
	replica, err := e.GetReplica(disk)
	if err != nil {
		return nil, err
	}
	return replica.getCopy()
}

// ListCopies returns all copies in ascending order of disk.
func (e *Engine) ListCopies() (copies []*Copy) {
	for _, replica := range e.ListReplicas() {
		if c, err := replica.getCopy(); err == nil {
			copies = append(copies, c)
		}
	}
	return copies
}

// enableCopy requires r.mu. isConverting applies only to the first call.
func (r *Replica) enableCopy(isConverting bool) *Copy {
	if r.copy.Load() == nil {
		c := &Copy{replica: r, incarnation: ids.New[ids.Incarnation]()}
		c.isConverting.Store(isConverting)
		r.copy.Store(c)
	}
	return r.copy.Load()
}

// inheritIncarnation keeps the incarnation and the fence of previous, which has failed, if the replay that made c has lost
// none of its entries. A takeover then still trusts the copy. No other goroutine has c.
func (c *Copy) inheritIncarnation(previous *Copy) {
	status, _ := previous.GetStatus() // The error is the one that caused the replay.
	isLost := func(entry coverage.Interval) bool {
		_, isPending := findPending(c.pending, entry.Through)
		return !isPending && c.coverage.Applied.IsBefore(entry.Through)
	}
	if c.coverage.Applied.IsBefore(status.Coverage.Applied) || slices.ContainsFunc(status.Pending, isLost) {
		return
	}
	previous.replica.submitMu.Lock()
	defer previous.replica.submitMu.Unlock()
	c.incarnation, c.fence = previous.incarnation, previous.fence
}

// GetDisk returns the ID of the disk.
func (c *Copy) GetDisk() ids.VMID { return c.replica.GetDisk() }

// GetIncarnation returns CopyStatus.Incarnation.
func (c *Copy) GetIncarnation() ids.Incarnation { return c.incarnation }

// GetSizeBytes returns the size of the disk.
func (c *Copy) GetSizeBytes() int64 { return c.replica.GetSizeBytes() }

// Grow raises the size to sizeBytes, which the disk's record has had, whatever the free capacity. It writes nothing.
func (c *Copy) Grow(sizeBytes int64) { c.replica.Grow(sizeBytes) }

// Delete deletes the copy under a permit for a disk replica.
func (c *Copy) Delete(ctx context.Context, permit removal.Permit) error {
	return c.replica.Delete(ctx, func(Status) (removal.Permit, error) { return permit, nil })
}

// GetPendingDeletion returns nil unless a deletion has been submitted. After a timeout of Delete it may take effect at any time,
// although the copy is still readable. waitForDeletion returns its outcome.
func (c *Copy) GetPendingDeletion() (waitForDeletion func(context.Context) error) {
	c.replica.submitMu.Lock()
	defer c.replica.submitMu.Unlock()
	if last := c.replica.lastChange; last != nil && last.record.Deleted != nil {
		return func(ctx context.Context) error { return c.replica.waitUntilApplied(ctx, last, nil) }
	}
	return nil
}
