package migration

import (
	"context"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/format/wire"
	"evac/internal/memory/pagedelta"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// receiveSession is the set of streams of one generation.
type receiveSession struct {
	generation uint64
	codec      pagedelta.Codec
	// ctx ends when any stream fails or a later session starts.
	ctx    context.Context
	cancel context.CancelFunc
	wake   chan struct{}
	// outbox holds unsent messages for the control stream. It is guarded by Receiver.mu.
	outbox []byte
	// hasStream is guarded by Receiver.mu.
	hasStream [maxStreamCount]bool
}

func (session *receiveSession) enqueueLocked(kind messageType, payload []byte) {
	if session.ctx.Err() == nil {
		session.outbox = appendMessage(session.outbox, kind, payload)
		workqueue.Notify(session.wake)
	}
}

func (e *Engine) handleStream(from ids.HostID, stream *transport.Stream) {
	defer stream.Close()
	stream.SetAccountingClass(linksched.ClassMigration)
	reader := &messageReader{reader: stream}
	if stream.SetDeadline(time.Now().Add(handshakeTimeout)) != nil {
		return
	}
	request, err := readValue[hello](reader, messageHello, maxHelloBytes)
	if err != nil {
		return
	}
	stream.SetReceivedVM(request.Key.VM)
	receiver, session, reply := e.acceptHello(request)
	if session == nil {
		_ = writeMessage(stream, messageWelcome, wire.Encode(reply))
		return
	}
	defer receiver.workers.Done()
	defer session.cancel()
	stopClose := context.AfterFunc(session.ctx, func() { _ = stream.Close() })
	defer stopClose()
	if writeMessage(stream, messageWelcome, wire.Encode(reply)) != nil || stream.SetDeadline(time.Time{}) != nil {
		return
	}
	if request.StreamIndex == controlIndex {
		receiver.workers.Go(func() { receiver.writeControl(session, stream) })
	}
	if err := receiver.readStream(session, reader, request.StreamIndex); session.ctx.Err() == nil && !isClosed(receiver.complete) {
		e.logger.Debug("migration stream ended", "vm", request.Key.VM, "epoch", request.Key.Epoch, "source", from, "error", err)
	}
}

// acceptHello returns a nil session if the stream ends with the welcome. Otherwise the caller is
// counted in the workers of the receiver.
func (e *Engine) acceptHello(request hello) (*Receiver, *receiveSession, welcome) {
	if request.Version != protocolVersion || request.StreamIndex >= maxStreamCount {
		return nil, nil, createRejection("hello has version %d and stream index %d, expected version %d and an index below %d",
			request.Version, request.StreamIndex, protocolVersion, maxStreamCount)
	}
	e.mu.Lock()
	receiver := e.receivers[request.Key]
	outcome, wasClosed := e.outcomes[request.Key]
	e.mu.Unlock()
	switch {
	case receiver != nil:
		session, reply := receiver.joinSession(request)
		return receiver, session, reply
	case outcome.isComplete && (outcome.senderID == request.SenderID || request.IsResumed):
		return nil, nil, welcome{IsComplete: true}
	case wasClosed || request.ReceiverID != 0:
		return nil, nil, createRejection("receiver for VM %s at epoch %d no longer exists", request.Key.VM, request.Key.Epoch)
	}
	return nil, nil, welcome{Error: wire.ConvertError(errUnknownKey)}
}

func createRejection(format string, arguments ...any) welcome {
	return welcome{Error: wire.ConvertError(fmt.Errorf("%w: %s", ErrRejected, fmt.Sprintf(format, arguments...)))}
}

// joinSession adds a stream to the session of its generation. A later generation replaces the
// current one; installMu ensures that no frame of that one is installed afterwards.
func (r *Receiver) joinSession(request hello) (*receiveSession, welcome) {
	r.installMu.Lock()
	defer r.installMu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !r.rebindLocked(request):
		return nil, createRejection("receiver has no handoff, which a resumed sender needs")
	case r.session != nil && r.senderID != request.SenderID:
		return nil, createRejection("receiver is bound to sender %x, not %x", r.senderID, request.SenderID)
	case request.ReceiverID != 0 && request.ReceiverID != r.id:
		return nil, createRejection("receiver %x has replaced receiver %x", r.id, request.ReceiverID)
	case isClosed(r.complete):
		return nil, welcome{IsComplete: true}
	case r.ctx.Err() != nil:
		return nil, createRejection("receiver has ended: %v", context.Cause(r.ctx))
	case request.PageCount != r.region.GetPageCount():
		return nil, createRejection("source has %d pages, target has %d", request.PageCount, r.region.GetPageCount())
	}
	if r.session == nil || request.Generation > r.session.generation {
		if r.session != nil {
			r.session.cancel()
			r.progress.ReconnectCount++
		}
		r.senderID = request.SenderID
		r.session = &receiveSession{generation: request.Generation, codec: pagedelta.Codec{Seed: request.SenderID}, wake: make(chan struct{}, 1)}
		r.session.ctx, r.session.cancel = context.WithCancel(r.ctx)
		for _, fault := range r.region.ListFaults() {
			r.session.enqueueLocked(messageFault, encodeFault(fault))
		}
	}
	session := r.session
	if request.Generation < session.generation || session.ctx.Err() != nil || session.hasStream[request.StreamIndex] {
		return nil, welcome{Error: wire.ConvertError(errStaleSession)}
	}
	session.hasStream[request.StreamIndex] = true
	reply := welcome{ReceiverID: r.id}
	if request.StreamIndex == controlIndex && isClosed(r.handedOff) {
		reply.Missing = r.region.GetMissing().Encode()
	} else if request.StreamIndex == controlIndex && r.untrusted.GetCount() > 0 {
		reply.Stored = r.untrusted.Encode()
	}
	r.workers.Add(1)
	return session, reply
}

