package evacuation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
	"evac/internal/memory"
	"evac/internal/memory/migration"
)

func TestStartingATransferDoesNotPutItAtRisk(t *testing.T) {
	const memoryBytes, linkRate = 16 << 30, 25e9 / 8
	instance := supervisor.InstanceStatus{Profile: memory.Profile{NonZeroBytes: memoryBytes, CompressionRatio: 0.5}}
	for _, phase := range []supervisor.Phase{supervisor.PhasePreparing, supervisor.PhasePrecopy, supervisor.PhasePostcopy} {
		instance.Outgoing = &supervisor.MigrationStatus{Phase: phase, Progress: migration.Progress{RemainingBytes: memoryBytes}}
		if plan := projectEvacuation([]supervisor.InstanceStatus{instance}, linkRate, 5*time.Second); len(plan.Saved) != 1 || plan.Bytes < memoryBytes/2 {
			t.Errorf("phase %d: the plan is %+v, expected one saved VM of at least %d bytes", phase, plan, memoryBytes/2)
		}
	}
}

func TestFailedTargetBacksOffAndStaysLastChoice(t *testing.T) {
	failures, now := targetFailures{}, time.Now()
	for _, backoff := range []time.Duration{1, 2, 4, 8, 16, 16} {
		failures.addFailure(1, now)
		// A concurrent migration fails for the same reason.
		failures.addFailure(1, now.Add(time.Millisecond))
		now = now.Add(backoff * time.Second)
		if len(failures.listHosts(now.Add(-1), false)) != 1 || len(failures.listHosts(now, false)) != 0 {
			t.Fatalf("the backoff after %d failures is not %d s", failures[1].count, backoff)
		}
	}
	if !slices.Equal(failures.listHosts(now, true), []ids.HostID{1}) || len(failures.listHosts(now.Add(failureTTL), true)) != 0 {
		t.Fatalf("the failure is not remembered for %v", failureTTL)
	}
}
