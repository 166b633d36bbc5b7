package repair

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/coverage"
)

const (
	// maxBoundaryCount bounds the stamps at which holes are split. Corrupt blocks of a source can add one each.
	maxBoundaryCount = 64
	// peerFillDelay is how long the store fails before lasting replicas supply what it has, which may cost money.
	peerFillDelay = 5 * time.Second
)

// peer is what a copy knows about another replica of its disk.
type peer struct {
	host ids.HostID
	// covered is empty if the replica has not answered.
	covered     coverage.Set
	hasAnswered bool
	// isEarlier reports that the replica precedes the local one in the record.
	isEarlier bool
	lifetime  time.Duration
}

// situation is the input of the plan of one pass.
type situation struct {
	holes, lost coverage.Set
	peers       []peer
	// checkpointed is what the disk's latest checkpoint covers.
	checkpointed coverage.Set
	// lostInStore has the blocks of its objects that were found to be lost.
	lostInStore          coverage.Set
	hasCorruptCheckpoint bool
	// storeFailureTime is for how long the reads of the store have failed.
	storeFailureTime time.Duration
	// lifetime is the remaining one of the local host.
	lifetime time.Duration
	// blockCount is the size of the disk.
	blockCount int64
}

// job is a part of what a copy lacks, which is filled under one priority.
type job struct {
	needed coverage.Set
	rank   copyrank.Rank
	// isRepair is set for lost blocks, which the coverage does not show.
	isRepair bool
	// usesOnlyStore spares the links of the replicas, and the price of traffic between zones.
	usesOnlyStore bool
	// isFallback is set by planFallback.
	isFallback bool
}

func (j job) hasSamePriority(other job) bool {
	return j.rank == other.rank && j.usesOnlyStore == other.usesOnlyStore
}

// planJobs returns the parts that a source can reduce, the most urgent first.
func (s situation) planJobs() (jobs []job) {
	boundaries := s.listBoundaries()
	for index := len(boundaries) - 1; index > 0; index-- {
		part := s.holes.Intersect(coverage.NewDiskSet(coverage.Interval{After: boundaries[index-1], Through: boundaries[index]}))
		lostPart := part.Intersect(s.checkpointed).Intersect(s.lostInStore)
		for _, needed := range []coverage.Set{lostPart, part.Subtract(lostPart)} {
			if !s.hasSource(needed) {
				continue
			}
			next := s.planJob(needed)
			if last := len(jobs) - 1; last >= 0 && jobs[last].hasSamePriority(next) && jobs[last].needed.GetBounds().After == boundaries[index] {
				jobs[last].needed = jobs[last].needed.Union(needed)
			} else {
				jobs = append(jobs, next)
			}
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(a.rank, b.rank) })
	if s.hasSource(s.lost) {
		jobs = append(jobs, job{needed: s.lost, rank: s.computeRank(s.lost), isRepair: true})
	}
	return jobs
}

// planFallback returns the job that follows if no other has gained anything. It asks the store for what the replicas cover and have
// not supplied, and for the objects that were lost.
func (s situation) planFallback() job {
	return job{needed: s.holes.Union(s.lost).Intersect(s.checkpointed), rank: copyrank.Surplus, usesOnlyStore: true, isFallback: true}
}

// selectStored returns what the store supplies to planned. Beside replicas that is only what they lack: a silent store would
// keep its blocks from them, and it cannot skip the extents that the missing writes have left alone.
func (s situation) selectStored(planned job) coverage.Set {
	if planned.isFallback {
		return s.checkpointed
	}
	stored := s.getStored()
	for _, p := range s.peers {
		if !planned.usesOnlyStore {
			stored = stored.Subtract(p.covered)
		}
	}
	return stored
}

// selectEndangered returns the part of needed that no source has which outlasts the given lifetime.
func (s situation) selectEndangered(needed coverage.Set, lifetime time.Duration) coverage.Set {
	for _, p := range s.peers {
		if copyrank.Outlasts(p.lifetime, lifetime) {
			needed = needed.Subtract(p.covered)
		}
	}
	return needed
}

// planJob takes a part without a boundary. One that the store has follows the first two copies of every other, because the replica
// already counts as a copy of it. A replica that lacks the earliest writes takes it from the store alone.
func (s situation) planJob(needed coverage.Set) job {
	rank := s.computeRank(needed)
	if !s.isInStore(needed) || s.hasCorruptCheckpoint || s.storeFailureTime >= peerFillDelay {
		return job{needed: needed, rank: rank}
	}
	lacksEarliestWrites := s.holes.GetBounds().After.IsZero()
	return job{needed: needed, rank: max(rank, copyrank.Third), usesOnlyStore: lacksEarliestWrites && (s.storeFailureTime == 0 || s.hasLastingSource(needed))}
}

