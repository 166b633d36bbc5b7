package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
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
	// relay is the ids.HostID through which the connection runs, or 0.
	relay  atomic.Uint64
	ctx    context.Context // its cause is the error of pending calls
	cancel context.CancelCauseFunc

	mu         sync.Mutex
	lastCallID uint64
	calls      map[uint64]resultHandler
	// socket is nil until the dial has succeeded.
	socket net.Conn
}

// resultHandler receives the outcome of a call, exactly once. It must not block.
type resultHandler func(response []byte, err error)

// acquireConnection increments userCount of the result. It returns nil if t is closed.
func (t *Transport) acquireConnection(key connectionKey) *clientConnection {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return nil
	}
	c := t.connections[key]
	if c == nil {
		c = &clientConnection{transport: t, key: key, queue: newFrameQueue(), calls: map[uint64]resultHandler{}}
		c.ctx, c.cancel = context.WithCancelCause(t.ctx)
		t.connections[key] = c
		t.goroutines.Go(c.runConnection)
	}
	c.userCount.Add(1)
	return c
}

// getControlConnection returns nil if there is none.
func (t *Transport) getControlConnection(peer ids.HostID) *clientConnection {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.connections[connectionKey{peer, linksched.ClassControl}]
}

// getSocket returns nil until the dial has succeeded.
func (c *clientConnection) getSocket() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.socket
}

// OpenConnection starts the handshakes that a later call to peer in class would wait for. It never blocks.
func (t *Transport) OpenConnection(peer ids.HostID, class linksched.Class) {
	if peer == t.config.Host {
		return
	}
	if c := t.acquireConnection(connectionKey{peer, class}); c != nil {
		c.userCount.Add(-1)
	}
}

// startCall never blocks, and takes over a unit of userCount.
func (c *clientConnection) startCall(ctx context.Context, request frame, onResult resultHandler) {
	drained, err := c.enqueueCall(ctx, request, onResult)
	if drained != nil {
		go func() {
			select {
			case <-drained:
			case <-ctx.Done():
			case <-c.ctx.Done():
			}
			c.startCall(ctx, request, onResult)
		}()
		return
	}
	c.userCount.Add(-1)
	if err != nil {
		onResult(nil, err)
	}
}

// enqueueCall registers the call, unless it returns an error or the result of tryPush for a full queue.
func (c *clientConnection) enqueueCall(ctx context.Context, request frame, onResult resultHandler) (drained <-chan struct{}, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := cmp.Or(ctx.Err(), c.getError()); err != nil {
		return nil, err
	}
	c.lastCallID++
	callID := c.lastCallID
	request.kind, request.value = frameRequest, callID
	if drained := c.queue.tryPush(request); drained != nil {
		return drained, nil
	}
	stop := context.AfterFunc(ctx, func() {
		if c.takeCall(callID) == nil {
			return
		}
		if !c.queue.removeRequest(callID) {
			c.queue.tryPush(frame{kind: frameCancel, value: callID})
		}
		onResult(nil, ctx.Err())
	})
	c.calls[callID] = func(response []byte, err error) {
		stop()
		onResult(response, err)
	}
	return nil, nil
}

func (c *clientConnection) takeCall(callID uint64) resultHandler {
	c.mu.Lock()
	defer c.mu.Unlock()
	onResult := c.calls[callID]
	delete(c.calls, callID)
	return onResult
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
	c.mu.Lock()
	calls := c.calls
	c.calls = nil
	c.mu.Unlock()
	for _, onResult := range calls {
		onResult(nil, c.getError())
	}
}

// getError returns nil until the connection has failed.
func (c *clientConnection) getError() error {
	cause := context.Cause(c.ctx)
	if c.transport.ctx.Err() != nil {
		return ErrClosed
	}
	return cause
}

func (c *clientConnection) runConnection() {
	t, startTime := c.transport, time.Now()
	relay := t.selectConnectionRelay(c.key.peer)
	c.relay.Store(uint64(relay))
	secure, err := t.dialSelectedPath(c.ctx, c.key.peer, relay, frame{kind: frameHello, value: uint64(c.key.class)})
	if err != nil {
		_ = workqueue.Sleep(c.ctx, minDialDuration-time.Since(startTime))
		c.failConnection(err)
		return
	}
	c.mu.Lock()
	c.socket = secure.socket.Conn
	c.mu.Unlock()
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
		if onResult := c.takeCall(response.value); onResult != nil {
			onResult(decodeResponse(response))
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
			timeout = c.transport.scalePeerTimeout(c.key.peer, pingInterval)
		}
	}
}

func (c *clientConnection) hasPendingCalls() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.calls) > 0
}

// isIdle must be called with Transport.mu held.
func (c *clientConnection) isIdle() bool {
	return c.userCount.Load() == 0 && len(c.queue.nonEmpty) == 0 && !c.hasPendingCalls()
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
