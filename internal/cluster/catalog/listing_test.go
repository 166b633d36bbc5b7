package catalog

import (
	"context"
	"testing"
	"testing/synctest"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

// newListedShard returns one shard's part of 6,000 VMs.
func newListedShard() shardState {
	shard := newTestShard()
	for id := range ids.VMID(6000 / ShardCount) {
		shard.putEntry(Entry{State: EntryActive, Summary: newTestSummary(id + 1)})
	}
	return shard
}

func TestVoterWithoutLeaderDoesNotReplaceKnownListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		defer network.Close()
		peers, err := network.NewTransport(1)
		if err != nil {
			t.Fatal(err)
		}
		members := membership.NewStatic().Join(membership.Member{ID: 1, CatalogShards: 0b11})
		listingMethod.Handle(peers, func(_ context.Context, _ ids.HostID, request listingRequest) (Listing, error) {
			return Listing{Digest: 3, Leader: ids.HostID(request.Shard)}, nil // Shard 0 has no leader.
		})
		for _, test := range []struct {
			shard           Shard
			known, expected uint64
		}{{0, 0, 3}, {0, 5, 5}, {1, 5, 3}} {
			if listing, err := ReadListing(t.Context(), peers, members, test.shard, Listing{Digest: test.known}); err != nil || listing.Digest != test.expected {
				t.Errorf("%+v: the digest is %d with error %v", test, listing.Digest, err)
			}
		}
	})
}

func TestListingChangesOnlyWithWhatItShows(t *testing.T) {
	shard, cache := newListedShard(), &listingCache{}
	original, _ := cache.buildListing(shard.State)
	for name, test := range map[string]struct {
		change    func(*Entry)
		isVisible bool
	}{
		"move":        {func(entry *Entry) { entry.Record.Owner.Host, entry.Record.Epoch = 2, 9 }, false},
		"label":       {func(entry *Entry) { entry.Record.Spec.Labels = map[string]string{"a": "b"} }, true},
		"boot":        {func(entry *Entry) { entry.Record.Booted = true }, true},
		"DNS servers": {func(entry *Entry) { entry.Record.Spec.Boot.DNSServers = []string{"192.0.2.53"} }, true},
		"ingress":     {func(entry *Entry) { entry.Record.Spec.Ingress = []string{"tcp:22"} }, true},
		"unconfirmed": {func(entry *Entry) { entry.IsUnconfirmed = true }, true},
	} {
		entry := Entry{State: EntryActive, Summary: newTestSummary(1)}
		test.change(&entry)
		shard.putEntry(entry)
		if listing, err := cache.buildListing(shard.State); err != nil || (listing.Digest != original.Digest) != test.isVisible {
			t.Errorf("%s: digest %x after %x and error %v, expected a change: %t", name, listing.Digest, original.Digest, err, test.isVisible)
		} else if listing.IsPartial != entry.IsUnconfirmed {
			t.Errorf("%s: IsPartial is %t", name, listing.IsPartial)
		}
	}
}

func BenchmarkListing(b *testing.B) {
	shard, cache := newListedShard(), &listingCache{}
	for b.Loop() {
		if _, err := cache.buildListing(shard.State); err != nil {
			b.Fatal(err)
		}
	}
}
