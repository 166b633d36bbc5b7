// Package evacuation empties one host before its deadline.
//
// The host plans for itself: BuildPlan is a pure function, which the Evacuator runs again every
// few milliseconds with the measured link rate and the VMs' current sizes. VMs move one after the
// other, because sharing the link lets all of them dirty their pages for longer. The next one
// starts just early enough to keep the link busy, or when the earlier ones cannot fill it.
package evacuation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"evac/internal/ids"
	"evac/internal/linksched"
	"evac/internal/liveness"
	"evac/internal/migration"
	"evac/internal/multiraft"
	"evac/internal/ownership/vmrecord"
	"evac/internal/placement"
	"evac/internal/supervisor"
	"evac/internal/workqueue"
)

const (
	planInterval = 20 * time.Millisecond
	// overlapTime is how much transfer time may be left in the running migrations when the next
	// one starts. It covers that one's commit, guest start and connection set-up.
	overlapTime = 150 * time.Millisecond
	// Another migration also starts when the link was less than minUtilization busy for
	// utilizationWindow, as happens when a target is slow.
	utilizationWindow = 300 * time.Millisecond
	minUtilization    = 0.75
	// maxTransferCount bounds the migrations that are sending pages.
	maxTransferCount = 4
	// minProgressToFinish is the fraction of a transfer after which it is finished even though
	// its target has been given a notice, provided that the target can move the VM on.
	minProgressToFinish = 0.2
)

// Config holds the evacuator's dependencies.
type Config struct {
	Supervisor *supervisor.Supervisor
	Placer     *placement.Placer
	Groups     *multiraft.Node
	Liveness   *liveness.Monitor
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
	reports      *workqueue.Queue[migration.Key]

	mu       sync.Mutex
	leaving  bool
	deadline time.Time
	// started holds the instances whose migration this evacuator is running.
	started   map[migration.Key]bool
	shortages map[migration.Key]string

	// Only the run goroutine uses the rest.
	nextRank        int
	windowStart     time.Time
	windowSentBytes int64
}

// Start returns an idle evacuator.
func Start(config Config) *Evacuator {
	e := &Evacuator{Config: config, started: map[migration.Key]bool{}, shortages: map[migration.Key]string{}}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.reservations = &reservations{
		evacuator: e, wake: make(chan struct{}, 1),
		held: map[ids.VMID]reservation{}, avoided: map[ids.HostID]time.Time{},
	}
	e.reports = workqueue.New(e.Logger, e.commitShortage)
	e.group.Go(e.run)
	e.group.Go(func() { e.reservations.run(e.ctx) })
	return e
}

// Close aborts the migrations that have not reached their cutover.
func (e *Evacuator) Close() {
	e.cancel()
	e.group.Wait()
	e.reports.Close()
}

// SetNotice starts or ends the evacuation. A zero deadline is a drain.
func (e *Evacuator) SetNotice(leaving bool, deadline time.Time) {
	e.mu.Lock()
	e.leaving, e.deadline = leaving, deadline
	e.mu.Unlock()
	e.Supervisor.SetDeadline(getTransferDeadline(deadline))
	e.Wake()
}

// Wake makes the evacuator plan again at once.
func (e *Evacuator) Wake() { workqueue.Notify(e.WakeSignal) }

// GetUnplacedBytes returns the memory of the VMs that have to leave and have no room elsewhere.
func (e *Evacuator) GetUnplacedBytes() int64 { return e.reservations.getUnplacedBytes() }

