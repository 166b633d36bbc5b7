package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/format/wire"
)

const cacheFileName = "members"

// cacheFile is the CBOR content of the cache. It is synced, because after a power loss of every host
// it may be the only way to find the cluster: the seeds may have been replaced long ago.
type cacheFile struct {
	Version int            `cbor:"1,keyasint" v1:"Version"`
	Members []cachedMember `cbor:"2,keyasint" v1:"Members"`
	// LocalGeneration is the writer's metadata.Generation. Peers ignore a later start unless it exceeds that.
	LocalGeneration int64 `cbor:"3,keyasint,omitempty"`
}

type cachedMember struct {
	Member    Member    `cbor:"1,keyasint" v1:"Member"`
	DeathTime time.Time `cbor:"2,keyasint" v1:"DeathTime"`
}

// loadCache adds the cached members as dead ones with generation zero, which any gossip replaces.
func (t *table) loadCache(files vfs.FS, path string) error {
	data, err := durable.ReadFile(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	file, err := wire.DecodeKnownFields[cacheFile](data)
	if err != nil {
		return fmt.Errorf("member cache %s: %w", path, err)
	}
	if file.Version != formatVersion {
		return fmt.Errorf("member cache %s has format version %d, expected %d", path, file.Version, formatVersion)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.local.Generation = max(t.local.Generation, file.LocalGeneration+1)
	for _, cached := range file.Members {
		if cached.Member.Alive {
			cached.Member.Alive, cached.DeathTime = false, time.Now()
		}
		if t.entries[cached.Member.ID] == nil && cached.Member.Address.IsValid() {
			t.entries[cached.Member.ID] = &entry{metadata: metadata{Member: cached.Member}, deathTime: cached.DeathTime}
		}
	}
	return nil
}

// ListCachedAddresses returns the node addresses in the member cache of dataDirectory. Those that were
// alive come first, and of them the signing nodes. Otherwise the order is random.
func ListCachedAddresses(files vfs.FS, dataDirectory string) (addresses []string) {
	data, _ := durable.ReadFile(files, files.PathJoin(dataDirectory, cacheFileName))
	file, _ := wire.DecodeKnownFields[cacheFile](data) // A missing or damaged cache has no members.
	getRank := func(cached cachedMember) int {
		switch {
		case cached.Member.Alive && !cached.Member.LacksSigningKeys:
			return 0
		case cached.Member.Alive, cached.Member.OnDemand:
			return 1
		}
		return 2
	}
	rand.Shuffle(len(file.Members), func(i, j int) { file.Members[i], file.Members[j] = file.Members[j], file.Members[i] })
	slices.SortStableFunc(file.Members, func(a, b cachedMember) int { return getRank(a) - getRank(b) })
	for _, cached := range file.Members {
		addresses = append(addresses, cached.Member.Address.String())
	}
	return addresses
}

func (t *table) saveCache(files vfs.FS, path string) error {
	t.mu.RLock()
	file := cacheFile{Version: formatVersion, LocalGeneration: t.local.Generation}
	for _, e := range t.entries {
		if e != t.local {
			file.Members = append(file.Members, cachedMember{e.Member, e.deathTime})
		}
	}
	t.mu.RUnlock()
	return durable.ReplaceFile(files, path, wire.Encode(file))
}
