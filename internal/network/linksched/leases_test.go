package linksched

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestLeasesShareADownlinkByClassAndSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = testRate * targetUtilization
		s := New(testRate)
		defer s.Close()
		requireOffer := func(vm ids.VMID, sender ids.HostID, maxFraction, expectedFraction float64) {
			t.Helper()
			lease := Lease{VM: vm, Sender: sender, Class: ClassMigration, Bytes: int64(maxFraction * 1000), MaxRate: int64(maxFraction * capacity)}
			if offer, _ := s.RequestLease(lease, func(Offer) bool { return true }); math.Abs(float64(offer.Rate)/capacity-expectedFraction) > 0.01 {
				t.Fatalf("lease %+v got %+v, expected %.2f of the link", lease, offer, expectedFraction)
			}
		}
		requireOffer(1, 1, 0.4, 1)
		if offer := s.GetOffer(Lease{VM: 9, Sender: 1, Class: ClassMigration, IsLoad: true}); offer.FreeRate == offer.UnsharedRate {
			t.Errorf("a second load from one holder got %+v, expected a shared link", offer)
		}
		requireOffer(2, 2, 0.6, 0.6)
		requireOffer(3, 2, 0.6, 0.6)
		requireOffer(4, 3, 1, 0.33)
		requireOffer(4, 3, 0, 0.33)
		time.Sleep(LeaseLifetime / 2)
		requireOffer(1, 1, 0.4, 0.5)
		time.Sleep(LeaseLifetime * 3 / 4)
		requireOffer(5, 4, 1, 0.6)

		s.RequestLease(Lease{VM: 6, Sender: 5, Class: ClassMigration, Bytes: 5000, MaxRate: 1, HasLoad: true}, func(Offer) bool { return true })
		if offer := s.GetOffer(Lease{VM: 7, Sender: 1, Class: ClassMigration, Bytes: 2000}); offer.LoadCount != 1 || offer.LoadBytes != 5000 || offer.SharedBytes != 3000 {
			t.Errorf("the offer is %+v, expected one load of 5000 bytes, and 3000 shared bytes", offer)
		}

		s.SetLocalLeases(func() []Lease {
			return []Lease{{VM: 1, Class: ClassUrgentRepair, Rank: 1, Bytes: 2 * capacity}, {VM: 2, Class: ClassRepair, Rank: 2, Bytes: capacity}}
		})
		if delay := s.GetOffer(Lease{Class: ClassMigration}).Delay; delay != 2*time.Second {
			t.Errorf("a migration waits for %v, expected the 2 s of the urgent copy", delay)
		}
		for index, expected := range []bool{true, false} {
			lastCopy := Lease{VM: ids.VMID(8 + index), Class: ClassRepair, Bytes: 1}
			if offer, isGranted := s.RequestLease(lastCopy, func(offer Offer) bool { return offer.PrecedingRepairCount == 0 }); isGranted != expected {
				t.Errorf("last copy %d got %+v", index, offer)
			}
		}
	})
}
