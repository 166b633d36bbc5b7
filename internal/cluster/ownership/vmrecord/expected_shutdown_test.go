package vmrecord

import (
	"testing"
	"time"
)

// An agent that has adopted the guest knows no warning, and reports ShutdownByGuest.
func TestExpectedShutdownCoversOnlyTheWarnedBoot(t *testing.T) {
	record, apply := newResizedRecord(t)
	warning := ExpectShutdown(7, time.Now().Add(time.Hour))
	powerOff := func() {
		release := Release(record.Epoch, "", "")
		release.Shutdown = ShutdownByGuest
		apply(release)
	}
	apply(warning)
	if powerOff(); record.Intent != IntentRunning || record.RestartCause != CauseMissedDeadline || record.NextSpec == nil {
		t.Fatalf("record is %+v, expected a restart with the old resources", record)
	}
	apply(Assign(record.Epoch, Owner{Host: 2}, 0))
	apply(Boot(record.Epoch, 8))
	apply(warning)
	if powerOff(); record.Intent != IntentStopped {
		t.Fatalf("record is %+v, expected that the next guest stops its VM", record)
	}
}
