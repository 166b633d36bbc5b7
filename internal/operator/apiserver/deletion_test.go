package apiserver

import (
	"testing"

	"evac/internal/cluster/catalog"
)

func TestClassifyDisk(t *testing.T) {
	for name, test := range map[string]struct {
		isRecordedAsLost, hasAnswer, hasAliveHost bool
		expected                                  diskCondition
	}{
		"a host answers":            {false, true, true, diskWorking},
		"gossip lags":               {false, true, false, diskWorking},
		"hosts have just failed":    {false, false, true, diskSilent},
		"hosts are down":            {false, false, false, diskLost},
		"hosts have lost the files": {true, true, true, diskLost},
	} {
		if actual := classifyDisk(&catalog.Summary{DiskLost: test.isRecordedAsLost}, test.hasAnswer, test.hasAliveHost); actual != test.expected {
			t.Errorf("%s: the condition is %d, expected %d", name, actual, test.expected)
		}
	}
}
