package evacuation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

// A VM's standby pages reach its target without this host's link, but can take several times as
// long as its other pages. Such VMs therefore begin their migrations early, queued: the targets load
// in parallel, and each VM gets the link in turn, those that are loaded first. A load starts no
// earlier than it must, because hashing and loading everything at once delays the guests.

const (
	// maxStartedCount bounds the running migrations at which another queued one begins.
	maxStartedCount = 32
	// Queued migrations begin maxLoadInterval apart, because their handshakes and hashing delay guest
	// packets. The interval is at most the link's backlog divided by backlogDivisor.
	maxLoadInterval = 150 * time.Millisecond
	backlogDivisor  = 3
	// A load starts when the link has work left for loadSetupTime plus loadTimeFactor times the
	// load's expected duration. The factor allows for a holder that serves several loads.
	loadSetupTime  = 500 * time.Millisecond
	loadTimeFactor = 3
	// minCopyFraction is about what two sources lose by sometimes sharing a target's link.
	minCopyFraction = 0.1
)

var errNoticeEnded = errors.New("the host is no longer leaving")

// hasSubstantialCopy reports whether the standby copy is a reason to choose the target and to start
// early. A smaller one is still loaded, when the VM's turn comes.
func hasSubstantialCopy(instance supervisor.InstanceStatus) bool {
	return float64(instance.Standby.CurrentBytes) > minCopyFraction*float64(instance.Profile.NonZeroBytes)
}

func isQueued(instance supervisor.InstanceStatus) bool {
	return instance.Outgoing != nil && instance.Outgoing.Queued
}

func isLoading(instance supervisor.InstanceStatus) bool {
	return isQueued(instance) && (instance.Outgoing.Phase == supervisor.PhasePreparing || instance.Outgoing.DelegatedBytes > 0)
}

// sortLoadedFirst keeps the order of waiting otherwise.
func sortLoadedFirst(waiting []supervisor.InstanceStatus) []supervisor.InstanceStatus {
	loading := slices.DeleteFunc(slices.Clone(waiting), func(instance supervisor.InstanceStatus) bool { return !isLoading(instance) })
	return append(slices.DeleteFunc(slices.Clone(waiting), isLoading), loading...)
}

// estimateTransferBytes returns the wire bytes that an instance which has not used the link yet
// will send over it.
func estimateTransferBytes(instance supervisor.InstanceStatus, linkRate int64) int64 {
	profile, loadedBytes := instance.Profile, instance.Standby.CurrentBytes
	if outgoing := instance.Outgoing; outgoing != nil && outgoing.Phase == supervisor.PhasePrecopy {
		loadedBytes = profile.NonZeroBytes - (outgoing.RemainingBytes - outgoing.DelegatedBytes)
	}
	loadedBytes = min(max(loadedBytes, 0), profile.NonZeroBytes)
	profile.NonZeroBytes -= loadedBytes
	return migration.EstimateBytes(profile, linkRate) + standby.EstimateHashBytes(loadedBytes)
}

// getTarget returns the host that a waiting instance will move to.
func (e *Evacuator) getTarget(instance supervisor.InstanceStatus) (vmrecord.Owner, bool) {
	if isQueued(instance) {
		return instance.Outgoing.Target, true
	}
	return e.reservations.getTarget(instance.Key.VM)
}

// isLoadDue reports whether a load must start now to end before the link has sent its backlog.
// The duration is unknown without a read rate, or if the pages cross the holder's link. An unclaimed
// link is not sending its backlog, which may be stuck at a slow target.
func isLoadDue(status standby.Status, target ids.HostID, backlog time.Duration, isLinkUnclaimed bool) bool {
	if isLinkUnclaimed || status.LoadBytesPerSecond == 0 || status.Holder != target {
		return true
	}
	return (backlog - loadSetupTime).Seconds() <= loadTimeFactor*float64(status.CurrentBytes)/float64(status.LoadBytesPerSecond)
}

