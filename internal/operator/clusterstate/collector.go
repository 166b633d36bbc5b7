// Package clusterstate collects one agent's view of the whole cluster.
//
// No part of the view needs a quorum. Hosts describe themselves, a catalog shard whose leader is missing or late is read
// from any surviving replica, and a group counts as available only if one of its replicas says so. The
// groups of VMs are not woken. A snapshot calls each host twice and transfers the catalog entries that have changed since the previous
// one. An agent that is not asked does no work.
//
// A shard without a surviving replica is a problem, and its VMs are not listed. Before a VM's group counts as leaderless, two
// agents of each zone ask the hosts that are silent towards the local one, which takes up to 1.5 s. If such an agent answers,
// and none reaches a replica host, the problem is disk_unreachable, or disk_lost once those hosts are all down. An agent that
// reaches no other reports vm_unavailable. Agents that are partitioned together cannot distinguish that from the loss of all
// other hosts.
package clusterstate

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/transport"
)

// Config holds the collector's dependencies.
type Config struct {
	Transport    *transport.Transport
	Members      membership.Directory
	Liveness     *liveness.Monitor
	Groups       *multiraft.Node
	Catalog      *catalog.Client
	GetGroupSize func() (size int, isKnown bool)
	// HasObjectStore and IsDiskRiskAccepted return the fields of Snapshot. They must not block.
	HasObjectStore, IsDiskRiskAccepted func() bool
}

// Collector is safe for concurrent use.
type Collector struct {
	Config
	hosts       hostCache
	elections   electionTracker
	unsubscribe func()
}

// Start returns a collector that also answers the collectors of other agents.
func Start(config Config) *Collector {
	c := &Collector{Config: config, hosts: hostCache{turn: make(chan struct{}, 1)}}
	c.unsubscribe = c.elections.followGroups(c.Groups)
	leadersMethod.Handle(c.Transport, c.describeLeaders)
	witnessMethod.Handle(c.Transport, c.handleWitnessQueries)
	return c
}

// Close ends the subscriptions.
func (c *Collector) Close() { c.unsubscribe() }

// CollectSnapshot fails only if ctx ends, because silent hosts and groups are part of the result.
func (c *Collector) CollectSnapshot(ctx context.Context) (*Snapshot, error) {
	s := &Snapshot{Members: c.Members, Observer: membership.GetName(c.Members, c.Transport.GetHost()), Time: time.Now()}
	s.GroupSize, _ = c.GetGroupSize()
	s.Tokens = c.Transport.GetAuthority().ListTokens()
	s.HasObjectStore, s.IsDiskRiskAccepted = c.HasObjectStore(), c.IsDiskRiskAccepted()
	s.MissingVMs = c.Catalog.GetCachedMissingVMs().ListUndismissed()
	listedHosts := make(chan []Host, 1)
	poolCtx, cancelPoolRead := context.WithCancel(ctx)
	defer cancelPoolRead()
	var reads sync.WaitGroup
	reads.Go(func() {
		listing := c.StartLeaderListing(ctx)
		shardSurvey := c.startShardSurvey(ctx)
		if s.Shards = c.readShards(ctx, shardSurvey); s.Shards[catalog.HostPoolShard].Err != nil {
			cancelPoolRead()
		}
		s.CatalogReadTime = time.Now()
		var shardEntries [][]catalog.Entry
		for _, shard := range s.Shards {
			shardEntries = append(shardEntries, shard.Entries)
		}
		entries := slices.Concat(shardEntries...)
		if !slices.ContainsFunc(s.Shards[:], func(shard Shard) bool { return shard.Err != nil }) {
			c.Catalog.RefreshMissingPools(ctx, entries...)
		}
		s.AddressPools = c.Catalog.GetAddressPools()
		// The listing covers every agent, because the voters in the entries of an unavailable shard may all have been replaced.
		outages, vmSurvey := c.findOutages(ctx, listing, entries, func([]membership.Member) []Host { return <-listedHosts })
		<-shardSurvey.done
		s.Outages, s.HasSilentAgent = outages, shardSurvey.result.hasSilentAgent() || vmSurvey.hasSilentAgent()
	})
	reads.Go(func() { s.HostPools = c.readHostPools(poolCtx) })
	hosts, err := c.ListHosts(ctx)
	listedHosts <- hosts
	if reads.Wait(); err != nil {
		return nil, err
	}
	s.SetHosts(hosts)
	return s, ctx.Err()
}
