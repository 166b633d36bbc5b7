package copyrank

import (
	"time"

	"evac/internal/cluster/hoststate"
	"evac/internal/network/linksched"
)

// attemptCount is how often a copy could be made at its required rate, so that one whose receiver ends can start over.
const attemptCount = 2

// ComputeLinkDemand returns what the guests must leave of a receiver's link, which carries linkRate wire bytes per second. First and second
// copies get the rate that meets their deadlines. Every copy gets linksched.MinBulkFraction of the link without a demand.
func ComputeLinkDemand(copies []Copy, linkRate int64) linksched.Demand {
	var requiredRate, minRate float64
	for _, c := range copies {
		if !c.Rank.IsUrgent() || c.TimeToDeadline >= hoststate.DrainLifetime {
			continue
		}
		availableTime := max(c.TimeToDeadline-DeadlineMargin, time.Millisecond)
		wireBytes := float64(linksched.EstimateWireBytes(int(c.RemainingBytes)))
		requiredRate += attemptCount * wireBytes / availableTime.Seconds()
		// A second copy that cannot end in time gains nothing from the rest of the link.
		if c.TimeToDeadline > 0 && (c.Rank == First || wireBytes <= float64(linkRate)*c.TimeToDeadline.Seconds()) {
			minRate += wireBytes / availableTime.Seconds()
		}
	}
	return linksched.Demand{
		Rate: int64(min(requiredRate, float64(linkRate))), MinRate: int64(min(minRate, float64(linkRate))), IsCritical: linkRate > 0 && requiredRate >= float64(linkRate),
	}
}

// DivideLinkDemand returns the part of a receiver's demand that each of sourceCount senders must be able to supply, although one of them fails.
// MinRate counts on all of them.
func DivideLinkDemand(demand linksched.Demand, sourceCount int) linksched.Demand {
	demand.Rate /= int64(max(sourceCount-1, 1))
	demand.MinRate /= int64(max(sourceCount, 1))
	return demand
}
