package reconciler

import (
	"testing"

	"evac/internal/base/ids"
)

func TestSuccessorFindsMoreSpareHostsThanTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		localCount  int
		addedCounts map[ids.HostID]int
		expected    ids.HostID
	}{
		"no answer":         {0, nil, 0},
		"no spare host":     {0, map[ids.HostID]int{2: 0, 3: 0}, 0},
		"the same number":   {1, map[ids.HostID]int{2: 1, 3: 0}, 0},
		"the largest count": {0, map[ids.HostID]int{2: 1, 3: 3, 4: 2}, 3},
	} {
		if successor := selectSuccessor(test.localCount, test.addedCounts); successor != test.expected {
			t.Errorf("%s: the successor is %d, expected %d", name, successor, test.expected)
		}
	}
}
