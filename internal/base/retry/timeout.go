package retry

import (
	"context"
	"errors"
	"time"
)

// maxTimeoutFactor is the most by which delay extends a timeout of WithTimeout.
const maxTimeoutFactor = 4

var errExpired = errors.New("the timeout has expired without delay")

// WithTimeout is context.WithTimeout for a step whose repetition would discard its work. The timeout is renewed, for
// maxTimeoutFactor periods in all, if the host sees delay when it expires: any other host would then be late too.
func (l *WorkLimit) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	bounded, cancel := context.WithTimeout(parent, maxTimeoutFactor*timeout)
	expiring, expire := context.WithCancelCause(bounded)
	go func() {
		ticker := time.NewTicker(timeout)
		defer ticker.Stop()
		for {
			select {
			case <-expiring.Done():
				return
			case <-ticker.C:
				if !l.hasDelay() {
					expire(errExpired)
				}
			}
		}
	}()
	return renewedContext{bounded, expiring}, cancel
}

// ExtendTimeout returns how long WithTimeout would wait if the current delay lasted.
func (l *WorkLimit) ExtendTimeout(timeout time.Duration) time.Duration {
	if l.hasDelay() {
		return maxTimeoutFactor * timeout
	}
	return timeout
}

// renewedContext has the deadline and the values of its Context, and ends with expiring, which derives from that.
type renewedContext struct {
	context.Context
	expiring context.Context
}

func (c renewedContext) Done() <-chan struct{} { return c.expiring.Done() }

func (c renewedContext) Err() error {
	err := c.expiring.Err()
	if err != nil && errors.Is(context.Cause(c.expiring), errExpired) {
		return context.DeadlineExceeded
	}
	return err
}
