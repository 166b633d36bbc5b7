package catalog

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
	"evac/internal/network/transport"
)

// Client reads and changes the catalog from any host.
type Client struct {
	Groups    *multiraft.Node
	Transport *transport.Transport
	Members   membership.Directory
	// Network is the cluster's VM network.
	Network netip.Prefix
	// FS, unless nil, has a copy of the settings at SettingsPath.
	FS           vfs.FS
	SettingsPath string

	settings      settingsCache
	viewHedges    viewHedgeBudget
	listedEntries [ShardCount]entryCache
	// pools is the decoded value of AddressPools in settings.
	pools atomic.Pointer[PoolCopy]
}

func encodeCommand(request command) []byte {
	request.Time = time.Now()
	return wire.Encode(request)
}

func (c *Client) proposeCommand(ctx context.Context, shard Shard, request command) error {
	_, err := c.Groups.Propose(ctx, shard.GetGroup(), encodeCommand(request))
	return err
}

func runCommand[Result any](ctx context.Context, c *Client, shard Shard, request command) (result Result, err error) {
	data, err := c.Groups.Propose(ctx, shard.GetGroup(), encodeCommand(request))
	if err != nil {
		return result, err
	}
	return wire.Decode[Result](data)
}

func runQuery[Result any](ctx context.Context, c *Client, shard Shard, request query) (result Result, err error) {
	request.Shard = shard
	data, err := c.Groups.Query(ctx, shard.GetGroup(), wire.Encode(request))
	if err != nil {
		return result, err
	}
	if data, err = s2.Decode(nil, data); err != nil {
		return result, fmt.Errorf("decompress the reply of catalog shard %d: %w", shard, err)
	}
	return wire.Decode[Result](data)
}

// GetEntry returns the entry of name, and tells Groups where to find the VM's groups.
func (c *Client) GetEntry(ctx context.Context, name string) (Entry, error) {
	return c.queryEntry(ctx, query{Name: name})
}

func (c *Client) queryEntry(ctx context.Context, request query) (Entry, error) {
	entry, err := runQuery[Entry](ctx, c, GetShard(request.Name), request)
	if err == nil {
		c.Groups.AddHints(entry.Record.ID.GetGroup(ids.KindVM), entry.Voters)
	}
	return entry, err
}

// ListShardEntries returns the active entries of one shard. Like every listing, it shares their slices and maps with other calls.
func (c *Client) ListShardEntries(ctx context.Context, shard Shard) ([]Entry, error) {
	return c.queryEntries(ctx, shard, query{ListEntries: true})
}

func (c *Client) queryEntries(ctx context.Context, shard Shard, request query) ([]Entry, error) {
	entries, err := c.queryEntriesInAnyState(ctx, shard, request)
	return selectActiveEntries(entries), err
}

func selectActiveEntries(entries []Entry) []Entry {
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.State != EntryActive })
}

// ListEntriesInAnyState is ListEntries with the VMs that are being created or abandoned.
func (c *Client) ListEntriesInAnyState(ctx context.Context) ([]Entry, ShardErrors) {
	return collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Entry, error) {
		return c.queryEntriesInAnyState(ctx, shard, query{ListEntries: true})
	})
}

// ListEntries returns the active entries of the shards that answer, and the errors of the others.
func (c *Client) ListEntries(ctx context.Context) ([]Entry, ShardErrors) {
	return collectFromShards(ctx, c.ListShardEntries)
}

// ListPendingEntries returns the entries of a local shard replica that are not active.
func (c *Client) ListPendingEntries(shard Shard) []Entry {
	var entries []Entry
	c.Groups.ViewLocal(shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
		state.Scan(pendingPrefix, func(key string, _ []byte) bool {
			if entry, err := (shardState{State: state}).getEntry(key[len(pendingPrefix):]); err == nil {
				entries = append(entries, entry)
			}
			return true
		})
	})
	return entries
}

// ShardErrors holds the error of each shard, or nil.
type ShardErrors [ShardCount]error

// ListFailedShards returns the shards that have an error.
func (e ShardErrors) ListFailedShards() (shards []Shard) {
	for shard, err := range e {
		if err != nil {
			shards = append(shards, Shard(shard))
		}
	}
	return shards
}

// ToError returns nil if every shard has answered.
func (e ShardErrors) ToError() error {
	shards := e.ListFailedShards()
	if len(shards) == 0 {
		return nil
	}
	return fmt.Errorf("catalog shards %v are unavailable; see evac status: %w", shards, e[shards[0]])
}

func collectFromShards[Item any](ctx context.Context, list func(context.Context, Shard) ([]Item, error)) (_ []Item, errs ShardErrors) {
	var results [ShardCount][]Item
	var calls sync.WaitGroup
	for shard := range Shard(ShardCount) {
		calls.Go(func() { results[shard], errs[shard] = list(ctx, shard) })
	}
	calls.Wait()
	return slices.Concat(results[:]...), errs
}
