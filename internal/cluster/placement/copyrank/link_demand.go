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
	var requiredRate float64
	for _, c := range copies {
		if !c.Rank.IsUrgent() || c.TimeToDeadline >= hoststate.DrainLifetime {
			continue
		}
		availableTime := max(c.TimeToDeadline-DeadlineMargin, time.Millisecond)
		requiredRate += attemptCount * float64(linksched.EstimateWireBytes(int(c.RemainingBytes))) / availableTime.Seconds()
	}
	return linksched.Demand{Rate: int64(min(requiredRate, float64(linkRate))), IsCritical: linkRate > 0 && requiredRate >= float64(linkRate)}
}

// DivideLinkDemand returns the part of a receiver's demand that each of sourceCount senders must be able to supply, although one of them fails.
func DivideLinkDemand(demand linksched.Demand, sourceCount int) linksched.Demand {
	demand.Rate /= int64(max(sourceCount-1, 1))
	return demand
}
