package streammigration

import (
	"context"
	"fmt"
	"sync"

	"evac/internal/network/transport"
)

// resumableStream is one byte stream over successive connections. It keeps the last bytes that it has
// written, and repeats those that the peer has not read. One goroutine may read while another writes.
type resumableStream struct {
	// resume returns nil once broken has been replaced, and otherwise the error that ends the stream.
	resume func(broken *connection, cause error) error

	mu      sync.Mutex
	current *connection

	readMu    ioMutex
	readBytes int64

	writeMu      ioMutex
	writtenBytes int64
	// history holds the byte at each offset under that offset modulo its length.
	history []byte
}

func newResumableStream(first *transport.Stream, historyBytes int, resume func(*connection, error) error) *resumableStream {
	return &resumableStream{resume: resume, current: newConnection(first), readMu: make(ioMutex, 1), writeMu: make(ioMutex, 1), history: make([]byte, historyBytes)}
}

// ioMutex is held during network I/O. A wait for a sync.Mutex would stop the clock of package synctest.
type ioMutex chan struct{}

func (m ioMutex) Lock()   { m <- struct{}{} }
func (m ioMutex) Unlock() { <-m }

type connection struct {
	*transport.Stream
	replaced chan struct{}
}

func newConnection(stream *transport.Stream) *connection {
	return &connection{Stream: stream, replaced: make(chan struct{})}
}

func (c *connection) waitUntilReplaced(ctx context.Context) error {
	select {
	case <-c.replaced:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r *resumableStream) getConnection() *connection {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current
}

func (r *resumableStream) Read(buffer []byte) (int, error) {
	for {
		r.readMu.Lock()
		current := r.getConnection()
		byteCount, err := current.Read(buffer)
		r.readBytes += int64(byteCount)
		r.readMu.Unlock()
		if byteCount > 0 || err == nil {
			return byteCount, nil
		}
		if err := r.resume(current, err); err != nil {
			return 0, err
		}
	}
}

// writeData returns when a connection has taken data. Only the reader calls resume, because a
// write also fails while the last data of a peer that has finished is unread.
func (r *resumableStream) writeData(ctx context.Context, data []byte) error {
	r.writeMu.Lock()
	for rest := data; len(rest) > 0; {
		byteCount := copy(r.history[r.writtenBytes%int64(len(r.history)):], rest)
		rest, r.writtenBytes = rest[byteCount:], r.writtenBytes+int64(byteCount)
	}
	current := r.getConnection()
	_, err := current.Write(data)
	r.writeMu.Unlock()
	if err != nil {
		return current.waitUntilReplaced(ctx)
	}
	return nil
}

// streamWriter writes to stream until ctx ends.
type streamWriter struct {
	ctx    context.Context
	stream *resumableStream
}

func (w streamWriter) Write(data []byte) (int, error) {
	return len(data), w.stream.writeData(w.ctx, data)
}

// replaceConnection continues on next. exchangeOffsets tells the peer how many bytes this end has read, and returns
// the peer's count. Calls must not overlap.
func (r *resumableStream) replaceConnection(next *transport.Stream, exchangeOffsets func(readBytes int64) (int64, error)) error {
	previous := r.getConnection()
	previous.Close()
	r.readMu.Lock()
	defer r.readMu.Unlock()
	offset, err := exchangeOffsets(r.readBytes)
	if err != nil {
		return err
	}
	r.writeMu.Lock()
	historyBytes := int64(len(r.history))
	if writtenBytes := r.writtenBytes; offset < max(writtenBytes-historyBytes, 0) || offset > writtenBytes {
		r.writeMu.Unlock()
		return fmt.Errorf("%w: the peer asks for offset %d of %d", errNotResumable, offset, writtenBytes)
	}
	r.mu.Lock()
	r.current = newConnection(next)
	r.mu.Unlock()
	close(previous.replaced)
	// The caller may be the reader, whose progress the peer's repetition needs.
	go func() {
		defer r.writeMu.Unlock()
		for offset < r.writtenBytes {
			start := offset % historyBytes
			byteCount, err := next.Write(r.history[start:min(historyBytes, start+r.writtenBytes-offset)])
			if offset += int64(byteCount); err != nil {
				return
			}
		}
	}()
	return nil
}