// ProjectEvacuation returns the plan that would be followed with timeToDeadline left.
func (e *Evacuator) ProjectEvacuation(instances []supervisor.InstanceStatus, timeToDeadline time.Duration) Plan {
	linkRate := e.Link.GetRate()
	var transfers []Transfer
	for _, instance := range instances {
		transfer := Transfer{VM: instance.Key.VM, Priority: instance.Record.Spec.Priority}
		switch outgoing := instance.Outgoing; {
		case outgoing == nil || outgoing.Phase == supervisor.PhasePreparing || outgoing.Queued:
			transfer.Bytes = estimateTransferBytes(instance, linkRate)
			if instance.Incoming != nil {
				transfer.Bytes = max(transfer.Bytes, instance.Incoming.SentBytes+instance.Incoming.RemainingBytes)
			}
		case outgoing.Phase >= supervisor.PhaseCutover:
			// Past the cutover the VM is lost unless the transfer ends.
			transfer.Bytes, transfer.Priority = outgoing.RemainingBytes, math.MaxInt32
		default:
			transfer.Bytes = outgoing.RemainingBytes - outgoing.DelegatedBytes
		}
		transfer.Started = instance.Outgoing != nil && !isQueued(instance)
		transfers = append(transfers, transfer)
	}
	return BuildPlan(transfers, linkRate, timeToDeadline)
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
	leaving, deadline := e.leaving, e.deadline
	e.mu.Unlock()
	if !leaving {
		e.reservations.setWaiting(nil, nil)
		return e.cancelQueued()
	}
	timeToDeadline := time.Duration(math.MaxInt64)
	if !deadline.IsZero() {
		timeToDeadline = time.Until(deadline)
	}
	if timeToDeadline <= StopMargin {
		e.reservations.setWaiting(nil, nil)
		e.Supervisor.StopInstances(vmrecord.CauseMissedDeadline, "the host's deadline came before the migration ended")
		return false
	}
	instances := e.Supervisor.ListInstances()
	plan := e.ProjectEvacuation(instances, timeToDeadline)
	saved, atRisk := e.selectWaiting(instances, plan.Saved), e.selectWaiting(instances, plan.AtRisk)
	e.reservations.setWaiting(listRecords(saved), listRecords(atRisk))
	e.reviewTransfers(instances, plan, timeToDeadline)
	saved = sortLoadedFirst(e.startLoads(saved, deadline))
	// A VM that is not expected to fit gets only the link time that no other VM can use.
	if e.hasSpareLink(instances) && !e.startNext(instances, saved, deadline) && !slices.ContainsFunc(instances, isTransferring) {
		e.startNext(instances, atRisk, deadline)
	}
	return len(instances) > 0
}

// selectWaiting returns the instances of transfers that could start now, in order.
func (e *Evacuator) selectWaiting(instances []supervisor.InstanceStatus, transfers []Transfer) (waiting []supervisor.InstanceStatus) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, transfer := range transfers {
		for _, instance := range instances {
			if instance.Key.VM == transfer.VM && !transfer.Started && (instance.Movable && !e.started[instance.Key] || isQueued(instance)) {
				waiting = append(waiting, instance)
			}
		}
	}
	return waiting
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

// hasSpareLink reports whether another migration should start.
func (e *Evacuator) hasSpareLink(instances []supervisor.InstanceStatus) bool {
	linkRate := e.Link.GetRate()
	var transferCount int
	var remainingBytes int64
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, instance := range instances {
		switch {
		case instance.Movable && e.started[instance.Key], isTransferring(instance) && instance.Outgoing.Phase == supervisor.PhasePreparing:
			remainingBytes += estimateTransferBytes(instance, linkRate)
		case isTransferring(instance) && !instance.Outgoing.IsReclaiming:
			remainingBytes += instance.Outgoing.RemainingBytes - instance.Outgoing.DelegatedBytes
		default:
			continue
		}
		transferCount++
	}
	isUnderused := false
	if elapsed := time.Since(e.windowStart); elapsed >= utilizationWindow {
		sentBytes := e.sumSentBytes()
		isUnderused = float64(sentBytes-e.windowSentBytes) < minUtilization*float64(linkRate)*elapsed.Seconds()
		e.windowStart, e.windowSentBytes = time.Now(), sentBytes
	}
	return transferCount < maxTransferCount && (isUnderused || float64(remainingBytes) <= overlapTime.Seconds()*float64(linkRate))
}

// sumSentBytes counts the traffic that migrations cannot displace, and their own.
func (e *Evacuator) sumSentBytes() (byteCount int64) {
	for class := linksched.ClassControl; class <= linksched.ClassMigration; class++ {
		byteCount += e.Link.GetSentBytes(class)
	}
	return byteCount
}

// startNext starts the first of waiting that has a target which is not receiving from this host
// already, or else the first that has a target.
func (e *Evacuator) startNext(instances, waiting []supervisor.InstanceStatus, deadline time.Time) bool {
	var request supervisor.MigrationRequest
	var priority int32
	for _, instance := range waiting {
		target, ok := e.getTarget(instance)
		if !ok {
			continue
		}
		isFirst := request.Target.Host == 0
		isTargetFree := !slices.ContainsFunc(instances, func(other supervisor.InstanceStatus) bool {
			return isTransferring(other) && other.Outgoing.Target == target
		})
		if isFirst || (isTargetFree && instance.Record.Spec.Priority == priority) {
			request.Key, request.Target, request.Queued, priority = instance.Key, target, isQueued(instance), instance.Record.Spec.Priority
		}
		if isTargetFree {
			break
		}
	}
	if request.Target.Host == 0 {
		return false
	}
	e.nextRank++
	request.Deadline, request.Rank = getTransferDeadline(deadline), e.nextRank
	e.windowStart, e.windowSentBytes = time.Now(), e.sumSentBytes()
	if request.Queued {
		return e.Supervisor.DequeueMigration(request.Key, request.Rank) == nil
	}
	e.startMigration(request)
	return true
}

