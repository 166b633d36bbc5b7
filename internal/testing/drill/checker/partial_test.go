package checker

import (
	"slices"
	"strings"
	"testing"

	"evac/internal/testing/drill/history"
)

func hasViolation(result *Result, promise string) bool {
	return slices.ContainsFunc(result.Violations, func(violation string) bool { return strings.HasPrefix(violation, promise) })
}

func TestPartialFaultExcusesOnlyItsOwnVMs(t *testing.T) {
	for _, test := range []struct {
		fault                 history.Fault
		isBystander           bool
		avoidableRestartCount int
	}{
		{history.Fault{Action: history.ActionFillDisk, Host: "c"}, true, 0},
		{history.Fault{Action: history.ActionFillDisk, Host: "b"}, false, 1},
		{history.Fault{Action: history.ActionCutPair, Host: "c", Peers: []string{"b"}}, false, 1},
		{history.Fault{Action: history.ActionCrashLoop, Host: "b"}, false, 0},
		{history.Fault{Action: history.ActionFreezeGuest, Host: "b", VM: testVM}, false, 0},
		{history.Fault{Action: history.ActionFreezeGuest, Host: "b", VM: "other"}, true, 0},
	} {
		r := newTestRun()
		test.fault.Time = convertSeconds(20)
		r.Add(test.fault)
		r.restartVM(20, 25)
		if result := r.checkHistory(); hasViolation(result, PromiseNoBystanders) != test.isBystander || result.AvoidableRestarts != test.avoidableRestartCount {
			t.Errorf("%+v: %d avoidable restarts, violations %v", test, result.AvoidableRestarts, result.Violations)
		}
	}
}

func TestDetectionNeedsConditionOfMatchingHostAndKind(t *testing.T) {
	r := newTestRun()
	r.addFault(20, history.ActionFillDisk, "b")
	for index, condition := range []history.HostCondition{{Host: "c", Kind: "storage_full"}, {Host: "b", Kind: "driver_unusable"}, {Host: "b", Kind: "storage_full"}} {
		r.Add(history.ClusterStatus{Time: convertSeconds(float64(21 + index)), HostConditions: []history.HostCondition{condition}})
	}
	r.Add(history.DiskOperation{VM: testVM, Write: true, Block: 4, Value: 2, Scheduled: convertSeconds(21), Sent: convertSeconds(21), Ended: convertSeconds(28)})
	result := r.checkHistory()
	requireMeasure(t, "detection_seconds", result.DetectionSeconds, 3)
	requireMeasure(t, "outage_seconds", result.OutageSeconds, 7)
}

func TestEpochWithoutPacketsNeedsCutFromGatewaysAndDelayedReplies(t *testing.T) {
	for _, test := range []struct {
		action                       string
		areRepliesDelayed, isExcused bool
	}{
		{history.ActionCutGateways, true, true},
		{history.ActionCutGateways, false, false},
		{history.ActionCutPair, false, false},
		{history.ActionFillDisk, true, false},
	} {
		r, resumeTime := newTestRun(), convertSeconds(2.05)
		r.addFault(-7, test.action, "a")
		r.Add(history.Event{Time: convertSeconds(-6), Type: "started", VM: testVM, Host: "a", Epoch: 1})
		r.Captures[0].Flows = r.Captures[0].Flows[1:]
		r.Captures[0].Flows[0].First = resumeTime
		if test.areRepliesDelayed {
			for index, request := range r.requests {
				r.requests[index].Ended = max(request.Ended, resumeTime)
			}
			for index, sample := range r.GuestSamples {
				r.GuestSamples[index].Replied = max(sample.Replied, resumeTime)
			}
		}
		if result := r.checkHistory(); hasViolation(result, PromiseOneWriter) == test.isExcused {
			t.Errorf("%+v: violations %v", test, result.Violations)
		}
	}
}
