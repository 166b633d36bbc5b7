package placement

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
)

func TestFewSmallerVMsAreRelocated(t *testing.T) {
	sizes := []int64{2, 16, 4, 8, 2}
	for _, test := range []struct {
		missingBytes, largestRoom int64
		expected                  []int64
	}{{3, 99, []int64{4}}, {10, 99, []int64{8, 2}}, {7, 4, []int64{4, 2, 2}}, {9, 4, nil}, {17, 99, nil}} {
		var placed []int64
		hasRoom := SelectRelocated(sizes, test.missingBytes, 16, func(index int) bool {
			if sizes[index] <= test.largestRoom {
				placed = append(placed, sizes[index])
			}
			return sizes[index] <= test.largestRoom
		})
		if hasRoom != (test.expected != nil) || hasRoom && !slices.Equal(placed, test.expected) {
			t.Errorf("%+v: the result is %t after placing %v", test, hasRoom, placed)
		}
	}
}

func TestAwaitedRoomIsKeptFromEqualPriorities(t *testing.T) {
	ledger := NewLedger(10, 0)
	large, small := Demand{VM: 1, MemoryBytes: 8, Displaced: true}, Demand{VM: 2, MemoryBytes: 3, Displaced: true}
	if !ledger.AwaitDemand(large) || ledger.AwaitDemand(small) || ledger.Reserve(small) == nil {
		t.Fatal("the room that is being made went to another VM")
	}
	if err := ledger.Reserve(large); err != nil || ledger.GetMemoryLoad().Awaited != nil {
		t.Fatalf("the reservation returned %v and left the load %+v", err, ledger.GetMemoryLoad())
	}
}

func TestUrgentVMsGetAwaitedRoomInTheOrderOfTheirRequests(t *testing.T) {
	ledger := NewLedger(10, 0)
	var releases []func()
	for vm := range ids.VMID(2) {
		release, err := ledger.Acquire(Demand{VM: 10 + vm, MemoryBytes: 5})
		if err != nil {
			t.Fatal(err)
		}
		releases = append(releases, release)
	}
	first, second := Demand{VM: 1, MemoryBytes: 5, Displaced: true, IsUrgent: true}, Demand{VM: 2, MemoryBytes: 4, Displaced: true, IsUrgent: true}
	if !ledger.AwaitDemand(first) || !ledger.AwaitDemand(second) || !ledger.AwaitDemand(first) {
		t.Fatal("the ledger does not await both VMs")
	}
	if releases[0](); ledger.Reserve(second) == nil || ledger.Reserve(first) != nil {
		t.Fatalf("the first free memory did not go to the first VM: %+v", ledger.GetMemoryLoad())
	}
	if releases[1](); ledger.Reserve(Demand{VM: 3, MemoryBytes: 2, Displaced: true}) == nil || ledger.Reserve(second) != nil {
		t.Fatalf("the next free memory did not go to the second VM: %+v", ledger.GetMemoryLoad())
	}
}
