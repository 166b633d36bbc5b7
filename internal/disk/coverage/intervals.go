package coverage

import (
	"fmt"
	"math"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// MaxStamp is later than the stamp of every write.
var MaxStamp = diskrecord.Stamp{Epoch: math.MaxUint64, Sequence: math.MaxUint64}

// Interval is the stamps that are greater than After and at most Through.
type Interval struct {
	_              struct{} `cbor:",toarray"`
	After, Through diskrecord.Stamp
}

// IsEmpty reports whether the interval has no stamp.
func (i Interval) IsEmpty() bool { return !i.After.IsBefore(i.Through) }

// HasStamp reports whether stamp is in the interval.
func (i Interval) HasStamp(stamp diskrecord.Stamp) bool {
	return i.After.IsBefore(stamp) && !i.Through.IsBefore(stamp)
}

// HasOverlap reports whether a stamp is in both intervals.
func (i Interval) HasOverlap(other Interval) bool {
	return !i.IsEmpty() && !other.IsEmpty() && i.After.IsBefore(other.Through) && other.After.IsBefore(i.Through)
}

func (i Interval) String() string { return fmt.Sprintf("(%s, %s]", i.After, i.Through) }

// Intervals is a set of stamps. Its elements ascend, and are neither empty nor adjacent.
type Intervals []Interval

// HasStamp reports whether stamp is in the set.
func (s Intervals) HasStamp(stamp diskrecord.Stamp) bool {
	return slices.ContainsFunc(s, func(element Interval) bool { return element.HasStamp(stamp) })
}

// HasOverlap reports whether a stamp of interval is in the set.
func (s Intervals) HasOverlap(interval Interval) bool {
	return slices.ContainsFunc(s, interval.HasOverlap)
}

// operator decides whether the result of a set operation has an element. It is false if neither operand has it.
type operator func(isInLeft, isInRight bool) bool

func combineIntervals(left, right Intervals, isInResult operator) (result Intervals) {
	var boundaries []diskrecord.Stamp
	for _, interval := range slices.Concat(left, right) {
		boundaries = append(boundaries, interval.After, interval.Through)
	}
	slices.SortFunc(boundaries, diskrecord.Stamp.Compare)
	boundaries = slices.Compact(boundaries)
	for index := 1; index < len(boundaries); index++ {
		after, through := boundaries[index-1], boundaries[index]
		switch last := len(result) - 1; {
		case !isInResult(left.HasStamp(through), right.HasStamp(through)):
		case last >= 0 && result[last].Through == after:
			result[last].Through = through
		default:
			result = append(result, Interval{After: after, Through: through})
		}
	}
	return result
}

func (s Intervals) isCanonical() bool {
	for index, interval := range s {
		if interval.IsEmpty() || index > 0 && !s[index-1].Through.IsBefore(interval.After) {
			return false
		}
	}
	return true
}
