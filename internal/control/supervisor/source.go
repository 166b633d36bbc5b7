package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
)

const (
	// preparationTimeout bounds BeginMigration and the start of the target's guest.
	preparationTimeout = 10 * time.Second
	// stallTimeout is how long a parked source waits for progress before it proposes the abort.
	stallTimeout = 2 * time.Second
	// notifyTimeout bounds messages that only speed up what the receiver would find out itself.
	notifyTimeout = 300 * time.Millisecond
	// pollInterval is how often either end of a post-copy checks that the other is still there.
	pollInterval = 500 * time.Millisecond
)

// sendGuest runs one migration. It returns nil if the guest still runs here.
func (i *instance) sendGuest(outgoing *outgoingMigration) error {
	start := time.Now()
	defer close(outgoing.done)
	defer outgoing.endPreemption()
	defer i.cancelOnTargetFailure(outgoing)()
	key := migration.Key{VM: i.key.VM, Epoch: outgoing.epoch}

	var pauseStart time.Time
	var deviceState []byte
	err := i.prepareTarget(outgoing)
	if err == nil {
		sender, closeSender := i.openSender(key, outgoing)
		defer closeSender()
		i.mu.Lock()
		outgoing.phase, outgoing.sender = PhasePrecopy, sender
		i.mu.Unlock()
		// The request for the outcome is sent ahead, so that the pause pays only for its reply.
		committed := i.awaitCommit(outgoing, key)
		outgoing.waitUntilDequeued()
		i.holdAt(outgoing.ctx, failpoint.Precopy, outgoing)
		if err = i.runPrecopy(outgoing, sender); err == nil {
			pauseStart = time.Now()
			// After a failed pause the abort resumes the guest, if it is still alive.
			if deviceState, err = i.parkGuest(outgoing); err == nil {
				stopDuration := time.Since(pauseStart)
				err = i.handOver(outgoing, deviceState, committed)
				i.logger.Debug("handover ended", "stop", stopDuration, "total", time.Since(pauseStart))
			}
		}
	}
	if err != nil {
		if outgoing.ctx.Err() != nil {
			err = context.Cause(outgoing.ctx)
		}
		if aborted, endErr := i.abortMigration(outgoing, key, deviceState, err); aborted {
			outgoing.err = fmt.Errorf("VM %s to host %s: %w: %w", i.name, outgoing.Target.Name, ErrAborted, err)
			return endErr
		}
	}
	outgoing.result.Pause = time.Since(pauseStart)
	if outgoing.err = i.finishDeparture(outgoing, key); outgoing.err != nil {
		return outgoing.err
	}
	progress := outgoing.sender.GetProgress()
	outgoing.result.Duration, outgoing.result.SentBytes, outgoing.result.Postcopy = time.Since(start), progress.SentBytes, progress.Postcopy
	i.logger.Info("migrated", "target", outgoing.Target.Name, "duration", outgoing.result.Duration,
		"pause", outgoing.result.Pause, "sent_bytes", progress.SentBytes, "postcopy", progress.Postcopy)
	return errDeparted
}

// A pre-copy that ended more than maxPrecopyAge ago is continued before the pause, because the guest
// has written more pages since. A group that is always that slow gets maxPrecopyAttempts.
const (
	maxPrecopyAge      = 20 * time.Millisecond
	maxPrecopyAttempts = 3
)

// runPrecopy returns nil when the guest should be paused. A VM that is still arriving sends its
// pages onward as they come, but is handed over only when it has all of them: the record names one
// page source, and a VM never depends on more than two hosts.
func (i *instance) runPrecopy(outgoing *outgoingMigration, sender memorySender) error {
	ctx, target := outgoing.ctx, outgoing.Target.Host
	for attempt := 1; ; attempt++ {
		if err := sender.Precopy(ctx); err != nil {
			return err
		}
		start := time.Now()
		if incoming := i.getIncoming(); incoming != nil {
			if err := cmp.Or(i.waitForSignal(ctx, incoming.ended), context.Cause(i.ctx)); err != nil {
				return err
			}
		}
		// The target commits inside the pause, so it waits out an election while the guest runs.
		callStart := time.Now()
		if _, err := retryUntilDecided(ctx, func(ctx context.Context) (struct{}, error) {
			return findLeaderMethod.Call(ctx, i.Transport, target, i.key.VM)
		}); err != nil {
			return err
		}
		if time.Since(start) < maxPrecopyAge || attempt == maxPrecopyAttempts {
			return nil
		}
		if time.Since(callStart) >= maxPrecopyAge {
			i.preemptForMigration(outgoing)
		}
	}
}

// cancelOnTargetFailure returns a function that ends the watch.
func (i *instance) cancelOnTargetFailure(outgoing *outgoingMigration) func() {
	target := outgoing.Target
	release := i.Liveness.Watch(target.Host)
	unsubscribe := i.Liveness.Subscribe(func(host ids.HostID) {
		if host == target.Host && i.Liveness.GetStatus(host).Suspect {
			outgoing.cancel(fmt.Errorf("host %s has been silent for %v", target.Name, liveness.SuspectTimeout))
		}
	})
	return func() {
		unsubscribe()
		release()
	}
}

