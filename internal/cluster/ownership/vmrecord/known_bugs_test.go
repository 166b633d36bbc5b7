package vmrecord

import (
	"testing"
	"time"

	"evac/internal/testing/knownbug"
)

func TestForcedRecoveryAfterARolloutsDrainStartsOrReportsTheVM(t *testing.T) {
	r := newRolloutRecord(t)
	requireApplied(t, r, Release(r.Epoch, "", ""), nil)
	requireApplied(t, r, ApplyRecovery(1000, RecoveryOutcome{}), nil)
	knownbug.ExpectFailure(t, "recovery-in-rollout-leaves-vm-stopped", func(t testing.TB) {
		if r.Intent != IntentRunning && !r.IsKeptDownByRollout(time.Now()) {
			t.Errorf("the VM has the intent %v in the phase %v, and is not reported", r.Intent, r.Rollout.Phase)
		}
	})
}
