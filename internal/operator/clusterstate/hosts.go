package clusterstate

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/control/health"
	"evac/internal/control/hostcontrol"
	"evac/internal/network/transport"
	"evac/internal/route/gateway"
)

const (
	// hostTimeout is how long a listing waits for one host.
	hostTimeout = 700 * time.Millisecond
	// cacheTimePerHost scales the lifetime of the cached hosts with the cost of fetching them:
	// 45 ms for 9 hosts, 2 s for 400.
	cacheTimePerHost = 5 * time.Millisecond
	maxCacheTime     = 3 * time.Second
)

// Host is a node's gossip entry and, if it is reachable, its own report.
type Host struct {
	Member      membership.Member
	IsReachable bool
	// Status is set for an agent, and Gateway for a gateway.
	Status     hostcontrol.Status
	Gateway    gateway.Stats
	Admissions []transport.Admission
	// DownTime is when the catalog recorded the end of a host that was not released, or zero.
	DownTime time.Time
}

// IsStaying reports whether h is an agent that answers and is not leaving.
func (h *Host) IsStaying() bool {
	return h.IsReachable && h.Member.Role == membership.RoleAgent && !h.Status.Revoked && !h.Status.Draining && h.Status.Load.Host.Departure == hoststate.Staying
}

// ListConditions uses gossip for a host that does not answer.
func (h *Host) ListConditions() []health.Condition {
	if h.IsReachable {
		return h.Status.Conditions
	}
	return health.ListGossipedConditions(h.Member)
}

type hostCache struct {
	// turn is held while the other fields are used. It is a channel, because a fetch holds it too.
	turn   chan struct{}
	hosts  []Host
	expiry time.Time
}

// GetCacheTime returns how long a result may be reused that took a call to each of hostCount hosts.
func GetCacheTime(hostCount int) time.Duration {
	return min(cacheTimePerHost*time.Duration(hostCount), maxCacheTime)
}

// ListHosts returns the hosts that gossip or the catalog lists, ordered by name. The caller must not modify them.
func (c *Collector) ListHosts(ctx context.Context) ([]Host, error) {
	select {
	case c.hosts.turn <- struct{}{}:
		defer func() { <-c.hosts.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if time.Now().After(c.hosts.expiry) {
		c.hosts.hosts = c.fetchAllHosts(context.WithoutCancel(ctx))
		c.hosts.expiry = time.Now().Add(GetCacheTime(len(c.Members.ListMembers())))
	}
	return c.hosts.hosts, nil
}

func (c *Collector) fetchAllHosts(ctx context.Context) []Host {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	recorded := make(chan []catalog.HostEntry, 1)
	var answering []Host
	go func() {
		entries := c.Catalog.ViewHosts(ctx)
		answering = c.fetchHostsMissingFromGossip(ctx, entries)
		recorded <- entries
	}()
	hosts := c.FetchHosts(ctx, c.Members.ListMembers(), hostcontrol.StatusRequest{})
	type nodeKey struct {
		name string
		role membership.Role
	}
	isListed := map[nodeKey]bool{}
	for _, host := range hosts {
		isListed[nodeKey{host.Member.Name, host.Member.Role}] = true
	}
	entries := <-recorded
	for _, host := range answering {
		if key := (nodeKey{host.Member.Name, host.Member.Role}); !isListed[key] {
			isListed[key], hosts = true, append(hosts, host)
		}
	}
	for _, entry := range entries {
		gossiped, _ := c.Members.GetMember(entry.ID)
		key := nodeKey{entry.Name, entry.Role}
		if isListed[key] || entry.IsReleased || gossiped.Alive {
			continue
		}
		isListed[key] = true
		member := membership.Member{ID: entry.ID, Name: entry.Name, Zone: entry.Zone, Role: entry.Role, OnDemand: entry.OnDemand, Address: entry.Address}
		hoststate.Report{Departure: hoststate.FromGossip(gossiped).Departure}.ApplyTo(&member)
		hosts = append(hosts, Host{DownTime: entry.DownTime, Member: member})
	}
	sortHosts(hosts)
	return hosts
}

// fetchHostsMissingFromGossip returns the hosts that are in service and answer, although gossip, which uses no relays, reports them dead.
func (c *Collector) fetchHostsMissingFromGossip(ctx context.Context, entries []catalog.HostEntry) []Host {
	var missing []membership.Member
	for _, entry := range entries {
		if member, isKnown := c.Members.GetMember(entry.ID); isKnown && !member.Alive && !entry.IsReleased && entry.DownTime.IsZero() {
			missing = append(missing, member)
		}
	}
	return slices.DeleteFunc(c.FetchHosts(ctx, missing, hostcontrol.StatusRequest{}), func(host Host) bool { return !host.IsReachable })
}

// FetchHosts calls each of members, and returns them ordered by name.
func (c *Collector) FetchHosts(ctx context.Context, members []membership.Member, request hostcontrol.StatusRequest) []Host {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	hosts := make([]Host, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() { hosts[index], _ = c.FetchHost(ctx, member, request) }) // IsReachable reports the error.
	}
	calls.Wait()
	sortHosts(hosts)
	return hosts
}

// FetchHost calls member.
func (c *Collector) FetchHost(ctx context.Context, member membership.Member, request hostcontrol.StatusRequest) (host Host, err error) {
	if member.Role == membership.RoleAgent {
		host.Status, err = hostcontrol.StatusMethod.Call(ctx, c.Transport, member.ID, request)
		host.Admissions = host.Status.Admissions
	} else if host.Gateway, err = gateway.StatsMethod.Call(ctx, c.Transport, member.ID, struct{}{}); err == nil {
		host.Admissions, err = transport.AdmissionsMethod.Call(ctx, c.Transport, member.ID, struct{}{})
	}
	host.Member, host.IsReachable = member, err == nil
	return host, err
}

func sortHosts(hosts []Host) {
	slices.SortFunc(hosts, func(a, b Host) int { return cmp.Compare(a.Member.Name, b.Member.Name) })
}
