package provision

import (
	"context"
	"sync/atomic"
)

type effectKey struct{}

// TrackEffects returns a context for Provisioner calls, and a function that reports whether one of them has
// committed a change. An operation of several steps can fail after it has.
func TrackEffects(ctx context.Context) (_ context.Context, hasEffect func() bool) {
	flag := new(atomic.Bool)
	return context.WithValue(ctx, effectKey{}, flag), flag.Load
}

func NoteEffect(ctx context.Context) {
	if flag, ok := ctx.Value(effectKey{}).(*atomic.Bool); ok {
		flag.Store(true)
	}
}
