package placement

import (
	"errors"
	"testing"
)

func TestReplacementAcquiresNoMemoryThatItsPredecessorStillHolds(t *testing.T) {
	ledger := NewLedger(100, 0)
	release, err := ledger.Acquire(Demand{VM: 1, MemoryBytes: 60})
	if err := errors.Join(err, ledger.Reserve(Demand{VM: 2, MemoryBytes: 80, ReplacedVM: 1})); err != nil {
		t.Fatal(err)
	}
	if _, err := ledger.Acquire(Demand{VM: 2, MemoryBytes: 80}); !errors.Is(err, ErrNoCapacity) {
		t.Fatalf("the error is %v with %d of 100 bytes used, expected a refusal", err, ledger.GetMemoryLoad().UsedBytes)
	}
	release()
	if _, err := ledger.Acquire(Demand{VM: 2, MemoryBytes: 80}); err != nil {
		t.Fatal(err)
	}
}
