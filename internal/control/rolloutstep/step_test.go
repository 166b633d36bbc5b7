package rolloutstep

import (
	"errors"
	"strings"
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

func TestChooseStep(t *testing.T) {
	const draining, writing, verifying, rollingBack = vmrecord.RolloutDraining, vmrecord.RolloutWriting, vmrecord.RolloutVerifying, vmrecord.RolloutRollingBack
	type edit = func(*vmrecord.Record)
	now, ready := time.Now(), supervisor.Readiness{IsReady: true}
	bootGuest := func(r *vmrecord.Record) {
		r.Intent, r.Owner.Host, r.Booted, r.BootTime = vmrecord.IntentRunning, 1, true, now.Add(-minRunTime)
	}
	finishCopy := func(r *vmrecord.Record) { r.ImportID, r.ImportState = 2, vmrecord.ImportComplete }
	keepDisk := func(r *vmrecord.Record) { r.Rollout.Source = "" }
	setAge := func(age time.Duration) edit { return func(r *vmrecord.Record) { r.Rollout.PhaseTime = now.Add(-age) } }
	evictGuest := func(cause vmrecord.Cause, failureCount int) edit {
		return func(r *vmrecord.Record) {
			r.Intent, r.FailureCount, r.Events = vmrecord.IntentRunning, failureCount, []vmrecord.Event{{Type: vmrecord.EventEvicted, Cause: cause}}
		}
	}
	waitForHost := func(r *vmrecord.Record) { r.Intent, r.WaitReason = vmrecord.IntentRunning, "no capacity" }
	for name, test := range map[string]struct {
		phase    vmrecord.RolloutPhase
		edits    []edit
		guest    supervisor.Readiness
		expected step
	}{
		"guest drains":        {phase: draining, edits: []edit{bootGuest}},
		"stopped":             {phase: draining, expected: step{action: actionSaveDisk, next: writing}},
		"stopped, disk kept":  {phase: draining, edits: []edit{keepDisk}, expected: step{action: actionAdvance, next: writing}},
		"earlier import":      {phase: writing, edits: []edit{finishCopy, func(r *vmrecord.Record) { r.Rollout.PhaseImportID = 2 }}, expected: step{action: actionWriteSource}},
		"copied":              {phase: writing, edits: []edit{finishCopy}, expected: step{action: actionAdvance, next: verifying}},
		"copied, stays down":  {phase: writing, edits: []edit{finishCopy, func(r *vmrecord.Record) { r.Rollout.ShouldRun = false }}, expected: step{action: actionAdvance, next: vmrecord.RolloutDone}},
		"booting":             {phase: verifying, edits: []edit{bootGuest}, expected: step{action: actionPoll}},
		"just booted":         {verifying, []edit{bootGuest, func(r *vmrecord.Record) { r.BootTime = now }}, ready, step{action: actionPoll}},
		"ready":               {verifying, []edit{bootGuest}, ready, step{action: actionAdvance, next: vmrecord.RolloutDone}},
		"unbootable":          {verifying, []edit{bootGuest}, supervisor.Readiness{BootFailure: "no boot sector"}, step{actionAdvance, rollingBack, "no boot sector"}},
		"never ready":         {phase: verifying, edits: []edit{bootGuest, setAge(readinessTimeout)}, expected: step{actionAdvance, rollingBack, "not ready"}},
		"powered off":         {phase: verifying, expected: step{actionAdvance, rollingBack, "powered off"}},
		"kept":                {phase: verifying, edits: []edit{func(r *vmrecord.Record) { r.Rollout.KeepsFailedGuest = true }}, expected: step{actionAdvance, vmrecord.RolloutFailed, "powered off"}},
		"crashed, then ready": {verifying, []edit{evictGuest(vmrecord.CauseGuestExit, 1), bootGuest}, ready, step{actionAdvance, rollingBack, "guest_exit"}},
		"former guest failed": {phase: verifying, edits: []edit{evictGuest(vmrecord.CauseGuestExit, 0)}, expected: step{action: actionPoll}},
		"host failed":         {phase: verifying, edits: []edit{evictGuest(vmrecord.CauseHostFailure, 0)}, expected: step{action: actionPoll}},
		"one start failed":    {phase: verifying, edits: []edit{evictGuest(vmrecord.CauseStartFailure, 1)}, expected: step{action: actionPoll}},
		"starts keep failing": {phase: verifying, edits: []edit{evictGuest(vmrecord.CauseStartFailure, 3)}, expected: step{actionAdvance, rollingBack, "start_failure"}},
		"waits for a host":    {phase: verifying, edits: []edit{waitForHost}, expected: step{action: actionPoll}},
		"fits nowhere":        {phase: verifying, edits: []edit{waitForHost, setAge(placementTimeout)}, expected: step{actionAdvance, rollingBack, "no capacity"}},
		"new guest stops":     {phase: rollingBack, edits: []edit{bootGuest}},
		"needs its snapshot":  {phase: rollingBack, expected: step{action: actionRestoreSnapshot}},
		"restored":            {phase: rollingBack, edits: []edit{finishCopy}, expected: step{action: actionAdvance, next: vmrecord.RolloutRolledBack}},
		"nothing to restore":  {phase: rollingBack, edits: []edit{keepDisk}, expected: step{action: actionAdvance, next: vmrecord.RolloutRolledBack}},
	} {
		record := vmrecord.Record{Intent: vmrecord.IntentStopped, Rollout: &vmrecord.Rollout{Phase: test.phase, PhaseTime: now, Source: "image", ShouldRun: true}}
		for _, edit := range test.edits {
			edit(&record)
		}
		if actual := chooseStep(&record, test.guest, now); actual.action != test.expected.action || actual.next != test.expected.next || !strings.Contains(actual.failure, test.expected.failure) {
			t.Errorf("%s: the step is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestChooseStepAfterFailure(t *testing.T) {
	for _, test := range []struct {
		phase, expected vmrecord.RolloutPhase
		duration        time.Duration
	}{
		{vmrecord.RolloutDraining, vmrecord.RolloutNone, stepFailureTimeout - 1},
		{vmrecord.RolloutDraining, vmrecord.RolloutRolledBack, stepFailureTimeout},
		{vmrecord.RolloutWriting, vmrecord.RolloutRollingBack, stepFailureTimeout},
		{vmrecord.RolloutVerifying, vmrecord.RolloutNone, time.Hour},
		{vmrecord.RolloutRollingBack, vmrecord.RolloutNone, stepFailureTimeout},
		{vmrecord.RolloutRollingBack, vmrecord.RolloutFailed, rollbackFailureTimeout},
	} {
		if actual := chooseStepAfterFailure(test.phase, test.duration, errors.New("failure")); actual.next != test.expected {
			t.Errorf("%+v: the step is %+v", test, actual)
		}
	}
}
