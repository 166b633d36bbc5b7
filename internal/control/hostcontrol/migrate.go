package hostcontrol

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// settleTimeout is how long a requested migration waits for its VM to finish booting or arriving.
const settleTimeout = 10 * time.Second

// MigrateRequest asks the owner of a VM to move it.
type MigrateRequest struct {
	Key migration.Key
	// Target is zero to let the owner choose.
	Target ids.HostID
}

// The methods are called on the VM's owner.
var (
	MigrateMethod         = transport.Method[MigrateRequest, supervisor.MigrationResult]{Name: "host.migrate", Class: linksched.ClassControl}
	CancelMigrationMethod = transport.Method[migration.Key, struct{}]{Name: "host.cancel-migration", Class: linksched.ClassControl}
)

// handleMigrate lets the migration outlive its caller; only CancelMigrationMethod ends it early.
func (c *Controller) handleMigrate(ctx context.Context, _ ids.HostID, request MigrateRequest) (supervisor.MigrationResult, error) {
	record, err := c.waitUntilMovable(ctx, request.Key)
	if err != nil {
		return supervisor.MigrationResult{}, err
	}
	// A requested move is not an emergency, so it leaves the evacuation reserve alone.
	demand := supervisor.GetDemand(record, c.GetState().IsLeaving())
	var target vmrecord.Owner
	if request.Target != 0 {
		demand.AllowsColocation = demand.Displaced
		target, err = c.Placer.ReserveMemoryOn(ctx, request.Target, demand)
	} else {
		target, err = c.Placer.ReserveMemory(ctx, demand, record.Owner.Host)
	}
	if err != nil {
		return supervisor.MigrationResult{}, err
	}
	defer c.Evacuator.YieldLinkToDeadlines(request.Key, target)()
	result, err := c.Supervisor.Migrate(c.ctx, supervisor.MigrationRequest{Key: request.Key, Target: target})
	if err != nil {
		c.Placer.CancelReservation(ctx, target.Host, request.Key.VM)
	}
	return result, err
}

func (c *Controller) waitUntilMovable(ctx context.Context, key migration.Key) (vmrecord.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for {
		status, err := c.Supervisor.GetInstanceStatus(key)
		if err == nil && status.Movable && status.Incoming == nil {
			return status.Record, nil
		}
		if status.Outgoing != nil {
			return vmrecord.Record{}, supervisor.ErrBusy
		}
		if workqueue.Sleep(ctx, 10*time.Millisecond) != nil {
			return vmrecord.Record{}, errors.Join(supervisor.ErrBusy, err)
		}
	}
}

func (c *Controller) handleCancelMigration(_ context.Context, _ ids.HostID, key migration.Key) (struct{}, error) {
	return struct{}{}, c.Supervisor.CancelMigration(key, supervisor.ErrCanceled)
}
