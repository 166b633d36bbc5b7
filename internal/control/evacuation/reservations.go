package evacuation

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
)

const (
	renewInterval = placement.ReservationTTL / 4
	// searchRetryDelay is the pause after a pass in which some VM found no room.
	searchRetryDelay = 300 * time.Millisecond
	// roomPollInterval is the pause between two requests to a standby holder that makes room.
	roomPollInterval = 50 * time.Millisecond
)

type reservation struct {
	target    vmrecord.Owner
	renewTime time.Time
	// isForHomeZone is set if the target was chosen only among the hosts of the VM's home zone.
	isForHomeZone bool
	// wasEndangered is set if a wave endangered the target when it was chosen.
	wasEndangered bool
	// roomDeadline, unless it is zero, is how long the VM waits for a target that is making room. Only target.Host is set then.
	roomDeadline time.Time
}

// reservations holds room on other hosts for every VM that waits for its turn, from the notice
// on. New VMs therefore cannot take that room, and a shortage shows at once.
type reservations struct {
	evacuator *Evacuator
	wake      chan struct{}

	mu sync.Mutex
	// waiting holds the VMs that need a reservation, most urgent first.
	waiting  []vmrecord.Record
	held     map[ids.VMID]reservation
	failures targetFailures
	// pending holds the VMs of the running calls of askHolder.
	pending map[ids.VMID]bool
	// startFailures holds, for each VM, the targets that could not start its guest.
	startFailures map[ids.VMID]targetFailures
	// awaitingRelocation has a key for each waiting VM whose search has ended, and is true if the latest ended with placement.ErrRelocationPossible.
	awaitingRelocation map[ids.VMID]bool
	// targetLossTime is when a target with room last began to fail.
	targetLossTime time.Time
	// backoffEnd is when every failed target may be tried again.
	backoffEnd time.Time
}

// setWaiting takes the VMs that fit before the deadline and the others, each in plan order.
func (r *reservations) setWaiting(saved, atRisk []vmrecord.Record) {
	// Largest first packs best.
	slices.SortStableFunc(saved, func(a, b vmrecord.Record) int { return cmp.Compare(b.Spec.MemoryBytes, a.Spec.MemoryBytes) })
	r.mu.Lock()
	defer r.mu.Unlock()
	changed := len(r.waiting) != len(saved)+len(atRisk)
	// A VM that is at risk needs its room to restart, so its priority counts as well.
	r.waiting = slices.Concat(saved, atRisk)
	slices.SortStableFunc(r.waiting, func(a, b vmrecord.Record) int { return cmp.Compare(b.Spec.Priority, a.Spec.Priority) })
	if changed {
		workqueue.Notify(r.wake)
	}
}

// getTarget returns the host that holds or makes room for vm, or zero.
func (r *reservations) getTarget(vm ids.VMID) (_ vmrecord.Owner, isMakingRoom bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := r.held[vm]
	return held.target, !held.roomDeadline.IsZero()
}

// takeReservation hands the reservation of vm to its migration.
func (r *reservations) takeReservation(vm ids.VMID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.held, vm)
	r.waiting = slices.DeleteFunc(slices.Clone(r.waiting), func(record vmrecord.Record) bool { return record.ID == vm })
}

// returnReservation undoes takeReservation. The reservation is renewed in the next pass.
func (r *reservations) returnReservation(record vmrecord.Record, target vmrecord.Owner) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held[record.ID], r.waiting = reservation{target: target, wasEndangered: r.evacuator.Placer.Waves.IsEndangered(target.Host)}, append(slices.Clip(r.waiting), record)
}

// avoidTarget forgets the reservations on host and looks for room elsewhere.
func (r *reservations) avoidTarget(host ids.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addFailureLocked(r.failures, host)
	maps.DeleteFunc(r.held, func(_ ids.VMID, held reservation) bool { return held.target.Host == host })
	workqueue.Notify(r.wake)
}

// avoidTargetFor is avoidTarget for vm alone, whose migration has taken its reservation.
func (r *reservations) avoidTargetFor(vm ids.VMID, host ids.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.startFailures, func(_ ids.VMID, failures targetFailures) bool { return len(failures.listHosts(now, true)) == 0 })
	if r.startFailures[vm] == nil {
		r.startFailures[vm] = targetFailures{}
	}
	r.addFailureLocked(r.startFailures[vm], host)
}

