package streammigration

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/vm/driver"
)

const (
	// pollInterval is also the link time of a pass over memory that ends the pre-copy.
	pollInterval    = 10 * time.Millisecond
	progressTimeout = 50 * time.Millisecond
	// pausedRank precedes every rank that a planner uses.
	pausedRank = -1
	// deadlineMargin is the time that a cutover needs before a deadline.
	deadlineMargin = time.Second
	// copyBufferBytes is small, because a requested page waits behind what has been read.
	copyBufferBytes = 64 << 10
)

var errClosed = errors.New("the migration stream was closed")

// Sender is the source side of one migration; see migration.Sender. Precopy, Finalize and Close
// must not be called concurrently.
type Sender struct {
	progressMeter
	engine   *Engine
	key      migration.Key
	target   ids.HostID
	migrator driver.StreamMigrator
	// nonZeroBytes estimates what the first pass sends.
	nonZeroBytes int64
	// guest is nil before Precopy and after Close.
	guest driver.OutgoingStream
	// ctx ends when the connection has failed, and at Close.
	ctx    context.Context
	cancel context.CancelCauseFunc
	relays sync.WaitGroup

	optionsMu sync.Mutex
	options   migration.SenderOptions
	stream    *resumableStream
	path      migration.Path
	// closeConnection ends the current connection, or the attempt to open one.
	closeConnection func()
	resumeCount     int64
	// isGuestWaiting is set from the pause on. The device state and the requested pages share the one stream.
	isGuestWaiting bool
}

// NewSender uses the Deadline and the Rank of options. remainingBytes is an estimate of the non-zero memory.
func (e *Engine) NewSender(key migration.Key, target ids.HostID, migrator driver.StreamMigrator, remainingBytes int64, options migration.SenderOptions) *Sender {
	s := &Sender{engine: e, key: key, target: target, migrator: migrator, nonZeroBytes: remainingBytes, options: options, path: migration.Path{Target: target}}
	s.progress = migration.Progress{RemainingBytes: remainingBytes, LastProgress: time.Now()}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// SetDeadline sets the time by which the last page should have arrived.
func (s *Sender) SetDeadline(deadline time.Time) {
	s.optionsMu.Lock()
	defer s.optionsMu.Unlock()
	s.options.Deadline = deadline
}

// SetAwaitingGrant replaces migration.SenderOptions.IsAwaitingGrant.
func (s *Sender) SetAwaitingGrant(isAwaiting bool) {
	s.optionsMu.Lock()
	defer s.optionsMu.Unlock()
	s.options.IsAwaitingGrant = isAwaiting
}

// SetRank orders the stream among the migrations on the link.
func (s *Sender) SetRank(rank int) {
	s.optionsMu.Lock()
	defer s.optionsMu.Unlock()
	if s.options.Rank = rank; s.stream != nil && !s.isGuestWaiting {
		s.stream.getConnection().SetRank(rank)
	}
}

// runUntilFailure calls operate with a context that also ends when the connection fails.
func (s *Sender) runUntilFailure(ctx context.Context, operate func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })()
	return operate(ctx)
}

func (s *Sender) openStreams(ctx context.Context) error {
	stream, err := s.engine.transport.OpenStream(ctx, s.target, streamName, linksched.ClassMigration)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, func() { stream.Close() })
	s.optionsMu.Lock()
	s.stream = newResumableStream(stream, pageHistoryBytes, s.resumeStream)
	s.closeConnection = func() { stream.Close() }
	stream.SetRank(s.options.Rank)
	s.optionsMu.Unlock()
	if err := binary.Write(stream, binary.BigEndian, s.key); err != nil {
		return err
	}
	guest, err := s.migrator.OpenOutgoingStream(ctx)
	if err != nil {
		return err
	}
	s.guest = guest
	// After a failure the monitor stays blocked until Close, so it does not restart the guest.
	s.relays.Go(func() {
		// A write can also fail because the target has finished, so the other direction reports.
		_, _ = io.CopyBuffer(io.MultiWriter(streamWriter{s.ctx, s.stream}, &s.progressMeter), guest, make([]byte, copyBufferBytes))
	})
	s.relays.Go(func() {
		_, err := io.Copy(guest, s.stream)
		if err == nil {
			// The target has closed the stream. If that meant success, the monitor says so soon.
			waitCtx, cancel := context.WithTimeout(s.ctx, deadlineMargin)
			defer cancel()
			err = guest.WaitUntilComplete(waitCtx)
		}
		if err != nil {
			s.cancel(fmt.Errorf("the migration stream to host %s ended early: %w", s.target, err))
		}
	})
	return nil
}

