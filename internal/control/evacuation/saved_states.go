package evacuation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/workqueue"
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
	if err == nil && record.IsSuspended() && record.SavedState.Copy == pinned.Copy && e.isLeaving() {
		if record, err = e.moveSavedState(ctx, record); errors.Is(err, standby.ErrSavedStateLost) {
			return nil
		}
	}
	if errors.Is(err, multiraft.ErrGroupNotFound) || err == nil && !record.MayNeedCopy(pinned.Copy) {
		e.Supervisor.Standby.ReleaseSavedCopy(pinned.Copy)
		return nil
	}
	return err
}

// moveSavedState returns the record that names the new holder.
func (e *Evacuator) moveSavedState(ctx context.Context, record vmrecord.Record) (vmrecord.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, savedStateMoveTimeout)
	defer cancel()
	moved, err := e.Supervisor.Standby.CopySavedState(ctx, *record.SavedState)
	if err != nil {
		return record, fmt.Errorf("copy the saved state of VM %s: %w", record.Spec.Name, err)
	}
	e.Logger.Info("moving a saved state", "vm", record.Spec.Name, "holder", moved.HolderName)
	ctx, cancel = context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return vmrecord.Type.Propose(ctx, e.Groups, record.ID, vmrecord.MoveSavedState(moved))
}
