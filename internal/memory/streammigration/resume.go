package streammigration

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/memory/migration"
	"evac/internal/network/transport"
)

const (
	// pageHistoryBytes exceeds what the windows of two connections, to a relay and from it, leave unread.
	pageHistoryBytes = 72 << 20
	// requestHistoryBytes covers the target's page requests, of about 20 bytes each.
	requestHistoryBytes = 1 << 20
	resumeTimeout       = 3 * time.Second
	resumeRetryDelay    = 50 * time.Millisecond
	// refusalOffset is the answer of a target whose end of the stream is closed.
	refusalOffset int64 = -1
)

var errNotResumable = errors.New("the stream cannot continue")

// resumeHeader starts a stream of migration.MonitorResumeStreamName, in big-endian order. The target answers with its own
// ReadBytes. It ignores an Attempt that a later one has overtaken.
type resumeHeader struct {
	Key                migration.Key
	Attempt, ReadBytes int64
}

// canResumeLocked is false before the pause, when a failure leaves the guest running on its source.
func (s *Sender) canResumeLocked() bool {
	return s.isGuestWaiting
}

// resumeStream retries until the target refuses or the Sender is closed.
func (s *Sender) resumeStream(_ *connection, cause error) error {
	s.optionsMu.Lock()
	canResume := s.canResumeLocked()
	s.optionsMu.Unlock()
	for canResume && s.ctx.Err() == nil {
		if err := s.reconnectStream(); err == nil {
			return nil
		} else if errors.Is(err, errNotResumable) {
			return io.EOF // The target may have every page.
		}
		_ = workqueue.Sleep(s.ctx, resumeRetryDelay) // The loop's condition checks the context.
	}
	return cause
}

func (s *Sender) reconnectStream() error {
	ctx, cancel := context.WithCancel(s.ctx)
	s.optionsMu.Lock()
	s.closeConnection()
	s.closeConnection, s.resumeCount = cancel, s.resumeCount+1
	path, header := s.path, resumeHeader{Key: s.key, Attempt: s.resumeCount}
	s.optionsMu.Unlock()
	defer time.AfterFunc(resumeTimeout, cancel).Stop()
	next, err := s.engine.paths.OpenMonitorResumeStream(ctx, path)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { next.Close() })
	next.SetRank(pausedRank)
	return s.stream.replaceConnection(next, func(readBytes int64) (offset int64, err error) {
		header.ReadBytes = readBytes
		if err = binary.Write(next, binary.BigEndian, header); err == nil {
			err = binary.Read(next, binary.BigEndian, &offset)
		}
		return offset, err
	})
}

// SetRelay is that of migration.Sender. It does nothing while the stream cannot resume.
func (s *Sender) SetRelay(relay ids.HostID) {
	s.optionsMu.Lock()
	defer s.optionsMu.Unlock()
	if s.canResumeLocked() && s.path.Relay != relay {
		s.path.Relay = relay
		s.closeConnection()
	}
}

// GetPath returns the path of the current or the next connection.
func (s *Sender) GetPath() migration.Path {
	s.optionsMu.Lock()
	defer s.optionsMu.Unlock()
	return s.path
}

func (e *Engine) handleResume(_ ids.HostID, stream *transport.Stream) {
	defer stream.Close()
	var header resumeHeader
	if !readHeader(stream, &header) {
		return
	}
	if receiver, err := e.getReceiver(header.Key); err == nil && receiver.stream.Load() != nil && receiver.ctx.Err() == nil {
		if current := receiver.resumeStream(stream, header); current != nil {
			select {
			case <-current.replaced:
			case <-receiver.relayed:
			}
		}
		return
	}
	_ = binary.Write(stream, binary.BigEndian, refusalOffset) // After a failure the source asks again.
}

// resumeStream returns nil unless next has become the connection.
func (r *Receiver) resumeStream(next *transport.Stream, header resumeHeader) *connection {
	r.resumeMu.Lock()
	defer r.resumeMu.Unlock()
	if header.Attempt <= r.lastAttempt {
		return nil
	}
	r.lastAttempt = header.Attempt
	stream := r.stream.Load()
	if stream.replaceConnection(next, func(readBytes int64) (int64, error) {
		return header.ReadBytes, binary.Write(next, binary.BigEndian, readBytes)
	}) != nil {
		return nil
	}
	return stream.getConnection()
}
