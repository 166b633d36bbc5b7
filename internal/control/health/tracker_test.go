package health

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
)

// phase is a number of ticks with the same inputs.
type phase struct {
	tickCount                             int
	hasSymptom, isConfirmed, isWidespread bool
}

func TestEverySeverityOutlastsItsCause(t *testing.T) {
	const holdTickCount = int(minHoldTime / workqueue.TickInterval)
	shared, confirmed := phase{tickCount: 14, hasSymptom: true}, phase{tickCount: 14, hasSymptom: true, isConfirmed: true}
	gap, end := phase{tickCount: holdTickCount - 3}, phase{tickCount: holdTickCount}
	for name, test := range map[string]struct {
		phases   []phase
		expected []Severity
	}{
		"intermittent report":     {[]phase{shared, gap, shared, end}, []Severity{SeverityReported, SeverityNone}},
		"intermittent evacuation": {[]phase{confirmed, {tickCount: 6}, confirmed, end}, []Severity{SeverityReported, SeverityEvacuated, SeverityNone}},
		"relapse doubles hold":    {[]phase{shared, end, shared, end}, []Severity{SeverityReported, SeverityNone, SeverityReported}},
		"no longer confirmed":     {[]phase{confirmed, shared, shared}, []Severity{SeverityReported, SeverityEvacuated, SeverityAvoided}},
		"spreads during the hold": {[]phase{confirmed, {tickCount: 1, isWidespread: true}}, []Severity{SeverityReported, SeverityEvacuated, SeverityAvoided}},
	} {
		tracked, now := tracker{Condition: Condition{Kind: KindGatewayUnreachable}}, time.Unix(1_000_000, 0)
		var severities []Severity
		for _, inputs := range test.phases {
			for range inputs.tickCount {
				var current *symptom
				if tracked.isConfirmed, now = inputs.isConfirmed, now.Add(workqueue.TickInterval); inputs.hasSymptom {
					current = &symptom{}
				}
				tracked.advanceTick(current, now, func(Kind) bool { return inputs.isWidespread })
				severities = append(severities, tracked.Severity)
			}
		}
		if severities = slices.Compact(severities); !slices.Equal(severities, test.expected) {
			t.Errorf("%s: the severities are %v, expected %v", name, severities, test.expected)
		}
	}
}

func TestSlowHostsDrainInBatchesOfOnePercent(t *testing.T) {
	for hostCount, expected := range map[int][]int{30: {0, 1, 2}, 200: {0, 0, 1}, 400: {0, 0, 0}} {
		members := make([]membership.Member, hostCount)
		for index := range members {
			if members[index].ID = ids.HostID(index + 1); index%10 == 9 {
				members[index].Conditions = 1 << KindHostSlow
			}
		}
		if batches := []int{findSlowDrainBatch(members, 10), findSlowDrainBatch(members, 20), findSlowDrainBatch(members, 30)}; !slices.Equal(batches, expected) {
			t.Errorf("the first slow hosts of %d are in the batches %v, expected %v", hostCount, batches, expected)
		}
	}
}
