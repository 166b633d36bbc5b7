package linksched

import (
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
)

// SetGrantRanks orders the incoming migrations of different senders by their VMs, lowest rank first, for LeaseLifetime.
// A VM that ranks omits has rank zero. The scheduler keeps ranks, which the caller must not change afterwards.
func (s *Scheduler) SetGrantRanks(ranks map[ids.VMID]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, isChanged := time.Now(), !maps.Equal(ranks, s.grantRanks)
	if s.grantRanks, s.grantExpiry = ranks, now.Add(LeaseLifetime); !isChanged {
		return
	}
	b := &s.buckets[Ingress]
	for _, f := range slices.Clone(b.waiters) {
		// An earlier iteration may have granted the request.
		if rank := f.getGrantRankLocked(now); rank != f.priority.grantRank && b.removeWaiter(f) {
			f.priority.grantRank = rank
			b.addWaiter(now, f)
		}
	}
}

// SetVM makes the later requests of an ingress flow subject to SetGrantRanks.
func (f *Flow) SetVM(vm ids.VMID) {
	f.scheduler.mu.Lock()
	defer f.scheduler.mu.Unlock()
	f.vm = vm
}

// getGrantRankLocked exempts a flow with a negative rank, with which its sender marks the pages of a paused guest.
func (f *Flow) getGrantRankLocked(now time.Time) int {
	if s := f.scheduler; f.priority.class == ClassMigration && f.priority.rank >= 0 && now.Before(s.grantExpiry) {
		return s.grantRanks[f.vm]
	}
	return 0
}
