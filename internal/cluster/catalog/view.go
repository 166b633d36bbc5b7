package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// viewHedgeDelay is the time without a response after which ViewShard asks the next replica as well.
const viewHedgeDelay = 100 * time.Millisecond

// These limit the hedges of all views of a client, each of which can make a replica decode its whole shard.
const viewHedgesPerSecond, viewHedgeBurstCount = 50, 16 * ShardCount

// viewHedgeBudget is ready for use as a zero value.
type viewHedgeBudget struct {
	once   sync.Once
	budget retry.Budget
}

func (b *viewHedgeBudget) trySpend() bool {
	b.once.Do(func() { b.budget = retry.NewBudget(viewHedgesPerSecond, viewHedgeBurstCount) })
	return b.budget.TrySpend()
}

var viewMethod = transport.Method[ViewRequest, ShardView]{Name: "catalog.view", Class: linksched.ClassControl}

// ViewRequest selects the content of a ShardView.
type ViewRequest struct {
	Shard       Shard `cbor:"1,keyasint,omitempty"`
	WithEntries bool  `cbor:"2,keyasint,omitempty"`
	// IsOnlyGrouped leaves out the entries without an anti-affinity group.
	IsOnlyGrouped bool `cbor:"3,keyasint,omitempty"`
	// Known, if set, selects ShardView.EncodedEntries.
	Known *knownEntries `cbor:"4,keyasint,omitempty"`
}

// ShardView is the possibly outdated state of one voter of a shard.
type ShardView struct {
	Voters []ids.HostID `cbor:"1,keyasint,omitempty"`
	Hosts  []HostEntry  `cbor:"2,keyasint,omitempty"`
	// Entries holds the active entries.
	Entries []Entry `cbor:"3,keyasint,omitempty"`
	// EncodedEntries holds the entries in any state, abbreviated as in a listing.
	EncodedEntries [][]byte `cbor:"4,keyasint,omitempty"`
}

// ServeViews answers ViewShard and ReadListing from the local shard replicas.
func (c *Client) ServeViews() {
	c.serveListings()
	viewMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, request ViewRequest) (view ShardView, err error) {
		c.Groups.ViewLocal(request.Shard.GetGroup(), func(info multiraft.GroupInfo, state *multiraft.State) {
			view = ShardView{Voters: info.Voters, Hosts: shardState{State: state}.listHosts(time.Now())}
			if request.Known != nil {
				view.EncodedEntries = request.Known.abbreviateEntries(state, "")
			}
			if request.WithEntries {
				view.Entries, err = decodeValues[Entry](state, entryPrefix)
				view.Entries = slices.DeleteFunc(view.Entries, func(entry Entry) bool {
					return entry.State != EntryActive || request.IsOnlyGrouped && entry.Record.Spec.AntiAffinityGroup == ""
				})
			}
		})
		if !slices.Contains(view.Voters, c.Transport.GetHost()) {
			return ShardView{}, fmt.Errorf("this host is no voter of catalog shard %d", request.Shard)
		}
		return view, err
	})
}

// decodeValues returns the values under prefix that can be decoded, and the errors of the others.
func decodeValues[Value any](state *multiraft.State, prefix string) (values []Value, err error) {
	state.Scan(prefix, func(_ string, data []byte) bool {
		value, decodeErr := wire.Decode[Value](data)
		if err = errors.Join(err, decodeErr); decodeErr == nil {
			values = append(values, value)
		}
		return true
	})
	return values, err
}

// ViewShard returns the view of any voter, or the zero view if none answers before ctx ends. It needs no
// quorum and wakes no group.
func (c *Client) ViewShard(ctx context.Context, request ViewRequest) ShardView {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hosts := listShardHosts(c.Members, request.Shard)
	rand.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
	views := make(chan ShardView, len(hosts))
	for pendingCount := 0; pendingCount > 0 || len(hosts) > 0; {
		if len(hosts) > 0 && (pendingCount == 0 || c.viewHedges.trySpend()) {
			go func(host ids.HostID) {
				view, _ := viewMethod.Call(ctx, c.Transport, host, request) // A failed call has no voters.
				views <- view
			}(hosts[0])
			hosts, pendingCount = hosts[1:], pendingCount+1
		}
		select {
		case view := <-views:
			if pendingCount--; len(view.Voters) > 0 {
				return view
			}
		case <-time.After(viewHedgeDelay):
		}
	}
	return ShardView{}
}

// ViewShardEntries is ListShardEntries with the possibly outdated state of any voter. It returns no voters if none answers before ctx ends.
func (c *Client) ViewShardEntries(ctx context.Context, shard Shard) (voters []ids.HostID, entries []Entry) {
	known := c.listedEntries[shard].getSet()
	view := c.ViewShard(ctx, ViewRequest{Shard: shard, Known: new(known.describeEntries())})
	entries, listed, err := known.resolveEntries(view.EncodedEntries)
	if err != nil || len(view.Voters) == 0 {
		return nil, nil
	}
	c.listedEntries[shard].storeSet(listed)
	return view.Voters, selectActiveEntries(entries)
}

// ViewHosts returns the hosts of ViewShard for every shard.
func (c *Client) ViewHosts(ctx context.Context) []HostEntry {
	hosts, _ := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]HostEntry, error) {
		return c.ViewShard(ctx, ViewRequest{Shard: shard}).Hosts, nil
	})
	return hosts
}

// IsHostInService reports whether the catalog has recorded host, and neither its release nor its end. Unlike a view it needs
// the shards' quorums, so it fails on a node that is cut off. It asks every shard if name is empty.
func (c *Client) IsHostInService(ctx context.Context, host ids.HostID, name string) (bool, error) {
	entries, errs := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]HostEntry, error) {
		if name != "" && shard != GetShard(name) {
			return nil, nil
		}
		info, err := c.Groups.GetGroupInfo(ctx, shard.GetGroup())
		if err != nil {
			return nil, err
		}
		view, err := viewMethod.Call(ctx, c.Transport, info.Leader, ViewRequest{Shard: shard})
		return view.Hosts, err
	})
	return slices.ContainsFunc(entries, func(entry HostEntry) bool { return entry.ID == host && !entry.IsReleased && entry.DownTime.IsZero() }), errs.ToError()
}
