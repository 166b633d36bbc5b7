package supervisor

import (
	"cmp"
	"context"
	"testing"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/driver"
)

// requireFailureWithin requires that the source's guest still runs after minDelay, and has ended with cause after maxDelay.
func (f *fixture) requireFailureWithin(minDelay, maxDelay time.Duration, cause vmrecord.Cause) {
	f.t.Helper()
	time.Sleep(minDelay - time.Second)
	f.requireSoleOwner(f.source, f.target)
	time.Sleep(maxDelay - minDelay - time.Second)
	if record := f.readRecord(); record.HasOwner() || record.RestartCause != cause {
		f.t.Fatalf("after %v the record is %+v, expected no owner and the cause %s", maxDelay, record, cause)
	}
}

func (f *fixture) setProbe(probe vmrecord.Probe) {
	record := f.readRecord()
	record.Spec.Probe = probe.ApplyDefaults()
	_, err := vmrecord.Type.Propose(f.t.Context(), f.source.Groups, testVM, vmrecord.UpdateSpec(record.Revision, record.Spec))
	f.requireNoError(err)
	f.syncOwner()
}

func TestFailedGuestIsReleasedWithItsCause(t *testing.T) {
	for cause, test := range map[vmrecord.Cause]struct {
		checkHealth hook
		timeout     time.Duration
	}{
		vmrecord.CauseGuestUnresponsive: {waitForCancellation, unresponsiveTimeout},
		vmrecord.CauseGuestWatchdog:     {func(context.Context, *fakeGuest) error { return &driver.WatchdogError{Timeout: 30 * time.Second} }, 30 * time.Second},
		vmrecord.CauseGuestPanic: {func(ctx context.Context, _ *fakeGuest) error {
			return cmp.Or(workqueue.Sleep(ctx, 2*time.Second), driver.ErrPanicked)
		}, 2 * time.Second},
	} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.syncOwner()
			f.setHook("CheckHealth", test.checkHealth)
			f.requireFailureWithin(test.timeout-time.Second, test.timeout+3*time.Second, cause)
			if count := f.readRecord().FailureCount; count != 1 {
				t.Errorf("%s left a failure count of %d, expected 1", cause, count)
			}
		})
	}
}

func TestTimeoutsStartWhenAgentStopsDelayingGuest(t *testing.T) {
	const delay = 2 * time.Minute
	writeSlowly := func(i *instance, latency time.Duration) {
		for range delay / latency {
			ctx, cancel := context.WithTimeout(i.ctx, latency)
			_ = i.disk.WriteAt(ctx, nil, 0) // fakeDisk waits until ctx ends.
			cancel()
		}
	}
	for name, delayGuest := range map[string]func(*instance){
		"stalled disk": func(i *instance) { writeSlowly(i, delay) },
		"slow disk":    func(i *instance) { writeSlowly(i, 300*time.Millisecond) },
		"throttle": func(i *instance) {
			i.setThrottle(0.99)
			time.Sleep(delay)
			i.setThrottle(0)
		},
	} {
		for cause, injectFailure := range map[vmrecord.Cause]func(*fixture){
			vmrecord.CauseGuestUnresponsive: func(f *fixture) { f.setHook("CheckHealth", waitForCancellation) },
			vmrecord.CauseProbeFailure:      func(f *fixture) { f.setProbe(vmrecord.Probe{Port: 80, StartTimeout: 5 * time.Second}) },
		} {
			t.Run(name+"/"+string(cause), func(t *testing.T) {
				runFixture(t, func(_ *testing.T, f *fixture) {
					f.syncOwner()
					injectFailure(f)
					time.Sleep(3 * time.Second)
					delayGuest(f.source.listInstances()[0])
					f.requireFailureWithin(4*time.Second, 8*time.Second, cause)
				})
			})
		}
	}
}

func TestMigrationDoesNotHideFrozenGuest(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.syncOwner()
		f.setHook("CheckHealth", waitForCancellation)
		f.setHook("Pause", waitForCancellation)
		if err, record := f.migrateVM(), f.readRecord(); err == nil || record.RestartCause != vmrecord.CauseGuestUnresponsive {
			t.Fatalf("the migration returned %v and left the record %+v", err, record)
		}
	})
}

