package hostcontrol

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/notice"
)

func TestPartialNoticeWithdrawsNothing(t *testing.T) {
	now := time.Now()
	stored := stateInputs{CloudDeadline: now.Add(time.Hour), isDrainedByCloud: true}
	state := stored.applyChange(Change{Cloud: &notice.Notice{Cordon: true, IsPartial: true}}, now).getState()
	if !state.Cordoned || !state.Draining || !state.Deadline.Equal(stored.CloudDeadline) {
		t.Errorf("the state is %+v, expected the cordon beside the stored drain and deadline", state)
	}
}

func TestStartedRevocationKeepsItsDeadlineUntilItEnds(t *testing.T) {
	now := time.Now()
	for _, deadline := range []time.Time{now.Add(time.Second), now.Add(-time.Second)} {
		inputs := stateInputs{CloudDeadline: deadline}.applyChange(Change{Cloud: &notice.Notice{Drain: true, IsUntimed: true}}, now)
		if actual := inputs.getState().Deadline; !actual.Equal(deadline) {
			t.Errorf("the deadline is %v, expected %v", actual, deadline)
		}
		if inputs = inputs.applyChange(Change{Cloud: &notice.Notice{}}, now); inputs != (stateInputs{}) {
			t.Errorf("the inputs are %+v after the end of the revocation, expected none", inputs)
		}
	}
}

func TestDrainIsReportedBeforeTheNoticeThatItReplacesEnds(t *testing.T) {
	now := time.Now()
	reported := reportedState{Deadline: now.Add(time.Hour), IsReleased: true}
	events := reported.deriveEvents(State{Draining: true}, true, now)
	if len(events) != 2 || events[0].Type != vmrecord.EventHostDraining || events[1].Type != vmrecord.EventHostNoticeEnded {
		t.Errorf("the events are %v, expected host_draining and then host_notice_ended", events)
	}
}
