package cost

import "evac/internal/cluster/catalog/hostpool"

// PriceInstances returns the dollars per hour of instances, and what they would cost on demand. Both are zero if a price
// is missing, because a partial sum would look like a saving.
func PriceInstances(instances []hostpool.Instance, prices map[string]hostpool.Price) (dollars, onDemandDollars float64) {
	for _, instance := range instances {
		price := prices[instance.Offering.InstanceType]
		paid := price.OnDemand
		if instance.Offering.Lifecycle == hostpool.Spot {
			paid = price.Spot
		}
		if paid == 0 || price.OnDemand == 0 {
			return 0, 0
		}
		dollars, onDemandDollars = dollars+paid, onDemandDollars+price.OnDemand
	}
	return dollars, onDemandDollars
}
