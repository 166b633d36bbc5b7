package simnet

import (
	"bytes"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// maxBufferedBytes is the amount of unread data at which Write blocks.
const maxBufferedBytes = 4 << 20

const limitedSegmentBytes = 536

// connection is one end of a simulated TCP connection. Network.mu guards its fields.
type connection struct {
	noDeadlines
	endpoint *endpoint
	peer     *connection
	changed  *sync.Cond
	// isLimited splits each write into segments of limitedSegmentBytes.
	isLimited bool

	outbound      []segment // written and not delivered, in order
	inbound       [][]byte  // delivered and not read
	bufferedBytes int       // written here and not read by the peer
	receivedFIN   bool
	closed        bool
	err           error // timeout or reset

	scaleTimeout func(time.Duration) time.Duration
	// ackTime is when the queues let the latest acknowledgment arrive.
	ackTime      time.Time
	failureTime  time.Time // non-zero while a direction is blocked
	failureTimer *time.Timer
}

// segment is a FIN if data is nil.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

func newConnectionLocked(e, peer *endpoint) *connection {
	c := &connection{endpoint: e, changed: sync.NewCond(&e.network.mu), scaleTimeout: func(timeout time.Duration) time.Duration { return timeout }}
	e.network.connections[c], e.connections[c], peer.connections[c] = struct{}{}, struct{}{}, struct{}{}
	return c
}

func (c *connection) unregisterLocked() {
	delete(c.endpoint.network.connections, c)
	delete(c.endpoint.connections, c)
	delete(c.peer.endpoint.connections, c)
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; c.closed || len(c.inbound) == 0; c.changed.Wait() {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case c.receivedFIN:
			return 0, io.EOF
		case c.err != nil:
			return 0, c.err
		}
	}
	length := copy(buffer, c.inbound[0])
	if c.inbound[0] = c.inbound[0][length:]; len(c.inbound[0]) == 0 {
		c.inbound[0], c.inbound = nil, c.inbound[1:]
	}
	if c.peer.bufferedBytes >= maxBufferedBytes {
		c.peer.changed.Broadcast()
	}
	c.peer.bufferedBytes -= length
	return length, nil
}

func (c *connection) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.changed.Wait() {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case c.err != nil:
			return 0, c.err
		case c.receivedFIN:
			return 0, syscall.EPIPE
		case len(data) == 0:
			return 0, nil
		case c.bufferedBytes < maxBufferedBytes:
			c.sendSegmentLocked(data)
			return len(data), nil
		}
	}
}

func (c *connection) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if !c.closed {
		c.closed, c.inbound = true, nil
		c.changed.Broadcast()
		c.sendSegmentLocked(nil)
	}
	return nil
}

func (c *connection) sendSegmentLocked(data []byte) {
	n := c.endpoint.network
	queueDelay, roundTrip := n.enqueueSegmentLocked(c.endpoint.host, c.peer.endpoint.host)
	c.awaitAcknowledgmentLocked(roundTrip)
	latency := n.drawSegmentDelayLocked(c.endpoint.host, c.peer.endpoint.host, queueDelay)
	c.outbound = append(c.outbound, segment{data, time.Now().Add(latency)})
	c.bufferedBytes += len(data)
	n.scheduleAction(latency, c.updateLocked)
}

// awaitAcknowledgmentLocked fails c if the queues leave it without any acknowledgment for its timeout.
func (c *connection) awaitAcknowledgmentLocked(roundTrip time.Duration) {
	silence := roundTrip - max(time.Until(c.ackTime), 0)
	if silence <= 0 {
		return
	}
	c.ackTime = time.Now().Add(roundTrip)
	if silence > unacknowledgedTimeout {
		c.endpoint.network.scheduleAction(roundTrip-silence+unacknowledgedTimeout, func() {
			if silence > c.scaleTimeout(unacknowledgedTimeout) && c.err == nil {
				c.failLocked(syscall.ETIMEDOUT)
				c.peer.updateLocked()
			}
		})
	}
}

// updateLocked delivers the segments that are due and maintains the failure timer.
func (c *connection) updateLocked() {
	n, now := c.endpoint.network, time.Now()
	if _, isOpen := n.connections[c]; !isOpen {
		return
	}
	if !n.canExchangeLocked(c.endpoint, c.peer.endpoint) || c.isBlockedBySizeLocked() {
		timeout := keepAliveTimeout
		if len(c.outbound) > 0 {
			timeout = c.scaleTimeout(unacknowledgedTimeout)
		}
		if c.failureTime.IsZero() || now.Add(timeout).Before(c.failureTime) {
			c.stopFailureTimerLocked()
			c.failureTime, c.failureTimer = now.Add(timeout), n.scheduleAction(timeout, c.updateLocked)
		} else if !now.Before(c.failureTime) {
			c.failLocked(syscall.ETIMEDOUT)
		}
	} else if c.stopFailureTimerLocked(); c.peer.err != nil {
		c.failLocked(syscall.ECONNRESET)
	}
	for len(c.outbound) > 0 && !now.Before(c.outbound[0].arrivalTime) && n.canDeliverSegmentLocked(c.endpoint, c.peer.endpoint) && !c.isBlockedBySizeLocked() {
		data := c.outbound[0].data
		c.outbound[0], c.outbound = segment{}, c.outbound[1:]
		if data == nil {
			c.peer.receivedFIN = c.peer.err == nil
			c.unregisterLocked()
		} else if !c.peer.closed && c.peer.err == nil {
			c.peer.inbound = append(c.peer.inbound, data)
		}
		c.peer.changed.Broadcast()
	}
}

func (c *connection) isBlockedBySizeLocked() bool {
	if len(c.outbound) == 0 {
		return false
	}
	sizeBytes := len(c.outbound[0].data)
	if c.isLimited {
		sizeBytes = min(sizeBytes, limitedSegmentBytes)
	}
	return c.endpoint.network.exceedsSizeLimitLocked(c.endpoint.host, c.peer.endpoint.host, sizeBytes)
}

func (c *connection) stopFailureTimerLocked() {
	if c.failureTimer != nil {
		c.failureTimer.Stop()
	}
	c.failureTime, c.failureTimer = time.Time{}, nil
}

func (c *connection) failLocked(err error) {
	c.err, c.outbound = err, nil
	c.unregisterLocked()
	c.changed.Broadcast()
}

func (c *connection) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.endpoint.address) }
func (c *connection) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer.endpoint.address) }

// GetAckAge implements transport.AckReporter. A connection that can deliver counts as just acknowledged.
func (c *connection) GetAckAge() (time.Duration, bool) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return 0, c.err == nil && !c.receivedFIN && c.endpoint.network.canExchangeLocked(c.endpoint, c.peer.endpoint)
}

// SetTimeoutScale implements transport.TimeoutScaler.
func (c *connection) SetTimeoutScale(scaleTimeout func(time.Duration) time.Duration) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.scaleTimeout = scaleTimeout
}
