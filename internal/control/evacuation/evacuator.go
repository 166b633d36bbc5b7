package evacuation

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Config holds the evacuator's dependencies.
type Config struct {
	Supervisor *supervisor.Supervisor
	Placer     *placement.Placer
	Groups     *multiraft.Node
	Catalog    *catalog.Client
	Liveness   *liveness.Monitor
	Transport  *transport.Transport
	Link       *linksched.Scheduler
	// IsRebalancingPaused must not block.
	IsRebalancingPaused func() bool
	// WakeSignal has a buffer of one. The supervisor notifies it of changes.
	WakeSignal chan struct{}
	Logger     *slog.Logger
}

// Evacuator is idle until SetNotice is called.
type Evacuator struct {
	Config
	ctx           context.Context
	cancel        context.CancelFunc
	group         sync.WaitGroup
	reservations  *reservations
	claims        linkClaims
	reports       *workqueue.Queue[migration.Key]
	warningEvents *workqueue.Queue[ids.VMID]
	// instancesChanged wakes repairAntiAffinity.
	instancesChanged workqueue.Signal
	// heldStatesChanged wakes runReplications.
	heldStatesChanged workqueue.Signal
	// relocationSlot serializes the calls of handleMakeRoom.
	relocationSlot      chan struct{}
	isRefreshingRecords atomic.Bool

	mu       sync.Mutex
	leaving  bool
	deadline time.Time
	// isRevoked is that of Snapshot.
	isRevoked bool
	// noticeTime is when deadline was set.
	noticeTime time.Time
	// goalTime is when the transfers should end, however much of the link the guests would use.
	goalTime time.Time
	// linkDeadline is the placement.Demand.LinkDeadline of the latest plan.
	linkDeadline time.Time
	migrations   map[migration.Key]*managedMigration
	shortages    map[migration.Key]string
	stoppedVMs   []string
	// relocated holds the instances that handleMakeRoom is moving, also before the supervisor shows their migrations.
	relocated map[migration.Key]bool
	// announcedMoves holds VM names.
	announcedMoves []string
	attempts       map[migration.Key]Attempts
	suspensions    suspensions
	// claimPlans is that of the latest Decision, and plannedBytes what its migrations and suspensions have yet to send.
	claimPlans   map[ids.HostID][]plannedTransfer
	plannedBytes int64
	heldStates   map[vmrecord.SavedCopy]*heldState
	// loadRetryTimes holds the targets that have refused a load under the current notice.
	loadRetryTimes map[ids.HostID]time.Time
	// pendingWarnings holds the events that warningEvents has yet to store.
	pendingWarnings map[ids.VMID][]warningEvent

	// Only the run goroutine uses the rest.
	lastLoadTime, lastStartTime, lastLogTime time.Time
	meter                                    linkMeter
	warnings                                 map[migration.Key]guestWarning
}

// Start returns an idle evacuator.
func Start(config Config) *Evacuator {
	e := &Evacuator{Config: config, migrations: map[migration.Key]*managedMigration{}, shortages: map[migration.Key]string{}, attempts: map[migration.Key]Attempts{}}
	e.loadRetryTimes, e.claims.byVM = map[ids.HostID]time.Time{}, map[ids.VMID]receivedClaim{}
	e.suspensions, e.heldStates, e.heldStatesChanged = newSuspensions(), map[vmrecord.SavedCopy]*heldState{}, workqueue.NewSignal()
	e.relocationSlot, e.relocated = make(chan struct{}, 1), map[migration.Key]bool{}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.reservations = &reservations{
		evacuator: e, wake: make(chan struct{}, 1), awaitingRelocation: map[ids.VMID]bool{}, pending: map[ids.VMID]bool{},
		held: map[ids.VMID]reservation{}, failures: targetFailures{}, startFailures: map[ids.VMID]targetFailures{},
	}
	e.reports = workqueue.New(e.Logger, e.commitShortage)
	e.warnings, e.warningEvents = map[migration.Key]guestWarning{}, workqueue.New(e.Logger, e.storeWarningEvents)
	e.pendingWarnings = map[ids.VMID][]warningEvent{}
	leaseMethod.Handle(e.Transport, e.handleLease)
	placement.MakeRoomMethod.Handle(e.Transport, e.handleMakeRoom)
	placement.PreemptionMethod.Handle(e.Transport, e.handlePreemption)
	yieldMemoryMethod.Handle(e.Transport, e.handleYieldMemory)
	e.instancesChanged = workqueue.NewSignal()
	e.group.Go(e.run)
	e.group.Go(e.watchTargets)
	e.group.Go(e.repairAntiAffinity)
	e.group.Go(e.rebalanceVMs)
	e.group.Go(e.watchSavedStates)
	e.group.Go(e.runReplications)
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
	e.warningEvents.Close()
}

// startTask runs task in the background, unless the evacuator is closed.
func (e *Evacuator) startTask(task func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() == nil {
		e.group.Go(task)
	}
}

// SetNotice starts or ends the evacuation. A zero deadline is a drain. So is one without isRevoked, at which the agent exits.
func (e *Evacuator) SetNotice(leaving, isRevoked bool, deadline time.Time) {
	e.mu.Lock()
	if !deadline.Equal(e.deadline) {
		e.noticeTime, e.goalTime = time.Now(), time.Now().Add(computeTimeToGoal(time.Until(deadline)))
	}
	if deadline.IsZero() || deadline.After(e.deadline.Add(maxShutdownTime)) {
		e.suspensions.abortForDeadline()
	}
	e.leaving, e.isRevoked, e.deadline = leaving, isRevoked, deadline
	clear(e.attempts)
	clear(e.loadRetryTimes)
	if !leaving {
		e.stoppedVMs = nil
		for key := range e.shortages {
			e.endShortageLocked(key)
		}
	}
	e.mu.Unlock()
	// The heartbeat that announces the notice must show this already.
	e.Liveness.SetMigrating(leaving && len(e.Supervisor.ListInstances()) > 0)
	e.Supervisor.SetDeadline(getTransferDeadline(deadline))
	e.Wake()
}