func TestChangedProbeGetsStartTimeoutAndCountsTowardBackoff(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setProbe(vmrecord.Probe{Port: 80, StartTimeout: 10 * time.Second})
		f.setProbe(vmrecord.Probe{})
		time.Sleep(20 * time.Second)
		f.setProbe(vmrecord.Probe{Port: 80})
		f.requireFailureWithin(vmrecord.DefaultProbeStartTimeout-time.Second, vmrecord.DefaultProbeStartTimeout+3*time.Second, vmrecord.CauseProbeFailure)
		if count := f.readRecord().FailureCount; count != 1 {
			t.Errorf("the failure count is %d, expected 1", count)
		}
	})
}

func TestChangedProbeKeepsItsStartTimeoutAcrossMigration(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.syncOwner()
		time.Sleep(2 * time.Minute)
		f.setProbe(vmrecord.Probe{Port: 80, StartTimeout: time.Minute})
		f.requireNoError(f.migrateVM())
		f.source, f.target = f.target, f.source
		f.requireFailureWithin(55*time.Second, 65*time.Second, vmrecord.CauseProbeFailure)
	})
}

func TestProbeIsSuspendedWhileGuestMayShutDownForRestart(t *testing.T) {
	for name, announce := range map[string]func(*Supervisor){
		"power button": func(s *Supervisor) { s.ShutDownForRestart(sourceKey) },
		"warning":      func(s *Supervisor) { s.WarnGuest(sourceKey, Warning{RestartTime: time.Now().Add(time.Minute)}) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				f.setProbe(vmrecord.Probe{Port: 80, StartTimeout: 10 * time.Second})
				announce(f.source)
				time.Sleep(30 * time.Second)
				f.requireSoleOwner(f.source, f.target)
			})
		})
	}
}

func TestProbeResumesOneShutdownTimeAfterWarningHasEnded(t *testing.T) {
	for name, endWarning := range map[string]func(*fixture){
		"warning is withdrawn": func(f *fixture) { f.source.WarnGuest(sourceKey, Warning{}) },
		"guest moves": func(f *fixture) {
			f.requireNoError(f.migrateVM())
			f.source, f.target = f.target, f.source
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				const timeout = 10 * time.Second
				f.setProbe(vmrecord.Probe{Port: 80, StartTimeout: timeout})
				f.source.WarnGuest(sourceKey, Warning{RestartTime: time.Now().Add(time.Hour)})
				time.Sleep(2 * restartShutdownTime)
				f.syncOwner()
				endWarning(f)
				f.requireFailureWithin(restartShutdownTime, restartShutdownTime+timeout+5*time.Second, vmrecord.CauseProbeFailure)
			})
		})
	}
}

func TestProbeWaitsForTheShutdownOfACanceledStop(t *testing.T) {
	for name, test := range map[string]struct {
		isMoved         bool
		shutdownTimeout time.Duration
	}{"guest stays": {false, 3 * time.Minute}, "guest moves": {true, restartShutdownTime}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				f.setProbe(vmrecord.Probe{Port: 80, StartTimeout: 10 * time.Second})
				f.setIntent(vmrecord.IntentStopped, test.shutdownTimeout)
				time.Sleep(time.Second)
				start := vmrecord.SetIntent(f.readRecord().Revision, vmrecord.IntentRunning)
				start.CanceledStopEnd = start.Time.Add(vmrecord.MaxShutdownTimeout)
				_, err := vmrecord.Type.Propose(f.t.Context(), f.source.Groups, testVM, start)
				f.requireNoError(err)
				if f.syncOwner(); test.isMoved {
					f.requireNoError(f.migrateVM())
					f.source, f.target = f.target, f.source
				}
				f.requireFailureWithin(test.shutdownTimeout, test.shutdownTimeout+15*time.Second, vmrecord.CauseProbeFailure)
			})
		})
	}
}

func TestProbeCountsAsFailedOnlyAfterAnAttempt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setProbe(vmrecord.Probe{Port: 80})
		for _, isFailureExpected := range []bool{false, true} {
			if status := f.source.ListInstances()[0]; status.HasProbePassed || status.HasProbeFailed != isFailureExpected {
				t.Errorf("passed is %v and failed is %v, expected false and %v", status.HasProbePassed, status.HasProbeFailed, isFailureExpected)
			}
			time.Sleep(20 * time.Second)
		}
	})
}
