package vmrecord

import (
	"testing"
	"time"
)

func TestForcedRecoveryAfterARolloutsDrainStartsOrReportsTheVM(t *testing.T) {
	r := newRolloutRecord(t)
	requireApplied(t, r, Release(r.Epoch, "", ""), nil)
	requireApplied(t, r, ApplyRecovery(1000, RecoveryOutcome{}), nil)
	if r.Intent != IntentRunning && !r.IsKeptDownByRollout(time.Now()) {
		t.Errorf("the VM has the intent %v in the phase %v, and is not reported", r.Intent, r.Rollout.Phase)
	}
}

func TestRecoveryOfAnOutdatedRecordSupersedesItsRollout(t *testing.T) {
	for missedCount, expected := range []bool{false, true} {
		r := newRolloutRecord(t)
		settings := r.GetSettings()
		settings.Revision += uint64(missedCount)
		if requireApplied(t, r, ApplyRecovery(1000, RecoveryOutcome{Settings: settings}), nil); (r.PendingUpdate.ID != "") != expected {
			t.Errorf("after %d missed changes the pending update is %+v, expected one: %t", missedCount, r.PendingUpdate, expected)
		}
	}
}
