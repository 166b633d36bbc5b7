package migration

import (
	"context"
	"math"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/memory"
)

// These thread identifiers label the faults that a sender raises on a region with missing pages.
const (
	bulkReaderThread = math.MaxUint32 - iota
	urgentReaderThread
)

// maxSelectionsPerFrame bounds the time for which claimFrame holds the sender's mutex.
const maxSelectionsPerFrame = 8

// writeFlow sends frames from the queue of flow until ctx ends or a write fails.
func (s *Sender) writeFlow(ctx context.Context, session *sendSession, flow *sendFlow, sendsHistory bool) error {
	if sendsHistory && s.isHistoryUseful() {
		if err := writeMessage(flow.stream, messageHistory, s.region.ExportHistory()); err != nil {
			return err
		}
	}
	encoder := frameEncoder{options: s.engine.options}
	buffer := make([]uint32, 0, session.tuning.framePages)
	thread, flowCount := uint32(urgentReaderThread), session.tuning.urgentFlowCount
	if flow.isBulk {
		thread, flowCount = bulkReaderThread, session.tuning.bulkFlowCount
	}
	for {
		pages, isFinal, hasWork := s.claimFrame(session, flow, buffer)
		if len(pages) == 0 {
			if hasWork {
				continue
			}
			select {
			case <-flow.wake:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := s.readPages(ctx, &encoder, pages, thread); err != nil {
			return err
		}
		message := encoder.encodeMessage(pages, isFinal, max(1, s.engine.getLinkRate()/int64(flowCount)))
		if _, err := flow.stream.Write(message); err != nil {
			return err
		}
		encoder.releaseBuffers()
		s.mu.Lock()
		s.progress.SentBytes += int64(len(message))
		if !flow.isBulk {
			session.urgentWriterCount--
			if s.handoff != nil && session.urgentWriterCount+s.pages.urgent.pages.GetCount() == 0 {
				workqueue.Notify(s.changed)
			}
		}
		s.mu.Unlock()
	}
}

func (s *Sender) isHistoryUseful() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handoff == nil && !s.engine.options.DisableHistoryTransfer
}

// readPages fills the encoder. Any error but the end of the session is permanent.
func (s *Sender) readPages(ctx context.Context, encoder *frameEncoder, pages []uint32, thread uint32) error {
	err := s.region.ReadPages(ctx, pages, encoder.prepareContents(len(pages)), thread)
	if err != nil && ctx.Err() == nil {
		s.cancel(err)
	}
	return err
}

// claimFrame moves the next pages of flow from its queue to inFlight. It does a bounded amount of
// work, so it can return no pages with hasWork set.
func (s *Sender) claimFrame(session *sendSession, flow *sendFlow, buffer []uint32) (pages []uint32, isFinal, hasWork bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isFinal = s.handoff != nil
	queue := &s.pages.urgent
	if flow.isBulk {
		queue = &s.pages.bulk
		// The required pages have the link and the target's CPUs to themselves.
		isHeld := isFinal && (s.isHeld || s.pages.urgent.pages.GetCount()+session.urgentFrameCount > 0 || !session.isHandoffWritten)
		if isHeld || !session.tuning.hasWindowSpace(len(flow.unacknowledged), s.pages.inFlight.GetCount(), int(s.engine.inFlightPageCount.Load())) {
			return nil, isFinal, false
		}
	}
	switch {
	case flow.isBulk && s.updateReclaimingLocked():
		pages = s.reclaimPagesLocked(buffer)
	case isFinal || s.isPrecopying:
		pages = buffer
		for attempt := 0; attempt < maxSelectionsPerFrame && len(pages) < cap(pages) && queue.pages.GetCount() > 0; attempt++ {
			pages, hasWork = queue.takePages(s.region, pages), true
		}
	}
	if len(pages) == 0 {
		return nil, isFinal, hasWork
	}
	frame := sentFrame{pageCount: len(pages)}
	for index, page := range pages {
		frame.pages[index] = page
		s.pages.inFlight.Add(page)
		s.pages.sent.Add(page)
	}
	flow.unacknowledged = append(flow.unacknowledged, frame)
	s.engine.inFlightPageCount.Add(int64(len(pages)))
	if !flow.isBulk {
		session.urgentWriterCount++
		session.urgentFrameCount++
	} else if !isFinal && queue.pages.GetCount() == 0 {
		workqueue.Notify(s.changed)
	}
	return pages, isFinal, true
}

func (s *Sender) acknowledgeFrameLocked(session *sendSession, flow *sendFlow) {
	frame := &flow.unacknowledged[0]
	for _, page := range frame.pages[:frame.pageCount] {
		s.pages.inFlight.Remove(page)
	}
	s.acknowledgedCount += frame.pageCount
	s.engine.inFlightPageCount.Add(-int64(frame.pageCount))
	flow.unacknowledged = slices.Delete(flow.unacknowledged, 0, 1)
	s.progress.LastProgress = time.Now()
	if flow.isBulk {
		workqueue.Notify(flow.wake)
	} else if session.urgentFrameCount--; session.urgentFrameCount == 0 && s.handoff != nil {
		s.wakeSessionLocked()
	}
	if s.pages.countQueued() == 0 && s.pages.inFlight.GetCount() == 0 {
		workqueue.Notify(s.changed)
	}
}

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
	pages := []uint32{page}
	if err := s.readPages(ctx, encoder, pages, urgentReaderThread); err != nil {
		return err
	}
	message := encoder.encodeMessage(pages, true, linkRate)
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
