package migration

import (
	"bufio"
	"context"
	"math"
	"slices"
	"time"

	"evac/internal/base/runtimetune"
	"evac/internal/base/workqueue"
	"evac/internal/memory"
	"evac/internal/memory/bulkbudget"
	"evac/internal/memory/pagedelta"
	"evac/internal/vm/driver"
)

// These thread identifiers label the faults that a sender raises on a region with missing pages.
const (
	bulkReaderThread = math.MaxUint32 - iota
	urgentReaderThread
)

const (
	maxBatchFrames = 16
	// writeBufferBytes joins queries and frames of patches, which are short, into fewer records.
	writeBufferBytes = 8 << 10
	// The link scheduler paces neither signatures nor hashes, so each gets this fraction of a flow's window.
	unpacedWindowDivisor = 8
)

func (t tuning) getUnpacedWindowBytes() int {
	return t.windowFrames * t.framePages * memory.PageSize / unpacedWindowDivisor
}

type frameKind uint8

const (
	frameWhole frameKind = iota
	// framePatched is queried first, and has a patch for each page that it shortens.
	framePatched
	// frameVerified is a messageHashes. It has a span instead of pages.
	frameVerified
)

// sentFrame is a frame from its claim until its acknowledgement.
type sentFrame struct {
	pages   []uint32
	span    memory.Span
	kind    frameKind
	isFinal bool
	// chargedPageCount is the expected size in pages before compression, which the windows limit.
	chargedPageCount int
	// Bit i of patchable is set if pages[i] may travel as a patch.
	patchable  uint64
	signatures pooledBuffer
	// These are known after the encoding. savedBytes is the size of the patched pages minus that of their patches.
	sentBytes, savedBytes int
}

// flowBatch is the work of a flow between two acquisitions of the sender's mutex.
type flowBatch struct{ queries, frames []*sentFrame }

// writeFlow sends frames from the queue of flow until ctx ends or a write fails.
func (s *Sender) writeFlow(ctx context.Context, session *sendSession, flow *sendFlow, sendsHistory bool) (err error) {
	if sendsHistory && s.isHistoryUseful() {
		err = writeMessage(flow.stream, messageHistory, s.region.ExportHistory())
	}
	flow.encoder = frameEncoder{options: s.engine.options, codec: pagedelta.Codec{Seed: s.id}}
	flow.writer = bufio.NewWriterSize(flow.stream, writeBufferBytes)
	var batch flowBatch
	if err == nil && flow.isYielding {
		err = runtimetune.RunOnBatchThread(driver.GuestNiceOffset, func() error { return s.writeBatches(ctx, session, flow, &batch) })
		flow.isYielding = false
	}
	if err != nil {
		return err
	}
	return s.writeBatches(ctx, session, flow, &batch)
}

