package supervisor

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
)

// finishDeparture serves the remaining pages and forwards packets after the commit.
func (i *instance) finishDeparture(outgoing *outgoingMigration, key migration.Key) error {
	outgoing.cancel(errDeparted)
	postcopy := outgoing.sender.GetProgress().Postcopy
	i.mu.Lock()
	i.state, outgoing.phase = stateDeparted, PhaseForwarding
	if postcopy {
		outgoing.phase = PhasePostcopy
	}
	i.mu.Unlock()

	ctx, cancel := context.WithCancelCause(i.ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel(nil)
	forwarded := make(chan error, 1)
	tasks.Go(func() { forwarded <- i.port.Forward(ctx, outgoing.Target.Host, key.Epoch) })
	tasks.Go(func() { cancel(i.waitUntilVMLost(ctx)) })
	i.disk.close()
	if postcopy {
		i.holdAt(ctx, failpoint.Postcopy, outgoing)
		if err := i.servePages(ctx, outgoing, key); err != nil {
			i.abandonTarget(outgoing, key, err)
			return fmt.Errorf("post-copy of VM %s: %w", i.name, err)
		}
		i.mu.Lock()
		outgoing.phase = PhaseForwarding
		i.mu.Unlock()
	}
	outgoing.endPreemption()
	if err := <-forwarded; err != nil {
		return fmt.Errorf("forward the packets of VM %s: %w", i.name, err)
	}
	return nil
}

// servePages returns nil when the target has every page. The record is a second source of that
// fact, in case the target's last acknowledgement is lost.
func (i *instance) servePages(ctx context.Context, outgoing *outgoingMigration, key migration.Key) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, pollInterval)
		err := outgoing.sender.WaitUntilComplete(attemptCtx)
		timedOut := attemptCtx.Err() != nil
		cancel()
		record := i.getRecord()
		switch {
		case err == nil, record.Epoch >= key.Epoch && record.Booted && record.PageSource != i.Local && ctx.Err() == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case !timedOut:
			return err
		}
	}
}

// waitUntilVMLost returns when the boot that this instance handed over has ended, or ctx has.
func (i *instance) waitUntilVMLost(ctx context.Context) error {
	bootID := i.getRecord().BootID
	for {
		if err := workqueue.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		record, err := retryUntilDecided(ctx, func(ctx context.Context) (vmrecord.Record, error) {
			return vmrecord.Type.Read(ctx, i.Groups, i.key.VM)
		})
		if err != nil {
			return err
		}
		if !record.Booted || record.BootID != bootID {
			return errors.New("the target has lost the VM")
		}
		i.updateRecord(record)
	}
}

func (s *Supervisor) handleProbeSource(_ context.Context, _ ids.HostID, key migration.Key) (struct{}, error) {
	for _, listed := range s.listInstances() {
		if listed.key.VM == key.VM && listed.isSendingTo(key.Epoch) {
			return struct{}{}, nil
		}
	}
	return struct{}{}, fmt.Errorf("host %s has no migration %d: %w", s.Local.Name, key.Epoch, ErrNoInstance)
}