func (i *instance) holdAt(ctx context.Context, name failpoint.Name, outgoing *outgoingMigration) {
	i.Failpoints.Hold(ctx, name, i.name, outgoing.Target.Name, func(held bool) {
		i.mu.Lock()
		defer i.mu.Unlock()
		outgoing.held = held
		if sender, ok := outgoing.sender.(*migration.Sender); ok && name == failpoint.Postcopy {
			sender.HoldPostcopy(held)
		}
	})
}

func (i *instance) prepareTarget(outgoing *outgoingMigration) error {
	ctx, cancel := context.WithTimeout(outgoing.ctx, preparationTimeout)
	defer cancel()
	record, err := i.proposeUntilDecided(ctx, i.key.VM, vmrecord.BeginMigration(i.key.Epoch, outgoing.epoch, outgoing.Target))
	if err != nil {
		return fmt.Errorf("begin the migration: %w", err)
	}
	i.updateRecord(record)
	record.Events = nil
	request := prepareRequest{Record: record, Voters: i.Groups.GetHints(i.key.VM.GetGroup(ids.KindVM))}
	if _, err := prepareMethod.Call(ctx, i.Transport, outgoing.Target.Host, request); err != nil {
		return fmt.Errorf("prepare the target: %w", err)
	}
	return nil
}

// awaitCommit returns a channel that is closed when the target reports the commit. If the target
// reports a failure, the migration is canceled.
func (i *instance) awaitCommit(outgoing *outgoingMigration, key migration.Key) <-chan struct{} {
	committed := make(chan struct{})
	i.watchers.Go(func() {
		for {
			_, err := awaitCommitMethod.Call(outgoing.ctx, i.Transport, outgoing.Target.Host, key)
			switch {
			case err == nil:
				close(committed)
				return
			case errors.Is(err, ErrNoInstance):
				outgoing.cancel(err)
			}
			if workqueue.Sleep(outgoing.ctx, retryDelay) != nil {
				return
			}
		}
	})
	return committed
}

func (i *instance) parkGuest(outgoing *outgoingMigration) ([]byte, error) {
	i.mu.Lock()
	i.state, outgoing.phase = stateParked, PhaseCutover
	i.mu.Unlock()
	i.port.Hold()
	ctx, cancel := context.WithTimeout(i.ctx, preparationTimeout)
	defer cancel()
	return i.guest.Pause(ctx)
}

// handOver returns nil if the target reports the commit. Otherwise the outcome is unknown.
func (i *instance) handOver(outgoing *outgoingMigration, deviceState []byte, committed <-chan struct{}) error {
	i.holdAt(outgoing.ctx, failpoint.Cutover, outgoing)
	pauseStart := time.Now()
	i.watchers.Go(func() {
		for workqueue.Sleep(outgoing.ctx, stallTimeout/4) == nil {
			if min(time.Since(pauseStart), time.Since(outgoing.sender.GetProgress().LastProgress)) > stallTimeout {
				outgoing.cancel(fmt.Errorf("the cutover made no progress for %v", stallTimeout))
			}
		}
	})
	if err := outgoing.sender.Finalize(outgoing.ctx, deviceState); err != nil {
		return err
	}
	select {
	case <-committed:
		return nil
	case <-outgoing.ctx.Done():
		return context.Cause(outgoing.ctx)
	}
}

// abortMigration reports whether the migration is over without a commit, and if so, why the
// instance cannot continue. A parked guest stays parked until the VM group has decided.
func (i *instance) abortMigration(outgoing *outgoingMigration, key migration.Key, deviceState []byte, reason error) (aborted bool, err error) {
	outgoing.cancel(reason)
	parked := i.getState() == stateParked
	ctx := i.ctx
	if !parked {
		// The target cannot commit without the last pages, so the abort is only bookkeeping,
		// which the next sync repeats if it fails here.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, notifyTimeout)
		defer cancel()
	}
	record, err := i.proposeUntilDecided(ctx, i.key.VM, vmrecord.AbortMigration(i.key.Epoch, key.Epoch, reason.Error()))
	if parked && errors.Is(err, vmrecord.ErrConflict) && record.Booted && record.BootID == i.getRecord().BootID {
		return false, nil
	}
	i.logger.Info("migration aborted", "target", outgoing.Target.Name, "reason", reason)
	if parked && err == nil {
		outgoing.sender.Close()
		if err = i.guest.Resume(i.ctx, deviceState); err != nil {
			err = &stopReason{cause: vmrecord.CauseGuestExit, message: fmt.Sprintf("resume: %v", err)}
		} else {
			i.startDelivery()
		}
	}
	if record.ID == i.key.VM {
		i.updateRecord(record)
	}
	i.mu.Lock()
	i.outgoing, i.record.LastEpoch = nil, max(i.record.LastEpoch, key.Epoch)
	i.mu.Unlock()
	i.abandonTarget(outgoing, key, reason)
	if !parked {
		return true, nil
	}
	return true, err
}

// abandonTarget tells the target, in the background, that no more pages will come.
func (i *instance) abandonTarget(outgoing *outgoingMigration, key migration.Key, reason error) {
	request := abandonRequest{Key: key, Cause: vmrecord.CausePostcopyFailure, Message: reason.Error()}
	if stop, ok := errors.AsType[*stopReason](reason); ok && stop.cause != "" {
		request.Cause = stop.cause
	}
	i.group.Go(func() {
		ctx, cancel := context.WithTimeout(i.Supervisor.ctx, preparationTimeout)
		defer cancel()
		_, _ = abandonMethod.Call(ctx, i.Transport, outgoing.Target.Host, request)
	})
}
