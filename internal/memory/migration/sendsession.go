package migration

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/workqueue"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 200 * time.Millisecond
	// receiverTimeout is how long a new sender waits for the target to call Receive.
	receiverTimeout    = 5 * time.Second
	controlBufferBytes = 64 << 10
	// From minBatchFlowCount bulk flows on, they need whole cores, and yield those to packets.
	// Flows that patch a copy are limited by their CPU time, and do not yield.
	minBatchFlowCount = 4
)

// sendSession is one set of connections. Its mutable fields are guarded by Sender.mu.
type sendSession struct {
	tuning        tuning
	roundTripTime time.Duration
	// stored is nil unless the welcome had Stored.
	stored *memory.Bitmap
	// flows is indexed by stream index: the control stream, bulk flows, then urgent flows.
	flows  []*sendFlow
	faults faultQueue
	// isHandoffWritten is also set if the target had the handoff when the session started.
	isHandoffWritten bool
	// urgentWriterCount counts the urgent frames that were claimed but not yet written.
	urgentWriterCount int
	// urgentFrameCount counts the urgent frames that were claimed but not yet acknowledged.
	urgentFrameCount int
}

type sendFlow struct {
	stream *transport.Stream
	reader messageReader
	wake   chan struct{}
	isBulk bool
	// isYielding is set while the flow runs on a thread with the priority of a guest.
	isYielding bool
	// linkRate, writer and encoder belong to writeFlow.
	linkRate int64
	writer   *bufio.Writer
	encoder  frameEncoder
	// The frames in flight, oldest first. The first answeredCount of queried have their signatures.
	queried, unacknowledged []*sentFrame
	answeredCount           int
	queriedPageCount        int
	chargedPageCount        int
}

func (session *sendSession) setRank(rank int) {
	for _, flow := range session.flows {
		if flow.isBulk {
			flow.stream.SetRank(rank)
		}
	}
}

// runSessions reconnects until the context of the sender ends.
func (s *Sender) runSessions() {
	defer close(s.stopped)
	defer func() {
		if s.releaseMapping != nil {
			s.releaseMapping()
		}
	}()
	start, delay := time.Now(), minReconnectDelay
	for generation := uint64(1); s.ctx.Err() == nil; generation++ {
		sessionStart := time.Now()
		err := s.runSession(generation)
		switch {
		case errors.Is(err, errComplete), errors.Is(err, ErrRejected):
			s.cancel(err)
		case errors.Is(err, errUnknownKey) && time.Since(start) > receiverTimeout:
			s.cancel(fmt.Errorf("%w: %w", ErrRejected, err))
		case s.ctx.Err() == nil:
			s.logger.Debug("migration session ended", "generation", generation, "error", err)
		}
		if time.Since(sessionStart) > maxReconnectDelay {
			delay = minReconnectDelay
		}
		timer := time.NewTimer(delay)
		select {
		case <-timer.C:
		case <-s.ctx.Done():
			timer.Stop()
		}
		delay = min(2*delay, maxReconnectDelay)
	}
}

