package standby

import (
	"context"
	"time"

	"evac/internal/base/workqueue"
)

// Uploads use idle processor and disk time, as they use idle link time. Each block waits in
// proportion to the delay that other work sees, so an overloaded host still fills slowly.
const (
	// toleratedSchedulingDelay is above the timer lateness of an idle host.
	toleratedSchedulingDelay = 2 * time.Millisecond
	schedulingDelayWeight    = 4
	maxBlockDelay            = time.Second
)

// throttle delays one block at a time, so its delay bounds the block rate of the whole host.
type throttle chan struct{}

func newThrottle() throttle { return make(throttle, 1) }

// delayBlock waits for the earlier blocks, and then for the result of computeDelay.
func (t throttle) delayBlock(ctx context.Context, computeDelay func() time.Duration) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if delay := computeDelay(); delay > 0 {
		return workqueue.Sleep(ctx, min(delay, maxBlockDelay))
	}
	return nil
}

func (m *Manager) computeSendDelay() time.Duration {
	return schedulingDelayWeight * (m.config.Transport.GetScheduler().GetSchedulingDelay() - toleratedSchedulingDelay)
}

// delayFill makes a fill leave idle CPU time. Unlike a refresh, it would otherwise take all that the link allows. It does
// not delay the only replica of a guest that a notice would otherwise end, nor a catch-up.
func (u *uploader) delayFill(ctx context.Context, pages selection) error {
	m := u.manager
	isFirstFill := u.copy.isFirstFillRunning()
	if isFirstFill {
		m.firstFillTime.Store(time.Now().UnixNano())
	}
	if isFirstFill && m.dependsOnCopies.Load() || u.isCatchingUp() {
		return nil
	}
	return m.fillThrottle.delayBlock(ctx, func() time.Duration {
		return m.config.Transport.GetScheduler().GetYieldInterval(pages.getSizeBytes())
	})
}

// shouldPostponeFill reports whether a guest that has a filled replica must leave the link to the first fills of other guests, or to a catch-up.
func (u *uploader) shouldPostponeFill() bool {
	m := u.manager
	if !m.dependsOnCopies.Load() || u.hasBeenFilled() || u.copy.isFirstFillRunning() {
		return false
	}
	// A first fill that sends nothing while the link could carry a block of each guest has ended or is stalled.
	roundTime := time.Duration(len(m.listCopies())*blockBytes) * time.Second / time.Duration(max(m.getLinkRate(), 1))
	return u.isInZone && m.isCatchingUp() || time.Since(time.Unix(0, m.firstFillTime.Load())) < maxBlockDelay+roundTime
}
