package linksched

import (
	"context"
	"time"

	"evac/internal/ids"
)

// maxFavorDuration bounds the time for which one call of FavorPeer suspends other traffic.
const maxFavorDuration = 500 * time.Millisecond

// FavorPeer suspends ClassMigration and the lower classes to and from all other hosts, except those
// that are favored too, until ctx ends or for maxFavorDuration. It does not block.
//
// Priorities have no effect while processors or a queue elsewhere in the network limit the traffic,
// because the buckets then never run out of tokens. This call drains such a queue.
func (s *Scheduler) FavorPeer(ctx context.Context, peer ids.HostID) {
	ctx, cancel := context.WithTimeout(ctx, maxFavorDuration)
	s.addFavor(peer, 1)
	context.AfterFunc(ctx, func() {
		cancel()
		s.addFavor(peer, -1)
	})
}

func (s *Scheduler) addFavor(peer ids.HostID, delta int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.favorCounts[peer] += delta; s.favorCounts[peer] == 0 {
		delete(s.favorCounts, peer)
	}
	for direction := range s.buckets {
		if b := &s.buckets[direction]; len(b.waiters) > 0 {
			b.serveWaiters(time.Now())
		}
	}
}

func (f *Flow) isSuspendedLocked() bool {
	favorCounts := f.scheduler.favorCounts
	return len(favorCounts) > 0 && f.priority.class >= ClassMigration && favorCounts[f.peer] == 0
}
