package linksched

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/workqueue"
)

// startWindowedMigration sends to peer 1 with the scheduler's window. Credit returns after the round trip and processDelay.
func (f *linkFixture) startWindowedMigration(processDelay time.Duration) {
	flow, acknowledged := f.scheduler.NewFlow(Egress, 1, ClassMigration), workqueue.NewSignal()
	var inFlightBytes atomic.Int64
	f.goroutines.Go(func() {
		saturateFlow(f.ctx, flow, func(wireBytes int) {
			queueDelay := f.link.enqueueBytes(wireBytes)
			f.link.mu.Lock()
			roundTrip := time.Millisecond + queueDelay + f.link.addedLatency + f.link.maxJitter/2 + processDelay
			f.link.mu.Unlock()
			inFlightBytes.Add(int64(wireBytes))
			time.AfterFunc(roundTrip, func() {
				inFlightBytes.Add(-int64(wireBytes))
				acknowledged.Notify()
			})
			for inFlightBytes.Load() >= int64(flow.GetLimits().WindowBytes) && acknowledged.Wait(f.ctx, 0) {
			}
		})
	})
}

// startLatencyChanges draws a latency with a mean of 20 ms every 50 to 450 ms. Each probe varies by half of it.
func (f *linkFixture) startLatencyChanges() {
	f.goroutines.Go(func() {
		for random := rand.New(rand.NewPCG(2, 2)); workqueue.Sleep(f.ctx, time.Duration(50+random.IntN(400))*time.Millisecond) == nil; {
			latency := time.Duration(random.ExpFloat64() * float64(20*time.Millisecond))
			f.link.mu.Lock()
			f.link.addedLatency, f.link.maxJitter = latency/2, latency
			f.link.mu.Unlock()
		}
	})
}

func TestWindowedMigrationFillsLinkWhoseLatencyKeepsChanging(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.startLatencyChanges()
		f.startWindowedMigration(0)
		share := f.measureMigrationShare(30 * time.Second)
		if t.Logf("share %.2f", share); share < 0.8 {
			t.Errorf("the migration has used %.2f of an otherwise idle link, expected at least 0.8", share)
		}
	})
}

// Many flows keep the link full whatever their windows, so no interval is underused.
func TestChangingLatencyDoesNotLowerTheRateOfAFullLink(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.startLatencyChanges()
		f.startMigration()
		share := f.measureMigrationShare(30 * time.Second)
		if t.Logf("share %.2f", share); share < 0.8 {
			t.Errorf("the migration has used %.2f of an otherwise idle link, expected at least 0.8", share)
		}
	})
}

func TestChangingLatencyDoesNotLowerTheRateOfAnUnderusedLink(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.startLatencyChanges()
		f.startTraffic(ClassMigration, 0.1)
		var meanFraction float64
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			meanFraction += float64(f.scheduler.GetRate()) / testRate / 300
		}
		if t.Logf("mean %.2f", meanFraction); meanFraction < 0.85 {
			t.Errorf("the mean estimate is %.2f of the link rate, expected at least 0.85", meanFraction)
		}
	})
}

func TestWindowCoversTheSchedulingDelayOfAPeer(t *testing.T) {
	const processDelay = 60 * time.Millisecond
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.startWindowedMigration(processDelay)
		f.scheduler.RecordCallTime(1, processDelay)
		if share := f.measureMigrationShare(delayAllowancePeriod); share < 0.9 {
			t.Errorf("the migration has used %.2f of the link, expected at least 0.9", share)
		}
		if time.Sleep(2 * delayAllowancePeriod); f.scheduler.GetDelayAllowance(1) > congestionDelay {
			t.Errorf("the allowance is still %v after %v", f.scheduler.GetDelayAllowance(1), 3*delayAllowancePeriod)
		}
	})
}

func TestWiderWindowsLeaveNoQueueOnACollapsedLink(t *testing.T) {
	for _, fraction := range []float64{0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3, 0.2, 0.1, 0.05} {
		runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
			f.startWindowedMigration(0)
			time.Sleep(time.Second)
			f.link.setConditions(fraction*testRate, 0, 0)
			var firstPeak, meanDelay time.Duration
			for index := range 2000 {
				time.Sleep(10 * time.Millisecond)
				if queueDelay := f.link.enqueueBytes(0); index < 200 {
					firstPeak = max(firstPeak, queueDelay)
				} else {
					meanDelay += queueDelay / 1800
				}
			}
			ratio := float64(f.scheduler.GetAverageRate()) / (fraction * testRate)
			t.Logf("fraction %v: peak %v, mean %v, ratio %.2f", fraction, firstPeak, meanDelay, ratio)
			if firstPeak > 500*time.Millisecond || meanDelay > 2*new(estimator).getNoiseDelay(fraction*testRate) || ratio < 0.8 || ratio > 1.3 {
				t.Errorf("fraction %v: the queue has peaked at %v and then averaged %v, and the estimate is %.2f times the link rate", fraction, firstPeak, meanDelay, ratio)
			}
		})
	}
}

func TestOnlyTheWindowsOfMigrationsAndHigherClassesCoverDelays(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		getWindow := func(class Class) int { return f.scheduler.NewFlow(Ingress, 1, class).GetLimits().WindowBytes }
		initialBytes := getWindow(ClassMigration)
		f.scheduler.RecordCallTime(1, maxDelayAllowance)
		if getWindow(ClassMigration) <= initialBytes || getWindow(ClassRepair) != initialBytes {
			t.Errorf("the window of %d bytes is now %d for migrations and %d for repairs", initialBytes, getWindow(ClassMigration), getWindow(ClassRepair))
		}
	})
}
