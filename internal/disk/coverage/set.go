package coverage

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"evac/internal/format/wire"
)

// EndOfDisk is greater than the index of every block. A region that ends there includes the blocks that a disk gains by growth.
const EndOfDisk = math.MaxInt64

// ErrInvalid reports a decoded value that is not in its canonical form.
var ErrInvalid = wire.NewError("coverage.invalid", "invalid set of writes")

// Region has the same Stamps for each block from First up to End.
type Region struct {
	_          struct{} `cbor:",toarray"`
	First, End int64
	Stamps     Intervals
}

// Set is a set of pairs of a block and a stamp. Its regions ascend and are not empty, and adjacent ones
// have different stamps, so equal sets have equal representations. The empty set is nil.
type Set []Region

// NewSet returns the pairs of the blocks from first up to end with the stamps of interval.
func NewSet(first, end int64, interval Interval) Set {
	if first >= end || interval.IsEmpty() {
		return nil
	}
	return Set{{First: first, End: end, Stamps: Intervals{interval}}}
}

// NewDiskSet returns the pairs of every block with the stamps of interval.
func NewDiskSet(interval Interval) Set { return NewSet(0, EndOfDisk, interval) }

// Union returns the pairs that are in s or in other.
func (s Set) Union(other Set) Set {
	return combineSets(s, other, func(isInLeft, isInRight bool) bool { return isInLeft || isInRight })
}

// Intersect returns the pairs that are in s and in other.
func (s Set) Intersect(other Set) Set {
	return combineSets(s, other, func(isInLeft, isInRight bool) bool { return isInLeft && isInRight })
}

// Subtract returns the pairs that are in s and not in other.
func (s Set) Subtract(other Set) Set {
	return combineSets(s, other, func(isInLeft, isInRight bool) bool { return isInLeft && !isInRight })
}

// SelectBlocks returns the pairs whose block is from first up to end.
func (s Set) SelectBlocks(first, end int64) (result Set) {
	for _, region := range s[s.findRegion(first):] {
		if region.First >= end {
			break
		}
		result = result.AppendRegion(max(region.First, first), min(region.End, end), region.Stamps)
	}
	return result
}

// GetStamps returns the stamps that s has for block.
func (s Set) GetStamps(block int64) Intervals {
	if index := s.findRegion(block); index < len(s) && s[index].First <= block {
		return s[index].Stamps
	}
	return nil
}

// FindBlock returns the first block from first on that has a pair, or EndOfDisk.
func (s Set) FindBlock(first int64) int64 {
	if index := s.findRegion(first); index < len(s) {
		return max(s[index].First, first)
	}
	return EndOfDisk
}

// GetBounds returns the smallest interval that has every stamp of s.
func (s Set) GetBounds() (bounds Interval) {
	for index, region := range s {
		if after := region.Stamps[0].After; index == 0 || after.IsBefore(bounds.After) {
			bounds.After = after
		}
		if through := region.Stamps[len(region.Stamps)-1].Through; bounds.Through.IsBefore(through) {
			bounds.Through = through
		}
	}
	return bounds
}

// findRegion returns the index of the first region that ends after block.
func (s Set) findRegion(block int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > block })
}

// AppendRegion builds a set in ascending order of blocks. Like the built-in append, it may modify s.
func (s Set) AppendRegion(first, end int64, stamps Intervals) Set {
	switch last := len(s) - 1; {
	case first >= end || len(stamps) == 0:
	case last >= 0 && s[last].End == first && slices.Equal(s[last].Stamps, stamps):
		s[last].End = end
	default:
		s = append(s, Region{First: first, End: end, Stamps: stamps})
	}
	return s
}

// CountBlocks returns the number of blocks before end that have a pair.
func (s Set) CountBlocks(end int64) (blockCount int64) {
	for _, region := range s {
		blockCount += max(min(region.End, end)-region.First, 0)
	}
	return blockCount
}

// Validate returns ErrInvalid unless s is in its canonical form. The other methods require that form.
func (s Set) Validate() error {
	var previous Region
	for index, region := range s {
		isRepeated := region.First == previous.End && slices.Equal(region.Stamps, previous.Stamps)
		isOrdered := previous.End <= region.First && region.First < region.End
		hasValidStamps := len(region.Stamps) > 0 && region.Stamps.isCanonical()
		if isRepeated || !isOrdered || !hasValidStamps {
			return fmt.Errorf("region %d has the blocks %d up to %d with %d intervals, after a region that ends at block %d: %w",
				index, region.First, region.End, len(region.Stamps), previous.End, ErrInvalid)
		}
		previous = region
	}
	return nil
}

func combineSets(left, right Set, isInResult operator) (result Set) {
	for first := int64(0); len(left)+len(right) > 0; {
		leftStamps, leftEnd := left.getLeadingRun(first)
		rightStamps, rightEnd := right.getLeadingRun(first)
		end := min(leftEnd, rightEnd)
		switch {
		case leftStamps != nil && rightStamps != nil:
			result = result.AppendRegion(first, end, combineIntervals(leftStamps, rightStamps, isInResult))
		case leftStamps != nil && isInResult(true, false):
			result = result.AppendRegion(first, end, leftStamps)
		case rightStamps != nil && isInResult(false, true):
			result = result.AppendRegion(first, end, rightStamps)
		}
		first, left, right = end, left.dropRegionEndingAt(end), right.dropRegionEndingAt(end)
	}
	return result
}

// getLeadingRun returns the stamps of block, which is before the end of the first region, and the block at which they change.
func (s Set) getLeadingRun(block int64) (stamps Intervals, end int64) {
	switch {
	case len(s) == 0:
		return nil, EndOfDisk
	case block < s[0].First:
		return nil, s[0].First
	}
	return s[0].Stamps, s[0].End
}

func (s Set) dropRegionEndingAt(end int64) Set {
	if len(s) > 0 && s[0].End == end {
		return s[1:]
	}
	return s
}
