package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/klauspost/compress/s2"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// The keys of a shard's state.
const (
	entryPrefix      = "vm/"      // + name: Entry
	namePrefix       = "name/"    // + VM ID: name
	addressPrefix    = "address/" // + address: present while allocated
	pendingPrefix    = "pending/" // + name: present while the entry is not EntryActive
	eventPrefix      = "event/"   // + index in hexadecimal: Event
	nextAddressKey   = "next-address"
	nextEventKey     = "next-event"
	lastHostEventKey = "last-host-event"

	tombstonePrefix     = "tombstone/"      // + VM ID: present for a recently removed VM
	tombstoneSlotPrefix = "tombstone-slot/" // + index in a ring: VM ID
	tombstoneCountKey   = "tombstone-count"
)

// command has exactly one operation field set.
type command struct {
	Register  *registerCommand `cbor:"1,keyasint,omitempty" v1:"Register"`
	SetState  *stateCommand    `cbor:"2,keyasint,omitempty" v1:"SetState"`
	Publish   *Summary         `cbor:"3,keyasint,omitempty" v1:"Publish"`
	Unstage   *entryKey        `cbor:"50,keyasint,omitempty"`
	Remove    *entryKey        `cbor:"4,keyasint,omitempty" v1:"Remove"`
	HostEvent *Event           `cbor:"5,keyasint,omitempty" v1:"HostEvent"`
	// PublishBatch is the encoding of a []Summary, compressed with DEFLATE.
	PublishBatch []byte `cbor:"6,keyasint,omitempty" v1:"PublishBatch"`
	// DeliveryCursor is the index of the first event that the webhook has not acknowledged.
	DeliveryCursor *uint64         `cbor:"7,keyasint,omitempty" v1:"DeliveryCursor"`
	SetSetting     *settingCommand `cbor:"8,keyasint,omitempty"`
}

type entryKey struct {
	Name string   `cbor:"1,keyasint" v1:"Name"`
	VM   ids.VMID `cbor:"2,keyasint" v1:"VM"`
}

type registerCommand struct {
	Summary Summary      `cbor:"1,keyasint" v1:"Summary"`
	Network netip.Prefix `cbor:"2,keyasint" v1:"Network"`
}

type stateCommand struct {
	Key   entryKey   `cbor:"1,keyasint" v1:"Key"`
	State EntryState `cbor:"2,keyasint" v1:"State"`
}

// query has exactly one operation field set.
type query struct {
	Name        string      `cbor:"1,keyasint,omitempty"`
	ListEntries bool        `cbor:"2,keyasint,omitempty"`
	Events      *eventQuery `cbor:"3,keyasint,omitempty"`
	// UndeliveredCount is the maximum length of the Batch to return.
	UndeliveredCount uint64 `cbor:"4,keyasint,omitempty"`
	Settings         bool   `cbor:"5,keyasint,omitempty"`
}

type eventQuery struct {
	VM         string `cbor:"1,keyasint"`
	FirstIndex uint64 `cbor:"2,keyasint"`
}

type eventPage struct {
	Events    []Event `cbor:"1,keyasint"`
	NextIndex uint64  `cbor:"2,keyasint"`
}

// Machine is the state machine of every shard.
type Machine struct{}

// Apply implements multiraft.Machine.
func (Machine) Apply(state *multiraft.State, data []byte) ([]byte, error) {
	request, err := wire.Decode[command](data)
	if err != nil {
		return nil, err
	}
	shard := shardState{state}
	switch {
	case request.Register != nil:
		entry, err := shard.registerEntry(*request.Register)
		return wire.Encode(entry), err
	case request.SetState != nil:
		return nil, shard.setEntryState(*request.SetState)
	case request.Publish != nil:
		return nil, shard.publishSummary(*request.Publish)
	case request.PublishBatch != nil:
		rejections, err := shard.publishBatch(request.PublishBatch)
		return wire.Encode(rejections), err
	case request.Unstage != nil:
		return nil, shard.unstageEntry(*request.Unstage)
	case request.Remove != nil:
		return nil, shard.removeEntry(*request.Remove)
	case request.DeliveryCursor != nil:
		shard.advanceDeliveryCursor(*request.DeliveryCursor)
		return nil, nil
	case request.SetSetting != nil:
		return nil, shard.setSetting(*request.SetSetting)
	case request.HostEvent != nil:
		shard.appendHostEvent(*request.HostEvent)
		return nil, nil
	}
	return nil, fmt.Errorf("catalog command has no known operation: %w", wire.ErrUnknownFormat)
}

