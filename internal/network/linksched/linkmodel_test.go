package linksched

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

// fifoLink models the local link. Peer 1 additionally has slowPeerDelay, and peer 4 is dead.
type fifoLink struct {
	mu            sync.Mutex
	rate          float64
	slowPeerDelay time.Duration
	// addedLatency applies to all peers, whatever the traffic.
	addedLatency time.Duration
	// maxProbeDelay is the length of a bounded queue. The remaining backlog waits in the sockets.
	maxProbeDelay time.Duration
	emptyTime     time.Time
	// maxJitter bounds a random delay of each probe.
	maxJitter time.Duration
	// isPoliced replaces the queue by the loss of a quarter of the probes while the sockets have a backlog.
	isPoliced bool
	// lossyPeer loses half of its probes, and the others lose randomLossFraction.
	lossyPeer          ids.HostID
	randomLossFraction float64
}

func (l *fifoLink) enqueueBytes(wireBytes int) (queueDelay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	queueDelay = max(time.Until(l.emptyTime), 0) + time.Duration(float64(wireBytes)/l.rate*float64(time.Second))
	l.emptyTime = time.Now().Add(queueDelay)
	return queueDelay
}

func (l *fifoLink) answerProbes(ctx context.Context, scheduler *Scheduler) {
	for random := rand.New(rand.NewPCG(1, 1)); ctx.Err() == nil; {
		select {
		case peer := <-scheduler.GetProbeRequests():
			queueDelay := l.enqueueBytes(100)
			l.mu.Lock()
			roundTrip := time.Millisecond + min(queueDelay, l.maxProbeDelay) + l.addedLatency + time.Duration(random.Float64()*float64(l.maxJitter))
			isLost := l.isPoliced && queueDelay > 20*time.Millisecond && random.IntN(4) == 0 || peer == l.lossyPeer && random.IntN(2) == 0 || random.Float64() < l.randomLossFraction
			if peer == 1 {
				roundTrip += l.slowPeerDelay
			}
			l.mu.Unlock()
			if peer != 4 && !isLost {
				time.AfterFunc(roundTrip, func() { scheduler.RecordRoundTrip(peer, roundTrip) })
			}
		case <-ctx.Done():
		}
	}
}

func (l *fifoLink) setConditions(rate float64, slowPeerDelay, addedLatency time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rate, l.slowPeerDelay, l.addedLatency = rate, slowPeerDelay, addedLatency
}

// linkFixture is a scheduler on a fifoLink, with calibrated baselines.
type linkFixture struct {
	ctx        context.Context
	scheduler  *Scheduler
	link       *fifoLink
	goroutines sync.WaitGroup
}

func runOnLink(t *testing.T, maxProbeDelay time.Duration, body func(t *testing.T, f *linkFixture)) {
	t.Helper()
	runOnLinkOfRate(t, testRate, maxProbeDelay, body)
}

func runOnLinkOfRate(t *testing.T, linkRate int64, maxProbeDelay time.Duration, body func(t *testing.T, f *linkFixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &linkFixture{ctx: ctx, scheduler: New(linkRate), link: &fifoLink{rate: float64(linkRate), maxProbeDelay: maxProbeDelay}}
		defer f.scheduler.Close()
		defer f.goroutines.Wait()
		defer cancel()
		f.goroutines.Go(func() { f.link.answerProbes(ctx, f.scheduler) })
		for peer := range ids.HostID(4) {
			f.scheduler.RecordSent(ClassControl, peer+1, 100)
		}
		time.Sleep(time.Second)
		body(t, f)
	})
}

// startMigration saturates the link to peer 1, with a window of 100 ms.
func (f *linkFixture) startMigration() {
	f.goroutines.Go(func() {
		saturateFlow(f.ctx, f.scheduler.NewFlow(Egress, 1, ClassMigration), func(wireBytes int) {
			time.Sleep(f.link.enqueueBytes(wireBytes) - 100*time.Millisecond)
		})
	})
}

