package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/memory/standby"
)

// A resumption is a boot on the verified pages of a saved state; see bootGuest. The stop reasons of this file have no cause, so
// they count as no failure, and the next epoch tries again.

// loadCheckInterval is the period of validateLoad.
const loadCheckInterval = 200 * time.Millisecond

func (s *Supervisor) getHostState(host ids.HostID) hoststate.State {
	return hoststate.View{Members: s.Members, Liveness: s.Liveness}.GetState(host)
}

// validateHostStays precedes a resumption, which releases the saved state. On a host with a notice, the only copy
// of the memory could then end at the deadline.
func (i *instance) validateHostStays() error {
	if i.getHostState(i.Local.Host).HasDeadline() {
		return &stopReason{message: "the host has received a notice before the resumption"}
	}
	return nil
}

// validateLoad returns why the load from source must end.
func (i *instance) validateLoad(source vmrecord.SavedReplica) error {
	if saved := i.getRecord().SavedState; saved != nil && !saved.HasCopy(source.Copy) {
		return &stopReason{message: "the saved state has moved to another host during its load"}
	}
	return i.validateHostStays()
}

// selectSavedCopy prefers the local copy, and then the confirmed one whose holder stays longest.
func (i *instance) selectSavedCopy(saved vmrecord.SavedState) vmrecord.SavedReplica {
	copies := saved.ListCopies()
	if index := slices.IndexFunc(copies, func(listed vmrecord.SavedReplica) bool { return listed.Copy.Holder == i.Local.Host }); index >= 0 || len(copies) == 1 {
		return copies[max(index, 0)]
	}
	best, bestLifetime := copies[0], time.Duration(-1)
	for index, err := range standby.CheckSavedCopies(i.ctx, i.Transport, copies) {
		if lifetime := i.getHostState(copies[index].Copy.Holder).GetRemainingLifetime(time.Now()); err == nil && lifetime > bestLifetime {
			best, bestLifetime = copies[index], lifetime
		}
	}
	return best
}

// loadSavedGuest fills the new guest from saved, and returns the function that continues it after the commit of
// vmrecord.Resume. If the copy that it reads is lost, it proposes its removal.
func (i *instance) loadSavedGuest(saved vmrecord.SavedState) (resumeGuest func(context.Context) error, _ *standby.Load, err error) {
	i.watchers.Go(func() { i.Standby.PaceAllocation(i.ctx, i.region.HoldInstalls) })
	source := i.selectSavedCopy(saved)
	ctx, cancel := context.WithCancelCause(i.ctx)
	defer cancel(nil)
	i.watchers.Go(func() {
		for workqueue.SleepWhileActive(ctx, loadCheckInterval) {
			if err := i.validateLoad(source); err != nil {
				cancel(err)
			}
		}
	})
	saved.Copy, saved.HolderName = source.Copy, source.HolderName
	// Only the leader of the VM's group knows how long a silent holder is worth waiting for, and waits without a guest.
	encoded, load, err := i.Standby.LoadSavedState(ctx, i.key, saved, i.region, liveness.FailureTimeout)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		return nil, nil, context.Cause(ctx)
	case errors.Is(err, standby.ErrSavedStateLost):
		_, _ = i.proposeUntilDecided(i.ctx, i.key.VM, vmrecord.RemoveLostCopy(source.Copy, err.Error())) // After a failure the leader finds the loss.
		return nil, nil, &stopReason{message: err.Error()}
	default:
		i.Ledger.RecordStartFailure(i.key.VM)
		return nil, nil, fmt.Errorf("load the saved state: %w", err)
	}
	guest, err := wire.Decode[savedGuest](encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("decode the saved state: %w", err)
	}
	i.region.SetMissing(memory.NewBitmap(i.region.GetPageCount()))
	i.importNetworkState(guest.Network)
	i.startedProbeHash.Store(guest.StartedProbeHash)
	err = i.runStartStep(i.ctx, func(ctx context.Context) error { return i.guest.Load(ctx, guest.DeviceState) })
	return func(ctx context.Context) error {
		i.region.Activate()
		return i.guest.Resume(ctx, guest.DeviceState)
	}, load, err
}
