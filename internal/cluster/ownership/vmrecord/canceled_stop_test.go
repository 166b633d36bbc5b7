package vmrecord

import (
	"testing"
	"time"
)

func TestPowerOffAfterCanceledStopRestartsVM(t *testing.T) {
	for _, test := range []struct {
		shutdown       Shutdown
		delay          time.Duration
		expectedIntent Intent
	}{
		{ShutdownByGuest, time.Minute, IntentRunning},
		{ShutdownOnRequest, time.Second, IntentRunning},
		{ShutdownByGuest, 2 * MaxShutdownTimeout, IntentStopped},
	} {
		record, apply := newResizedRecord(t)
		apply(SetIntent(record.Revision, IntentStopped))
		start := SetIntent(record.Revision, IntentRunning)
		start.CanceledStopEnd = start.Time.Add(MaxShutdownTimeout)
		apply(start)
		apply(BeginMigration(1, 2, Owner{Host: 2}))
		apply(CommitMigration(2, Owner{Host: 2}, false))
		release := Release(2, "", "")
		release.Shutdown, release.Time = test.shutdown, start.Time.Add(test.delay)
		if apply(release); record.Intent != test.expectedIntent || record.IsRestarting || record.NextSpec != nil || !record.CanceledStopEnd.IsZero() {
			t.Errorf("record is %+v after %+v, expected that intent, and the pending resources applied", record, test)
		}
	}
}
