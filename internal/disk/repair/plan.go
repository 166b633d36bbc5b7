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

// maxBoundaryCount bounds the stamps at which holes are split. Corrupt blocks of a source can add one each.
const maxBoundaryCount = 64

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
	// lifetime is the remaining one of the local host.
	lifetime time.Duration
}

// job is a part of what a copy lacks, which is filled under one priority.
type job struct {
	needed coverage.Set
	rank   copyrank.Rank
	// isRepair is set for lost blocks, which the coverage does not show.
	isRepair bool
}

// planJobs returns the parts that a source can reduce, the most urgent first.
func (s situation) planJobs() (jobs []job) {
	boundaries := s.listBoundaries()
	for index := len(boundaries) - 1; index > 0; index-- {
		part := s.holes.Intersect(coverage.NewDiskSet(coverage.Interval{After: boundaries[index-1], Through: boundaries[index]}))
		if !s.hasSource(part) {
			continue
		}
		rank := s.computeRank(part)
		if last := len(jobs) - 1; last >= 0 && jobs[last].rank == rank && jobs[last].needed.GetBounds().After == boundaries[index] {
			jobs[last].needed = jobs[last].needed.Union(part)
		} else {
			jobs = append(jobs, job{needed: part, rank: rank})
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(a.rank, b.rank) })
	if s.hasSource(s.lost) {
		jobs = append(jobs, job{needed: s.lost, rank: s.computeRank(s.lost), isRepair: true})
	}
	return jobs
}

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
	return len(needed.Intersect(s.checkpointed)) > 0 ||
		slices.ContainsFunc(s.peers, func(p peer) bool { return len(needed.Intersect(p.covered)) > 0 })
}

// computeRank counts an earlier replica that also lacks the part, so that the receivers of one disk take different ranks.
func (s situation) computeRank(needed coverage.Set) copyrank.Rank {
	precedingCount := 0
	if len(needed.Subtract(s.checkpointed)) == 0 {
		precedingCount++
	}
	for _, p := range s.peers {
		hasPart := len(needed.Subtract(p.covered)) == 0
		switch {
		case !p.hasAnswered, copyrank.Outlasts(s.lifetime, p.lifetime):
		case hasPart, p.isEarlier, copyrank.Outlasts(p.lifetime, s.lifetime):
			precedingCount++
		}
	}
	return copyrank.ComputeRank(precedingCount)
}

// computeTimeToDeadline returns the time until the last leaving source of needed ends, or hoststate.UnlimitedLifetime if none is leaving.
func (s situation) computeTimeToDeadline(needed coverage.Set) time.Duration {
	longest := time.Duration(-1)
	for _, p := range s.peers {
		if p.lifetime != hoststate.UnlimitedLifetime && len(needed.Intersect(p.covered)) > 0 {
			longest = max(longest, p.lifetime)
		}
	}
	if longest < 0 {
		return hoststate.UnlimitedLifetime
	}
	return longest
}

// hasOtherOrder reports whether a peer's lifetime compares differently with the local one than in previous, which has the same peers.
func (s situation) hasOtherOrder(previous situation) bool {
	for index, p := range s.peers {
		earlier := previous.peers[index].lifetime
		if copyrank.Outlasts(s.lifetime, p.lifetime) != copyrank.Outlasts(previous.lifetime, earlier) ||
			copyrank.Outlasts(p.lifetime, s.lifetime) != copyrank.Outlasts(earlier, previous.lifetime) {
			return true
		}
	}
	return false
}