func (r *reservations) addFailureLocked(failures targetFailures, host ids.HostID) {
	if failures[host].count == 0 && !r.evacuator.getHostState(host).IsLeaving() {
		r.targetLossTime = time.Now()
	}
	failures.addFailure(host, time.Now())
	if end := time.Now().Add(computeBackoff(failures[host].count)); end.After(r.backoffEnd) {
		r.backoffEnd = end
	}
}

// mayFindTarget reports whether a later search for vm can succeed without new capacity: a failed target has yet
// to be tried again, or a host may move smaller VMs away.
func (r *reservations) mayFindTarget(vm ids.VMID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.backoffEnd) < liveness.FailureTimeout || r.awaitingRelocation[vm]
}

// mayRegainTarget reports whether a failed search is no shortage yet: a target may be in its first backoff, or its agent may be restarting.
func (r *reservations) mayRegainTarget() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.targetLossTime) < liveness.FailureTimeout
}

// getFailureCount returns how many migrations to host have failed in a row, without the failed starts of other VMs than vm.
func (r *reservations) getFailureCount(vm ids.VMID, host ids.HostID) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failures[host].count + r.startFailures[vm][host].count
}

func (r *reservations) clearFailures(host ids.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.failures, host)
}

func (r *reservations) getUnplacedBytes() (byteCount int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, record := range r.waiting {
		if _, ok := r.held[record.ID]; !ok {
			byteCount += record.Spec.MemoryBytes
		}
	}
	return byteCount
}

func (r *reservations) run(ctx context.Context) {
	for ctx.Err() == nil {
		r.cancelOutdated(ctx)
		r.mu.Lock()
		waiting := r.waiting
		r.mu.Unlock()
		var renewals sync.WaitGroup
		for _, record := range waiting {
			renewals.Go(func() { r.renewReservation(ctx, record) })
		}
		r.reserveByPriority(ctx, waiting)
		renewals.Wait()
		var retry <-chan time.Time
		if len(waiting) > 0 {
			retry = time.After(searchRetryDelay)
		}
		select {
		case <-r.wake:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// reserveByPriority finishes the VMs of one priority before it reserves anything for the next.
func (r *reservations) reserveByPriority(ctx context.Context, waiting []vmrecord.Record) {
	for len(waiting) > 0 {
		count := 1
		for count < len(waiting) && waiting[count].Spec.Priority == waiting[0].Spec.Priority {
			count++
		}
		r.reserveInHomeZones(ctx, waiting[:count])
		r.reserveOnHolders(ctx, waiting[:count], r.evacuator.mayLeaveZone)
		r.reserveOnAnyHosts(ctx, waiting[:count])
		waiting = waiting[count:]
	}
}

// reserveOnAnyHosts searches in the order of waiting. A VM's first search delays the next one by at most holderReplyTimeout.
// Repeated searches do not overlap, because they ask the whole fleet.
func (r *reservations) reserveOnAnyHosts(ctx context.Context, waiting []vmrecord.Record) {
	var searches sync.WaitGroup
	defer searches.Wait()
	for _, record := range waiting {
		if !r.needsSearch(record.ID) {
			continue
		}
		var timeout <-chan time.Time
		if !r.hasSearched(record.ID) {
			timeout = time.After(holderReplyTimeout)
		}
		done := make(chan struct{})
		searches.Go(func() {
			defer close(done)
			r.reserveCapacity(ctx, record)
		})
		select {
		case <-done:
		case <-timeout:
		}
	}
}

// hasSearched reports whether reserveCapacity has ended for vm since it last began to wait.
func (r *reservations) hasSearched(vm ids.VMID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, hasSearched := r.awaitingRelocation[vm]
	return hasSearched
}

// keepForRestarts stops maintaining the reservations without canceling them. Each VM that the deadline
// stops then restarts in its own, instead of racing VMs of a lower priority for the room.
func (r *reservations) keepForRestarts() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = nil
	clear(r.held)
}

func (r *reservations) isWaitingLocked(vm ids.VMID) bool {
	return slices.ContainsFunc(r.waiting, func(record vmrecord.Record) bool { return record.ID == vm })
}

// cancelOutdated cancels the reservations that no VM needs, and those whose hosts a wave has since endangered.
func (r *reservations) cancelOutdated(ctx context.Context) {
	var cancellations sync.WaitGroup
	r.mu.Lock()
	maps.DeleteFunc(r.awaitingRelocation, func(vm ids.VMID, _ bool) bool { return !r.isWaitingLocked(vm) })
	for vm, held := range r.held {
		if !r.isWaitingLocked(vm) || !held.wasEndangered && r.evacuator.Placer.Waves.IsEndangered(held.target.Host) {
			delete(r.held, vm)
			cancellations.Go(func() { r.evacuator.Placer.CancelReservation(ctx, held.target.Host, vm) })
		}
	}
	r.mu.Unlock()
	cancellations.Wait()
}

func (r *reservations) renewReservation(ctx context.Context, record vmrecord.Record) {
	r.mu.Lock()
	held, ok := r.held[record.ID]
	r.mu.Unlock()
	state := hoststate.GetGossipedState(r.evacuator.Placer.Members, held.target.Host)
	if !ok || time.Since(held.renewTime) < renewInterval && state.CanHostVM() && held.roomDeadline.IsZero() {
		return
	}
	// A new search chooses a degraded host again only if no other has room.
	target, err := vmrecord.Owner{}, errTargetDegraded
	if !state.IsDegraded() || r.evacuator.dependsOnHolder(record) {
		target, err = r.evacuator.Placer.ReserveMemoryOn(ctx, held.target.Host, r.evacuator.getEvacuationDemand(record))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held[record.ID] != held || errors.Is(err, placement.ErrNoCapacity) && time.Now().Before(held.roomDeadline) {
		return
	}
	if err != nil {
		if !errors.Is(err, placement.ErrNoCapacity) && !errors.Is(err, errTargetDegraded) {
			r.targetLossTime = time.Now()
		}
		delete(r.held, record.ID)
		workqueue.Notify(r.wake)
		return
	}
	held.target, held.renewTime, held.roomDeadline = target, time.Now(), time.Time{}
	r.held[record.ID] = held
}

// listExcluded returns the hosts that must not become the target of record's VM. With isSelective it
// adds those that have failed and whose backoff has ended.
func (r *reservations) listExcluded(record vmrecord.Record, isSelective bool) []ids.HostID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(r.failures.listHosts(time.Now(), isSelective), r.startFailures[record.ID].listHosts(time.Now(), isSelective),
		r.evacuator.listUnacceptableHosts(), []ids.HostID{record.Owner.Host})
}

func (r *reservations) needsReservation(vm ids.VMID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, isHeld := r.held[vm]
	return !isHeld && r.isWaitingLocked(vm)
}

// needsSearch is needsReservation for the passes of run, which skip a VM while a late holder is being asked for it.
func (r *reservations) needsSearch(vm ids.VMID) bool {
	return r.needsReservation(vm) && !slices.Contains(r.listPendingVMs(), vm)
}

func (r *reservations) listPendingVMs() []ids.VMID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.pending))
}

