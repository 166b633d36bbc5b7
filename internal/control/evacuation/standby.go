package evacuation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

const (
	// minRelocationTime spans the migration that makes room and the one that takes it.
	minRelocationTime = 4 * time.Second
	// holderReplyTimeout is how long the searches of other VMs wait for a holder, or for a first search.
	holderReplyTimeout = minSetupTime
)

// reserveOnHolders asks the standby holders of each VM that has no reservation. A holder that is the target has the
// pages without any link. The survivors of a wave lack room for some VMs, so those that lose most elsewhere go first:
// a VM with one holder would load all pages over one link, and one with a fallback in another zone loses little.
func (r *reservations) reserveOnHolders(ctx context.Context, waiting []vmrecord.Record, acceptsZone zoneFilter) {
	oneHolder, severalHolders, withFallback := holderPreferences{}, holderPreferences{}, holderPreferences{}
	for _, record := range waiting {
		switch status, err := r.evacuator.Supervisor.GetInstanceStatus(migration.Key{VM: record.ID, Epoch: record.Epoch}); {
		case err != nil || !hasSubstantialCopy(status):
		case status.Standby.HasRemoteFallback:
			withFallback[record.ID] = status.Standby.Targets
		case status.Standby.Targets[1] == 0:
			oneHolder[record.ID] = status.Standby.Targets
		default:
			severalHolders[record.ID] = status.Standby.Targets
		}
	}
	for _, holders := range [...]holderPreferences{oneHolder, severalHolders, withFallback} {
		r.reserveByPreference(ctx, waiting, holders, acceptsZone)
	}
}

// zoneFilter reports whether record's VM may go to a standby holder in zone.
type zoneFilter func(record vmrecord.Record, zone string) bool

// holderPreferences holds the standby.Status.Targets of some VMs.
type holderPreferences map[ids.VMID][standby.MaxHolderCount]ids.HostID

// reserveByPreference asks each holder in the order of waiting, so that the VMs for which it has no room, and whose
// pages must cross a link, are the smallest.
func (r *reservations) reserveByPreference(ctx context.Context, waiting []vmrecord.Record, holders holderPreferences, acceptsZone zoneFilter) {
	for rank := range standby.MaxHolderCount {
		recordsByHolder := map[ids.HostID][]vmrecord.Record{}
		for _, record := range waiting {
			if holder := holders[record.ID][rank]; holder != 0 && r.shouldReserveOn(record, holder, acceptsZone) {
				recordsByHolder[holder] = append(recordsByHolder[holder], record)
			}
		}
		var requests sync.WaitGroup
		for holder, records := range recordsByHolder {
			requests.Go(func() { r.askHolder(ctx, holder, records) })
		}
		requests.Wait()
	}
}

// askHolder returns after at most holderReplyTimeout, so that a slow or paused holder delays only its own VMs. Those then
// finish their searches in the background.
func (r *reservations) askHolder(ctx context.Context, holder ids.HostID, records []vmrecord.Record) {
	answered, timedOut := make(chan struct{}), make(chan struct{})
	r.setPending(records, true)
	r.evacuator.startTask(func() {
		r.reserveOnHolder(ctx, holder, records)
		select {
		case answered <- struct{}{}:
			return
		case <-timedOut:
		}
		defer r.setPending(records, false)
		for _, record := range records {
			if r.needsReservation(record.ID) {
				r.reserveCapacity(ctx, record)
			}
		}
	})
	select {
	case <-answered:
		r.setPending(records, false)
	case <-time.After(holderReplyTimeout):
		close(timedOut)
	}
}

func (r *reservations) reserveOnHolder(ctx context.Context, holder ids.HostID, records []vmrecord.Record) {
	e := r.evacuator
	for _, record := range records {
		demand := e.getEvacuationDemand(record)
		demand.IsUrgent = e.dependsOnHolder(record) && demand.TimeToDeadline >= minRelocationTime
		switch target, err := e.Placer.ReserveMemoryUnlessBusy(ctx, holder, demand); {
		case err == nil:
			r.addReservation(record.ID, reservation{target: target})
		case !errors.Is(err, placement.ErrNoCapacity):
			return
		case demand.IsUrgent && e.Placer.RequestRoomOn(ctx, holder, demand):
			r.addReservation(record.ID, reservation{target: vmrecord.Owner{Host: holder}, roomDeadline: time.Now().Add(computeRoomTimeout(e.computeCopyTime(record), demand.TimeToDeadline))})
			e.startTask(func() { r.waitForRoom(ctx, record) })
		}
	}
}

// waitForRoom polls the holder that makes room for record's VM. A pass of reservations.run can take seconds.
func (r *reservations) waitForRoom(ctx context.Context, record vmrecord.Record) {
	for isMakingRoom := true; isMakingRoom && workqueue.Sleep(ctx, roomPollInterval) == nil; _, isMakingRoom = r.getTarget(record.ID) {
		r.renewReservation(ctx, record)
	}
	r.evacuator.Wake()
}

// dependsOnHolder reports whether the deadline is too near to count on another target than a standby holder of record's VM.
// Such a VM takes the holder's reservations that have more time, has it move VMs away, and accepts it even if it is avoided.
func (e *Evacuator) dependsOnHolder(record vmrecord.Record) bool {
	return isFullCopyRisky(e.computeCopyTime(record), e.getEvacuationDemand(record).TimeToDeadline)
}

// computeCopyTime returns the link time of the VM's memory, all of which a target without a standby copy has to receive.
func (e *Evacuator) computeCopyTime(record vmrecord.Record) time.Duration {
	return computeLinkTime(record.Spec.MemoryBytes, float64(e.Link.GetConfiguredRate()))
}

// computeRoomTimeout returns how long a VM waits for room on its holder. It leaves the time for a full copy if that is at most
// half, and otherwise only for a suspension.
func computeRoomTimeout(copyTime, timeToDeadline time.Duration) time.Duration {
	if 2*copyTime <= timeToDeadline-StopMargin {
		return timeToDeadline / 2
	}
	return max(timeToDeadline/2, computeTimeToGoal(timeToDeadline)-minSearchTime)
}

// isFullCopyRisky takes the result of computeCopyTime. timeToDeadline is zero in a drain.
func isFullCopyRisky(copyTime, timeToDeadline time.Duration) bool {
	return timeToDeadline > 0 && timeToDeadline < safetyFactor*copyTime
}

func (r *reservations) shouldReserveOn(record vmrecord.Record, host ids.HostID, acceptsZone zoneFilter) bool {
	// If every host is a last resort, the holder is no worse than the others.
	members := r.evacuator.Placer.Members
	member, _ := members.GetMember(host)
	isAvoided := hoststate.FromGossip(member).IsAvoided() && hoststate.IsAnyGossiped(members, hoststate.State.IsPreferred)
	if isAvoided && !r.evacuator.dependsOnHolder(record) || !acceptsZone(record, member.Zone) {
		return false
	}
	if r.evacuator.getHostState(host).IsSuspect() {
		return false // The VM would wait for the timeout of the request.
	}
	// Any other target needs all pages over a link, so one failure excludes a holder only for its backoff.
	return r.needsSearch(record.ID) && !slices.Contains(r.listExcluded(record, r.getFailureCount(record.ID, host) > 1), host)
}
