package checker

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"evac/internal/testing/drill/history"
)

func requireMeasure(t *testing.T, name string, actual *float64, expected float64) {
	t.Helper()
	if actual == nil {
		t.Errorf("%s is null, expected %g", name, expected)
	} else if math.Abs(*actual-expected) > 1e-6 {
		t.Errorf("%s is %g, expected %g", name, *actual, expected)
	}
}

func TestRedundancyIgnoresPollAfterFinalStatus(t *testing.T) {
	r := newTestRun()
	r.Add(history.ClusterStatus{Time: convertSeconds(17)}, history.ClusterStatus{Time: r.Final.Cluster.Time + 1, DegradedDisks: []string{testVM}})
	requireMeasure(t, "redundancy_seconds", r.checkHistory().RedundancySeconds, 7)
}

func TestMeasuresOfLiveMigration(t *testing.T) {
	r := newTestRun()
	r.Add(history.ClusterStatus{Time: convertSeconds(11)}, history.ClusterStatus{Time: convertSeconds(12), DegradedDisks: []string{testVM}}, history.ClusterStatus{Time: convertSeconds(17)})
	result := r.checkHistory()
	requireMeasure(t, "live_fraction", result.LiveFraction, 1)
	requireMeasure(t, "evacuation_seconds", result.EvacuationSeconds, 3)
	requireMeasure(t, "evacuation_ratio", result.EvacuationRatio, 1.5)
	requireMeasure(t, "pause_ms.p99", &result.PauseMS.P99, 50)
	requireMeasure(t, "latency_p99_ms", result.LatencyP99MS, 31)
	requireMeasure(t, "disk_write_ms.max", &result.DiskWriteMS.Max, 5)
	requireMeasure(t, "redundancy_seconds", result.RedundancySeconds, 7)
	requireMeasure(t, "guest_write_fraction", result.GuestWriteFraction, 0.75)
	requireMeasure(t, "released_at_seconds", result.Evacuations[0].ReleasedAtSeconds, 8)
	requireMeasure(t, "standby_link_fraction", &result.Bytes.StandbyLinkFraction, 50000/9.9/testLinkRate/4)
	if result.RestartSeconds != nil || result.Bytes.BeforeNotice != 50000 || result.Bytes.Migration != 2*testLinkRate {
		t.Errorf("restart_seconds is %v and bytes are %+v", result.RestartSeconds, result.Bytes)
	}
}

func TestStationaryDiskWritesExcludeWarmupAndOwnMigration(t *testing.T) {
	r := newTestRun()
	for index, write := range [][2]float64{{-2, -1.5}, {1.99, 2.3}, {6, 6.04}} {
		scheduled, ended := convertSeconds(write[0]), convertSeconds(write[1])
		r.Add(history.DiskOperation{VM: testVM, Write: true, Block: 4, Value: uint64(index + 2), Scheduled: scheduled, Sent: scheduled, Ended: ended})
	}
	result := r.checkHistory()
	requireMeasure(t, "disk_write_ms.max", &result.DiskWriteMS.Max, 500)
	requireMeasure(t, "stationary_disk_write_ms.max", &result.StationaryDiskWriteMS.Max, 40)
}

func TestQuietMeasuresCoverLastQuarterOfWarmup(t *testing.T) {
	r := newTestRun()
	r.Add(history.Phase{Time: convertSeconds(-8), Name: history.PhaseWarmup})
	for scheduled, ended := range map[float64]float64{-3: -2.5, -1: -0.993} {
		r.requests = append(r.requests, history.Request{
			Kind: history.KindLoad, Connection: 3, Scheduled: convertSeconds(scheduled), Sent: convertSeconds(scheduled), Ended: convertSeconds(ended),
		})
	}
	result := r.checkHistory()
	requireMeasure(t, "quiet_latency_p99_ms", result.QuietLatencyP99MS, 7)
	requireMeasure(t, "quiet_write_fraction", result.QuietWriteFraction, 0.75)
}

func TestEvacuationTimeIgnoresFalseClaim(t *testing.T) {
	r := newTestRun()
	for index := range r.HostStatuses {
		r.HostStatuses[index].VMsEvacuated = true
	}
	requireMeasure(t, "evacuation_seconds", r.checkHistory().EvacuationSeconds, 2)
}

