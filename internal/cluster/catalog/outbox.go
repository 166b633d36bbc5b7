package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
)

// Only a shard orders events, so those of one host must share a shard. The commands of the host pools commit theirs to an
// outbox in settingsShard, whose leader appends them to the shards of their hosts, in order and idempotently.

const (
	outboxPrefix   = "outbox/" // + index in hexadecimal: Event
	outboxCountKey = "outbox-count"
	forwardTimeout = 3 * time.Second
)

func (s shardState) addToOutbox(event Event) {
	index := s.getCounter(outboxCountKey)
	s.Put(fmt.Sprintf("%s%016x", outboxPrefix, index), wire.Encode(event))
	s.Put(outboxCountKey, wire.Encode(index+1))
}

func (s shardState) removeFromOutbox(id EventID) {
	var foundKey string
	s.Scan(outboxPrefix, func(key string, data []byte) bool {
		if event, _ := wire.Decode[Event](data); event.ID == id {
			foundKey = key
		}
		return foundKey == ""
	})
	if foundKey != "" {
		s.Delete(foundKey)
	}
}

// ForwardEvents empties the outbox whenever the local host leads its shard, until stop is called.
func (c *Client) ForwardEvents(logger *slog.Logger) (stop func()) {
	queue := workqueue.New(logger, c.forwardOutbox)
	unsubscribe := c.Groups.OnChange(ids.KindCatalog, func(group ids.GroupID) {
		if group == settingsShard.GetGroup() {
			queue.Add(settingsShard)
		}
	})
	queue.Add(settingsShard)
	return func() {
		unsubscribe()
		queue.Close()
	}
}

// forwardOutbox skips the further events of a shard that has failed.
func (c *Client) forwardOutbox(ctx context.Context, source Shard) (err error) {
	var events []Event
	c.Groups.ViewLocal(source.GetGroup(), func(info multiraft.GroupInfo, state *multiraft.State) {
		if info.IsLeader {
			events, err = decodeValues[Event](state, outboxPrefix)
		}
	})
	var errs ShardErrors
	for _, event := range events {
		if shard := event.GetShard(); errs[shard] == nil {
			errs[shard] = c.forwardEvent(ctx, source, event)
		}
	}
	return errors.Join(err, errs.ToError())
}

func (c *Client) forwardEvent(ctx context.Context, source Shard, event Event) error {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	if err := c.AppendEvent(ctx, event); err != nil {
		return err
	}
	return c.proposeCommand(ctx, source, command{ForwardedEvent: event.ID})
}
