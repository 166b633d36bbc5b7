package checker

import (
	"testing"

	"evac/internal/testing/drill/history"
)

func TestSuspendedVMKeepsItsMemoryButIsNotLive(t *testing.T) {
	r := newTestRun()
	suspended := history.Event{Time: convertSeconds(2), Type: "suspended", VM: testVM, Epoch: 2}
	r.Add(suspended, suspended, history.Event{Time: convertSeconds(3), Type: "resumed", VM: testVM, Epoch: 3})
	result := r.checkHistory()
	requireMeasure(t, "live_fraction", result.LiveFraction, 0)
	requireMeasure(t, "memory_kept_fraction", result.MemoryKeptFraction, 1)
	if result.Counts.Suspensions != 1 {
		t.Errorf("the result counts %d suspensions, expected 1", result.Counts.Suspensions)
	}
}

func TestRestartedVMHasNotKeptItsMemory(t *testing.T) {
	r := newTestRun()
	r.restartVM(9, 11)
	requireMeasure(t, "memory_kept_fraction", r.checkHistory().MemoryKeptFraction, 0)
}