func (s *Sender) runSession(generation uint64) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.mu.Lock()
	s.cancelSession = cancel
	s.mu.Unlock()
	session, targetMissing, err := s.openSession(ctx, generation)
	if err != nil {
		return err
	}
	s.mu.Lock()
	if targetMissing != nil && s.handoff == nil {
		s.mu.Unlock()
		session.closeStreams()
		return fmt.Errorf("%w: target reports a handoff that was not sent", ErrRejected)
	}
	if !s.wasConnected && session.stored != nil {
		s.adoptStoredLocked(session.stored)
	}
	s.session, s.wasConnected, session.stored = session, true, nil
	session.setRank(s.getRankLocked())
	if s.handoff != nil {
		if session.isHandoffWritten = targetMissing != nil; targetMissing == nil {
			targetMissing = s.handoff.missing
		}
		s.queueFinalLocked(targetMissing)
	}
	s.mu.Unlock()
	workqueue.Notify(s.changed)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.readControl(session) })
	group.Go(func() error { return s.writeControl(ctx, session) })
	for index, flow := range session.flows[controlIndex+1:] {
		flow.isYielding = flow.isBulk && session.tuning.bulkFlowCount >= minBatchFlowCount && s.releaseMapping == nil
		group.Go(func() error { return s.writeFlow(ctx, session, flow, index == 0) })
	}
	<-ctx.Done()
	session.closeStreams()
	err = group.Wait()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.session = nil
	s.pages.requeueInFlight()
	for _, flow := range session.flows {
		s.chargeWindowsLocked(flow, -flow.chargedPageCount)
	}
	if s.ctx.Err() == nil && !errors.Is(err, errComplete) {
		s.progress.ReconnectCount++
	}
	return err
}

func (session *sendSession) closeStreams() {
	for _, flow := range session.flows {
		if flow.stream != nil {
			_ = flow.stream.Close()
		}
	}
}