// Precopy returns nil when the guest should be paused. A further call returns at once,
// because the guest's monitor keeps copying by itself.
func (s *Sender) Precopy(ctx context.Context) error {
	if s.guest != nil {
		return context.Cause(s.ctx)
	}
	if err := s.openStreams(ctx); err != nil {
		return err
	}
	var passes passHistory
	for {
		err := s.runUntilFailure(ctx, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, pollInterval)
			defer cancel()
			return s.guest.WaitUntilConverged(ctx)
		})
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || s.ctx.Err() != nil {
			return err
		}
		progress, ok := s.refreshProgress(ctx)
		if !ok {
			continue
		}
		isNewPass := progress.PassCount > max(passes.start.PassCount, 1)
		if isDiverging := passes.recordProgress(progress); s.shouldPause(isNewPass, isDiverging) {
			return nil
		}
	}
}

// refreshProgress returns false if the monitor is busy or has not started its first pass.
func (s *Sender) refreshProgress(ctx context.Context) (driver.StreamProgress, bool) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	reported, err := s.guest.GetProgress(ctx)
	if err != nil || reported.PassCount == 0 {
		return reported, false
	}
	s.updateProgress(func(progress *migration.Progress) {
		// The monitor counts each zero page as a whole one until the first pass has reached it.
		if progress.RemainingBytes = reported.RemainingBytes; reported.PassCount == 1 {
			progress.RemainingBytes = min(reported.RemainingBytes, max(s.nonZeroBytes-progress.SentBytes, 0))
		}
	})
	return reported, true
}

// shouldPause reports whether the pre-copy has converged, or a post-copy should take over. A post-copy blocks the guest
// while it waits for the link, and loses the VM without a shutdown if the deadline cuts it off.
func (s *Sender) shouldPause(isNewPass, isDiverging bool) bool {
	var transferTime time.Duration
	if linkRate := s.engine.transport.GetScheduler().GetRate(); linkRate > 0 {
		transferTime = time.Duration(float64(s.GetProgress().RemainingBytes) / float64(linkRate) * float64(time.Second))
	}
	s.optionsMu.Lock()
	defer s.optionsMu.Unlock()
	switch timeLeft := time.Until(s.options.Deadline); {
	case isNewPass && transferTime <= pollInterval:
		return true
	case s.options.Rank > 1, s.options.IsAwaitingGrant:
		return false
	case s.options.Deadline.IsZero():
		return isDiverging
	default:
		// A post-copy sends each page once, so it meets a deadline that further passes would miss.
		return transferTime < timeLeft && (isDiverging || timeLeft < transferTime*3/2+deadlineMargin)
	}
}

// passHistory remembers the size of the latest pass over memory.
type passHistory struct{ start driver.StreamProgress }

// recordProgress reports whether a pass has begun that is more than half as large as the last.
func (h *passHistory) recordProgress(progress driver.StreamProgress) (isDiverging bool) {
	if progress.PassCount == h.start.PassCount {
		return false
	}
	isDiverging = h.start.PassCount > 0 && 2*progress.RemainingBytes > h.start.RemainingBytes
	h.start = progress
	return isDiverging
}

// Finalize switches over and sends the handoff. The guest must be paused.
func (s *Sender) Finalize(ctx context.Context, deviceState []byte) error {
	s.optionsMu.Lock()
	s.isGuestWaiting = true
	s.stream.getConnection().SetRank(pausedRank)
	s.optionsMu.Unlock()
	return s.runUntilFailure(ctx, func(ctx context.Context) error {
		isPostcopy, err := s.guest.SwitchOver(ctx)
		if err != nil {
			return err
		}
		s.updateProgress(func(progress *migration.Progress) {
			if progress.Postcopy = isPostcopy; !isPostcopy {
				progress.RemainingBytes = 0
			}
		})
		_, err = handoffMethod.Call(ctx, s.engine.transport, s.target, handoffRequest{s.key, migration.Handoff{DeviceState: deviceState, Postcopy: isPostcopy}})
		return err
	})
}

// WaitUntilComplete returns nil when the target has every page.
func (s *Sender) WaitUntilComplete(ctx context.Context) error {
	s.refreshProgress(ctx)
	return s.runUntilFailure(ctx, s.guest.WaitUntilComplete)
}

// Close returns when the guest runs on, or can be resumed if it was paused.
func (s *Sender) Close() {
	s.cancel(errClosed)
	if s.guest != nil {
		s.guest.Close()
		s.guest = nil
	}
	s.relays.Wait()
}
