package catalog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

func TestListingTransfersOnlyChangedEntriesAndEqualsAFullOne(t *testing.T) {
	shard, known, random := newListedShard(), entrySet{seed: 1}, rand.New(rand.NewPCG(1, 1))
	changedCount := 6000 / ShardCount
	for round := range 20 {
		var stored, sent [][]byte
		sentCount, hashes := 0, known.describeEntries()
		shard.Scan(entryPrefix, func(_ string, data []byte) bool {
			if stored, sent = append(stored, data), append(sent, hashes.abbreviateEntry(data)); len(sent[len(sent)-1]) > entryHashBytes {
				sentCount++
			}
			return true
		})
		entries, listed, err := known.resolveEntries(sent)
		if err != nil || sentCount != changedCount || len(listed.byHash) != len(stored) {
			t.Fatalf("round %d sent %d entries and kept %d with error %v, expected %d and %d", round, sentCount, len(listed.byHash), err, changedCount, len(stored))
		}
		for index, entry := range entries {
			if !bytes.Equal(wire.Encode(entry), stored[index]) {
				t.Fatalf("round %d lists %+v, which differs from the stored entry", round, entry)
			}
		}
		order := random.Perm(len(entries))
		changed := entries[order[0]]
		changed.Record.Epoch++
		shard.putEntry(changed)
		shard.deleteEntry(entries[order[1]])
		shard.putEntry(Entry{State: EntryActive, Summary: newTestSummary(ids.VMID(1000 + round))})
		known, changedCount = listed, 2
	}
}

func TestListingWithUnknownHashFails(t *testing.T) {
	if entries, _, err := (entrySet{}).resolveEntries([][]byte{make([]byte, entryHashBytes)}); err == nil {
		t.Errorf("the listing is %+v, expected an error", entries)
	}
}
