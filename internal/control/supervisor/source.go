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
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

const (
	// pauseTimeout is how long a guest may take to park.
	pauseTimeout = 10 * time.Second
	// A pause waits for congestion to end for at most maxPauseDelay, and at most the time until the
	// deadline divided by pauseDelayDivisor.
	maxPauseDelay     = 1500 * time.Millisecond
	pauseDelayDivisor = 20
	// withdrawalTimeout bounds an abort that is only bookkeeping.
	withdrawalTimeout = 300 * time.Millisecond
)

// outgoingMigration executes the effects of one migration from its instance.
type outgoingMigration struct {
	*instance
	// waitForOutboundFlows is set when the guest is paused.
	waitForOutboundFlows func() error
	request              MigrationRequest
	targetKey            migration.Key
	bootID               ids.BootID
	startTime            time.Time
	// migrationCtx ends with the migration. handoffCtx ends when it has failed or committed.
	migrationCtx, handoffCtx context.Context
	endMigration             context.CancelFunc
	cancelHandoff            context.CancelCauseFunc
	forwarded                chan error
	// result and err are valid once done is closed.
	done   chan struct{}
	result MigrationResult
	err    error

	// Each step, which overlaps no other, sets these for later steps.
	firstLeaderTime time.Time
	pauseTime       time.Time
	deviceState     []byte
	// permitExpiry is when the gateways' permits have expired, even if none acknowledges the revocation.
	permitExpiry  time.Time
	closeSender   func()
	endPreemption context.CancelFunc

	// The instance's mutex guards the rest. Later steps may read sender without it.
	sender                memorySender
	options               migration.SenderOptions
	isHeld, isShortOfTime bool
	// report is set with lifecycle.LoadReported.
	report loadReport
	// progressTime is the sender's LastProgress as of the previous tick.
	progressTime time.Time
}

func (i *instance) newOutgoingMigrationLocked(request MigrationRequest) *outgoingMigration {
	o := &outgoingMigration{
		instance: i, request: request, targetKey: migration.Key{VM: i.key.VM, Epoch: i.record.LastEpoch + 1}, bootID: i.record.BootID, startTime: time.Now(),
		forwarded: make(chan error, 1), done: make(chan struct{}), closeSender: func() {}, endPreemption: func() {},
		options: migration.SenderOptions{Strategy: request.Strategy, Deadline: request.Deadline, Rank: request.Rank}, isShortOfTime: request.IsShortOfTime,
	}
	o.migrationCtx, o.endMigration = context.WithCancel(i.ctx)
	o.handoffCtx, o.cancelHandoff = context.WithCancelCause(o.migrationCtx)
	return o
}

func (o *outgoingMigration) cancelMigration(reason error) {
	o.dispatchEvent(lifecycle.Event{Kind: lifecycle.Canceled, Epoch: o.targetKey.Epoch, Err: reason})
}

func (o *outgoingMigration) applyOptionsLocked() {
	if o.sender == nil {
		return
	}
	o.sender.SetDeadline(o.options.Deadline)
	o.sender.SetRank(o.options.Rank)
	o.sender.SetAwaitingGrant(o.options.IsAwaitingGrant)
	if sender, ok := o.sender.(*migration.Sender); ok {
		sender.SetStrategy(o.options.Strategy)
		sender.SetBehindSchedule(o.options.IsBehindSchedule)
		sender.SetDelegationUnreliable(o.options.IsDelegationUnreliable)
	}
}

func (o *outgoingMigration) holdAt(ctx context.Context, name failpoint.Name) {
	o.Failpoints.Hold(ctx, name, o.name, o.request.Target.Name, func(isHeld bool) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.isHeld = isHeld
		if sender, ok := o.sender.(*migration.Sender); ok && name == failpoint.Postcopy {
			sender.HoldPostcopy(isHeld)
		}
	})
}

