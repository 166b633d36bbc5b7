package reconciler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/workqueue"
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

// discardUnusableState proposes the restart of a suspended VM whose timeout has passed, or whose holder says that it has
// lost the state. It reports whether it has done so.
func (r *Reconciler) discardUnusableState(ctx context.Context, record vmrecord.Record) (isDiscarded bool, err error) {
	saved := *record.SavedState
	if !time.Now().Before(record.GetSuspensionDeadline()) {
		message := fmt.Sprintf("the guest has not resumed within %v", record.Spec.GetSuspendTimeout())
		return true, r.proposeCommand(ctx, record.ID, vmrecord.DiscardSavedState(saved, vmrecord.CauseSuspendTimeout, message))
	}
	if err := standby.CheckSavedCopy(ctx, r.Transport, saved.Copy); errors.Is(err, standby.ErrSavedStateLost) {
		message := fmt.Sprintf("host %s no longer has the guest's memory", saved.HolderName)
		return true, r.proposeCommand(ctx, record.ID, vmrecord.DiscardSavedState(saved, vmrecord.CauseSavedStateLost, message))
	}
	return false, nil
}

// reserveForResumption is Placer.ReserveMemory for a suspended VM. It prefers the holder, which needs no link. A silent
// holder costs the VM its memory only when a restart could begin, because waiting is free until then.
func (r *Reconciler) reserveForResumption(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, demand placement.Demand) (owner vmrecord.Owner, err error) {
	saved := *record.SavedState
	status := r.Liveness.GetStatus(saved.Copy.Holder)
	demand.PreemptsMigrations, demand.SuspendsVMs = !status.Suspect, !status.Suspect && !saved.IsForDrain && !record.IsDraining()
	isReserved := false
	if state := r.getHostState(saved.Copy.Holder); state.IsPreferred() && !state.IsDegraded() && !status.Suspect && record.FailureCount == 0 {
		owner, err = r.Placer.ReserveMemoryUnlessBusy(ctx, saved.Copy.Holder, demand)
		isReserved = err == nil
	}
	if !isReserved {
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
	return owner, r.requireHolder(ctx, record, info)
}

// requireHolder returns an error while the holder of the saved state is silent, and discards that state after the VM's
// failover timeout. It returns nil if only this host has lost the holder.
func (r *Reconciler) requireHolder(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo) error {
	saved, timeout := *record.SavedState, record.Spec.GetFailoverTimeout()
	if !r.Liveness.GetStatus(saved.Copy.Holder).Suspect {
		return nil
	}
	silenceErr := fmt.Errorf("host %s, which has the guest's memory, is silent", saved.HolderName)
	if r.Liveness.GetWitnessedSilence(saved.Copy.Holder, info.Voters) < timeout {
		return silenceErr
	}
	if !quorumcheck.ConfirmSilence(ctx, r.Transport, info, saved.Copy.Holder, timeout) {
		return nil
	}
	return errors.Join(silenceErr, r.proposeCommand(ctx, record.ID, vmrecord.DiscardSavedState(saved, vmrecord.CauseSavedStateLost, silenceErr.Error())))
}
