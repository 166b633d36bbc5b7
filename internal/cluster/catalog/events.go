package catalog

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// cursorIndexBits is the number of low bits of a Cursor element that hold the index.
const cursorIndexBits = 40

const maxEventLabelBytes = 2 << 10

// EventID identifies an event. An event that a recovery adds to the history again keeps its ID.
type EventID string

// NewEventID returns a random ID.
func NewEventID() EventID { return formatEventID(ids.New[uint64]()) }

// DeriveEventID returns the same ID for the same text.
func DeriveEventID(text string) EventID { return formatEventID(xxh3.HashString(text)) }

func formatEventID(value uint64) EventID { return EventID(fmt.Sprintf("%016x", value)) }

// Event is an event in a shard's history. VM is empty for the events of hosts and of the catalog.
type Event struct {
	VM             string `cbor:"1,keyasint,omitempty" v1:"VM"`
	vmrecord.Event `cbor:"2,keyasint" v1:"*"`
	// Demand is set for capacity_needed, and for the first host_revoked of a notice.
	Demand *Demand `cbor:"3,keyasint,omitempty" v1:"Demand"`
	ID     EventID `cbor:"4,keyasint,omitempty"`
	// VMID or HostID identifies the subject, whose name may be reused.
	VMID   ids.VMID   `cbor:"5,keyasint,omitempty"`
	HostID ids.HostID `cbor:"6,keyasint,omitempty"`
	// Address and Labels are set by the shard. Labels is left out if it exceeds maxEventLabelBytes.
	Address netip.Addr        `cbor:"261,keyasint,omitzero"`
	Labels  map[string]string `cbor:"262,keyasint,omitempty"`
	// RestartTime is set for restart_expected.
	RestartTime time.Time `cbor:"263,keyasint,omitzero"`
}

// FormatAddress returns an empty string for an event without an address.
func (e Event) FormatAddress() string {
	text, _ := e.Address.MarshalText() // It never fails.
	return string(text)
}

func (e *Event) describeVM(record vmrecord.Record) {
	if e.VMID, e.Address = record.ID, record.Address; len(wire.Encode(record.Spec.Labels)) <= maxEventLabelBytes {
		e.Labels = record.Spec.Labels
	}
}

// GetShard returns the shard whose history holds the events of e's VM or host.
func (e Event) GetShard() Shard { return GetShard(e.getSubject()) }

func (e Event) getSubject() string {
	if e.Type == vmrecord.EventAPIChange {
		return string(e.ID) // This spreads them over all shards.
	}
	return cmp.Or(e.VM, e.Host)
}

// Cursor holds, for each shard, the generation that appended its latest event and, in the low
// cursorIndexBits, the index of its next event.
type Cursor [ShardCount]uint64

// History is a part of the event history.
type History struct {
	// Events is ordered by time, except that the events of one VM or host keep the order in which they
	// happened, whatever the clocks that stamped them.
	Events []Event
	// Next does not advance in the shards that have an error.
	Next Cursor
	// ExpiredCount is the number of events after the requested cursor that retention has removed.
	ExpiredCount uint64
}

type eventQuery struct {
	VM       string `cbor:"1,keyasint,omitempty"`
	Position uint64 `cbor:"2,keyasint,omitempty"`
}

type eventPage struct {
	Events       []Event `cbor:"1,keyasint,omitempty"`
	NextPosition uint64  `cbor:"2,keyasint,omitempty"`
	ExpiredCount uint64  `cbor:"3,keyasint,omitempty"`
}

// AppendEvent adds an event that no VM record holds: one about a host, a refused creation or a warning. If the
// event has an ID, a repetition has no effect.
func (c *Client) AppendEvent(ctx context.Context, event Event) error {
	event.ID = cmp.Or(event.ID, NewEventID())
	return c.proposeCommand(ctx, event.GetShard(), command{HostEvent: &event, EventSubject: c.describeSubject(event)})
}

// ListEvents returns the events from cursor on, of one VM or of everything, in the shards that answer.
func (c *Client) ListEvents(ctx context.Context, vm string, cursor Cursor) (History, ShardErrors) {
	history := History{Next: cursor}
	pages, errs := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]eventPage, error) {
		if vm != "" && shard != GetShard(vm) {
			return nil, nil
		}
		page, err := runQuery[eventPage](ctx, c, shard, query{Events: &eventQuery{VM: vm, Position: cursor[shard]}})
		if err != nil {
			return nil, err
		}
		history.Next[shard] = page.NextPosition
		return []eventPage{page}, nil
	})
	for _, page := range pages {
		history.ExpiredCount += page.ExpiredCount
	}
	history.Events = mergeEvents(pages)
	return history, errs
}

// NewRefusalEvent returns the event for a VM of spec that was not created because of createErr.
func NewRefusalEvent(spec vmrecord.Spec, createErr error) Event {
	return Event{
		VM: spec.Name, Demand: &Demand{MemoryBytes: spec.MemoryBytes, DiskBytes: spec.DiskBytes},
		Event: vmrecord.Event{Time: time.Now(), Type: vmrecord.EventCapacityNeeded, Cause: vmrecord.CauseCreateRefused, Message: createErr.Error()},
	}
}

