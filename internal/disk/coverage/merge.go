package coverage

import "evac/internal/cluster/ownership/diskrecord"

// BlockVersion is what a copy knows about one block.
type BlockVersion struct {
	// Stamp is that of the value. If IsLost is set, it is an upper bound on the covered writes to the block.
	Stamp  diskrecord.Stamp
	IsLost bool
}

// GetUsableStamps returns the part of covered, the stamps that a copy covers for a block, that it can pass on to another copy.
func (v BlockVersion) GetUsableStamps(covered Intervals) Intervals {
	if !v.IsLost {
		return covered
	}
	return combineIntervals(covered, Intervals{{Through: v.Stamp}}, func(isCovered, isLost bool) bool { return isCovered && !isLost })
}

// IsReplacedBy is the merge rule. It reports whether a copy takes the offered version of a block in place of v.
// covered is the stamps that the source covers for that block.
func (v BlockVersion) IsReplacedBy(offered BlockVersion, covered Intervals) bool {
	switch {
	case offered.IsLost:
		return false
	case v.Stamp.IsBefore(offered.Stamp):
		return true
	case !v.IsLost:
		return false
	}
	// The offered value must be proven up to the bound.
	required := Interval{After: offered.Stamp, Through: v.Stamp}
	for _, interval := range covered {
		if !required.After.IsBefore(interval.After) && interval.HasStamp(required.Through) {
			return true
		}
	}
	return required.IsEmpty()
}
