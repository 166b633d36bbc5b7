package linksched

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

const testRate = 1e7

// saturateFlow requests quanta until ctx ends. It calls onGrant with the size of each.
func saturateFlow(ctx context.Context, flow *Flow, onGrant func(wireBytes int)) {
	for ctx.Err() == nil {
		wireBytes := flow.GetLimits().QuantumBytes
		select {
		case <-flow.RequestBytes(wireBytes):
			flow.RecordTransfer(wireBytes, wireBytes)
			onGrant(wireBytes)
		case <-ctx.Done():
			flow.CancelRequest()
		}
	}
}

func TestHighestClassGetsWhatUnpacedTrafficLeaves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		classes := rapid.SliceOfN(rapid.SampledFrom([]Class{ClassUrgentRepair, ClassMigration, ClassRepair, ClassStandby}), 1, 6).Draw(t, "classes")
		unpacedFraction := rapid.Float64Range(0, 0.8).Draw(t, "unpacedFraction")
		rapid.SyncTest(t, func(t *rapid.T) {
			scheduler := New(testRate)
			defer scheduler.Close()
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			var flows sync.WaitGroup
			highest := ClassStandby
			for _, class := range classes {
				highest = min(highest, class)
				flows.Go(func() {
					saturateFlow(ctx, scheduler.NewFlow(Egress, 1, class), func(int) { time.Sleep(100 * time.Microsecond) })
				})
			}
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				scheduler.RecordSent(ClassGuestIO, 1, int(unpacedFraction*testRate/1000))
			}
			flows.Wait()
			if total := float64(scheduler.SumSentBytes(ClassStandby)) / testRate; total < 0.97 || total > 0.99 {
				t.Errorf("utilization is %.3f, expected 0.98", total)
			}
			for _, class := range classes {
				if share := float64(scheduler.GetSentBytes(class)) / testRate; share == 0 || class != highest && share > 0.02 {
					t.Errorf("class %s got %.3f of the link while %s was saturated", class, share, highest)
				}
			}
		})
	})
}

func TestShortWriteBypassesQueueAndCloseReleasesWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(testRate)
		scheduler.RecordSent(ClassGuestIO, 1, testRate)
		flow := scheduler.NewFlow(Egress, 1, ClassStandby)
		if len(flow.RequestBytes(100)) != 1 {
			t.Error("a request of 100 bytes was delayed")
		}
		flow.CancelRequest()
		granted := flow.RequestBytes(10000)
		if len(granted) != 0 {
			t.Error("a request of 10000 bytes was granted without tokens")
		}
		scheduler.Close()
		if len(granted) != 1 {
			t.Error("Close did not grant the request")
		}
	})
}

func TestAvailableRateExcludesOnlyHigherClasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, guestRate = 1_000_000, 300_000
		s := New(linkRate)
		defer s.Close()
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			s.RecordReceived(ClassGuestIO, guestRate/10)
		}
		for class, expected := range map[Class]float64{ClassGuestIO: linkRate * targetUtilization, ClassUrgentRepair: linkRate*targetUtilization - guestRate} {
			if rate := float64(s.GetAvailableRate(Ingress, class)); math.Abs(rate-expected) > 0.01*linkRate {
				t.Errorf("class %v has %.0f bytes per second, expected %.0f", class, rate, expected)
			}
		}
	})
}

func TestLowerClassesKeepOnePercentOfSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, secondCount = 600_000, 30
		s := New(linkRate)
		defer s.Close()
		var senders sync.WaitGroup
		end := time.Now().Add(secondCount * time.Second)
		for class := ClassUrgentRepair; class < ClassCount; class++ {
			senders.Go(func() {
				for flow := s.NewFlow(Egress, 1, class); time.Now().Before(end); flow.RecordTransfer(minQuantumBytes, minQuantumBytes) {
					<-flow.RequestBytes(minQuantumBytes)
				}
			})
		}
		senders.Wait()
		for class := ClassMigration; class < ClassCount; class++ {
			if share := float64(s.GetSentBytes(class)) / (linkRate * secondCount); share < 0.005 || share > 0.015 {
				t.Errorf("class %v had %.3f of the link beside urgent repair, expected about 0.01", class, share)
			}
		}
	})
}
