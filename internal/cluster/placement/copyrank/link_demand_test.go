package copyrank

import (
	"math"
	"testing"
	"time"

	"evac/internal/cluster/hoststate"
	"evac/internal/network/linksched"
)

func TestUrgentCopiesDemandTheRateOfTheirDeadlines(t *testing.T) {
	const linkRate = 10 << 20
	buildCopy := func(rank Rank, linkSeconds int64, timeToDeadline time.Duration) Copy {
		return Copy{Rank: rank, RemainingBytes: linkSeconds * linkRate, TimeToDeadline: timeToDeadline}
	}
	const notice = 100*time.Second + DeadlineMargin
	for name, test := range map[string]struct {
		copies           []Copy
		expectedFraction float64
		isCritical       bool
	}{
		"no copy":             {nil, 0, false},
		"third copy":          {[]Copy{buildCopy(Third, 90, notice)}, 0, false},
		"small first copy":    {[]Copy{buildCopy(First, 1, notice)}, 0.02, false},
		"first copy":          {[]Copy{buildCopy(First, 20, notice)}, 0.42, false},
		"queue":               {[]Copy{buildCopy(First, 20, notice), buildCopy(Second, 20, notice)}, 0.84, false},
		"no time to restart":  {[]Copy{buildCopy(Second, 60, notice)}, 1, true},
		"deadline has passed": {[]Copy{buildCopy(First, 1, 0)}, 1, true},
		"drain":               {[]Copy{buildCopy(First, 900, hoststate.DrainLifetime)}, 0, false},
		"no deadline":         {[]Copy{buildCopy(Second, 900, hoststate.UnlimitedLifetime)}, 0, false},
	} {
		demand := ComputeLinkDemand(test.copies, linkRate)
		if fraction := float64(demand.Rate) / linkRate; math.Abs(fraction-test.expectedFraction) > 0.01 || demand.IsCritical != test.isCritical {
			t.Errorf("%s: the demand is %+v or %.2f of the link, expected %.2f and IsCritical %t", name, demand, fraction, test.expectedFraction, test.isCritical)
		}
	}
	for sourceCount, expectedRate := range []int64{100, 100, 100, 50} {
		if demand := DivideLinkDemand(linksched.Demand{Rate: 100}, sourceCount); demand.Rate != expectedRate {
			t.Errorf("each of %d sources gets a rate of %d, expected %d", sourceCount, demand.Rate, expectedRate)
		}
	}
}

func TestSecondCopyOutranksMemoryWhileItsQueueIsTight(t *testing.T) {
	for queueTime, expected := range map[time.Duration]linksched.Class{
		20 * time.Second: linksched.ClassRepair, 90 * time.Second: linksched.ClassUrgentRepair, 200 * time.Second: linksched.ClassRepair,
	} {
		queued := Copy{Rank: Second, TimeToDeadline: 100 * time.Second, NeededTime: 10 * time.Second, QueueTime: queueTime}
		if class := SelectPriority(queued).Class; class != expected {
			t.Errorf("the class with a QueueTime of %v is %v, expected %v", queueTime, class, expected)
		}
	}
}
