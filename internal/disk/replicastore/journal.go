package replicastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxRetainedBufferSize bounds the write buffer that an idle journal keeps.
	maxRetainedBufferSize = 1 << 20
	// paddingDivisor is the ratio of a segment to the zeros that follow a write which extends it.
	paddingDivisor = 128
	// bulkShareDivisor is the ratio of a segment to the part that rebuilds may fill while the
	// checkpoint of the previous segment runs. A full segment blocks all writes until that checkpoint
	// ends, so the rest is kept for the guests' writes.
	bulkShareDivisor = 4
	// bulkTimeout is the wait for a checkpoint after which a rebuild reports ErrStorageFailed.
	bulkTimeout = 20 * time.Second
)

// journalEntry is a record that waits for its sync.
type journalEntry struct {
	payload []byte
	// complete runs exactly once, with nil if the record is durable.
	complete func(error)
}

// journal performs group commit from one replay until the first I/O error or until it is stopped.
type journal struct {
	files        [2]vfs.File
	salt         uint64
	segmentBytes int64
	syncs        *syncTimer
	// writeCheckpoint makes the segments before its argument unnecessary.
	writeCheckpoint func(segment uint64) error
	wake            chan struct{}

	mu    sync.Mutex
	queue []journalEntry
	err   error
	// bulkResumed is checkpointEnded once the segment's bulk share is used, and nil before that.
	bulkResumed chan struct{}

	// Only run uses the remaining fields.
	segment uint64
	offset  int64
	buffer  []byte
	// lengths holds the end offset of what this journal has written to each file.
	lengths [2]int64
	// completions counts the running complete functions of the current segment.
	completions *sync.WaitGroup
	// checkpointEnded is closed when the latest checkpoint has ended.
	checkpointEnded chan struct{}
}

// enqueue submits entry, unless it returns an error.
func (j *journal) enqueue(entry journalEntry) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err != nil {
		return j.err
	}
	j.queue = append(j.queue, entry)
	workqueue.Notify(j.wake)
	return nil
}

// waitForBulkShare returns when a rebuild may enqueue copied blocks.
func (j *journal) waitForBulkShare(ctx context.Context) error {
	j.mu.Lock()
	resumed := j.bulkResumed
	j.mu.Unlock()
	if resumed == nil {
		return nil
	}
	select {
	case <-resumed:
		return nil
	case <-time.After(bulkTimeout):
		return fmt.Errorf("checkpoint has not ended after %v: %w", bulkTimeout, ErrStorageFailed)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// stop makes run return. It keeps the first cause and ignores nil.
func (j *journal) stop(cause error) {
	if cause == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err == nil {
		j.err = fmt.Errorf("%w: %w", ErrStorageFailed, cause)
	}
	workqueue.Notify(j.wake)
}

func (j *journal) getError() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.err
}

// run commits entries until the journal stops. All entries have completed when it returns.
func (j *journal) run() error {
	for {
		<-j.wake
		j.mu.Lock()
		entries, err := j.queue, j.err
		j.queue = nil
		j.mu.Unlock()

		isStopped := err != nil
		if !isStopped && len(entries) > 0 {
			if err = j.syncs.measureSync(func() error { return j.writeEntries(entries) }); err != nil {
				j.stop(err)
				err = j.getError()
			}
		}
		for _, entry := range entries {
			j.completions.Go(func() { entry.complete(err) })
		}
		if isStopped {
			j.completions.Wait()
			<-j.checkpointEnded
			return errors.Join(err, j.files[0].Close(), j.files[1].Close())
		}
	}
}

func (j *journal) writeEntries(entries []journalEntry) error {
	if j.offset >= j.segmentBytes {
		if err := j.startNextSegment(); err != nil {
			return err
		}
	}
	frameBytes := 0
	for _, entry := range entries {
		frameBytes += frameHeaderSize + len(entry.payload)
	}
	buffer := slices.Grow(j.buffer[:0], frameBytes)
	for _, entry := range entries {
		buffer = appendFrame(buffer, entry.payload, j.salt+j.segment)
	}
	end := j.offset + int64(len(buffer))
	if length := &j.lengths[j.segment%2]; end > *length {
		// A sync that extends the file also commits file system metadata, which is several times
		// slower. The padding spares the following syncs that cost.
		buffer = append(buffer, make([]byte, j.segmentBytes/paddingDivisor)...)
		*length = j.offset + int64(len(buffer))
	}
	if cap(buffer) <= maxRetainedBufferSize {
		j.buffer = buffer
	}
	file := j.files[j.segment%2]
	if _, err := file.WriteAt(buffer, j.offset); err != nil {
		return fmt.Errorf("write journal segment %d at offset %d: %w", j.segment, j.offset, err)
	}
	j.offset = end
	j.mu.Lock()
	if j.bulkResumed = nil; end >= j.segmentBytes/bulkShareDivisor {
		j.bulkResumed = j.checkpointEnded
	}
	j.mu.Unlock()
	if err := file.SyncData(); err != nil {
		return fmt.Errorf("sync journal segment %d: %w", j.segment, err)
	}
	return nil
}

// startNextSegment reuses the other file once the checkpoint that released it has succeeded.
func (j *journal) startNextSegment() error {
	<-j.checkpointEnded
	if err := j.getError(); err != nil {
		return err
	}
	j.segment++
	j.offset = 0
	segment, completions, ended := j.segment, j.completions, make(chan struct{})
	j.completions, j.checkpointEnded = new(sync.WaitGroup), ended
	go func() {
		defer close(ended)
		completions.Wait()
		if j.getError() == nil {
			j.stop(j.writeCheckpoint(segment))
		}
	}()
	return nil
}
