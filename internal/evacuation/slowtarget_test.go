package evacuation

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestFindCriticalTransfer(t *testing.T) {
	const linkRate, none = 40, -1
	for name, test := range map[string]struct {
		waiting  []cappedTransfer
		expected int
	}{
		"no transfers":                  {nil, none},
		"ends with the others":          {[]cappedTransfer{{0, 10, 25}, {0, 60, 40}, {0, 100, 25}}, none},
		"outlasts the others":           {[]cappedTransfer{{0, 10, 25}, {0, 59, 40}, {0, 100, 25}}, 2},
		"longest is not largest":        {[]cappedTransfer{{0, 10, 25}, {0, 50, 10}, {0, 100, 25}}, 1},
		"lower priority":                {[]cappedTransfer{{1, 10, 40}, {0, 100, 25}}, none},
		"lower priority fills the link": {[]cappedTransfer{{1, 10, 25}, {1, 100, 25}, {0, 100, 40}}, none},
		"no target":                     {[]cappedTransfer{{0, 10, 40}, {0, 100, 0}}, none},
	} {
		index, ok := findCriticalTransfer(test.waiting, linkRate)
		if !ok {
			index = none
		}
		if index != test.expected {
			t.Errorf("%s: the index is %d, expected %d", name, index, test.expected)
		}
	}
}

func TestNoTransferIsCriticalWithoutSlowerTarget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		linkRate := rapid.Int64Range(1, 1<<34).Draw(t, "linkRate")
		waiting := make([]cappedTransfer, rapid.IntRange(0, 10).Draw(t, "count"))
		for index := range waiting {
			waiting[index].byteCount = rapid.Int64Range(0, 1<<40).Draw(t, "byteCount")
			waiting[index].targetRate = rapid.Int64Range(linkRate, 2*linkRate).Draw(t, "targetRate")
		}
		if index, ok := findCriticalTransfer(waiting, linkRate); ok {
			t.Fatalf("transfer %d of %+v is critical", index, waiting)
		}
	})
}

func TestReorderingNeedsTimeForSlowestTarget(t *testing.T) {
	waiting := []cappedTransfer{{0, 100, 0}, {0, 200, 10}, {0, 600, 25}}
	for timeToDeadline, expected := range map[time.Duration]bool{100 * time.Second: false, 101 * time.Second: true} {
		if actual := canReorder(waiting, 900, timeToDeadline); actual != expected {
			t.Errorf("canReorder is %t with %v left, expected %t", actual, timeToDeadline, expected)
		}
	}
}
