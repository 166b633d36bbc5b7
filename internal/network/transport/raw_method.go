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

// StartCall is Call without a waiting goroutine. It holds a reference to request for as long as it reads
// the bytes, which can be after a canceled call has ended. onResult runs exactly once, possibly before
// StartCall returns or on the reader of the connection, and must not block.
func (m RawMethod) StartCall(ctx context.Context, t *Transport, to ids.HostID, request *bufferpool.Buffer, onResult func(response []byte, err error)) {
	t.startCall(ctx, to, m.Class, frame{name: m.Name, payload: request.Bytes, buffer: request.Retain()}, onResult)
}

// Handle is like Method.Handle. request is reused when the handler returns, so the response must not refer to it.
func (m RawMethod) Handle(t *Transport, handler func(ctx context.Context, from ids.HostID, request []byte) ([]byte, error)) {
	t.callHandlers.setHandler(m.Name, handler)
}
