package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
)

// pollInterval is how often either end of a migration checks that the other is still there.
const pollInterval = 500 * time.Millisecond

// startForwardingLocked follows the confirmation or the commit.
func (o *outgoingMigration) startForwardingLocked() {
	o.result.Pause, o.hasMigrated = time.Since(o.pauseTime), true
	if !o.isSuspension() {
		o.operations.Go(func() { o.forwarded <- o.port.Forward(o.migrationCtx, o.request.Target.Host, o.targetKey.Epoch) })
	}
}

// closeDisk follows the commit, and does not block.
func (o *outgoingMigration) closeDisk() {
	o.cancelHandoff(lifecycle.ErrMigrated)
	o.operations.Go(func() {
		if o.disk.close(); o.isSuspension() {
			o.forwarded <- nil
		} else if err := o.waitUntilVMLost(); o.migrationCtx.Err() == nil {
			o.stop(err)
		}
	})
}

func (o *outgoingMigration) finishForwarding(*lifecycle.Event) error {
	o.endPreemption()
	return <-o.forwarded
}

// servePages returns nil when the target has every page. The record is a second source of that
// fact, in case the target's last acknowledgement is lost.
func (o *outgoingMigration) servePages(*lifecycle.Event) error {
	ctx := o.migrationCtx
	o.holdAt(ctx, failpoint.Postcopy)
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, pollInterval)
		err := o.sender.WaitUntilComplete(attemptCtx)
		timedOut := attemptCtx.Err() != nil
		cancel()
		record := o.getRecord()
		switch {
		case err == nil, record.Epoch >= o.targetKey.Epoch && record.Booted && record.BootID == o.bootID && record.PageSource != o.Local:
			return nil
		case o.retryRejectedSender(err):
		case ctx.Err() != nil || !timedOut:
			return fmt.Errorf("post-copy: %w", err)
		}
	}
}

// waitUntilVMLost returns when the boot that was handed over has ended, or the migration has.
func (o *outgoingMigration) waitUntilVMLost() error {
	for {
		if err := workqueue.Sleep(o.migrationCtx, pollInterval); err != nil {
			return err
		}
		record, err := retryUntilDecided(o.migrationCtx, func(ctx context.Context) (vmrecord.Record, error) {
			return vmrecord.Type.Read(ctx, o.Groups, o.key.VM)
		})
		if err != nil {
			return err
		}
		if !record.Booted || record.BootID != o.bootID {
			return errors.New("the target has lost the VM")
		}
		o.updateRecord(record)
	}
}

func (s *Supervisor) handleProbeSource(_ context.Context, _ ids.HostID, key migration.Key) (struct{}, error) {
	for _, listed := range s.listInstances() {
		if listed.key.VM == key.VM && listed.mayServePages(key.Epoch) {
			return struct{}{}, nil
		}
	}
	return struct{}{}, fmt.Errorf("host %s has no migration %d: %w", s.Local.Name, key.Epoch, ErrNoInstance)
}
