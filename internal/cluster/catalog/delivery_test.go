package catalog

import (
	"testing"

	"evac/internal/cluster/multiraft"
)

func TestDeliveryCursorReportsDroppedEventsAndNeverMovesBack(t *testing.T) {
	shard := shardState{multiraft.NewState(nil)}
	for range eventRetentionCount + 10 {
		shard.appendEvent(Event{VM: "lobby"})
	}
	for _, step := range []struct {
		cursor, expectedFirstIndex, expectedDroppedCount uint64
		expectedEventCount                               int
	}{
		{cursor: 3, expectedFirstIndex: 10, expectedDroppedCount: 7, expectedEventCount: 100},
		{cursor: eventRetentionCount, expectedFirstIndex: eventRetentionCount, expectedEventCount: 10},
		{cursor: 50, expectedFirstIndex: eventRetentionCount, expectedEventCount: 10},
		{cursor: eventRetentionCount + 11, expectedFirstIndex: eventRetentionCount, expectedEventCount: 10},
		{cursor: eventRetentionCount + 10, expectedFirstIndex: eventRetentionCount + 10},
	} {
		shard.advanceDeliveryCursor(step.cursor)
		batch, err := shard.readUndeliveredEvents(100)
		if err != nil || batch.FirstIndex != step.expectedFirstIndex || batch.DroppedCount != step.expectedDroppedCount || len(batch.Events) != step.expectedEventCount {
			t.Fatalf("step %+v: first index %d, %d dropped, %d events, error %v", step, batch.FirstIndex, batch.DroppedCount, len(batch.Events), err)
		}
	}
}
