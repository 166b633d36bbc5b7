package supervisor

import (
	"cmp"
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

// selectSavedCopy orders the confirmed copies: the local one first, and then by the lifetime of their holders. Each failure of the
// VM advances to the next, because a holder may pass the check and still supply no block.
func (i *instance) selectSavedCopy(saved vmrecord.SavedState) vmrecord.SavedReplica {
	copies := saved.ListCopies()
	if len(copies) == 1 {
		return copies[0]
	}
	var confirmed []vmrecord.SavedReplica
	for index, err := range standby.CheckSavedCopies(i.ctx, i.Transport, copies) {
		if err == nil {
			confirmed = append(confirmed, copies[index])
		}
	}
	if len(confirmed) > 0 {
		copies = confirmed
	}
	now := time.Now()
	slices.SortStableFunc(copies, func(a, b vmrecord.SavedReplica) int {
		switch i.Local.Host {
		case a.Copy.Holder:
			return -1
		case b.Copy.Holder:
			return 1
		}
		return cmp.Compare(i.getHostState(b.Copy.Holder).GetRemainingLifetime(now), i.getHostState(a.Copy.Holder).GetRemainingLifetime(now))
	})
	return copies[i.getRecord().FailureCount%len(copies)]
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
