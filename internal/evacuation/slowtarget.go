package evacuation

import (
	"slices"
	"time"

	"evac/internal/supervisor"
)

// cappedTransfer is a waiting transfer whose rate the target's link may limit.
type cappedTransfer struct {
	priority  int32
	byteCount int64
	// targetRate is in bytes per second, or zero if it is unknown.
	targetRate int64
}

// sortCriticalFirst moves the instance that findCriticalTransfer selects to the front of waiting.
func (e *Evacuator) sortCriticalFirst(waiting []supervisor.InstanceStatus, plan Plan, timeToDeadline time.Duration) []supervisor.InstanceStatus {
	linkRate := e.Link.GetAverageRate()
	transfers := make([]cappedTransfer, len(waiting))
	for index, instance := range waiting {
		target, _ := e.getTarget(instance)
		member, _ := e.Placer.Members.GetMember(target.Host)
		transfers[index] = cappedTransfer{instance.Record.Spec.Priority, estimateTransferBytes(instance, linkRate), member.LinkBytesPerSecond}
	}
	index, ok := findCriticalTransfer(transfers, linkRate)
	if !ok || len(plan.AtRisk) > 0 || !canReorder(transfers, plan.Bytes, timeToDeadline) {
		return waiting
	}
	return slices.Concat(waiting[index:index+1], waiting[:index], waiting[index+1:])
}

// findCriticalTransfer returns the longest transfer to a target slower than linkRate, if it would
// outlast all others unless it starts before waiting[0]. It never overtakes a higher priority.
func findCriticalTransfer(waiting []cappedTransfer, linkRate int64) (criticalIndex int, ok bool) {
	if len(waiting) == 0 {
		return 0, false
	}
	var laterBytes int64
	for _, transfer := range waiting[1:] {
		laterBytes += transfer.byteCount
	}
	longestSeconds := float64(laterBytes) / float64(max(linkRate, 1))
	for index, transfer := range waiting {
		if transfer.targetRate == 0 || transfer.targetRate >= linkRate || transfer.priority != waiting[0].priority {
			continue
		}
		if seconds := float64(transfer.byteCount) / float64(transfer.targetRate); seconds > longestSeconds {
			criticalIndex, longestSeconds, ok = index, seconds, true
		}
	}
	return criticalIndex, ok
}

// canReorder reports whether planBytes fit before the deadline even at the rate of the slowest
// target. Otherwise only smallest first is certain to save the most VMs.
func canReorder(waiting []cappedTransfer, planBytes int64, timeToDeadline time.Duration) bool {
	return !slices.ContainsFunc(waiting, func(transfer cappedTransfer) bool {
		return transfer.targetRate > 0 && EstimateDuration(planBytes, transfer.targetRate) > timeToDeadline-StopMargin
	})
}
