package copyrank

import (
	"cmp"
	"math"
	"slices"
	"time"

	"evac/internal/cluster/hoststate"
	"evac/internal/network/linksched"
)

// DeadlineMargin is added to the time that a copy needs. Deadlines that differ by less count as equal.
const DeadlineMargin = 5 * time.Second

// An order has 31 bits. From the most significant: the rank (3), the urgency (6), a flag (1), and a time or a size (21).
const (
	positionBits = 21
	positionMask = 1<<positionBits - 1
	flagBit      = 1 << positionBits
	urgencyShift = positionBits + 1
	rankShift    = urgencyShift + 6

	// A start time in these units wraps after 9 hours.
	startTimeUnit = 16 * time.Millisecond
	// The sizes in these units reach 8 GiB and 1 TiB.
	incrementUnitBytes = 4 << 10
	copyUnitBytes      = 512 << 10
)

// The urgencies up to maxDeadlineUrgency stand for the time to a deadline.
const (
	maxDeadlineUrgency = 60 + iota
	urgencyLate
	urgencyDrain
	urgencyNone
)

// Copy describes a transfer that gives a disk one more copy.
type Copy struct {
	Rank Rank
	// TimeToDeadline is the time until the disk depends on the copy: the remaining lifetime of the hosts that it replaces, as in
	// package hoststate. It is zero if they have ended.
	TimeToDeadline time.Duration
	// RemainingBytes needs NeededTime on the receiver's link.
	RemainingBytes int64
	NeededTime     time.Duration
	// QueueTime, if it is not zero, is the NeededTime of all first and second copies with a deadline on that link.
	QueueTime time.Duration
	StartTime time.Time
	// IsIncrement is true if the transfer has only the latest writes, and completes older data on another host.
	IsIncrement bool
	// IsLate is true if the copy gives up its deadline so that others meet theirs; see FindLateCopies.
	IsLate bool
}

// Priority applies to a stream on every link that it shares with others. Within a class, the lowest Order goes first.
type Priority struct {
	Class linksched.Class
	Order int
}

// GetOrder returns the lowest Priority.Order of the rank.
func (r Rank) GetOrder() int { return int(r) << rankShift }

// SelectPriority orders copies by rank, then by deadline, and then by age: two that split a link both end when the second
// would have ended alone. There are two exceptions among equal deadlines:
//
//   - Increments go first, smallest first, because each saves a whole disk with a part of its bytes.
//   - Second copies with slack go last, largest first, because only the end of the last one counts. A copy with an idle source thus
//     gets ahead, and leaves a busy source to the copies that have no other.
//
// The order depends on the time to the deadline, so the caller must refresh it several times per second.
func SelectPriority(c Copy) Priority {
	position := int(c.StartTime.UnixNano() / int64(startTimeUnit) & positionMask)
	switch {
	case c.IsIncrement:
		position = scaleSize(c.RemainingBytes, incrementUnitBytes)
	case c.Rank == First:
		position |= flagBit
	case c.Rank == Second && c.hasSlack():
		position = flagBit | (positionMask - scaleSize(c.RemainingBytes, copyUnitBytes))
	}
	return Priority{Class: c.selectClass(), Order: c.Rank.GetOrder() | c.computeUrgency()<<urgencyShift | position}
}

func scaleSize(byteCount, unitBytes int64) int {
	return int(min(max(byteCount, 0)/unitBytes, positionMask))
}

func (c Copy) hasSlack() bool {
	return c.TimeToDeadline < hoststate.DrainLifetime && IncomingSlotCount*c.NeededTime+DeadlineMargin < c.TimeToDeadline
}

// computeUrgency has two steps per doubling of the time to the deadline. It uses no absolute time, because a sender
// compares the orders of several receivers, whose clocks differ.
func (c Copy) computeUrgency() int {
	switch {
	case !c.Rank.IsUrgent() || c.TimeToDeadline == hoststate.UnlimitedLifetime:
		return urgencyNone
	case c.TimeToDeadline == hoststate.DrainLifetime:
		return urgencyDrain
	case c.IsLate:
		return urgencyLate
	}
	return min(int(2*math.Log2(max(float64(c.TimeToDeadline)/float64(DeadlineMargin), 1))), maxDeadlineUrgency)
}

// selectClass decides whether a copy outranks guest memory. A first copy always does. A second one does while that is
// what gets it, or all that share its link, done by the deadline: not while it has slack, and not once it cannot finish anyway.
func (c Copy) selectClass() linksched.Class {
	isTight := func(neededTime time.Duration) bool {
		return c.TimeToDeadline > 0 && neededTime <= c.TimeToDeadline && c.TimeToDeadline <= AddSafetyMargin(neededTime)
	}
	if c.Rank == First || c.Rank == Second && (isTight(c.NeededTime) || isTight(max(c.QueueTime, c.NeededTime))) {
		return linksched.ClassUrgentRepair
	}
	return linksched.ClassRepair
}

// AddSafetyMargin adds DeadlineMargin and an eighth, because the guest traffic on a link varies.
func AddSafetyMargin(neededTime time.Duration) time.Duration {
	return neededTime + neededTime/8 + DeadlineMargin
}

// FindLateCopies takes the copies of one rank that share a receiver's link, and returns the indexes of the fewest that must go last
// so that all others meet their deadlines. A strict order of deadlines would lose several disks to one copy that cannot end.
// This is the algorithm of Moore and Hodgson.
func FindLateCopies(copies []Copy) (lateIndexes []int) {
	indexes := make([]int, len(copies))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(copies[a].TimeToDeadline, copies[b].TimeToDeadline) })
	var scheduled []int
	var endTime time.Duration
	for _, index := range indexes {
		scheduled, endTime = append(scheduled, index), endTime+copies[index].NeededTime
		if endTime > copies[index].TimeToDeadline {
			longest := slices.MaxFunc(scheduled, func(a, b int) int {
				return cmp.Or(cmp.Compare(copies[a].NeededTime, copies[b].NeededTime), copies[a].StartTime.Compare(copies[b].StartTime))
			})
			scheduled = slices.DeleteFunc(scheduled, func(other int) bool { return other == longest })
			lateIndexes, endTime = append(lateIndexes, longest), endTime-copies[longest].NeededTime
		}
	}
	return lateIndexes
}