func (e *Evacuator) startMigration(request supervisor.MigrationRequest) {
	e.reservations.takeReservation(request.Key.VM)
	e.mu.Lock()
	e.started[request.Key] = true
	e.mu.Unlock()
	e.group.Go(func() { e.runMigration(request) })
}

var errPreempted = errors.New("the link is needed for VMs that can still be saved")

func (e *Evacuator) runMigration(request supervisor.MigrationRequest) {
	if _, err := e.Supervisor.Migrate(e.ctx, request); err != nil && !errors.Is(err, errPreempted) {
		e.reservations.avoidTarget(request.Target.Host)
	}
	e.mu.Lock()
	delete(e.started, request.Key)
	delete(e.shortages, request.Key)
	e.mu.Unlock()
	e.Wake()
}

// reviewTransfers aborts pre-copies that a new plan or a notice on their target has made unwise.
func (e *Evacuator) reviewTransfers(instances []supervisor.InstanceStatus, plan Plan, timeToDeadline time.Duration) {
	linkRate := e.Link.GetRate()
	isSavedVMWaiting := slices.ContainsFunc(e.selectWaiting(instances, plan.Saved), func(instance supervisor.InstanceStatus) bool {
		_, ok := e.getTarget(instance)
		return ok
	})
	for _, instance := range instances {
		outgoing := instance.Outgoing
		if outgoing == nil || outgoing.Phase != supervisor.PhasePrecopy {
			continue
		}
		var reason error
		if target := e.Liveness.GetStatus(outgoing.Target.Host); target.Leaving {
			targetMember, _ := e.Placer.Members.GetMember(outgoing.Target.Host)
			// The target's own VMs are not known here, so assume that it is full of them.
			targetSlack := time.Duration(math.MaxInt64)
			if !target.Deadline.IsZero() {
				targetSlack = time.Until(target.Deadline) - EstimateDuration(outgoing.RemainingBytes, linkRate) -
					EstimateDuration(targetMember.MemoryBytes, targetMember.LinkBytesPerSecond)
			}
			sourceSlack := timeToDeadline - plan.Duration - EstimateDuration(outgoing.SentBytes, linkRate)
			progress := float64(outgoing.SentBytes) / float64(max(outgoing.SentBytes+outgoing.RemainingBytes, 1))
			if shouldChangeTarget(progress, sourceSlack, targetSlack) {
				reason = fmt.Errorf("host %s is leaving", outgoing.Target.Name)
			}
		}
		if isSavedVMWaiting && !outgoing.Queued && slices.ContainsFunc(plan.AtRisk, func(transfer Transfer) bool { return transfer.VM == instance.Key.VM }) {
			reason = errPreempted
		}
		if reason != nil {
			_ = e.Supervisor.CancelMigration(instance.Key, reason) // It fails if the cutover has just begun.
		}
	}
}

// shouldChangeTarget decides about a transfer whose target is leaving. sourceSlack is the time
// that the source would have to spare after starting over; targetSlack, the time that the target
// would have to spare after moving the VM on.
func shouldChangeTarget(progress float64, sourceSlack, targetSlack time.Duration) bool {
	if sourceSlack > StopMargin && targetSlack > StopMargin {
		return progress < minProgressToFinish
	}
	return sourceSlack > targetSlack
}

// reportShortage records, once per instance, that a VM has nowhere to go.
func (e *Evacuator) reportShortage(record vmrecord.Record, reason error) {
	key := migration.Key{VM: record.ID, Epoch: record.Epoch}
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, reported := e.shortages[key]; reported || !errors.Is(reason, placement.ErrNoCapacity) {
		return
	}
	e.Logger.Warn("no target for VM", "vm", record.Spec.Name, "error", reason)
	e.shortages[key] = fmt.Sprintf("cannot leave host %s: %v", record.Owner.Name, reason)
	e.reports.Add(key)
}

func (e *Evacuator) commitShortage(ctx context.Context, key migration.Key) error {
	e.mu.Lock()
	reason, ok := e.shortages[key]
	e.mu.Unlock()
	if !ok {
		return nil
	}
	_, err := vmrecord.Type.Propose(ctx, e.Groups, key.VM, vmrecord.ReportWait(key.Epoch, vmrecord.EventCapacityNeeded, reason))
	if multiraft.IsRejected(err) || errors.Is(err, multiraft.ErrGroupNotFound) {
		return nil
	}
	return err
}
