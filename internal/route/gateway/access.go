package gateway

import (
	"context"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/keysync"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport"
	"evac/internal/route/apiproxy"
	"evac/internal/route/guestfilter"
)

// startAccessServices adds the workers that decide who may reach what. They end with ctx.
func startAccessServices(ctx context.Context, workers *errgroup.Group, config Config, peers *transport.Transport, members *membership.Gossip, filter *guestfilter.Filter) {
	config.Keys.Transport, config.Keys.Members = peers, members
	keys := keysync.New(config.Keys)
	workers.Go(func() error { return keys.Run(ctx) })
	workers.Go(func() error { return apiproxy.Serve(ctx, config.Address, members) })
	workers.Go(func() error {
		defer members.Subscribe(func(ids.HostID) { filter.NoteMemberChange() })()
		filter.FollowNodes(ctx)
		return nil
	})
}