func (s situation) hasLastingSource(needed coverage.Set) bool {
	return slices.ContainsFunc(s.peers, func(p peer) bool {
		return p.lifetime == hoststate.UnlimitedLifetime && len(needed.Subtract(p.covered)) == 0
	})
}

func (s situation) isInStore(needed coverage.Set) bool {
	return len(needed.Subtract(s.getStored())) == 0
}

// getStored returns what the intact objects of the checkpoint cover.
func (s situation) getStored() coverage.Set { return s.checkpointed.Subtract(s.lostInStore) }

// listBoundaries returns, in ascending order, the stamps at which the holes or the set of their sources change.
func (s situation) listBoundaries() (boundaries []diskrecord.Stamp) {
	addBoundaries := func(set coverage.Set) {
		for _, region := range set {
			for _, interval := range region.Stamps {
				boundaries = append(boundaries, interval.After, interval.Through)
			}
		}
	}
	addBoundaries(s.holes)
	addBoundaries(s.holes.Intersect(s.checkpointed))
	for _, p := range s.peers {
		addBoundaries(s.holes.Intersect(p.covered))
	}
	slices.SortFunc(boundaries, diskrecord.Stamp.Compare)
	if boundaries = slices.Compact(boundaries); len(boundaries) > maxBoundaryCount {
		return slices.Delete(boundaries, 1, len(boundaries)-maxBoundaryCount+1)
	}
	return boundaries
}

func (s situation) hasSource(needed coverage.Set) bool {
	return len(needed.Intersect(s.getStored())) > 0 ||
		slices.ContainsFunc(s.peers, func(p peer) bool { return len(needed.Intersect(p.covered)) > 0 })
}

// computeRank counts an earlier replica that also lacks the part, so that the receivers of one disk take different ranks. It also
// counts a later one that lasts longer, unless the local copy is so far ahead that it would end first.
func (s situation) computeRank(needed coverage.Set) copyrank.Rank {
	precedingCount := 0
	if s.isInStore(needed) {
		precedingCount++
	}
	for _, p := range s.peers {
		hasPart := len(needed.Subtract(p.covered)) == 0
		switch {
		case !p.hasAnswered, copyrank.Outlasts(s.lifetime, p.lifetime):
		case hasPart, p.isEarlier, copyrank.Outlasts(p.lifetime, s.lifetime) && !s.isFarAhead(needed, p):
			precedingCount++
		}
	}
	return copyrank.ComputeRank(precedingCount)
}

// isFarAhead reports whether p lacks the stamps of needed in over twice as many blocks as the local copy.
func (s situation) isFarAhead(needed coverage.Set, p peer) bool {
	return 2*needed.CountBlocks(s.blockCount) < coverage.NewDiskSet(needed.GetBounds()).Subtract(p.covered).CountBlocks(s.blockCount)
}

// computeTimeToDeadline returns the time until the first block of needed loses its last source. If every block has a staying one, it returns
// the time until the last leaving source ends, or hoststate.UnlimitedLifetime if none is leaving.
func (s situation) computeTimeToDeadline(needed coverage.Set) time.Duration {
	longest, earliest := time.Duration(-1), hoststate.UnlimitedLifetime
	for _, p := range s.peers {
		if supplied := needed.Intersect(p.covered); p.lifetime != hoststate.UnlimitedLifetime && len(supplied) > 0 {
			if longest = max(longest, p.lifetime); len(s.selectEndangered(supplied, p.lifetime)) > 0 {
				earliest = min(earliest, p.lifetime)
			}
		}
	}
	if longest < 0 || earliest != hoststate.UnlimitedLifetime {
		return earliest
	}
	return longest
}

// mayPlanDifferently reports whether the store, or the order of the lifetimes, has changed since previous, which has the same peers.
func (s situation) mayPlanDifferently(previous situation) bool {
	if s.storeFailureTime+previous.storeFailureTime > 0 || len(s.lostInStore.Subtract(previous.lostInStore)) > 0 {
		return true
	}
	for index, p := range s.peers {
		earlier := previous.peers[index].lifetime
		if copyrank.Outlasts(s.lifetime, p.lifetime) != copyrank.Outlasts(previous.lifetime, earlier) ||
			copyrank.Outlasts(p.lifetime, s.lifetime) != copyrank.Outlasts(earlier, previous.lifetime) {
			return true
		}
	}
	return false
}
