package placement

import (
	"testing"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/placement/copyrank"
)

func TestAvailableBytesAreThoseThatAThirdCopyCanUse(t *testing.T) {
	for name, test := range map[string]struct {
		load     DiskLoad
		expected int64
	}{
		"reserve":        {DiskLoad{ReserveBytes: 15}, 40},
		"standby copies": {DiskLoad{Occupancy: copyrank.Occupancy{copyrank.Standby: 25}}, 65},
		"third copies":   {DiskLoad{Occupancy: copyrank.Occupancy{copyrank.Third: 60}}, 40},
		"cordon":         {DiskLoad{Host: hoststate.Report{IsCordoned: true}}, 0},
		"failed storage": {DiskLoad{HasStorageFailed: true}, 0},
	} {
		test.load.CapacityBytes, test.load.UsedBytes = 100, 60
		if actual := test.load.GetAvailableBytes(); actual != test.expected {
			t.Errorf("%s: %d bytes are available, expected %d", name, actual, test.expected)
		}
	}
}
