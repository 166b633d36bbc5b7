package supervisor

import (
	"context"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/workqueue"
)

const (
	probeCheckInterval = 100 * time.Millisecond
	// maxUrgentProbeDelay bounds the failpoint for a migration with a deadline.
	maxUrgentProbeDelay = 5 * time.Second
)

// precopyUntilProbed repeats the pre-copy while failpoint.Unprobed applies, so that the wait does not lengthen the pause.
func (o *outgoingMigration) precopyUntilProbed() error {
	err := o.runPrecopyUntilFailpoint()
	for startTime := time.Now(); err == nil && time.Since(startTime) < o.getMaxProbeDelay(); {
		if workqueue.Sleep(o.handoffCtx, probeCheckInterval) != nil {
			return context.Cause(o.handoffCtx)
		}
		err = o.runPrecopyUntilFailpoint()
	}
	return err
}

func (o *outgoingMigration) getMaxProbeDelay() time.Duration {
	maxDelay := o.Failpoints.GetMaxHold(failpoint.Unprobed, o.name, o.request.Target.Name)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.options.Deadline.IsZero() {
		return maxDelay
	}
	return min(maxDelay, maxUrgentProbeDelay)
}