// mergeEvents sorts each event by the latest time of its subject up to that event in its shard. Only a shard orders
// events, and format version 4 has put the pool events of a host into another shard than its own.
func mergeEvents(pages []eventPage) (events []Event) {
	sortTimes := map[EventID]time.Time{}
	for _, page := range pages {
		latestTimes := map[string]time.Time{}
		for _, event := range page.Events {
			subject := event.getSubject()
			if event.Time.After(latestTimes[subject]) || subject == "" {
				latestTimes[subject] = event.Time
			}
			sortTimes[event.ID] = latestTimes[subject]
		}
		events = append(events, page.Events...)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return sortTimes[a.ID].Compare(sortTimes[b.ID]) })
	return events
}

func formatEventKey(index uint64) string { return fmt.Sprintf("%s%016x", eventPrefix, index) }

func formatGenerationStartKey(generation multiraft.Generation) string {
	return fmt.Sprintf("%s%08x", generationStartPrefix, uint64(generation))
}

func (s shardState) getOldestEventIndex() uint64 {
	nextIndex := s.getCounter(nextEventKey)
	return nextIndex - min(nextIndex, EventRetentionCount)
}

func (s shardState) getEvent(shard Shard, index uint64) (Event, error) {
	event, err := wire.Decode[Event](s.Get(formatEventKey(index)))
	if event.ID == "" {
		event.ID = formatVersion1EventID(shard, index, event)
	}
	return event, err
}

func (s shardState) appendEvent(event Event) {
	index := s.getCounter(nextEventKey)
	if generation := s.GetGeneration(); uint64(generation) != s.getCounter(eventGenerationKey) && !s.isVersion1Command() {
		s.Put(eventGenerationKey, wire.Encode(generation))
		s.Put(formatGenerationStartKey(generation), wire.Encode(index))
	}
	s.Put(formatEventKey(index), wire.Encode(event))
	s.Put(nextEventKey, wire.Encode(index+1))
	if index >= EventRetentionCount {
		expiredKey := formatEventKey(index - EventRetentionCount)
		if expired, _ := wire.Decode[Event](s.Get(expiredKey)); expired.ID != "" && expired.Sequence == 0 {
			s.Delete(eventIDPrefix + string(expired.ID))
		}
		s.Delete(expiredKey)
	}
}

func (s shardState) appendVMEvent(record vmrecord.Record, event vmrecord.Event) {
	converted := Event{VM: record.Spec.Name, Event: event}
	if event.Type == vmrecord.EventCapacityNeeded {
		converted.Demand = &Demand{MemoryBytes: record.Spec.MemoryBytes}
	}
	if !s.isVersion1Command() {
		converted.ID = computeVMEventID(record.ID, event)
		converted.describeVM(record)
	}
	s.appendEvent(converted)
}

// computeVMEventID gives a deletion the same ID whether the VM's record or removeEntry reports it.
func computeVMEventID(vm ids.VMID, event vmrecord.Event) EventID {
	position := event.GetPosition()
	if event.Type == vmrecord.EventDeleted {
		position = vmrecord.EventPosition{}
	}
	return DeriveEventID(fmt.Sprintf("%s/%d/%d", vm, position.Generation, position.Sequence))
}

func (s shardState) appendHostEvent(event Event, subject *HostEntry) error {
	key := eventIDPrefix + string(event.ID)
	if event.VMID != 0 {
		// A warning must not follow the event of which it warns.
		entry, _ := s.getEntryByID(event.VMID)
		if entry.Record.ID == 0 || entry.Record.Epoch > event.Epoch || entry.Record.Epoch == event.Epoch && !entry.Record.HasOwner() {
			return nil
		}
		event.describeVM(entry.Record)
	}
	if s.isVersion1Command() {
		s.appendVersion1HostEvent(event)
	} else if s.Get(key) == nil {
		s.Put(key, []byte{1})
		s.appendEvent(event)
		return s.updateHost(event, subject)
	}
	return nil
}

// findEventIndex converts an element of a Cursor. The generations after the cursor's may have continued
// from a shorter history, so it moves back to the first event that they appended.
func (s shardState) findEventIndex(position uint64) uint64 {
	index, cursorKey := position&(1<<cursorIndexBits-1), formatGenerationStartKey(multiraft.Generation(position>>cursorIndexBits))
	s.Scan(generationStartPrefix, func(key string, _ []byte) bool {
		if key > cursorKey {
			index = min(index, s.getCounter(key))
		}
		return true
	})
	return index
}

func (s shardState) listEvents(shard Shard, request eventQuery) (eventPage, error) {
	requestedIndex, nextIndex := s.findEventIndex(request.Position), s.getCounter(nextEventKey)
	firstIndex := max(requestedIndex, s.getOldestEventIndex())
	page := eventPage{NextPosition: s.getCounter(eventGenerationKey)<<cursorIndexBits | nextIndex, ExpiredCount: firstIndex - requestedIndex}
	for index := firstIndex; index < nextIndex; index++ {
		event, err := s.getEvent(shard, index)
		if err != nil {
			return eventPage{}, err
		}
		if request.VM == "" || request.VM == event.VM {
			page.Events = append(page.Events, event)
		}
	}
	return page, nil
}
