package vmrecord

import (
	"testing"
	"time"
)

func TestPendingUpdateLastsUntilTheNextRollout(t *testing.T) {
	record := &Record{Intent: IntentStopped, Rollout: &Rollout{ID: "x", Phase: RolloutRolledBack}}
	for index, step := range []struct {
		command                   Command
		id                        string
		hasStartTime, isAbandoned bool
	}{
		{SetPendingUpdate(PendingUpdate{ID: "w", IsAbandoned: true}, time.Time{}), "", false, false},
		{SetPendingUpdate(PendingUpdate{ID: "x", IsAbandoned: true}, time.Time{}), "x", false, true},
		{SetPendingUpdate(PendingUpdate{ID: "y"}, time.Time{}), "y", true, false},
		{SetPendingUpdate(PendingUpdate{ID: "x", IsAbandoned: true}, time.Time{}), "y", true, false},
		{SetPendingUpdate(PendingUpdate{ID: "y", IsAbandoned: true}, time.Time{}), "y", true, true},
		{BeginRollout(3, Rollout{ID: "z", Spec: &Spec{}}, 0), "", false, false},
	} {
		err := Apply(record, step.command)
		if actual := record.PendingUpdate; err != nil || actual.ID != step.id || actual.StartTime.IsZero() == step.hasStartTime || actual.IsAbandoned != step.isAbandoned {
			t.Fatalf("step %d: the pending update is %+v and the error is %v, expected %+v", index, actual, err, step)
		}
	}
	if _ = Apply(record, SetPendingUpdate(PendingUpdate{ID: "y"}, time.Time{})); record.PendingUpdate.ID != "" {
		t.Errorf("a request from before the rollout has set the pending update %+v", record.PendingUpdate)
	}
	if record.ChangeCount != 1 {
		t.Errorf("ChangeCount is %d, expected 1 for the rollout", record.ChangeCount)
	}
}
