package reconciler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/memory/standby"
)

const (
	// resumeRetryDelay is the time between two searches for a suspended VM.
	resumeRetryDelay = time.Second
	// A suspended VM holds its reservation for priorityDelay before it uses it. Every suspended VM of a higher priority
	// searches once meanwhile, and takes the reservation if it finds no other memory.
	priorityDelay = resumeRetryDelay + 500*time.Millisecond
	// reservationCheckCount is how often the reservation is renewed during priorityDelay.
	reservationCheckCount = 6
)

// reviewSavedState proposes the change that the time or the holders require of a suspended VM's record, and reports whether
// there is one.
func (r *Reconciler) reviewSavedState(ctx context.Context, record vmrecord.Record) (isChanged bool, err error) {
	saved := *record.SavedState
	if !time.Now().Before(record.GetSuspensionDeadline()) {
		message := fmt.Sprintf("the guest has not resumed within %v", record.Spec.GetSuspendTimeout())
		return true, r.proposeCommand(ctx, record.ID, vmrecord.DiscardSavedState(saved, vmrecord.CauseSuspendTimeout, message))
	}
	if record.IsDraining() && !time.Now().Before(record.Drain.EndTime) {
		return true, r.proposeCommand(ctx, record.ID, vmrecord.EndDrain(record.Drain.EndTime, "its timeout has passed while the guest was suspended"))
	}
	copies := saved.ListCopies()
	var staying, failed vmrecord.SavedCopy
	for index, err := range standby.CheckSavedCopies(ctx, r.Transport, copies) {
		switch listed, state := copies[index], r.getHostState(copies[index].Copy.Holder); {
		case errors.Is(err, standby.ErrSavedStateLost):
			message := fmt.Sprintf("host %s no longer has the guest's memory", listed.HolderName)
			return true, r.proposeCommand(ctx, record.ID, vmrecord.RemoveLostCopy(listed.Copy, message))
		case err == nil && !state.IsLeaving():
			staying = listed.Copy
		case err != nil && state.IsFailed():
			failed = listed.Copy
		}
	}
	if staying.Holder != 0 && failed.Holder != 0 && standby.VerifySavedCopy(ctx, r.Transport, saved, staying) == nil {
		return true, r.proposeCommand(ctx, record.ID, vmrecord.RemoveSavedCopy(failed, staying))
	}
	deadline := r.getHoldersDeadline(record)
	if record.Spec.GetFailoverTimeout() > liveness.FailureTimeout && deadline.Sub(record.OwnerDeadline).Abs() > deadlineTolerance {
		return true, r.proposeCommand(ctx, record.ID, vmrecord.SetOwnerDeadline(record.Epoch, deadline))
	}
	return false, nil
}

// getHoldersDeadline returns when the last holder of the saved state ends, or zero if one has no notice.
func (r *Reconciler) getHoldersDeadline(record vmrecord.Record) (latest time.Time) {
	for _, listed := range record.SavedState.ListCopies() {
		status := r.Liveness.GetStatus(listed.Copy.Holder)
		deadline := hoststate.FromHeartbeats(status).Deadline
		if status.Suspect || status.Incarnation == 0 {
			deadline = cmp.Or(deadline, record.OwnerDeadline)
		}
		if deadline.IsZero() {
			return deadline
		} else if deadline.After(latest) {
			latest = deadline
		}
	}
	return latest
}

// reserveForResumption is Placer.ReserveMemory for a suspended VM. It prefers a holder, which needs no link.
func (r *Reconciler) reserveForResumption(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, demand placement.Demand) (owner vmrecord.Owner, err error) {
	answering := slices.DeleteFunc(record.SavedState.ListCopies(), func(listed vmrecord.SavedReplica) bool { return r.Liveness.GetStatus(listed.Copy.Holder).Suspect })
	if len(answering) == 0 {
		return r.reserveDespiteSilence(ctx, record, info, demand)
	}
	demand.PreemptsMigrations, demand.SuspendsVMs = true, !record.SavedState.IsForDrain && !record.IsDraining()
	if !slices.ContainsFunc(answering, func(listed vmrecord.SavedReplica) bool {
		if state := r.getHostState(listed.Copy.Holder); !state.IsPreferred() || state.IsDegraded() || record.FailureCount > 0 {
			return false
		}
		owner, err = r.Placer.ReserveMemoryUnlessBusy(ctx, listed.Copy.Holder, demand)
		return err == nil
	}) {
		if owner, err = r.Placer.ReserveMemory(ctx, demand); err != nil {
			return owner, err
		}
	}
	demand.AllowsColocation = true // The search has decided that.
	for range reservationCheckCount {
		if err := workqueue.Sleep(ctx, priorityDelay/reservationCheckCount); err != nil {
			return owner, err
		}
		if owner, err = r.Placer.ReserveMemoryOn(ctx, owner.Host, demand); err != nil {
			return owner, fmt.Errorf("VM %s has lost its reservation: %s", record.Spec.Name, err.Error())
		}
	}
	return owner, nil
}

// reserveDespiteSilence replaces reserveForResumption while all holders are silent. They cost the VM its memory only after its
// failover timeout or their deadlines, and when a restart could begin, because waiting is free until then. It succeeds if only
// this host has lost them.
func (r *Reconciler) reserveDespiteSilence(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, demand placement.Demand) (vmrecord.Owner, error) {
	saved, timeout := *record.SavedState, record.Spec.GetFailoverTimeout()
	if deadline := r.getHoldersDeadline(record); !deadline.IsZero() && time.Now().After(deadline) {
		timeout = liveness.FailureTimeout
	}
	silenceErr := fmt.Errorf("host %s, which has the guest's memory, is silent", saved.HolderName)
	if slices.ContainsFunc(saved.ListCopies(), func(listed vmrecord.SavedReplica) bool {
		return r.Liveness.GetWitnessedSilence(listed.Copy.Holder, info.Voters) < timeout
	}) {
		if r.Liveness.GetStatus(saved.Copy.Holder).Failed {
			reason := fmt.Sprintf("that host is silent, and the VM restarts after %v of silence", timeout)
			return vmrecord.Owner{}, errors.Join(silenceErr, r.reportWait(ctx, record, "", reason))
		}
		return vmrecord.Owner{}, silenceErr
	}
	owner, err := r.Placer.ReserveMemory(ctx, demand)
	if err != nil || slices.ContainsFunc(saved.ListCopies(), func(listed vmrecord.SavedReplica) bool {
		return !quorumcheck.ConfirmSilence(ctx, r.Transport, info, listed.Copy.Holder, timeout)
	}) {
		return owner, err
	}
	return owner, errors.Join(silenceErr, r.proposeCommand(ctx, record.ID, vmrecord.DiscardSavedState(saved, vmrecord.CauseSavedStateLost, silenceErr.Error())))
}
