package transport

import (
	"context"
	"math"
	"net"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
	"evac/internal/network/record"
)

const (
	// initialCreditBytes is the credit that each end has before the first frameCredit.
	initialCreditBytes = 4 << 10
	// maxUnreadBytes is how far a receiver's credit may run ahead of its reader, beyond the window.
	maxUnreadBytes = 1 << 20
	// frameOverheadBytes is what a data frame adds to its payload, which has its own record if it is large.
	frameOverheadBytes = frameHeaderSize + 2*record.OverheadBytes
	// maxUrgentFrameBytes limits the frames of the classes that are never paced, because no byte of a
	// frame is readable before its last. The scheduler's quantum limits those of the other classes.
	maxUrgentFrameBytes = 64 << 10
	// lingerTimeout is how long a closed stream waits for the peer to receive the remaining data.
	lingerTimeout = 30 * time.Second
	// interruptDelay is how long a socket write may continue after Close or the write deadline.
	interruptDelay = 100 * time.Millisecond
)

// Values of frameEnd.
const (
	endWrite  = 0
	endStream = 1 // the sender reads no more either; the receiver closes the connection
)

// Stream is a net.Conn on a connection of its own, paced by class in both directions.
//
// A sender needs egress tokens from its own scheduler and credit from the receiver, who grants it
// against ingress tokens. A goroutine always drains the socket, since credit bounds the unread
// data, so a stalled reader never blocks the opposite direction.
//
// Each Write is sent at once, so callers should buffer small writes. Read returns io.EOF only after
// the peer's Close or CloseWrite, and ErrConnectionLost after a failure.
type Stream struct {
	conn                  *secureConn
	peer                  ids.HostID
	sendFlow, receiveFlow *linksched.Flow
	budget                *receiveBudget
	ctx                   context.Context // ends when the connection does
	cancel                context.CancelFunc

	readLock, writeLock semaphore // held for a whole Read or Write
	socketLock          semaphore // held for one writeFrames
	readable, writable  workqueue.Signal
	controlChanged      workqueue.Signal // wakes writeControlFrames

	mu                          sync.Mutex
	unread                      byteQueue
	sendCredit                  int
	grantedCredit               int // granted to the peer and not yet used
	receivedBytes               int
	activePeriodIndex           uint64 // see receiveBudget.recordActivity
	isLimitedByShare            bool   // a Read may make credit due
	class                       linksched.Class
	rank                        int32
	requestFlow                 *linksched.Flow // set by PrioritizeRequests
	isPriorityUnsent            bool
	isInSocketWrite             bool
	isClosed                    bool
	readErr, writeErr           error // final; readErr follows the unread data
	readDeadline, writeDeadline deadline
}

// semaphore is a mutex that may be held while blocking.
type semaphore chan struct{}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

// newStream takes the ownership of conn.
func (t *Transport) newStream(conn *secureConn, peer ids.HostID, class linksched.Class) *Stream {
	scheduler := t.config.Scheduler
	if peer == t.config.Host {
		scheduler = linksched.New(0)
	}
	s := &Stream{
		conn: conn, peer: peer, class: class, budget: &t.receiveBudget,
		sendFlow:    scheduler.NewFlow(linksched.Egress, peer, class),
		receiveFlow: scheduler.NewFlow(linksched.Ingress, peer, class),
		readLock:    make(semaphore, 1), writeLock: make(semaphore, 1), socketLock: make(semaphore, 1),
		readable: workqueue.NewSignal(), writable: workqueue.NewSignal(), controlChanged: workqueue.NewSignal(),
		sendCredit: initialCreditBytes, grantedCredit: initialCreditBytes,
	}
	if socket, ok := conn.socket.Conn.(*systemConn); ok {
		socket.useStreamTimeouts()
	}
	s.ctx, s.cancel = context.WithCancel(t.ctx)
	context.AfterFunc(s.ctx, func() { s.terminateStream(ErrClosed) })
	t.startGoroutine(func() { s.failStream(s.readFrames()) })
	t.startGoroutine(func() { s.failStream(s.writeControlFrames()) })
	return s
}

func (s *Stream) failStream(cause error) {
	if s.ctx.Err() == nil {
		s.terminateStream(describeError(ErrConnectionLost, s.peer, cause))
	}
}

// terminateStream closes the connection. Errors that are already set remain.
func (s *Stream) terminateStream(err error) {
	s.mu.Lock()
	if s.readErr == nil {
		s.readErr = err
	}
	if s.writeErr == nil {
		s.writeErr = err
	}
	s.mu.Unlock()
	s.cancel()
	s.conn.Close()
	s.readable.Notify()
	s.writable.Notify()
}

