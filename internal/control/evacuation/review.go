package evacuation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/control/supervisor"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

var (
	errPreempted       = errors.New("the link is needed for VMs that can still be saved")
	errUrgentCopy      = errors.New("an urgent disk copy")
	errTargetLeaving   = errors.New("is leaving")
	errTargetCongested = errors.New("has a congested link")
)

// reviewTransfer ends a migration that should not go on. Before its cutover, that costs only what it has sent.
func (d *decider) reviewTransfer(transfer Transfer, isAtRisk bool) {
	vm, target := transfer.state, transfer.state.Target
	if vm.Outgoing == nil || vm.Outgoing.Phase > supervisor.PhasePrecopy {
		return
	}
	sentBytes, rate := getSentWireBytes(vm.Outgoing), d.getBestRate()
	restartCost := computeLinkTime(sentBytes, rate) + safetyFactor*d.setupTime
	// Another target would have to receive the standby pages too.
	reloadTime := computeLinkTime(migration.ConvertToWireBytes(vm.Profile, vm.Standby.GetAvoidedBytes()), rate)
	fullCopyTime := computeLinkTime(transfer.Bytes, rate) + reloadTime
	wholeTime := computeLinkTime(migration.ConvertToWireBytes(vm.Profile, vm.Profile.NonZeroBytes), rate)
	// A low rate may be this host's and would then follow the VM. Patches need more CPU time per wire byte.
	wasAsSlow := target.Rate < safetyFactor*vm.AbandonedRate && vm.AbandonedRate < safetyFactor*target.Rate
	if vm.Outgoing.SavedBytes > vm.Outgoing.SentBytes || d.IsShortOfCPU || wasAsSlow {
		// Under a deadline, a transfer that meets the goal is therefore never given up for a full copy.
		if fullCopyTime = safetyFactor * wholeTime; d.TimeToDeadline != noDeadline {
			fullCopyTime = max(wholeTime, d.TimeToGoal)
		}
	}
	slack := d.TimeToDeadline - d.Plan.Duration
	// Loads have several streams each, so they can starve a transfer to a healthy target until they end.
	isStarved := target.StarvedCount > safetyFactor+int(target.LoadTime/d.setupTime)
	action := Action{Kind: ActionRetarget, VM: vm}
	switch {
	case isAtRisk && !vm.isQueued() && !d.startsAtOnce(vm) && d.isSavedVMWaiting():
		action.Kind, action.Reason = ActionCancel, errPreempted
	case target.IsLeaving && d.shouldAbandonLeavingTarget(transfer, wholeTime):
		// A target that outlasts this host is better than none.
		if action.Reason = fmt.Errorf("host %s %w", target.Name, errTargetLeaving); target.TimeToDeadline <= d.TimeToDeadline {
			action.Kind = ActionCancel
		}
	case !vm.IsManaged: // No deadline overrules whoever has chosen the target.
		return
	case target.Delay > restartCost+reloadTime+linksched.LeaseLifetime:
		action.Reason = fmt.Errorf("host %s receives %w for %v", target.Name, errUrgentCopy, target.Delay.Round(time.Second))
	case vm.RetargetCount >= maxRetargetCount:
		return
	case target.IsLate && target.WaitTime > restartCost && wholeTime+d.setupTime < d.TimeToDeadline-StopMargin:
		action.Reason = fmt.Errorf("host %s receives more urgent VMs for %v", target.Name, target.WaitTime.Round(time.Second))
	case target.IsDegraded && slack-StopMargin > 2*restartCost+safetyFactor*reloadTime:
		// A VM that reaches a degraded host keeps its memory, so this change needs time to spare.
		action.Reason = errTargetDegraded
	case isStarved && wholeTime+d.setupTime < d.TimeToDeadline-StopMargin && computeLinkTime(transfer.Bytes, target.Rate) > max(d.Plan.Duration, fullCopyTime)+restartCost:
		action.Reason = fmt.Errorf("host %s receives only %.0f bytes per second", target.Name, target.Rate)
	case d.isWholeCopySafer(transfer, wholeTime):
		action.Reason = fmt.Errorf("host %s %w: %.0f bytes per second are left", target.Name, errTargetCongested, target.UnsharedRate)
	case target.LoadDuration > max(d.TimeToGoal, wholeTime+restartCost) && wholeTime+d.setupTime < d.TimeToDeadline-StopMargin:
		action.Reason = fmt.Errorf("host %s would receive the VM in %v", target.Name, target.LoadDuration.Round(time.Second))
	default:
		return
	}
	d.Actions = append(d.Actions, action)
}

// isWholeCopySafer reports whether the VM should give up a standby holder with a congested link while a whole copy still fits.
// Unpaced traffic can take the rest of such a link at any moment, and then leaves less than the offer. The measured rate counts only
// beside a low offer, because it may be the source's.
func (d *decider) isWholeCopySafer(transfer Transfer, wholeTime time.Duration) bool {
	vm, timeToStop := transfer.state, d.TimeToDeadline-StopMargin
	isCongested := vm.Target.UnsharedRate > 0 && safetyFactor*vm.Target.UnsharedRate < d.getBestRate()
	staleBytes := min(transfer.Bytes, vm.Standby.EstimateWireBytes(vm.Profile, d.LinkRate))
	// Sharing the link evenly with up to maxTransferCount other sources ends no later.
	duration := computeLinkTime(staleBytes+min(vm.Target.CompetingBytes, maxTransferCount*staleBytes), vm.Target.UnsharedRate)
	if vm.Target.ReceivedRate > 0 {
		duration = max(duration, computeLinkTime(staleBytes, vm.Target.ReceivedRate))
	}
	planDuration := d.Plan.Duration - computeLinkTime(transfer.Bytes, d.getBestRate()) + wholeTime + d.setupTime
	isPauseLong := computeLinkTime(migration.SlowLinkPauseBytes, vm.Target.UnsharedRate) > maxPauseLinkTime
	return isCongested && vm.Standby.IsHolder(vm.Target.Host) &&
		(duration > timeToStop/safetyFactor && planDuration < timeToStop || isPauseLong && planDuration < d.TimeToGoal)
}

