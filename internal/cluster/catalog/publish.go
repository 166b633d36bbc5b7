package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// maxHistoryPageLength bounds the events of one historyCommand.
const maxHistoryPageLength = 64

var errEventGap = wire.NewError("catalog.event_gap", "the history lacks earlier events of the VM")

// historyCommand appends the events that follow After in a VM's group.
type historyCommand struct {
	VM     ids.VMID               `cbor:"1,keyasint"`
	After  vmrecord.EventPosition `cbor:"2,keyasint"`
	Events []vmrecord.Event       `cbor:"3,keyasint"`
}

// PublishVM stores summary and adds the VM's new events to the history, after any that the history has
// missed or lost. It also restores a lost entry, which can change the VM's record: see confirmIdentity.
// It needs a local replica of the VM group, and returns ErrRemoved for a VM that was removed.
func (c *Client) PublishVM(ctx context.Context, summary Summary) (err error) {
	if summary.Record.IsDeleted() {
		err = c.publishSummary(ctx, summary) // A caller of DeleteVM is waiting.
	} else {
		err = c.publishBatched(ctx, summary)
	}
	if errors.Is(err, errUnconfirmed) || err == nil && (summary.Record.NeedsAddress() || c.NeedsConfirmation(summary.Record)) {
		if summary.Record, err = c.confirmIdentity(ctx, summary); err == nil {
			err = c.publishSummary(ctx, summary)
		}
	}
	if errors.Is(err, errEventGap) {
		if err = c.publishHistory(ctx, summary.Record); err == nil {
			err = c.publishSummary(ctx, summary)
		}
	}
	if err == nil && summary.Record.NeedsAddress() {
		return fmt.Errorf("VM %s: %w %s", summary.Record.Spec.Name, ErrNoAddresses, c.Network)
	}
	return err
}

// PublishRecord lets any host list a change before the leader of the VM group has published it. It
// fails wherever PublishVM would have to repair something.
func (c *Client) PublishRecord(ctx context.Context, record vmrecord.Record) error {
	return c.publishSummary(ctx, Summary{Record: record})
}

func (c *Client) publishSummary(ctx context.Context, summary Summary) error {
	return c.proposeCommand(ctx, GetShard(summary.Record.Spec.Name), command{Publish: &summary})
}

// publishHistory appends the events of the local replica of the VM group that the history lacks.
func (c *Client) publishHistory(ctx context.Context, record vmrecord.Record) error {
	shard := GetShard(record.Spec.Name)
	entry, err := runQuery[Entry](ctx, c, shard, query{VM: record.ID})
	if err != nil {
		return err
	}
	events, err := vmrecord.ListLocalEvents(c.Groups, record.ID)
	if err != nil {
		return err
	}
	position := entry.getEventPosition()
	for page := range slices.Chunk(entry.selectMissingEvents(events), maxHistoryPageLength) {
		if err := c.proposeCommand(ctx, shard, command{AppendHistory: &historyCommand{VM: record.ID, After: position, Events: page}}); err != nil {
			return err
		}
		position = page[len(page)-1].GetPosition()
	}
	return nil
}

func (e *Entry) getEventPosition() vmrecord.EventPosition {
	return vmrecord.EventPosition{Generation: e.EventGeneration, Sequence: e.EventSequence}
}

func (e *Entry) selectMissingEvents(events []vmrecord.Event) []vmrecord.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event vmrecord.Event) bool { return !e.getEventPosition().IsBefore(event.GetPosition()) })
}

// mayLackArchivedEvents reports whether the VM group may have events between the history's latest and
// those in record.
func (e *Entry) mayLackArchivedEvents(record vmrecord.Record) bool {
	if len(record.Events) == 0 || !record.HasEventArchive() {
		return false
	}
	predecessor := record.Events[0].GetPosition()
	predecessor.Sequence--
	return predecessor.Sequence >= record.OldestEventSequence && e.getEventPosition().IsBefore(predecessor)
}

// mergeSummary ignores the parts of other that are older than those of s, as those from a former leader
// may be. A summary without voters carries only a record.
func (s *Summary) mergeSummary(other Summary) {
	record := s.Record
	// A forced recovery of version 1 could reuse indexes, but not epochs.
	isNewer := record.IsOlderThan(other.Record)
	if len(other.Voters) > 0 && (other.ConfigIndex >= s.ConfigIndex || isNewer && other.Record.LastEpoch > record.LastEpoch) {
		*s = other
	}
	if s.Record = record; isNewer {
		s.Record = other.Record
	}
}

// publishSummary writes nothing if it returns an error.
func (s shardState) publishSummary(summary Summary) error {
	if s.isVersion1Command() {
		return s.publishVersion1Summary(summary)
	}
	record := summary.Record
	entry, err := s.getEntryByID(record.ID)
	isEmptied := record.Revision == 0 // See trimRecord.
	switch {
	case s.hasTombstone(record.ID):
		return s.rejectRemoved(record.ID)
	case errors.Is(err, ErrNotFound), entry.IsUnconfirmed, err == nil && !isEmptied && !entry.confirmsIdentity(record):
		return fmt.Errorf("VM %s with ID %s: %w", record.Spec.Name, record.ID, errUnconfirmed)
	case err != nil:
		return err
	case entry.mayLackArchivedEvents(record):
		return fmt.Errorf("VM %s: %w", record.Spec.Name, errEventGap)
	}
	s.appendMissingEvents(&entry, record.Events)
	entry.mergeSummary(summary)
	s.putEntry(entry)
	return nil
}

func (s shardState) appendHistory(request historyCommand) error {
	entry, err := s.getEntryByID(request.VM)
	if err != nil {
		return err
	}
	if entry.getEventPosition().IsBefore(request.After) {
		return fmt.Errorf("VM %s: %w", entry.Record.Spec.Name, errEventGap)
	}
	s.appendMissingEvents(&entry, request.Events)
	s.putEntry(entry)
	return nil
}

func (s shardState) appendMissingEvents(entry *Entry, events []vmrecord.Event) {
	for _, event := range entry.selectMissingEvents(events) {
		s.appendVMEvent(entry.Record, event)
		entry.EventGeneration, entry.EventSequence = event.Generation, event.Sequence
	}
}
