package linksched

import (
	"context"
	"time"

	"evac/internal/base/ids"
)

// maxPreemptionDuration bounds the time for which one call of PreemptForPeer suspends other traffic.
const maxPreemptionDuration = 500 * time.Millisecond

// PreemptForPeer suspends ClassMigration and the lower classes to and from all other hosts, except those
// of concurrent calls, until ctx ends or for maxPreemptionDuration. It does not block.
//
// Priorities have no effect while processors or a queue elsewhere in the network limit the traffic,
// because the buckets then never run out of tokens. This call drains such a queue.
func (s *Scheduler) PreemptForPeer(ctx context.Context, peer ids.HostID) {
	ctx, cancel := context.WithTimeout(ctx, maxPreemptionDuration)
	s.addPreemption(peer, 1)
	context.AfterFunc(ctx, func() {
		cancel()
		s.addPreemption(peer, -1)
	})
}

func (s *Scheduler) addPreemption(peer ids.HostID, delta int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.preemptionCounts[peer] += delta; s.preemptionCounts[peer] == 0 {
		delete(s.preemptionCounts, peer)
	}
	for direction := range s.buckets {
		if b := &s.buckets[direction]; len(b.waiters) > 0 {
			b.serveWaiters(time.Now())
		}
	}
}

// SetCongested suspends ClassStandby while the host has loss or delay with most of its peers. The estimator needs timely
// replies to its probes, and so misses both. Waiting flows resume within floorInterval.
func (s *Scheduler) SetCongested(isCongested bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isCongested = isCongested
}

func (f *Flow) isSuspendedLocked() bool {
	if f.scheduler.isCongested && f.priority.class == ClassStandby {
		return true
	}
	preemptionCounts := f.scheduler.preemptionCounts
	return len(preemptionCounts) > 0 && f.priority.class >= ClassMigration && preemptionCounts[f.peer] == 0
}
