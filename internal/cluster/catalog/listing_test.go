package catalog

import (
	"testing"

	"evac/internal/base/ids"
)

// newListedShard returns one shard's part of 6,000 VMs.
func newListedShard() shardState {
	shard := newTestShard()
	for id := range ids.VMID(6000 / ShardCount) {
		shard.putEntry(Entry{State: EntryActive, Summary: newTestSummary(id + 1)})
	}
	return shard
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
		"unconfirmed": {func(entry *Entry) { entry.IsUnconfirmed = true }, true},
	} {
		entry := Entry{State: EntryActive, Summary: newTestSummary(1)}
		test.change(&entry)
		shard.putEntry(entry)
		if listing, err := cache.buildListing(shard.State); err != nil || (listing.Digest != original.Digest) != test.isVisible {
			t.Errorf("%s: digest %x after %x and error %v, expected a change: %t", name, listing.Digest, original.Digest, err, test.isVisible)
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
