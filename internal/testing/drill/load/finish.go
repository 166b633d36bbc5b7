package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/testing/drill/history"
)

const (
	// silenceTimeout ends the final checks of a VM that does not answer VM.INFO.
	silenceTimeout = 15 * time.Second
	// longCallTimeout bounds unfinished seeding and the final VM.VERIFY.
	longCallTimeout = 5 * time.Minute
	// maxRetransmissionTimeout is Linux's TCP_RTO_MAX.
	maxRetransmissionTimeout = 120 * time.Second
)

var errGuestSilent = errors.New("the guest does not answer")

// finishSession stops the load, makes the final checks and records every connection.
func (s *session) finishSession() {
	ctx, cancel := context.WithCancelCause(s.monitorContext)
	defer cancel(nil)
	start := history.Now()
	s.monitorGoroutines.Go(func() {
		if waitUntil(ctx, func() bool { return history.Now().Sub(max(start, s.getGuest().lastSample)) > silenceTimeout }) {
			cancel(errGuestSilent)
		}
	})
	select {
	case <-s.ready:
	case <-ctx.Done():
	case <-time.After(longCallTimeout):
	}
	s.stopLoad()
	s.loadGoroutines.Wait()
	s.monitorWakeup.Notify()
	retransmitted := s.predictLastRetransmission()

	if s.role == rolePrimary && s.setupError == nil {
		// The checker reports a silent guest from the missing evidence.
		if err := s.runFinalChecks(ctx, retransmitted); err != nil && !errors.Is(err, errGuestSilent) {
			s.reportError(fmt.Errorf("final checks: %w", err))
		}
	}
	s.stopDialing()
	s.visitConnections(ctx, (*connection).retireConnection)
	countConnections := func() int64 { return int64(len(s.listConnections())) }
	waitForPendingCalls(ctx, retransmitted, countConnections)

	s.stopMonitor()
	s.monitorGoroutines.Wait()
	waitUntil(context.WithoutCancel(ctx), func() bool { return countConnections() == 0 })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushRequestsLocked()
}

func (s *session) runFinalChecks(ctx context.Context, retransmitted history.Time) error {
	waitForPendingCalls(ctx, retransmitted, s.disk.inFlightCount.Load)
	diskError := s.disk.checkDisk(ctx)
	ctx, cancel := context.WithTimeout(ctx, longCallTimeout)
	defer cancel()
	return errors.Join(diskError, s.verifyMemory(ctx, true))
}

// predictLastRetransmission returns the time by which every pending call will have been sent again.
// With exponential backoff, the next retransmission is no further away than the call is old. A call
// behind a closed window waits for the next probe instead.
func (s *session) predictLastRetransmission() history.Time {
	now := history.Now()
	var backoff time.Duration
	for _, c := range s.listConnections() {
		if _, pendingCount, oldestSend := c.getState(); pendingCount > 0 {
			backoff = max(backoff, now.Sub(oldestSend), c.getWindowProbeInterval())
		}
	}
	return now.Add(min(backoff, maxRetransmissionTimeout))
}

// waitForPendingCalls waits until countPending returns zero. It gives up silenceTimeout after the last
// decrease or after retransmitted, whichever is later. A fixed timeout would let the backlog of a slow
// guest change blocks between their final read and their hash.
func waitForPendingCalls(ctx context.Context, retransmitted history.Time, countPending func() int64) {
	for pendingCount := countPending(); pendingCount > 0; pendingCount = countPending() {
		ctx, cancel := context.WithTimeout(ctx, silenceTimeout+max(0, retransmitted.Sub(history.Now())))
		hasDecreased := waitUntil(ctx, func() bool { return countPending() < pendingCount })
		if cancel(); !hasDecreased {
			return
		}
	}
}
