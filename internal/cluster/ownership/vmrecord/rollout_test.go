package vmrecord

import (
	"errors"
	"net/netip"
	"testing"
	"time"
)

func requireApplied(t *testing.T, record *Record, command Command, expected error) {
	t.Helper()
	if err := Apply(record, command); !errors.Is(err, expected) {
		t.Fatalf("operation %d returned %v, expected %v", command.Operation, err, expected)
	}
}

func newDrainingRecord(t *testing.T, begin func(revision uint64) Command) *Record {
	record := NewRecord(1, Spec{Name: "db", Image: "v1"}, netip.Addr{}, Owner{Host: 1}, time.Now())
	requireApplied(t, &record, Boot(record.Epoch, 7), nil)
	if requireApplied(t, &record, begin(record.Revision), nil); !record.IsDraining() || record.IsServing() {
		t.Fatalf("the record is %+v, expected a drain", record)
	}
	return &record
}

func TestDrainingVMStopsWithAnyEndOfItsGuest(t *testing.T) {
	for name, end := range map[string]func(*Record) Command{
		"crash":    func(r *Record) Command { return Release(r.Epoch, CauseGuestExit, "") },
		"eviction": func(r *Record) Command { return Evict(r.Epoch, CauseHostFailure) },
		"end":      func(r *Record) Command { return EndDrain(r.Drain.EndTime, "") },
		"no drain": func(r *Record) Command { return BeginDrain(r.Revision, 0) },
		"power-off": func(r *Record) Command {
			return Command{Operation: operationRelease, Epoch: r.Epoch, Shutdown: ShutdownByGuest}
		},
	} {
		record := newDrainingRecord(t, func(revision uint64) Command { return BeginDrain(revision, time.Hour) })
		if requireApplied(t, record, end(record), nil); record.Intent != IntentStopped || record.IsRestarting || record.IsDraining() {
			t.Errorf("%s: the record is %+v, expected a stop", name, record)
		}
	}
}

func TestStartCancelsADrainAndItsLateEnd(t *testing.T) {
	record := newDrainingRecord(t, func(revision uint64) Command { return BeginDrain(revision, time.Hour) })
	end := EndDrain(record.Drain.EndTime, "")
	requireApplied(t, record, SetIntent(record.Revision, IntentRunning), nil)
	if requireApplied(t, record, end, nil); !record.IsServing() {
		t.Errorf("the record is %+v, expected a VM that serves", record)
	}
}

func newRolloutRecord(t *testing.T) *Record {
	return newDrainingRecord(t, func(revision uint64) Command {
		return BeginRollout(revision, Rollout{Spec: &Spec{Name: "db", Image: "v2"}, Source: "image", Snapshot: "former", ShouldRun: true}, time.Hour)
	})
}

func TestRolloutSkipsNoStepAndAdmitsNoOtherWriter(t *testing.T) {
	r := newRolloutRecord(t)
	requireApplied(t, r, AdvanceRollout(r.Revision, RolloutWriting, ""), ErrConflict)
	requireApplied(t, r, Release(r.Epoch, "", ""), nil)
	for _, command := range []Command{SetIntent(r.Revision, IntentRunning), BeginImport(r.Revision, 5), UpdateSpec(r.Revision, r.Spec), BeginRollout(r.Revision, *r.Rollout, 0)} {
		requireApplied(t, r, command, ErrConflict)
	}
	requireApplied(t, r, AdvanceRollout(r.Revision, RolloutWriting, ""), nil)
	requireApplied(t, r, BeginRolloutImport(*r, "image"), nil)
	requireApplied(t, r, AdvanceRollout(r.Revision, RolloutVerifying, ""), ErrConflict)
	lateFinish := FinishImport(r.ImportID)
	requireApplied(t, r, AdvanceRollout(r.Revision, RolloutRollingBack, "failure"), nil)
	requireApplied(t, r, lateFinish, nil)
	requireApplied(t, r, AdvanceRollout(r.Revision, RolloutRolledBack, ""), ErrConflict)
	requireApplied(t, r, BeginRolloutImport(*r, "former"), nil)
	requireApplied(t, r, FinishImport(r.ImportID), nil)
	if requireApplied(t, r, AdvanceRollout(r.Revision, RolloutRolledBack, ""), nil); r.Spec.Image != "v1" || r.Intent != IntentRunning || r.Rollout.Failure != "failure" {
		t.Errorf("the record is %+v with %+v, expected the former image, a start and the failure", r, r.Rollout)
	}
}

func TestForcedRecoveryEndsARolloutBeforeItWritesTheDisk(t *testing.T) {
	r := newRolloutRecord(t)
	requireApplied(t, r, Release(r.Epoch, "", ""), nil)
	requireApplied(t, r, AdvanceRollout(r.Revision, RolloutWriting, ""), nil)
	if now := r.Rollout.PhaseTime; r.IsKeptDownByRollout(now) || !r.IsKeptDownByRollout(now.Add(time.Hour)) {
		t.Error("a copy is not reported exactly once it is slow")
	}
	if requireApplied(t, r, ApplyRecovery(1000, RecoveryOutcome{}), nil); r.Rollout.Phase != RolloutFailed || !r.IsKeptDownByRollout(time.Now()) {
		t.Errorf("the rollout is %+v, expected it to have failed, and to be reported", r.Rollout)
	}
}
