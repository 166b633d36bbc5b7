package routelease

import (
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
)

// Two caches share a table, and a second table gets the same input without a cache.
func TestCacheAnswersLikeTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			reference, table := newTable(), newTable()
			caches := []*Cache{table.NewCache(), table.NewCache()}
			addresses := []netip.Addr{testAddress, testAddress.Next()}
			for range 200 {
				vm, epoch := ids.VMID(rapid.IntRange(1, 2).Draw(t, "vm")), ids.Epoch(rapid.IntRange(1, 4).Draw(t, "epoch"))
				owner, address := ids.HostID(rapid.IntRange(0, 2).Draw(t, "owner")), rapid.SampledFrom(addresses).Draw(t, "address")
				cache := caches[rapid.IntRange(0, 1).Draw(t, "cache")]
				switch rapid.IntRange(0, 5).Draw(t, "operation") {
				case 0:
					for _, target := range []*Table{reference, table} {
						applyVouch(target, vouch{VM: vm, Address: address, Owner: owner, Epoch: epoch, Voters: []ids.HostID{ids.HostID(vm)}}, ids.HostID(vm))
					}
				case 1:
					time.Sleep(rapid.SampledFrom([]time.Duration{time.Millisecond, HeartbeatInterval, maxGrantDuration}).Draw(t, "delay"))
				case 2:
					advance := rapid.IntRange(0, 6).Draw(t, "tickCount")
					for range advance {
						time.Sleep(HeartbeatInterval)
						reference.recordTick()
						table.recordTick()
					}
				default:
					expectedRoute, expected := reference.ObserveOwner(vm, max(owner, 1), epoch)
					if route, verdict := cache.ObserveOwner(vm, max(owner, 1), epoch, time.Now()); route != expectedRoute || verdict != expected {
						t.Fatalf("route %+v has verdict %d, expected %+v and %d", route, verdict, expectedRoute, expected)
					}
				}
				expectedRoute, expected := reference.GetRoute(address)
				if route, ok := cache.GetRoute(address, time.Now()); route != expectedRoute || ok != expected {
					t.Fatalf("address %s has route %+v, expected %+v", address, route, expectedRoute)
				}
			}
		})
	})
}
