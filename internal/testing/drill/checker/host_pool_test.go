package checker

import (
	"strings"
	"testing"

	"evac/internal/testing/drill/history"
)

func TestHostPoolViolationsAreFound(t *testing.T) {
	for expected, change := range map[string]func(*history.History){
		"":                       func(*history.History) {},
		"has 6 instances":        func(h *history.History) { h.PoolLaunches[0].RunningCount = 6 },
		"2 on demand; its":       func(h *history.History) { h.PoolLaunches[0].OnDemandCount = 2 },
		"1 disk replicas":        func(h *history.History) { h.PoolTerminations[0].DiskReplicaCount = 1 },
		"1 guests":               func(h *history.History) { h.PoolTerminations[0].GuestCount = 1 },
		"could not be inspected": func(h *history.History) { h.PoolTerminations[0].Failure = "timeout" },
		"ends with 4 instances":  func(h *history.History) { h.PoolFinalState.RunningCount = 4 },
		"1 on demand and":        func(h *history.History) { h.PoolFinalState.OnDemandCount = 1 },
		"no final state":         func(h *history.History) { h.PoolFinalState = nil },
	} {
		h := &history.History{
			PoolLaunches: []history.PoolLaunch{{RunningCount: 5, OnDemandCount: 1}}, PoolTerminations: []history.PoolTermination{{Host: "local-1"}},
			PoolFinalState: &history.PoolFinalState{MaxHostCount: 5, MaxOnDemandCount: 1, PlannedCount: 3, ReadyCount: 3, RunningCount: 3},
		}
		change(h)
		c := &checker{history: h, violations: map[string][]string{}, result: &Result{}}
		c.checkHostPool()
		var actual string
		for _, messages := range c.violations {
			actual += strings.Join(messages, "\n")
		}
		if !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
			t.Errorf("the violations are %q, expected %q", actual, expected)
		}
	}
}
