package supervisor

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
)

const (
	attemptTimeout = 10 * time.Second
	retryDelay     = 50 * time.Millisecond
)

// retryUntilDecided repeats a proposal whose outcome is unknown.
func retryUntilDecided[Record any](ctx context.Context, propose func(context.Context) (Record, error)) (Record, error) {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		record, err := propose(attemptCtx)
		cancel()
		if err == nil || multiraft.IsRejected(err) || errors.Is(err, multiraft.ErrGroupNotFound) || errors.Is(err, errCutFromVoters) {
			return record, err
		}
		if err := workqueue.Sleep(ctx, retryDelay); err != nil {
			return record, err
		}
	}
}