func TestLiveFractionIsJudgedWhenTheHostIsGone(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(r *testRun)
		expected float64
	}{
		"crash before":         {func(r *testRun) { r.addFault(8, history.ActionCrash, "b"); r.restartVM(8, 15) }, 0},
		"crash just after":     {func(r *testRun) { r.addFault(10.5, history.ActionCrash, "b"); r.restartVM(10.5, 15) }, 1},
		"crash long after":     {func(r *testRun) { r.addFault(20, history.ActionCrash, "b"); r.restartVM(20, 25) }, 1},
		"missed deadline":      {func(r *testRun) { r.cancelMigration(); r.restartVM(30, 32) }, 0},
		"idle connection lost": {func(r *testRun) { breakConnection(r, -1) }, 0},
		"memory damaged":       {func(r *testRun) { r.Verifications[0].Error = "ERR" }, 0},
		"memory not verified":  {func(r *testRun) { r.Verifications = nil }, 0},
	} {
		r := newTestRun()
		test.edit(r)
		requireMeasure(t, name, r.checkHistory().LiveFraction, test.expected)
	}
}

func TestRestartTimeCountsFromFaultOrStop(t *testing.T) {
	r := newTestRun()
	r.addFault(12, history.ActionPause, "b")
	r.addFault(14, history.ActionResume, "b")
	r.addFault(20.5, history.ActionCrash, "b")
	r.restartVM(20, 25)
	requireMeasure(t, "restart after a crash", r.checkHistory().RestartSeconds, 4.5)
	// The deadline is at 30 s.
	for _, startSeconds := range []float64{29, 32} {
		r = newTestRun()
		r.cancelMigration()
		r.restartVM(28, startSeconds)
		r.Scenario.Expect.MaxRestartTime, r.Scenario.Expect.MinLiveFraction = new(10*time.Millisecond), new(1.0)
		result := r.checkHistory()
		if excess := *result.RestartSeconds - (startSeconds - 28); excess < 0 || excess > 0.11 || !result.Evacuations[0].MissedDeadline {
			t.Errorf("a VM that was down from 28 to %g s has a restart time of %g s, and the evacuation is %+v", startSeconds, *result.RestartSeconds, result.Evacuations[0])
		}
		if failed := result.FailedExpectations; len(failed) < 2 || !strings.HasSuffix(failed[0], "caused by VM "+testVM+" on a") || !strings.Contains(failed[len(failed)-1], "caused by VM "+testVM) {
			t.Errorf("the failed expectations are %q, expected two that name the VM", failed)
		}
	}
}

func TestMigrationWithFaultedHostIsListedApart(t *testing.T) {
	r := newTestRun()
	r.addFault(2, history.ActionPause, "b")
	if result := r.checkHistory(); result.PauseMS.Count != 0 || !strings.Contains(result.Migrations[0].Fault, "pause of b") {
		t.Errorf("pause is %+v and migrations are %+v", result.PauseMS, result.Migrations)
	}
}

func TestProbeGapsLeaveOutOnlyTimeWithoutProbe(t *testing.T) {
	newProbe := func(connection uint64, outcome history.RequestOutcome, scheduled, ended history.Time) history.Request {
		return history.Request{Kind: history.KindProbe, Connection: connection, Outcome: outcome, Scheduled: scheduled, Ended: ended}
	}
	gaps := listProbeGaps([]history.Request{
		newProbe(1, history.OutcomeReplied, 10, 11), newProbe(2, history.OutcomeReplied, 500, 502),
		newProbe(2, history.OutcomeUnanswered, 510, 600), newProbe(0, history.OutcomeNotSent, 610, 610), newProbe(3, history.OutcomeReplied, 700, 701),
	})
	if len(gaps) != 3 || gaps[1].interval != (interval{500, 502}) || gaps[2].interval != (interval{502, 701}) {
		t.Errorf("gaps are %+v", gaps)
	}
}

