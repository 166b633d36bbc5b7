package evacuation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

const (
	// minProgressToFinish is the fraction of a transfer after which it is finished even though
	// its target has been given a notice, provided that the target can move the VM on.
	minProgressToFinish = 0.2
	// A transfer is starved if, for starvationWindow, it achieved less than starvationFraction of
	// the rate that the local link had available for it.
	starvationWindow   = 750 * time.Millisecond
	starvationFraction = 0.3
	// minSampleBytes extends that window until the local link could have carried 32 of the smallest
	// frames. Progress is counted in frames, so a shorter sample blames the target for a busy uplink.
	minSampleBytes = 512 << 10
	// retargetCost is the least gain for which a starved transfer starts over.
	retargetCost = 500 * time.Millisecond
	// maxRetargetCount bounds the loss if a transfer is slow for a local reason.
	maxRetargetCount = 2
)

// reviewTransfers adapts pre-copies to a new plan or to a notice on their target.
func (e *Evacuator) reviewTransfers(instances []supervisor.InstanceStatus, plan Plan, timeToDeadline time.Duration) {
	linkRate := e.Link.GetAverageRate()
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
		target := e.Liveness.GetStatus(outgoing.Target.Host)
		if target.Leaving {
			targetMember, _ := e.Placer.Members.GetMember(outgoing.Target.Host)
			// The target's own VMs are not known here, so assume that it is full of them.
			targetSlack := time.Duration(math.MaxInt64)
			if !target.Deadline.IsZero() {
				targetSlack = time.Until(target.Deadline) - EstimateDuration(getRemainingWireBytes(instance), linkRate) -
					EstimateDuration(targetMember.MemoryBytes, targetMember.LinkBytesPerSecond)
			}
			sourceSlack := timeToDeadline - plan.Duration - EstimateDuration(outgoing.SentBytes, linkRate)
			progress := float64(outgoing.SentBytes) / float64(max(outgoing.SentBytes+getRemainingWireBytes(instance), 1))
			if shouldChangeTarget(progress, sourceSlack, targetSlack) {
				reason = fmt.Errorf("host %s is leaving", outgoing.Target.Name)
			}
		}
		if isSavedVMWaiting && !outgoing.Queued && slices.ContainsFunc(plan.AtRisk, func(transfer Transfer) bool { return transfer.VM == instance.Key.VM }) {
			reason = errPreempted
		}
		if reason != nil {
			_ = e.Supervisor.CancelMigration(instance.Key, reason) // It fails if the cutover has just begun.
		} else {
			e.Supervisor.SetStrategy(instance.Key, chooseStrategy(plan.Duration, timeToDeadline, target.Leaving))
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

// chooseStrategy decides what happens to a VM whose pre-copy does not converge. Post-copy is
// faster, but loses the VM if either host fails before the last page. Throttling is chosen when
// time costs nothing, or when the target may disappear and the source has time to spare.
func chooseStrategy(planDuration, timeToDeadline time.Duration, isTargetLeaving bool) migration.Strategy {
	if timeToDeadline == math.MaxInt64 || isTargetLeaving && timeToDeadline/2 > planDuration {
		return migration.StrategyThrottle
	}
	return migration.StrategyPostcopy
}

// rateMeter holds the counters of one transfer at the start of a starvationWindow.
type rateMeter struct {
	key       migration.Key
	startTime time.Time
	sentBytes int64
	// competingBytes counts the traffic of the classes that outrank migrations.
	competingBytes int64
	// minLinkRate is the lowest estimate since startTime.
	minLinkRate int64
}

// reviewLeadTransfer changes the target of the transfer with the lowest rank if it is starved.
// The others are not judged, because they get only what it leaves.
func (e *Evacuator) reviewLeadTransfer(instances []supervisor.InstanceStatus, plan Plan) {
	var lead supervisor.InstanceStatus
	for _, instance := range instances {
		if isTransferring(instance) && (lead.Outgoing == nil || cmp.Or(cmp.Compare(instance.Outgoing.Rank, lead.Outgoing.Rank), cmp.Compare(instance.Key.VM, lead.Key.VM)) < 0) {
			lead = instance
		}
	}
	outgoing, meter := lead.Outgoing, &e.leadMeter
	// Rank 0 belongs to a migration that an operator has requested. An arriving VM may be
	// limited by its page source.
	if outgoing == nil || outgoing.Rank == 0 || outgoing.Phase != supervisor.PhasePrecopy || outgoing.Held || lead.Incoming != nil || !outgoing.IsBacklogged {
		*meter = rateMeter{}
		return
	}
	current := rateMeter{migration.Key{VM: lead.Key.VM, Epoch: outgoing.Epoch}, time.Now(), outgoing.SentBytes, e.Link.SumSentBytes(linksched.ClassMigration - 1), e.Link.GetRate()}
	if meter.key != current.key {
		*meter = current
	}
	meter.minLinkRate = min(meter.minLinkRate, current.minLinkRate)
	elapsed := current.startTime.Sub(meter.startTime)
	if elapsed < starvationWindow {
		return
	}
	achievedRate := float64(current.sentBytes-meter.sentBytes) / elapsed.Seconds()
	availableRate := float64(meter.minLinkRate) - float64(current.competingBytes-meter.competingBytes)/elapsed.Seconds()
	if !isSampleSufficient(availableRate, elapsed) {
		return
	}
	*meter = current
	restartDuration := plan.Duration + EstimateDuration(outgoing.SentBytes, e.Link.GetAverageRate())
	if isStarved(achievedRate, availableRate, getRemainingWireBytes(lead), restartDuration) {
		reason := fmt.Errorf("host %s receives only %.0f bytes per second", outgoing.Target.Name, achievedRate)
		e.group.Go(func() { e.replaceTarget(lead, reason) })
	}
}

func isSampleSufficient(availableRate float64, elapsed time.Duration) bool {
	return availableRate <= 0 || availableRate*elapsed.Seconds() >= minSampleBytes
}

// isStarved reports whether a transfer is limited by its target and would therefore end later than
// the whole evacuation does, in restartDuration, if the transfer starts over.
func isStarved(achievedRate, availableRate float64, remainingBytes int64, restartDuration time.Duration) bool {
	return achievedRate < starvationFraction*availableRate &&
		float64(remainingBytes) > achievedRate*(restartDuration.Seconds()+retargetCost.Seconds())
}

// replaceTarget aborts the pre-copy of instance, provided that a host outside excluded has room for the VM and
// receives no urgent disk copy.
func (e *Evacuator) replaceTarget(instance supervisor.InstanceStatus, reason error, excluded ...ids.HostID) {
	e.mu.Lock()
	isAllowed := e.retargetCounts[instance.Key] < maxRetargetCount
	e.mu.Unlock()
	if !isAllowed {
		return
	}
	record, target := instance.Record, instance.Outgoing.Target
	replacement, err := e.Placer.ReserveMemory(e.ctx, e.getSearchDemand(record), slices.Concat(e.reservations.listExcluded(record, false), excluded, []ids.HostID{target.Host})...)
	if err != nil {
		return
	}
	_, err = e.Placer.ReserveMemoryUnlessBusy(e.ctx, replacement.Host, supervisor.GetDemand(record, true))
	// The reservation loop takes over once the VM waits again.
	e.Placer.CancelReservation(e.ctx, replacement.Host, record.ID)
	if errors.Is(err, placement.ErrLinkBusy) {
		return
	}
	e.mu.Lock()
	e.retargetCounts[instance.Key]++
	e.mu.Unlock()
	if status, err := e.Supervisor.GetInstanceStatus(instance.Key); err == nil && status.Outgoing != nil && status.Outgoing.Epoch == instance.Outgoing.Epoch {
		// It fails if the cutover has just begun.
		_ = e.Supervisor.CancelMigration(instance.Key, reason)
	}
}
