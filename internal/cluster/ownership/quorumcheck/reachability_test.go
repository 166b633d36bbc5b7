package quorumcheck

import (
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestPredicatesOfReachability(t *testing.T) {
	const target, voterCount, minSilence = 9, 5, 4 * time.Second
	silent, late, heard := observation{WitnessedSilence: minSilence}, observation{WitnessedSilence: minSilence - 1}, observation{HasContact: true}
	for name, test := range map[string]struct {
		observations            []observation
		isConfirmed, isDisputed bool
	}{
		"no answer":                {nil, false, true},
		"a minority answers":       {[]observation{silent, silent}, false, true},
		"a majority has lost it":   {[]observation{silent, silent, silent}, true, false},
		"one silence is too short": {[]observation{silent, silent, late}, false, false},
		"a minority has contact":   {[]observation{silent, silent, silent, heard}, true, true},
		"a majority has contact":   {[]observation{silent, heard, heard, heard}, false, true},
	} {
		answers := reachability{}
		for index, observed := range test.observations {
			answers[ids.HostID(index+1)] = map[ids.HostID]observation{target: observed}
		}
		isConfirmed, isDisputed := answers.confirmsSilence(target, minSilence, voterCount), answers.disputesFailure(target, voterCount)
		if isConfirmed != test.isConfirmed || isDisputed != test.isDisputed {
			t.Errorf("%s: confirmed %t and disputed %t, expected %t and %t", name, isConfirmed, isDisputed, test.isConfirmed, test.isDisputed)
		}
	}
}
