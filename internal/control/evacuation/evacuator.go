// Package evacuation empties one host before its deadline.
//
// The host plans for itself: BuildPlan is a pure function, which the Evacuator runs again every
// few milliseconds with the measured link rate and the VMs' current sizes. VMs move one after the
// other, because sharing the link lets all of them dirty their pages for longer. The next one
// starts just early enough to keep the link busy, or when the earlier ones cannot fill it.
//
// A transfer starts with a claim on its target's link (ingress.go), so that two sources do not
// share one target while others are idle. A pre-copy changes its target if that is leaving or
// receives too slowly (review.go). A target that has failed is the last choice (failures.go).
//
// While the host is not leaving, the Evacuator only restores anti-affinity (antiaffinity.go).
package evacuation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const planInterval = 20 * time.Millisecond

// Config holds the evacuator's dependencies.
type Config struct {
	Supervisor *supervisor.Supervisor
	Placer     *placement.Placer
	Groups     *multiraft.Node
	Liveness   *liveness.Monitor
	Transport  *transport.Transport
	Link       *linksched.Scheduler
	// WakeSignal has a buffer of one. The supervisor notifies it of changes.
	WakeSignal chan struct{}
	Logger     *slog.Logger
}

// Evacuator is idle until SetNotice is called.
type Evacuator struct {
	Config
	ctx          context.Context
	cancel       context.CancelFunc
	group        sync.WaitGroup
	reservations *reservations
	ingress      ingressClaims
	reports      *workqueue.Queue[migration.Key]
	// instancesChanged wakes repairAntiAffinity.
	instancesChanged workqueue.Signal
	isMakingRoom     atomic.Bool

	mu       sync.Mutex
	leaving  bool
	deadline time.Time
	// goalTime is when the transfers should end, however much of the link the guests would use.
	goalTime time.Time
	// linkDeadline is the placement.Demand.LinkDeadline of the latest plan.
	linkDeadline time.Time
	// started holds the instances whose migration this evacuator is running.
	started    map[migration.Key]bool
	shortages  map[migration.Key]string
	stoppedVMs []string
	// retargetCounts counts the changes of target that slow transfers have caused.
	retargetCounts map[migration.Key]int

	// Only the run goroutine uses the rest.
	// isLinkUnclaimed is set if the last pass found spare link time and no saved VM to give it to.
	isLinkUnclaimed bool
	nextRank        int
	targetLoadTime  time.Time
	lastLoadTime    time.Time
	lastStartTime   time.Time
	windowStart     time.Time
	windowSentBytes int64
	leadMeter       rateMeter
}

// Start returns an idle evacuator.
func Start(config Config) *Evacuator {
	e := &Evacuator{Config: config, started: map[migration.Key]bool{}, shortages: map[migration.Key]string{}, retargetCounts: map[migration.Key]int{}}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.reservations = &reservations{
		evacuator: e, wake: make(chan struct{}, 1),
		held: map[ids.VMID]reservation{}, failures: targetFailures{}, preemptions: map[ids.VMID]preemption{},
	}
	e.reports = workqueue.New(e.Logger, e.commitShortage)
	claimMethod.Handle(e.Transport, e.handleClaim)
	placement.MakeRoomMethod.Handle(e.Transport, e.handleMakeRoom)
	e.instancesChanged = workqueue.NewSignal()
	e.group.Go(e.run)
	e.group.Go(e.repairAntiAffinity)
	e.group.Go(func() { e.reservations.run(e.ctx) })
	return e
}

// Close aborts the migrations that have not reached their cutover.
func (e *Evacuator) Close() {
	e.mu.Lock()
	e.cancel()
	e.mu.Unlock()
	e.group.Wait()
	e.reports.Close()
}

// startTask runs task in the background, unless the evacuator is closed.
func (e *Evacuator) startTask(task func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() == nil {
		e.group.Go(task)
	}
}

// SetNotice starts or ends the evacuation. A zero deadline is a drain.
func (e *Evacuator) SetNotice(leaving bool, deadline time.Time) {
	e.mu.Lock()
	if !deadline.Equal(e.deadline) {
		e.goalTime = time.Now().Add(computeTimeToGoal(time.Until(deadline)))
	}
	e.leaving, e.deadline = leaving, deadline
	clear(e.retargetCounts)
	if !leaving {
		e.stoppedVMs = nil
		for key := range e.shortages {
			e.endShortageLocked(key)
		}
	}
	e.mu.Unlock()
	e.Supervisor.SetDeadline(getTransferDeadline(deadline))
	e.Wake()
}

// Wake makes the evacuator plan again at once.
func (e *Evacuator) Wake() { workqueue.Notify(e.WakeSignal) }

// GetUnplacedBytes returns the memory of the VMs that have to leave and have no reservation yet.
func (e *Evacuator) GetUnplacedBytes() int64 { return e.reservations.getUnplacedBytes() }

