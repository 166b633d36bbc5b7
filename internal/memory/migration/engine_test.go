package migration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory"
	"evac/internal/network/linksched"
)

const simulatedLinkRate = 12_000_000

var isRaceBuild bool

var (
	calmGuest  = guestSpecification{pageCount: 2048, workingSetFraction: 0.15, pagesPerSecond: 80}
	busyGuest  = guestSpecification{pageCount: 4096, workingSetFraction: 0.15, pagesPerSecond: 900}
	hotGuest   = guestSpecification{pageCount: 4096, workingSetFraction: 0.5, pagesPerSecond: 5000}
	mixedGuest = guestSpecification{pageCount: 2048, zeroFraction: 0.3, compressibleFraction: 0.35, workingSetFraction: 0.15, pagesPerSecond: 80}
)

// TestMigrationStaysNearLinkRate measures in virtual time, so machine load has no effect. With -v
// it prints the effect of each switch.
func TestMigrationStaysNearLinkRate(t *testing.T) {
	for _, test := range []struct {
		name          string
		linkRate      int64
		specification guestSpecification
		options       Options
		strategy      Strategy
		maxRatio      float64
		maxReplyGap   time.Duration
	}{
		{"calm on a slow link", 3_000_000, calmGuest, Options{}, StrategyPostcopy, 1.15, 60 * time.Millisecond},
		{"calm", simulatedLinkRate, calmGuest, Options{}, StrategyPostcopy, 1.15, 40 * time.Millisecond},
		{"busy", simulatedLinkRate, busyGuest, Options{}, StrategyPostcopy, 1.2, 40 * time.Millisecond},
		{"busy in address order", simulatedLinkRate, busyGuest, Options{DisableStableFirst: true}, StrategyPostcopy, 1.4, 100 * time.Millisecond},
		{"hot", simulatedLinkRate, hotGuest, Options{}, StrategyPostcopy, 1.2, 40 * time.Millisecond},
		{"hot in address order", simulatedLinkRate, hotGuest, Options{DisableStableFirst: true}, StrategyPostcopy, 1.4, 100 * time.Millisecond},
		{"hot without eager pages", simulatedLinkRate, hotGuest, Options{DisableEagerPages: true}, StrategyPostcopy, 1.4, 100 * time.Millisecond},
		{"hot without fault fairness", simulatedLinkRate, hotGuest, Options{DisableFaultFairness: true}, StrategyPostcopy, 1.4, 100 * time.Millisecond},
		{"hot without urgent class", simulatedLinkRate, hotGuest, Options{DisableUrgentClass: true}, StrategyPostcopy, 1.4, 100 * time.Millisecond},
		{"hot without history transfer", simulatedLinkRate, hotGuest, Options{DisableHistoryTransfer: true}, StrategyPostcopy, 1.4, 100 * time.Millisecond},
		{"hot with throttling", simulatedLinkRate, hotGuest, Options{}, StrategyThrottle, 1.5, 40 * time.Millisecond},
		{"mixed", simulatedLinkRate, mixedGuest, Options{}, StrategyPostcopy, 0.8, 40 * time.Millisecond},
		{"mixed without compression", simulatedLinkRate, mixedGuest, Options{DisableCompression: true}, StrategyPostcopy, 1.2, 40 * time.Millisecond},
		{"mixed without zero skipping", simulatedLinkRate, mixedGuest, Options{DisableCompression: true, DisableZeroSkipping: true}, StrategyPostcopy, 1.7, 40 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			if isRaceBuild && test.name != "calm" && test.name != "hot" {
				t.Skip("this case is measured only without the race detector, which is ten times slower")
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				simulation := startSimulation(t, 1, test.linkRate, test.options, test.specification)
				time.Sleep(8 * time.Second)
				profile := simulation.guest.region.GetProfile()
				estimatedRatio := float64(EstimateBytes(profile, test.linkRate)) / float64(profile.NonZeroBytes)
				for _, target := range []ids.HostID{2, 3} {
					result := simulation.migrateGuest(target, SenderOptions{Strategy: test.strategy})
					t.Logf("%s: ratio %.3f, estimate %.3f, sent %.3f, gap %v, post-copy %t",
						test.name, result.ratio, estimatedRatio, result.sentRatio, result.maxReplyGap.Round(100*time.Microsecond), result.postcopy)
					if result.ratio > test.maxRatio || result.maxReplyGap > test.maxReplyGap {
						t.Errorf("expected a ratio of at most %.2f and a gap of at most %v", test.maxRatio, test.maxReplyGap)
					}
					if test.strategy == StrategyThrottle && (result.postcopy || simulation.guest.throttlePercent.Load() != 0) {
						t.Error("throttling did not converge or was not reset")
					}
					if deviation := estimatedRatio / result.ratio; test.options == (Options{}) && test.strategy == StrategyPostcopy && (deviation < 0.8 || deviation > 1.2) {
						t.Error("the estimate deviates by more than 20%")
					}
				}
			})
		})
	}
}

