package linksched

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func (f *linkFixture) measureShare(class Class, duration time.Duration) float64 {
	previousBytes := f.scheduler.GetSentBytes(class)
	time.Sleep(duration)
	return float64(f.scheduler.GetSentBytes(class)-previousBytes) / (testRate * duration.Seconds())
}

func TestReservedTokensSurviveGuestTrafficThatIgnoresItsShare(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.link.setConditions(4*testRate, 0, 0)
		f.startTraffic(ClassGuestIO, 2)
		f.scheduler.NewReservation(Egress).SetDemand(Demand{Rate: testRate / 2})
		f.startTraffic(ClassUrgentRepair, 4)
		if share := f.measureShare(ClassUrgentRepair, 3*time.Second); share < 0.45 {
			t.Errorf("the copy got %.2f of the link, expected the reserved 0.5", share)
		}
	})
}

func TestCriticalCopyKeepsItsRateAfterAQueueOfGuests(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.link.enqueueBytes(testRate / 2)
		f.scheduler.NewReservation(Egress).SetDemand(Demand{Rate: testRate, IsCritical: true})
		for range 20 {
			f.scheduler.RecordSent(ClassGuestIO, 1, testRate/10)
			f.link.enqueueBytes(testRate / 10)
			time.Sleep(100 * time.Millisecond)
		}
		if !f.scheduler.NewFlow(Egress, 1, ClassUrgentRepair).GetLimits().IsCritical {
			t.Error("a queue of guest traffic has ended the critical pacing")
		}
	})
}

func TestManyGuestsTogetherStayWithinWhatAReservationLeaves(t *testing.T) {
	for minRate, expectedFraction := range map[int64]float64{testRate / 2: minGuestFraction, testRate: lateGuestFraction} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 10 * time.Minute
			s := New(testRate)
			defer s.Close()
			s.NewReservation(Ingress).SetDemand(Demand{Rate: testRate, MinRate: minRate})
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var receivedBytes atomic.Int64
			for vm := range ids.VMID(50) {
				go func() {
					for ctx.Err() == nil {
						if _, err := s.WaitForDiskShare(ctx, Ingress, vm, 16<<10); err == nil {
							receivedBytes.Add(int64(EstimateWireBytes(16 << 10)))
						}
					}
				}()
			}
			time.Sleep(duration + time.Second)
			if fraction := float64(receivedBytes.Load()) / duration.Seconds() / testRate; math.Abs(fraction/expectedFraction-1) > 0.1 {
				t.Errorf("MinRate %d: the guests got %.3f of the link, expected %.3f", minRate, fraction, expectedFraction)
			}
		})
	}
}

func TestCopiesThatWouldBeLateTogetherOutrankMemory(t *testing.T) {
	for copyCount, isLate := range map[int]bool{1: false, 3: true} {
		runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
			f.startMigration()
			for range copyCount {
				reservation, flow := f.scheduler.NewReservation(Egress), f.scheduler.NewFlow(Egress, 2, ClassRepair)
				reservation.SetDemand(Demand{Rate: testRate * 0.3, MinRate: testRate * 0.3})
				flow.SetReservation(reservation)
				f.goroutines.Go(func() { saturateFlow(f.ctx, flow, func(wireBytes int) { f.link.enqueueBytes(wireBytes) }) })
			}
			if share := f.measureMigrationShare(3 * time.Second); (share < 0.1) != isLate {
				t.Errorf("beside %d copies that each need 0.3 of the link, the migration got %.2f", copyCount, share)
			}
		})
	}
}

func TestInputLimitsOfAllSendersAddUpToTheShare(t *testing.T) {
	for _, senderCount := range []int{1, 2, 8} {
		synctest.Test(t, func(t *testing.T) {
			const packetBytes, duration = 1400, time.Minute
			s := New(testRate)
			defer s.Close()
			if rateLimit := s.ChargeReceivedPacket(1, testRate) + s.ChargeReceivedPacket(1, testRate); rateLimit != 0 {
				t.Fatalf("the limit without a reservation is %d, expected 0", rateLimit)
			}
			s.NewReservation(Ingress).SetDemand(Demand{Rate: testRate})
			var receivedBytes float64
			for startTime := time.Now(); time.Since(startTime) < duration; receivedBytes += packetBytes {
				rate := float64(testRate)
				if rateLimit := s.ChargeReceivedPacket(1, packetBytes); rateLimit > 0 {
					rate = min(rate, float64(int64(senderCount)*rateLimit))
				}
				time.Sleep(convertToDuration(packetBytes, rate))
			}
			if fraction := receivedBytes / duration.Seconds() / testRate; fraction < 0.045 || fraction > 0.065 {
				t.Errorf("%d senders got %.3f of the link, expected about %.3f", senderCount, fraction, minGuestFraction)
			}
		})
	}
}

// The sender has no processor for 80 of every 100 ms.
func TestCriticalCopyMakesUpItsWaitsForAProcessor(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		const stallTime, runTime = 80 * time.Millisecond, 20 * time.Millisecond
		s, resumeTime := f.scheduler, time.Now()
		s.NewReservation(Egress).SetDemand(Demand{Rate: testRate, IsCritical: true})
		f.goroutines.Go(func() {
			saturateFlow(f.ctx, s.NewFlow(Egress, 1, ClassUrgentRepair), func(wireBytes int) {
				if f.link.enqueueBytes(wireBytes); time.Since(resumeTime) >= runTime {
					time.Sleep(stallTime)
					s.mu.Lock()
					s.estimator.recordTimerLateness(stallTime - probeInterval)
					s.mu.Unlock()
					resumeTime = time.Now()
				}
			})
		})
		if share := f.measureShare(ClassUrgentRepair, 5*time.Second); share < 0.9 {
			t.Errorf("the copy got %.2f of the link, expected at least 0.9", share)
		}
		if queueDelay := f.link.enqueueBytes(0); queueDelay > maxAssumedLatency {
			t.Errorf("the queue delay is %v, expected at most %v", queueDelay, maxAssumedLatency)
		}
	})
}
