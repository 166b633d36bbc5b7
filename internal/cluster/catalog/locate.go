package catalog

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const locateTimeout = 500 * time.Millisecond

type locateRequest struct {
	Shard Shard
	VM    ids.VMID
}

// Location is what a shard replica knows about a VM ID.
type Location struct {
	// Voters and Owner may be outdated.
	Voters []ids.HostID `cbor:",omitempty"`
	Owner  ids.HostID   `cbor:",omitempty"`
	// IsRemoved proves that the VM has been deleted.
	IsRemoved bool `cbor:",omitempty"`
}

var locateMethod = transport.Method[locateRequest, Location]{Name: "catalog.locate", Class: linksched.ClassControl}

var peekMethod = transport.Method[string, Summary]{Name: "catalog.peek", Class: linksched.ClassControl}

// IsOutdated reports whether one replica of the VM's shard holds another summary. It wakes no group,
// so it suits periodic checks. It returns false if the replica does not answer.
func IsOutdated(ctx context.Context, t *transport.Transport, members membership.Directory, current Summary) bool {
	name := current.Record.Spec.Name
	hosts := listShardHosts(members, GetShard(name))
	if len(hosts) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	stored, err := peekMethod.Call(ctx, t, hosts[rand.N(len(hosts))], name)
	current.Record.Events = nil
	return err == nil && !bytes.Equal(stored.EncodeForComparison(), current.EncodeForComparison())
}

// LocateGroup returns hosts that probably have a replica of group, for a host whose own hints have
// failed. Shards are found by gossip. The groups of a VM are found by asking one replica of every
// shard, since an ID does not tell its name's shard; that needs no quorum.
func LocateGroup(ctx context.Context, t *transport.Transport, members membership.Directory, group ids.GroupID) []ids.HostID {
	if group.Kind == ids.KindCatalog {
		return listShardHosts(members, Shard(group.Key))
	}
	return LocateVM(ctx, t, members, ids.VMID(group.Key)).Voters
}

// GetGenerationBound implements multiraft.Config.GetGenerationBound.
func GetGenerationBound(members membership.Directory, group ids.GroupID) multiraft.Generation {
	if group.Kind != ids.KindCatalog {
		return 0
	}
	return multiraft.Generation(membership.FindCatalogGeneration(members))
}

// LocateVM returns the zero Location if no shard replica that answers knows vm.
func LocateVM(ctx context.Context, t *transport.Transport, members membership.Directory, vm ids.VMID) Location {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	var found Location
	var once sync.Once
	var calls sync.WaitGroup
	for shard := range Shard(ShardCount) {
		if hosts := listShardHosts(members, shard); len(hosts) > 0 {
			calls.Go(func() {
				location, err := locateMethod.Call(ctx, t, hosts[rand.N(len(hosts))], locateRequest{Shard: shard, VM: vm})
				if err == nil && (location.IsRemoved || len(location.Voters) > 0) {
					once.Do(func() { found = location })
					cancel()
				}
			})
		}
	}
	calls.Wait()
	return found
}

// IsUnlisted reports whether a linearizable read of every shard finds no entry of vm.
func (c *Client) IsUnlisted(ctx context.Context, vm ids.VMID) bool {
	_, errs := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Entry, error) {
		_, err := runQuery[Entry](ctx, c, shard, query{VM: vm})
		return nil, err
	})
	return !slices.ContainsFunc(errs[:], func(err error) bool { return !errors.Is(err, ErrNotFound) })
}

// IsRemoved reports whether any live replica of the VM's shard has a tombstone of it. It needs no quorum.
func (c *Client) IsRemoved(ctx context.Context, record vmrecord.Record) bool {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	var isRemoved atomic.Bool
	var calls sync.WaitGroup
	request := locateRequest{Shard: GetShard(record.Spec.Name), VM: record.ID}
	for _, host := range listShardHosts(c.Members, request.Shard) {
		calls.Go(func() {
			if location, err := locateMethod.Call(ctx, c.Transport, host, request); err == nil && location.IsRemoved {
				isRemoved.Store(true)
			}
		})
	}
	calls.Wait()
	return isRemoved.Load()
}

// LacksEntry reports whether a linearizable read of the VM's shard, within groupProbeTimeout, finds no entry of it.
func (c *Client) LacksEntry(ctx context.Context, record vmrecord.Record) bool {
	ctx, cancel := context.WithTimeout(ctx, groupProbeTimeout)
	defer cancel()
	_, err := runQuery[Entry](ctx, c, GetShard(record.Spec.Name), query{VM: record.ID})
	return errors.Is(err, ErrNotFound)
}

func listShardHosts(members membership.Directory, shard Shard) []ids.HostID {
	var hosts []ids.HostID
	for _, member := range members.ListMembers() {
		if member.CatalogShards&(1<<shard) != 0 {
			hosts = append(hosts, member.ID)
		}
	}
	return hosts
}

// ServeLocations answers LocateGroup and IsOutdated from the local shard replicas.
func (c *Client) ServeLocations(t *transport.Transport) {
	peekMethod.Handle(t, func(_ context.Context, _ ids.HostID, name string) (Summary, error) {
		var entry Entry
		c.Groups.ViewLocal(GetShard(name).GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
			entry, _ = shardState{State: state}.getEntry(name) // A missing entry differs from every summary.
		})
		if entry.IsUnconfirmed {
			return Summary{}, nil
		}
		return entry.Summary, nil
	})
	locateMethod.Handle(t, func(_ context.Context, _ ids.HostID, request locateRequest) (location Location, _ error) {
		c.Groups.ViewLocal(request.Shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
			shard := shardState{State: state}
			entry, _ := shard.getEntryByID(request.VM)
			location = Location{Voters: entry.Voters, Owner: entry.Record.Owner.Host, IsRemoved: shard.hasTombstone(request.VM)}
		})
		return location, nil
	})
}
