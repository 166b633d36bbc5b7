package membership

import (
	"context"

	"evac/internal/base/ids"
)

// CallSeeds runs call concurrently for each seed that answers, and waits for them. It works before Join, with a
// transport that resolves hosts through g.
func (g *Gossip) CallSeeds(ctx context.Context, call func(ids.HostID)) {
	g.callTargets(ctx, g.listClaimTargets(), func(_ int, host ids.HostID) { call(host) })
}
