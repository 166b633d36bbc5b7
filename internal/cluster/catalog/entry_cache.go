package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
)

// A listing is a linearizable read of a whole shard, but transfers and decodes only the entries that have changed since
// the caller's previous one. The query has the hashes of the known entries, and the result has a hash instead of each of those.
const (
	// entryHashBytes is shorter than the encoding of any entry.
	entryHashBytes = 8
	// entryCacheLifetime is how long a host keeps the entries of a shard after its last listing.
	entryCacheLifetime = time.Minute
)

// knownEntries identifies entries by their encodings.
type knownEntries struct {
	// Seed is random, so that no spec can be chosen to collide with another.
	Seed uint64 `cbor:"1,keyasint,omitempty"`
	// Hashes is sorted.
	Hashes []uint64 `cbor:"2,keyasint,omitempty"`
}

// abbreviateEntry returns the hash of data if that is known, and otherwise data.
func (k knownEntries) abbreviateEntry(data []byte) []byte {
	hash := xxh3.HashSeed(data, k.Seed)
	if _, isKnown := slices.BinarySearch(k.Hashes, hash); isKnown {
		return binary.BigEndian.AppendUint64(nil, hash)
	}
	return data
}

// abbreviateEntries applies abbreviateEntry to the entries of state whose encodings contain text.
func (k knownEntries) abbreviateEntries(state *multiraft.State, text string) (entries [][]byte) {
	state.Scan(entryPrefix, func(_ string, value []byte) bool {
		if bytes.Contains(value, []byte(text)) {
			entries = append(entries, k.abbreviateEntry(value))
		}
		return true
	})
	return entries
}

// entrySet is immutable.
type entrySet struct {
	seed   uint64
	byHash map[uint64]*Entry
}

func (s entrySet) describeEntries() knownEntries {
	return knownEntries{Seed: s.seed, Hashes: slices.Sorted(maps.Keys(s.byHash))}
}

// resolveEntries converts the result of a query with s.describeEntries, and also returns its entries as a set.
func (s entrySet) resolveEntries(encodedEntries [][]byte) ([]Entry, entrySet, error) {
	entries, next := make([]Entry, len(encodedEntries)), entrySet{s.seed, make(map[uint64]*Entry, len(encodedEntries))}
	for index, data := range encodedEntries {
		var hash uint64
		var entry *Entry
		if len(data) == entryHashBytes {
			hash = binary.BigEndian.Uint64(data)
			if entry = s.byHash[hash]; entry == nil {
				return nil, s, fmt.Errorf("the listing refers to the entry with hash %x, which the query did not have", hash)
			}
		} else {
			decoded, err := wire.Decode[Entry](data)
			if err != nil {
				return nil, s, err
			}
			hash, entry = xxh3.HashSeed(data, s.seed), &decoded
		}
		entries[index], next.byHash[hash] = *entry, entry
	}
	return entries, next, nil
}

// entryCache holds the latest listing of one shard. The zero value is ready for use.
type entryCache struct {
	mu     sync.Mutex
	set    entrySet
	expiry *time.Timer
}

func (c *entryCache) getSet() entrySet {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.set.byHash == nil {
		return entrySet{seed: ids.New[uint64]()}
	}
	return c.set
}

func (c *entryCache) storeSet(set entrySet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.set = set; c.expiry != nil {
		c.expiry.Reset(entryCacheLifetime)
		return
	}
	c.expiry = time.AfterFunc(entryCacheLifetime, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.set = entrySet{}
	})
}

// queryEntriesInAnyState returns entries whose slices and maps later results share, so the caller must not modify those.
func (c *Client) queryEntriesInAnyState(ctx context.Context, shard Shard, request query) ([]Entry, error) {
	var known entrySet
	isWholeShard := request.Containing == ""
	if isWholeShard {
		known = c.listedEntries[shard].getSet()
		request.Known = known.describeEntries()
	}
	encodedEntries, err := runQuery[[][]byte](ctx, c, shard, request)
	if err != nil {
		return nil, fmt.Errorf("catalog shard %d: %w", shard, err)
	}
	entries, listed, err := known.resolveEntries(encodedEntries)
	if err == nil && isWholeShard {
		c.listedEntries[shard].storeSet(listed)
	}
	return entries, err
}
