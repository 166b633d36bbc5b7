package directory

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport"
)

// PollInterval is the age up to which a Follower's copy counts as current.
const PollInterval = 500 * time.Millisecond

// idleAge is the time without a poll after which no VM of the agent has used its copy.
const idleAge = 4 * PollInterval

// Follower is an agent's Directory. It is safe for concurrent use.
type Follower struct {
	Directory
	Transport *transport.Transport
	Members   membership.Directory

	// timeout and gateway are accessed only by the running poll. They are zero before the first.
	timeout time.Duration
	// gateway is kept while it answers, because another may be slightly behind it.
	gateway ids.HostID
	// abandonedGateway is the latest one that has failed or lacked a shard.
	abandonedGateway ids.HostID

	// mu guards the fields below.
	mu sync.Mutex
	// pollEnded is nil unless a poll runs.
	pollEnded   chan struct{}
	pollTime    time.Time
	changeCount uint64
}

// NewFollower returns a Follower that also serves its copy to the targets of the agent's migrations.
func NewFollower(t *transport.Transport, members membership.Directory) *Follower {
	f := &Follower{Transport: t, Members: members}
	f.serveChanges(t)
	return f
}

// Refresh polls a gateway unless the copy is current, and returns a number that changes with the copy.
func (f *Follower) Refresh(ctx context.Context) (changeCount uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.awaitPollLocked() && time.Since(f.pollTime) >= PollInterval {
		f.runPollLocked(func() int { return f.pollGateway(context.WithoutCancel(ctx)) })
		f.pollTime = time.Now()
	}
	return f.changeCount
}

// InheritListings precedes the arrival of a VM with label rules from source, so that the labels that the VM last
// knew apply if no gateway knows later ones. It keeps the shards that the agent's other VMs are following.
func (f *Follower) InheritListings(ctx context.Context, source ids.HostID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.awaitPollLocked() {
	}
	isIdle := time.Since(f.pollTime) > idleAge
	f.runPollLocked(func() int {
		changedCount, _ := f.fetchChanges(ctx, source, isIdle) // After a failure the gateways remain.
		return changedCount
	})
}

// awaitPollLocked reports whether it has waited for a poll, with mu released.
func (f *Follower) awaitPollLocked() bool {
	pollEnded := f.pollEnded
	if pollEnded != nil {
		f.mu.Unlock()
		<-pollEnded
		f.mu.Lock()
	}
	return pollEnded != nil
}

// runPollLocked releases mu during poll, which returns the number of changed shards. No other poll may be running.
func (f *Follower) runPollLocked(poll func() int) {
	f.pollEnded = make(chan struct{})
	f.mu.Unlock()
	changedCount := poll()
	f.mu.Lock()
	close(f.pollEnded)
	f.pollEnded, f.changeCount = nil, f.changeCount+uint64(changedCount)
}

func (f *Follower) pollGateway(ctx context.Context) (changedCount int) {
	if f.gateway == 0 {
		gateways := membership.ListGateways(f.Members)
		if len(gateways) == 0 {
			return 0
		}
		index := slices.Index(gateways, f.abandonedGateway)
		if index < 0 {
			index = rand.N(len(gateways))
		}
		f.gateway = gateways[(index+1)%len(gateways)]
	}
	changedCount, err := f.fetchChanges(ctx, f.gateway, true)
	// A gateway that has started while a shard is unavailable lacks what the others know.
	if known := f.getDigests(); err != nil || slices.Contains(known[:], 0) {
		f.gateway, f.abandonedGateway = 0, f.gateway
	}
	return changedCount
}

// fetchChanges stores the listings of peer that differ, but those of known shards only if replacesKnown is set.
func (f *Follower) fetchChanges(ctx context.Context, peer ids.HostID, replacesKnown bool) (changedCount int, err error) {
	for hasNextPage := true; hasNextPage && changedCount < catalog.ShardCount; {
		timeout := max(f.timeout, callTimeout)
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		changes, err := changesMethod.Call(callCtx, f.Transport, peer, f.getDigests())
		cancel()
		if f.timeout = computeNextTimeout(timeout, err); err != nil {
			return changedCount, err
		}
		for shard, listing := range changes {
			if int(shard) < len(f.shards) && (replacesKnown || f.getShard(shard).Digest == 0) {
				f.storeListing(shard, listing)
			}
		}
		hasNextPage, changedCount = isFullPage(changes), changedCount+len(changes)
	}
	return changedCount, nil
}
