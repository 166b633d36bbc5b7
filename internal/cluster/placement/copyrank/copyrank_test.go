package copyrank

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/cluster/hoststate"
	"evac/internal/network/linksched"
)

const (
	second = time.Second
	drain  = hoststate.DrainLifetime
)

func TestCopiesDisplaceOnlyLaterRanks(t *testing.T) {
	for name, test := range map[string]struct {
		demand   Demand
		expected []Rank
	}{
		"first under a notice":       {Demand{Rank: First, TimeToDeadline: 2 * time.Minute, NeededTime: 0}, []Rank{Second, Third, Surplus, Standby}},
		"first during a drain":       {Demand{Rank: First, TimeToDeadline: drain, NeededTime: time.Hour}, []Rank{Third, Surplus, Standby}},
		"short first, far deadline":  {Demand{Rank: First, TimeToDeadline: time.Hour, NeededTime: time.Minute}, []Rank{Third, Surplus, Standby}},
		"long first, far deadline":   {Demand{Rank: First, TimeToDeadline: time.Hour, NeededTime: 20 * time.Minute}, []Rank{Second, Third, Surplus, Standby}},
		"second under a late notice": {Demand{Rank: Second, TimeToDeadline: second, NeededTime: 0}, []Rank{Third, Surplus, Standby}},
		"third":                      {Demand{Rank: Third, TimeToDeadline: second, NeededTime: 0}, []Rank{Standby}},
		"surplus":                    {Demand{Rank: Surplus, TimeToDeadline: second, NeededTime: 0}, nil},
	} {
		actual := slices.DeleteFunc([]Rank{First, Second, Third, Surplus, Standby}, func(victim Rank) bool { return !test.demand.MayDisplace(victim) })
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s displaces ranks %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLatestRanksYieldFirst(t *testing.T) {
	occupancy := Occupancy{First: 1000, Second: 100, Third: 10, Standby: 1}
	for _, test := range []struct {
		rank, expected Rank
		missingBytes   int64
	}{{First, Standby, 1}, {First, Third, 11}, {First, Second, 12}, {First, First, 112}, {Second, First, 12}, {Third, First, 2}} {
		if victim, ok := (Demand{Rank: test.rank}).FindVictimRank(occupancy, test.missingBytes); victim != test.expected || ok != (victim != First) {
			t.Errorf("%d bytes for rank %d displace down to rank %d: %t, expected rank %d", test.missingBytes, test.rank, victim, ok, test.expected)
		}
	}
}

func TestCopiesGoByRankThenDeadlineThenAge(t *testing.T) {
	older, newer := time.Unix(1000, 0), time.Unix(1001, 0)
	ordered := []Copy{
		{Rank: First, TimeToDeadline: 20 * second, StartTime: newer},
		{Rank: First, TimeToDeadline: 120 * second, StartTime: newer, IsIncrement: true, RemainingBytes: 1 << 20},
		{Rank: First, TimeToDeadline: 120 * second, StartTime: older, IsIncrement: true, RemainingBytes: 1 << 40},
		{Rank: First, TimeToDeadline: 120 * second, StartTime: older},
		{Rank: First, TimeToDeadline: 117 * second, StartTime: newer},
		{Rank: First, TimeToDeadline: 1000 * time.Hour, StartTime: older},
		{Rank: First, TimeToDeadline: 10 * second, StartTime: older, IsLate: true},
		{Rank: First, TimeToDeadline: drain, StartTime: older},
		{Rank: First, TimeToDeadline: hoststate.UnlimitedLifetime, StartTime: older},
		{Rank: Second, StartTime: newer},
		{Rank: Second, TimeToDeadline: 120 * second, NeededTime: 100 * second, StartTime: newer},
		{Rank: Second, TimeToDeadline: 120 * second, RemainingBytes: 2 << 30, StartTime: newer},
		{Rank: Second, TimeToDeadline: 120 * second, RemainingBytes: 1 << 30, StartTime: older},
		{Rank: Second, TimeToDeadline: drain, StartTime: older},
		{Rank: Third, TimeToDeadline: drain, StartTime: older},
		{Rank: Third, TimeToDeadline: second, StartTime: newer},
		{Rank: Surplus, StartTime: older},
		{Rank: Standby, StartTime: older},
	}
	for index := range len(ordered) - 1 {
		if earlier, later := SelectPriority(ordered[index]).Order, SelectPriority(ordered[index+1]).Order; earlier >= later || later > math.MaxInt32 {
			t.Errorf("copy %d has order %#x and the next has %#x, expected increasing 31-bit values", index, earlier, later)
		}
	}
}

func TestSecondCopyOutranksMemoryOnlyWhileItsDeadlineIsTight(t *testing.T) {
	const neededTime = 40 * second
	for _, test := range []struct {
		rank           Rank
		timeToDeadline time.Duration
		expected       linksched.Class
	}{
		{First, drain, linksched.ClassUrgentRepair},
		{First, second, linksched.ClassUrgentRepair},
		{Second, 0, linksched.ClassRepair},
		{Second, 39 * second, linksched.ClassRepair},
		{Second, 41 * second, linksched.ClassUrgentRepair},
		{Second, 50 * second, linksched.ClassUrgentRepair},
		{Second, 51 * second, linksched.ClassRepair},
		{Second, drain, linksched.ClassRepair},
		{Third, 41 * second, linksched.ClassRepair},
	} {
		if actual := SelectPriority(Copy{Rank: test.rank, NeededTime: neededTime, TimeToDeadline: test.timeToDeadline}).Class; actual != test.expected {
			t.Errorf("rank %d with %v left has class %v, expected %v", test.rank, test.timeToDeadline, actual, test.expected)
		}
	}
}

// meetsDeadlines reports whether the copies outside lateMask end in time, in the order of their deadlines.
func meetsDeadlines(copies []Copy, lateMask uint) bool {
	for index, checked := range copies {
		var endTime time.Duration
		for otherIndex, other := range copies {
			if lateMask&(1<<otherIndex) == 0 && other.TimeToDeadline <= checked.TimeToDeadline {
				endTime += other.NeededTime
			}
		}
		if lateMask&(1<<index) == 0 && endTime > checked.TimeToDeadline {
			return false
		}
	}
	return true
}

func TestFewestCopiesAreLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		copies := make([]Copy, rapid.IntRange(0, 8).Draw(t, "count"))
		for index := range copies {
			copies[index].TimeToDeadline = time.Duration(rapid.IntRange(0, 120).Draw(t, "deadline")) * second
			copies[index].NeededTime = time.Duration(rapid.IntRange(0, 60).Draw(t, "needed")) * second
		}
		var lateMask uint
		for _, index := range FindLateCopies(copies) {
			lateMask |= 1 << index
		}
		if !meetsDeadlines(copies, lateMask) {
			t.Fatalf("a copy outside the late set %b misses its deadline", lateMask)
		}
		for mask := range uint(1) << len(copies) {
			if bits.OnesCount(mask) < bits.OnesCount(lateMask) && meetsDeadlines(copies, mask) {
				t.Fatalf("the late set is %b, but %b suffices", lateMask, mask)
			}
		}
	})
}

