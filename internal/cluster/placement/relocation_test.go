package placement

import (
	"slices"
	"testing"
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
