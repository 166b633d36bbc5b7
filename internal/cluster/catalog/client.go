package catalog

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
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

	settings settingsCache
}

// Cursor holds the index of the next event of each shard.
type Cursor [ShardCount]uint64

func (c *Client) proposeCommand(ctx context.Context, name string, request command) ([]byte, error) {
	return c.Groups.Propose(ctx, GetShard(name).GetGroup(), wire.Encode(request))
}

func runQuery[Result any](ctx context.Context, c *Client, shard Shard, request query) (result Result, err error) {
	data, err := c.Groups.Query(ctx, shard.GetGroup(), wire.Encode(request))
	if err != nil {
		return result, err
	}
	if data, err = s2.Decode(nil, data); err != nil {
		return result, fmt.Errorf("decompress the reply of catalog shard %d: %w", shard, err)
	}
	return wire.Decode[Result](data)
}

// Register claims the name in summary and allocates an address. If the name is taken, it returns
// the other VM's entry.
func (c *Client) Register(ctx context.Context, summary Summary) (Entry, error) {
	data, err := c.proposeCommand(ctx, summary.Record.Spec.Name, command{Register: &registerCommand{Summary: summary, Network: c.Network}})
	if err != nil {
		return Entry{}, err
	}
	return wire.Decode[Entry](data)
}

// SetState ends a creation. It returns vmrecord.ErrConflict if that has ended the other way.
func (c *Client) SetState(ctx context.Context, name string, vm ids.VMID, state EntryState) error {
	_, err := c.proposeCommand(ctx, name, command{SetState: &stateCommand{Key: entryKey{Name: name, VM: vm}, State: state}})
	return err
}

// Publish stores summary and adds its record's new events to the history. It restores an entry that
// a forced recovery of the shard has lost, and returns ErrRemoved for one that was removed.
func (c *Client) Publish(ctx context.Context, summary Summary) error {
	_, err := c.proposeCommand(ctx, summary.Record.Spec.Name, command{Publish: &summary})
	return err
}

// PublishRecord is Publish for a caller that knows only the record.
func (c *Client) PublishRecord(ctx context.Context, record vmrecord.Record) error {
	return c.Publish(ctx, Summary{Record: record})
}

// Remove frees the VM's name and address. It is idempotent.
func (c *Client) Remove(ctx context.Context, name string, vm ids.VMID) error {
	_, err := c.proposeCommand(ctx, name, command{Remove: &entryKey{Name: name, VM: vm}})
	return err
}

// AppendEvent adds an event that no VM record holds: one about a host or a refused creation.
func (c *Client) AppendEvent(ctx context.Context, event Event) error {
	_, err := c.proposeCommand(ctx, cmp.Or(event.VM, event.Host), command{HostEvent: &event})
	return err
}

// GetEntry returns the entry of name, and tells Groups where to find the VM's groups.
func (c *Client) GetEntry(ctx context.Context, name string) (Entry, error) {
	entry, err := runQuery[Entry](ctx, c, GetShard(name), query{Name: name})
	if err == nil {
		c.Groups.AddHints(entry.Record.ID.GetGroup(ids.KindVM), entry.Voters)
	}
	return entry, err
}

// ListShardEntries returns the active entries of one shard.
func (c *Client) ListShardEntries(ctx context.Context, shard Shard) ([]Entry, error) {
	encodedEntries, err := runQuery[[][]byte](ctx, c, shard, query{ListEntries: true})
	if err != nil {
		return nil, fmt.Errorf("catalog shard %d: %w", shard, err)
	}
	entries := make([]Entry, 0, len(encodedEntries))
	for _, data := range encodedEntries {
		entry, err := wire.Decode[Entry](data)
		if err != nil {
			return nil, err
		}
		if entry.State == EntryActive {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// ListEntries returns the active entries of all shards.
func (c *Client) ListEntries(ctx context.Context) ([]Entry, error) {
	return collectFromShards(ctx, c.ListShardEntries)
}

// ListEvents returns the events from cursor on, of one VM or of everything, ordered by time.
func (c *Client) ListEvents(ctx context.Context, vm string, cursor Cursor) ([]Event, Cursor, error) {
	events, err := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Event, error) {
		if vm != "" && shard != GetShard(vm) {
			return nil, nil
		}
		page, err := runQuery[eventPage](ctx, c, shard, query{Events: &eventQuery{VM: vm, FirstIndex: cursor[shard]}})
		cursor[shard] = page.NextIndex
		return page.Events, err
	})
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	return events, cursor, err
}

// ListPendingEntries returns the entries of a local shard replica that are not active.
func (c *Client) ListPendingEntries(shard Shard) []Entry {
	var entries []Entry
	c.Groups.ViewLocal(shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
		state.Scan(pendingPrefix, func(key string, _ []byte) bool {
			if entry, err := (shardState{state}).getEntry(key[len(pendingPrefix):]); err == nil {
				entries = append(entries, entry)
			}
			return true
		})
	})
	return entries
}

func collectFromShards[Item any](ctx context.Context, list func(context.Context, Shard) ([]Item, error)) ([]Item, error) {
	var results [ShardCount][]Item
	group, ctx := errgroup.WithContext(ctx)
	for shard := range Shard(ShardCount) {
		group.Go(func() (err error) {
			results[shard], err = list(ctx, shard)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(results[:]...), nil
}
