package replicastore

import (
	"context"
	"errors"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// MergeOrphans is the salvage beside a copy that has writes of its own. The copy gains the writes and the pending entries of each
// orphan of its disk that is in its branch. The orphans stay, and a repetition continues an interrupted call.
func (c *Copy) MergeOrphans(ctx context.Context, sizeBytes int64) error {
	e := c.replica.engine
	unlock, err := e.lockDirectory(ctx, SalvageTimeout)
	if err != nil {
		return err
	}
	defer unlock()
	return e.visitOrphans(c.GetDisk(), sizeBytes, func(_ replicaIdentity, orphan *Replica) error {
		if source, err := orphan.getCopy(); err == nil && source.GetBranchID() == c.GetBranchID() {
			return c.mergeOrphan(ctx, source)
		}
		return nil
	})
}

func (c *Copy) mergeOrphan(ctx context.Context, source *Copy) error {
	status, err := source.GetStatus()
	if err != nil {
		return err
	}
	c.Grow(status.SizeBytes)
	if err := c.Commit(ctx, status.Coverage.Applied); err != nil {
		return err
	}
	for _, pending := range status.Pending {
		if err := c.mergePendingEntry(ctx, source, pending.Through); err != nil {
			return err
		}
	}
	lost, err := c.ListLostBlocks(0, coverage.EndOfDisk)
	if err != nil {
		return err
	}
	for needed := c.GetCoverage(diskrecord.Stamp{}).Holes.Union(lost); len(needed) > 0; {
		request := c.RequestFill(needed, MaxOfferBytes)
		offer, err := source.ReadOffer(request)
		if err == nil {
			err = c.MergeOffer(ctx, request, offer)
		}
		if err != nil {
			return err
		}
		needed = needed.SelectBlocks(offer.End, coverage.EndOfDisk)
	}
	return c.storeChange(ctx, copyChange{HasFormerFiles: !status.IsRolledBack})
}

// mergePendingEntry skips an entry that is not intact. The record decides the others like any that has arrived late.
func (c *Copy) mergePendingEntry(ctx context.Context, source *Copy, stamp diskrecord.Stamp) error {
	entry, err := source.ReadEntry(stamp)
	if errors.Is(err, ErrIncomplete) {
		return nil
	} else if err != nil {
		return err
	}
	c.replica.submitMu.Lock()
	_ = c.raiseFenceLocked(stamp.GetWriter()) // A later fence accepts the entries of earlier writers.
	writer := c.fence
	c.replica.submitMu.Unlock()
	return c.Append(ctx, writer, c.GetCoverage(diskrecord.Stamp{}).Applied, entry)
}
