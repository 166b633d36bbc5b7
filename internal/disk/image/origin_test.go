package image

import (
	"testing"

	"evac/internal/cluster/ownership/vmrecord"
)

func TestOriginIsTheImageThatHasLastOverwrittenTheDisk(t *testing.T) {
	source := Image{ID: 2}.GetPrefix() + "1.manifest"
	for name, test := range map[string]struct {
		record   vmrecord.Record
		expected vmrecord.ImageID
	}{
		"clone":              {vmrecord.Record{ImageID: 1}, 1},
		"rollout":            {vmrecord.Record{ImageID: 1, ImportID: 1, ImportSource: source}, 2},
		"unfinished rollout": {vmrecord.Record{ImageID: 1, ImportID: 1, ImportSource: source, ImportState: vmrecord.ImportIncomplete}, 0},
		"snapshot":           {vmrecord.Record{ImageID: 1, ImportID: 1, ImportSource: "0000000000000003/1.manifest"}, 0},
		"client's stream":    {vmrecord.Record{ImageID: 1, ImportID: 1}, 0},
	} {
		if actual := GetOriginID(test.record); actual != test.expected {
			t.Errorf("%s: the origin is %d, expected %d", name, actual, test.expected)
		}
	}
}
