package catalog

import "testing"

func TestDeliveryCursorReportsDroppedEventsAndNeverMovesBack(t *testing.T) {
	shard := newTestShard()
	for range EventRetentionCount + 10 {
		shard.appendEvent(Event{VM: "lobby"})
	}
	for _, step := range []struct {
		cursor, expectedFirstIndex, expectedDroppedCount uint64
		expectedEventCount                               int
	}{
		{cursor: 3, expectedFirstIndex: 10, expectedDroppedCount: 7, expectedEventCount: 100},
		{cursor: EventRetentionCount, expectedFirstIndex: EventRetentionCount, expectedEventCount: 10},
		{cursor: 50, expectedFirstIndex: EventRetentionCount, expectedEventCount: 10},
		{cursor: EventRetentionCount + 11, expectedFirstIndex: EventRetentionCount, expectedEventCount: 10},
		{cursor: EventRetentionCount + 10, expectedFirstIndex: EventRetentionCount + 10},
	} {
		shard.advanceDeliveryCursor(step.cursor)
		batch, err := shard.readUndeliveredEvents(0, 100)
		if err != nil || batch.FirstIndex != step.expectedFirstIndex || batch.DroppedCount != step.expectedDroppedCount || len(batch.Events) != step.expectedEventCount {
			t.Fatalf("step %+v: first index %d, %d dropped, %d events, error %v", step, batch.FirstIndex, batch.DroppedCount, len(batch.Events), err)
		}
	}
}
