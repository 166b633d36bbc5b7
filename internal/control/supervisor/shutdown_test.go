package supervisor

import (
	"context"
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/driver"
)

func (f *fixture) requireStopped(intent vmrecord.Intent, shutdown vmrecord.Shutdown) {
	f.t.Helper()
	if record := f.readRecord(); record.HasOwner() || record.Intent != intent || record.LastShutdown != shutdown || f.runningCount.Load() != 0 {
		f.t.Fatalf("the record is %+v, expected no owner, intent %d and shutdown %d", record, intent, shutdown)
	}
}

func powerOffAfter(delay time.Duration) hook {
	return func(_ context.Context, guest *fakeGuest) error {
		time.AfterFunc(delay, func() { guest.exit(driver.ErrPoweredOff) })
		return nil
	}
}

func TestStopRepeatsRequestAcrossMigrationUntilGuestPowersOff(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.syncOwner()
		f.setIntent(vmrecord.IntentStopped, time.Minute)
		f.requireNoError(f.migrateVM())
		f.requireSoleOwner(f.target, f.source)
		f.setHook("PressPowerButton", powerOffAfter(0))
		time.Sleep(powerButtonInterval)
		f.requireStopped(vmrecord.IntentStopped, vmrecord.ShutdownOnRequest)
	})
}

func TestStopKillsGuestAfterTimeout(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.syncOwner()
		f.setHook("PressPowerButton", waitForCancellation)
		f.setIntent(vmrecord.IntentStopped, 10*time.Second)
		time.Sleep(7 * time.Second)
		f.requireSoleOwner(f.source, f.target)
		time.Sleep(time.Second)
		f.requireStopped(vmrecord.IntentStopped, vmrecord.ShutdownTimedOut)
	})
}

func TestForceAndDeleteInterruptShutdown(t *testing.T) {
	for _, intent := range []vmrecord.Intent{vmrecord.IntentStopped, vmrecord.IntentDeleted} {
		runFixture(t, func(_ *testing.T, f *fixture) {
			f.syncOwner()
			f.setIntent(vmrecord.IntentStopped, time.Hour)
			f.setIntent(intent, 0)
			f.requireStopped(intent, 0)
		})
	}
}

func TestStartDuringShutdownCancelsKill(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.syncOwner()
		f.setIntent(vmrecord.IntentStopped, 10*time.Second)
		f.setIntent(vmrecord.IntentRunning, 0)
		time.Sleep(20 * time.Second)
		f.requireSoleOwner(f.source, f.target)
	})
}

func TestRequestedPowerOffDoesNotUndoLaterStart(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.syncOwner()
		f.setHook("PressPowerButton", powerOffAfter(10*time.Second))
		f.setIntent(vmrecord.IntentStopped, time.Minute)
		f.setIntent(vmrecord.IntentRunning, 0)
		time.Sleep(10 * time.Second)
		f.requireStopped(vmrecord.IntentRunning, vmrecord.ShutdownOnRequest)
	})
}

func TestGuestThatPowersOffStopsItsVM(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.setHook("Boot", powerOffAfter(time.Second))
		f.syncOwner()
		f.requireStopped(vmrecord.IntentStopped, vmrecord.ShutdownByGuest)
	})
}
