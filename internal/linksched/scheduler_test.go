package linksched

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"evac/internal/ids"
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
			if total := float64(scheduler.GetSentBytesByPeer()[1]) / testRate; total < 0.96 || total > 0.98 {
				t.Errorf("utilization is %.3f, expected 0.97", total)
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

// fifoLink models the local link. Peer 1 additionally has slowPeerDelay, and peer 4 is dead.
type fifoLink struct {
	mu            sync.Mutex
	rate          float64
	slowPeerDelay time.Duration
	// addedLatency applies to all peers, whatever the traffic.
	addedLatency time.Duration
	emptyTime    time.Time
}

func (l *fifoLink) enqueueBytes(wireBytes int) (queueDelay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	queueDelay = max(time.Until(l.emptyTime), 0) + time.Duration(float64(wireBytes)/l.rate*float64(time.Second))
	l.emptyTime = time.Now().Add(queueDelay)
	return queueDelay
}

func (l *fifoLink) answerProbes(ctx context.Context, scheduler *Scheduler) {
	for ctx.Err() == nil {
		select {
		case peer := <-scheduler.GetProbeRequests():
			roundTrip := time.Millisecond + l.enqueueBytes(100)
			l.mu.Lock()
			roundTrip += l.addedLatency
			if peer == 1 {
				roundTrip += l.slowPeerDelay
			}
			l.mu.Unlock()
			if peer != 4 {
				time.AfterFunc(roundTrip, func() { scheduler.RecordRoundTrip(peer, roundTrip) })
			}
		case <-ctx.Done():
		}
	}
}

func TestRateFollowsLinkAndIgnoresSlowPeerAndLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, link := New(testRate), &fifoLink{rate: testRate}
		defer scheduler.Close()
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		goroutines.Go(func() { link.answerProbes(ctx, scheduler) })
		for peer := range ids.HostID(4) {
			scheduler.RecordSent(ClassControl, peer+1, 100)
		}
		time.Sleep(time.Second)
		goroutines.Go(func() {
			// The sleep stands for a window of 100 ms.
			saturateFlow(ctx, scheduler.NewFlow(Egress, 1, ClassMigration), func(wireBytes int) {
				time.Sleep(link.enqueueBytes(wireBytes) - 100*time.Millisecond)
			})
		})
		for _, step := range []struct {
			rate                        float64
			slowPeerDelay, addedLatency time.Duration
		}{
			{testRate, 0, 0}, {testRate, 80 * time.Millisecond, 0}, {testRate / 10, 0, 0}, {testRate, 0, 0},
			{testRate, 0, 20 * time.Millisecond}, {testRate / 10, 0, 20 * time.Millisecond}, {testRate, 0, 0}, {testRate, 0, 5 * time.Millisecond},
		} {
			link.mu.Lock()
			link.rate, link.slowPeerDelay, link.addedLatency = step.rate, step.slowPeerDelay, step.addedLatency
			link.mu.Unlock()
			time.Sleep(3 * time.Second)
			if ratio := float64(scheduler.GetRate()) / step.rate; ratio < 0.8 || ratio > 1.3 {
				t.Errorf("step %+v: estimated rate is %.2f times the link rate", step, ratio)
			}
			if queueDelay := link.enqueueBytes(0); queueDelay > 50*time.Millisecond {
				t.Errorf("step %+v: queue delay is %s", step, queueDelay)
			}
		}
	})
}