func TestLimiterAdmitsByRankThenDeadline(t *testing.T) {
	repeat := func(count int, c Copy) []Copy { return slices.Repeat([]Copy{c}, count) }
	first := func(timeToDeadline time.Duration) Copy { return Copy{Rank: First, TimeToDeadline: timeToDeadline} }
	secondCopy, thirdCopy := Copy{Rank: Second}, Copy{Rank: Third}
	for name, test := range map[string]struct {
		limiter  *Limiter
		requests []Copy
		// expected has the indexes of the requests that keep a slot.
		expected []int
	}{
		"equal ranks go by age":            {NewIncomingLimiter(), repeat(3, thirdCopy), []int{0, 1}},
		"the newest of a later rank ends":  {NewIncomingLimiter(), []Copy{thirdCopy, thirdCopy, secondCopy}, []int{0, 2}},
		"a receiver has only first copies": {NewIncomingLimiter(), []Copy{secondCopy, first(drain), secondCopy}, []int{1}},
		"a sender has second copies too":   {NewOutgoingLimiter(), []Copy{thirdCopy, secondCopy, first(drain), secondCopy, thirdCopy}, []int{1, 2, 3}},
		"similar deadlines share slots":    {NewIncomingLimiter(), []Copy{first(120 * second), first(119 * second), first(117 * second)}, []int{0, 1}},
		"each deadline has its slots":      {NewIncomingLimiter(), slices.Concat(repeat(3, first(time.Minute)), repeat(3, first(drain))), []int{0, 1, 3, 4}},
		"a drain does not fill a sender":   {NewOutgoingLimiter(), append(repeat(9, first(drain)), first(time.Minute)), []int{0, 1, 2, 3, 4, 5, 6, 7, 9}},
		"the latest deadline ends at the limit": {
			NewIncomingLimiter(),
			slices.Concat(repeat(2, first(drain)), repeat(2, first(time.Hour)), repeat(2, first(time.Minute)), repeat(2, first(30*second)), []Copy{first(10 * second)}),
			[]int{0, 2, 3, 4, 5, 6, 7, 8},
		},
	} {
		contexts := make([]context.Context, len(test.requests))
		for index, request := range test.requests {
			contexts[index], _, _ = test.limiter.TryAcquire(t.Context(), request.Rank, request.TimeToDeadline)
		}
		var actual []int
		for index, ctx := range contexts {
			if ctx != nil && ctx.Err() == nil {
				actual = append(actual, index)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: requests %v have a slot, expected %v", name, actual, test.expected)
		}
	}
}

func TestReleasedSlotIsFree(t *testing.T) {
	limiter := NewIncomingLimiter()
	_, release, _ := limiter.TryAcquire(t.Context(), First, drain)
	release()
	if _, _, ok := limiter.TryAcquire(t.Context(), Third, drain); !ok {
		t.Error("a third copy is refused after the release of the only first copy")
	}
}
