package evacuation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/evacuation/completion"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
)

const (
	// firstReplicationRank puts the saved states of a holder behind its own guests, which still have their connections.
	firstReplicationRank = 1 << 20
	// redundancyRetryDelay replaces suspensionRetryDelay for a saved state that is in no danger.
	redundancyRetryDelay = 5 * time.Second
)

// managedReplication is a running copy of a saved state. Evacuator.mu guards it.
type managedReplication struct {
	cancel context.CancelFunc
	lease  managedMigration
	sample progressSample
	// isAbandoned is set once its receiver has been given up.
	isAbandoned bool
	// upload is nil until a host has accepted the copy.
	upload *standby.Replication
}

// estimateWireBytes returns what a copy of the state has yet to send.
func (h *heldState) estimateWireBytes() int64 {
	if h.replication == nil || h.replication.upload == nil {
		return max(h.pinned.WireBytes, 1)
	}
	return max(h.pinned.WireBytes-int64(linksched.EstimateWireBytes(int(h.replication.upload.GetProgress().SentBytes))), 1)
}

// getRescueRank puts a rescue that merely replaces the verification of a successor behind the others.
func (h *heldState) getRescueRank() int {
	if h.action == rescueCopy && slices.ContainsFunc(h.copies, observedCopy.isSuccessor) {
		return 1
	}
	return 0
}

// predictReplications sorts states by getRescueRank and priority, smallest first, and predicts them on an uplink of rate behind guestBytes.
func predictReplications(states []*heldState, guestBytes int64, rate float64, timeToStop time.Duration) []completion.Prediction {
	slices.SortFunc(states, func(a, b *heldState) int {
		return cmp.Or(cmp.Compare(a.getRescueRank(), b.getRescueRank()), cmp.Compare(b.record.Spec.Priority, a.record.Spec.Priority), cmp.Compare(a.estimateWireBytes(), b.estimateWireBytes()), cmp.Compare(a.pinned.VM, b.pinned.VM))
	})
	flows := make([]completion.Flow, len(states))
	for index, held := range states {
		uplink := newLinkUse(localUplink, held.estimateWireBytes(), rate)
		uplink.Delay += computeLinkTime(guestBytes, rate)
		if held.replication != nil {
			uplink.Delay = max(uplink.Delay, held.replication.lease.reply.WaitTime)
		}
		flows[index] = completion.Flow{Options: []completion.Option{{Outcome: completion.OutcomeSuspend, Uses: []completion.Use{uplink}}}, Deadline: timeToStop, IsExcluded: held.lacksHolder}
	}
	return completion.Predict(flows)
}

// runReplications sends the saved states that need another copy, like migrations: in the order of a plan, and each with a lease.
func (e *Evacuator) runReplications() {
	var meter uplinkMeter
	for delay := time.Duration(0); e.heldStatesChanged.Wait(e.ctx, delay); {
		if delay = 0; e.scheduleReplications(&meter) {
			delay = minSetupTime
		}
	}
}

// scheduleReplications reports whether any state needs a copy.
func (e *Evacuator) scheduleReplications(meter *uplinkMeter) bool {
	rate := computeBestRate(e.Link.GetBudget(linksched.Egress))
	isPreceded, isBusy := meter.readShares(time.Now(), e.Link.SumSentBytes(linksched.ClassMigration-1), e.Link.SumSentBytes(linksched.ClassMigration), rate)
	e.mu.Lock()
	defer e.mu.Unlock()
	var states, fitting, late []*heldState
	for _, held := range e.heldStates {
		if held.action >= replicateCopy {
			states = append(states, held)
		} else if held.replication != nil {
			held.replication.cancel()
		}
	}
	timeToStop := noDeadline - StopMargin
	if time.Now().Before(e.deadline) { // A host that outlives its deadline keeps trying.
		timeToStop = max(time.Until(e.deadline)-StopMargin, planInterval)
	}
	for index, prediction := range predictReplications(states, e.plannedBytes, rate, timeToStop) {
		if prediction.Outcome == completion.OutcomeSuspend {
			fitting = append(fitting, states[index])
		} else {
			late = append(late, states[index])
		}
	}
	position := 0
	for _, held := range slices.Concat(fitting, late) {
		if held.replication == nil && position < maxTransferCount && !time.Now().Before(held.retryTime) {
			e.startReplicationLocked(held)
		}
		if held.replication == nil {
			continue
		}
		assigned := Assignment{
			Rank:  firstReplicationRank + position,
			Lease: linksched.Lease{VM: held.pinned.VM, Sender: e.Transport.GetHost(), Class: linksched.ClassMigration, Bytes: held.estimateWireBytes(), MaxRate: int64(rate)},
			claim: linkClaim{Priority: drainPriority, TimeToStop: timeToStop},
		}
		if !e.deadline.IsZero() && slices.Contains(fitting, held) {
			assigned.claim.Priority, assigned.Lease.RequiredRate = held.record.Spec.Priority, int64(rate)
			e.Link.LimitGuests(linksched.Egress, rate)
		}
		if upload := held.replication.upload; upload != nil {
			assigned.claim.Plan = e.claimPlans[upload.GetHolder().Host]
			upload.SetRank(assigned.Rank)
			// On a host that stays, resumptions and migrations precede the first state too.
			e.judgeReceiverLocked(held, rate, isPreceded || isBusy && (position > 0 || e.plannedBytes > 0 || !e.leaving), timeToStop)
		}
		held.replication.lease.assignment = assigned
		position++
	}
	return len(states) > 0
}

