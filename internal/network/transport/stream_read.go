package transport

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"

	"evac/internal/network/linksched"
	"evac/internal/network/record"
)

// Read returns the received data before it returns the error that ended the stream.
func (s *Stream) Read(buffer []byte) (int, error) {
	s.readLock.acquire()
	defer s.readLock.release()
	for {
		if length, err := s.readUnread(buffer); length > 0 || err != nil || len(buffer) == 0 {
			return length, err
		}
		<-s.readable
	}
}

func (s *Stream) readUnread(buffer []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.isClosed:
		return 0, net.ErrClosed
	case s.readDeadline.hasExpired():
		return 0, os.ErrDeadlineExceeded
	case s.unread.length == 0:
		return 0, s.readErr
	}
	wasLimited := s.unread.length > maxUnreadBytes || s.isLimitedByShare
	length := s.unread.consumeBytes(buffer)
	if wasLimited && s.getDueCreditLocked() > 0 {
		s.controlChanged.Notify()
	}
	return length, nil
}

// readFrames runs until the connection fails or the peer closes the stream.
func (s *Stream) readFrames() error {
	for {
		f, length, err := s.conn.readHeader()
		if err != nil {
			return err
		}
		s.receiveFlow.RecordTransfer(linksched.EstimateWireBytes(frameHeaderSize+length), getCreditCost(length))
		switch {
		case f.kind == frameData:
			err = s.receiveData(length)
		case length > 0:
			err = fmt.Errorf("frame of kind %d has a payload of %d bytes", f.kind, length)
		default:
			err = s.handleControlFrame(f)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Stream) receiveData(length int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if length > s.grantedCredit || s.readErr != nil {
		return fmt.Errorf("data frame of %d bytes exceeds the credit of %d bytes or follows the end of the stream", length, s.grantedCredit)
	}
	if length >= minBulkFrameBytes {
		s.budget.recordActivity(&s.activePeriodIndex)
	}
	for length > 0 {
		space := s.unread.getSpace(min(length, record.MaxPlaintextBytes))
		s.mu.Unlock()
		_, err := io.ReadFull(s.conn.source, space)
		s.mu.Lock()
		if err != nil {
			return err
		}
		s.unread.commitBytes(len(space))
		s.grantedCredit -= len(space)
		s.receivedBytes += len(space)
		length -= len(space)
		s.readable.Notify()
	}
	if s.getDueCreditLocked() > 0 {
		s.controlChanged.Notify()
	}
	return nil
}

func (s *Stream) handleControlFrame(f frame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch f.kind {
	case frameCredit:
		if f.value > uint64(math.MaxInt32-s.sendCredit) {
			return fmt.Errorf("credit %d + %d exceeds %d bytes", s.sendCredit, f.value, math.MaxInt32)
		}
		if s.sendCredit == 0 {
			s.writable.Notify()
		}
		s.sendCredit += int(f.value)
	case framePriority:
		class, err := parseClass(f.value >> 32)
		if err != nil {
			return err
		}
		s.applyPriorityLocked(class, int32(uint32(f.value)))
	case frameEnd:
		if s.readErr == nil {
			s.readErr = io.EOF
		}
		s.readable.Notify()
		if f.value == endStream {
			return errors.New("the peer closed the stream")
		}
	default:
		return fmt.Errorf("frame kind %d is invalid on a stream", f.kind)
	}
	return nil
}
