package linksched

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestGuestsShareWhatIsLeftFairlyAtEveryRate(t *testing.T) {
	for _, linkRate := range []float64{1e7, 1.25e10} {
		for _, reservedFraction := range []float64{0, 0.6, 5} {
			synctest.Test(t, func(t *testing.T) {
				const duration = 10 * time.Second
				s := New(int64(linkRate))
				defer s.Close()
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				var guests sync.WaitGroup
				var sentBytes [2]atomic.Int64
				s.LimitGuests(Egress, reservedFraction*linkRate)
				// VM 0 has one small request in flight, and VM 1 has eight large ones.
				for index := range 9 {
					vm, requestBytes := min(index, 1), int(linkRate/2000)*(1+min(index, 1))
					guests.Go(func() {
						for ctx.Err() == nil {
							if _, err := s.WaitForDiskShare(ctx, Egress, ids.VMID(vm), requestBytes); err == nil {
								sentBytes[vm].Add(int64(EstimateWireBytes(requestBytes)))
							}
						}
					})
				}
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					s.LimitGuests(Egress, reservedFraction*linkRate)
					startTime := time.Now()
					_, _ = s.WaitForDiskShare(ctx, Egress, 2, 4096)
					if delay, _ := s.AdmitPackets(1, 1000); delay > 0 || time.Since(startTime) > 0 {
						t.Fatalf("packets of the heavy guest waited for %v, and a light guest for %v", delay, time.Since(startTime))
					}
				}
				guests.Wait()
				const lightRate = 10 * (4096 + 1000)
				expected := (max(targetUtilization-reservedFraction, targetUtilization*minGuestFraction) - lightRate/linkRate) / 2
				for vm := range sentBytes {
					if share := float64(sentBytes[vm].Load()) / duration.Seconds() / linkRate; math.Abs(share/expected-1) > 0.06 {
						t.Errorf("rate %g, reserved %g: VM %d got %.3f of the link, expected %.3f", linkRate, reservedFraction, vm, share, expected)
					}
				}
				if s.IsGuestSlowed(1) != (reservedFraction > 0) || s.IsGuestSlowed(2) {
					t.Errorf("reserved %g: the heavy guest is slowed: %t, the light one: %t", reservedFraction, s.IsGuestSlowed(1), s.IsGuestSlowed(2))
				}
			})
		}
	}
}

func TestFloodsLeaveMostOfASlowLinkToADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, floodCount, packetBytes, duration = 2_000_000, 3, 1500, 20 * time.Second
		s, admittedBytes := New(linkRate), 0
		defer s.Close()
		for range duration / time.Millisecond {
			s.LimitGuests(Egress, linkRate)
			for vm := range ids.VMID(floodCount) {
				if _, isAdmitted := s.AdmitPackets(vm, packetBytes); isAdmitted {
					admittedBytes += packetBytes
				}
			}
			time.Sleep(time.Millisecond)
		}
		if share := float64(admittedBytes) / duration.Seconds() / linkRate; math.Abs(share-minGuestFraction) > 0.01 {
			t.Errorf("the guests got %.3f of the link, expected %g", share, minGuestFraction)
		}
	})
}

func TestPacketFloodLeavesPartOfLinkOnlyWhileMigrationRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(testRate)
		defer s.Close()
		measureShare := func(class Class) float64 {
			time.Sleep(2 * LeaseLifetime)
			admittedBytes := 0
			for range 4000 {
				s.NewFlow(Egress, 1, class).RecordTransfer(minQuantumBytes, minQuantumBytes)
				if _, isAdmitted := s.AdmitPackets(1, testRate/500); isAdmitted {
					admittedBytes += testRate / 500
				}
				time.Sleep(time.Millisecond)
			}
			return float64(admittedBytes) / (4 * testRate * targetUtilization)
		}
		for class, expected := range map[Class]float64{ClassUrgentRepair: 1 - MinBulkFraction, ClassMigration: 1 - MinBulkFraction, ClassStandby: 1} {
			if share := measureShare(class); math.Abs(share-expected) > 0.02 {
				t.Errorf("the guest got %.3f of the link beside class %s, expected %.2f", share, class, expected)
			}
		}
	})
}

func TestGuestsFillAFasterLinkThanConfiguredWithAShortQueue(t *testing.T) {
	for _, linkRate := range []float64{testRate, 10 * testRate} {
		runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
			f.link.setConditions(linkRate, 0, 0)
			f.goroutines.Go(func() {
				for f.ctx.Err() == nil {
					_, _ = f.scheduler.WaitForDiskShare(f.ctx, Egress, 1, 32<<10)
					f.scheduler.RecordSent(ClassGuestIO, 1, EstimateWireBytes(32<<10))
					f.link.enqueueBytes(EstimateWireBytes(32 << 10))
				}
			})
			time.Sleep(5 * time.Second)
			startBytes, meanDelay := f.scheduler.GetSentBytes(ClassGuestIO), time.Duration(0)
			for range 100 {
				time.Sleep(50 * time.Millisecond)
				meanDelay += f.link.enqueueBytes(0) / 100
			}
			if share := float64(f.scheduler.GetSentBytes(ClassGuestIO)-startBytes) / (5 * linkRate); share < 0.9 || meanDelay > 15*time.Millisecond {
				t.Errorf("the guest got %.2f of a link of %g bytes per second, with a mean queue of %v", share, linkRate, meanDelay)
			}
		})
	}
}