func TestMemorySurvivesRandomAbortsOnwardMovesAndPartitions(t *testing.T) {
	seedCount := uint64(24)
	if isRaceBuild {
		seedCount = 6
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomMigrations(t, seed, 0) })
			synctest.Test(t, func(t *testing.T) { runRandomMigrations(t, seed, 200) })
		})
	}
}

// runRandomMigrations moves a guest with a non-zero writeBytes into damaged copies.
func runRandomMigrations(t *testing.T, seed uint64, writeBytes int) {
	random := rand.New(rand.NewPCG(seed, 3))
	simulation := startSimulation(t, seed, 3_000_000, Options{FlowCount: 1 + random.IntN(4)}, guestSpecification{
		pageCount: 300 + random.IntN(100), zeroFraction: 0.3, compressibleFraction: 0.3,
		workingSetFraction: random.Float64(), pagesPerSecond: []float64{20, 300, 1500}[random.IntN(3)],
		writeBytes: writeBytes,
	})
	simulation.network.SetLatency(100*time.Microsecond, time.Duration(1+random.IntN(15))*time.Millisecond)
	ctx, cancel := context.WithCancel(simulation.ctx)
	var partitioner sync.WaitGroup
	partitioner.Go(func() {
		random := rand.New(rand.NewPCG(seed, 4))
		for ctx.Err() == nil {
			time.Sleep(time.Duration(random.IntN(900)) * time.Millisecond)
			from := ids.HostID(1 + random.IntN(3))
			simulation.network.SetBlocked(from, from%3+1, true)
			simulation.network.SetBlocked(from%3+1, from, random.IntN(2) == 0)
			time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
			simulation.network.Heal()
		}
	})
	defer partitioner.Wait()
	defer cancel()
	var committed []*simulatedAttempt
	var abortedRegion *memory.Region
	for len(committed) < 5 {
		target, options := (simulation.host+ids.HostID(random.IntN(2)))%3+1, SenderOptions{Strategy: Strategy(random.IntN(2))}
		var attempt *simulatedAttempt
		if writeBytes == 0 {
			attempt = simulation.startAttempt(target, options)
		} else {
			attempt = simulation.startAttemptIntoCopy(random, abortedRegion, target, options)
		}
		abortedRegion = attempt.region
		if random.IntN(2) == 0 {
			requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
		} else {
			attempt.precopyFor(time.Duration(random.IntN(400)) * time.Millisecond)
		}
		switch random.IntN(4) {
		case 0:
			attempt.closeTransfer()
		case 1:
			attempt.handOff()
			attempt.closeTransfer()
			simulation.guest.resume(simulation.guest.region)
		default:
			attempt.cutOver()
			committed, abortedRegion = append(committed, attempt), nil
		}
	}
	for _, attempt := range committed {
		attempt.waitUntilComplete()
	}
	simulation.guest.verifyMemory()
}

func TestTransferResumesSoonAfterLinkBreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{}, calmGuest)
		attempt := simulation.startAttempt(2, SenderOptions{})
		for _, isPostcopy := range []bool{false, true} {
			if isPostcopy {
				attempt.cutOver()
			} else {
				attempt.precopyFor(100 * time.Millisecond)
			}
			simulation.network.Isolate(2)
			time.Sleep(5 * time.Second)
			simulation.network.Heal()
			if !isPostcopy {
				attempt.precopyFor(300 * time.Millisecond)
			}
		}
		healTime := time.Now()
		// A receiver that closes before it has reported completion causes one more session.
		requireSuccess(t, attempt.receiver.WaitUntilComplete(attempt.ctx))
		progress := attempt.sender.GetProgress()
		attempt.waitUntilComplete()
		if elapsed := time.Since(healTime); elapsed > 2*time.Second || progress.ReconnectCount != 2 {
			t.Errorf("completed %v after the link healed, with progress %+v", elapsed, progress)
		}
		simulation.guest.verifyMemory()
	})
}

func TestLowerRankGetsTheLinkFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{}, calmGuest)
		other := *simulation
		other.guest, other.epoch = simulation.bootGuest(2, calmGuest), 100
		time.Sleep(3 * time.Second)
		start := time.Now()
		var second sync.WaitGroup
		second.Go(func() { other.migrateGuest(3, SenderOptions{Rank: 1}) })
		first := simulation.migrateGuest(2, SenderOptions{Rank: 0})
		second.Wait()
		totalRatio := time.Since(start).Seconds() / (2 * float64(calmGuest.pageCount) * memory.PageSize / simulatedLinkRate)
		t.Logf("first %+v, total ratio %.3f", first, totalRatio)
		if first.ratio > 1.2 || totalRatio > 1.15 || first.maxReplyGap > 40*time.Millisecond {
			t.Error("the first migration was delayed, or the link was idle")
		}
	})
}

func TestTwoSourcesStayWithinTargetLinkRateFromTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 100 * time.Millisecond
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{}, calmGuest)
		other := *simulation
		other.guest, other.epoch, other.host = simulation.bootGuest(2, calmGuest), 100, 3
		var second sync.WaitGroup
		second.Go(func() { other.startAttempt(2, SenderOptions{}).precopyFor(duration) })
		simulation.startAttempt(2, SenderOptions{}).precopyFor(duration)
		second.Wait()
		share := float64(simulation.schedulers[2].GetReceivedBytes(linksched.ClassMigration)) / (simulatedLinkRate * duration.Seconds())
		if share < 0.5 || share > 1.05 {
			t.Errorf("target received %.2f of its link rate in the first %v, expected 0.5 to 1.05", share, duration)
		}
	})
}

// The achievable rate has a floor, so the sender overestimates this target tenfold.
func TestPrecopyToMuchSlowerTargetEndsLongBeforeDeadline(t *testing.T) {
	for _, workingSetFraction := range []float64{0.2, 0.4, 0.6} {
		synctest.Test(t, func(t *testing.T) {
			const targetRate, slowHost = 12_000_000, 4
			guest := guestSpecification{pageCount: 4096, workingSetFraction: workingSetFraction, pagesPerSecond: 5000}
			simulation := startSimulation(t, 1, 40*targetRate, Options{}, guest)
			scheduler := linksched.New(targetRate)
			t.Cleanup(scheduler.Close)
			slowTransport, err := simulation.network.NewPacedTransport(slowHost, scheduler)
			requireSuccess(t, err)
			simulation.engines[slowHost] = NewEngine(Config{Transport: slowTransport})
			time.Sleep(time.Second)
			attempt := simulation.startAttempt(slowHost, SenderOptions{Deadline: time.Now().Add(10 * time.Second)})
			// One copy of the memory takes 1.4 s.
			ctx, cancel := context.WithTimeout(simulation.ctx, 3*time.Second)
			defer cancel()
			requireSuccess(t, attempt.sender.Precopy(ctx))
		})
	}
}

func TestGuestStaysBlockedAfterSourceCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{}, calmGuest)
		attempt := simulation.startAttempt(2, SenderOptions{})
		attempt.sender.HoldPostcopy(true)
		attempt.handOff()
		simulation.network.Crash(1)
		result := make(chan error, 1)
		go func() { result <- attempt.region.ReadAsGuest(0, make([]byte, attempt.region.GetSize())) }()
		ctx, cancel := context.WithTimeout(simulation.ctx, time.Minute)
		defer cancel()
		if err := attempt.receiver.WaitUntilComplete(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("WaitUntilComplete returned %v, expected a timeout", err)
		}
		attempt.receiver.Close()
		time.Sleep(time.Minute)
		if len(result) != 0 {
			t.Fatalf("read of missing pages returned %v", <-result)
		}
	})
}

