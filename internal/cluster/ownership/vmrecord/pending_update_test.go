package vmrecord

import "testing"

func TestPendingUpdateLastsUntilTheNextRollout(t *testing.T) {
	record := &Record{Intent: IntentStopped, Rollout: &Rollout{ID: "x", Phase: RolloutRolledBack}}
	for index, step := range []struct {
		command                   Command
		id                        string
		hasStartTime, isAbandoned bool
	}{
		{SetPendingUpdate("w", true), "", false, false},
		{SetPendingUpdate("x", true), "x", false, true},
		{SetPendingUpdate("y", false), "y", true, false},
		{SetPendingUpdate("x", true), "y", true, false},
		{SetPendingUpdate("y", true), "y", true, true},
		{BeginRollout(3, Rollout{ID: "z", Spec: &Spec{}}, 0), "", false, false},
	} {
		err := Apply(record, step.command)
		if actual := record.PendingUpdate; err != nil || actual.ID != step.id || actual.StartTime.IsZero() == step.hasStartTime || actual.IsAbandoned != step.isAbandoned {
			t.Fatalf("step %d: the pending update is %+v and the error is %v, expected %+v", index, actual, err, step)
		}
	}
	if record.ChangeCount != 1 {
		t.Errorf("ChangeCount is %d, expected 1 for the rollout", record.ChangeCount)
	}
}
