package supervisor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
)

func TestMigrationAbortsIfTargetCannotLoadDeviceState(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		bootID := f.syncOwner().BootID
		f.setHook("Load", func(context.Context, *fakeGuest) error { return errors.New("the firmware differs") })
		if err := f.migrateVM(); !errors.Is(err, ErrAborted) || !strings.Contains(err.Error(), "the firmware differs") {
			t.Fatalf("the migration returned %v, expected an abort with the target's error", err)
		}
		f.requireSoleOwner(f.source, f.target)
		if !slices.Contains(f.target.Ledger.GetMemoryLoad().FailedVMs, testVM) {
			t.Error("the target does not report the failure to placement")
		}
		f.hooks.Clear()
		f.requireNoError(f.migrateVM())
		if f.requireSoleOwner(f.target, f.source); f.readRecord().BootID != bootID {
			t.Error("the VM has restarted")
		}
	})
}

func TestHungDriverCallAbortsMigrationInBoundedTime(t *testing.T) {
	for call, limit := range map[string]time.Duration{"Start": 11 * time.Second, "Pause": 11 * time.Second, "Load": 3 * time.Second} {
		t.Run(call, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.syncOwner()
				f.setHook(call, waitForCancellation)
				start := time.Now()
				if err := f.migrateVM(); !errors.Is(err, ErrAborted) || time.Since(start) > limit {
					t.Fatalf("the migration returned %v after %v, expected an abort within %v", err, time.Since(start), limit)
				}
				f.requireSoleOwner(f.source, f.target)
			})
		})
	}
}

func TestHungBootReleasesEpochAndMarksHost(t *testing.T) {
	for _, call := range []string{"Start", "Boot"} {
		t.Run(call, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.setHook(call, waitForCancellation)
				f.syncOwner()
				time.Sleep(driverTimeout)
				if record, load := f.readRecord(), f.source.Ledger.GetMemoryLoad(); record.HasOwner() || record.FailureCount != 1 || len(load.FailedVMs) != 1 {
					t.Fatalf("the record is %+v and the load %+v, expected one start failure in each", record, load)
				}
			})
		})
	}
}

func TestStatusReportsInterferenceAndItsEnd(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.syncOwner()
		source, err := f.source.getInstance(sourceKey)
		f.requireNoError(err)
		requireInterference := func(expected lifecycle.Interference, expectedTime time.Time) {
			t.Helper()
			if status := source.getStatus(); status.Interference != expected || !status.LastInterferenceTime.Equal(expectedTime) {
				t.Errorf("the interference is %q as of %v, expected %q as of %v", status.Interference, status.LastInterferenceTime, expected, expectedTime)
			}
		}
		requireInterference("", time.Time{})
		source.setThrottle(0.5)
		requireInterference(lifecycle.InterferenceThrottled, time.Now())
		source.setThrottle(0)
		f.setHook("Load", func(context.Context, *fakeGuest) error {
			requireInterference(lifecycle.InterferenceParked, time.Now())
			return errors.New("rejected")
		})
		if err := f.migrateVM(); !errors.Is(err, ErrAborted) {
			t.Fatal(err)
		}
		resumeTime := time.Now()
		time.Sleep(time.Second)
		requireInterference("", resumeTime)
	})
}

func TestMigrationDoesNotCommitToFrozenTargetGuest(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.syncOwner()
		f.setHook("CheckHealth", func(ctx context.Context, guest *fakeGuest) error {
			if guest.isRunning.Load() {
				return nil
			}
			return waitForCancellation(ctx, guest)
		})
		if err := f.migrateVM(); !errors.Is(err, ErrAborted) {
			t.Fatalf("the migration returned %v, expected an abort", err)
		}
		f.requireSoleOwner(f.source, f.target)
	})
}

// The guest was an earlier agent's, so gateways may have permits that this agent has not revoked.
func TestEpochWithoutInstanceEndsUnfenced(t *testing.T) {
	for cause, adoptionErr := range map[vmrecord.Cause]error{vmrecord.CauseAgentRestart: ErrStartFailed, vmrecord.CauseGuestExit: nil} {
		t.Run(string(cause), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.source.adoptionErrors[sourceKey] = adoptionErr
				_, err := vmrecord.Type.Propose(t.Context(), f.source.Groups, testVM, vmrecord.Boot(sourceKey.Epoch, 1))
				f.requireNoError(err)
				if record := f.syncOwner(); record.HasOwner() || !record.Unfenced || record.RestartCause != cause || record.Events[len(record.Events)-1].Message == "" {
					t.Errorf("the record is %+v, expected an unfenced VM without an owner, with cause %s and a message", record, cause)
				}
			})
		})
	}
}
