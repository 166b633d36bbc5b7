package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The number of shards is fixed, while the summaries of a wave grow with the fleet. One replica of
// each shard therefore collects them, drops what the shard has, and proposes one compressed entry.
const (
	// batchInterval is the shortest time between two batches of one shard, unless the first is full.
	batchInterval     = 250 * time.Millisecond
	maxBatchLength    = 128
	batchCallTimeout  = time.Second
	maxBatchDataBytes = maxBatchLength * multiraft.MaxCommandBytes
)

// publishMethod returns the shard's rejection of the summary, or nil.
var publishMethod = transport.Method[Summary, *wire.Error]{Name: "catalog.publish", Class: linksched.ClassControl}

// publishBatched is publishSummary for a caller that can wait batchInterval longer. If the collecting
// replica fails, it proposes summary itself.
func (c *Client) publishBatched(ctx context.Context, summary Summary) error {
	if collector, ok := chooseCollector(c.Members, GetShard(summary.Record.Spec.Name)); ok {
		callCtx, cancel := context.WithTimeout(ctx, batchCallTimeout)
		defer cancel()
		if rejection, err := publishMethod.Call(callCtx, c.Transport, collector, summary); err == nil {
			return rejection.ToError()
		}
	}
	return c.publishSummary(ctx, summary)
}

// chooseCollector starts at a position that depends on shard, because the same few on-demand hosts may
// hold all shards.
func chooseCollector(members membership.Directory, shard Shard) (ids.HostID, bool) {
	hosts := slices.DeleteFunc(listShardHosts(members, shard), func(host ids.HostID) bool {
		return hoststate.GetGossipedState(members, host).IsLeaving()
	})
	if len(hosts) == 0 {
		return 0, false
	}
	return hosts[int(shard)%len(hosts)], true
}

// ServeBatches collects the summaries of PublishVM.
func (c *Client) ServeBatches(t *transport.Transport) {
	var batchers [ShardCount]batcher
	publishMethod.Handle(t, func(ctx context.Context, _ ids.HostID, summary Summary) (*wire.Error, error) {
		shard := GetShard(summary.Record.Spec.Name)
		c.Groups.ViewLocal(shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
			summary.Record = shardState{State: state}.trimRecord(summary.Record)
		})
		return batchers[shard].submitSummary(ctx, summary, func(ctx context.Context, data []byte) ([]byte, error) {
			return c.Groups.Propose(ctx, shard.GetGroup(), data)
		})
	})
}

// trimRecord removes the parts of record that publishSummary ignores in s and in every later state.
func (s shardState) trimRecord(record vmrecord.Record) vmrecord.Record {
	entry, err := s.getEntryByID(record.ID)
	if err != nil || !entry.confirmsIdentity(record) {
		return record
	}
	record.Events = entry.selectMissingEvents(record.Events)
	if len(record.Events) == 0 && !entry.Record.IsOlderThan(record) {
		return vmrecord.Record{ID: record.ID, Spec: vmrecord.Spec{Name: record.Spec.Name}}
	}
	return record
}

// batcher collects the summaries of one shard. The call that opens a batch also proposes it.
type batcher struct {
	mu           sync.Mutex
	open         *summaryBatch
	nextSendTime time.Time
}

type summaryBatch struct {
	summaries []Summary
	// rejections and err are set before done is closed.
	done       chan struct{}
	rejections []*wire.Error
	err        error
}

func (b *batcher) submitSummary(ctx context.Context, summary Summary, propose func(context.Context, []byte) ([]byte, error)) (*wire.Error, error) {
	b.mu.Lock()
	if b.open == nil || len(b.open.summaries) == maxBatchLength {
		b.open = &summaryBatch{done: make(chan struct{})}
	}
	batch, index, delay := b.open, len(b.open.summaries), time.Until(b.nextSendTime)
	batch.summaries = append(batch.summaries, summary)
	b.mu.Unlock()
	if index == 0 {
		_ = workqueue.Sleep(ctx, max(delay, 0)) // propose reports the end of ctx.
		b.mu.Lock()
		if b.open == batch {
			b.open, b.nextSendTime = nil, time.Now().Add(batchInterval)
		}
		b.mu.Unlock()
		batch.rejections, batch.err = proposeBatch(ctx, batch.summaries, propose)
		close(batch.done)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-batch.done:
	}
	if batch.err != nil {
		return nil, batch.err
	}
	return batch.rejections[index], nil
}

func proposeBatch(ctx context.Context, summaries []Summary, propose func(context.Context, []byte) ([]byte, error)) ([]*wire.Error, error) {
	var compressed bytes.Buffer
	if err := flate.StatelessDeflate(&compressed, wire.Encode(summaries), true, nil); err != nil {
		return nil, err
	}
	data, err := propose(ctx, encodeCommand(command{PublishBatch: compressed.Bytes()}))
	if err != nil {
		return nil, err
	}
	rejections, err := wire.Decode[[]*wire.Error](data)
	if err == nil && len(rejections) != len(summaries) {
		err = fmt.Errorf("the catalog returned %d results for %d summaries", len(rejections), len(summaries))
	}
	return rejections, err
}

// publishBatch returns one rejection, or nil, for each summary. A rejected summary writes nothing.
func (s shardState) publishBatch(compressed []byte) ([]*wire.Error, error) {
	summaries, err := decodeBatch(compressed)
	if err != nil {
		return nil, err
	}
	rejections := make([]*wire.Error, len(summaries))
	for index, summary := range summaries {
		err := s.publishSummary(summary)
		if errors.Is(err, wire.ErrUnknownFormat) {
			return nil, err
		}
		rejections[index] = wire.ConvertError(err)
	}
	return rejections, nil
}

func decodeBatch(compressed []byte) ([]Summary, error) {
	data, readErr := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), maxBatchDataBytes))
	summaries, err := wire.Decode[[]Summary](data)
	if err = cmp.Or(readErr, err); err != nil {
		return nil, fmt.Errorf("read a batch of summaries: %w", err)
	}
	return summaries, nil
}
