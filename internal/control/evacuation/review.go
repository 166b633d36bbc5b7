package evacuation

import (
	"errors"
	"fmt"
	"time"

	"evac/internal/control/supervisor"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

var (
	errPreempted  = errors.New("the link is needed for VMs that can still be saved")
	errUrgentCopy = errors.New("an urgent disk copy")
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
	fullCopyTime := computeLinkTime(transfer.Bytes+migration.ConvertToWireBytes(vm.Profile, vm.Standby.CurrentBytes), rate)
	if vm.Outgoing.SavedBytes > vm.Outgoing.SentBytes {
		// Patches need more CPU time per wire byte, so a low rate may be this host's and would follow the VM.
		wholeTime := computeLinkTime(migration.ConvertToWireBytes(vm.Profile, vm.Profile.NonZeroBytes), rate)
		// Under a deadline, a transfer that meets the goal is therefore never given up for a full copy.
		if fullCopyTime = safetyFactor * wholeTime; d.TimeToDeadline != noDeadline {
			fullCopyTime = max(wholeTime, d.TimeToGoal)
		}
	}
	slack := d.TimeToDeadline - d.Plan.Duration
	progress := float64(sentBytes) / float64(max(sentBytes+transfer.Bytes, 1))
	action := Action{Kind: ActionRetarget, VM: vm}
	switch {
	case isAtRisk && !vm.isQueued() && d.isSavedVMWaiting():
		action.Kind, action.Reason = ActionCancel, errPreempted
	case target.IsLeaving && shouldChangeTarget(progress, slack-EstimateDuration(sentBytes, rate), target.Slack-EstimateDuration(transfer.Bytes, rate)):
		action.Kind, action.Reason = ActionCancel, fmt.Errorf("host %s is leaving", target.Name)
	case !vm.IsManaged: // An operator has chosen the target.
		return
	case target.Delay > restartCost+linksched.LeaseLifetime:
		action.Reason = fmt.Errorf("host %s receives %w for %v", target.Name, errUrgentCopy, target.Delay.Round(time.Second))
	case vm.RetargetCount >= maxRetargetCount:
		return
	case target.IsDegraded && slack-StopMargin > 2*restartCost:
		// A VM that reaches a degraded host keeps its memory, so this change needs time to spare.
		action.Reason = errTargetDegraded
	case target.StarvedCount > safetyFactor && computeLinkTime(transfer.Bytes, target.Rate) > max(d.Plan.Duration, fullCopyTime)+restartCost:
		action.Reason = fmt.Errorf("host %s receives only %.0f bytes per second", target.Name, target.Rate)
	default:
		return
	}
	d.Actions = append(d.Actions, action)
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

// chooseStrategy decides what happens if the pre-copy of vm does not converge. Post-copy sends the fewest
// bytes. But it loses the VM if either host fails, and each request may wait for a page fault, so that
// requests queue up once their rate times the fault time nears 1.
func (d *decider) chooseStrategy(vm *VM) migration.Strategy {
	faultTime := vm.Target.RoundTrip + computeLinkTime(memory.PageSize, d.rate)
	areFaultsSlow := safetyFactor*faultTime.Seconds()*vm.PacketRate > 1
	hasSpareTime := d.Plan.Duration.Seconds() < sufficientFraction*(d.TimeToDeadline-StopMargin).Seconds()
	if d.TimeToDeadline == noDeadline || hasSpareTime && (areFaultsSlow || vm.Target.IsLeaving) {
		return migration.StrategyThrottle
	}
	return migration.StrategyPostcopy
}
