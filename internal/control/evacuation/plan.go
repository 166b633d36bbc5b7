package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
)

const (
	// StopMargin is how long before the deadline the remaining guests are stopped, so that their
	// releases commit while the host still exists.
	StopMargin = 600 * time.Millisecond
	// handoffTime is the cost of an evacuation apart from its bytes: the first reservation and
	// guest start, and the last commit and forwarding. Other handoffs overlap with transfers.
	handoffTime = 100 * time.Millisecond
	// payloadFraction is the part of the link that carries pages. The rest is headers, pacing
	// headroom and other traffic.
	payloadFraction = 0.9
)

// goalFraction is the part of a notice in which the transfers should end. The rest allows for a failed target.
const goalFraction = 0.75

func computeTimeToGoal(notice time.Duration) time.Duration {
	return time.Duration(goalFraction * float64(max(notice, StopMargin)-StopMargin))
}

// Transfer is a VM that has to leave.
type Transfer struct {
	VM       ids.VMID
	Priority int32
	// Bytes is what still has to cross the link, after compression.
	Bytes int64
	// Started transfers keep their position within their priority.
	Started bool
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

// EstimateDuration returns how long it takes to move byteCount bytes of pages.
func EstimateDuration(byteCount, linkBytesPerSecond int64) time.Duration {
	if byteCount == 0 {
		return 0
	}
	seconds := float64(byteCount) / (payloadFraction * float64(max(linkBytesPerSecond, 1)))
	return handoffTime + time.Duration(min(seconds, 1e9)*float64(time.Second))
}

// BuildPlan saves the most VMs of the highest priority, then the most of the next, and so on.
// Within a priority, smallest first maximizes the count.
func BuildPlan(transfers []Transfer, linkBytesPerSecond int64, timeToDeadline time.Duration) Plan {
	ordered := slices.SortedFunc(slices.Values(transfers), func(a, b Transfer) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), compareStarted(a, b), cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.VM, b.VM))
	})
	var plan Plan
	var savedBytes int64
	for _, transfer := range ordered {
		plan.Bytes += transfer.Bytes
		if EstimateDuration(savedBytes+transfer.Bytes, linkBytesPerSecond) <= timeToDeadline-StopMargin {
			savedBytes += transfer.Bytes
			plan.Saved = append(plan.Saved, transfer)
		} else {
			plan.AtRisk = append(plan.AtRisk, transfer)
		}
	}
	plan.Duration = EstimateDuration(plan.Bytes, linkBytesPerSecond)
	return plan
}

func compareStarted(a, b Transfer) int {
	switch {
	case a.Started == b.Started:
		return 0
	case a.Started:
		return -1
	}
	return 1
}
