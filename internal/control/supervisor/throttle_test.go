package supervisor

import "testing"

func TestEndOfOneThrottleKeepsTheOther(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.syncOwner()
		i, err := f.source.getInstance(sourceKey)
		f.requireNoError(err)
		i.setThrottle(0.5)
		if i.holdGuest()(); !i.getState().IsThrottled {
			t.Error("the end of a hold has ended the throttle of the migration")
		}
		release := i.holdGuest()
		if i.setThrottle(0); !i.getState().IsThrottled {
			t.Error("the end of the throttle of the migration has ended a hold")
		}
		if release(); i.getState().IsThrottled {
			t.Error("the guest is throttled after both have ended")
		}
	})
}
