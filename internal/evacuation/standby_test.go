package evacuation

import (
	"testing"
	"time"

	"evac/internal/standby"
)

func TestLoadIsDueWhenBacklogNoLongerCoversIt(t *testing.T) {
	const holder = 1
	oneSecondLoad := standby.Status{Holder: holder, CurrentBytes: 1000, LoadBytesPerSecond: 1000}
	leadTime := loadSetupTime + loadTimeFactor*time.Second
	if !isLoadDue(oneSecondLoad, holder, leadTime, false) || isLoadDue(oneSecondLoad, holder, leadTime+time.Millisecond, false) {
		t.Errorf("a load of 1 s does not become due at a backlog of %v", leadTime)
	}
	if !isLoadDue(oneSecondLoad, holder+1, time.Hour, false) {
		t.Error("a load over the holder's link waits")
	}
	if !isLoadDue(oneSecondLoad, holder, time.Hour, true) {
		t.Error("a load waits for a backlog that leaves the link underused")
	}
	if !isLoadDue(standby.Status{Holder: holder, CurrentBytes: 1000}, holder, time.Hour, false) {
		t.Error("a load without a read rate waits")
	}
}
