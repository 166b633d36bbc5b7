package replicastore

import (
	"errors"
	"fmt"
	"sync"

	"evac/internal/workqueue"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxRetainedBufferSize bounds the write buffer that an idle journal keeps.
	maxRetainedBufferSize = 1 << 20
	// paddingDivisor is the ratio of a segment to the zeros that follow a write which extends it.
	paddingDivisor = 128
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
	// writeCheckpoint makes the segments before its argument unnecessary.
	writeCheckpoint func(segment uint64) error
	wake            chan struct{}

	mu    sync.Mutex
	queue []journalEntry
	err   error

	// Only run uses the remaining fields.
	segment uint64
	offset  int64
	buffer  []byte
	// lengths holds the end offset of what this journal has written to each file.
	lengths [2]int64
	// completions counts the running complete functions of the current segment.
	completions *sync.WaitGroup
	checkpoint  sync.WaitGroup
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
			if err = j.writeEntries(entries); err != nil {
				j.stop(err)
				err = j.getError()
			}
		}
		for _, entry := range entries {
			j.completions.Go(func() { entry.complete(err) })
		}
		if isStopped {
			j.completions.Wait()
			j.checkpoint.Wait()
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
	buffer := j.buffer[:0]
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
	if err := file.SyncData(); err != nil {
		return fmt.Errorf("sync journal segment %d: %w", j.segment, err)
	}
	return nil
}

// startNextSegment reuses the other file once the checkpoint that released it has succeeded.
func (j *journal) startNextSegment() error {
	j.checkpoint.Wait()
	if err := j.getError(); err != nil {
		return err
	}
	j.segment++
	j.offset = 0
	segment, completions := j.segment, j.completions
	j.completions = new(sync.WaitGroup)
	j.checkpoint.Go(func() {
		completions.Wait()
		if j.getError() == nil {
			j.stop(j.writeCheckpoint(segment))
		}
	})
	return nil
}
