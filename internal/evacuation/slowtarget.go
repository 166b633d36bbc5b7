package evacuation

import (
	"slices"

	"evac/internal/supervisor"
)

// cappedTransfer is a waiting transfer whose rate the target's link may limit.
type cappedTransfer struct {
	priority  int32
	byteCount int64
	// targetRate is in bytes per second, or zero if it is unknown.
	targetRate int64
}

// sortCriticalFirst keeps the order of waiting otherwise.
func (e *Evacuator) sortCriticalFirst(waiting []supervisor.InstanceStatus) []supervisor.InstanceStatus {
	linkRate := e.Link.GetAverageRate()
	transfers := make([]cappedTransfer, len(waiting))
	for index, instance := range waiting {
		target, _ := e.getTarget(instance)
		member, _ := e.Placer.Members.GetMember(target.Host)
		transfers[index] = cappedTransfer{instance.Record.Spec.Priority, estimateTransferBytes(instance, linkRate), member.LinkBytesPerSecond}
	}
	index, ok := findCriticalTransfer(transfers, linkRate)
	if !ok {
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
