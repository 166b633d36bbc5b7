package hostcontrol

import (
	"context"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/control/supervisor"
)

// evacuationIdleTimeout is the time without progress of a migration after which a host with a failed Raft store gives its guests up. Until its
// agent has restarted, its groups lack a voter, which may be why nothing can move.
const evacuationIdleTimeout = 5 * time.Second

// EvacuateAfterStoreFailure returns when the guests and the saved states, which would end with the agent, have left or cannot leave.
// It takes at most ExpectedNotice. A migration needs no local Raft store. Disk replicas and votes outlast the agent, and are not awaited.
func (c *Controller) EvacuateAfterStoreFailure(ctx context.Context) {
	hasVolatileState := func() bool { return len(c.Supervisor.ListInstances())+len(c.Standby.ListPinnedCopies()) > 0 }
	if !hasVolatileState() || c.isOnlyAgent() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.ExpectedNotice)
	defer cancel()
	c.isRequestingExit.Store(true)
	c.Disks.ExpectReturn()
	c.ApplyChange(Change{exitDeadline: time.Now().Add(c.ExpectedNotice)})
	progressTime, previousBytes := time.Now(), int64(0)
	for (hasVolatileState() || c.IsForwarding()) && time.Since(progressTime) < evacuationIdleTimeout && workqueue.SleepWhileActive(ctx, releasePollInterval) {
		if sentBytes := countMigratedBytes(c.Supervisor.ListInstances()); sentBytes != previousBytes {
			progressTime, previousBytes = time.Now(), sentBytes
		}
	}
}

// countMigratedBytes returns the bytes that the outgoing migrations have sent, if their VMs' groups have committed them.
func countMigratedBytes(instances []supervisor.InstanceStatus) (sentBytes int64) {
	for _, instance := range instances {
		if instance.Outgoing != nil && instance.Record.Migration != nil {
			sentBytes += instance.Outgoing.SentBytes
		}
	}
	return sentBytes
}