// Wake makes the evacuator plan again at once.
func (e *Evacuator) Wake() { workqueue.Notify(e.WakeSignal) }

// GetUnplacedBytes returns the memory of the VMs that have to leave and have no reservation yet. It is zero
// without a deadline: such a VM keeps running here, and would hold up every new VM for an unlimited time.
func (e *Evacuator) GetUnplacedBytes() int64 {
	if !e.hasDeadline() {
		return 0
	}
	return e.reservations.getUnplacedBytes()
}

func (e *Evacuator) hasDeadline() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return !e.deadline.IsZero()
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

// watchTargets lets a host that stays, and therefore does not plan, react to the notices of its targets.
func (e *Evacuator) watchTargets() {
	noticeSeen := workqueue.NewSignal()
	defer e.Liveness.Subscribe(func(host ids.HostID) {
		if e.getHostState(host).IsLeaving() {
			noticeSeen.Notify()
		}
	})()
	for noticeSeen.Wait(e.ctx, 0) {
		if !e.getHostState(e.Transport.GetHost()).IsLeaving() {
			e.cancelMovesToLeavingHosts()
		}
	}
}

// advanceEvacuation reports whether work remains.
func (e *Evacuator) advanceEvacuation() bool {
	e.mu.Lock()
	leaving, deadline, noticeTime := e.leaving, e.deadline, e.noticeTime
	e.mu.Unlock()
	if !leaving {
		e.withdrawWarnings()
		e.updateHolderLeases(&Snapshot{}, suspensionPlan{}, Decision{})
		e.endAdoptedShortages()
		e.Liveness.SetMigrating(false)
		e.reservations.setWaiting(nil, nil)
		e.instancesChanged.Notify()
		e.cancelMovesToLeavingHosts()
		return e.cancelQueued()
	}
	timeToDeadline := noDeadline
	if !deadline.IsZero() {
		timeToDeadline = time.Until(deadline)
	}
	if timeToDeadline <= StopMargin {
		e.Liveness.SetMigrating(false)
		e.updateHolderLeases(&Snapshot{}, suspensionPlan{}, Decision{})
		e.reservations.keepForRestarts()
		e.recordStoppedVMs()
		e.Supervisor.StopInstances(vmrecord.CauseMissedDeadline, e.describeMissedDeadline)
		return false
	}
	instances := e.Supervisor.ListInstances()
	if !deadline.IsZero() {
		e.adoptMigrations(instances)
	}
	snapshot := e.takeSnapshot(instances, timeToDeadline)
	e.measureLink(snapshot)
	e.measureSearchTimes(snapshot)
	decision, members := Decide(snapshot), e.Placer.Members.ListMembers()
	lateVMs := snapshot.findLateVMs(decision.Plan, members)
	if decision.Plan.markBlockingVMs(lateVMs) {
		decision = Decide(snapshot)
		lateVMs = snapshot.findLateVMs(decision.Plan, members)
	}
	decision.retainLateGuests(lateVMs)
	planned := snapshot.planSuspensions(decision.Plan, lateVMs, snapshot.getFleetRates(members), computeShutdownTime(deadline, noticeTime))
	decision.yieldToSuspensions(planned)
	e.logProgress(snapshot, decision)
	e.warnGuests(snapshot, lateVMs, planned.expected, deadline, noticeTime)
	e.executeDecision(snapshot, decision, deadline)
	e.executeSuspensions(snapshot, planned, decision)
	e.Liveness.SetMigrating(len(snapshot.Suspending) > 0 || slices.ContainsFunc(snapshot.VMs, func(vm *VM) bool { return !vm.IsUnplaced }))
	return len(instances) > 0
}

// logProgress records once a second, under a deadline, what an operator needs to explain a missed one.
func (e *Evacuator) logProgress(s *Snapshot, decision Decision) {
	if s.TimeToDeadline == noDeadline || len(s.VMs) == 0 || time.Since(e.lastLogTime) < time.Second {
		return
	}
	e.lastLogTime = time.Now()
	e.Logger.Info("evacuating", "time_to_deadline", s.TimeToDeadline.Round(time.Millisecond), "planned_time", decision.Plan.Duration.Round(time.Millisecond),
		"vm_count", len(s.VMs), "at_risk_count", len(decision.Plan.AtRisk), "transfer_count", s.countVMs((*VM).isTransferring), "remote_load_count", s.countVMs((*VM).hasRemoteLoad),
		"link_rate", s.LinkRate, "guest_rate", int64(s.GuestRate), "underused_rate", int64(s.UnderusedRate), "setup_time", s.getSetupTime().Round(time.Millisecond),
		"scheduling_delay", e.Link.GetSchedulingDelay())
}

// getSearchDemand returns the demand with which to search a target for record's VM.
func (e *Evacuator) getSearchDemand(record vmrecord.Record) placement.Demand {
	demand := e.getEvacuationDemand(record)
	e.mu.Lock()
	defer e.mu.Unlock()
	demand.LinkDeadline = e.linkDeadline
	return demand
}
