package transport

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

// OpenStream connects to the stream handler name on host to. ctx limits only the opening.
func (t *Transport) OpenStream(ctx context.Context, to ids.HostID, name string, class linksched.Class) (*Stream, error) {
	if err := validateNameAndClass(name, class); err != nil {
		return nil, err
	}
	if t.ctx.Err() != nil {
		return nil, ErrClosed
	}
	openCtx, cancel := context.WithTimeout(ctx, t.scalePeerTimeout(to, connectTimeout+handshakeTimeout))
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	conn, err := t.dialSelectedPath(openCtx, to, t.selectConnectionRelay(to), frame{kind: frameOpenStream, value: uint64(class), name: name})
	if err == nil {
		if err = waitUntilAccepted(openCtx, conn, to); err == nil {
			return t.newStream(conn, to, class), nil
		}
		conn.Close()
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case t.ctx.Err() != nil:
		return nil, ErrClosed
	}
	return nil, err
}

func waitUntilAccepted(ctx context.Context, conn *secureConn, peer ids.HostID) error {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	response, err := conn.readFrame()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		return describeError(ErrConnectionLost, peer, err)
	}
	_, err = decodeResponse(response)
	return err
}

// HandleStream registers or replaces a handler. It runs in its own goroutine and must close the
// stream, which may outlive it.
func (t *Transport) HandleStream(name string, handler func(from ids.HostID, stream *Stream)) {
	t.streamHandlers.setHandler(name, handler)
}

func (t *Transport) getStreamHandler(name string) (func(ids.HostID, *Stream), error) {
	return findHandler(t, &t.streamHandlers, name)
}

func (t *Transport) acceptStream(conn *secureConn, from ids.HostID, name string, class linksched.Class) error {
	handler, err := t.getStreamHandler(name)
	if err != nil {
		_ = conn.writeFrames(newErrorFrame(0, err)) // The connection is closed in either case.
		return err
	}
	if err := conn.writeFrames(frame{kind: frameResponse}); err != nil {
		return err
	}
	go handler(from, t.newStream(conn, from, class))
	return nil
}
