package transport

import (
	"context"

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
	return t.callPeer(ctx, to, m.Name, m.Class, request)
}

// Handle is like Method.Handle.
func (m RawMethod) Handle(t *Transport, handler func(ctx context.Context, from ids.HostID, request []byte) ([]byte, error)) {
	t.callHandlers.setHandler(m.Name, handler)
}
