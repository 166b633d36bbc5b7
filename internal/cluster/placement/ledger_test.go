package placement

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestConcurrentReservationsNeverExceedCapacity(t *testing.T) {
	for _, test := range []struct {
		displaced     bool
		expectedCount int32
	}{{false, 8}, {true, 10}} {
		ledger := NewLedger(100, 0.15)
		var grantedCount atomic.Int32
		var group sync.WaitGroup
		for vm := range ids.VMID(50) {
			group.Go(func() {
				if ledger.Reserve(Demand{VM: vm, MemoryBytes: 10, Displaced: test.displaced}) == nil {
					grantedCount.Add(1)
				}
			})
		}
		group.Wait()
		if grantedCount.Load() != test.expectedCount {
			t.Errorf("displaced %v: %d reservations were granted, expected %d", test.displaced, grantedCount.Load(), test.expectedCount)
		}
	}
}

func TestReservationExpiresButAllocationDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := NewLedger(100, 0)
		first, second := Demand{VM: 1, MemoryBytes: 60}, Demand{VM: 2, MemoryBytes: 40}
		if err := errors.Join(ledger.Reserve(first), ledger.Reserve(second)); err != nil {
			t.Fatal(err)
		}
		release, err := ledger.Acquire(first)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(ReservationTTL + time.Second)
		if used := ledger.GetMemoryLoad().UsedBytes; used != 60 {
			t.Fatalf("%d bytes are used, expected 60", used)
		}
		// The same VM can come back while its old memory is still being freed.
		if _, err := ledger.Acquire(first); !errors.Is(err, ErrNoCapacity) {
			t.Fatalf("a second allocation returned %v", err)
		}
		release()
		if used := ledger.GetMemoryLoad().UsedBytes; used != 0 {
			t.Fatalf("%d bytes are used after the release", used)
		}
	})
}

func TestClosedLedgerRefusesEarlierReservation(t *testing.T) {
	ledger, demand := NewLedger(100, 0), Demand{VM: 1, MemoryBytes: 10, Displaced: true}
	if err := ledger.Reserve(demand); err != nil {
		t.Fatal(err)
	}
	ledger.SetClosed("under notice")
	if _, err := ledger.Acquire(demand); !errors.Is(err, ErrNoCapacity) {
		t.Fatalf("Acquire returned %v", err)
	}
}

func TestAntiAffinityYieldsOnlyToDisplacedVMs(t *testing.T) {
	ledger := NewLedger(100, 0)
	if err := ledger.Reserve(Demand{VM: 1, MemoryBytes: 10, AntiAffinityGroup: "chat"}); err != nil {
		t.Fatal(err)
	}
	if err := ledger.Reserve(Demand{VM: 2, MemoryBytes: 10, AntiAffinityGroup: "chat"}); !errors.Is(err, ErrNoCapacity) {
		t.Fatalf("a new VM of the same group: %v", err)
	}
	if err := ledger.Reserve(Demand{VM: 2, MemoryBytes: 10, AntiAffinityGroup: "chat", Displaced: true}); err != nil {
		t.Fatalf("a displaced VM of the same group: %v", err)
	}
}
