package hostcontrol

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
)

// retention orders the release of a leaving host and its promises to take a copy or a vote: whichever comes first excludes the other.
type retention struct {
	// expiry is the end of the latest promise.
	expiry time.Time
	// isReleased is true from the decision to release the host until it stops leaving.
	isReleased bool
}

// tryRelease takes the time from which the caller has found that nothing needs the host.
func (r *retention) tryRelease(checkTime time.Time) bool {
	r.isReleased = r.isReleased || r.expiry.Before(checkTime)
	return r.isReleased
}

// handleRetention serves placement.RetentionMethod.
func (c *Controller) handleRetention(_ context.Context, _ ids.HostID, request placement.RetentionRequest) (time.Duration, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isReleased := c.retention.isReleased || c.inputs.Reported.IsReleased
	if isReleased && !request.AcceptsRelease || c.inputs.Retired || c.isRequestingExit.Load() {
		return 0, nil
	}
	lifetime := c.getHostState(c.Transport.GetHost()).GetRemainingLifetime(time.Now())
	if !request.IsQuery && lifetime >= request.MinLifetime {
		c.retention.expiry = time.Now().Add(placement.RetentionTime)
	}
	return lifetime, nil
}
