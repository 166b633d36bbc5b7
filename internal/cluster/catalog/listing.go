package catalog

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// ListedVM is what name lookups and ingress rules need of an entry. A live migration does not change it.
type ListedVM struct {
	Name    string            `cbor:"1,keyasint"`
	Address netip.Addr        `cbor:"2,keyasint"`
	Labels  map[string]string `cbor:"3,keyasint,omitempty"`
	// IsRunning is vmrecord.Record.IsServing.
	IsRunning bool                     `cbor:"4,keyasint,omitempty"`
	Published []vmrecord.PublishedPort `cbor:"5,keyasint,omitempty"`
	// DNSServers resolve the guest's names outside the cluster, in order of preference.
	DNSServers      []string `cbor:"6,keyasint,omitempty"`
	HasIngressRules bool     `cbor:"7,keyasint,omitempty"`
}

// Listing holds the active VMs of one shard.
type Listing struct {
	// Digest is a hash of VMs and OmittedLabels. It is zero only for a listing that is unknown.
	Digest uint64 `cbor:"1,keyasint"`
	// VMs and OmittedLabels are left out if the request had the same Digest.
	VMs []ListedVM `cbor:"2,keyasint,omitempty"`
	// Leader is zero if the voter knows none, or has not caught up with it.
	Leader ids.HostID `cbor:"3,keyasint,omitempty"`
	// IsPartial is set if VMs omits a VM whose address is not confirmed since a recovery.
	IsPartial bool `cbor:"4,keyasint,omitempty"`
	// OmittedLabels has the labels of each such VM.
	OmittedLabels []map[string]string `cbor:"5,keyasint,omitempty"`
}

type listingRequest struct {
	Shard  Shard  `cbor:"1,keyasint,omitempty"`
	Digest uint64 `cbor:"2,keyasint,omitempty"`
}

var listingMethod = transport.Method[listingRequest, Listing]{Name: "catalog.listing", Class: linksched.ClassControl}

// listingCache holds the entries of one shard by the hash of their encoding, so that only changed ones are decoded.
type listingCache struct {
	mu      sync.Mutex
	entries map[xxh3.Uint128]Listing
}

// serveListings answers ReadListing from the local shard replicas.
func (c *Client) serveListings() {
	var caches [ShardCount]listingCache
	listingMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, request listingRequest) (listing Listing, err error) {
		err = fmt.Errorf("this host is no voter of catalog shard %d, or the shard is being rebuilt", request.Shard)
		c.Groups.ViewLocal(request.Shard.GetGroup(), func(info multiraft.GroupInfo, state *multiraft.State) {
			if slices.Contains(info.Voters, c.Transport.GetHost()) && !(shardState{State: state}).needsRebuild() {
				listing, err = caches[request.Shard%ShardCount].buildListing(state)
				if info.IsLeader || info.Settled {
					listing.Leader = info.Leader
				}
			}
		})
		if listing.Digest == request.Digest {
			listing.VMs, listing.OmittedLabels = nil, nil
		}
		return listing, err
	})
}

func (l *listingCache) buildListing(state *multiraft.State) (listing Listing, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	entries := make(map[xxh3.Uint128]Listing, len(l.entries))
	state.Scan(entryPrefix, func(_ string, data []byte) bool {
		key := xxh3.Hash128(data)
		part, isCached := l.entries[key]
		if !isCached {
			part, err = listEntry(data)
		}
		if err == nil {
			entries[key], listing.VMs, listing.Digest = part, append(listing.VMs, part.VMs...), listing.Digest+part.Digest
			listing.IsPartial, listing.OmittedLabels = listing.IsPartial || part.IsPartial, append(listing.OmittedLabels, part.OmittedLabels...)
		}
		return err == nil
	})
	l.entries, listing.Digest = entries, listing.Digest|1
	return listing, err
}

// listEntry returns a listing with at most one VM.
func listEntry(data []byte) (Listing, error) {
	entry, err := wire.Decode[Entry](data)
	record := entry.Record
	switch {
	case err != nil || entry.State != EntryActive:
		return Listing{}, err
	case entry.IsUnconfirmed:
		// The fmt package sorts the keys of a map.
		digest := xxh3.HashString(fmt.Sprintf("omitted %q", record.Spec.Labels))
		return Listing{Digest: digest, IsPartial: true, OmittedLabels: []map[string]string{record.Spec.Labels}}, nil
	case !record.Address.Is4():
		return Listing{}, nil
	}
	vm := ListedVM{
		Name: record.Spec.Name, Address: record.Address, Labels: record.Spec.Labels, IsRunning: record.IsServing(),
		Published: record.Spec.Published, DNSServers: record.Spec.Boot.DNSServers, HasIngressRules: len(record.Spec.Ingress) > 0,
	}
	text := fmt.Appendf(nil, "%s %s %t %s %t", vm.Name, vm.Address, vm.IsRunning, vm.DNSServers, vm.HasIngressRules)
	for _, port := range vm.Published {
		text = fmt.Appendf(text, " %s=%d", port, port.Slot)
	}
	for _, key := range slices.Sorted(maps.Keys(vm.Labels)) {
		text = fmt.Appendf(text, " %q=%q", key, vm.Labels[key])
	}
	return Listing{Digest: xxh3.Hash(text), VMs: []ListedVM{vm}}, nil
}

// ReadListing returns the successor of known. It asks known.Leader, or any voter if that is zero. It needs no
// quorum and wakes no group, so the result can be outdated. A voter without a leader may be far behind, so it never replaces known.
func ReadListing(ctx context.Context, t *transport.Transport, members membership.Directory, shard Shard, known Listing) (Listing, error) {
	host := known.Leader
	if hosts := listShardHosts(members, shard); !slices.Contains(hosts, host) {
		if len(hosts) == 0 {
			return Listing{}, fmt.Errorf("catalog shard %d has no known voter", shard)
		}
		host = hosts[ids.New[uint64]()%uint64(len(hosts))]
	}
	listing, err := listingMethod.Call(ctx, t, host, listingRequest{shard, known.Digest})
	if err == nil && listing.Leader == 0 && known.Digest != 0 {
		known.Leader = 0
		return known, nil
	}
	if listing.Digest == known.Digest {
		listing.VMs = known.VMs
	}
	return listing, err
}
