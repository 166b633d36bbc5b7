package vmrecord

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

// maxEventCount bounds Record.Events. Older events are in the archive.
const maxEventCount = 12

// RecoveryWarning is the message of EventRecovered. No survivor can prove that it was current.
const RecoveryWarning = "rebuilt from a minority of its hosts; disk writes and changes that only the lost hosts stored are gone"

// EventType is the type field of the API's Event.
type EventType string

// The event types.
const (
	EventCreated          EventType = "created"
	EventStarted          EventType = "started"
	EventRestarted        EventType = "restarted"
	EventMigrated         EventType = "migrated"
	EventMigrationAborted EventType = "migration_aborted"
	EventEvicted          EventType = "evicted"
	EventStopped          EventType = "stopped"
	EventDeleted          EventType = "deleted"
	EventCapacityNeeded   EventType = "capacity_needed"
	EventDiskLost         EventType = "disk_lost"
	EventDiskDamaged      EventType = "disk_damaged"
	EventRecovered        EventType = "recovered"
	EventRecoveryBlocked  EventType = "recovery_blocked"
	EventHostRevoked      EventType = "host_revoked"
	EventHostDraining     EventType = "host_draining"
	EventHostReleased     EventType = "host_released"
	EventHostNoticeEnded  EventType = "host_notice_ended"
	EventHostDrainEnded   EventType = "host_drain_ended"
	EventHostDown         EventType = "host_down"
	EventHostDegraded     EventType = "host_degraded"
	EventHostRecovered    EventType = "host_recovered"
	EventConflict         EventType = "conflict"
	EventCatalogRecovered EventType = "catalog_recovered"
	EventAPIChange        EventType = "api_change"
	EventMoveComing       EventType = "move_coming"
	EventRestartExpected  EventType = "restart_expected"
	EventSuspendExpected  EventType = "suspend_expected"
	EventSuspended        EventType = "suspended"
	EventResumed          EventType = "resumed"
	EventDraining         EventType = "draining"
	EventRollout          EventType = "rollout"
	EventHostLaunched     EventType = "host_launched"
	EventHostLaunchFailed EventType = "host_launch_failed"
	EventHostTerminated   EventType = "host_terminated"
)

// EventTypes lists every EventType.
var EventTypes = []EventType{
	EventCreated, EventStarted, EventRestarted, EventMigrated, EventMigrationAborted, EventEvicted, EventStopped, EventDeleted,
	EventCapacityNeeded, EventDiskLost, EventDiskDamaged, EventRecovered, EventHostRevoked, EventHostDraining, EventHostReleased,
	EventHostNoticeEnded, EventHostDrainEnded, EventHostDown, EventHostDegraded, EventHostRecovered, EventConflict, EventCatalogRecovered,
	EventAPIChange, EventMoveComing, EventRestartExpected, EventRecoveryBlocked, EventDraining, EventRollout,
	EventHostLaunched, EventHostLaunchFailed, EventHostTerminated, EventSuspendExpected, EventSuspended, EventResumed,
}

// Cause says why a VM lost its memory. It is empty for a requested stop.
type Cause string

// The causes.
const (
	CauseHostFailure     Cause = "host_failure"
	CauseAgentRestart    Cause = "agent_restart"
	CauseMissedDeadline  Cause = "missed_deadline"
	CauseGuestExit       Cause = "guest_exit"
	CausePostcopyFailure Cause = "postcopy_failure"
	CauseStartFailure    Cause = "start_failure"
	CauseDiskFailure     Cause = "disk_failure"
	CauseRecovery        Cause = "recovery"
	CauseRequested       Cause = "requested"
	// The guest's process still existed at these failures.
	CauseGuestPanic        Cause = "guest_panic"
	CauseGuestWatchdog     Cause = "guest_watchdog"
	CauseGuestUnresponsive Cause = "guest_unresponsive"
	CauseProbeFailure      Cause = "probe_failure"
	// These end a suspended guest. A stop, a restart or a rollout cancels a suspension.
	CauseSavedStateLost     Cause = "saved_state_lost"
	CauseSuspendTimeout     Cause = "suspend_timeout"
	CauseSuspensionCanceled Cause = "suspension_canceled"
	// CauseCreateRefused marks the capacity_needed event of a VM that was not created.
	CauseCreateRefused Cause = "create_refused"
)

// Event is a durable report of a change.
type Event struct {
	// Sequence numbers the events of one VM from 1. It is zero for host events.
	Sequence     uint64     `cbor:"1,keyasint,omitempty" v1:"Sequence"`
	Time         time.Time  `cbor:"2,keyasint" v1:"Time"`
	Type         EventType  `cbor:"3,keyasint" v1:"Type"`
	Host         string     `cbor:"4,keyasint,omitempty" v1:"Host"`
	PreviousHost string     `cbor:"5,keyasint,omitempty" v1:"PreviousHost"`
	Cause        Cause      `cbor:"6,keyasint,omitempty" v1:"Cause"`
	Message      string     `cbor:"7,keyasint,omitempty" v1:"Message"`
	Epoch        ids.Epoch  `cbor:"8,keyasint,omitempty" v1:"Epoch"`
	BootID       ids.BootID `cbor:"9,keyasint,omitempty" v1:"BootID"`
	// Generation is that of the VM group. See EventPosition.
	Generation multiraft.Generation `cbor:"10,keyasint,omitempty"`
}

// getLatestEvent returns the zero Event if there is none.
func (r *Record) getLatestEvent() Event {
	if len(r.Events) == 0 {
		return Event{}
	}
	return r.Events[len(r.Events)-1]
}

// GetFailureCause returns the cause of the end of the guest of bootID. It is empty after a stop, or if the event is archived.
func (r *Record) GetFailureCause(bootID ids.BootID) Cause {
	for _, event := range r.Events {
		if bootID != 0 && event.BootID == bootID && slices.Contains([]EventType{EventStopped, EventEvicted, EventRecovered, EventRecoveryBlocked}, event.Type) {
			return event.Cause
		}
	}
	return ""
}

// reportDeletion appends deleted once the guest has ended. A record of version 1 has it from setIntent.
func (r *Record) reportDeletion(now time.Time) {
	if r.IsDeleted() && r.HasEventArchive() {
		r.appendEvent(now, Event{Type: EventDeleted})
	}
}

// appendEvent completes event from the record's current state.
func (r *Record) appendEvent(now time.Time, event Event) {
	latest := r.getLatestEvent()
	if latest.Type == EventDeleted && r.HasEventArchive() {
		return
	}
	event.Generation, event.Sequence = r.Generation, latest.Sequence+1
	event.Time, event.Host, event.Epoch, event.BootID = now, r.Owner.Name, r.Epoch, r.BootID
	r.Events = append(r.Events[max(0, len(r.Events)+1-maxEventCount):], event)
}
