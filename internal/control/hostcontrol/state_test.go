package hostcontrol

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/control/notice"
)

var startTime = time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)

func addSeconds(seconds time.Duration) time.Time { return startTime.Add(seconds * time.Second) }

func applyChanges(changes ...Change) (inputs stateInputs) {
	for _, change := range changes {
		inputs = inputs.applyChange(change, startTime)
	}
	return inputs
}

func TestEachSourceWithdrawsOnlyItsOwnState(t *testing.T) {
	injected, cloud := Change{Revoke: true, Notice: time.Minute}, Change{Cloud: &notice.Notice{Deadline: addSeconds(30)}}
	withdrawn, shutdown := Change{Cloud: &notice.Notice{}}, Change{exitDeadline: addSeconds(600)}
	for name, test := range map[string]struct {
		changes  []Change
		expected State
	}{
		"earliest deadline stands":   {[]Change{injected, cloud, {Revoke: true, Notice: time.Hour}}, State{Deadline: addSeconds(30)}},
		"cloud withdraws":            {[]Change{injected, {Cordon: true}, cloud, withdrawn}, State{Cordoned: true, Deadline: addSeconds(60)}},
		"operator withdraws":         {[]Change{injected, cloud, {WithdrawNotice: true, Uncordon: true}}, State{Deadline: addSeconds(30)}},
		"cloud reschedules":          {[]Change{cloud, {Cloud: &notice.Notice{Deadline: addSeconds(90)}}}, State{Deadline: addSeconds(90)}},
		"estimate does not extend":   {[]Change{cloud, {Cloud: &notice.Notice{Deadline: addSeconds(90), IsEstimate: true}}}, State{Deadline: addSeconds(30)}},
		"cloud drain stays":          {[]Change{{Cloud: &notice.Notice{Drain: true}}, {Uncordon: true}}, State{Draining: true}},
		"cloud cordon stays":         {[]Change{{Cloud: &notice.Notice{Cordon: true}}, {Cordon: true}, {Uncordon: true}}, State{Cordoned: true, IsLastResort: true}},
		"cloud cordon is advisory":   {[]Change{{Cloud: &notice.Notice{Cordon: true}}}, State{Cordoned: true, IsLastResort: true}},
		"operator cordon is binding": {[]Change{{Cloud: &notice.Notice{Cordon: true}}, {Cordon: true}}, State{Cordoned: true}},
		"shutdown cannot be undone":  {[]Change{shutdown, {Uncordon: true}, withdrawn}, State{Draining: true}},
	} {
		if state := applyChanges(test.changes...).getState(); state != test.expected {
			t.Errorf("%s: state is %+v, expected %+v", name, state, test.expected)
		}
	}
}

func TestStateSurvivesPowerLoss(t *testing.T) {
	for name, test := range map[string]struct {
		change   Change
		restart  time.Time
		expected State
	}{
		"cordon and drain": {Change{Cordon: true, Drain: true}, addSeconds(9999), State{Cordoned: true, Draining: true}},
		"injected notice":  {Change{Revoke: true, Notice: time.Minute}, addSeconds(10), State{Deadline: addSeconds(60)}},
		"cloud notice":     {Change{Cloud: &notice.Notice{Deadline: addSeconds(30)}}, addSeconds(10), State{Deadline: addSeconds(30)}},
		"cloud drain":      {Change{Cloud: &notice.Notice{Drain: true}}, addSeconds(10), State{Draining: true}},
		"cloud cordon":     {Change{Cloud: &notice.Notice{Cordon: true}}, addSeconds(10), State{Cordoned: true, IsLastResort: true}},
		"past deadline":    {Change{Cordon: true, Revoke: true, Notice: time.Minute}, addSeconds(61), State{Cordoned: true}},
		"shutdown":         {Change{exitDeadline: addSeconds(600)}, addSeconds(10), State{}},
	} {
		files := vfs.NewCrashableMem()
		if err := saveState(files, "/", savedState{stateInputs: applyChanges(test.change)}); err != nil {
			t.Fatal(err)
		}
		inputs, err := loadState(files.CrashClone(vfs.CrashCloneCfg{}), "/", test.restart, Boot{})
		if state := inputs.getState(); err != nil || state != test.expected {
			t.Errorf("%s: state is %+v with error %v, expected %+v", name, state, err, test.expected)
		}
	}
}

func TestVersion1StateFileRestoresNoticeAndReportsIt(t *testing.T) {
	files, content := vfs.NewMem(), `{"version":1,"cordoned":true,"draining":false,"injected_deadline":"2027-01-04T10:01:00Z"}`
	if err := durable.ReplaceFile(files, "/"+stateFileName, []byte(content)); err != nil {
		t.Fatal(err)
	}
	saved, err := loadState(files, "/", startTime, Boot{})
	if expected := (State{Cordoned: true, Deadline: addSeconds(60)}); err != nil || saved.getState() != expected {
		t.Fatalf("state is %+v with error %v, expected %+v", saved.getState(), err, expected)
	}
	for _, expectedCount := range []int{2, 0} {
		if events := saved.Reported.deriveEvents(saved.getState(), true, startTime); len(events) != expectedCount {
			t.Errorf("events are %v, expected %d", events, expectedCount)
		}
	}
}

func TestRestoredDeadlineIgnoresStepOfWallClock(t *testing.T) {
	files := vfs.NewMem()
	state := savedState{stateInputs: applyChanges(Change{Revoke: true, Notice: time.Minute}), boot: Boot{"first", addSeconds(-1000)}}
	if err := saveState(files, "/", state); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		now, expected time.Time
		boot          Boot
	}{
		"120 s back, 70 s later":    {addSeconds(-50), time.Time{}, Boot{"first", addSeconds(-1120)}},
		"120 s forward, 10 s later": {addSeconds(130), addSeconds(180), Boot{"first", addSeconds(-880)}},
		"reboot":                    {addSeconds(30), addSeconds(60), Boot{"second", addSeconds(20)}},
	} {
		if saved, err := loadState(files, "/", test.now, test.boot); err != nil || !saved.getState().Deadline.Equal(test.expected) {
			t.Errorf("%s: the deadline is %v with error %v, expected %v", name, saved.getState().Deadline, err, test.expected)
		}
	}
}
