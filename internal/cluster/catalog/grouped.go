package catalog

import (
	"context"
	"errors"
	"slices"

	"evac/internal/cluster/ownership/vmrecord"
)

// ListGroupedVMs returns the records of an anti-affinity group, from the shards that answer.
func (c *Client) ListGroupedVMs(ctx context.Context, group string) []vmrecord.Record {
	entries, _ := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Entry, error) {
		return c.queryEntries(ctx, shard, query{ListEntries: true, Containing: group})
	})
	return slices.DeleteFunc(listRecords(entries), func(record vmrecord.Record) bool { return record.Spec.AntiAffinityGroup != group })
}

// ViewGroupedVMs returns the possibly outdated records of all anti-affinity groups. It wakes no shard.
func (c *Client) ViewGroupedVMs(ctx context.Context) ([]vmrecord.Record, error) {
	entries, errs := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Entry, error) {
		view := c.ViewShard(ctx, ViewRequest{Shard: shard, WithEntries: true, IsOnlyGrouped: true})
		if len(view.Voters) == 0 {
			return nil, errors.New("no voter answers")
		}
		return view.Entries, nil
	})
	return listRecords(entries), errs.ToError()
}

func listRecords(entries []Entry) (records []vmrecord.Record) {
	for _, entry := range entries {
		records = append(records, entry.Record)
	}
	return records
}
