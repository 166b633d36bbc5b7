package hostcontrol

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// maxPendingEventCount bounds the outbox, and thereby the state file.
	maxPendingEventCount = 4096
	appendTimeout        = 5 * time.Second
	// relayDelay is how long an event waits for the catalog before relayHostCount other agents get a copy.
	relayDelay        = 250 * time.Millisecond
	relayHostCount    = 2
	relayGrowthFactor = 4
	maxRelayHostCount = 32
	relayTimeout      = 500 * time.Millisecond
	// These limit the calls beyond relayHostCount. A call that is only late makes its host save and deliver the events too.
	extraRelaysPerSecond, extraRelayBurstCount = 1, 2 * maxRelayHostCount
	// replicationTimeout bounds waitUntilReplicated on a host that reaches no other.
	replicationTimeout = 2 * time.Second
)

// relayMethod adds events to the outbox of the called host, which saves them before it answers.
var relayMethod = transport.Method[[]catalog.Event, struct{}]{Name: "host.relay-events", Class: linksched.ClassControl}

type pendingEvent struct {
	catalog.Event
	// replicated ends when the catalog or another agent has the event.
	replicated     context.Context
	markReplicated context.CancelFunc
}

// outbox appends host events to the catalog, in order within each shard, and retries without limit. The
// catalog ignores repeated IDs, so several hosts can hold the same event.
type outbox struct {
	Config
	queue *workqueue.Queue[catalog.Shard]
	// onChange must not block.
	onChange func()
	// isRelaying admits one relay at a time, because each has the events of all shards. Its holder owns failedRelayCount,
	// which counts the failed calls of the previous relay.
	isRelaying       atomic.Bool
	failedRelayCount int
	extraRelays      retry.Budget

	mu     sync.Mutex
	events []pendingEvent
}

func newOutbox(config Config, onChange func()) *outbox {
	o := &outbox{Config: config, onChange: onChange, extraRelays: retry.NewBudget(extraRelaysPerSecond, extraRelayBurstCount)}
	o.queue = workqueue.New(config.Logger.With("queue", "host-events"), o.deliverEvents)
	return o
}

func (o *outbox) addEvents(events []catalog.Event) { o.insertEvents(events, false) }

// addRelayedEvents adds events that their sender holds too.
func (o *outbox) addRelayedEvents(events []catalog.Event) { o.insertEvents(events, true) }

func (o *outbox) insertEvents(events []catalog.Event, isReplicated bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, event := range events {
		if slices.ContainsFunc(o.events, func(pending pendingEvent) bool { return pending.ID == event.ID }) {
			continue
		}
		if len(o.events) == maxPendingEventCount {
			o.Logger.Error("too many host events wait for the catalog; dropping the oldest", "limit", maxPendingEventCount, "event", o.events[0].Event)
			o.events = o.events[1:]
		}
		pending := pendingEvent{Event: event}
		pending.replicated, pending.markReplicated = context.WithCancel(context.Background())
		if isReplicated {
			pending.markReplicated()
		}
		o.events = append(o.events, pending)
		o.queue.Add(event.GetShard())
		o.onChange()
	}
}

func (o *outbox) listPending() []pendingEvent {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.events)
}

func extractEvents(pendingEvents []pendingEvent) (events []catalog.Event) {
	for _, pending := range pendingEvents {
		events = append(events, pending.Event)
	}
	return events
}

// waitUntilReplicated returns when the loss of this host would lose none of the current events.
func (o *outbox) waitUntilReplicated(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	for _, pending := range o.listPending() {
		select {
		case <-pending.replicated.Done():
		case <-ctx.Done():
		}
	}
}

func (o *outbox) deliverEvents(ctx context.Context, shard catalog.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	var relay sync.WaitGroup
	defer relay.Wait()
	defer cancel()
	relay.Go(func() { o.repeatRelays(ctx) })
	for _, pending := range o.listPending() {
		if pending.GetShard() != shard {
			continue
		}
		for o.Catalog.AppendEvent(ctx, pending.Event) != nil {
			// The queue's backoff would also suspend the relay.
			if workqueue.Sleep(ctx, relayDelay) != nil {
				o.queue.Add(shard)
				return nil
			}
		}
		pending.markReplicated()
		o.mu.Lock()
		o.events = slices.DeleteFunc(o.events, func(other pendingEvent) bool { return other.ID == pending.ID })
		o.mu.Unlock()
		o.onChange()
	}
	return nil
}

// repeatRelays returns when ctx ends.
func (o *outbox) repeatRelays(ctx context.Context) {
	for workqueue.Sleep(ctx, relayDelay) == nil {
		if !o.isRelaying.CompareAndSwap(false, true) {
			continue
		}
		o.failedRelayCount = o.relayEvents(ctx)
		o.isRelaying.Store(false)
	}
}

// spendRelayHostCount returns how many hosts the next relay calls. Gossip lists crashed hosts for a while, so each attempt that
// is still needed calls more.
func (o *outbox) spendRelayHostCount() int {
	hostCount := relayHostCount
	for hostCount < min(relayGrowthFactor*o.failedRelayCount, maxRelayHostCount) && o.extraRelays.TrySpend() {
		hostCount++
	}
	return hostCount
}

// relayEvents sends the whole outbox to other agents if no other host has one of its events. A host
// that starts to leave has such an event, and so passes on those that it holds for others. It returns the
// number of calls that failed.
func (o *outbox) relayEvents(ctx context.Context) int {
	pendingEvents := o.listPending()
	if !slices.ContainsFunc(pendingEvents, func(pending pendingEvent) bool { return pending.replicated.Err() == nil }) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var failureCount atomic.Int32
	for _, member := range o.chooseRelayHosts(o.spendRelayHostCount()) {
		calls.Go(func() {
			if _, err := relayMethod.Call(ctx, o.Transport, member.ID, extractEvents(pendingEvents)); err == nil {
				for _, pending := range pendingEvents {
					pending.markReplicated()
				}
			} else {
				failureCount.Add(1)
			}
		})
	}
	calls.Wait()
	return int(failureCount.Load())
}

func (o *outbox) chooseRelayHosts(hostCount int) []membership.Member {
	agents := slices.DeleteFunc(o.listOtherAgents(), func(member membership.Member) bool { return !o.isStayingPeer(member.ID) })
	rand.Shuffle(len(agents), func(a, b int) { agents[a], agents[b] = agents[b], agents[a] })
	return agents[:min(len(agents), hostCount)]
}
