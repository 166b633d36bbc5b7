package placement

import (
	"testing"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
)

func TestCachesFitAndCauseNoRefusal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacityBytes = 20
		ledger, reference := NewLedger(capacityBytes, 0.15), NewLedger(capacityBytes, 0.15)
		caches, releases := map[ids.VMID]*Cache{}, map[ids.VMID][]func(){}
		for range 60 {
			vm := ids.VMID(rapid.IntRange(1, 9).Draw(t, "vm"))
			demand := Demand{VM: vm, MemoryBytes: int64(vm), Displaced: vm%2 == 0}
			var errs [2]error
			action := rapid.IntRange(0, 3).Draw(t, "action")
			for index, subject := range []*Ledger{ledger, reference} {
				var release func()
				switch action {
				case 0:
					errs[index] = subject.Reserve(demand)
				case 1:
					if release, errs[index] = subject.Acquire(demand); release != nil {
						releases[vm] = append(releases[vm], release)
					}
				case 2:
					subject.Cancel(vm)
					for _, release := range releases[vm] {
						release()
					}
				}
			}
			if action == 3 {
				if cache := ledger.AcquireCache(vm, int64(vm), rapid.Float64Range(0, 1).Draw(t, "priority")); cache != nil {
					if caches[vm] = cache; cache.IsEvicted() {
						t.Fatalf("the new cache of VM %d is evicted", vm)
					}
				}
			}
			usedBytes := reference.GetMemoryLoad().UsedBytes
			for vm, cache := range caches {
				if !cache.IsEvicted() && !reference.hasDemandLocked(vm) {
					usedBytes += int64(vm)
				}
			}
			if load := ledger.GetMemoryLoad(); (errs[0] == nil) != (errs[1] == nil) || usedBytes > capacityBytes || load.UsedBytes+load.CachedBytes != usedBytes {
				t.Fatalf("the results with and without caches are %v; %d bytes are in use, and the load is %+v", errs, usedBytes, load)
			}
		}
	})
}

func TestReservationEvictsLowestPriorityThatIsNotArriving(t *testing.T) {
	ledger := NewLedger(30, 0)
	arriving, low, high := ledger.AcquireCache(1, 10, 0.1), ledger.AcquireCache(2, 10, 0.2), ledger.AcquireCache(3, 10, 0.3)
	for _, demand := range []Demand{{VM: 1, MemoryBytes: 10}, {VM: 4, MemoryBytes: 4}} {
		if err := ledger.Reserve(demand); err != nil {
			t.Fatal(err)
		}
	}
	if arriving.IsEvicted() || !low.IsEvicted() || high.IsEvicted() {
		t.Errorf("evicted: arriving %t, low %t, high %t; expected only low", arriving.IsEvicted(), low.IsEvicted(), high.IsEvicted())
	}
	for remainingBytes, expected := range map[int64]int64{10: 4, 7: 1, 5: 0} {
		if low.SetRemainingBytes(remainingBytes); ledger.GetExcessBytes() != expected {
			t.Errorf("the excess is %d bytes with %d remaining, expected %d", ledger.GetExcessBytes(), remainingBytes, expected)
		}
	}
}
