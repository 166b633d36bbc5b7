package diskrecord

import (
	"cmp"
	"slices"
)

// These bound Log.Summaries.
const (
	MaxSummaryRangeCount = 16
	maxSummaryCount      = 4
)

// BlockRange is the blocks from First up to End.
type BlockRange struct {
	_          struct{} `cbor:",toarray"`
	First, End int64
}

// WriteSummary says that the entries of one writer after After and up to Through change no block outside Ranges. It outlasts those
// entries, and so proves their loss harmless once all those blocks have later values. The zero value says nothing.
type WriteSummary struct {
	After   Stamp `cbor:"1,keyasint,omitzero"`
	Through Stamp `cbor:"2,keyasint,omitzero"`
	// Ranges ascend, and neither overlap nor touch.
	Ranges []BlockRange `cbor:"3,keyasint,omitempty"`
}

// NewWriteSummary takes ranges in any order. It returns zero if they need more than MaxSummaryRangeCount elements.
func NewWriteSummary(after, through Stamp, ranges []BlockRange) WriteSummary {
	summary := WriteSummary{After: after, Through: through}
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b BlockRange) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(summary.Ranges) - 1; last >= 0 && next.First <= summary.Ranges[last].End {
			summary.Ranges[last].End = max(summary.Ranges[last].End, next.End)
		} else if summary.Ranges = append(summary.Ranges, next); len(summary.Ranges) > MaxSummaryRangeCount {
			return WriteSummary{}
		}
	}
	return summary
}

// addSummary extends the last summary if added continues it and fits, and otherwise drops the oldest ones beyond the bound.
func (l *Log) addSummary(added WriteSummary) {
	if added.Through.IsZero() {
		return
	}
	earlier := l.Summaries
	if last := len(earlier) - 1; last >= 0 && earlier[last].Through == added.After && added.After.GetWriter() == added.Through.GetWriter() {
		if joined := NewWriteSummary(earlier[last].After, added.Through, slices.Concat(earlier[last].Ranges, added.Ranges)); !joined.Through.IsZero() {
			earlier, added = earlier[:last], joined
		}
	}
	l.Summaries = append(slices.Clone(earlier[max(len(earlier)-maxSummaryCount+1, 0):]), added)
}
