package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each recovery continues from an arbitrary earlier state of the current history, or from none.
func TestCursorSkipsNoEventAcrossRecoveries(t *testing.T) {
	for seed := range uint64(200) {
		random, shard := rand.New(rand.NewPCG(seed, 0)), newTestShard()
		states, received, position := []*multiraft.State{shard.Fork(0)}, map[EventID]int{}, uint64(0)
		for range 100 {
			switch random.IntN(8) {
			case 0:
				states = states[:1+random.IntN(len(states))]
				shard.State = states[len(states)-1].Fork(shard.GetGeneration() + multiraft.Generation(1+random.IntN(4096)))
			case 1, 2:
				page, err := shard.listEvents(0, eventQuery{Position: position})
				requireNoError(t, err)
				position = page.NextPosition
				for _, event := range page.Events {
					received[event.ID]++
				}
				history, err := shard.listEvents(0, eventQuery{})
				requireNoError(t, err)
				for index, event := range history.Events {
					if received[event.ID] != 1 {
						t.Fatalf("seed %d: event %d was received %d times, expected once", seed, index, received[event.ID])
					}
				}
			default:
				shard.appendEvent(Event{ID: NewEventID()})
				states = append(states, shard.Fork(shard.GetGeneration()))
			}
		}
	}
}

func TestVersion1CursorAndEventIDsStayValid(t *testing.T) {
	shard := newTestShard()
	for second := range int64(3) {
		_, err := Machine{}.Apply(shard.State, wire.Encode(command{HostEvent: &Event{Event: vmrecord.Event{Time: time.Unix(second, 0)}}}))
		requireNoError(t, err)
	}
	const version1Position, expectedID = 2, "5-2-77359400"
	page, err := shard.listEvents(5, eventQuery{Position: version1Position})
	if err != nil || len(page.Events) != 1 || page.Events[0].ID != expectedID || page.NextPosition != 3 {
		t.Errorf("page is %+v with error %v, expected only event %s and position 3", page, err, expectedID)
	}
}

func TestExpiredEventsAreCountedAndTheirIDsForgotten(t *testing.T) {
	shard := newTestShard()
	for range EventRetentionCount + 10 {
		event := Event{ID: NewEventID()}
		requireNoError(t, shard.appendHostEvent(event, nil))
		requireNoError(t, shard.appendHostEvent(event, nil))
	}
	page, err := shard.listEvents(0, eventQuery{Position: 3})
	requireNoError(t, err)
	idCount := 0
	shard.Scan(eventIDPrefix, func(string, []byte) bool { idCount++; return true })
	if page.ExpiredCount != 7 || idCount != EventRetentionCount {
		t.Errorf("%d events expired and %d IDs are stored, expected 7 and %d", page.ExpiredCount, idCount, EventRetentionCount)
	}
}

func TestAcknowledgementOfEarlierGenerationSkipsNoDelivery(t *testing.T) {
	shard := newTestShard()
	shard.State = shard.Fork(1)
	shard.appendEvent(Event{ID: NewEventID()})
	_, err := Machine{}.Apply(shard.State, encodeCommand(command{DeliveryCursor: new(uint64(1)), Generation: new(multiraft.Generation(0))}))
	if batch, _ := shard.readUndeliveredEvents(0, 10); err == nil || len(batch.Events) != 1 {
		t.Errorf("%d events are undelivered after error %v, expected 1 and a rejection", len(batch.Events), err)
	}
}

func TestEventsOfOneVMKeepTheirOrderUnderClockSkew(t *testing.T) {
	newEvent := func(id EventID, vm string, second int64) Event {
		return Event{ID: id, VM: vm, Event: vmrecord.Event{Time: time.Unix(second, 0)}}
	}
	events := []Event{newEvent("evicted", "db", 10), newEvent("restarted", "db", 2), newEvent("created", "lobby", 5), newEvent("deleted", "lobby", 11)}
	events = mergeEvents([]eventPage{{Events: events}})
	if expected := []EventID{"created", "evicted", "restarted", "deleted"}; !slices.EqualFunc(events, expected, func(event Event, id EventID) bool { return event.ID == id }) {
		t.Errorf("events are %v, expected the order %v", events, expected)
	}
}

func TestRemovalOfAbandonedCreationEndsItsPublishedEvents(t *testing.T) {
	for _, isPublished := range []bool{false, true} {
		shard, entry := newTestShard(), Entry{Summary: newTestSummary(1), State: EntryAbandoned}
		var expected, actual []vmrecord.EventType
		if isPublished {
			shard.appendMissingEvents(&entry, entry.Record.Events)
			expected = []vmrecord.EventType{vmrecord.EventCreated, vmrecord.EventDeleted}
		}
		shard.putEntry(entry)
		requireNoError(t, shard.removeEntry(entryKey{VM: 1, ReportsAbandonment: true}))
		page, err := shard.listEvents(0, eventQuery{})
		for _, event := range page.Events {
			actual = append(actual, event.Type)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("events are %v with error %v, expected %v", actual, err, expected)
		}
	}
}

func TestEventsOfOneHostFromTwoShardsAreMergedByTime(t *testing.T) {
	newEvent := func(id EventID, second int64) Event {
		return Event{ID: id, Event: vmrecord.Event{Host: "spot-1", Time: time.Unix(second, 0)}}
	}
	events := mergeEvents([]eventPage{{Events: []Event{newEvent("launched", 1), newEvent("terminated", 9)}}, {Events: []Event{newEvent("revoked", 3), newEvent("released", 5)}}})
	if expected := []EventID{"launched", "revoked", "released", "terminated"}; !slices.EqualFunc(events, expected, func(event Event, id EventID) bool { return event.ID == id }) {
		t.Errorf("events are %v, expected the order %v", events, expected)
	}
}