// startTraffic sends linkFraction of testRate to peer 3.
func (f *linkFixture) startTraffic(class Class, linkFraction float64) {
	sendBytes := func(wireBytes int) {
		f.link.enqueueBytes(wireBytes)
		time.Sleep(time.Duration(float64(wireBytes) / (linkFraction * testRate) * float64(time.Second)))
	}
	f.goroutines.Go(func() {
		if class.IsPaced() {
			saturateFlow(f.ctx, f.scheduler.NewFlow(Egress, 3, class), sendBytes)
		}
		for f.ctx.Err() == nil {
			f.scheduler.RecordSent(class, 3, 1500)
			sendBytes(1500)
		}
	})
}

func (f *linkFixture) measureMigrationShare(duration time.Duration) float64 {
	previousBytes := f.scheduler.GetSentBytes(ClassMigration)
	time.Sleep(duration)
	return float64(f.scheduler.GetSentBytes(ClassMigration)-previousBytes) / (testRate * duration.Seconds())
}

func TestRateFollowsLinkAndIgnoresSlowPeerAndLatency(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		scheduler, link := f.scheduler, f.link
		f.startMigration()
		for _, step := range []struct {
			rate                        float64
			slowPeerDelay, addedLatency time.Duration
		}{
			{testRate, 0, 0}, {testRate, 80 * time.Millisecond, 0}, {testRate / 10, 0, 0}, {testRate, 0, 0},
			{testRate, 0, 20 * time.Millisecond}, {testRate / 10, 0, 20 * time.Millisecond}, {testRate, 0, 0}, {testRate, 0, 5 * time.Millisecond},
		} {
			link.setConditions(step.rate, step.slowPeerDelay, step.addedLatency)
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

// The delay of a full queue stays constant while the throughput falls, as a path latency does.
func TestRateFollowsLinkThatCollapsesTwiceBehindFullQueue(t *testing.T) {
	for _, fractions := range [][2]float64{{0.4, 0.1}, {0.5, 0.2}, {0.2, 0.05}} {
		for gap := 25 * time.Millisecond; gap <= 1500*time.Millisecond; gap += 25 * time.Millisecond {
			runOnLink(t, 29*time.Millisecond, func(t *testing.T, f *linkFixture) {
				f.startMigration()
				time.Sleep(time.Second)
				f.link.setConditions(fractions[0]*testRate, 0, 0)
				time.Sleep(gap)
				f.link.setConditions(fractions[1]*testRate, 0, 0)
				time.Sleep(2 * estimateLifetime)
				if ratio := float64(f.scheduler.GetAverageRate()) / (fractions[1] * testRate); ratio < 0.8 || ratio > 1.3 {
					t.Errorf("fractions %v, gap %v: estimated rate is %.2f times the link rate", fractions, gap, ratio)
				}
			})
		}
	}
}

func TestMigrationFillsLinkAfterLatencyRoseUnderLightTraffic(t *testing.T) {
	const standbyFraction = 0.05
	for _, guestFraction := range []float64{0.001, 0.03, 0.1, 0.5} {
		runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
			f.startTraffic(ClassGuestIO, guestFraction)
			f.startTraffic(ClassStandby, standbyFraction)
			time.Sleep(time.Second)
			f.link.setConditions(testRate, 0, 20*time.Millisecond)
			time.Sleep(time.Second)
			f.startMigration()
			time.Sleep(3 * time.Second)
			if share := f.measureMigrationShare(10 * time.Second); share < 0.9-guestFraction {
				t.Errorf("migration got %.3f of the link beside %.3f of guest I/O", share, guestFraction)
			}
		})
	}
}

