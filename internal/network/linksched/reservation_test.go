package linksched

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestGuestsLeaveTheReservedRate(t *testing.T) {
	for name, test := range map[string]struct {
		reservedFractions []float64
		limitedFraction   float64
		expectedFraction  float64
	}{
		"one reservation":         {[]float64{0.5}, 0, 0.48},
		"two reservations":        {[]float64{0.5, 0.3}, 0, 0.18},
		"more than the link":      {[]float64{1, 1}, 0, 0.049},
		"beside a migration":      {[]float64{0.3}, 0.4, 0.28},
		"reservations of nothing": {[]float64{0, 0}, 0, 0.98},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(testRate)
			defer s.Close()
			getFraction := func() float64 {
				s.mu.Lock()
				defer s.mu.Unlock()
				rate, _ := s.getGuestRateLocked(time.Now(), Ingress)
				return rate / testRate
			}
			var reservations []*Reservation
			for index, fraction := range test.reservedFractions {
				reservations = append(reservations, s.NewReservation(Ingress))
				reservations[index].SetDemand(Demand{Rate: int64(fraction * testRate)})
			}
			if test.limitedFraction > 0 {
				s.LimitGuests(Ingress, test.limitedFraction*testRate)
			}
			if fraction := getFraction(); math.Abs(fraction-test.expectedFraction) > 0.001 {
				t.Errorf("%s: the guests get %.3f of the link, expected %.3f", name, fraction, test.expectedFraction)
			}
			for _, reservation := range reservations {
				reservation.Release()
			}
			time.Sleep(LeaseLifetime)
			if fraction := getFraction(); fraction != targetUtilization {
				t.Errorf("%s: the guests get %.3f of the link after the release, expected %.3f", name, fraction, targetUtilization)
			}
		})
	}
}

// startCriticalCopy saturates the link to peer 1 within the flow's window.
func (f *linkFixture) startCriticalCopy() {
	f.scheduler.NewReservation(Egress).SetDemand(Demand{Rate: testRate / 2, IsCritical: true})
	flow := f.scheduler.NewFlow(Egress, 1, ClassUrgentRepair)
	f.goroutines.Go(func() {
		saturateFlow(f.ctx, flow, func(wireBytes int) {
			windowBytes, queueDelay := flow.GetLimits().WindowBytes, f.link.enqueueBytes(wireBytes)
			f.link.mu.Lock()
			excess := queueDelay + f.link.addedLatency - convertToDuration(float64(windowBytes), f.link.rate)
			f.link.mu.Unlock()
			time.Sleep(excess)
		})
	})
}

func TestCriticalCopyKeepsItsRateWhenTheLatencyRises(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.link.setConditions(testRate, 0, 50*time.Millisecond)
		f.startCriticalCopy()
		time.Sleep(3 * time.Second)
		if share := float64(f.scheduler.GetSentBytes(ClassUrgentRepair)) / (3 * testRate); share < 0.9 {
			t.Errorf("the copy got %.2f of the link, expected at least 0.9", share)
		}
	})
}

// The leader of a disk moves a copy away from a slow link, and needs both the estimate and Raft for that.
func TestCriticalCopyHidesNoSlowLinkAndKeepsItsQueueShort(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.link.setConditions(testRate/6, 0, 0)
		f.startCriticalCopy()
		time.Sleep(6 * time.Second)
		if ratio := float64(f.scheduler.GetAverageRate()) / (testRate / 6); ratio < 0.7 || ratio > 1.3 {
			t.Errorf("the estimate is %.2f times the link rate", ratio)
		}
		if queueDelay := f.link.enqueueBytes(0); queueDelay > maxAssumedLatency {
			t.Errorf("the queue delay is %v, expected at most %v", queueDelay, maxAssumedLatency)
		}
	})
}

func TestGuestsLeaveAShareToEveryClassButStandby(t *testing.T) {
	for class, expected := range map[Class]bool{ClassUrgentRepair: true, ClassMigration: true, ClassRepair: true, ClassStandby: false} {
		synctest.Test(t, func(t *testing.T) {
			s := New(testRate)
			defer s.Close()
			s.NewFlow(Ingress, 1, class).RecordTransfer(minQuantumBytes, minQuantumBytes)
			if delay := s.ChargeDiskShare(Ingress, 1, testRate); (delay > time.Second) != expected {
				t.Errorf("beside class %v, a second of writes has a delay of %v; expected more than a second: %t", class, delay, expected)
			}
		})
	}
}

func TestRepairKeepsItsShareBesideGuestsThatMayBurst(t *testing.T) {
	for _, linkFactor := range []float64{1, 4} {
		runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
			const writeBytes, seconds = 32 << 10, 8
			f.link.setConditions(linkFactor*testRate, 0, 0)
			f.startTraffic(ClassRepair, 1)
			f.goroutines.Go(func() {
				for f.ctx.Err() == nil {
					_, _ = f.scheduler.WaitForDiskShare(f.ctx, Egress, 1, writeBytes)
					f.scheduler.RecordSent(ClassGuestIO, 2, EstimateWireBytes(writeBytes))
					time.Sleep(f.link.enqueueBytes(EstimateWireBytes(writeBytes)) - 50*time.Millisecond)
				}
			})
			time.Sleep(seconds * time.Second)
			getShare := func(class Class) float64 { return float64(f.scheduler.GetSentBytes(class)) / (seconds * testRate) }
			if repairShare, guestShare := getShare(ClassRepair), getShare(ClassGuestIO); repairShare < 0.15 || guestShare < 0.6*linkFactor {
				t.Errorf("on a link of %v times the configured rate, the repair got %.2f of that rate and the guest %.2f, expected 0.15 and %.2f",
					linkFactor, repairShare, guestShare, 0.6*linkFactor)
			}
		})
	}
}
