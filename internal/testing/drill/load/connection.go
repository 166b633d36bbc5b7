package load

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/testing/drill/history"
)

// A connection accepts no further load beyond either limit.
const (
	maxPendingCalls = 4096
	maxUnsentBytes  = 1 << 20
)

var errConnectionUnavailable = errors.New("no connection is open, or its backlog is full")

// completion receives the reply to a command, or the error that ended its connection. It runs on
// the connection's reader, so it must not block or retain answer.data.
type completion func(answer reply, sent, ended history.Time, err error)

// pendingCall is a command without a reply. It is recorded as request unless complete is set.
type pendingCall struct {
	request  history.Request
	payload  []byte
	complete completion
}

// connection is a pipelined client connection. Sending never blocks.
type connection struct {
	session *session
	socket  *net.TCPConn
	raw     syscall.RawConn
	// retired is closed when the connection stops accepting commands.
	retired chan struct{}
	// onRetire is called once, after retired is closed, without any lock held.
	onRetire func()

	mu     sync.Mutex
	record history.Connection // End is set once the socket is closed
	// pending is in the order of the bytes written.
	pending  []pendingCall
	unsent   []byte
	flushing bool
	retiring bool
	// sequenceCount and counterCount count the VM.SEQ and INCR commands sent.
	sequenceCount, counterCount uint64
}

// sendRequest sends a VM.SEQ command. It returns false if the connection cannot take it.
func (c *connection) sendRequest(kind history.RequestKind, scheduled history.Time, payload []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isAvailableLocked() {
		return false
	}
	c.appendRequestLocked(kind, scheduled, payload)
	c.flushLocked()
	return true
}

// sendCheck tests the connection with a VM.SEQ command.
func (c *connection) sendCheck() {
	c.sendRequest(history.KindCheck, history.Now(), c.session.getCheckPayload())
}

// sendCounterIncrement sends an INCR of a key that belongs to this connection.
func (c *connection) sendCounterIncrement() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isAvailableLocked() {
		return
	}
	c.counterCount++
	now := history.Now()
	c.pending = append(c.pending, pendingCall{request: history.Request{
		Connection: c.record.ID, Kind: history.KindCounter, Scheduled: now, Sent: now, Expected: c.counterCount,
	}})
	c.unsent = appendCommand(c.unsent, []byte("INCR"), fmt.Appendf(nil, "drill:%d", c.record.ID))
	c.flushLocked()
}

// sendCommand sends any command. If withCheck is set, a VM.SEQ command follows, whose reply bounds
// the epoch under which the command ran. complete is called unless sendCommand returns false.
func (c *connection) sendCommand(arguments [][]byte, withCheck bool, complete completion) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isAvailableLocked() {
		return false
	}
	now := history.Now()
	c.pending = append(c.pending, pendingCall{request: history.Request{Sent: now}, complete: complete})
	c.unsent = appendCommand(c.unsent, arguments...)
	if withCheck {
		c.appendRequestLocked(history.KindCheck, now, c.session.getCheckPayload())
	}
	c.flushLocked()
	return true
}

// retireConnection sends a last request, and closes the connection after its reply.
func (c *connection) retireConnection() {
	c.mu.Lock()
	first := c.markRetiringLocked()
	if first {
		c.appendRequestLocked(history.KindCheck, history.Now(), c.session.getCheckPayload())
		c.flushLocked()
	}
	c.mu.Unlock()
	if first {
		c.onRetire()
	}
}

func (c *connection) markRetiringLocked() (first bool) {
	if c.retiring {
		return false
	}
	c.retiring = true
	close(c.retired)
	return true
}

func (c *connection) isAvailableLocked() bool {
	return !c.retiring && len(c.pending) < maxPendingCalls && len(c.unsent) < maxUnsentBytes
}

func (c *connection) appendRequestLocked(kind history.RequestKind, scheduled history.Time, payload []byte) {
	c.sequenceCount++
	c.pending = append(c.pending, pendingCall{payload: payload, request: history.Request{
		Connection: c.record.ID, Kind: kind, Scheduled: scheduled, Sent: history.Now(), Expected: c.sequenceCount,
	}})
	c.unsent = appendCommand(c.unsent, []byte("VM.SEQ"), payload)
}

