// Package vmrecord is the state machine of a VM's Raft group: the one commit point for the
// VM's ownership. The disk and address groups copy the owner and epoch from it.
//
// Invariants:
//   - Each epoch has at most one owner, and Epoch only increases.
//   - A migration is identified by the epoch that its target will run under. It ends by exactly
//     one of CommitMigration, AbortMigration, a later BeginMigration or the end of Epoch.
//   - BootID changes only together with a started or restarted event.
//   - Unfenced is true from a forced eviction until an owner has waited out the route leases.
//
// A command can be applied more than once, so each is a compare-and-swap that is idempotent or
// is rejected on repetition.
package vmrecord

import (
	"net/netip"
	"time"

	"evac/internal/base/ids"
)

// Intent is the state that the operator asked for.
type Intent uint8

// The values are part of the disk format.
const (
	IntentRunning Intent = iota
	IntentStopped
	IntentDeleted
)

// Owner is one agent process. Guests do not outlive it.
type Owner struct {
	Host        ids.HostID      `cbor:",omitempty"`
	Incarnation ids.Incarnation `cbor:",omitempty"`
	// Name is kept so that events can name hosts that no longer exist.
	Name string `cbor:",omitempty"`
}

// Migration is a handoff that has begun and is neither committed nor aborted.
type Migration struct {
	Epoch  ids.Epoch
	Target Owner
}

// Record is the replicated state of one VM.
type Record struct {
	ID         ids.VMID
	Spec       Spec
	Address    netip.Addr
	CreateTime time.Time
	Intent     Intent `cbor:",omitempty"`
	// Revision increases with every change.
	Revision uint64

	// Owner is zero while the VM is stopped or waits for a host.
	Owner Owner
	Epoch ids.Epoch
	// LastEpoch is the highest epoch allocated, including those of aborted migrations.
	LastEpoch ids.Epoch
	// Booted is true if Owner runs the boot that BootID identifies.
	Booted   bool       `cbor:",omitempty"`
	BootID   ids.BootID `cbor:",omitempty"`
	BootTime time.Time  `cbor:",omitzero"`
	// Unfenced is true if an instance of an earlier epoch may still be able to send.
	Unfenced bool `cbor:",omitempty"`
	// FenceAge is how long before the assignment of Owner, at least, the address group stopped
	// renewing the route leases of all earlier epochs. It is zero if that is unknown.
	FenceAge time.Duration `cbor:",omitempty"`

	Migration *Migration `cbor:",omitempty"`
	// PageSource is the previous owner while Owner still needs pages from it.
	PageSource Owner `cbor:",omitzero"`
	// StandbyHolder is a hint of where the VM's standby pages are.
	StandbyHolder ids.HostID `cbor:",omitempty"`

	// RestartCause and PreviousHost describe the loss that the next boot recovers from.
	RestartCause Cause  `cbor:",omitempty"`
	PreviousHost string `cbor:",omitempty"`
	// FailureCount counts consecutive guests that failed to start or exited soon after booting.
	FailureCount int `cbor:",omitempty"`
	// WaitReason says why a VM that should run has no owner.
	WaitReason string `cbor:",omitempty"`

	// Events holds the latest maxEventCount events, oldest first.
	Events []Event `cbor:",omitempty"`
}

// NewRecord returns the initial record of a VM that owner is to boot.
func NewRecord(id ids.VMID, spec Spec, address netip.Addr, owner Owner, now time.Time) Record {
	record := Record{
		ID: id, Spec: spec, Address: address, CreateTime: now,
		Revision: 1, Owner: owner, Epoch: 1, LastEpoch: 1,
	}
	record.appendEvent(now, Event{Type: EventCreated})
	return record
}

// HasOwner reports whether a host is running or starting the VM.
func (r *Record) HasOwner() bool { return r.Owner.Host != 0 }

// IsMigratingTo reports whether the migration with the given epoch can still commit.
func (r *Record) IsMigratingTo(epoch ids.Epoch) bool {
	return r.Migration != nil && r.Migration.Epoch == epoch
}
