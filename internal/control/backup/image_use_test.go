package backup

import (
	"testing"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/image"
)

func TestImageIsUsedByItsClonesAndByActiveRollouts(t *testing.T) {
	candidate, other := image.Image{ID: 1}, image.Image{ID: 2}
	newRollout := func(phase vmrecord.RolloutPhase, source image.Image) vmrecord.Record {
		return vmrecord.Record{Rollout: &vmrecord.Rollout{Phase: phase, Source: source.GetPrefix() + "copy.manifest"}}
	}
	for name, test := range map[string]struct {
		record   vmrecord.Record
		expected bool
	}{
		"clone":                    {vmrecord.Record{ImageID: candidate.ID}, true},
		"clone of another image":   {vmrecord.Record{ImageID: other.ID}, false},
		"draining rollout":         {newRollout(vmrecord.RolloutDraining, candidate), true},
		"finished rollout":         {newRollout(vmrecord.RolloutDone, candidate), false},
		"rollout of another image": {newRollout(vmrecord.RolloutDraining, other), false},
	} {
		if actual := usesImage(&test.record, candidate); actual != test.expected {
			t.Errorf("%s: the image is used: %t, expected %t", name, actual, test.expected)
		}
	}
}
