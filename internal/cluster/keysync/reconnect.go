package keysync

import (
	"context"
	"math/rand/v2"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
)

// reconnectSampleSize bounds the nodes before, and also those after, the local one that one attempt asks.
const reconnectSampleSize = 4

// reconnectPeriodically joins the sets of nodes that use different hubs. Following the hubs from any node ends at one that has lost
// all nodes before it in the shared order. Only that one asks those again, and some others, which may reach them.
func (s *Service) reconnectPeriodically(ctx context.Context) {
	for workqueue.Sleep(ctx, workqueue.AlignDelay(syncInterval)) == nil {
		order := s.listSharedOrder()
		localIndex := slices.IndexFunc(order, func(member *membership.Member) bool { return member.ID == s.local.Host })
		if localIndex <= 0 || slices.ContainsFunc(order[:localIndex], func(member *membership.Member) bool { return !s.hasFailed(member.ID) }) {
			continue
		}
		_ = workqueue.RunForEach(slices.Concat(sampleHosts(order[:localIndex]), sampleHosts(order[localIndex+1:])), func(host ids.HostID) error {
			return s.exchangeWith(ctx, host) // It records a failure for the next attempt.
		})
	}
}

func sampleHosts(members []*membership.Member) (hosts []ids.HostID) {
	for _, index := range rand.Perm(len(members))[:min(len(members), reconnectSampleSize)] {
		hosts = append(hosts, members[index].ID)
	}
	return hosts
}
