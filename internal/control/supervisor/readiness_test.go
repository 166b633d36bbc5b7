package supervisor

import (
	"context"
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/driver"
)

func (g *fakeGuest) CheckBoot(ctx context.Context) error { return g.runHook(ctx, "CheckBoot") }

func TestBootFailureIsReportedUntilGuestBoots(t *testing.T) {
	for failure, timeout := range map[error]time.Duration{driver.ErrNoBootSector: bootSectorTimeout, driver.ErrNoNetwork: bootTimeout} {
		runFixture(t, func(t *testing.T, f *fixture) {
			requireFailureAfter := func(delay time.Duration, expected string) {
				t.Helper()
				time.Sleep(delay)
				if actual := f.source.ListInstances()[0].BootFailure; actual != expected {
					t.Fatalf("after %v more the boot failure is %q, expected %q", delay, actual, expected)
				}
			}
			f.setHook("CheckBoot", func(context.Context, *fakeGuest) error { return failure })
			f.syncOwner()
			requireFailureAfter(timeout-2*time.Second, "")
			requireFailureAfter(5*time.Second, failure.Error())
			requireFailureAfter(time.Hour, failure.Error())
			f.hooks.Delete("CheckBoot")
			requireFailureAfter(3*time.Second, "")
			f.requireSoleOwner(f.source, f.target)
		})
	}
}

func TestProbeThatNeverPassesIsReportedBeforeItsStartTimeout(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setProbe(vmrecord.Probe{Port: 80})
		for _, expected := range []string{"", "the probe of port 80 has not passed yet"} {
			time.Sleep(probeReportDelay * 2 / 3)
			if actual := f.source.ListInstances()[0].UnpassedProbe; actual != expected {
				t.Errorf("the report is %q, expected %q", actual, expected)
			}
		}
	})
}

func TestUnpassedProbeIsNormalOnlyForAFirstStart(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		record     vmrecord.Record
		isReported bool
	}{
		"starting":        {vmrecord.Record{BootTime: now.Add(-probeReportDelay + 1)}, false},
		"overdue":         {vmrecord.Record{BootTime: now.Add(-probeReportDelay)}, true},
		"after a failure": {vmrecord.Record{BootTime: now, FailureCount: 1}, true},
		"stopping":        {vmrecord.Record{BootTime: now.Add(-time.Hour), Intent: vmrecord.IntentStopped}, false},
	} {
		if report := describeUnpassedProbe(test.record, now); (report != "") != test.isReported {
			t.Errorf("%s: the report is %q, expected one: %t", name, report, test.isReported)
		}
	}
}

func TestVMServesOnlyOnceItsProbeHasPassed(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setProbe(vmrecord.Probe{Port: 80})
		if record := f.syncOwner(); !record.Booted || record.IsServing() {
			t.Fatalf("the record is %+v, expected a booted guest that does not serve", record)
		}
		f.source.listInstances()[0].reportPassedProbe()
		if record := f.readRecord(); !record.IsServing() {
			t.Errorf("the record is %+v after the probe has passed, expected a guest that serves", record)
		}
	})
}