func TestCountersAccumulateAcrossHostRestart(t *testing.T) {
	var series counterSeries
	for index, value := range []int64{5, 9, 2, 4} {
		series.addSample(history.Time(10*index), value, false)
	}
	series.addSample(40, 6, true)
	if middle, total := series.getTotal(5), series.getTotal(endOfTime); middle != 7 || total != 19 {
		t.Errorf("totals are %d and %d, expected 7 and 19", middle, total)
	}
}

func TestEachExpectationCanFail(t *testing.T) {
	for key, expect := range map[string]history.Expectations{
		"min_live_fraction:":          {MinLiveFraction: new(1.5)},
		"min_live_fraction_of lobby":  {MinLiveFractionOf: map[string]float64{"lobby": 1.5}},
		"min_live_fraction_of absent": {MinLiveFractionOf: map[string]float64{"absent": 1, "lobby": 1}},
		"max_release_time":            {MaxReleaseTime: new(2 * time.Second)},
		"max_evacuation_time":         {MaxEvacuationTime: new(2 * time.Second)},
		"max_evacuation_ratio":        {MaxEvacuationRatio: new(1.4)},
		"max_pause_p99":               {MaxPauseP99: new(49 * time.Millisecond)},
		"max_latency_p99":             {MaxLatencyP99: new(30 * time.Millisecond)},
		"max_restart_time":            {MaxRestartTime: new(4 * time.Second)},
		"min_refused_placements":      {MinRefusedPlacements: new(2), MaxRefusedPlacements: new(1)},
		"max_refused_placements":      {MinRefusedPlacements: new(1), MaxRefusedPlacements: new(0)},
	} {
		r := newTestRun()
		r.addFault(20, history.ActionCrash, "b")
		r.restartVM(20, 25)
		addRefusal(r, 1, testMemory)
		r.Scenario.Expect = expect
		if result := r.checkHistory(); result.Passed || len(result.FailedExpectations) != 1 || !strings.HasPrefix(result.FailedExpectations[0], key) {
			t.Errorf("%s: failed expectations are %q", key, result.FailedExpectations)
		} else if strings.HasPrefix(key, "max_") && !strings.Contains(result.FailedExpectations[0], "; caused by ") {
			t.Errorf("%q names no host or VM", result.FailedExpectations[0])
		}
	}
}

func TestPauseLimitHasDefault(t *testing.T) {
	r := newTestRun()
	for index := range r.requests {
		if request := &r.requests[index]; request.Epoch == 2 {
			request.Ended = max(request.Ended, convertSeconds(2.25))
		}
	}
	if result := r.checkHistory(); len(result.FailedExpectations) != 1 || !strings.Contains(result.FailedExpectations[0], "at most 200 ms") {
		t.Errorf("failed expectations are %q", result.FailedExpectations)
	}
}

func TestRegisterCheckAgreesWithPorcupine(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(history.DiskOperation)
			return operation.Write || state == operation.Value, operation.Value
		},
	}
	rapid.Check(t, func(t *rapid.T) {
		// Many short histories per case, because few random histories are near the boundary.
		for range 50 {
			writeCount, readCount := rapid.IntRange(0, 4).Draw(t, "writeCount"), rapid.IntRange(0, 4).Draw(t, "readCount")
			var operations []history.DiskOperation
			var reference []porcupine.Operation
			for index := range writeCount + readCount {
				operation := history.DiskOperation{Write: index < writeCount, Value: uint64(index + 1), Sent: history.Time(rapid.IntRange(1, 12).Draw(t, "sent"))}
				operation.Ended = operation.Sent + history.Time(rapid.IntRange(0, 6).Draw(t, "duration"))
				end := operation.Ended
				if !operation.Write {
					operation.Value = uint64(rapid.IntRange(0, writeCount).Draw(t, "value"))
				} else if rapid.IntRange(0, 3).Draw(t, "outcome") == 3 {
					operation.Error, end = "reset", endOfTime
				}
				operations = append(operations, operation)
				reference = append(reference, porcupine.Operation{Input: operation, Call: int64(operation.Sent), Return: int64(end)})
			}
			if problem, expected := (&checker{}).findRegisterViolation(operations), porcupine.CheckOperations(model, reference); (problem == "") != expected {
				t.Fatalf("violation is %q, but porcupine returns %t for %+v", problem, expected, operations)
			}
		}
	})
}

