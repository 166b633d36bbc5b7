package evacuation

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/standby"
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

func TestLargestRemoteLoadStartsOnceLinkHasBacklog(t *testing.T) {
	target := vmrecord.Owner{Host: 1}
	due := []dueLoad{
		{target: target, status: standby.Status{Holder: 1, CurrentBytes: 10}},
		{target: target, status: standby.Status{Holder: 1, CurrentBytes: 90}},
		{target: target, status: standby.Status{Holder: 2, CurrentBytes: 20}},
		{target: target, status: standby.Status{Holder: 2, CurrentBytes: 30}},
	}
	for _, test := range []struct {
		loadCount     int
		backlog       time.Duration
		expectedIndex int
	}{{4, 0, 0}, {4, time.Second, 3}, {2, time.Second, 0}} {
		if next := selectNextLoad(due[:test.loadCount], test.backlog); next != due[test.expectedIndex] {
			t.Errorf("%+v: selected %+v", test, next.status)
		}
	}
}
