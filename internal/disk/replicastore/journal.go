package replicastore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/bufferpool"
	"evac/internal/base/workqueue"
)

const (
	// paddingDivisor is the ratio of a segment to the zeros that follow a write which extends it.
	paddingDivisor = 128
	// bulkShareDivisor is the ratio of a segment to the part that rebuilds may fill while the
	// table commit of the previous segment runs. A full segment blocks all writes until that table commit
	// ends, so the rest is kept for the guests' writes.
	bulkShareDivisor = 4
	// bulkTimeout is the wait for a table commit after which a rebuild reports ErrStorageFailed.
	bulkTimeout = 20 * time.Second
	// maxDeferral is how long a deferred record waits for the sync of another one.
	maxDeferral = 200 * time.Millisecond
)

// journalEntry is a record that waits for its sync.
type journalEntry struct {
	fileID       fileID
	header, body []byte
	// isDeferred means that the record starts no sync of its own before maxDeferral, unless somebody waits for it.
	isDeferred bool
	// complete runs exactly once, in the order of the entries, with nil if the record is durable. It
	// must not block, and calls applied.Done when the record has taken effect.
	complete func(err error, applied *sync.WaitGroup)
}

// journal performs group commit from one replay until the first I/O error or until it is stopped.
type journal struct {
	files        [2]*storageFile
	segmentBytes int64
	syncs        *syncTimer
	// commitTables makes the frames before its argument unnecessary.
	commitTables func(start journalPosition) error
	wake         chan struct{}
	// isReadOnly marks the journal of a replay into memory, which is stopped before its first entry.
	isReadOnly bool

	mu    sync.Mutex
	queue []journalEntry
	err   error
	// deferralTimer, unless it is nil, ends the deferral of queue.
	deferralTimer *time.Timer
	// bulkResumed is commitEnded once the segment's bulk share is used, and nil before that.
	bulkResumed chan struct{}
	// isCommitRequested ends the segment as soon as the previous table commit has ended.
	isCommitRequested bool

	// Only run uses the remaining fields.
	position journalPosition
	offset   int64
	// lengths holds the end offset of what this journal has written to each file.
	lengths [2]int64
	// completions counts the records of the current segment that have not taken effect.
	completions *sync.WaitGroup
	// commitEnded is closed when the latest table commit has ended.
	commitEnded chan struct{}
}

// enqueue submits entry, unless it returns an error.
func (j *journal) enqueue(entry journalEntry) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err != nil {
		return j.err
	}
	if j.queue = append(j.queue, entry); !entry.isDeferred {
		j.requestSync()
	} else if len(j.queue) == 1 {
		j.deferralTimer = time.AfterFunc(maxDeferral, j.requestSync)
	}
	return nil
}

// requestSync also ends the deferral of the queued entries.
func (j *journal) requestSync() { workqueue.Notify(j.wake) }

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
		return fmt.Errorf("table commit has not ended after %v: %w", bulkTimeout, ErrStorageFailed)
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
	if !errors.Is(cause, ErrStorageFailed) {
		cause = fmt.Errorf("%w: %w", ErrStorageFailed, cause)
	}
	if j.err == nil {
		j.err = cause
	}
	workqueue.Notify(j.wake)
}

func (j *journal) getError() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.err
}

// requestCommit starts a table commit before the segment is full.
func (j *journal) requestCommit() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.isCommitRequested = true
	workqueue.Notify(j.wake)
}

// takeBatchLocked ends a batch after the size of a segment, so that the files stay within the headroom. A stopped journal takes all entries.
func (j *journal) takeBatchLocked() []journalEntry {
	if j.deferralTimer != nil {
		j.deferralTimer.Stop()
		j.deferralTimer = nil
	}
	entries, byteCount := j.queue, int64(0)
	for index, entry := range entries {
		if byteCount >= j.segmentBytes && j.err == nil {
			j.queue = entries[index:]
			workqueue.Notify(j.wake)
			return entries[:index:index]
		}
		byteCount += int64(len(entry.header) + len(entry.body))
	}
	j.queue = nil
	return entries
}

// run commits entries until the journal stops. All entries have completed when it returns.
func (j *journal) run() error {
	for {
		<-j.wake
		j.mu.Lock()
		entries, err, isCommitRequested := j.takeBatchLocked(), j.err, j.isCommitRequested
		j.mu.Unlock()

		isStopped := err != nil
		if !isStopped && len(entries) > 0 {
			if err = j.syncs.measureSync(func() error { return j.writeEntries(entries) }); err != nil {
				j.stop(err)
				err = j.getError()
			}
		}
		j.completions.Add(len(entries))
		for _, entry := range entries {
			entry.complete(err, j.completions)
		}
		if isStopped {
			j.completions.Wait()
			<-j.commitEnded
			return errors.Join(err, j.closeFiles())
		}
		if isCommitRequested && isClosed(j.commitEnded) {
			j.stop(j.startNextSegment())
		}
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (j *journal) closeFiles() (err error) {
	for _, file := range j.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

func (j *journal) writeEntries(entries []journalEntry) error {
	if j.offset >= j.segmentBytes {
		if err := j.startNextSegment(); err != nil {
			return err
		}
	}
	frameBytes := 0
	for _, entry := range entries {
		frameBytes += frameHeaderSize + len(entry.header) + len(entry.body)
	}
	segment, syncedCount, end := j.position.Segment, j.position.FrameCount, j.offset+int64(frameBytes)
	paddedEnd := end
	if length := &j.lengths[segment%2]; end > *length {
		// A sync that extends the file also commits file system metadata, which is several times
		// slower. The padding spares the following syncs that cost.
		paddedEnd += j.segmentBytes / paddingDivisor
		*length = paddedEnd
	}
	// A write that ends inside an uncached page would wait for a read of that page.
	paddedEnd += -paddedEnd & (BlockSize - 1)
	padded := bufferpool.Acquire(int(paddedEnd - j.offset))
	defer padded.Release()
	clear(padded.Bytes[frameBytes:])
	buffer := padded.Bytes[:0]
	for _, entry := range entries {
		header := frame{fileID: entry.fileID, number: j.position.FrameCount, syncedCount: syncedCount, payload: entry.header}
		buffer = appendFrame(buffer, j.position.Salt+segment, header, entry.body)
		j.position.FrameCount++
	}
	file := j.files[segment%2]
	if err := file.writeRange(padded.Bytes, j.offset); err != nil {
		return err
	}
	j.offset = end
	j.mu.Lock()
	if j.bulkResumed = nil; end >= j.segmentBytes/bulkShareDivisor {
		j.bulkResumed = j.commitEnded
	}
	j.mu.Unlock()
	return file.syncWrites()
}

// startNextSegment reuses the other file once the table commit that released it has succeeded.
func (j *journal) startNextSegment() error {
	<-j.commitEnded
	if err := j.getError(); err != nil {
		return err
	}
	j.mu.Lock()
	j.isCommitRequested = false
	j.mu.Unlock()
	j.position.Segment++
	j.offset = 0
	start, completions, ended := j.position, j.completions, make(chan struct{})
	j.completions, j.commitEnded = new(sync.WaitGroup), ended
	go func() {
		defer workqueue.Notify(j.wake)
		defer close(ended)
		completions.Wait()
		if j.getError() == nil {
			j.stop(j.commitTables(start))
		}
	}()
	return nil
}