// reviewOnwardMove follows reviewTransfer. A VM that could not move on from its target is better off on the host that lasts longer.
func (d *decider) reviewOnwardMove(vm *VM) {
	isCanceled := slices.ContainsFunc(d.Actions, func(action Action) bool { return action.VM == vm && action.Kind == ActionCancel })
	if !isCanceled && vm.Outgoing != nil && vm.Outgoing.Phase <= supervisor.PhasePrecopy && vm.Target.IsLeaving && vm.Target.TimeToDeadline < d.TimeToDeadline {
		d.Actions = append(d.Actions, Action{Kind: ActionReserveOnwardRoom, VM: vm, Reason: fmt.Errorf("host %s %w", vm.Target.Name, errTargetLeaving)})
	}
}

// shouldAbandonLeavingTarget takes the time that the target needs to move the VM on.
func (d *decider) shouldAbandonLeavingTarget(transfer Transfer, onwardTime time.Duration) bool {
	target, sentBytes, rate := transfer.state.Target, getSentWireBytes(transfer.state.Outgoing), d.getBestRate()
	if d.TimeToDeadline == noDeadline && target.TimeToDeadline != noDeadline {
		return true
	}
	restartBytes := sentBytes + transfer.Bytes
	for _, saved := range d.Plan.Saved {
		if saved.state != transfer.state {
			restartBytes += saved.Bytes
		}
	}
	sourceSlack, targetSlack := d.TimeToDeadline-EstimateDuration(restartBytes, rate), target.Slack
	if sourceSlack <= StopMargin {
		// Starting over certainly loses a VM, which a guess about the target's own VMs cannot outweigh.
		targetSlack = target.TimeToDeadline - onwardTime
	}
	progress := float64(sentBytes) / float64(max(sentBytes+transfer.Bytes, 1))
	return shouldChangeTarget(progress, sourceSlack, targetSlack-EstimateDuration(transfer.Bytes, rate))
}

// shouldChangeTarget decides about a transfer whose target is leaving. sourceSlack is the time
// that the source would have to spare after starting over; targetSlack, the time that the target
// would have to spare after moving the VM on.
func shouldChangeTarget(progress float64, sourceSlack, targetSlack time.Duration) bool {
	if sourceSlack > StopMargin && targetSlack > StopMargin {
		return progress < 1-goalFraction
	}
	return sourceSlack > targetSlack
}

// shouldOmitRemoteBases reports whether the stale pages of vm should be sent whole. A patch shortens only the local link,
// and its base crosses the target's link in addition. That is wrong if the target's link then misses the goal and ends last.
func (d *decider) shouldOmitRemoteBases(vm *VM) bool {
	if vm.Standby.BaseBytes == 0 || vm.getRemoteLoadBytes() == 0 || vm.Target.Rate == 0 {
		return false
	}
	var receivedBytes, sentBytes int64
	for _, transfer := range d.order {
		other := transfer.state
		if sentBytes += transfer.Bytes; other.Target.Host != vm.Target.Host {
			continue
		}
		if other.getRemoteLoadBytes() == 0 {
			receivedBytes += transfer.Bytes
			continue
		}
		receivedBytes += other.estimateReceivedBytes(d.LinkRate) + migration.ConvertToWireBytes(other.Profile, other.Standby.BaseBytes-other.Standby.SavedBytes)
		sentBytes += migration.ConvertToWireBytes(other.Profile, other.Standby.SavedBytes)
	}
	return computeLinkTime(receivedBytes, vm.Target.Rate) > max(d.TimeToGoal, computeLinkTime(sentBytes, d.rate))
}

// chooseStrategy decides what happens if the pre-copy of vm does not converge. Post-copy sends the fewest
// bytes. But it loses the VM if either host fails, and each request may wait for a page fault, so that
// requests queue up once their rate times the fault time nears 1.
// Without spare time, the next VM that fits sends no page twice. Any later one would overtake the others by its cutover.
func (d *decider) chooseStrategy(vm *VM, isNext bool) migration.Strategy {
	faultTime := vm.Target.RoundTrip + computeLinkTime(memory.PageSize, d.rate)
	areFaultsSlow := safetyFactor*faultTime.Seconds()*vm.PacketRate > 1
	hasSpareTime := d.Plan.Duration.Seconds() < sufficientFraction*(d.TimeToDeadline-StopMargin).Seconds()
	if d.TimeToDeadline == noDeadline || hasSpareTime && (areFaultsSlow || vm.Target.IsLeaving) {
		return migration.StrategyThrottle
	}
	if !hasSpareTime && isNext {
		return migration.StrategyEarlyPostcopy
	}
	return migration.StrategyPostcopy
}