// readStream processes messages until an error occurs.
func (r *Receiver) readStream(session *receiveSession, reader *messageReader, streamIndex uint8) error {
	pageCount := r.region.GetPageCount()
	var pages frame
	for {
		kind, payload, err := reader.readMessage(getMessageLimit(pageCount))
		if err != nil {
			return err
		}
		switch kind {
		case messagePages:
			if err = pages.decodePayload(payload, pageCount); err == nil {
				budget := r.engine.bulkBudget
				if pages.isFinal {
					budget = nil // The guest is paused, or may be waiting for these pages.
				}
				err = budget.RunInSlot(session.ctx, func() error {
					return r.installFrame(session, streamIndex, &pages, messageHeaderBytes+len(payload))
				})
			}
			pages.releaseContents()
		case messageQuery:
			err = r.answerQuery(session, streamIndex, payload)
		case messageHashes:
			err = r.engine.bulkBudget.RunInSlot(session.ctx, func() error { return r.verifyHashes(session, streamIndex, payload) })
		case messageHistory:
			err = r.region.ImportHistory(payload)
		case messageEnding:
			r.mu.Lock()
			closeOnce(r.ending)
			r.mu.Unlock()
		case messageHandoff:
			err = r.applyHandoff(session, payload)
		default:
			err = fmt.Errorf("message type %d is invalid from a source", kind)
		}
		if err != nil {
			return err
		}
	}
}

// writeControl sends the outbox, and heartbeats while that is empty.
func (r *Receiver) writeControl(session *receiveSession, stream *transport.Stream) {
	defer session.cancel()
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	var messages []byte
	for {
		select {
		case <-session.wake:
		case <-ticker.C:
		case <-session.ctx.Done():
			return
		}
		r.mu.Lock()
		messages, session.outbox = session.outbox, messages[:0]
		r.mu.Unlock()
		if len(messages) == 0 {
			messages = appendMessage(messages, messageHeartbeat, nil)
		}
		if _, err := stream.Write(messages); err != nil {
			return
		}
	}
}