func TestReorderedPollsAreNotCountedTwice(t *testing.T) {
	var series counterSeries
	for index, value := range []int64{1000, 1010, 1009, 1020} {
		series.addSample(history.Time(index), value, false)
	}
	if total := series.getTotal(endOfTime); total != 1020 {
		t.Errorf("total is %d, expected 1020", total)
	}
	series.addSample(convertSeconds(1), 1000, false)
	if total := series.getTotal(endOfTime); total != 2020 {
		t.Errorf("total is %d after a late fall, expected 2020", total)
	}
}

func TestRetryIsNotChargedWithPauseOfFailedAttempt(t *testing.T) {
	for _, test := range []struct {
		name            string
		epochAfterGap   uint64
		gapEndSeconds   float64
		isTargetCrashed bool
		expectedMS      float64
	}{
		{"the guest resumed on the source", 1, 2, true, 20},
		{"the gap outlasts the failed attempt by more than 1 s", 1, 3.5, true, 2500},
		{"no fault explains the gap", 1, 2, false, 1000},
		{"the gap ends on the retry's target", 3, 2, true, 1000},
	} {
		c := &checker{result: &Result{}, hosts: map[string]*hostHistory{}}
		if test.isTargetCrashed {
			crashed := c.getHost("b")
			crashed.outages = []*outage{{interval: interval{convertSeconds(1.5), endOfTime}, action: history.ActionCrash, host: "b"}}
		}
		vm := &vmHistory{name: testVM, migrations: []*migration{
			{interval: interval{convertSeconds(0.5), convertSeconds(2)}, epoch: 2, source: "a", target: "b"},
			{interval: interval{convertSeconds(1.95), convertSeconds(test.gapEndSeconds + 1)}, epoch: 3, source: "a", target: "c", completed: true},
		}}
		var probes []history.Request
		for index, epoch := range []uint64{1, test.epochAfterGap, 3} {
			replyTime := convertSeconds([]float64{1, test.gapEndSeconds, test.gapEndSeconds + 0.02}[index])
			probes = append(probes, history.Request{Kind: history.KindProbe, Connection: 1, Outcome: history.OutcomeReplied, Scheduled: replyTime, Ended: replyTime, Epoch: epoch})
		}
		c.measurePauses(vm, probes)
		requireMeasure(t, test.name, c.result.Migrations[1].PauseMS, test.expectedMS)
	}
}

func TestBilledTotalsSeparateTheQuietRateFromRevocations(t *testing.T) {
	r := newTestRun()
	r.Add(history.Phase{Time: convertSeconds(-8), Name: history.PhaseWarmup})
	for index, status := range r.HostStatuses {
		if status.Host == "b" {
			// 400 per second, and 5,000 at 20 s.
			elapsed := status.Time.Sub(convertSeconds(-10))
			r.HostStatuses[index].Billed = map[string]int64{"bytes": elapsed.Milliseconds()*4/10 + int64(elapsed/(30*time.Second))*5000}
		}
	}
	billed := r.checkHistory().Billed
	requireMeasure(t, "quiet_per_host_second", new(billed.QuietPerHostSecond["bytes"]), 100)
	requireMeasure(t, "per_revocation", new(billed.PerRevocation["bytes"]), 5000)
}

func TestReleaseTimeFailsForAHostThatWasNeverReleased(t *testing.T) {
	r := newTestRun()
	r.Scenario.Expect.MaxReleaseTime = new(time.Minute)
	result := r.checkHistory()
	if requireMeasure(t, "release_seconds", result.ReleaseSeconds, 8); !result.Passed {
		t.Errorf("the run failed: %v", result.FailedExpectations)
	}
	for index := range r.HostStatuses {
		r.HostStatuses[index].Released = false
	}
	if failures := r.checkHistory().FailedExpectations; len(failures) != 1 || !strings.Contains(failures[0], "never released") {
		t.Errorf("the failed expectations are %q", failures)
	}
}

func TestBackedReplicaIsNotConverged(t *testing.T) {
	r := newTestRun()
	r.Final.Hosts[0].BackedReplicaCount = 1
	if result := r.checkHistory(); !hasViolation(result, PromiseConvergence) {
		t.Errorf("the violations are %q", result.Violations)
	}
}