// projectEvacuation returns the plan that would be followed with timeToDeadline left.
func projectEvacuation(instances []supervisor.InstanceStatus, linkRate int64, timeToDeadline time.Duration) Plan {
	var transfers []Transfer
	var loads []pendingLoad
	for _, instance := range instances {
		transfer := Transfer{VM: instance.Key.VM, Priority: instance.Record.Spec.Priority}
		switch outgoing := instance.Outgoing; {
		case outgoing == nil || outgoing.Phase == supervisor.PhasePreparing || outgoing.Queued:
			transfer.Bytes = estimateTransferBytes(instance, linkRate)
			if instance.Incoming != nil {
				transfer.Bytes = max(transfer.Bytes, instance.Incoming.SentBytes+convertToWireBytes(instance, instance.Incoming.RemainingBytes))
			}
		case outgoing.Phase >= supervisor.PhaseCutover:
			// Past the cutover the VM is lost unless the transfer ends.
			transfer.Bytes, transfer.Priority = getRemainingWireBytes(instance), math.MaxInt32
		default:
			transfer.Bytes = getRemainingWireBytes(instance)
		}
		transfer.Started = instance.Outgoing != nil && !isQueued(instance)
		transfers, loads = append(transfers, transfer), append(loads, getPendingLoad(instance))
	}
	addReclaimedBytes(transfers, loads, linkRate)
	plan := BuildPlan(transfers, linkRate, timeToDeadline)
	plan.Duration = max(plan.Duration, estimateLoadBound(instances, linkRate))
	return plan
}

func getTransferDeadline(deadline time.Time) time.Time {
	if deadline.IsZero() {
		return deadline
	}
	return deadline.Add(-StopMargin)
}

func (e *Evacuator) run() {
	for {
		var tick <-chan time.Time
		if e.advanceEvacuation() {
			tick = time.After(planInterval)
		}
		select {
		case <-tick:
		case <-e.WakeSignal:
		case <-e.ctx.Done():
			return
		}
	}
}

// advanceEvacuation reports whether work remains.
func (e *Evacuator) advanceEvacuation() bool {
	e.mu.Lock()
	leaving, deadline, goalTime := e.leaving, e.deadline, e.goalTime
	e.mu.Unlock()
	if !leaving {
		e.reservations.setWaiting(nil, nil)
		e.instancesChanged.Notify()
		return e.cancelQueued()
	}
	timeToDeadline := time.Duration(math.MaxInt64)
	if !deadline.IsZero() {
		timeToDeadline = time.Until(deadline)
	}
	if timeToDeadline <= StopMargin {
		e.reservations.keepForRestarts()
		e.recordStoppedVMs()
		e.Supervisor.StopInstances(vmrecord.CauseMissedDeadline, fmt.Sprintf("the deadline of host %s came before the migration ended", e.Supervisor.Local.Name))
		return false
	}
	instances := e.Supervisor.ListInstances()
	plan := projectEvacuation(instances, e.Link.GetAverageRate(), timeToDeadline)
	e.updateLinkDeadline(plan)
	if !deadline.IsZero() {
		e.Link.LimitGuests(linksched.Egress, float64(plan.Bytes)/max(time.Until(goalTime), planInterval).Seconds())
	}
	saved, atRisk := e.selectWaiting(instances, plan.Saved), e.selectWaiting(instances, plan.AtRisk)
	e.reservations.setWaiting(listRecords(saved), listRecords(atRisk))
	e.reviewTransfers(instances, plan, timeToDeadline)
	saved = sortArrivingLast(sortLoadedFirst(e.startLoads(saved, plan, deadline)))
	e.reviewLeadTransfer(instances, plan)
	e.reviewTargetLoads(instances)
	// A VM that is not expected to fit gets only the link time that no other VM can use.
	e.isLinkUnclaimed = e.hasSpareLink(instances) && !e.startNext(instances, saved, deadline, plan)
	if e.isLinkUnclaimed && !slices.ContainsFunc(instances, isTransferring) {
		e.startNext(instances, atRisk, deadline, plan)
	}
	return len(instances) > 0
}

// updateLinkDeadline lets a busy target use up half of the plan's slack, because both times are estimates.
func (e *Evacuator) updateLinkDeadline(plan Plan) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.linkDeadline = (time.Time{}); !e.deadline.IsZero() {
		e.linkDeadline = time.Now().Add((time.Until(e.deadline) - StopMargin - plan.Duration) / 2)
	}
}

// getSearchDemand returns the demand with which to search a target for record's VM.
func (e *Evacuator) getSearchDemand(record vmrecord.Record) placement.Demand {
	demand := supervisor.GetDemand(record, true)
	e.mu.Lock()
	defer e.mu.Unlock()
	demand.LinkDeadline = e.linkDeadline
	return demand
}

