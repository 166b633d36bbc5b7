package hostcontrol

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

func TestLateAnswersDoNotMultiplyRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostCount, lateDuration = 40, time.Minute
		network, members := simnet.New(1), membership.NewStatic()
		defer network.Close()
		var callCount atomic.Int64
		var answersInTime atomic.Bool
		config := Config{Logger: slog.New(slog.DiscardHandler)}
		for host := ids.HostID(1); host <= hostCount; host++ {
			var err error
			if config.Transport, err = network.NewTransport(host); err != nil {
				t.Fatal(err)
			}
			config.Members = members.Join(membership.Member{ID: host, Role: membership.RoleAgent})
			relayMethod.Handle(config.Transport, func(ctx context.Context, _ ids.HostID, _ []catalog.Event) (struct{}, error) {
				if callCount.Add(1); !answersInTime.Load() {
					<-ctx.Done()
				}
				return struct{}{}, ctx.Err()
			})
		}
		config.Liveness = liveness.NewStopped(config.Transport, 1)
		defer config.Liveness.Close()
		o := newOutbox(config, func() {})
		defer o.queue.Close()
		o.events = make([]pendingEvent, 1)
		o.events[0].replicated, o.events[0].markReplicated = context.WithCancel(t.Context())

		ctx, cancel := context.WithCancel(t.Context())
		var shards sync.WaitGroup
		defer shards.Wait()
		defer cancel()
		for range catalog.ShardCount {
			shards.Go(func() { o.repeatRelays(ctx) })
		}
		time.Sleep(3 * (relayDelay + relayTimeout))
		if count := callCount.Load(); count < maxRelayHostCount {
			t.Errorf("three relays have made %d calls, expected at least %d", count, maxRelayHostCount)
		}
		callCount.Store(0)
		time.Sleep(lateDuration)
		maxCount := extraRelayBurstCount + int64(extraRelaysPerSecond*lateDuration.Seconds()) + relayHostCount*int64(1+lateDuration/relayTimeout)
		if count := callCount.Load(); count > maxCount {
			t.Errorf("the relays of %v have made %d calls, expected at most %d", lateDuration, count, maxCount)
		}
		answersInTime.Store(true)
		if o.waitUntilReplicated(ctx); o.events[0].replicated.Err() == nil {
			t.Errorf("the event has no second copy %v after the answers are in time again", replicationTimeout)
		}
	})
}

func TestWaitingCallersShareTheNextSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results, errSecondWrite := make(chan error), errors.New("the second write has failed")
		q := newSaveQueue(func() error { return <-results })
		var callers sync.WaitGroup
		startCaller := func(ctx context.Context, expected error) {
			callers.Go(func() {
				if err := q.waitForSave(ctx); !errors.Is(err, expected) {
					t.Errorf("the wait has returned %v, expected %v", err, expected)
				}
			})
			synctest.Wait()
		}
		startCaller(t.Context(), nil)
		for range 10 {
			startCaller(t.Context(), errSecondWrite)
		}
		ctx, cancel := context.WithCancel(t.Context())
		startCaller(ctx, context.Canceled)
		cancel()
		synctest.Wait()
		results <- nil
		results <- errSecondWrite
		callers.Wait()
		if count := q.startCount.Load(); count != 2 {
			t.Errorf("%d writes have started, expected 2", count)
		}
	})
}