func (o *outgoingMigration) prepareTarget(*lifecycle.Event) error {
	ctx, target := o.handoffCtx, o.request.Target
	o.storeOutgoingEpoch(o.targetKey.Epoch)
	newCommand := vmrecord.BeginMigration
	if o.isSuspension() {
		newCommand = vmrecord.BeginSuspension
	}
	record, err := o.proposeUntilDecided(ctx, o.key.VM, newCommand(o.key.Epoch, o.targetKey.Epoch, target))
	if err != nil {
		return fmt.Errorf("begin the migration: %w", err)
	}
	if o.updateRecord(record); o.isSuspension() {
		return o.prepareSuspension()
	}
	record.Events = nil
	request := prepareRequest{Record: record, Voters: o.Groups.GetHints(o.key.VM.GetGroup(ids.KindVM)), CanAdopt: !o.isStreamed()}
	request.StartedProbeHash, request.Counters = o.startedProbeHash.Load(), o.activity.readCounters()
	reply, err := prepareMethod.Call(ctx, o.Transport, target.Host, request)
	if err != nil {
		return fmt.Errorf("prepare the target: %w", err)
	}
	loadOptions := standby.DelegationOptions{IsAdopted: reply.IsAdopted, OmitsRemoteBases: o.request.OmitsRemoteBases}
	o.setSender(o.openSender(o.targetKey, target.Host, loadOptions))
	// The requests are sent ahead, so that the pause pays only for their replies.
	o.operations.Go(o.awaitLoad)
	o.operations.Go(o.awaitCommit)
	return nil
}

func (o *outgoingMigration) setSender(sender memorySender, closeSender func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sender, o.closeSender, o.progressTime = sender, closeSender, sender.GetProgress().LastProgress
	o.applyOptionsLocked()
}

// awaitCommit dispatches the target's report of the commit or of its own end.
func (o *outgoingMigration) awaitCommit() {
	for {
		switch _, err := awaitCommitMethod.Call(o.handoffCtx, o.Transport, o.request.Target.Host, o.targetKey); {
		case err == nil:
			o.dispatchEvent(lifecycle.Event{Kind: lifecycle.CommitReported, Epoch: o.targetKey.Epoch})
			return
		case errors.Is(err, ErrNoInstance):
			o.cancelMigration(err)
			return
		case workqueue.Sleep(o.handoffCtx, retryDelay) != nil:
			return
		}
	}
}

func (o *outgoingMigration) runPrecopy(*lifecycle.Event) error {
	o.holdAt(o.handoffCtx, failpoint.Precopy)
	if o.Failpoints != nil {
		return o.precopyUntilTurn(o.precopyUntilProbed)
	}
	return o.precopyUntilTurn(func() error { return o.sender.Precopy(o.handoffCtx) })
}

func (o *outgoingMigration) findLeader(result *lifecycle.Event) error {
	if o.firstLeaderTime.IsZero() {
		o.firstLeaderTime = time.Now()
	}
	proposer := o.request.Target.Host
	if o.isSuspension() {
		proposer = o.Local.Host
	}
	shortened, startTime := make(chan error, 1), time.Now()
	var gatewayTime time.Duration
	go func() {
		err := o.port.ShortenPermits(o.handoffCtx)
		gatewayTime = time.Since(startTime)
		shortened <- err
	}()
	reply, err := retryUntilDecided(o.handoffCtx, func(ctx context.Context) (leaderReply, error) {
		return findLeaderMethod.Call(ctx, o.Transport, proposer, o.key.VM)
	})
	targetTime := time.Since(startTime) - reply.GroupTime
	err = cmp.Or(err, <-shortened)
	result.PathTime = max(targetTime, gatewayTime)
	o.mu.Lock()
	defer o.mu.Unlock()
	maxDelay := maxPauseDelay
	if !o.options.Deadline.IsZero() {
		maxDelay = min(maxDelay, time.Until(o.options.Deadline)/pauseDelayDivisor)
	}
	result.HasSpareTime, result.IsShortOfTime = time.Since(o.firstLeaderTime) < maxDelay, o.isShortOfTime
	return err
}

// pauseGuest ignores a cancellation, because an interrupted Pause may end the guest.
func (o *outgoingMigration) pauseGuest(result *lifecycle.Event) (err error) {
	o.port.Hold()
	ctx, cancel := context.WithTimeout(o.ctx, pauseTimeout)
	defer cancel()
	o.deviceState, err = o.guest.Pause(ctx)
	if o.isSuspension() {
		result.TransferTime = suspensionCutoverTime
		o.port.RevokePermits()
	} else {
		o.waitForOutboundFlows, o.permitExpiry = o.sendNetworkState(), o.port.StartRevocation()
	}
	if linkRate := o.Transport.GetScheduler().GetRate(); linkRate > 0 {
		result.TransferTime += time.Duration(len(o.deviceState)) * time.Second / time.Duration(linkRate)
	}
	return err
}