func (r *reservations) setPending(records []vmrecord.Record, isPending bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, record := range records {
		if r.pending[record.ID] = isPending; !isPending {
			delete(r.pending, record.ID)
		}
	}
}

func (r *reservations) reserveCapacity(ctx context.Context, record vmrecord.Record) {
	demand, avoided := r.evacuator.getSearchDemand(record), r.listExcluded(record, true)
	excluded := r.listExcluded(record, false)
	demand.AllowsRelocation, demand.PreemptsMigrations = len(excluded) == len(avoided), demand.Priority > drainPriority
	demand.MaxWaitTime, demand.SuspendsVMs = r.evacuator.getWaitTime(record.ID)
	target, err := r.evacuator.Placer.ReserveMemory(ctx, demand, avoided...)
	if err != nil && !demand.AllowsRelocation {
		demand.AllowsRelocation = true
		target, err = r.evacuator.Placer.ReserveMemory(ctx, demand, excluded...)
	}
	r.mu.Lock()
	r.awaitingRelocation[record.ID] = errors.Is(err, placement.ErrRelocationPossible)
	r.mu.Unlock()
	if err == nil {
		r.addReservation(record.ID, reservation{target: target})
	} else if errors.Is(err, placement.ErrMakingRoom) {
		r.evacuator.endShortage(record)
	} else if !r.mayRegainTarget() {
		r.evacuator.reportShortage(record, err)
	}
}

func (r *reservations) addReservation(vm ids.VMID, added reservation) {
	added.renewTime, added.wasEndangered = time.Now(), r.evacuator.Placer.Waves.IsEndangered(added.target.Host)
	r.mu.Lock()
	r.held[vm] = added
	r.mu.Unlock()
	r.evacuator.Wake()
}
