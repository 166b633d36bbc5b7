package rolloutstep

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

func TestPlacementTimeoutCountsFromTheFailureOfTheHost(t *testing.T) {
	now := time.Now()
	record := vmrecord.Record{
		Intent: vmrecord.IntentRunning, WaitReason: "no capacity", ChangeTime: now,
		Events:  []vmrecord.Event{{Type: vmrecord.EventEvicted, Cause: vmrecord.CauseHostFailure, Time: now}},
		Rollout: &vmrecord.Rollout{Phase: vmrecord.RolloutVerifying, PhaseTime: now.Add(-placementTimeout - time.Second), ShouldRun: true},
	}
	if actual := judgeGuest(&record, supervisor.Readiness{}, now); actual.action != actionPoll {
		t.Errorf("the step is %+v just after the host's failure, expected a poll", actual)
	}
}
