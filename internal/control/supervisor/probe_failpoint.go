package supervisor

import (
	"context"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/workqueue"
)

const (
	probeCheckInterval = 100 * time.Millisecond
	// maxProbeDelay exceeds the time in which a drill polls the host and starts a probe.
	maxProbeDelay = 5 * time.Second
)

// precopyUntilProbed repeats the pre-copy while failpoint.Unprobed applies, so that the wait does not lengthen the pause.
func (o *outgoingMigration) precopyUntilProbed() error {
	err := o.runPrecopyUntilFailpoint()
	for deadline := time.Now().Add(maxProbeDelay); err == nil && time.Now().Before(deadline) && o.Failpoints.IsArmed(failpoint.Unprobed, o.name, o.request.Target.Name); {
		if workqueue.Sleep(o.handoffCtx, probeCheckInterval) != nil {
			return context.Cause(o.handoffCtx)
		}
		err = o.runPrecopyUntilFailpoint()
	}
	return err
}
