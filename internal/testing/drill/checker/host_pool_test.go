package checker

import (
	"strings"
	"testing"
	"time"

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

func TestEachRequestedInstanceAnswersOneNotice(t *testing.T) {
	convertTime := func(milliseconds int) history.Time {
		return history.Time(0).Add(time.Duration(milliseconds) * time.Millisecond)
	}
	var result HostPoolResult
	// Two of the three notices at 1 s get an instance in time, the one at 5 s gets none, and the one at 9 s gets one.
	result.matchLaunches([]history.Time{convertTime(9000), convertTime(1000), convertTime(1000), convertTime(1000), convertTime(5000)}, []history.PoolLaunch{
		{Time: convertTime(900), RequestedCount: 5}, {Time: convertTime(1250), RequestedCount: 2}, {Time: convertTime(2001), RequestedCount: 1}, {Time: convertTime(9100), RequestedCount: 1},
	})
	if result.PromptNoticeCount != 3 || result.MaxPromptDelayMS != 250 {
		t.Fatalf("the result is %+v, expected 3 prompt notices and a delay of 250 ms", result)
	}
	c := &checker{result: &Result{HostPool: &result}}
	result.FinalCount = 6
	if c.checkHostPoolExpectations(history.Expectations{MinPromptLaunches: new(3), MinOnDemandLaunches: new(0), MaxFinalHosts: new(6)}); len(c.result.FailedExpectations) > 0 {
		t.Errorf("the expectations %q have failed, expected none", c.result.FailedExpectations)
	}
	if c.checkHostPoolExpectations(history.Expectations{MinPromptLaunches: new(4), MinOnDemandLaunches: new(1), MaxFinalHosts: new(5)}); len(c.result.FailedExpectations) != 3 {
		t.Errorf("the expectations %q have failed, expected all three", c.result.FailedExpectations)
	}
}
