package supervisor

import (
	"context"
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/driver"
)

// A guest may begin to shut down as soon as it is warned, and cannot take that back.
func TestWarnedGuestRestartsAfterItsPowerOff(t *testing.T) {
	for name, testCase := range map[string]struct {
		followWarning  func(*fixture)
		expectedIntent vmrecord.Intent
	}{
		"warning holds":        {func(*fixture) {}, vmrecord.IntentRunning},
		"warning is withdrawn": {func(f *fixture) { f.source.WarnGuest(sourceKey, Warning{}) }, vmrecord.IntentRunning},
		"guest moves":          {func(f *fixture) { f.requireNoError(f.migrateVM()) }, vmrecord.IntentRunning},
		"warning has expired": {func(f *fixture) {
			f.requireNoError(f.migrateVM())
			time.Sleep(time.Minute + restartShutdownTime)
		}, vmrecord.IntentStopped},
		"operator stops the VM": {func(f *fixture) { f.setIntent(vmrecord.IntentStopped, time.Minute) }, vmrecord.IntentStopped},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				guests := make(chan *fakeGuest, 2)
				f.setHook("Start", func(_ context.Context, guest *fakeGuest) error {
					guests <- guest
					return nil
				})
				f.syncOwner()
				f.source.WarnGuest(sourceKey, Warning{IsMoveComing: true, RestartTime: time.Now().Add(time.Minute)})
				testCase.followWarning(f)
				time.Sleep(time.Second)
				for len(guests) > 0 {
					(<-guests).exit(driver.ErrPoweredOff)
				}
				record := f.readRecord()
				if record.HasOwner() || record.Intent != testCase.expectedIntent || record.Intent == vmrecord.IntentRunning && record.RestartCause != vmrecord.CauseMissedDeadline {
					t.Fatalf("the record is %+v, expected no owner and intent %d", record, testCase.expectedIntent)
				}
			})
		})
	}
}

func TestGuestMovesAfterItsPowerButtonWasPressed(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.syncOwner()
		f.source.WarnGuest(sourceKey, Warning{IsMoveComing: true, RestartTime: time.Now().Add(10 * time.Second)})
		if !f.source.ShutDownForRestart(sourceKey) {
			t.Fatal("the power button was not pressed")
		}
		f.setHook("Resume", powerOffAfter(5*time.Second))
		f.requireNoError(f.migrateVM())
		f.requireSoleOwner(f.target, f.source)
		time.Sleep(5 * time.Second)
		f.requireStopped(vmrecord.IntentRunning, 0)
	})
}

func TestPowerButtonIsPressedAgainOnlyWhileWarningStands(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		runFixture(t, func(_ *testing.T, f *fixture) {
			f.syncOwner()
			f.source.WarnGuest(sourceKey, Warning{IsMoveComing: true, RestartTime: time.Now().Add(10 * time.Second)})
			f.source.ShutDownForRestart(sourceKey)
			time.Sleep(time.Second)
			// The guest has finished booting, and reacts from now on.
			f.setHook("PressPowerButton", powerOffAfter(0))
			if isWithdrawn {
				f.source.WarnGuest(sourceKey, Warning{})
			}
			time.Sleep(2 * powerButtonInterval)
			if isWithdrawn {
				f.requireSoleOwner(f.source, f.target)
			} else {
				f.requireStopped(vmrecord.IntentRunning, 0)
			}
		})
	}
}
