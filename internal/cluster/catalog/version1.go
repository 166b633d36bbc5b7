package catalog

import (
	"errors"
	"fmt"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// This file replays the log entries of version 1 whose operations have other rules now. Their effect
// must not change, because another replica may have applied them before the upgrade.

func (s shardState) publishVersion1Summary(summary Summary) error {
	record := summary.Record
	entry, err := s.getEntryByID(record.ID)
	if errors.Is(err, ErrNotFound) && s.isRestorableInVersion1(summary) {
		s.putClaim(record.Address, record.ID)
		entry, err = Entry{State: EntryActive}, nil
	}
	if err != nil {
		return err
	}
	for _, event := range record.Events {
		if entry.Record.IsOlderThan(record) && (event.Sequence > entry.EventSequence || event.Epoch > entry.Record.LastEpoch) {
			s.appendVMEvent(record, event)
			entry.EventSequence = event.Sequence
		}
	}
	entry.mergeSummary(summary)
	s.putEntry(entry)
	return nil
}

func (s shardState) isRestorableInVersion1(summary Summary) bool {
	record := summary.Record
	return !s.hasTombstone(record.ID) && len(summary.Voters) > 0 && record.Revision > 0 && record.Intent != vmrecord.IntentDeleted &&
		s.Get(entryPrefix+record.Spec.Name) == nil && !s.isClaimed(record.Address)
}

// appendVersion1HostEvent drops an immediate repetition, as a retried proposal is.
func (s shardState) appendVersion1HostEvent(event Event) {
	// Replicas can hold the same event in the encodings of different versions.
	last, _ := wire.Decode[Event](s.Get(lastHostEventKey)) // An absent event is zero.
	if encoded := wire.Encode(event); string(encoded) != string(wire.Encode(last)) {
		s.Put(lastHostEventKey, encoded)
		s.appendEvent(event)
	}
}

// formatVersion1EventID returns the ID under which the webhook of version 1 delivered an event.
func formatVersion1EventID(shard Shard, index uint64, event Event) EventID {
	return EventID(fmt.Sprintf("%d-%d-%x", shard, index, event.Time.UnixNano()))
}
