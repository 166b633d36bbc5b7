package copyrank

import (
	"cmp"
	"time"

	"evac/internal/cluster/hoststate"
)

// minDisplacementLeadTime is the least time before its deadline from which a first copy displaces a second one.
const minDisplacementLeadTime = 3 * time.Minute

// noticeDivisor limits the time for the release of a host to the last quarter of a short notice.
const noticeDivisor = 4

// The results of Removal.CountRequiredCopies.
const (
	// FullStrengthCount copies are those of a disk at full strength.
	FullStrengthCount = int(Surplus)
	// CrashSafeCount copies survive one crash.
	CrashSafeCount = int(Third)
	lastCopyCount  = int(Second)
)

// Removal describes a copy that its host may give up, by a deletion, before its release or for a displacement.
type Removal struct {
	// Departure and Lifetime are those of the copy's host, as in package hoststate.
	Departure hoststate.Departure
	Lifetime  time.Duration
	// Notice is the whole length of that host's notice, or zero if it is unknown.
	Notice time.Duration
	// IsPartial is true if the copy cannot replace another one: its first fill has not ended, or its files are missing or do not answer.
	IsPartial bool
	// StayingHostCount is the number of running agents that are not leaving.
	StayingHostCount int
	// Demand, unless it is nil, needs the space of the copy.
	Demand *Demand
}

// CountRequiredCopies returns how many other copies must be complete before the copy is given up. A running host keeps its copy until
// the disk is at full strength without it, because each copy is a sender if the others get notices or crash. Two copies suffice if:
//
//   - the copy is partial, or its host has failed;
//   - the deadline of its host is so near that the release needs the remaining time;
//   - its agent exits, and keeps the files for its return;
//   - an operator drains its host, and no three hosts stay, as for maintenance in a cluster of three;
//   - another disk needs the space for its first or second copy.
//
// One copy suffices only if another disk would otherwise end with its deadline. Admission refuses the disks that could cause that.
func (r Removal) CountRequiredCopies() int {
	switch d := r.Demand; {
	case d != nil && d.Rank == First && d.TimeToDeadline <= minDisplacementLeadTime+4*d.NeededTime:
		return lastCopyCount
	case d != nil && d.Rank.IsUrgent(), r.IsPartial, r.isForcedByDeparture():
		return CrashSafeCount
	}
	return FullStrengthCount
}

func (r Removal) isForcedByDeparture() bool {
	switch r.Departure {
	case hoststate.Staying:
		return r.Lifetime == 0
	case hoststate.AdvisoryDrain, hoststate.Draining:
		return r.Lifetime == 0 || r.StayingHostCount < FullStrengthCount
	case hoststate.Terminating:
		return r.Lifetime <= min(DeadlineMargin, cmp.Or(r.Notice, hoststate.UnlimitedLifetime)/noticeDivisor)
	}
	return true
}

// DescribeRemoval returns the Removal of a whole copy on a host in state, in the cluster that hosts shows.
func DescribeRemoval(hosts hoststate.View, state hoststate.State) Removal {
	removal := Removal{Departure: state.Departure, Lifetime: state.GetRemainingLifetime(time.Now())}
	if state.IsLeaving() {
		removal.StayingHostCount = hosts.CountStayingAgents()
	}
	return removal
}