func (e *Evacuator) startReplicationLocked(held *heldState) {
	ctx, cancel := context.WithCancel(e.ctx)
	running, record, pinned, isUrgent := &managedReplication{cancel: cancel, lease: managedMigration{startTime: time.Now()}}, held.record, held.pinned, held.action == rescueCopy
	held.replication = running
	e.group.Go(func() {
		defer e.Supervisor.Standby.GetPinSignal().Notify()
		defer cancel()
		err := e.replicateSavedState(ctx, running, record, pinned, isUrgent)
		if errors.Is(err, standby.ErrSavedStateLost) {
			err = errors.Join(err, e.proposeSavedCopyChange(record, vmrecord.RemoveLostCopy(pinned.Copy, err.Error())))
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		held.replication, held.lacksHolder, held.retryTime = nil, running.upload == nil, time.Now().Add(redundancyRetryDelay)
		if held.action == rescueCopy {
			held.retryTime = time.Now().Add(suspensionRetryDelay)
		}
		switch {
		case err == nil:
			held.action, held.slowReceiverCount = keepCopy, 0 // The next reconcileSavedState sees the new copy.
		case running.upload != nil && ctx.Err() == nil:
			e.Logger.Warn("the copy of a saved state has failed", "vm", pinned.Name, "error", err)
			if !errors.Is(err, standby.ErrSavedStateLost) && !errors.Is(err, standby.ErrSavedCopyUnreadable) {
				e.suspensions.failedHolders.addFailure(running.upload.GetHolder().Host, time.Now())
			}
		}
	})
}

func (e *Evacuator) replicateSavedState(ctx context.Context, running *managedReplication, record vmrecord.Record, pinned standby.PinnedCopy, isUrgent bool) error {
	e.mu.Lock()
	avoided, excluded := e.suspensions.failedHolders.listHosts(time.Now(), true), e.suspensions.failedHolders.listHosts(time.Now(), false)
	e.mu.Unlock()
	upload, err := e.Supervisor.Standby.BeginReplication(ctx, *record.SavedState, pinned.Copy, isUrgent, avoided)
	if err != nil && len(excluded) < len(avoided) {
		upload, err = e.Supervisor.Standby.BeginReplication(ctx, *record.SavedState, pinned.Copy, isUrgent, excluded)
	}
	if err != nil {
		return err
	}
	e.mu.Lock()
	running.upload = upload
	upload.SetRank(running.lease.assignment.Rank)
	e.mu.Unlock()
	holder := upload.GetHolder()
	ctx, cancel := e.Liveness.CancelOnFailure(ctx, holder.Host)
	defer cancel()
	defer e.startLease(&running.lease, holder.Host, func(bool) {})()
	added, err := upload.SendPages(ctx)
	if err != nil {
		return err
	}
	e.mu.Lock()
	if held := e.heldStates[pinned.Copy]; held != nil && held.action == rescueCopy {
		held.rescuedCopy = added.Copy
	}
	e.mu.Unlock()
	e.Logger.Info("copied a saved state", "vm", pinned.Name, "holder", holder.Name)
	return e.proposeSavedCopyChange(record, vmrecord.AddSavedCopy(added))
}

func (e *Evacuator) proposeSavedCopyChange(record vmrecord.Record, command vmrecord.Command) error {
	ctx, cancel := context.WithTimeout(e.ctx, recordTimeout)
	defer cancel()
	_, err := vmrecord.Type.Propose(ctx, e.Groups, record.ID, command)
	return err
}
