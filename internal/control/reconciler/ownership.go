package reconciler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

const (
	syncTimeout = time.Second
	// deadlineTolerance is the smallest correction of vmrecord.Record.OwnerDeadline that is committed.
	deadlineTolerance = time.Second
	// A guest that keeps failing is restarted after restartBackoff, doubled per further failure.
	restartBackoff    = 250 * time.Millisecond
	maxRestartBackoff = 30 * time.Second
	// maxDisputeTime is how long an eviction waits while only a minority of the voters has contact with the owner. The
	// others can find a relay meanwhile.
	maxDisputeTime = 15 * time.Second
)

func (r *Reconciler) reconcileOwnership(ctx context.Context, vm ids.VMID) error {
	record, info, _ := vmrecord.Type.GetLocal(r.Groups, vm)
	if !info.IsLeader {
		return nil
	}
	if record.HasOwner() {
		return r.superviseOwner(ctx, record, info)
	}
	if record.Intent == vmrecord.IntentDeleted {
		// The name and the address stay taken while the guest of an evicted owner can still send.
		if remaining := r.fenceDeletedVM(ctx, record); remaining > 0 {
			r.scheduleStep(r.ownershipQueue, vm, remaining)
			return nil
		}
		// The group is the only copy of its unpublished events.
		if err := r.Catalog.PublishVM(ctx, catalog.Summary{Record: record}); err != nil && !errors.Is(err, catalog.ErrRemoved) {
			return err
		}
		return r.Provisioner.DestroyVM(ctx, record)
	}
	// The former owner loses its address now rather than when a new owner is found.
	fenceTimes, released := make(chan time.Time, 1), make(chan error, 1)
	go func() {
		fenceTime, err := r.releaseAddress(ctx, record)
		fenceTimes <- fenceTime
		released <- err
	}()
	var err error
	if record.Intent == vmrecord.IntentRunning && record.RecoveryBlock == nil {
		err = r.placeVM(ctx, record, info, fenceTimes)
	}
	return errors.Join(err, r.reportRecoveryBlock(ctx, record), <-released)
}

// reportRecoveryBlock tells the disk's group of a VM without an owner when a block begins and ends. It fails while that
// group has no majority, so the queue repeats it until the group's hosts return.
func (r *Reconciler) reportRecoveryBlock(ctx context.Context, record vmrecord.Record) error {
	isBlocked := record.RecoveryBlock != nil
	if !isBlocked && !slices.ContainsFunc(record.Events, func(event vmrecord.Event) bool { return event.Type == vmrecord.EventRecoveryBlocked }) {
		return nil
	}
	disk, err := diskrecord.Type.Read(ctx, r.Groups, record.ID)
	if err == nil && disk.NeedsRecoveryBlockReport(record.Epoch, isBlocked) {
		_, err = diskrecord.Type.Propose(ctx, r.Groups, record.ID, diskrecord.ReportRecoveryBlock(record.Epoch, isBlocked))
	}
	return ignoreRejection(err)
}

// ignoreRejection drops the error of a command whose record has changed. The change itself
// triggers the next step.
func ignoreRejection(err error) error {
	if multiraft.IsRejected(err) {
		return nil
	}
	return err
}

func (r *Reconciler) proposeCommand(ctx context.Context, vm ids.VMID, command vmrecord.Command) error {
	_, err := vmrecord.Type.Propose(ctx, r.Groups, vm, command)
	return ignoreRejection(err)
}

func (r *Reconciler) superviseOwner(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo) error {
	status := r.Liveness.GetStatus(record.Owner.Host)
	deadline := hoststate.FromHeartbeats(status).Deadline
	if status.Failed {
		return r.superviseFailedOwner(ctx, record, info, cmp.Or(deadline, record.OwnerDeadline))
	}
	if r.isOwnerDeadlineOutdated(record, status) {
		return r.proposeCommand(ctx, record.ID, vmrecord.SetOwnerDeadline(record.Epoch, deadline))
	}
	// A host that has just begun to watch the owner has no contact, and no failure yet.
	if !record.SilenceTime.IsZero() && !status.Suspect && (status.HasContact || record.Owner.Host == r.Transport.GetHost()) {
		return r.proposeCommand(ctx, record.ID, vmrecord.SetSilenceTime(record.Epoch, time.Time{}))
	}
	isSynced := false
	r.withState(record.ID, func(state *vmState) {
		isSynced = state.syncedRecord.Revision == record.Revision && slices.Equal(state.syncedVoters, info.Voters)
	})
	// Only the owner's own answer proves a restart: the monitor's incarnation may be the older one.
	if isSynced && (status.Incarnation == 0 || status.Incarnation == record.Owner.Incarnation) {
		return nil
	}
	return r.syncOwner(ctx, record, info)
}