// flushLocked writes what the socket buffer takes and leaves the rest to a goroutine. Write errors
// are ignored, because the reader sees the end of the connection too.
func (c *connection) flushLocked() {
	if c.flushing {
		return
	}
	var writtenBytes int
	_ = c.raw.Write(func(descriptor uintptr) bool {
		writtenBytes, _ = unix.SendmsgN(int(descriptor), c.unsent, nil, nil, unix.MSG_NOSIGNAL)
		return true
	})
	c.unsent = c.unsent[:copy(c.unsent, c.unsent[max(writtenBytes, 0):])]
	if len(c.unsent) > 0 {
		c.flushing = true
		go c.writeUnsent()
	}
}

func (c *connection) writeUnsent() {
	for {
		c.mu.Lock()
		data := c.unsent
		c.unsent, c.flushing = nil, len(data) > 0
		c.mu.Unlock()
		if len(data) == 0 {
			return
		}
		if _, err := c.socket.Write(data); err != nil {
			return
		}
	}
}

// getState returns the guest's boot ID, the number of pending calls and the oldest one's send time.
func (c *connection) getState() (bootID history.BootID, pendingCount int, oldestSend history.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.pending) > 0 {
		oldestSend = c.pending[0].request.Sent
	}
	return c.record.BootID, len(c.pending), oldestSend
}

// getWindowProbeInterval returns zero unless data waits for the guest's window. Linux multiplies its
// current timeout by the backoff, so one slow reply can make the interval longer than the whole wait so far.
func (c *connection) getWindowProbeInterval() (interval time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Unacked == 0 && info.Notsent_bytes > 0 {
			interval = time.Duration(info.Rto) * time.Microsecond << info.Backoff
		}
	})
	return interval
}

// readReplies matches replies to calls until the connection ends, and then records it.
func (c *connection) readReplies() {
	reader := newReplyReader(c.socket)
	for {
		answer, err := reader.readReply()
		switch {
		case errors.Is(err, errMalformedReply):
			c.endConnection(history.EndGarbled, err)
			return
		case errors.Is(err, net.ErrClosed):
			c.endConnection(history.EndUnresponsive, errors.New("no reply until the end of the drill"))
			return
		case err != nil:
			c.endConnection(history.EndBroken, err)
			return
		}
		if !c.handleReply(answer, history.Now()) {
			return
		}
	}
}

// handleReply returns false if it ended the connection.
func (c *connection) handleReply(answer reply, now history.Time) bool {
	c.mu.Lock()
	if len(c.pending) == 0 {
		c.mu.Unlock()
		c.endConnection(history.EndGarbled, fmt.Errorf("reply %s answers no request", answer))
		return false
	}
	call := c.pending[0]
	if len(c.pending) == 1 {
		c.pending = c.pending[:0] // The common case reuses the array.
	} else {
		c.pending = c.pending[1:]
	}
	if call.complete == nil {
		call.finishRequest(answer, now)
	}
	if c.record.BootID == 0 {
		c.record.BootID = call.request.BootID
	}
	c.record.LastReply = now
	isLastReply := c.retiring && len(c.pending) == 0
	c.mu.Unlock()

	if call.complete != nil {
		call.complete(answer, call.request.Sent, now, nil)
	} else {
		c.session.recordRequest(call.request)
	}
	if isLastReply {
		c.endConnection(history.EndClosed, nil)
	}
	return !isLastReply
}

func (p *pendingCall) finishRequest(answer reply, now history.Time) {
	p.request.Ended = now
	var valid bool
	if p.request.Kind == history.KindCounter {
		var err error
		p.request.Actual, err = strconv.ParseUint(string(answer.data), 10, 64)
		valid = answer.kind == ':' && err == nil
	} else {
		valid = parseSequenceReply(answer, p.payload, &p.request)
	}
	if !valid {
		p.request.Outcome = history.OutcomeWrongReply
	}
}

// endConnection runs once, on the reader.
func (c *connection) endConnection(end string, cause error) {
	now := history.Now()
	_ = c.socket.Close() // The session may have closed it.
	c.mu.Lock()
	first := c.markRetiringLocked()
	c.record.Ended, c.record.End = now, end
	if cause != nil {
		c.record.Error = cause.Error()
	}
	record, pending := c.record, c.pending
	c.pending = nil
	c.mu.Unlock()

	for _, call := range pending {
		if call.complete != nil {
			call.complete(reply{}, call.request.Sent, now, cause)
			continue
		}
		call.request.Ended, call.request.Outcome = now, history.OutcomeUnanswered
		c.session.recordRequest(call.request)
	}
	if first {
		c.onRetire()
	}
	c.session.removeConnection(c, record)
}
