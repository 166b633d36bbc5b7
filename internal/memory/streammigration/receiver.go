package streammigration

import (
	"context"
	"io"
	"math"
	"sync/atomic"

	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/transport"
	"evac/internal/vm/driver"
)

// Receiver is the target side of one migration; see migration.Receiver. Its RemainingBytes is one
// page until the stream is complete, because the monitor does not report the number.
type Receiver struct {
	progressMeter
	engine *Engine
	key    migration.Key
	guest  driver.IncomingStream
	// stream is nil until the source connects. relayed is closed when both of its directions have ended.
	stream  atomic.Pointer[resumableStream]
	relayed chan struct{}
	// ctx ends when a broken connection is no longer replaced.
	ctx         context.Context
	cancel      context.CancelFunc
	resumeMu    ioMutex
	lastAttempt int64
	// handoff is set before handedOff is closed.
	handoff   migration.Handoff
	handedOff chan struct{}
}

// Receive expects the stream of key, and passes it to guest.
func (e *Engine) Receive(key migration.Key, guest driver.IncomingStream) *Receiver {
	r := &Receiver{engine: e, key: key, guest: guest, handedOff: make(chan struct{}), relayed: make(chan struct{}), resumeMu: make(ioMutex, 1)}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.progress.RemainingBytes = memory.PageSize
	e.mu.Lock()
	defer e.mu.Unlock()
	e.receivers[key] = r
	return r
}

// relayStream reports no errors: when either side ends early, the monitor fails its migration.
func (r *Receiver) relayStream(first *transport.Stream) {
	stream := newResumableStream(first, requestHistoryBytes, func(broken *connection, cause error) error {
		return broken.waitUntilReplaced(r.ctx)
	})
	if !r.stream.CompareAndSwap(nil, stream) {
		return
	}
	defer close(r.relayed)
	received := make(chan struct{})
	go func() {
		defer close(received)
		_, _ = io.Copy(io.MultiWriter(r.guest, &r.progressMeter), stream)
		r.guest.Close()
	}()
	_, _ = io.Copy(streamWriter{r.ctx, stream}, r.guest)
	r.cancel()
	r.resumeMu.Lock()
	r.lastAttempt = math.MaxInt64
	stream.getConnection().Close()
	r.resumeMu.Unlock()
	<-received
}

func (r *Receiver) acceptHandoff(handoff migration.Handoff) {
	r.updateProgress(func(progress *migration.Progress) {
		select {
		case <-r.handedOff:
		default:
			r.handoff, progress.Postcopy = handoff, handoff.Postcopy
			close(r.handedOff)
		}
	})
}

// WaitUntilPrecopyEnding returns when the handoff has arrived; there is no earlier hint.
func (r *Receiver) WaitUntilPrecopyEnding(ctx context.Context) error {
	select {
	case <-r.handedOff:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// WaitUntilResumable returns when the monitor has loaded the guest.
func (r *Receiver) WaitUntilResumable(ctx context.Context) (migration.Handoff, error) {
	if err := r.WaitUntilPrecopyEnding(ctx); err != nil {
		return migration.Handoff{}, err
	}
	return r.handoff, r.guest.WaitUntilLoaded(ctx)
}

// WaitUntilComplete returns nil when no page is missing.
func (r *Receiver) WaitUntilComplete(ctx context.Context) error {
	err := r.guest.WaitUntilComplete(ctx)
	if err == nil {
		r.updateProgress(func(progress *migration.Progress) { progress.RemainingBytes = 0 })
	}
	return err
}

// Close ends an incomplete transfer. A complete one ends by itself, after the monitor's last
// message has reached the source.
func (r *Receiver) Close() {
	r.engine.mu.Lock()
	delete(r.engine.receivers, r.key)
	r.engine.mu.Unlock()
	r.cancel()
	if r.GetProgress().RemainingBytes > 0 {
		r.guest.Close()
	}
}
