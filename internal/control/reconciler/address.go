package reconciler

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/route/routelease"
)

const (
	// maxResumeSilence is the longest silence that shows a working owner. A replica with a longer one
	// may only be late in suspecting it.
	maxResumeSilence = liveness.SuspectTimeout / 2
	// releaseTimeout is how long an assignment waits for the address group. The new owner otherwise
	// waits for a whole lease.
	releaseTimeout = 2 * time.Second
)

// suspension describes the latest suspension of an address.
type suspension struct {
	// revision is that of the suspended record, or zero once an owner has a route again.
	revision uint64
	// seenTime is later than the commit.
	seenTime time.Time
}

// observeAddress takes the state of the local replica into account.
func (s *suspension) observeAddress(address addressrecord.Record, now time.Time) {
	switch {
	case address.Suspended && address.Revision != s.revision:
		*s = suspension{revision: address.Revision, seenTime: now}
	case !address.Suspended && address.Owner != 0:
		s.revision = 0
	}
}

// getFenceTime returns a time after which no route lease of an epoch below that of released has
// started. released was committed before now.
func (s *suspension) getFenceTime(released addressrecord.Record, now time.Time) time.Time {
	if s.revision != 0 && released.Revision == s.revision+1 {
		return s.seenTime
	}
	return now
}

// reconcileSuspension lets the route leases of a suspect owner run out during the rest of the failure
// timeout. They last until about its end, so an owner that returns before its eviction loses no packet.
// Suspending takes a majority, whereas any replica that hears the owner, or has a sign of its life, resumes.
func (r *Reconciler) reconcileSuspension(ctx context.Context, vm ids.VMID) error {
	address, info, _ := addressrecord.Type.GetLocal(r.Groups, vm)
	status := r.Liveness.GetStatus(address.Owner)
	var command addressrecord.Command
	switch {
	case address.Suspended && (!status.Suspect || status.HasLifeSign()):
		if !status.HasContact && !status.HasLifeSign() || status.EffectiveSilence > maxResumeSilence {
			return fmt.Errorf("owner %s of suspended address %s has been silent for %v", address.Owner, address.Address, status.Silence)
		}
		command = addressrecord.Resume(address.Revision)
	case !address.Suspended && status.Suspect && info.IsLeader:
		if status.EffectiveSilence < liveness.SuspectTimeout {
			r.scheduleStep(r.suspensionQueue, vm, liveness.SuspectTimeout-status.EffectiveSilence)
			return nil
		}
		// One attempt per silence keeps the majority and a replica that hears the owner from alternating.
		var seenTime time.Time
		r.withState(vm, func(state *vmState) { seenTime = state.suspension.seenTime })
		if time.Since(seenTime) < status.EffectiveSilence {
			return nil
		}
		if !quorumcheck.ConfirmSilence(ctx, r.Transport, info, address.Owner, liveness.SuspectTimeout) {
			return fmt.Errorf("a majority of the voters of address %s does not suspect host %s", address.Address, address.Owner)
		}
		command = addressrecord.Suspend(address.Revision)
	default:
		return nil
	}
	_, err := addressrecord.Type.Propose(ctx, r.Groups, vm, command)
	return ignoreRejection(err)
}

// releaseAddress clears the address of a VM that has no owner. It returns a time after which no route
// lease of an earlier epoch has started, or zero.
func (r *Reconciler) releaseAddress(ctx context.Context, record vmrecord.Record) (fenceTime time.Time, err error) {
	address, _, _ := addressrecord.Type.GetLocal(r.Groups, record.ID)
	if address.Epoch < record.Epoch {
		if address, err = addressrecord.Type.Propose(ctx, r.Groups, record.ID, addressrecord.SetOwner(0, record.Epoch)); err != nil {
			return time.Time{}, ignoreRejection(err)
		}
	}
	r.withState(record.ID, func(state *vmState) { fenceTime = state.suspension.getFenceTime(address, time.Now()) })
	return fenceTime, nil
}

// fenceDeletedVM returns the time until the last route lease of a deleted VM ends.
func (r *Reconciler) fenceDeletedVM(ctx context.Context, record vmrecord.Record) time.Duration {
	var expiry time.Time
	r.withState(record.ID, func(state *vmState) { expiry = state.leaseExpiry })
	if record.Unfenced && expiry.IsZero() {
		ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
		defer cancel()
		// An address group that is destroyed or has no majority renews no lease either.
		fenceTime, _ := r.releaseAddress(ctx, record)
		expiry = cmp.Or(fenceTime, time.Now()).Add(routelease.TakeoverDelay)
		r.withState(record.ID, func(state *vmState) { state.leaseExpiry = expiry })
	}
	return time.Until(expiry)
}

// waitForFenceAge returns the value for vmrecord.Record.FenceAge.
func waitForFenceAge(ctx context.Context, fenceTimes <-chan time.Time) time.Duration {
	select {
	case fenceTime := <-fenceTimes:
		if !fenceTime.IsZero() {
			return time.Since(fenceTime)
		}
	case <-time.After(releaseTimeout):
	case <-ctx.Done():
	}
	return 0
}