func TestSenderRejectsUnsuitableTarget(t *testing.T) {
	for name, replaceReceiver := range map[string]func(*simulatedAttempt){
		"closed": func(a *simulatedAttempt) { a.receiver.Close() },
		"replaced": func(a *simulatedAttempt) {
			a.t.Cleanup(a.engines[2].Receive(a.key, a.createRegion(calmGuest.pageCount)).Close)
		},
		"restarted": func(a *simulatedAttempt) {
			restarted, err := a.network.NewTransport(2)
			requireSuccess(a.t, err)
			NewEngine(Config{Transport: restarted})
		},
		"bound to another sender": func(a *simulatedAttempt) {
			a.sender.Close()
			a.sender = a.engines[1].NewSender(a.key, 2, a.guest.region, SenderOptions{})
		},
		"unknown key": func(a *simulatedAttempt) {
			a.sender.Close()
			a.sender = a.engines[1].NewSender(Key{VM: 8}, 2, a.guest.region, SenderOptions{})
		},
		"other size": func(a *simulatedAttempt) {
			a.sender.Close()
			a.t.Cleanup(a.engines[2].Receive(Key{VM: 8}, a.createRegion(16)).Close)
			a.sender = a.engines[1].NewSender(Key{VM: 8}, 2, a.guest.region, SenderOptions{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				attempt := startSimulation(t, 1, simulatedLinkRate, Options{}, calmGuest).startAttempt(2, SenderOptions{})
				attempt.precopyFor(50 * time.Millisecond)
				replaceReceiver(attempt)
				if err := attempt.sender.Precopy(attempt.ctx); !errors.Is(err, ErrRejected) {
					t.Fatalf("Precopy returned %v, expected ErrRejected", err)
				}
			})
		})
	}
}

func TestDelegatedPagesSkipTheLinkAndFallBackToTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{DisableReclaiming: true}, calmGuest)
		delegated := memory.NewBitmap(uint32(calmGuest.pageCount))
		for page := range uint32(1800) {
			delegated.Add(page)
		}
		source := simulation.guest.region
		attempt := simulation.startAttempt(2, SenderOptions{DelegatedPages: delegated})
		var loader sync.WaitGroup
		loader.Go(func() {
			content := make([]byte, memory.PageSize)
			for page := range delegated.IterateAll() {
				time.Sleep(200 * time.Microsecond)
				pages := []uint32{page}
				isInstalled := page%20 != 0 && source.ReadPages(simulation.ctx, pages, content, 0) == nil &&
					attempt.receiver.InstallDelegated(pages, content) == nil
				attempt.sender.ResolveDelegated(pages, isInstalled)
			}
		})
		requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
		loader.Wait()
		if attempt.receiver.InstallDelegated([]uint32{20}, make([]byte, memory.PageSize)) == nil {
			t.Error("a late delegated page overwrote the copy from the source")
		}
		attempt.cutOver()
		attempt.waitUntilComplete()
		simulation.guest.verifyMemory()
		if sentBytes := attempt.sender.GetProgress().SentBytes; sentBytes > source.GetSize()/4 {
			t.Errorf("sent %d of %d bytes", sentBytes, source.GetSize())
		}
	})
}

func TestBulkFlowsStopYieldingOnlyNearTheDeadline(t *testing.T) {
	for timeLeft, expected := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			simulation := startSimulation(t, 1, simulatedLinkRate, Options{FlowCount: minBatchFlowCount}, calmGuest)
			attempt := simulation.startAttempt(2, SenderOptions{})
			attempt.precopyFor(50 * time.Millisecond)
			attempt.sender.SetDeadline(time.Now().Add(timeLeft))
			requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
			attempt.cutOver()
			attempt.waitUntilComplete()
			simulation.guest.verifyMemory()
			if actual := attempt.sender.isNearDeadline.Load(); actual != expected {
				t.Errorf("with %v left, isNearDeadline is %t", timeLeft, actual)
			}
		})
	}
}

func TestForcedPostcopyFollowsAPrecopyThatHasConverged(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			simulation := startSimulation(t, 1, 3_000_000, Options{}, guestSpecification{pageCount: 300, workingSetFraction: 0.5, pagesPerSecond: 20})
			attempt := simulation.startAttempt(2, SenderOptions{})
			requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
			if time.Sleep(2 * requestInterval); isForced {
				attempt.sender.ForcePostcopy()
			}
			if isPostcopy := attempt.cutOver().Postcopy; isPostcopy != isForced {
				t.Errorf("Postcopy is %t, expected %t", isPostcopy, isForced)
			}
			attempt.waitUntilComplete()
			simulation.guest.verifyMemory()
		})
	}
}
