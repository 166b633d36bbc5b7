package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"evac/internal/network/linksched"
)

// Write returns when all of data is in the socket.
func (s *Stream) Write(data []byte) (writtenBytes int, err error) {
	s.writeLock.acquire()
	defer s.writeLock.release()
	for writtenBytes < len(data) {
		credit, err := s.waitForCredit()
		if err != nil {
			return writtenBytes, err
		}
		length := min(len(data)-writtenBytes, credit, s.sendFlow.GetLimits().QuantumBytes-frameOverheadBytes)
		wireBytes := linksched.EstimateWireBytes(frameHeaderSize + length)
		if err := s.waitForTokens(wireBytes); err != nil {
			return writtenBytes, err
		}
		if err := s.writeDataFrame(frame{kind: frameData, payload: data[writtenBytes:][:length]}); err != nil {
			return writtenBytes, err
		}
		s.sendFlow.RecordTransfer(wireBytes, wireBytes)
		writtenBytes += length
	}
	return writtenBytes, nil
}

// CloseWrite makes the peer read io.EOF after the written data. Reading remains possible.
func (s *Stream) CloseWrite() error {
	s.writeLock.acquire()
	defer s.writeLock.release()
	if err := s.writeDataFrame(frame{kind: frameEnd, value: endWrite}); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeErr = io.ErrClosedPipe
	return nil
}

func (s *Stream) getWriteErrorLocked() error {
	switch {
	case s.isClosed:
		return net.ErrClosed
	case s.writeDeadline.hasExpired():
		return os.ErrDeadlineExceeded
	}
	return s.writeErr
}

// getWriteState returns the credit that the next frame may use.
func (s *Stream) getWriteState() (credit int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.class.IsPaced() {
		return min(s.sendCredit, maxUrgentFrameBytes), s.getWriteErrorLocked()
	}
	return s.sendCredit, s.getWriteErrorLocked()
}

func (s *Stream) waitForCredit() (int, error) {
	for {
		if credit, err := s.getWriteState(); credit > 0 || err != nil {
			return credit, err
		}
		<-s.writable
	}
}

func (s *Stream) waitForTokens(wireBytes int) error {
	granted := s.sendFlow.RequestBytes(wireBytes)
	for {
		select {
		case <-granted:
			return nil
		case <-s.writable:
			if _, err := s.getWriteState(); err != nil {
				s.sendFlow.CancelRequest()
				return err
			}
		}
	}
}

// writeDataFrame writes a frame on behalf of the holder of writeLock.
func (s *Stream) writeDataFrame(f frame) error {
	s.mu.Lock()
	if err := s.getWriteErrorLocked(); err != nil {
		s.mu.Unlock()
		return err
	}
	s.sendCredit -= len(f.payload)
	s.isInSocketWrite = true
	s.mu.Unlock()

	s.socketLock.acquire()
	err := s.conn.writeFrames(f)
	s.socketLock.release()
	if err != nil {
		s.failStream(err)
		s.terminateStream(ErrClosed) // sets writeErr if the Transport closed
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.isInSocketWrite = false
	if err != nil {
		return s.getWriteErrorLocked()
	}
	return nil
}

// interruptWriteLocked wakes Write. A socket write cannot be resumed in the middle of a record,
// so one that stays blocked terminates the stream.
func (s *Stream) interruptWriteLocked() {
	s.writable.Notify()
	if !s.isInSocketWrite {
		return
	}
	time.AfterFunc(interruptDelay, func() {
		s.mu.Lock()
		isBlocked := s.isInSocketWrite && s.getWriteErrorLocked() != nil
		s.mu.Unlock()
		if isBlocked {
			s.failStream(errors.New("a blocked write was interrupted"))
		}
	})
}

// writeControlFrames sends credit, priority changes and the end of the stream, until it fails.
func (s *Stream) writeControlFrames() error {
	defer s.receiveFlow.CancelRequest()
	var granted <-chan struct{} // non-nil while a request for requestedCredit is pending
	var requestedCredit int
	for {
		s.mu.Lock()
		isClosed, isPriorityUnsent := s.isClosed, s.isPriorityUnsent
		priority := uint64(s.class)<<32 | uint64(uint32(s.rank))
		s.isPriorityUnsent = false
		if granted == nil && !isClosed {
			if requestedCredit = s.getDueCreditLocked(); requestedCredit > 0 {
				granted = s.receiveFlow.RequestBytes(getCreditCost(requestedCredit))
			}
		}
		s.mu.Unlock()

		var err error
		switch {
		case isClosed:
			s.receiveFlow.CancelRequest()
			return s.finishStream()
		case isPriorityUnsent:
			err = s.writeControlFrame(frame{kind: framePriority, value: priority})
		default:
			select {
			case <-granted:
				granted = nil
				s.mu.Lock()
				s.grantedCredit += requestedCredit
				s.mu.Unlock()
				err = s.writeControlFrame(frame{kind: frameCredit, value: uint64(requestedCredit)})
			case <-s.controlChanged:
			case <-s.ctx.Done():
				err = s.ctx.Err()
			}
		}
		if err != nil {
			return err
		}
	}
}

// getCreditCost returns the wire bytes of credit if the sender uses it for full segments. The
// additional headers of short frames are deducted when they arrive.
func getCreditCost(credit int) int {
	const referenceBytes = 1 << 20
	return credit * linksched.EstimateWireBytes(referenceBytes) / referenceBytes
}

// getDueCreditLocked returns the credit to grant next, or zero.
func (s *Stream) getDueCreditLocked() int {
	if s.readErr != nil {
		return 0
	}
	limits := s.receiveFlow.GetLimits()
	window, step := limits.WindowBytes, limits.WindowBytes/4
	if limits.IsPaced {
		// The window grows with use, so that an unused direction takes no ingress tokens.
		if !limits.IsCritical || s.requestFlow == s.receiveFlow {
			window = min(window, initialCreditBytes+s.receivedBytes)
		}
		step = min(limits.QuantumBytes-frameOverheadBytes, window/2)
	}
	share := s.budget.getShare(limits.WindowBytes)
	step = min(step, share/2)
	s.isLimitedByShare = s.grantedCredit+step+s.unread.length > share
	if s.isLimitedByShare || s.grantedCredit+step+max(s.unread.length-maxUnreadBytes, 0) > window {
		return 0
	}
	return step
}

func (s *Stream) writeControlFrame(f frame) error {
	s.socketLock.acquire()
	defer s.socketLock.release()
	s.sendFlow.RecordTransfer(linksched.EstimateWireBytes(frameHeaderSize), 0)
	return s.conn.writeFrames(f)
}

// finishStream leaves it to the peer to close the connection. Closing a socket that still receives
// credit would reset the connection and discard the data in flight.
func (s *Stream) finishStream() error {
	ctx, cancel := context.WithTimeout(s.ctx, lingerTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { s.terminateStream(net.ErrClosed) })
	s.writeLock.acquire()
	err := s.writeControlFrame(frame{kind: frameEnd, value: endStream})
	s.writeLock.release()
	if err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}
