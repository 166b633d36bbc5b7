package liveness

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/network/transport"
)

// ErrHostFailed ends the context of CancelOnFailure.
var ErrHostFailed = errors.New("the host has stopped answering heartbeats")

// CancelOnFailure watches host until cancel is called, and returns a context that ends when host has failed. It suits work
// of any length, for which no timeout fits. The kernel of a frozen host keeps its connections alive.
func (m *Monitor) CancelOnFailure(ctx context.Context, host ids.HostID) (_ context.Context, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	checkHost := func(changed ids.HostID) {
		if changed == host && m.GetStatus(host).Failed {
			cancelWithCause(fmt.Errorf("host %s: %w", host, ErrHostFailed))
		}
	}
	unsubscribe, release := m.Subscribe(checkHost), m.Watch(host)
	checkHost(host)
	return ctx, func() {
		unsubscribe()
		release()
		cancelWithCause(nil)
	}
}

// CallUntilFailure calls method under CancelOnFailure. After ErrHostFailed, host may still perform the request.
func CallUntilFailure[Request, Response any](ctx context.Context, m *Monitor, method transport.Method[Request, Response], host ids.HostID, request Request) (Response, error) {
	ctx, cancel := m.CancelOnFailure(ctx, host)
	defer cancel()
	response, err := method.Call(ctx, m.transport, host, request)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrHostFailed) {
		err = cause
	}
	return response, err
}
