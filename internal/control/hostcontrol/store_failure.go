package hostcontrol

import (
	"context"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/network/linksched"
)

// evacuationIdleTimeout is the time without progress of a migration or of a saved state's transfer after which a host with a failed Raft store gives its guests up. Until its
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
		if sentBytes := countMigratedBytes(c.Supervisor.ListInstances()) + c.countSavedStateBytes(); sentBytes != previousBytes || c.canSuspendGuest(ctx) {
			progressTime, previousBytes = time.Now(), sentBytes
		}
	}
}

// countSavedStateBytes returns the uplink's counter of the class in which saved states are copied and loaded, or zero if the host
// holds none. Unlike the progress of a transfer, it also advances while the buffers of the streams drain.
func (c *Controller) countSavedStateBytes() int64 {
	if len(c.Standby.ListPinnedCopies()) == 0 {
		return 0
	}
	return c.Evacuator.Link.GetSentBytes(linksched.ClassMigration)
}

// canSuspendGuest reports whether the suspension of a guest runs or is planned for late in the notice, and its VM's group has a majority.
func (c *Controller) canSuspendGuest(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, evacuationIdleTimeout/2)
	defer cancel()
	return slices.ContainsFunc(c.Supervisor.ListInstances(), func(instance supervisor.InstanceStatus) bool {
		if !instance.IsSuspensionExpected {
			return false
		}
		_, err := vmrecord.Type.Read(ctx, c.Groups, instance.Key.VM)
		return err == nil
	})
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
