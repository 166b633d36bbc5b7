package poolclaim

import (
	"slices"
	"time"

	"evac/internal/cluster/catalog/addresspool"
)

const (
	// A slow gateway first releases one pool in firstReleaseDivisor, and twice as many after each releaseStepRoundCount bad rounds.
	// A step is the length of a Measurement, so a gateway that was only overloaded keeps most of the rest.
	firstReleaseDivisor   = 8
	releaseStepRoundCount = 2
	// A pool may itself be the cause of an overload. One that has been released therefore stays at its next gateway for minStay,
	// unless that one fails. The time doubles with each release in a row.
	minStay, maxStay = 30 * time.Second, time.Hour
)

// releaser selects the pools that the local gateway offers to better ones. The zero value offers none.
type releaser struct {
	released addresspool.Set
	// stepSize is the number of pools of the latest step, and waitRoundCount the number of bad rounds until the next.
	stepSize, waitRoundCount int
}

// advanceRound takes the pools that the gateway serves, and the result of serviceJudge.recordRound.
func (r *releaser) advanceRound(s *snapshot, served addresspool.Set, isDegraded, needsRelief bool) {
	if !isDegraded {
		*r = releaser{}
		return
	}
	r.released = slices.DeleteFunc(r.released, func(pool addresspool.Pool) bool { return !slices.Contains(served, pool) })
	if !needsRelief {
		return
	}
	if s.local.Service.Grade > gradeSlow {
		r.released = slices.Clone(served)
		return
	}
	if r.waitRoundCount--; r.waitRoundCount > 0 {
		return
	}
	r.stepSize, r.waitRoundCount = min(max(2*r.stepSize, len(served)/firstReleaseDivisor, 1), len(s.pools)), releaseStepRoundCount
	remainingCount := r.stepSize
	r.released = slices.DeleteFunc(slices.Clone(served), func(pool addresspool.Pool) bool {
		if slices.Contains(r.released, pool) {
			return false
		}
		if remainingCount == 0 || s.now.Before(s.local.Claims[pool.Prefix].getStayEnd()) {
			return true
		}
		remainingCount--
		return false
	})
}

// getStayEnd returns the time before which a slow gateway does not release the pool of c.
func (c claim) getStayEnd() time.Time {
	if c.ReleaseCount == 0 {
		return time.Time{}
	}
	return c.ArrivalTime.Add(min(minStay<<min(c.ReleaseCount-1, 16), maxStay))
}

// countReleases returns the ReleaseCount of the claim that follows c, whose pool has been released at now.
func (c claim) countReleases(now time.Time) int {
	if now.Sub(c.getStayEnd()) > maxStay {
		return 1
	}
	return c.ReleaseCount + 1
}
