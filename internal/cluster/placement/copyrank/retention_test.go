package copyrank

import (
	"testing"
	"time"

	"evac/internal/cluster/hoststate"
)

func TestRequiredCopyCounts(t *testing.T) {
	const staying, draining = hoststate.UnlimitedLifetime, hoststate.DrainLifetime
	for name, test := range map[string]struct {
		removal       Removal
		expectedCount int
	}{
		"staying host":                {Removal{Lifetime: staying}, 3},
		"failed host":                 {Removal{}, 2},
		"partial copy":                {Removal{Lifetime: staying, IsPartial: true}, 2},
		"drain":                       {Removal{Departure: hoststate.Draining, Lifetime: draining, StayingHostCount: 3}, 3},
		"advisory drain":              {Removal{Departure: hoststate.AdvisoryDrain, Lifetime: draining, StayingHostCount: 3}, 3},
		"drain of one of three":       {Removal{Departure: hoststate.Draining, Lifetime: draining, StayingHostCount: 2}, 2},
		"drain of a failed host":      {Removal{Departure: hoststate.Draining, StayingHostCount: 3}, 2},
		"exiting agent":               {Removal{Departure: hoststate.Exiting, Lifetime: time.Hour, StayingHostCount: 3}, 2},
		"notice":                      {Removal{Departure: hoststate.Terminating, Lifetime: 6 * time.Second, Notice: time.Minute}, 3},
		"end of a notice":             {Removal{Departure: hoststate.Terminating, Lifetime: 5 * time.Second, Notice: time.Minute}, 2},
		"end of an unknown notice":    {Removal{Departure: hoststate.Terminating, Lifetime: 5 * time.Second}, 2},
		"short notice":                {Removal{Departure: hoststate.Terminating, Lifetime: 2 * time.Second, Notice: 4 * time.Second}, 3},
		"end of a short notice":       {Removal{Departure: hoststate.Terminating, Lifetime: time.Second, Notice: 4 * time.Second}, 2},
		"space for a third copy":      {Removal{Lifetime: staying, Demand: &Demand{Rank: Third}}, 3},
		"space for a second copy":     {Removal{Lifetime: staying, Demand: &Demand{Rank: Second}}, 2},
		"space for an early first":    {Removal{Lifetime: staying, Demand: &Demand{TimeToDeadline: time.Hour}}, 2},
		"space for an imminent first": {Removal{Lifetime: staying, Demand: &Demand{TimeToDeadline: time.Minute}}, 1},
	} {
		if count := test.removal.CountRequiredCopies(); count != test.expectedCount {
			t.Errorf("%s: %d other copies are required, expected %d", name, count, test.expectedCount)
		}
	}
}