// isOwnerDeadlineOutdated is false for a VM with the default failover timeout, whose restart a deadline does not advance.
func (r *Reconciler) isOwnerDeadlineOutdated(record vmrecord.Record, status liveness.Status) bool {
	isRelevant := record.Spec.GetFailoverTimeout() > liveness.FailureTimeout || !record.OwnerDeadline.IsZero()
	return isRelevant && status.Incarnation != 0 && !status.Suspect && hoststate.FromHeartbeats(status).Deadline.Sub(record.OwnerDeadline).Abs() > deadlineTolerance
}

// syncOwner sends record to its owner, and evicts an owner whose agent has restarted without the guest.
func (r *Reconciler) syncOwner(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo) error {
	syncCtx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	err := supervisor.SyncHost(syncCtx, r.Transport, record.Owner.Host, record, info.Voters)
	if errors.Is(err, supervisor.ErrOtherIncarnation) {
		return r.proposeCommand(ctx, record.ID, vmrecord.Evict(record.Epoch, vmrecord.CauseAgentRestart))
	}
	if err == nil {
		r.withState(record.ID, func(state *vmState) { state.syncedRecord, state.syncedVoters = record, info.Voters })
	}
	return err
}

// superviseFailedOwner evicts the owner once its timeout has passed. deadline is zero unless the owner was under notice.
func (r *Reconciler) superviseFailedOwner(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, deadline time.Time) error {
	cause, timeout := vmrecord.CauseHostFailure, record.Spec.GetFailoverTimeout()
	// Only a booted guest on a host that may return is worth a longer wait.
	if !deadline.IsZero() && time.Now().After(deadline) {
		cause, timeout = vmrecord.CauseMissedDeadline, liveness.FailureTimeout
	} else if !record.Booted || record.Intent != vmrecord.IntentRunning || !record.SilenceTime.IsZero() && time.Since(record.SilenceTime) >= timeout {
		timeout = liveness.FailureTimeout
	}
	// Voters that were cut off themselves have lost a healthy owner too, and give it the whole
	// timeout once they are connected again. After a crash that time has passed already.
	silence := r.Liveness.GetWitnessedSilence(record.Owner.Host, info.Voters)
	if silence >= timeout {
		if silence < timeout+maxDisputeTime && r.isOwnerDisputed(ctx, record, info) {
			return fmt.Errorf("the leader of VM %s has lost host %s, but the other voters do not agree", record.Spec.Name, record.Owner.Name)
		}
		return r.evictFailedOwner(ctx, record, info, cause, timeout)
	}
	r.scheduleStep(r.ownershipQueue, record.ID, min(timeout-silence, liveness.FailureTimeout))
	// A new voter knows only its own part of the silence.
	silenceTime := time.Now().Add(-silence)
	if silence >= liveness.FailureTimeout && record.SilenceTime.IsZero() && quorumcheck.ConfirmSilence(ctx, r.Transport, info, record.Owner.Host, liveness.FailureTimeout) {
		return r.proposeCommand(ctx, record.ID, vmrecord.SetSilenceTime(record.Epoch, silenceTime))
	}
	return nil
}

func (r *Reconciler) isOwnerDisputed(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo) bool {
	return len(quorumcheck.ListDisputedHosts(ctx, r.Transport, r.Liveness, info.Voters, []ids.HostID{record.Owner.Host})) > 0
}

func (r *Reconciler) evictFailedOwner(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, cause vmrecord.Cause, timeout time.Duration) error {
	if !quorumcheck.ConfirmSilence(ctx, r.Transport, info, record.Owner.Host, timeout) {
		return fmt.Errorf("a majority of the voters of VM %s has not lost host %s", record.Spec.Name, record.Owner.Name)
	}
	status := r.Liveness.GetStatus(record.Owner.Host)
	r.Logger.Warn("evicting VM", "vm", record.Spec.Name, "owner", record.Owner.Name, "epoch", record.Epoch, "cause", cause,
		"silence", status.Silence.Round(time.Millisecond), "showed_life", status.EffectiveSilence < status.Silence)
	return r.proposeCommand(ctx, record.ID, vmrecord.Evict(record.Epoch, cause))
}

