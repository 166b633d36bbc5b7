package hostcontrol

import (
	"testing"
	"time"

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