// Query implements multiraft.Machine. Results are compressed, because listings repeat much text.
func (Machine) Query(state *multiraft.State, data []byte) ([]byte, error) {
	request, err := wire.Decode[query](data)
	if err != nil {
		return nil, err
	}
	shard := shardState{state}
	var result any
	switch {
	case request.ListEntries:
		var entries [][]byte
		state.Scan(entryPrefix, func(_ string, value []byte) bool {
			entries = append(entries, value)
			return true
		})
		result = entries
	case request.UndeliveredCount > 0:
		result, err = shard.readUndeliveredEvents(request.UndeliveredCount)
	case request.Settings:
		result, err = shard.listSettings()
	case request.Events != nil:
		result, err = shard.listEvents(*request.Events)
	default:
		result, err = shard.getEntry(request.Name)
	}
	return s2.Encode(nil, wire.Encode(result)), err //nolint:staticcheck // s2 is deprecated, but its format is stable.
}

type shardState struct{ *multiraft.State }

func (s shardState) getEntry(name string) (Entry, error) {
	data := s.Get(entryPrefix + name)
	if data == nil {
		return Entry{}, fmt.Errorf("VM %.80q: %w", name, ErrNotFound)
	}
	return wire.Decode[Entry](data)
}

// getMatchingEntry returns ErrNotFound if the name now belongs to another VM.
func (s shardState) getMatchingEntry(key entryKey) (Entry, error) {
	entry, err := s.getEntry(key.Name)
	if err == nil && entry.Record.ID != key.VM {
		err = fmt.Errorf("VM %s with ID %s: %w", key.Name, key.VM, ErrNotFound)
	}
	return entry, err
}

func (s shardState) putEntry(entry Entry) {
	name := entry.Record.Spec.Name
	entry.Record.Events = nil
	s.Put(entryPrefix+name, wire.Encode(entry))
	if entry.State == EntryActive {
		s.Delete(pendingPrefix + name)
	} else {
		s.Put(pendingPrefix+name, []byte{1})
	}
}

func (s shardState) getCounter(key string) uint64 {
	value, _ := wire.Decode[uint64](s.Get(key)) // An absent counter is zero.
	return value
}

// registerEntry returns the existing entry of the name, or creates one.
func (s shardState) registerEntry(request registerCommand) (Entry, error) {
	name := request.Summary.Record.Spec.Name
	if entry, err := s.getEntry(name); !errors.Is(err, ErrNotFound) {
		return entry, err
	}
	entry := Entry{Summary: request.Summary}
	var err error
	if entry.Record.Address, err = s.allocateAddress(GetShard(name), request.Network); err != nil {
		return Entry{}, err
	}
	s.Put(namePrefix+entry.Record.ID.String(), []byte(name))
	s.putEntry(entry)
	return entry, nil
}

// allocateAddress searches round-robin, so that a freed address is reused as late as possible.
func (s shardState) allocateAddress(shard Shard, network netip.Prefix) (netip.Addr, error) {
	index := s.getCounter(nextAddressKey)
	for wrapCount := 0; wrapCount < 2; {
		address, ok := shard.getAddress(network, index)
		if !ok {
			index, wrapCount = 0, wrapCount+1
			continue
		}
		index++
		if key := addressPrefix + address.String(); s.Get(key) == nil {
			s.Put(key, []byte{1})
			s.Put(nextAddressKey, wire.Encode(index))
			return address, nil
		}
	}
	return netip.Addr{}, fmt.Errorf("%w %s (catalog shard %d)", ErrNoAddresses, network, shard)
}

