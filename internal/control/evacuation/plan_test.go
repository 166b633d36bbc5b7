package evacuation

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
)

// countByPriority returns the counts of priorities 2, 1 and 0.
func countByPriority(transfers []Transfer) []int {
	counts := make([]int, 3)
	for _, transfer := range transfers {
		counts[2-transfer.Priority]++
	}
	return counts
}

func TestPlanSavesAsManyVMsByPriorityAsAnySubset(t *testing.T) {
	const linkRate = 1000
	rapid.Check(t, func(t *rapid.T) {
		transfers := make([]Transfer, rapid.IntRange(0, 10).Draw(t, "count"))
		for index := range transfers {
			transfers[index] = Transfer{VM: ids.VMID(index), Priority: rapid.Int32Range(0, 2).Draw(t, "priority"), Bytes: rapid.Int64Range(1, 9000).Draw(t, "bytes")}
		}
		timeToDeadline := time.Duration(rapid.IntRange(1, 40).Draw(t, "seconds")) * time.Second
		best := countByPriority(nil)
		for mask := range 1 << len(transfers) {
			var subset []Transfer
			var byteCount int64
			for index, transfer := range transfers {
				if mask&(1<<index) != 0 {
					subset, byteCount = append(subset, transfer), byteCount+transfer.Bytes
				}
			}
			if counts := countByPriority(subset); EstimateDuration(byteCount, linkRate) <= timeToDeadline-StopMargin && slices.Compare(counts, best) > 0 {
				best = counts
			}
		}
		plan := BuildPlan(transfers, linkRate, timeToDeadline)
		if saved := countByPriority(plan.Saved); !slices.Equal(saved, best) || len(plan.Saved)+len(plan.AtRisk) != len(transfers) {
			t.Fatalf("the plan saves %v by priority and gives up %d; the best subset saves %v", saved, len(plan.AtRisk), best)
		}
	})
}

func TestTargetChangesWhenThatIsSafer(t *testing.T) {
	for _, test := range []struct {
		name                     string
		progress                 float64
		sourceSlack, targetSlack time.Duration
		expected                 bool
	}{
		{"both have time and little was sent", 0.1, time.Minute, time.Minute, true},
		{"both have time and much was sent", 0.9, time.Minute, time.Minute, false},
		{"the target cannot move it on", 0.9, time.Minute, -time.Second, true},
		{"the source cannot start over", 0.1, -time.Second, time.Minute, false},
	} {
		if actual := shouldChangeTarget(test.progress, test.sourceSlack, test.targetSlack); actual != test.expected {
			t.Errorf("%s: shouldChangeTarget is %v", test.name, actual)
		}
	}
}
