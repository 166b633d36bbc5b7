package migration

import (
	"context"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/memory"
)

// writeControl sends the ending hint, the handoff and the replies to faults.
func (s *Sender) writeControl(ctx context.Context, session *sendSession) error {
	control := session.flows[controlIndex]
	encoder := frameEncoder{options: s.engine.options}
	timer := time.NewTimer(0)
	defer timer.Stop()
	isEndingWritten := false
	for {
		linkRate := s.engine.getLinkRate()
		s.mu.Lock()
		handoff, isHandoffWritten, isEnding := s.handoff, session.isHandoffWritten, s.isEnding
		var fault memory.Fault
		var delay time.Duration
		var hasFault bool
		if isHandoffWritten {
			fault, delay, hasFault = session.faults.takeFault(time.Now(), linkRate)
		}
		s.mu.Unlock()
		var err error
		switch {
		case hasFault:
			err = s.writeFaultReply(ctx, control, &encoder, fault.Page, linkRate)
		case handoff != nil && !isHandoffWritten:
			err = s.writeHandoff(session, handoff)
		case isEnding && !isEndingWritten:
			isEndingWritten, err = true, writeMessage(control.stream, messageEnding, nil)
		default:
			if delay > 0 {
				timer.Reset(delay)
			}
			select {
			case <-control.wake:
			case <-timer.C:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err != nil {
			return err
		}
	}
}

func (s *Sender) writeHandoff(session *sendSession, handoff *pendingHandoff) error {
	if err := writeMessage(session.flows[controlIndex].stream, messageHandoff, handoff.payload); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	session.isHandoffWritten = true
	s.wakeSessionLocked()
	workqueue.Notify(s.changed)
	return nil
}

func (s *Sender) writeFaultReply(ctx context.Context, control *sendFlow, encoder *frameEncoder, page uint32, linkRate int64) error {
	message, err := s.encodeFrame(ctx, encoder, &sentFrame{pages: []uint32{page}, isFinal: true}, urgentReaderThread, linkRate)
	if err != nil {
		return err
	}
	if _, err := control.stream.Write(message); err != nil {
		return err
	}
	encoder.releaseBuffers()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progress.SentBytes += int64(len(message))
	s.progress.FaultCount++
	s.progress.LastProgress = time.Now()
	return nil
}
