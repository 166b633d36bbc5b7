package vmrecord

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

// archivedRecord is a record with the state of its group.
type archivedRecord struct {
	Record
	t     *testing.T
	state *multiraft.State
}

func newBootedArchivedRecord(t *testing.T) *archivedRecord {
	r := &archivedRecord{Record: NewRecord(1, Spec{Name: "db"}, netip.Addr{}, Owner{Host: 1}, time.Now()), t: t, state: multiraft.NewState(nil)}
	r.applyCommand(Boot(r.Epoch, ids.New[ids.BootID]()))
	return r
}

func (r *archivedRecord) applyCommand(command Command) {
	r.t.Helper()
	if err := applyWithArchive(r.state, &r.Record, command); err != nil {
		r.t.Fatal(err)
	}
}

func (r *archivedRecord) restartGuest(count int) {
	for range count {
		r.applyCommand(Evict(r.Epoch, CauseHostFailure))
		r.applyCommand(Assign(r.Epoch, Owner{Host: 1}, 0))
		r.applyCommand(Boot(r.Epoch, ids.New[ids.BootID]()))
	}
}

func (r *archivedRecord) requireEventCount(expected int) {
	r.t.Helper()
	eventCount := len(r.Events)
	r.state.Scan(archivePrefix, func(string, []byte) bool { eventCount++; return true })
	if eventCount != expected || len(r.Events) > maxEventCount {
		r.t.Fatalf("the group has %d events, %d of them in the record; expected %d", eventCount, len(r.Events), expected)
	}
}

func TestArchiveKeepsEveryEventUntilTrimmed(t *testing.T) {
	record := newBootedArchivedRecord(t)
	record.restartGuest(1000)
	record.requireEventCount(2002)
	trim, _ := record.PlanTrim()
	record.restartGuest(10)
	record.applyCommand(trim)
	record.applyCommand(trim)
	record.requireEventCount(retainedEventCount + 20)
	if _, isDue := record.PlanTrim(); isDue {
		t.Error("another trim is due after 20 events")
	}
}

func TestVersion1RecordArchivesNothingUntilFirstTrim(t *testing.T) {
	record := newBootedArchivedRecord(t)
	record.OldestEventSequence = 0
	record.restartGuest(20)
	record.requireEventCount(maxEventCount)
	record.applyCommand(TrimEvents(0))
	record.restartGuest(20)
	record.requireEventCount(maxEventCount + 40)
}

func TestDeletedIsLastEvent(t *testing.T) {
	record := newBootedArchivedRecord(t)
	record.applyCommand(SetIntent(record.Revision, IntentDeleted))
	record.applyCommand(Release(record.Epoch, "", ""))
	record.applyCommand(ApplyRecovery(record.LastEpoch+1, RecoveryOutcome{}))
	expected := []EventType{EventCreated, EventStarted, EventStopped, EventDeleted}
	if !slices.EqualFunc(record.Events, expected, func(event Event, eventType EventType) bool { return event.Type == eventType }) {
		t.Errorf("events are %v, expected %v", record.Events, expected)
	}
}
