package vmrecord

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
)

// An event that leaves Record.Events moves to the archive, which has one key of the group's state per
// event. It stays there until the catalog has it, so an outage of the catalog loses no event and does
// not enlarge the record.
const (
	archivePrefix = "event/" // + sequence in hexadecimal: Event
	// retainedEventCount published events are kept, from which a recovered catalog restores its history.
	retainedEventCount = 128
	// minTrimmedEventCount amortizes the commit that trims the archive.
	minTrimmedEventCount = 32
)

// EventPosition orders the events of one VM. A forced recovery can reuse sequence numbers, but only in a
// higher generation.
type EventPosition struct {
	Generation multiraft.Generation `cbor:"1,keyasint,omitempty"`
	Sequence   uint64               `cbor:"2,keyasint,omitempty"`
}

// IsBefore reports whether p precedes other.
func (p EventPosition) IsBefore(other EventPosition) bool {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Sequence, other.Sequence)) < 0
}

// GetPosition returns the position of e among the events of its VM.
func (e Event) GetPosition() EventPosition {
	return EventPosition{Generation: e.Generation, Sequence: e.Sequence}
}

// HasEventArchive is false for a record of version 1 until its first TrimEvents.
func (r *Record) HasEventArchive() bool { return r.OldestEventSequence != 0 }

// TrimEvents removes the archived events before oldestSequence. It changes no revision.
func TrimEvents(oldestSequence uint64) Command {
	return Command{Operation: operationTrimEvents, Time: time.Now(), EventSequence: oldestSequence}
}

// PlanTrim returns the command, if one is due, that may follow the publication of all events of r.
func (r *Record) PlanTrim() (command Command, isDue bool) {
	nextSequence := r.getLatestEvent().Sequence + 1
	if nextSequence < r.OldestEventSequence+retainedEventCount+minTrimmedEventCount {
		return Command{}, false
	}
	return TrimEvents(nextSequence - retainedEventCount), true
}

func (r *Record) trimEvents(command Command) error {
	firstSequence := uint64(1)
	if len(r.Events) > 0 {
		firstSequence = r.Events[0].Sequence
	}
	r.OldestEventSequence = min(max(cmp.Or(r.OldestEventSequence, firstSequence), command.EventSequence), firstSequence)
	return errNoChange
}

// applyWithArchive is Apply for a record whose group has state.
func applyWithArchive(state *multiraft.State, record *Record, command Command) error {
	if !record.HasEventArchive() {
		return Apply(record, command)
	}
	record.Generation = state.GetGeneration()
	previousEvents, previousOldestSequence := slices.Clone(record.Events), record.OldestEventSequence
	if err := Apply(record, command); err != nil {
		return err
	}
	for _, event := range previousEvents {
		if event.Sequence < record.Events[0].Sequence {
			state.Put(formatArchiveKey(event.Sequence), wire.Encode(event))
		}
	}
	for sequence := previousOldestSequence; sequence < record.OldestEventSequence; sequence++ {
		state.Delete(formatArchiveKey(sequence))
	}
	return nil
}

func formatArchiveKey(sequence uint64) string { return fmt.Sprintf("%s%016x", archivePrefix, sequence) }

// ListLocalEvents returns all events in the local replica of the VM's group, oldest first.
func ListLocalEvents(groups *multiraft.Node, vm ids.VMID) (events []Event, err error) {
	if !groups.ViewLocal(vm.GetGroup(ids.KindVM), func(_ multiraft.GroupInfo, state *multiraft.State) { events, err = listEvents(state) }) {
		return nil, fmt.Errorf("this host has no replica of group %s", vm.GetGroup(ids.KindVM))
	}
	return events, err
}

func listEvents(state *multiraft.State) (events []Event, err error) {
	state.Scan(archivePrefix, func(_ string, data []byte) bool {
		var event Event
		event, err = wire.Decode[Event](data)
		events = append(events, event)
		return err == nil
	})
	record, recordErr := Type.DecodeState(state)
	return append(events, record.Events...), cmp.Or(err, recordErr)
}