// placeVM returns an error while the VM has to wait, so that the queue tries again. fenceTimes
// receives the result of releaseAddress.
func (r *Reconciler) placeVM(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, fenceTimes <-chan time.Time) error {
	if record.IsSuspended() {
		defer r.scheduleStep(r.ownershipQueue, record.ID, resumeRetryDelay)
		if isChanged, err := r.reviewSavedState(ctx, record); isChanged {
			return err
		}
	}
	if disk, _, _ := diskrecord.Type.GetLocal(r.Groups, record.ID); disk.Lost {
		const reason = "every current copy of the disk is gone; bring back a host that held one, and run evac vm recover if the VM stays down"
		return r.reportWait(ctx, record, vmrecord.EventDiskLost, reason)
	}
	if record.NeedsAddress() {
		return r.reportWait(ctx, record, vmrecord.EventConflict, "the VM has lost its address, and the VM network has no free one")
	}
	if remaining := computeRestartDelay(record, time.Now()); remaining > 0 {
		return fmt.Errorf("VM %s has failed %d times and restarts in %v", record.Spec.Name, record.FailureCount, remaining)
	}
	if err := r.confirmIdentity(ctx, record); err != nil {
		return fmt.Errorf("confirm the name and address of VM %s: %w", record.Spec.Name, err)
	}
	// A VM that was evicted before its first boot has no restart cause, but is displaced too.
	demand := supervisor.GetDemand(record, record.RestartCause != "" || record.Unfenced || record.IsDisplacedByRollout())
	demand.AvoidedHost, demand.AllowsRelocation = findFailedHost(record), demand.Displaced
	owner, err := r.reserveMemory(ctx, record, info, demand)
	if errors.Is(err, placement.ErrNoCapacity) && record.CanDeferResources() {
		return r.proposeCommand(ctx, record.ID, vmrecord.DeferResources(record.Epoch, err.Error()))
	}
	if errors.Is(err, placement.ErrNoCapacity) {
		return errors.Join(err, r.reportWait(ctx, record, vmrecord.EventCapacityNeeded, err.Error()))
	}
	if err != nil {
		return err
	}
	var fenceAge time.Duration
	if record.Unfenced {
		fenceAge = waitForFenceAge(ctx, fenceTimes)
	}
	if _, err = vmrecord.Type.Propose(ctx, r.Groups, record.ID, vmrecord.Assign(record.Epoch, owner, fenceAge)); multiraft.IsRejected(err) {
		r.Placer.CancelReservation(ctx, owner.Host, record.ID)
	}
	return ignoreRejection(err)
}

func (r *Reconciler) reserveMemory(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, demand placement.Demand) (vmrecord.Owner, error) {
	if record.IsSuspended() {
		return r.reserveForResumption(ctx, record, info, demand)
	}
	return r.Placer.ReserveMemory(ctx, demand)
}

// findFailedHost returns the host whose silence or restart caused the VM's latest eviction, or "". That
// host may now be the emptiest, and be about to fail again.
func findFailedHost(record vmrecord.Record) string {
	for _, event := range slices.Backward(record.Events) {
		if event.Type == vmrecord.EventEvicted {
			if event.Cause == vmrecord.CauseAgentRestart || event.Cause == vmrecord.CauseHostFailure {
				return event.PreviousHost
			}
			break
		}
	}
	return ""
}

// reportWait proposes only a new reason, because even a commit without effect triggers the next step.
func (r *Reconciler) reportWait(ctx context.Context, record vmrecord.Record, eventType vmrecord.EventType, reason string) error {
	if record.WaitReason == reason {
		return nil
	}
	return r.proposeCommand(ctx, record.ID, vmrecord.ReportWait(record.Epoch, eventType, reason))
}

// computeRestartDelay returns the rest of the backoff. The first failure has none, and neither has
// an eviction from the future, which a clock difference between hosts can produce.
func computeRestartDelay(record vmrecord.Record, now time.Time) time.Duration {
	if record.FailureCount < 2 {
		return 0
	}
	backoff := min(restartBackoff<<min(record.FailureCount-2, 16), maxRestartBackoff)
	for _, event := range slices.Backward(record.Events) {
		if elapsed := now.Sub(event.Time); event.Type == vmrecord.EventEvicted && elapsed > -maxRestartBackoff {
			return max(backoff-elapsed, 0)
		}
	}
	return 0
}