func TestPreemptionDoesNotLowerRate(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		f.startMigration()
		f.startTraffic(ClassUrgentRepair, 0.05)
		time.Sleep(time.Second)
		f.link.setConditions(testRate, 0, 20*time.Millisecond)
		time.Sleep(40 * time.Millisecond)
		ctx, cancel := context.WithTimeout(f.ctx, 260*time.Millisecond)
		defer cancel()
		f.scheduler.PreemptForPeer(ctx, 3)
		<-ctx.Done()
		f.link.setConditions(testRate, 0, 0)
		if share := f.measureMigrationShare(500 * time.Millisecond); share < 0.8 {
			t.Errorf("migration got %.3f of the link after the preemption, expected at least 0.8", share)
		}
	})
}

// startGuestWrites keeps the link full with unpaced traffic for duration.
func (f *linkFixture) startGuestWrites(duration time.Duration) {
	const writerCount, writeBytes = 32, 8192
	end := time.Now().Add(duration)
	for range writerCount {
		f.goroutines.Go(func() {
			for time.Now().Before(end) {
				f.scheduler.RecordSent(ClassGuestIO, 1, writeBytes)
				time.Sleep(f.link.enqueueBytes(writeBytes))
			}
		})
	}
}

// In each case the queue stays full during the pause of the paced classes, or grants are withheld.
func TestRateFollowsCollapsedLinkDespiteDisturbance(t *testing.T) {
	const collapsedRate = testRate / 10
	for name, startDisturbance := range map[string]func(f *linkFixture){
		"guest writes at the collapse": func(f *linkFixture) { f.startGuestWrites(3 * time.Second) },
		"guest writes later": func(f *linkFixture) {
			time.Sleep(3 * time.Second)
			f.startGuestWrites(3 * time.Second)
		},
		"backlog of three seconds": func(f *linkFixture) { f.link.enqueueBytes(3 * collapsedRate) },
		"repeated preemptions": func(f *linkFixture) {
			f.startTraffic(ClassRepair, 0.01)
			f.goroutines.Go(func() {
				for f.ctx.Err() == nil {
					f.scheduler.PreemptForPeer(f.ctx, 1)
					time.Sleep(maxPreemptionDuration)
				}
			})
		},
	} {
		runOnLink(t, 29*time.Millisecond, func(t *testing.T, f *linkFixture) {
			f.startMigration()
			time.Sleep(time.Second)
			f.link.setConditions(collapsedRate, 0, 0)
			startDisturbance(f)
			time.Sleep(3 * estimateLifetime)
			if ratio := float64(f.scheduler.GetAverageRate()) / collapsedRate; ratio < 0.8 || ratio > 1.3 {
				t.Errorf("%s: estimated rate is %.2f times the link rate", name, ratio)
			}
		})
	}
}

func TestRateIgnoresJitterAndLossButFollowsAPolicer(t *testing.T) {
	for name, test := range map[string]struct {
		disturbLink      func(*fifoLink)
		expectedFraction float64
	}{
		"jitter":      {func(l *fifoLink) { l.maxJitter = 40 * time.Millisecond }, 1},
		"random loss": {func(l *fifoLink) { l.lossyPeer, l.randomLossFraction = 2, 0.01 }, 1},
		"policer":     {func(l *fifoLink) { l.isPoliced, l.maxProbeDelay, l.rate = true, 0, l.rate/4 }, 0.25},
	} {
		for _, linkRate := range []int64{3e6 / 8, testRate, 100e9 / 8} {
			runOnLinkOfRate(t, linkRate, time.Hour, func(t *testing.T, f *linkFixture) {
				f.link.mu.Lock()
				test.disturbLink(f.link)
				f.link.mu.Unlock()
				f.startMigration()
				time.Sleep(4 * time.Second)
				expectedRate := test.expectedFraction * float64(linkRate)
				share := f.measureMigrationShare(3*time.Second) * testRate / expectedRate
				if ratio := float64(f.scheduler.GetAverageRate()) / expectedRate; share < 0.85 || ratio < 0.85 || ratio > 1.5 {
					t.Errorf("%s at %d bytes per second: the migration got %.2f of the link, and the estimate is %.2f times its rate", name, linkRate, share, ratio)
				}
			})
		}
	}
}
