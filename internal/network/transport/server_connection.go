package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"evac/internal/base/ids"
)

// serverConnection is the accepting end of a multiplexed connection.
type serverConnection struct {
	transport *Transport
	peer      ids.HostID
	queue     *frameQueue
	conn      frameConn
	// isWriting guards the writes to conn, and written.
	isWriting atomic.Bool
	written   []frame

	mu           sync.Mutex
	calls        map[uint64]context.CancelFunc
	requestBytes int
}

// serveCalls runs until conn fails and returns the error.
func (t *Transport) serveCalls(conn frameConn, from ids.HostID) error {
	s := &serverConnection{transport: t, peer: from, conn: conn, queue: newFrameQueue(), calls: map[uint64]context.CancelFunc{}}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	for {
		f, err := conn.readFrame()
		if err != nil {
			return err
		}
		if t.config.Authority.IsHostRemoved(from) {
			return fmt.Errorf("host %s was removed", from)
		}
		switch f.kind {
		case frameMessage:
			t.dispatchMessage(from, f)
		case frameRequest:
			if err := s.startCall(ctx, f); err != nil {
				s.queue.pushFrame(ctx, nil, newErrorFrame(f.value, err))
				go s.writeResponses()
			}
		case frameCancel:
			s.cancelCall(f.value)
		case framePing:
		default:
			return fmt.Errorf("host %s sent frame kind %d on a multiplexed connection", from, f.kind)
		}
	}
}

func (s *serverConnection) startCall(ctx context.Context, request frame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls[request.value] != nil {
		return fmt.Errorf("call ID %d is in use", request.value)
	}
	if !s.transport.handlers.tryAddCall(callLoad{len(s.calls), s.requestBytes}, len(request.payload)) {
		return fmt.Errorf("%w: host %s runs %d calls of this connection with %d request bytes", ErrOverloaded, s.transport.config.Host, len(s.calls), s.requestBytes)
	}
	ctx, cancel := context.WithCancel(ctx)
	s.calls[request.value] = cancel
	s.requestBytes += len(request.payload)
	go func() {
		defer s.writeResponses()
		defer cancel()
		if response := s.transport.runHandler(ctx, s.peer, request); ctx.Err() == nil {
			s.queue.pushFrame(ctx, nil, response)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.calls, request.value)
		s.requestBytes -= len(request.payload)
		s.transport.handlers.removeCall(len(request.payload))
	}()
	return nil
}

func (s *serverConnection) cancelCall(callID uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := s.calls[callID]; cancel != nil {
		cancel()
	}
}

// writeResponses follows each push. It empties the queue, unless another goroutine is doing that.
func (s *serverConnection) writeResponses() {
	for len(s.queue.nonEmpty) > 0 && !s.isWriting.Swap(true) {
		select {
		case <-s.queue.nonEmpty:
		default:
		}
		if s.written = s.queue.takeFrames(s.written); len(s.written) > 0 && s.conn.writeFrames(s.written...) != nil {
			s.conn.Close()
		}
		clear(s.written)
		s.isWriting.Store(false)
	}
}
