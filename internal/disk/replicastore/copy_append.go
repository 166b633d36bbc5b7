package replicastore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

// maxPendingEntryCount bounds the memory of a copy. A writer stays far below it, and the record decides those of earlier writers.
const maxPendingEntryCount = 64

// delivery is an attempt to store an entry. It continues when its caller stops waiting.
type delivery struct {
	stamp  diskrecord.Stamp
	change *change
}

// Append makes entry durable for writer, and applies the pending entries that commitPoint covers. Entries may arrive in any
// order and more than once, and may be those of an earlier writer. A repetition waits for the delivery in flight, and writes nothing
// if the copy has the entry, so it succeeds however slow the storage is. Append does not retain entry.
func (c *Copy) Append(ctx context.Context, writer diskrecord.Writer, commitPoint diskrecord.Stamp, entry LogEntry) error {
	if err := c.validateEntry(writer, entry); err != nil {
		return err
	}
	timer := time.NewTimer(stallTimeout)
	defer timer.Stop()
	for {
		stored, isNew, err := c.claimDelivery(writer, entry.Stamp)
		if err != nil {
			return err
		} else if isNew {
			c.startDelivery(stored, writer, commitPoint, entry)
		}
		// The outcome of another call says nothing about the fence of this writer.
		if err := c.replica.waitUntilApplied(ctx, stored, timer.C); isNew || !isClosed(stored.done) {
			return err
		}
		timer.Reset(stallTimeout)
	}
}

// claimDelivery checks and raises the fence, and returns the change of the unfinished delivery of stamp. The caller must start a new one.
func (c *Copy) claimDelivery(writer diskrecord.Writer, stamp diskrecord.Stamp) (_ *change, isNew bool, _ error) {
	r := c.replica
	r.submitMu.Lock()
	defer r.submitMu.Unlock()
	if err := cmp.Or(r.validateOpenLocked(), c.raiseFenceLocked(writer)); err != nil {
		return nil, false, err
	}
	c.deliveries = slices.DeleteFunc(c.deliveries, func(other delivery) bool { return isClosed(other.change.done) })
	if index := slices.IndexFunc(c.deliveries, func(other delivery) bool { return other.stamp == stamp }); index >= 0 {
		return c.deliveries[index].change, false, nil
	}
	added := delivery{stamp: stamp, change: newChange(record{})}
	c.deliveries = append(c.deliveries, added)
	return added.change, true, nil
}

// startDelivery submits stored with entry as its record, or else finishes it.
func (c *Copy) startDelivery(stored *change, writer diskrecord.Writer, commitPoint diskrecord.Stamp, entry LogEntry) {
	r, summary := c.replica, c.getSummary()
	writeErr := r.journal.getError() // The pending entries of a read-only copy may not be durable.
	switch {
	case summary.coverage.HasInterval(entry.GetInterval()), writeErr == nil && c.hasIntactEntry(summary, entry):
		stored.finishChange(c.Probe(writer, commitPoint))
		return
	case len(summary.pending) >= maxPendingEntryCount:
		stored.finishChange(cmp.Or(c.Probe(writer, commitPoint), fmt.Errorf("disk %s has %d pending entries: %w", c.GetDisk(), len(summary.pending), ErrNoCapacity)))
		return
	case writeErr != nil:
		stored.finishChange(writeErr)
		return
	}
	r.engine.copyWrites.recordGuestWrite()
	content := &stored.record
	content.Copy = &copyChange{Entry: entry.GetInterval(), CommitPoints: []diskrecord.Stamp{commitPoint}}
	if entry.Previous.GetWriter() != entry.Stamp.GetWriter() {
		// A writer issues its first entry only after the record has committed the end of the log before it.
		content.Copy.CommitPoints = append(content.Copy.CommitPoints, entry.Previous)
	}
	images := r.splitChanges(content, entry.Discards, entry.Blocks)
	for index := range content.Blocks {
		content.Blocks[index].ExpectedStamp = content.Copy.Entry.Through
	}
	content.encryptData(r.files)
	if len(images) > 0 {
		go c.submitEntry(stored, images, writer, commitPoint)
	} else {
		c.submitEntry(stored, nil, writer, commitPoint)
	}
}

// hasIntactEntry reports whether entry is pending, and reads back with the same content.
func (c *Copy) hasIntactEntry(summary *copySummary, entry LogEntry) bool {
	if _, isPending := findPending(summary.pending, entry.Stamp); !isPending {
		return false
	}
	stored, err := c.ReadEntry(entry.Stamp)
	return err == nil && stored.Previous == entry.Previous && slices.Equal(stored.Discards, entry.Discards) &&
		slices.EqualFunc(stored.Blocks, entry.Blocks, func(a, b Block) bool { return a.Index == b.Index && bytes.Equal(a.Data, b.Data) })
}

// submitEntry makes images durable in free slots, and then submits stored. It finishes stored after an error.
func (c *Copy) submitEntry(stored *change, images []slotImage, writer diskrecord.Writer, commitPoint diskrecord.Stamp) {
	r := c.replica
	err := r.cachePages(&stored.record)
	if err == nil && len(images) > 0 {
		stored.record.Rows, err = r.storeImages(images)
	} else {
		r.claimedSlotCount.Add(-int64(len(images)))
	}
	if err == nil {
		_, err = r.submitChange(stored, func(*Status) (bool, error) {
			if err := c.raiseFenceLocked(writer); err != nil {
				return false, err
			}
			c.raiseCommitPointLocked(commitPoint)
			return true, nil
		})
	}
	if err != nil {
		r.freeSlots(stored.record.Rows)
		stored.finishChange(err)
	}
}
