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

// Follower is an agent's Directory. It is safe for concurrent use.
type Follower struct {
	Directory
	Transport *transport.Transport
	Members   membership.Directory

	// timeout is accessed only by the running poll. It is zero before the first.
	timeout time.Duration

	// mu guards the fields below.
	mu sync.Mutex
	// pollEnded is nil unless a poll runs.
	pollEnded chan struct{}
	pollTime  time.Time
	// gateway is kept while it answers, because another may be slightly behind it.
	gateway     ids.HostID
	changeCount uint64
}

// Refresh polls a gateway unless the copy is current, and returns a number that changes with the copy.
func (f *Follower) Refresh(ctx context.Context) (changeCount uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if pollEnded := f.pollEnded; pollEnded != nil {
		f.mu.Unlock()
		<-pollEnded
		f.mu.Lock()
	} else if time.Since(f.pollTime) >= PollInterval {
		f.pollEnded = make(chan struct{})
		gateway := f.gateway
		f.mu.Unlock()
		gateway, changedCount := f.pollGateway(context.WithoutCancel(ctx), gateway)
		f.mu.Lock()
		close(f.pollEnded)
		f.pollEnded, f.pollTime, f.gateway, f.changeCount = nil, time.Now(), gateway, f.changeCount+uint64(changedCount)
	}
	return f.changeCount
}

// pollGateway asks any gateway if gateway is zero. It returns the one to ask next, and the number of changed shards.
func (f *Follower) pollGateway(ctx context.Context, gateway ids.HostID) (ids.HostID, int) {
	if gateway == 0 {
		gateways := slices.DeleteFunc(slices.Clone(f.Members.ListMembers()), func(member membership.Member) bool { return member.Role != membership.RoleGateway })
		if len(gateways) == 0 {
			return 0, 0
		}
		gateway = gateways[rand.N(len(gateways))].ID
	}
	changedCount := 0
	for hasNextPage := true; hasNextPage && changedCount < catalog.ShardCount; {
		timeout := max(f.timeout, callTimeout)
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		changes, err := changesMethod.Call(callCtx, f.Transport, gateway, f.getDigests())
		cancel()
		if f.timeout = computeNextTimeout(timeout, err); err != nil {
			return 0, changedCount
		}
		for shard, listing := range changes {
			if int(shard) < len(f.shards) {
				f.storeListing(shard, listing)
			}
		}
		hasNextPage, changedCount = isFullPage(changes), changedCount+len(changes)
	}
	return gateway, changedCount
}
