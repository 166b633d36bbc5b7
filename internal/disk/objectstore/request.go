package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
)

const (
	attemptCount = 3
	// retryDelay is the mean delay before the second attempt. It doubles for the third.
	retryDelay = 100 * time.Millisecond
	// stallTimeout ends an attempt that makes no progress. Waiting for the host's link does not count.
	stallTimeout = 10 * time.Second
	// fetchBurstBytes exceeds the largest quantum of the link scheduler.
	fetchBurstBytes       = 1 << 20
	fetchRatePollInterval = time.Second
)

var (
	controlPriority = FixedPriority(linksched.ClassControl)
	errStalled      = fmt.Errorf("%w: no progress for %v", ErrUnavailable, stallTimeout)
)

type (
	stallRetryKey struct{}
	retryKey      struct{}
	fetchRateKey  struct{}
)

// WithoutStallRetries returns a context whose requests fail at their first stall. It is for callers that have another source.
func WithoutStallRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, stallRetryKey{}, true)
}

// WithoutRetries returns a context whose requests fail at their first error, without a backoff.
func WithoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, retryKey{}, true)
}

// WithoutFetchRate returns a context to whose downloads Connection.BackgroundFetchRate does not apply, whatever their class.
func WithoutFetchRate(ctx context.Context) context.Context {
	return context.WithValue(ctx, fetchRateKey{}, true)
}

// request is one attempt.
type request struct {
	Connection
	store      *Store
	ctx        context.Context
	path       string
	priority   Priority
	stallTimer *time.Timer
	// entityTag is that of the object which download has read.
	entityTag string
}

func (p Priority) isBackground() bool {
	class, _ := p()
	return class >= linksched.ClassRepair
}

// isFinalReply reports whether another attempt would get the same reply.
func isFinalReply(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) || errors.Is(err, ErrNoConditions)
}

// runRequest calls send until it succeeds, at most attemptCount times. A throttled request that is not
// background work continues for stallTimeout, because its caller's longer backoff would lose the quota to others.
func (s *Store) runRequest(ctx context.Context, operation Operation, name string, priority Priority, send func(*request) error) (err error) {
	startTime := time.Now()
	for attempt := 0; attempt < attemptCount || errors.Is(err, ErrThrottled) && !priority.isBackground() && time.Since(startTime) < stallTimeout; attempt++ {
		if attempt > 0 && workqueue.Sleep(ctx, rand.N(retryDelay<<min(attempt, attemptCount))) != nil {
			break
		}
		// A throttling store's quota goes to the requests that a guest or a deadline waits for.
		for priority.isBackground() && s.tracker.isBackingOff() && workqueue.Sleep(ctx, retryDelay) == nil {
		}
		if ctx.Err() != nil {
			break
		}
		if err = s.runAttempt(ctx, operation, name, priority, send); err == nil {
			return nil
		} else if isFinalReply(err) || ctx.Value(retryKey{}) != nil || errors.Is(err, errStalled) && ctx.Value(stallRetryKey{}) != nil {
			break
		}
	}
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	return fmt.Errorf("%s object %s: %w", operation, name, err)
}

func (s *Store) runAttempt(ctx context.Context, operation Operation, name string, priority Priority, send func(*request) error) error {
	connection, err := s.connect()
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		s.tracker.recordResult(err)
		return err
	}
	attemptCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &request{Connection: connection, store: s, ctx: attemptCtx, path: connection.Key.GetDirectory() + name, priority: priority}
	r.stallTimer = time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer r.stallTimer.Stop()
	s.tracker.recordRequest(operation)
	if err = send(r); err != nil && errors.Is(context.Cause(attemptCtx), errStalled) {
		err = errStalled
	}
	if ctx.Err() == nil {
		s.tracker.recordResult(err)
		if errors.Is(err, ErrUnavailable) && s.onUnavailable != nil {
			s.onUnavailable()
		}
	}
	return err
}

// pacedReader reads a body at the rate that the link scheduler grants. A download is slowed through
// the TCP window, which the S3 client keeps small.
type pacedReader struct {
	*request
	direction linksched.Direction
	flow      *linksched.Flow
	source    io.Reader
	// remainingBytes have not been granted yet. grantedBytes have been, but are unread.
	remainingBytes, grantedBytes int
	// fetchRateTime is when BackgroundFetchRate was read.
	fetchRateTime time.Time
}

func (r *request) paceReader(direction linksched.Direction, source io.Reader, sizeBytes int) io.Reader {
	return &pacedReader{request: r, direction: direction, flow: r.store.scheduler.NewFlow(direction, 0, 0), source: source, remainingBytes: sizeBytes, fetchRateTime: time.Now()}
}

func (p *pacedReader) Read(buffer []byte) (int, error) {
	if p.grantedBytes == 0 {
		if p.remainingBytes == 0 {
			return 0, io.EOF
		}
		p.stallTimer.Stop()
		if err := p.acquireQuantum(); err != nil {
			return 0, err
		}
		p.stallTimer.Reset(stallTimeout)
	}
	count, err := p.source.Read(buffer[:min(len(buffer), p.grantedBytes)])
	p.grantedBytes -= count
	return count, err
}

// getFetchRate returns the limit that now applies to p, or zero.
func (p *pacedReader) getFetchRate() int64 {
	if p.direction != linksched.Ingress || !p.priority.isBackground() || p.ctx.Value(fetchRateKey{}) != nil {
		return 0
	}
	if p.BackgroundFetchRate > 0 && time.Since(p.fetchRateTime) >= fetchRatePollInterval {
		if connection, err := p.store.connect(); err == nil {
			p.BackgroundFetchRate = connection.BackgroundFetchRate
		}
		p.fetchRateTime = time.Now()
	}
	return p.BackgroundFetchRate
}

// waitForFetchQuota keeps its reservation, and therefore its turn, unless the fetch rate or the priority changes.
func (p *pacedReader) waitForFetchQuota(byteCount int) error {
	for fetchRate := p.getFetchRate(); fetchRate > 0; fetchRate = p.getFetchRate() {
		p.store.fetchLimiter.SetLimit(rate.Limit(fetchRate))
		reservation := p.store.fetchLimiter.ReserveN(time.Now(), byteCount)
		for reservation.Delay() > 0 && p.getFetchRate() == fetchRate {
			if err := workqueue.Sleep(p.ctx, min(reservation.Delay(), fetchRatePollInterval)); err != nil {
				reservation.Cancel()
				return err
			}
		}
		if reservation.Delay() == 0 {
			return nil
		}
		reservation.Cancel()
	}
	return nil
}

func (p *pacedReader) acquireQuantum() error {
	class, rank := p.priority()
	p.flow.SetPriority(class, rank)
	quantumBytes := min(p.flow.GetLimits().QuantumBytes, p.remainingBytes)
	if err := p.waitForFetchQuota(quantumBytes); err != nil {
		return err
	}
	wireBytes := linksched.EstimateWireBytes(quantumBytes)
	select {
	case <-p.flow.RequestBytes(wireBytes):
	case <-p.ctx.Done():
		p.flow.CancelRequest()
		return p.ctx.Err()
	}
	p.flow.RecordTransfer(wireBytes, wireBytes)
	p.store.tracker.recordBytes(p.direction, class, wireBytes)
	p.remainingBytes, p.grantedBytes = p.remainingBytes-quantumBytes, quantumBytes
	return nil
}