// Close interrupts Read and Write and returns at once. The peer still receives all written data,
// unless the connection fails or the Transport closes first.
func (s *Stream) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isClosed = true
	s.readDeadline.setTime(time.Time{}, nil)
	s.writeDeadline.setTime(time.Time{}, nil)
	s.readable.Notify()
	s.controlChanged.Notify()
	s.interruptWriteLocked()
	return nil
}

// SetClass changes the class of both directions, on both hosts.
func (s *Stream) SetClass(class linksched.Class) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changePriorityLocked(min(class, linksched.ClassCount-1), s.rank)
}

// SetAccountingClass makes this host count the stream's later bytes under class. It does not
// change the priority.
func (s *Stream) SetAccountingClass(class linksched.Class) {
	s.sendFlow.SetAccountingClass(class)
	s.receiveFlow.SetAccountingClass(class)
}

// SetReceivedVM names the VM whose pages this end receives; see linksched.Scheduler.SetGrantRanks.
func (s *Stream) SetReceivedVM(vm ids.VMID) { s.receiveFlow.SetVM(vm) }

// SetSendReservation names the reservation whose bytes this end sends; see linksched.Flow.SetReservation.
func (s *Stream) SetSendReservation(reservation *linksched.Reservation) {
	s.sendFlow.SetReservation(reservation)
}

// SetRank changes the rank of both directions, on both hosts. Among the streams of one class that
// one host sends, a lower rank has strict priority. The initial rank is zero.
func (s *Stream) SetRank(rank int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changePriorityLocked(s.class, int32(min(max(rank, math.MinInt32), math.MaxInt32)))
}

// PrioritizeRequests puts one direction before every rank of its class, on this host only. That direction must carry
// only the requests for the data of the other, which would otherwise idle behind a transfer in the opposite direction.
func (s *Stream) PrioritizeRequests(direction linksched.Direction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.requestFlow = s.sendFlow; direction == linksched.Ingress {
		s.requestFlow = s.receiveFlow
	}
	s.applyPriorityLocked(s.class, s.rank)
}

func (s *Stream) changePriorityLocked(class linksched.Class, rank int32) {
	if class != s.class || rank != s.rank {
		s.isPriorityUnsent = true
		s.applyPriorityLocked(class, rank)
	}
}

func (s *Stream) applyPriorityLocked(class linksched.Class, rank int32) {
	s.class, s.rank = class, rank
	for _, flow := range [...]*linksched.Flow{s.sendFlow, s.receiveFlow} {
		if flow == s.requestFlow {
			flow.SetPriority(class, math.MinInt32)
		} else {
			flow.SetPriority(class, int(rank))
		}
	}
	s.controlChanged.Notify()
}

// LocalAddr implements net.Conn.
func (s *Stream) LocalAddr() net.Addr { return s.conn.socket.LocalAddr() }

// RemoteAddr implements net.Conn.
func (s *Stream) RemoteAddr() net.Addr { return s.conn.socket.RemoteAddr() }

// SetDeadline implements net.Conn.
func (s *Stream) SetDeadline(expiration time.Time) error {
	_ = s.SetReadDeadline(expiration) // never fails
	return s.SetWriteDeadline(expiration)
}

// SetReadDeadline implements net.Conn.
func (s *Stream) SetReadDeadline(expiration time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readDeadline.setTime(expiration, s.readable.Notify)
	return nil
}

// SetWriteDeadline implements net.Conn. A Write that times out while it waits for the scheduler or
// for credit leaves the stream usable. One that times out on a full socket terminates it.
func (s *Stream) SetWriteDeadline(expiration time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeDeadline.setTime(expiration, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.interruptWriteLocked()
	})
	return nil
}

type deadline struct {
	expiration time.Time // zero if there is none
	timer      *time.Timer
}

func (d *deadline) setTime(expiration time.Time, onExpiration func()) {
	d.expiration = expiration
	switch {
	case expiration.IsZero() && d.timer != nil:
		d.timer.Stop()
	case expiration.IsZero():
	case d.timer == nil:
		d.timer = time.AfterFunc(time.Until(expiration), onExpiration)
	default:
		d.timer.Reset(time.Until(expiration))
	}
}

func (d *deadline) hasExpired() bool { return !d.expiration.IsZero() && time.Until(d.expiration) <= 0 }