// writeBatches returns nil when a yielding flow must stop yielding.
func (s *Sender) writeBatches(ctx context.Context, session *sendSession, flow *sendFlow, batch *flowBatch) (err error) {
	for err == nil && (!flow.isYielding || !s.isUrgent()) {
		switch hasWork := s.advanceBatch(session, flow, batch); {
		case hasWork:
			err = s.writeBatch(ctx, session, flow, batch)
		case flow.writer.Buffered() > 0:
			err = flow.writer.Flush()
		default:
			select {
			case <-flow.wake:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	return err
}

func (s *Sender) writeBatch(ctx context.Context, session *sendSession, flow *sendFlow, batch *flowBatch) error {
	thread, flowCount := uint32(urgentReaderThread), session.tuning.urgentFlowCount
	if flow.isBulk {
		thread, flowCount = bulkReaderThread, session.tuning.bulkFlowCount
	}
	for _, frame := range batch.queries {
		if err := writeMessage(flow.writer, messageQuery, encodeQuery(frame.pages)); err != nil {
			return err
		}
	}
	for _, frame := range batch.frames {
		var budget *bulkbudget.Budget
		if flow.isBulk || frame.kind == frameVerified {
			budget = s.GetReadBudget()
		}
		var message []byte
		err := budget.RunInSlot(ctx, func() (err error) {
			message, err = s.encodeFrame(ctx, &flow.encoder, frame, thread, max(1, flow.linkRate/int64(flowCount)))
			return err
		})
		if err != nil {
			return err
		}
		frame.sentBytes = len(message)
		_, err = flow.writer.Write(message)
		if err == nil && (frame.isFinal || frame.kind == frameWhole || frame.kind == frameVerified) {
			err = flow.writer.Flush()
		}
		if flow.encoder.releaseBuffers(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sender) recordWriteLocked(session *sendSession, flow *sendFlow, frame *sentFrame) {
	s.progress.SentBytes += int64(frame.sentBytes)
	s.progress.SavedBytes += int64(frame.savedBytes + frame.span.CountPages()*(memory.PageSize-hashBytes))
	if frame.kind == framePatched {
		s.recordPatchesLocked(flow, frame)
	}
	if !flow.isBulk {
		session.urgentWriterCount--
		if s.handoff != nil && session.urgentWriterCount+s.pages.urgent.pages.GetCount() == 0 {
			workqueue.Notify(s.changed)
		}
	}
}

func (s *Sender) isHistoryUseful() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handoff == nil && !s.engine.options.DisableHistoryTransfer
}

// encodeFrame reads the pages of frame and returns their message. Any error but the end of the session is permanent.
func (s *Sender) encodeFrame(ctx context.Context, encoder *frameEncoder, frame *sentFrame, thread uint32, flowRate int64) (message []byte, err error) {
	if frame.kind == frameVerified {
		var hashes []uint64
		if hashes, err = s.region.HashPages(ctx, frame.span, s.id, thread); err == nil {
			return encoder.encodeHashes(frame.span, hashes), nil
		}
	} else if err = s.region.ReadPages(ctx, frame.pages, encoder.prepareContents(len(frame.pages)), thread); err == nil {
		return encoder.encodeMessage(frame, flowRate), nil
	}
	if ctx.Err() == nil {
		s.cancel(err)
	}
	return nil, err
}

// advanceBatch records that batch was written, and replaces it by the next one. It does a bounded
// amount of work, so the batch can be empty although hasWork is set.
func (s *Sender) advanceBatch(session *sendSession, flow *sendFlow, batch *flowBatch) (hasWork bool) {
	flow.linkRate = s.engine.getLinkRate()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, frame := range batch.frames {
		s.recordWriteLocked(session, flow, frame)
	}
	batch.queries, batch.frames = batch.queries[:0], batch.frames[:0]
	// The required pages have the link and the target's CPUs to themselves.
	if flow.isBulk && s.handoff != nil && (s.isHeld || s.pages.urgent.pages.GetCount()+session.urgentFrameCount > 0 || !session.isHandoffWritten) {
		return false
	}
	hasWork = s.claimBatchLocked(session, flow, batch)
	for pageCount := 0; flow.answeredCount > 0 && pageCount < session.tuning.framePages; flow.answeredCount-- {
		frame := flow.queried[0]
		flow.queried, batch.frames = flow.queried[1:], append(batch.frames, frame)
		flow.queriedPageCount -= len(frame.pages)
		pageCount += frame.chargedPageCount
	}
	flow.unacknowledged = append(flow.unacknowledged, batch.frames...)
	return hasWork || len(batch.queries)+len(batch.frames) > 0
}

// claimBatchLocked claims about as many bytes as one frame of whole pages has.
func (s *Sender) claimBatchLocked(session *sendSession, flow *sendFlow, batch *flowBatch) (hasWork bool) {
	for frameCount, pageCount := 0, 0; frameCount < maxBatchFrames && pageCount < session.tuning.framePages && s.hasWindowSpaceLocked(session.tuning, flow); frameCount++ {
		frame, hasWork := s.claimFrameLocked(session, flow)
		if frame == nil {
			return hasWork
		}
		if frame.kind == frameVerified {
			batch.frames = append(batch.frames, frame)
			break
		}
		if pageCount += frame.chargedPageCount; frame.kind == framePatched {
			batch.queries, flow.queried = append(batch.queries, frame), append(flow.queried, frame)
			flow.queriedPageCount += len(frame.pages)
		} else {
			batch.frames = append(batch.frames, frame)
		}
	}
	return false
}

func (s *Sender) hasWindowSpaceLocked(tuning tuning, flow *sendFlow) bool {
	if flow.queriedPageCount*pagedelta.SignatureBytes >= tuning.getUnpacedWindowBytes() {
		return false
	}
	frameCount := min(len(flow.queried)+len(flow.unacknowledged), (flow.chargedPageCount+tuning.framePages-1)/tuning.framePages)
	return !flow.isBulk || tuning.hasWindowSpace(frameCount, s.chargedPageCount, int(s.engine.inFlightPageCount.Load()))
}

// claimFrameLocked moves the next pages of flow from their queue to inFlight.
func (s *Sender) claimFrameLocked(session *sendSession, flow *sendFlow) (frame *sentFrame, hasWork bool) {
	queue, framePages := &s.pages.urgent, session.tuning.framePages
	if flow.isBulk {
		queue = &s.pages.bulk
	}
	switch {
	case flow.isBulk && s.updateReclaimingLocked():
		pages := s.reclaimPagesLocked(make([]uint32, 0, framePages))
		frame = &sentFrame{pages: pages, chargedPageCount: len(pages)}
	case s.handoff == nil && !s.isPrecopying:
	case queue.pages.GetCount() > 0:
		wasInColdPass := queue.isInColdPass()
		frame, hasWork = s.takeFrameLocked(session, flow, queue), true
		if wasInColdPass && !queue.isInColdPass() {
			workqueue.Notify(s.changed)
		}
	case !flow.isBulk && s.pages.unverified.GetCount() > 0 && len(flow.unacknowledged) < session.tuning.getVerificationWindow():
		frame = s.takeUnverifiedLocked(session.tuning)
	}
	if frame == nil || len(frame.pages)+len(frame.span.Masks) == 0 {
		return nil, hasWork
	}
	s.registerFrameLocked(session, flow, frame)
	return frame, true
}

func (s *Sender) takeFrameLocked(session *sendSession, flow *sendFlow, queue *pageQueue) *sentFrame {
	buffer, framePages := make([]uint32, maxFramePages), session.tuning.framePages
	frame := &sentFrame{pages: queue.takePages(s.region, buffer[:0:framePages])}
	if frame.chargedPageCount = len(frame.pages); s.shouldQueryLocked(session, flow, frame) {
		// More pages fit the time of one frame.
		s.chargePatchesLocked(flow, frame)
		limit := min(framePages*len(frame.pages)/frame.chargedPageCount, maxFramePages)
		frame.kind, frame.pages = framePatched, queue.takePages(s.region, buffer[:len(frame.pages):limit])
		s.chargePatchesLocked(flow, frame)
	}
	return frame
}

func (s *Sender) registerFrameLocked(session *sendSession, flow *sendFlow, frame *sentFrame) {
	frame.isFinal = s.handoff != nil
	for _, page := range frame.pages {
		s.pages.inFlight.Add(page)
		s.pages.sent.Add(page)
	}
	s.pages.inFlight.AddSpan(frame.span)
	s.chargeWindowsLocked(flow, frame.chargedPageCount)
	if !flow.isBulk {
		session.urgentWriterCount++
		session.urgentFrameCount++
	} else if !frame.isFinal && s.pages.bulk.pages.GetCount() == 0 {
		workqueue.Notify(s.changed)
	}
}

func (s *Sender) chargeWindowsLocked(flow *sendFlow, pageCount int) {
	flow.chargedPageCount += pageCount
	s.chargedPageCount += pageCount
	s.engine.inFlightPageCount.Add(int64(pageCount))
}

// acknowledgeFrameLocked ends the oldest frame of flow, and queues the pages of its rejected entries.
func (s *Sender) acknowledgeFrameLocked(session *sendSession, flow *sendFlow, rejected []uint64) {
	frame := flow.unacknowledged[0]
	flow.unacknowledged = flow.unacknowledged[1:]
	if frame.kind == frameVerified {
		s.acknowledgeHashesLocked(frame.span, rejected)
	}
	for index, page := range frame.pages {
		s.pages.inFlight.Remove(page)
		if rejected[0]&(1<<index) == 0 {
			s.pages.patchable.Add(page)
		} else {
			s.requeueRejectedLocked(flow, frame, page)
		}
	}
	s.acknowledgedBytes += int64(frame.chargedPageCount) * memory.PageSize
	s.chargeWindowsLocked(flow, -frame.chargedPageCount)
	s.progress.LastProgress = time.Now()
	if !flow.isBulk {
		session.urgentFrameCount--
	}
	switch {
	case slices.Max(rejected) != 0, !flow.isBulk && session.urgentFrameCount == 0 && s.handoff != nil:
		s.wakeSessionLocked()
	case flow.isBulk, frame.kind == frameVerified:
		workqueue.Notify(flow.wake)
	}
	if s.pages.countQueued() == 0 && s.pages.inFlight.GetCount() == 0 {
		workqueue.Notify(s.changed)
	}
}

// requeueRejectedLocked has a page sent whole after its patch has failed.
func (s *Sender) requeueRejectedLocked(flow *sendFlow, frame *sentFrame, page uint32) {
	s.pages.patchable.Remove(page)
	switch {
	case s.handoff == nil:
		s.pages.deferred.Remove(page)
		s.pages.bulk.pages.Add(page)
	case !frame.isFinal:
		// The handoff has queued every page that was in flight.
	case flow.isBulk:
		s.pages.bulk.pages.Add(page)
	default:
		s.pages.urgent.pages.Add(page)
	}
}
