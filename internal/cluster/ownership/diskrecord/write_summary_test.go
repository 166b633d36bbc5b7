package diskrecord

import (
	"reflect"
	"testing"
)

func TestWriteSummariesJoinAndStayBounded(t *testing.T) {
	makeSummary := func(after, through uint64, ranges ...BlockRange) WriteSummary {
		return NewWriteSummary(Stamp{Epoch: 1, Sequence: after}, Stamp{Epoch: 1, Sequence: through}, ranges)
	}
	var scattered []BlockRange
	for index := range int64(MaxSummaryRangeCount + 1) {
		scattered = append(scattered, BlockRange{First: 10 + 2*index, End: 11 + 2*index})
	}
	first, second := BlockRange{First: 0, End: 2}, BlockRange{First: 2, End: 3}
	separate := []WriteSummary{makeSummary(0, 1, first), makeSummary(2, 3, first), makeSummary(4, 5, first), makeSummary(6, 7, first), makeSummary(8, 9, first)}
	full := []WriteSummary{makeSummary(0, 1, first), makeSummary(1, 2, scattered[1:]...)}
	for name, test := range map[string]struct{ added, expected []WriteSummary }{
		"consecutive":     {[]WriteSummary{makeSummary(0, 1, second), makeSummary(1, 2, first)}, []WriteSummary{makeSummary(0, 2, BlockRange{End: 3})}},
		"too many ranges": {[]WriteSummary{makeSummary(0, 1, scattered...)}, nil},
		"no room to join": {full, full},
		"gaps":            {separate, separate[1:]},
	} {
		var log Log
		for _, summary := range test.added {
			log.addSummary(summary)
		}
		if !reflect.DeepEqual(log.Summaries, test.expected) {
			t.Errorf("%s: the summaries are %v, expected %v", name, log.Summaries, test.expected)
		}
	}
}