func (o *outgoingMigration) sendHandoff(result *lifecycle.Event) error {
	o.holdAt(o.handoffCtx, failpoint.Cutover)
	if err := context.Cause(o.handoffCtx); err != nil {
		return err
	}
	if o.isSuspension() { // The disk has no successor, and is closed as after a stop.
		return o.sender.Finalize(o.handoffCtx, o.deviceState)
	}
	if err := o.waitForOutboundFlows(); err != nil {
		return fmt.Errorf("send the outbound flows: %w", err)
	}
	trailer := handoffTrailer{Disk: o.disk.device.Suspend(), PermitLifetime: max(0, time.Until(o.permitExpiry))}
	err := o.sender.Finalize(o.handoffCtx, appendTrailer(o.deviceState, trailer))
	if result.IsPostcopy = o.sender.GetProgress().Postcopy; err == nil {
		o.port.RevokePermits()
	}
	return err
}

func (o *outgoingMigration) proposeAbort(ctx context.Context) (vmrecord.Record, error) {
	reason := fmt.Sprint(o.getState().Outgoing.Failure)
	record, err := o.proposeUntilDecided(ctx, o.key.VM, vmrecord.AbortMigration(o.key.Epoch, o.targetKey.Epoch, reason))
	if record.ID == o.key.VM {
		o.updateRecord(record)
	}
	return record, err
}

func (o *outgoingMigration) withdrawMigration(*lifecycle.Event) error {
	o.closeSender()
	ctx, cancel := context.WithTimeout(o.ctx, withdrawalTimeout)
	defer cancel()
	_, _ = o.proposeAbort(ctx) // After a failure the next sync repeats it.
	return nil
}

// decideAbort returns when the VM group has decided, however long that takes.
func (o *outgoingMigration) decideAbort(result *lifecycle.Event) error {
	record, err := o.proposeAbort(o.ctx)
	if result.IsCommitted = o.hasCommittedBefore(record, err); result.IsCommitted {
		return nil
	}
	return err
}

// hasCommittedBefore reports whether a proposal was rejected because the boot has moved to a later epoch.
func (o *outgoingMigration) hasCommittedBefore(record vmrecord.Record, err error) bool {
	return errors.Is(err, vmrecord.ErrConflict) && record.Epoch > o.key.Epoch && (record.Booted || record.IsSuspended()) && record.BootID == o.bootID
}

// resumeSource also follows a failed Pause, after which the guest has ended or still runs.
func (o *outgoingMigration) resumeSource(*lifecycle.Event) error {
	o.closeSender()
	o.disk.device.Resume()
	if err := o.guest.Resume(o.ctx, o.deviceState); err != nil {
		return o.getExitReason(err)
	}
	o.port.Deliver(o.deliverPackets)
	return nil
}

// abandonTarget outlives the instance. The supervisor's counter is positive, because run has not returned.
func (o *outgoingMigration) abandonTarget(reason error) {
	if o.isSuspension() { // The holder reads the VM's record.
		return
	}
	request := abandonRequest{Key: o.targetKey, Cause: vmrecord.CausePostcopyFailure, Message: reason.Error()}
	if stop, ok := errors.AsType[*stopReason](reason); ok && stop.cause != "" {
		request.Cause = stop.cause
	}
	o.group.Go(func() {
		ctx, cancel := context.WithTimeout(o.Supervisor.ctx, attemptTimeout)
		defer cancel()
		_, _ = abandonMethod.Call(ctx, o.Transport, o.request.Target.Host, request) // The target also polls.
	})
}

func (o *outgoingMigration) reportOutcomeLocked(err error) {
	defer close(o.done)
	o.endMigration()
	target := o.request.Target.Name
	if err != nil {
		o.logger.Info("migration aborted", "target", target, "reason", err)
		o.result, o.err = MigrationResult{}, fmt.Errorf("VM %s to host %s: %w", o.name, target, err)
		o.record.LastEpoch = max(o.record.LastEpoch, o.targetKey.Epoch)
		if errors.Is(err, ErrAborted) {
			o.outgoing = nil
		}
		return
	}
	progress := o.sender.GetProgress()
	o.result.Owner, o.result.Epoch = o.request.Target, o.targetKey.Epoch
	o.result.Duration, o.result.SentBytes, o.result.Postcopy = time.Since(o.startTime), progress.SentBytes, progress.Postcopy
	if o.isSuspension() {
		o.logger.Info("suspended", "holder", target, "duration", o.result.Duration, "pause", o.result.Pause, "sent_bytes", progress.SentBytes)
		return
	}
	o.logger.Info("migrated", "target", target, "duration", o.result.Duration, "pause", o.result.Pause, "sent_bytes", progress.SentBytes, "postcopy", progress.Postcopy)
}
