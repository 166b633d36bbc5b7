package transport

import (
	"context"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

// RawMethod is a Method for bulk data, whose payloads are neither encoded nor copied. Nobody may
// modify a request or a response, even after the call has returned.
type RawMethod struct {
	Name  string
	Class linksched.Class
}

// Call is like Method.Call.
func (m RawMethod) Call(ctx context.Context, t *Transport, to ids.HostID, request []byte) ([]byte, error) {
	return t.callPeer(ctx, to, m.Class, frame{name: m.Name, payload: request})
}

// CallWithBuffer is Call for the bytes of request. It holds a reference of its own for as long as it
// reads them, which can be after a canceled call has returned.
func (m RawMethod) CallWithBuffer(ctx context.Context, t *Transport, to ids.HostID, request *bufferpool.Buffer) ([]byte, error) {
	return t.callPeer(ctx, to, m.Class, frame{name: m.Name, payload: request.Bytes, buffer: request.Retain()})
}

// Handle is like Method.Handle. request is reused when the handler returns, so the response must not refer to it.
func (m RawMethod) Handle(t *Transport, handler func(ctx context.Context, from ids.HostID, request []byte) ([]byte, error)) {
	t.callHandlers.setHandler(m.Name, handler)
}
