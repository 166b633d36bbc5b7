package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
)

const (
	idleTimeout = 2 * time.Minute
	// pingInterval is the longest time without a write while a call waits. The ping gives the
	// socket unacknowledged data, by which it detects a dead peer.
	pingInterval = 500 * time.Millisecond
	// minDialDuration is the time for which a failed dial keeps collecting calls and messages. It
	// limits the dial rate and keeps retry loops from spinning.
	minDialDuration = 20 * time.Millisecond
)

type connectionKey struct {
	peer  ids.HostID
	class linksched.Class
}

// clientConnection is the dialing end of a multiplexed connection. It accepts frames while it
// dials. After a failure it leaves Transport.connections, and the next use creates a successor.
type clientConnection struct {
	transport *Transport
	key       connectionKey
	queue     *frameQueue
	// userCount counts running calls and sends. It increases only under Transport.mu.
	userCount atomic.Int64
	ctx       context.Context // its cause is the error of pending calls
	cancel    context.CancelCauseFunc

	mu         sync.Mutex
	lastCallID uint64
	calls      map[uint64]chan frame
}

// acquireConnection increments userCount of the result. It returns nil if t is closed.
func (t *Transport) acquireConnection(key connectionKey) *clientConnection {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return nil
	}
	c := t.connections[key]
	if c == nil {
		c = &clientConnection{transport: t, key: key, queue: newFrameQueue(), calls: map[uint64]chan frame{}}
		c.ctx, c.cancel = context.WithCancelCause(t.ctx)
		t.connections[key] = c
		t.goroutines.Go(c.runConnection)
	}
	c.userCount.Add(1)
	return c
}

func (c *clientConnection) callMethod(ctx context.Context, request frame) ([]byte, error) {
	result := make(chan frame, 1)
	c.mu.Lock()
	c.lastCallID++
	callID := c.lastCallID
	c.calls[callID] = result
	c.mu.Unlock()

	request.kind, request.value = frameRequest, callID
	if c.queue.pushFrame(ctx, c.ctx.Done(), request) {
		select {
		case response := <-result:
			return decodeResponse(response)
		case <-ctx.Done():
			if !c.queue.removeRequest(callID) {
				c.queue.tryPush(frame{kind: frameCancel, value: callID})
			}
		case <-c.ctx.Done():
		}
	}
	c.takeCall(callID)
	switch {
	case len(result) > 0:
		return decodeResponse(<-result)
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case c.transport.ctx.Err() != nil:
		return nil, ErrClosed
	}
	return nil, context.Cause(c.ctx)
}

func (c *clientConnection) takeCall(callID uint64) chan frame {
	c.mu.Lock()
	defer c.mu.Unlock()
	result := c.calls[callID]
	delete(c.calls, callID)
	return result
}

// failConnection unregisters c before it wakes the callers, so that a retry dials again.
func (c *clientConnection) failConnection(err error) {
	t := c.transport
	t.mu.Lock()
	if t.connections[c.key] == c {
		delete(t.connections, c.key)
	}
	t.mu.Unlock()
	c.cancel(err)
}

func (c *clientConnection) runConnection() {
	t, startTime := c.transport, time.Now()
	secure, err := t.dialPeer(c.ctx, c.key.peer, frameHello, "", c.key.class)
	if err != nil {
		_ = workqueue.Sleep(c.ctx, minDialDuration-time.Since(startTime))
		c.failConnection(err)
		return
	}
	conn := t.newFrameConn(secure, c.key.peer, c.key.class)
	defer conn.Close()
	defer context.AfterFunc(c.ctx, func() { conn.Close() })()
	t.goroutines.Go(func() { c.failConnection(describeError(ErrConnectionLost, c.key.peer, c.readResponses(conn))) })
	c.failConnection(describeError(ErrConnectionLost, c.key.peer, c.writeRequests(conn)))
}

func (c *clientConnection) readResponses(conn frameConn) error {
	for {
		response, err := conn.readFrame()
		if err != nil {
			return err
		}
		if result := c.takeCall(response.value); result != nil {
			result <- response
		}
	}
}

func (c *clientConnection) writeRequests(conn frameConn) error {
	timer := time.NewTimer(idleTimeout)
	defer timer.Stop()
	var frames []frame
	for timeout := idleTimeout; ; timer.Reset(timeout) {
		select {
		case <-c.queue.nonEmpty:
		case <-timer.C:
			if c.hasPendingCalls() {
				c.queue.tryPush(frame{kind: framePing})
			} else if timeout == idleTimeout && c.unregisterIfUnused() {
				return errors.New("the connection is idle")
			}
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
		if frames = c.queue.takeFrames(frames); len(frames) > 0 {
			if err := conn.writeFrames(frames...); err != nil {
				return err
			}
			for _, written := range frames {
				written.buffer.Release()
			}
			clear(frames)
		}
		if timeout = idleTimeout; c.hasPendingCalls() {
			timeout = pingInterval
		}
	}
}

func (c *clientConnection) hasPendingCalls() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.calls) > 0
}

// unregisterIfUnused guarantees that an idle close loses no call and no message.
func (c *clientConnection) unregisterIfUnused() bool {
	t := c.transport
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.userCount.Load() > 0 || len(c.queue.nonEmpty) > 0 || t.connections[c.key] != c {
		return false
	}
	delete(t.connections, c.key)
	return true
}