// estimateBacklog returns the link time of the migrations that this evacuator has begun.
func (e *Evacuator) estimateBacklog(plan Plan) time.Duration {
	linkRate := e.Link.GetAverageRate()
	e.mu.Lock()
	defer e.mu.Unlock()
	var byteCount int64
	for key := range e.started {
		if index := slices.IndexFunc(plan.Saved, func(transfer Transfer) bool { return transfer.VM == key.VM }); index >= 0 {
			byteCount += plan.Saved[index].Bytes
		}
	}
	return EstimateDuration(byteCount, linkRate)
}

// startLoads begins a queued migration for one of waiting that has a target and standby pages whose
// load is due. It returns those that need none.
func (e *Evacuator) startLoads(waiting []supervisor.InstanceStatus, plan Plan, deadline time.Time) []supervisor.InstanceStatus {
	backlog := e.estimateBacklog(plan)
	var due []dueLoad
	waiting = slices.DeleteFunc(waiting, func(instance supervisor.InstanceStatus) bool {
		target, ok := e.reservations.getTarget(instance.Key.VM)
		if !ok || isQueued(instance) || !hasSubstantialCopy(instance) || e.countStarted() >= maxStartedCount {
			return false
		}
		if isLoadDue(instance.Standby, target.Host, backlog, e.isLinkUnclaimed) {
			due = append(due, dueLoad{key: instance.Key, target: target, status: instance.Standby})
		}
		return true
	})
	if len(due) > 0 && time.Since(e.lastLoadTime) >= max(planInterval, min(maxLoadInterval, backlog/backlogDivisor)) {
		next := selectNextLoad(due, backlog)
		e.lastLoadTime = time.Now()
		e.startMigration(supervisor.MigrationRequest{Key: next.key, Target: next.target, Deadline: getTransferDeadline(deadline), Queued: true}, nil)
	}
	return waiting
}

type dueLoad struct {
	key    migration.Key
	target vmrecord.Owner
	status standby.Status
}

// getRemoteBytes returns the standby pages that have to cross the target's link.
func (l dueLoad) getRemoteBytes() int64 {
	if l.status.Holder == l.target.Host {
		return 0
	}
	return l.status.CurrentBytes
}

// selectNextLoad returns the largest load that crosses a link, since it can outlast all other
// transfers together. It returns the first of due if there is none, or if this link has no backlog.
func selectNextLoad(due []dueLoad, backlog time.Duration) dueLoad {
	if backlog == 0 {
		return due[0]
	}
	return slices.MaxFunc(due, func(a, b dueLoad) int { return cmp.Compare(a.getRemoteBytes(), b.getRemoteBytes()) })
}

func (e *Evacuator) countStarted() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.started)
}

// cancelQueued follows the end of a notice. It reports whether any migration is still running.
func (e *Evacuator) cancelQueued() bool {
	if e.countStarted() == 0 {
		return false
	}
	for _, instance := range e.Supervisor.ListInstances() {
		if isQueued(instance) {
			_ = e.Supervisor.CancelMigration(instance.Key, errNoticeEnded) // It fails if the migration has ended.
		}
	}
	return true
}

// reserveOnHolders asks, in parallel, the standby holder of each VM that has no reservation. A
// holder that is the target loads the pages from its disk, without any link.
func (r *reservations) reserveOnHolders(ctx context.Context, waiting []vmrecord.Record) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, record := range waiting {
		status, err := r.evacuator.Supervisor.GetInstanceStatus(migration.Key{VM: record.ID, Epoch: record.Epoch})
		if err != nil || !hasSubstantialCopy(status) || !r.shouldReserveOn(record, status.Standby.Holder) {
			continue
		}
		requests.Go(func() {
			if target, err := r.evacuator.Placer.ReserveMemoryUnlessBusy(ctx, status.Standby.Holder, supervisor.GetDemand(record, true)); err == nil {
				r.addReservation(record.ID, target)
			}
		})
	}
}

func (r *reservations) shouldReserveOn(record vmrecord.Record, host ids.HostID) bool {
	// If every host is a last resort, the holder is no worse than the others.
	members := r.evacuator.Placer.Members
	if member, _ := members.GetMember(host); member.LastResort && slices.ContainsFunc(members.ListMembers(), placement.IsPreferred) {
		return false
	}
	return r.needsReservation(record.ID) && !slices.Contains(r.listExcluded(record, true), host)
}
