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

func TestAntiAffinityYieldsOnlyToDemandsThatAllowColocation(t *testing.T) {
	ledger := NewLedger(100, 0)
	if err := ledger.Reserve(Demand{VM: 1, MemoryBytes: 10, AntiAffinityGroup: "chat"}); err != nil {
		t.Fatal(err)
	}
	for _, displaced := range []bool{false, true} {
		if err := ledger.Reserve(Demand{VM: 2, MemoryBytes: 10, AntiAffinityGroup: "chat", Displaced: displaced}); !errors.Is(err, ErrNoCapacity) {
			t.Fatalf("a VM of the same group with Displaced %t: %v", displaced, err)
		}
	}
	if err := ledger.Reserve(Demand{VM: 2, MemoryBytes: 10, AntiAffinityGroup: "chat", AllowsColocation: true}); err != nil {
		t.Fatalf("a VM of the same group that allows colocation: %v", err)
	}
}

func TestAllocationFollowsSpecChange(t *testing.T) {
	ledger := NewLedger(100, 0)
	if _, err := ledger.Acquire(Demand{VM: 1, MemoryBytes: 10, AntiAffinityGroup: "old"}); err != nil {
		t.Fatal(err)
	}
	ledger.UpdateAllocations(Demand{VM: 1, Priority: 7, AntiAffinityGroup: "new"})
	if byteCount := ledger.GetMemoryLoad().BytesByPriority[7]; byteCount != 10 {
		t.Errorf("priority 7 has %d bytes, expected 10", byteCount)
	}
	newErr, oldErr := ledger.Reserve(Demand{VM: 2, AntiAffinityGroup: "new"}), ledger.Reserve(Demand{VM: 3, AntiAffinityGroup: "old"})
	if !errors.Is(newErr, ErrNoCapacity) || oldErr != nil {
		t.Errorf("the new group got %v and the old group %v, expected a refusal of only the new", newErr, oldErr)
	}
}

func TestPreemptionTakesOnlyNeededReservationsOfLowerPriority(t *testing.T) {
	ledger := NewLedger(100, 0)
	_, err := ledger.Acquire(Demand{VM: 1, MemoryBytes: 40})
	for priority := range int32(3) {
		err = errors.Join(err, ledger.Reserve(Demand{VM: 10 + ids.VMID(priority), MemoryBytes: 20, Priority: priority}))
	}
	if err != nil {
		t.Fatal(err)
	}
	demand := Demand{VM: 2, MemoryBytes: 41, Priority: 2, Displaced: true, AllowsPreemption: true}
	if err := ledger.Reserve(demand); !errors.Is(err, ErrNoCapacity) {
		t.Fatalf("a demand above the preemptible 40 bytes returned %v", err)
	}
	demand.MemoryBytes = 20
	if err := ledger.Reserve(demand); err != nil {
		t.Fatal(err)
	}
	if load := ledger.GetMemoryLoad(); load.UsedBytes != 100 || load.hasReservation(10) {
		t.Fatalf("the load is %+v, expected the removal of only the reservation with priority 0", load)
	}
}

func TestUrgentDemandPreemptsOnlyReservationsWithMoreTime(t *testing.T) {
	const age = 2 * time.Second
	urgent := Demand{VM: 9, MemoryBytes: 50, Priority: 1, TimeToDeadline: 8 * time.Second, IsUrgent: true}
	for name, row := range map[string]struct {
		priority          int32
		timeToDeadline    time.Duration
		isGrantedExpected bool
	}{
		"later deadline":           {1, urgent.TimeToDeadline + minDeadlineGap + age, true},
		"later before its ageing":  {1, urgent.TimeToDeadline + minDeadlineGap, false},
		"higher priority":          {2, time.Minute, false},
		"restart without deadline": {1, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ledger, spared := NewLedger(100, 0), Demand{VM: 1, MemoryBytes: 50, TimeToDeadline: urgent.TimeToDeadline}
				if err := errors.Join(ledger.Reserve(spared), ledger.Reserve(Demand{VM: 2, MemoryBytes: 50, Priority: row.priority, TimeToDeadline: row.timeToDeadline})); err != nil {
					t.Fatal(err)
				}
				time.Sleep(age)
				err := ledger.Reserve(urgent)
				if load := ledger.GetMemoryLoad(); (err == nil) != row.isGrantedExpected || load.hasReservation(2) == row.isGrantedExpected || !load.hasReservation(spared.VM) {
					t.Errorf("Reserve returned %v and left %+v, expected a grant in place of VM 2: %t", err, load.Reservations, row.isGrantedExpected)
				}
			})
		})
	}
}
