package replicastore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/removal"
	"evac/internal/base/runtimetune"
)

var (
	errStalled = fmt.Errorf("change is not durable after its timeout: %w", ErrStorageFailed)
	errSlow    = fmt.Errorf("%w: %w", ErrStorageSlow, errStalled)
)

// change is a record on its way through the journal. Several changes of a replica can be in flight.
// Each is validated against the status after its predecessors, and they are applied in order.
type change struct {
	record record
	// timeout is the time after which the caller stops waiting.
	timeout   time.Duration
	startTime time.Time
	// permit is that of a deletion.
	permit removal.Permit
	// isEnqueued is set once the record owns the slots that it names.
	isEnqueued bool
	// isDeferred is that of its journalEntry.
	isDeferred bool
	applied    *sync.WaitGroup

	// done is closed when the remaining fields are final.
	done chan struct{}
	err  error
}

func newChange(content record) *change {
	return &change{record: content, timeout: stallTimeout, startTime: time.Now(), done: make(chan struct{})}
}

// finishChange ends a change that was not enqueued.
func (c *change) finishChange(err error) {
	c.err = err
	close(c.done)
}

// prepareFunc may modify status, and reports whether the change needs its record.
type prepareFunc func(status *Status) (needsRecord bool, err error)

// commitChange returns when c, if it needs a record, and all earlier changes have been applied. The
// change may still take effect after its timeout or the end of ctx.
func (r *Replica) commitChange(ctx context.Context, c *change, prepare prepareFunc) error {
	timer := time.NewTimer(c.timeout)
	defer timer.Stop()
	last, err := r.submitChange(c, prepare)
	if err != nil {
		return err
	}
	return r.waitUntilApplied(ctx, last, timer.C)
}

// changeState is commitChange for a change without blocks.
func (r *Replica) changeState(ctx context.Context, prepare prepareFunc) error {
	return r.commitChange(ctx, newChange(record{}), prepare)
}

func (r *Replica) submitChange(c *change, prepare prepareFunc) (last *change, err error) {
	r.submitMu.Lock()
	defer r.submitMu.Unlock()
	if err := r.validateOpenLocked(); err != nil {
		return nil, err
	}
	status := r.submitted
	needsRecord, err := prepare(&status)
	if err == nil && needsRecord {
		err = r.enqueueChangeLocked(c, status)
	}
	return r.lastChange, err
}

// validateOpenLocked requires r.submitMu.
func (r *Replica) validateOpenLocked() error {
	if r.lastChange != nil && r.lastChange.record.Deleted != nil {
		return fmt.Errorf("disk %s: %w", r.GetDisk(), ErrNotFound)
	}
	return r.getError()
}

// enqueueChangeLocked requires r.submitMu. status is the result of c.
func (r *Replica) enqueueChangeLocked(c *change, status Status) error {
	c.record.Number, c.record.State = r.submittedNumber+1, status.State
	c.record.GrownBytes = r.GetGrownBytes()
	err := r.journal.enqueue(journalEntry{
		fileID: r.identity.FileID, header: AppendHeader(nil, &c.record), body: c.record.data, isDeferred: c.isDeferred,
		complete: func(err error, applied *sync.WaitGroup) {
			c.err, c.applied = err, applied
			r.queueMu.Lock()
			defer r.queueMu.Unlock()
			if r.durableChanges = append(r.durableChanges, c); len(r.durableChanges) == 1 {
				go r.applyChanges(c)
			}
		},
	})
	if err != nil {
		return err
	}
	c.isEnqueued, r.submitted, r.submittedNumber, r.lastChange = true, status, r.submittedNumber+1, c
	return nil
}

// waitUntilApplied accepts a nil change.
func (r *Replica) waitUntilApplied(ctx context.Context, c *change, expired <-chan time.Time) error {
	if c == nil {
		return nil
	}
	if c.isDeferred && !isClosed(c.done) {
		r.journal.requestSync()
	}
	select {
	case <-c.done:
		return c.err
	case <-expired:
		if max(time.Since(c.startTime), r.engine.GetSyncLatency()) < failureTimeout {
			return errSlow
		}
		return errStalled
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitUntilCreated returns nil when r.files is set.
func (r *Replica) waitUntilCreated(ctx context.Context) error {
	switch {
	case r.creation == nil:
		return nil
	case isClosed(r.creation.done):
		return r.creation.err
	}
	return r.waitUntilApplied(ctx, r.creation, time.After(stallTimeout))
}

// applyChanges runs until r.durableChanges, whose first element is c, is empty.
func (r *Replica) applyChanges(c *change) {
	runtimetune.GrowStack()
	for c != nil {
		if c.err = cmp.Or(c.err, r.getError()); c.err == nil {
			c.err = r.describeStorageFailure(r.applyChange(c))
		}
		if c.err != nil {
			r.journal.stop(c.err)
			r.setError(c.err)
		}
		c.record.releaseBlocks() // r.lastChange may keep c for long.
		close(c.done)
		c.applied.Done()

		r.queueMu.Lock()
		r.durableChanges[0], r.durableChanges, c = nil, r.durableChanges[1:], nil
		if len(r.durableChanges) > 0 {
			c = r.durableChanges[0]
		}
		r.queueMu.Unlock()
	}
}

func (r *Replica) applyChange(c *change) (err error) {
	directory := r.engine.directory
	switch {
	case c.record.Deleted != nil:
		cause := fmt.Errorf("disk %s: %w", r.GetDisk(), ErrNotFound)
		r.setError(cause)
		if err := directory.removeReplicaFiles(c.permit, r.identity.FileID, r.GetDisk()); err != nil {
			return err
		}
		r.engine.unregisterReplica(r)
		// The file system frees the blocks at the close, which takes seconds. The next table commit waits for c.
		go r.closeFiles(cause)
		return nil
	case c.record.Created != nil:
		if err := r.openFiles(directory); err != nil {
			return err
		}
		description := manifestReplica{Identity: r.identity, State: c.record.State, RecordNumber: c.record.Number}
		if err := errors.Join(r.files.writeDescription(description), r.files.index.syncWrites(), directory.syncEntries()); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, err = r.applyRecordLocked(&c.record); err != nil {
		r.setError(r.describeStorageFailure(err)) // Readers must not see the partial change.
		return err
	}
	r.pin.enforceSpaceLimit()
	r.requestCommitIfNeededLocked()
	return nil
}

func (r *Replica) requestCommitIfNeededLocked() {
	if len(r.retiredSlots) >= r.getRetiredSlotLimit() || int64(len(r.pages))*BlockSize >= r.journal.segmentBytes {
		r.journal.requestCommit()
	}
}

// getRetiredSlotLimit returns the number of replaced slots that starts a table commit: a sixteenth
// of the disk, and at most 256 MiB or half of its spare slots.
func (r *Replica) getRetiredSlotLimit() int {
	return int(min(max(min(r.GetExtentCount()/16, r.getSpareSlotLimit()/2), 2), 512))
}