func (s shardState) setEntryState(request stateCommand) error {
	entry, err := s.getMatchingEntry(request.Key)
	if err != nil {
		return err
	}
	if entry.State != EntryCreating && entry.State != request.State {
		return fmt.Errorf("the creation of VM %s has already ended: %w", request.Key.Name, vmrecord.ErrConflict)
	}
	entry.State = request.State
	s.putEntry(entry)
	return nil
}

// publishSummary ignores the parts of summary that are older than the stored ones, as those from a
// former leader may be. A summary without voters carries only a record.
func (s shardState) publishSummary(summary Summary) error {
	record := summary.Record
	entry, err := s.getMatchingEntry(entryKey{Name: record.Spec.Name, VM: record.ID})
	if errors.Is(err, ErrNotFound) {
		entry, err = s.restoreEntry(summary)
	}
	if err != nil {
		return err
	}
	// A forced recovery can lose entries and reuse their revisions and indexes, but not their epochs.
	stored := entry.Record
	if len(summary.Voters) > 0 && (summary.ConfigIndex >= entry.ConfigIndex || record.LastEpoch > stored.LastEpoch) {
		entry.Summary = summary
		entry.Record = stored
	}
	if entry.isOlderThan(record) {
		for _, event := range record.Events {
			if entry.lacksEvent(event) {
				s.appendEvent(newVMEvent(record.Spec, event))
				entry.EventSequence = event.Sequence
			}
		}
		entry.Record = record
	}
	s.putEntry(entry)
	return nil
}

func (e *Entry) isOlderThan(record vmrecord.Record) bool {
	return cmp.Or(cmp.Compare(record.LastEpoch, e.Record.LastEpoch), cmp.Compare(record.Revision, e.Record.Revision)) > 0
}

func (e *Entry) lacksEvent(event vmrecord.Event) bool {
	return event.Sequence > e.EventSequence || event.Epoch > e.Record.LastEpoch
}

func (s shardState) removeEntry(key entryKey) error {
	s.addTombstone(key.VM)
	entry, err := s.getMatchingEntry(key)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	s.Delete(addressPrefix + entry.Record.Address.String())
	s.Delete(namePrefix + key.VM.String())
	s.Delete(entryPrefix + key.Name)
	s.Delete(pendingPrefix + key.Name)
	return nil
}

func formatEventKey(index uint64) string { return fmt.Sprintf("%s%016x", eventPrefix, index) }

func (s shardState) appendEvent(event Event) {
	index := s.getCounter(nextEventKey)
	s.Put(formatEventKey(index), wire.Encode(event))
	s.Put(nextEventKey, wire.Encode(index+1))
	if index >= eventRetentionCount {
		s.Delete(formatEventKey(index - eventRetentionCount))
	}
}

// appendHostEvent drops an immediate repetition, as a retried proposal is.
func (s shardState) appendHostEvent(event Event) {
	// Replicas can hold the same event in the encodings of different versions.
	last, _ := wire.Decode[Event](s.Get(lastHostEventKey)) // An absent event is zero.
	if encoded := wire.Encode(event); string(encoded) != string(wire.Encode(last)) {
		s.Put(lastHostEventKey, encoded)
		s.appendEvent(event)
	}
}

func (s shardState) listEvents(request eventQuery) (eventPage, error) {
	page := eventPage{NextIndex: s.getCounter(nextEventKey)}
	for index := max(request.FirstIndex, page.NextIndex-min(page.NextIndex, eventRetentionCount)); index < page.NextIndex; index++ {
		event, err := wire.Decode[Event](s.Get(formatEventKey(index)))
		if err != nil {
			return eventPage{}, err
		}
		if request.VM == "" || request.VM == event.VM {
			page.Events = append(page.Events, event)
		}
	}
	return page, nil
}
