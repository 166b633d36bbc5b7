package multiraft

import (
	"context"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
)

// The bursts cover the requests of a host that has 75 VMs' groups when a zone fails. The rates bound what
// remains if the answers stay late. See journal/consensus/retry-budgets.md.
const (
	hedgesPerSecond, hedgeBurstCount                   = 100, 500
	relaySearchesPerSecond, relaySearchBurstCount      = 25, 250
	optionalLookupsPerSecond, optionalLookupBurstCount = 4, 40
	// maxLookupCount limits the concurrent calls of Config.Locate, each of which can ask every catalog shard.
	maxLookupCount = 32
)

// requestBudgets limits what all requests of a node add to their first attempts. Each kind has a budget of its
// own, so that one kind cannot starve another.
type requestBudgets struct {
	hedges, relaySearches, optionalLookups retry.Budget
	lookupSlots                            *semaphore.Weighted
}

func newRequestBudgets() requestBudgets {
	return requestBudgets{
		hedges:          retry.NewBudget(hedgesPerSecond, hedgeBurstCount),
		relaySearches:   retry.NewBudget(relaySearchesPerSecond, relaySearchBurstCount),
		optionalLookups: retry.NewBudget(optionalLookupsPerSecond, optionalLookupBurstCount),
		lookupSlots:     semaphore.NewWeighted(maxLookupCount),
	}
}

// trySpendOptional admits no further call while the answers of most hosts are late, because its answer would be late too.
// An overloaded host admits fewer.
func (n *Node) trySpendOptional(budget retry.Budget) bool {
	return !n.config.Transport.GetCongestion().IsDelayed() && budget.TrySpendMany(n.workLimit.GetOverloadFactor())
}

// locateGroup waits for a slot, and calls Config.Locate. It returns nil if ctx ends first.
func (n *Node) locateGroup(ctx context.Context, group ids.GroupID) []ids.HostID {
	if n.budgets.lookupSlots.Acquire(ctx, 1) != nil {
		return nil
	}
	defer n.budgets.lookupSlots.Release(1)
	ctx, cancel := context.WithTimeout(ctx, n.scaleTimeout(attemptTimeout))
	defer cancel()
	return n.config.Locate(ctx, group)
}
