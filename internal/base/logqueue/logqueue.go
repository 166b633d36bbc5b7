// Package logqueue decouples a process from the reader of its log, which may be slow, stopped or gone.
//
// Lines beyond maxQueuedBytes are dropped and counted. A node also ignores SIGHUP, so a closed terminal does not end it.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedBytes holds about 20,000 lines, which is more than one evacuation logs.
const maxQueuedBytes = 4 << 20

// Writer passes lines to its destination in order, from a goroutine that runs while any are queued.
// It drops and counts the lines that exceed the queue's limit or that the destination rejects. It is
// safe for concurrent use.
type Writer struct {
	destination  io.Writer
	reportGap    func(droppedCount int64)
	droppedCount atomic.Int64
	// reportedCount is the part of droppedCount that was passed to reportGap. Only writeLines uses it.
	reportedCount int64

	mu          sync.Mutex
	lines       [][]byte
	queuedBytes int
	// drained is closed when writeLines returns, and is nil while it is not running.
	drained chan struct{}
}

// New returns a Writer. It calls reportGap, which may write to it, when the destination has caught up
// after dropped lines.
func New(destination io.Writer, reportGap func(droppedCount int64)) *Writer {
	return &Writer{destination: destination, reportGap: reportGap}
}

// Write queues one line. It never waits for the destination and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queuedBytes+len(line) > maxQueuedBytes {
		w.droppedCount.Add(1)
		return len(line), nil
	}
	w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	return len(line), nil
}

func (w *Writer) writeLines() {
	for lines := w.takeLines(); len(lines) > 0; lines = w.takeLines() {
		hasCaughtUp := false
		for _, line := range lines {
			_, err := w.destination.Write(line)
			if err != nil {
				w.droppedCount.Add(1)
			}
			w.mu.Lock()
			w.queuedBytes -= len(line)
			hasCaughtUp = err == nil && w.queuedBytes <= maxQueuedBytes/2
			w.mu.Unlock()
		}
		if count := w.droppedCount.Load(); hasCaughtUp && count > w.reportedCount {
			w.reportGap(count - w.reportedCount)
			w.reportedCount = count
		}
	}
}

// takeLines empties the queue. If it was empty already, the caller must return.
func (w *Writer) takeLines() (lines [][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lines, w.lines = w.lines, nil; len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines
}

// GetDroppedCount returns the number of lines that did not reach the destination.
func (w *Writer) GetDroppedCount() int64 { return w.droppedCount.Load() }

// Flush waits until the queue is empty, but at most for timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
