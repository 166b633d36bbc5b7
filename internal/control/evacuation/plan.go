package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/evacuation/completion"
)

// Transfer is a VM that has to leave.
type Transfer struct {
	VM       ids.VMID
	Priority int32
	// Bytes is what still has to cross the link, in wire bytes.
	Bytes int64
	// Started transfers keep their position within their priority.
	Started bool
	// isLate keeps the transfer out of Plan.Saved, although it may fit the local link.
	isLate bool

	state *VM
}

// Plan orders the transfers of one host.
type Plan struct {
	// Saved holds the transfers that fit before the deadline, in the order in which to run them.
	Saved []Transfer
	// AtRisk holds the others, in the order in which to try them if time is left.
	AtRisk []Transfer
	// Bytes and Duration cover all transfers.
	Bytes    int64
	Duration time.Duration
}

func computeTimeToGoal(notice time.Duration) time.Duration {
	return time.Duration(goalFraction * float64(max(notice, StopMargin)-StopMargin))
}

// computeLinkTime returns the time that wireBytes take at rate.
func computeLinkTime(wireBytes int64, rate float64) time.Duration {
	return time.Duration(min(float64(wireBytes)/max(rate, 1), 1e9) * float64(time.Second))
}

// EstimateDuration returns how long it takes to move VMs of wireBytes at rate.
func EstimateDuration(wireBytes int64, rate float64) time.Duration {
	return completion.PredictDuration(newLinkUse(exclusiveLink, wireBytes, max(rate, 1)))
}

// BuildPlan saves the most VMs of the highest priority, then the most of the next, and so on.
// Within a priority, smallest first maximizes the count.
func BuildPlan(transfers []Transfer, rate float64, timeToDeadline time.Duration) Plan {
	ordered := slices.SortedFunc(slices.Values(transfers), func(a, b Transfer) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), compareFlags(b.Started, a.Started), cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.VM, b.VM))
	})
	var plan Plan
	flows := make([]completion.Flow, len(ordered))
	for index, transfer := range ordered {
		flows[index] = completion.NewLiveFlow(timeToDeadline-StopMargin, newLinkUse(localUplink, transfer.Bytes, max(rate, 1)))
		flows[index].IsExcluded = transfer.isLate
		plan.Bytes += transfer.Bytes
	}
	predictions := completion.Predict(flows)
	for index, prediction := range predictions {
		if prediction.Outcome == completion.OutcomeLive {
			plan.Saved = append(plan.Saved, ordered[index])
		} else {
			plan.AtRisk = append(plan.AtRisk, ordered[index])
		}
	}
	plan.Duration = getLongestDuration(predictions)
	return plan
}

// compareFlags orders false before true.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
