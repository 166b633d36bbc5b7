package catalog

import (
	"context"

	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
)

// deliveryCursorKey holds the index of the first event that the webhook has not acknowledged.
const deliveryCursorKey = "delivery-cursor"

// Demand is the capacity that an event asks for.
type Demand struct {
	MemoryBytes int64 `cbor:"1,keyasint,omitempty" v1:"MemoryBytes"`
	DiskBytes   int64 `cbor:"2,keyasint,omitempty" v1:"DiskBytes"`
	// Zone is set if the demand comes from a host.
	Zone string `cbor:"3,keyasint,omitempty" v1:"Zone"`
}

// Batch holds consecutive events of one shard, from its delivery cursor on.
type Batch struct {
	// FirstIndex is the index of Events[0].
	FirstIndex uint64  `cbor:"1,keyasint"`
	Events     []Event `cbor:"2,keyasint"`
	// DroppedCount is the number of undelivered events before FirstIndex that retention removed.
	DroppedCount uint64 `cbor:"3,keyasint"`
	// Generation is that of the shard. A later one has other events at the same indexes.
	Generation multiraft.Generation `cbor:"4,keyasint"`
}

// CountUndeliveredEvents reads the local replica. It returns zero unless this host leads the shard.
func (c *Client) CountUndeliveredEvents(shard Shard) (eventCount uint64) {
	c.Groups.ViewLocal(shard.GetGroup(), func(info multiraft.GroupInfo, state *multiraft.State) {
		if s := (shardState{State: state}); info.IsLeader {
			eventCount = s.getCounter(nextEventKey) - s.getCounter(deliveryCursorKey)
		}
	})
	return eventCount
}

// ReadUndeliveredEvents returns up to maxCount events. The read is linearizable.
func (c *Client) ReadUndeliveredEvents(ctx context.Context, shard Shard, maxCount uint64) (Batch, error) {
	return runQuery[Batch](ctx, c, shard, query{UndeliveredCount: maxCount})
}

// AcknowledgeEvents moves the shard's delivery cursor past batch. It is idempotent.
func (c *Client) AcknowledgeEvents(ctx context.Context, shard Shard, batch Batch) error {
	nextIndex := batch.FirstIndex + uint64(len(batch.Events))
	return c.proposeCommand(ctx, shard, command{DeliveryCursor: &nextIndex, Generation: &batch.Generation})
}

// advanceDeliveryCursor ignores an index past the history, which predates a forced recovery.
func (s shardState) advanceDeliveryCursor(index uint64) {
	if index > s.getCounter(deliveryCursorKey) && index <= s.getCounter(nextEventKey) {
		s.Put(deliveryCursorKey, wire.Encode(index))
	}
}

func (s shardState) readUndeliveredEvents(shard Shard, maxCount uint64) (Batch, error) {
	cursor, nextIndex := s.getCounter(deliveryCursorKey), s.getCounter(nextEventKey)
	batch := Batch{FirstIndex: max(cursor, s.getOldestEventIndex()), Generation: s.GetGeneration()}
	batch.DroppedCount = batch.FirstIndex - cursor
	for offset := range min(maxCount, nextIndex-batch.FirstIndex) {
		event, err := s.getEvent(shard, batch.FirstIndex+offset)
		if err != nil {
			return Batch{}, err
		}
		batch.Events = append(batch.Events, event)
	}
	return batch, nil
}
