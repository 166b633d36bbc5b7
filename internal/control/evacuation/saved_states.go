package evacuation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/standby"
)

const (
	// pinCheckInterval is how often a holder reads the record of each VM whose saved state it may have.
	pinCheckInterval = 2 * time.Second
	recordTimeout    = 5 * time.Second
	// savedStateMoveTimeout ends a copy to a host that has stopped reading, and for which no heartbeat is missed.
	savedStateMoveTimeout = 10 * time.Minute
)

// watchSavedStates releases the pinned copies of this host that no record needs, and moves the others away if it leaves.
func (e *Evacuator) watchSavedStates() {
	manager, queue := e.Supervisor.Standby, workqueue.New(e.Logger, e.reconcileSavedState)
	defer queue.Close()
	for delay := pinCheckInterval; manager.GetPinSignal().Wait(e.ctx, delay); {
		delay = 0
		for _, pinned := range manager.ListPinnedCopies() {
			queue.Add(pinned)
			delay = pinCheckInterval
		}
	}
}

func (e *Evacuator) reconcileSavedState(ctx context.Context, pinned standby.PinnedCopy) error {
	readCtx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	record, err := vmrecord.Type.Read(readCtx, e.Groups, pinned.VM)
	if err == nil && record.IsSuspended() && record.SavedState.Copy != pinned.Copy && record.MayNeedCopy(pinned.Copy) {
		return e.settleIncomingMove(readCtx, *record.SavedState, pinned)
	}
	if err == nil && record.IsSuspended() && record.SavedState.Copy == pinned.Copy && pinned.IsSealed && e.isLeaving() {
		if record, err = e.moveSavedState(ctx, record); errors.Is(err, standby.ErrSavedStateLost) {
			return nil
		}
	}
	// A holder without a vote knows no host of the group after its agent's restart, and the catalog lists none of a deleted VM.
	isDeleted := errors.Is(err, multiraft.ErrGroupNotFound) || err != nil && catalog.LocateVM(ctx, e.Transport, e.Placer.Members, pinned.VM).IsRemoved
	if isDeleted || err == nil && !record.MayNeedCopy(pinned.Copy) {
		e.Supervisor.Standby.ReleaseSavedCopy(pinned)
		return nil
	}
	return err
}

// settleIncomingMove decides about a copy that the holder of saved has begun on this host. That holder may have ended since,
// and the copy would then keep this host from its release for as long as the VM is suspended.
func (e *Evacuator) settleIncomingMove(ctx context.Context, saved vmrecord.SavedState, pinned standby.PinnedCopy) error {
	if pinned.IsSealed {
		saved.Copy, saved.HolderName = pinned.Copy, e.Supervisor.Local.Name
		_, err := vmrecord.Type.Propose(ctx, e.Groups, pinned.VM, vmrecord.MoveSavedState(saved))
		return err
	}
	if e.isLeaving() || e.getHostState(saved.Copy.Holder).IsFailed() {
		e.Supervisor.Standby.ReleaseSavedCopy(pinned)
	}
	return nil
}

// moveSavedState returns the record that names the new holder.
func (e *Evacuator) moveSavedState(ctx context.Context, record vmrecord.Record) (vmrecord.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, savedStateMoveTimeout)
	defer cancel()
	moved, err := e.Supervisor.Standby.CopySavedState(ctx, *record.SavedState, e.Liveness)
	if err != nil {
		return record, fmt.Errorf("copy the saved state of VM %s: %w", record.Spec.Name, err)
	}
	e.Logger.Info("moving a saved state", "vm", record.Spec.Name, "holder", moved.HolderName)
	ctx, cancel = context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return vmrecord.Type.Propose(ctx, e.Groups, record.ID, vmrecord.MoveSavedState(moved))
}
