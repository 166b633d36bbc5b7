package transport

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
)

// Method is a typed remote procedure. Requests and responses are wire-encoded, and errors that
// wrap a wire.NewError sentinel keep it for errors.Is.
type Method[Request, Response any] struct {
	Name  string
	Class linksched.Class
	// IsSerial makes the calls of the handler wait for each other. It suits a handler that never waits for another host,
	// and whose CPU time grows with the host's VMs. A call whose caller has given up meanwhile then costs nothing.
	IsSerial bool
}

// PingMethod is served by every Transport. Like other methods, it fails while the host is starting.
var PingMethod = Method[struct{}, struct{}]{Name: "transport.ping", Class: linksched.ClassControl}

func (t *Transport) handlePing(context.Context, ids.HostID, struct{}) (struct{}, error) {
	if t.isStarting.Load() {
		return struct{}{}, t.newStartingError()
	}
	return struct{}{}, nil
}

type callHandler func(ctx context.Context, from ids.HostID, request []byte) ([]byte, error)

// Call runs the method on host to, at most once. It returns when the handler does, the connection
// fails or ctx ends. In the last two cases the handler's context ends too.
func (m Method[Request, Response]) Call(ctx context.Context, t *Transport, to ids.HostID, request Request) (Response, error) {
	var zero Response
	payload, err := wire.EncodeVersioned(request, t.config.Versions)
	if err != nil {
		return zero, fmt.Errorf("request of %s: %w", m.Name, err)
	}
	response, err := t.callPeer(ctx, to, m.Class, frame{name: m.Name, payload: payload})
	if err != nil {
		return zero, err
	}
	return wire.Decode[Response](response)
}

// Handle registers or replaces the handler. Each call runs in its own goroutine.
func (m Method[Request, Response]) Handle(t *Transport, handler func(ctx context.Context, from ids.HostID, request Request) (Response, error)) {
	slot := make(semaphore, 1)
	t.callHandlers.setHandler(m.Name, func(ctx context.Context, from ids.HostID, payload []byte) ([]byte, error) {
		if m.IsSerial {
			select {
			case slot <- struct{}{}:
				defer slot.release()
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		request, err := wire.Decode[Request](payload)
		if err != nil {
			return nil, fmt.Errorf("request of %s: %w", m.Name, err)
		}
		response, err := handler(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return wire.Encode(response), nil
	})
}

func (t *Transport) callPeer(ctx context.Context, to ids.HostID, class linksched.Class, request frame) ([]byte, error) {
	type callResult struct {
		response []byte
		err      error
	}
	results := make(chan callResult, 1)
	t.startCall(ctx, to, class, request, func(response []byte, err error) { results <- callResult{response, err} })
	result := <-results
	return result.response, result.err
}

// startCall never blocks.
func (t *Transport) startCall(ctx context.Context, to ids.HostID, class linksched.Class, request frame, onResult resultHandler) {
	if err := cmp.Or(t.validateRequest(request, class), ctx.Err()); err != nil {
		onResult(nil, err)
	} else if to == t.config.Host {
		t.startLocalCall(ctx, request, onResult)
	} else if connection := t.acquireConnection(connectionKey{to, class}); connection != nil {
		connection.startCall(ctx, request, onResult)
	} else {
		onResult(nil, ErrClosed)
	}
}

func (t *Transport) validateRequest(request frame, class linksched.Class) error {
	if len(request.payload) > MaxPayloadBytes {
		return fmt.Errorf("%w: request of %s has %d bytes, limit %d", ErrTooLarge, request.name, len(request.payload), MaxPayloadBytes)
	}
	return validateNameAndClass(request.name, class)
}

// startLocalCall has the semantics of a remote call: it does not wait for the handler after ctx
// ends, and it converts errors.
func (t *Transport) startLocalCall(ctx context.Context, request frame, onResult resultHandler) {
	if t.ctx.Err() != nil {
		onResult(nil, ErrClosed)
		return
	}
	go func() {
		handlerCtx, cancel := context.WithCancel(t.ctx)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		stop := context.AfterFunc(handlerCtx, func() { onResult(nil, cmp.Or(ctx.Err(), ErrClosed)) })
		if response := t.runHandler(handlerCtx, t.config.Host, request); handlerCtx.Err() == nil && stop() {
			onResult(decodeResponse(response))
		}
	}()
}

// runHandler returns the frame that answers request.
func (t *Transport) runHandler(ctx context.Context, from ids.HostID, request frame) frame {
	defer request.buffer.Release()
	handler, err := findHandler(t, &t.callHandlers, request.name)
	if err != nil {
		return newErrorFrame(request.value, err)
	}
	response, err := handler(ctx, from, request.payload)
	if len(response) > MaxPayloadBytes {
		err = fmt.Errorf("%w: response of %s has %d bytes, limit %d", ErrTooLarge, request.name, len(response), MaxPayloadBytes)
	}
	if err != nil {
		return newErrorFrame(request.value, err)
	}
	return frame{kind: frameResponse, value: request.value, payload: response}
}

func newErrorFrame(callID uint64, err error) frame {
	const maxMessageBytes = 64 << 10
	converted := wire.ConvertError(err)
	converted.Message = converted.Message[:min(len(converted.Message), maxMessageBytes)]
	return frame{kind: frameError, value: callID, payload: wire.Encode(converted)}
}

func decodeResponse(response frame) ([]byte, error) {
	switch response.kind {
	case frameResponse:
		return response.payload, nil
	case frameError:
		remoteError, err := wire.Decode[wire.Error](response.payload)
		if err != nil {
			return nil, err
		}
		return nil, &remoteError
	}
	return nil, fmt.Errorf("response frame has kind %d", response.kind)
}

// Send queues a copy of payload for the handler name on host to, in ClassControl. It never blocks.
// The message is dropped if it is too large, the queue is full or the connection fails.
func (t *Transport) Send(to ids.HostID, name string, payload []byte) {
	if len(payload) > MaxPayloadBytes || len(name) > maxNameBytes {
		t.config.Logger.Error("dropped oversized message", "name", name, "bytes", len(payload), "limit", MaxPayloadBytes)
		return
	}
	message := frame{kind: frameMessage, name: name, payload: bytes.Clone(payload)}
	if to == t.config.Host {
		t.localMessages.tryPush(message)
	} else if connection := t.acquireConnection(connectionKey{to, linksched.ClassControl}); connection != nil {
		connection.queue.tryPush(message)
		connection.userCount.Add(-1)
	}
}

// HandleMessage registers or replaces a handler. It runs on the reader of the sender's connection,
// so it must not block. It may retain payload. Messages without a handler are dropped.
func (t *Transport) HandleMessage(name string, handler func(from ids.HostID, payload []byte)) {
	t.messageHandlers.setHandler(name, handler)
}

func (t *Transport) dispatchMessage(from ids.HostID, message frame) {
	if handler, ok := t.messageHandlers.getHandler(message.name); ok {
		handler(from, message.payload)
	}
}

func (t *Transport) deliverLocalMessages() {
	var messages []frame
	for {
		select {
		case <-t.localMessages.nonEmpty:
		case <-t.ctx.Done():
			return
		}
		messages = t.localMessages.takeFrames(messages)
		for _, message := range messages {
			t.dispatchMessage(t.config.Host, message)
		}
	}
}
