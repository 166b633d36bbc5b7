package vmrecord

import (
	"testing"
	"time"
)

// TestCommandsForASuspendedVM is the table of docs/suspension.md.
func TestCommandsForASuspendedVM(t *testing.T) {
	type outcome struct {
		isSuspended, isDraining bool
		intent                  Intent
	}
	suspended, draining := outcome{isSuspended: true}, outcome{isSuspended: true, isDraining: true}
	restarted, stopped := outcome{}, outcome{intent: IntentStopped}
	drain := func(r *Record) Command { return BeginDrain(r.Revision, time.Minute) }
	start := func(r *Record) Command { return SetIntent(r.Revision, IntentRunning) }
	restart := func(r *Record) Command { return Restart(r.Revision, r.BootID, time.Minute) }
	expire := func(r *Record) Command { return DiscardSavedState(*r.SavedState, CauseSuspendTimeout, "") }
	for name, test := range map[string]struct {
		commands []func(*Record) Command
		expected outcome
	}{
		"start":   {[]func(*Record) Command{start}, suspended},
		"stop":    {[]func(*Record) Command{func(r *Record) Command { return SetIntent(r.Revision, IntentStopped) }}, stopped},
		"delete":  {[]func(*Record) Command{func(r *Record) Command { return SetIntent(r.Revision, IntentDeleted) }}, outcome{intent: IntentDeleted}},
		"restart": {[]func(*Record) Command{restart}, restarted},
		"resize": {[]func(*Record) Command{func(r *Record) Command {
			spec := r.Spec
			spec.MemoryBytes *= 2
			return UpdateSpec(r.Revision, spec)
		}}, suspended},
		"drain":                      {[]func(*Record) Command{drain}, draining},
		"drain without a timeout":    {[]func(*Record) Command{func(r *Record) Command { return BeginDrain(r.Revision, 0) }}, stopped},
		"start in a drain":           {[]func(*Record) Command{drain, start}, suspended},
		"restart in a drain":         {[]func(*Record) Command{drain, restart}, restarted},
		"end of a drain":             {[]func(*Record) Command{drain, func(r *Record) Command { return EndDrain(r.Drain.EndTime, "") }}, stopped},
		"suspend timeout":            {[]func(*Record) Command{expire}, restarted},
		"suspend timeout in a drain": {[]func(*Record) Command{drain, expire}, stopped},
		"failed load in a drain": {[]func(*Record) Command{
			drain, func(r *Record) Command { return Assign(r.Epoch, hostA, 0) }, func(r *Record) Command { return Evict(r.Epoch, CauseHostFailure) },
		}, draining},
	} {
		t.Run(name, func(t *testing.T) {
			record := newSuspendedRecord(t)
			for _, newCommand := range test.commands {
				applyAll(t, record, newCommand(record))
			}
			if actual := (outcome{record.IsSuspended(), record.IsDraining(), record.Intent}); actual != test.expected {
				t.Errorf("the outcome is %+v, expected %+v", actual, test.expected)
			}
		})
	}
}

func TestTimersOfASuspendedVM(t *testing.T) {
	const suspendedTime = 10 * time.Minute
	record, saved := newBootedRecord(t), newSavedState(2)
	applyAll(t, record, BeginDrain(record.Revision, time.Hour))
	drainEnd, shutdownEnd, passedEnd := record.Drain.EndTime, time.Now().Add(time.Minute), time.Now().Add(-time.Minute)
	record.ExpectedShutdownEnd, record.CanceledStopEnd = shutdownEnd, passedEnd
	applyAll(t, record, BeginSuspension(1, 2, hostB), CommitSuspension(saved, "test"))
	applyAll(t, record, Assign(record.Epoch, hostA, 0))
	resumption := Resume(record.Epoch, saved)
	resumption.Time = record.SavedState.SuspendTime.Add(suspendedTime)
	applyAll(t, record, resumption)
	for name, times := range map[string][2]time.Time{
		"drain":                    {record.Drain.EndTime, drainEnd},
		"shutdown after a warning": {record.ExpectedShutdownEnd, shutdownEnd.Add(suspendedTime)},
		"time that had passed":     {record.CanceledStopEnd, passedEnd},
	} {
		if !times[0].Equal(times[1]) {
			t.Errorf("the %s ends at %v, expected %v", name, times[0], times[1])
		}
	}
}