// selectWaiting returns the instances of transfers that could start now, in order.
func (e *Evacuator) selectWaiting(instances []supervisor.InstanceStatus, transfers []Transfer) (waiting []supervisor.InstanceStatus) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, transfer := range transfers {
		for _, instance := range instances {
			if instance.Key.VM == transfer.VM && !transfer.Started && (canStart(instance) && !e.started[instance.Key] || isQueued(instance)) {
				waiting = append(waiting, instance)
			}
		}
	}
	return waiting
}

// canStart lets a VM move onward during its post-copy, unless it has standby pages to delegate.
func canStart(instance supervisor.InstanceStatus) bool {
	return instance.Movable && (instance.Incoming == nil || instance.Standby.CurrentBytes == 0)
}

// sortArrivingLast gives VMs in post-copy, whose cutover has to wait, the link time that is left.
func sortArrivingLast(waiting []supervisor.InstanceStatus) []supervisor.InstanceStatus {
	var complete, arriving []supervisor.InstanceStatus
	for _, instance := range waiting {
		if instance.Incoming == nil {
			complete = append(complete, instance)
		} else {
			arriving = append(arriving, instance)
		}
	}
	return append(complete, arriving...)
}

// listRecords omits queued instances, whose targets have allocated their memory.
func listRecords(instances []supervisor.InstanceStatus) (records []vmrecord.Record) {
	for _, instance := range instances {
		if !isQueued(instance) {
			records = append(records, instance.Record)
		}
	}
	return records
}

func isTransferring(instance supervisor.InstanceStatus) bool {
	return instance.Outgoing != nil && instance.Outgoing.Phase < supervisor.PhaseForwarding && !instance.Outgoing.Queued
}

// startNext starts the first of waiting that has a target which is not receiving from this host
// already, or else the first that has a target.
func (e *Evacuator) startNext(instances, waiting []supervisor.InstanceStatus, deadline time.Time, plan Plan) bool {
	var request supervisor.MigrationRequest
	var selected supervisor.InstanceStatus
	for _, instance := range waiting {
		target, ok := e.getTarget(instance)
		if !ok {
			continue
		}
		isFirst := request.Target.Host == 0
		isTargetFree := !slices.ContainsFunc(instances, func(other supervisor.InstanceStatus) bool {
			return isTransferring(other) && other.Outgoing.Target == target
		})
		if isFirst || (isTargetFree && instance.Record.Spec.Priority == selected.Record.Spec.Priority) {
			request.Key, request.Target, request.Queued, selected = instance.Key, target, isQueued(instance), instance
		}
		if isTargetFree {
			break
		}
	}
	if request.Target.Host == 0 {
		return false
	}
	if len(waiting) > 1 || len(plan.AtRisk) > 0 || !e.isPredecessorUnfinished(instances) {
		e.nextRank++
	}
	request.Deadline, request.Rank = getTransferDeadline(deadline), e.nextRank
	e.lastStartTime = time.Now()
	if request.Queued {
		return e.Supervisor.DequeueMigration(request.Key, request.Rank) == nil
	}
	e.startMigration(request, func() vmrecord.Owner { return e.claimTarget(selected, request.Target, plan) })
	return true
}

// startMigration first calls selectTarget, unless it is nil. That may move the reservation.
func (e *Evacuator) startMigration(request supervisor.MigrationRequest, selectTarget func() vmrecord.Owner) {
	e.reservations.takeReservation(request.Key.VM)
	e.mu.Lock()
	e.started[request.Key] = true
	e.mu.Unlock()
	e.group.Go(func() {
		if selectTarget != nil {
			request.Target = selectTarget()
		}
		e.runMigration(request)
	})
}

var errPreempted = errors.New("the link is needed for VMs that can still be saved")

// migrateInstance runs a migration and records what its outcome shows about the target.
func (e *Evacuator) migrateInstance(request supervisor.MigrationRequest) error {
	request.FailureCount = e.reservations.getFailureCount(request.Target.Host)
	_, err := e.Supervisor.Migrate(e.ctx, request)
	switch {
	case err == nil:
		e.reservations.clearFailures(request.Target.Host)
	case errors.Is(err, errPreempted), errors.Is(err, errMemoryPreempted), errors.Is(err, errNoticeEnded), errors.Is(err, placement.ErrNoCapacity):
	default:
		e.reservations.avoidTarget(request.Target.Host)
	}
	return err
}

func (e *Evacuator) runMigration(request supervisor.MigrationRequest) {
	_ = e.migrateInstance(request) // After a failure the next plan includes the VM again.
	e.mu.Lock()
	delete(e.started, request.Key)
	e.endShortageLocked(request.Key)
	e.mu.Unlock()
	e.Wake()
}