// openSession opens all streams concurrently. targetMissing is nil unless the target has the
// handoff.
func (s *Sender) openSession(ctx context.Context, generation uint64) (session *sendSession, targetMissing *memory.Bitmap, err error) {
	options, linkRate := s.engine.options, s.engine.getLinkRate()
	session = &sendSession{tuning: computeTuning(linkRate, 0, options.FlowCount)}
	if !options.DisableFaultFairness {
		session.faults.shared = &s.engine.faultBudget
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	streamCount := 1 + session.tuning.bulkFlowCount + session.tuning.urgentFlowCount
	roundTripTimes := make([]time.Duration, streamCount)
	for index := range streamCount {
		flow := &sendFlow{wake: make(chan struct{}, 1), isBulk: index != controlIndex && index <= session.tuning.bulkFlowCount}
		session.flows = append(session.flows, flow)
		group.Go(func() error {
			reply, roundTripTime, err := s.openFlow(ctx, flow, generation, index)
			roundTripTimes[index] = roundTripTime
			if err == nil && index == controlIndex && reply.Missing != nil {
				targetMissing, err = memory.DecodeBitmap(reply.Missing, s.region.GetPageCount())
			}
			if err == nil && index == controlIndex && reply.Stored != nil {
				session.stored, err = memory.DecodeBitmap(reply.Stored, s.region.GetPageCount())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		session.closeStreams()
		return nil, nil, err
	}
	session.roundTripTime = slices.Min(roundTripTimes)
	session.tuning.resizeWindows(linkRate, session.roundTripTime)
	return session, targetMissing, nil
}

// updateWindows makes the windows follow the link rate and the recent delays of the path.
func (s *Sender) updateWindows() {
	scheduler := s.engine.transport.GetScheduler()
	if scheduler == nil {
		return
	}
	linkRate, allowance := s.engine.getLinkRate(), scheduler.GetDelayAllowance(s.GetPath().Target)
	s.mu.Lock()
	defer s.mu.Unlock()
	if session := s.session; session != nil {
		session.tuning.resizeWindows(linkRate, session.roundTripTime+allowance)
	}
}

// openFlow performs the handshake of one stream, whose messages are short enough to bypass the link's
// queue. A bulk flow is paced from the start: in ClassControl, it would get megabytes of credit that
// the target's scheduler has not granted, and several sources would overflow the target's link.
func (s *Sender) openFlow(ctx context.Context, flow *sendFlow, generation uint64, index int) (welcome, time.Duration, error) {
	class := linksched.ClassControl
	if flow.isBulk || index != controlIndex && s.engine.options.DisableUrgentClass {
		class = linksched.ClassMigration
	}
	stream, err := s.engine.openStream(ctx, s.GetPath(), class, false)
	if err != nil {
		return welcome{}, 0, err
	}
	flow.stream, flow.reader = stream, messageReader{reader: stream}
	stopClose := context.AfterFunc(ctx, func() { _ = stream.Close() })
	defer stopClose()
	s.mu.Lock()
	request := hello{protocolVersion, s.key, s.id, s.receiverID, generation, uint8(index), s.region.GetPageCount(), s.isResumed}
	s.mu.Unlock()
	start := time.Now()
	if err := writeMessage(stream, messageHello, wire.Encode(request)); err != nil {
		return welcome{}, 0, err
	}
	reply, err := readValue[welcome](&flow.reader, messageWelcome, getMessageLimit(request.PageCount))
	if err == nil {
		err = s.acceptWelcome(reply)
	}
	return reply, time.Since(start), err
}

func (s *Sender) acceptWelcome(reply welcome) error {
	if reply.Error != nil {
		return reply.Error
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if reply.IsComplete {
		return s.acceptCompletionLocked()
	}
	if s.receiverID != 0 && s.receiverID != reply.ReceiverID {
		return fmt.Errorf("%w: receiver %x has replaced receiver %x", ErrRejected, reply.ReceiverID, s.receiverID)
	}
	s.receiverID = reply.ReceiverID
	return nil
}

func (s *Sender) acceptCompletionLocked() error {
	if s.handoff == nil {
		return fmt.Errorf("%w: target reports completion before the handoff", ErrRejected)
	}
	return errComplete
}

func (s *Sender) readControl(session *sendSession) error {
	control := session.flows[controlIndex]
	buffered := bufio.NewReaderSize(control.stream, controlBufferBytes)
	control.reader.reader = buffered
	var deadlineTime time.Time
	for {
		if now := time.Now(); now.Sub(deadlineTime) > heartbeatInterval/2 {
			deadlineTime = now
			if err := control.stream.SetReadDeadline(now.Add(silenceTimeout)); err != nil {
				return err
			}
		}
		kind, payload, err := control.reader.readMessage(maxSignaturesBytes)
		if err != nil {
			return err
		}
		if err := s.handleControlMessages(session, buffered, kind, payload); err != nil {
			return err
		}
	}
}

// handleControlMessages also handles the messages that are complete in buffered.
func (s *Sender) handleControlMessages(session *sendSession, buffered *bufio.Reader, kind messageType, payload []byte) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for err == nil {
		if err = s.handleControlMessageLocked(session, kind, payload); err != nil || !hasCompleteMessage(buffered) {
			break
		}
		kind, payload, err = session.flows[controlIndex].reader.readMessage(maxSignaturesBytes)
	}
	return err
}

func (s *Sender) handleControlMessageLocked(session *sendSession, kind messageType, payload []byte) error {
	switch kind {
	case messageAck:
		index, rejected, ok := decodeAck(payload)
		if !ok || index >= len(session.flows) || len(session.flows[index].unacknowledged) == 0 ||
			len(rejected) != max(len(session.flows[index].unacknowledged[0].span.Masks), 1) {
			return fmt.Errorf("acknowledgement %x matches no frame", payload)
		}
		s.acknowledgeFrameLocked(session, session.flows[index], rejected)
	case messageSignatures:
		return s.acceptSignaturesLocked(session, payload)
	case messageFault:
		fault, err := decodeFault(payload, s.region.GetPageCount())
		if err != nil {
			return err
		}
		if s.handoff == nil || len(session.faults.pending) >= maxPendingFaults {
			return fmt.Errorf("fault on page %d precedes the handoff or exceeds %d pending faults", fault.Page, maxPendingFaults)
		}
		session.faults.pending = append(session.faults.pending, fault)
		s.pages.bulk.pages.Remove(fault.Page)
		workqueue.Notify(session.flows[controlIndex].wake)
	case messageComplete:
		return s.acceptCompletionLocked()
	case messageHeartbeat:
	default:
		return fmt.Errorf("message type %d is invalid from a target", kind)
	}
	return nil
}
