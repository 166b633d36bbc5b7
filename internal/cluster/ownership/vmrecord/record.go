// Package vmrecord is the state machine of a VM's Raft group: the one commit point for the
// VM's ownership. The disk and address groups copy the owner and epoch from it.
//
// Invariants:
//   - Each epoch has at most one owner, and Epoch only increases.
//   - A migration is identified by the epoch that its target will run under. It ends by exactly
//     one of CommitMigration, AbortMigration, a later BeginMigration or the end of Epoch.
//   - A record with a SavedState has IntentRunning and no booted guest; see suspension.go.
//   - BootID changes only together with a started or restarted event.
//   - The resources in Spec change only while there is neither an owner nor a SavedState.
//   - Intent is not IntentRunning while an import is unfinished.
//   - A record with a RecoveryBlock has no owner.
//   - A record with a Drain has a booted or suspended guest, and IntentRunning.
//   - No event is removed before the catalog has it, and none follows deleted.
//   - Unfenced is true from a forced eviction until an owner has waited out the route leases.
//
// A command can be applied more than once, so each is a compare-and-swap that is idempotent or
// is rejected on repetition.
package vmrecord

import (
	"cmp"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
)

// Intent is the state that the operator asked for.
type Intent uint8

// The values are part of the disk format.
const (
	IntentRunning Intent = iota
	IntentStopped
	IntentDeleted
)

// Owner is one agent process, with its successors that adopt its guests.
type Owner struct {
	Host        ids.HostID      `cbor:"1,keyasint,omitempty" v1:"Host"`
	Incarnation ids.Incarnation `cbor:"2,keyasint,omitempty" v1:"Incarnation"`
	// Name is kept so that events can name hosts that no longer exist.
	Name string `cbor:"3,keyasint,omitempty" v1:"Name"`
}

// Migration is a handoff that has begun and is neither committed nor aborted.
type Migration struct {
	Epoch  ids.Epoch `cbor:"1,keyasint" v1:"Epoch"`
	Target Owner     `cbor:"2,keyasint" v1:"Target"`
	// IsSuspension is set if Target only stores the guest.
	IsSuspension bool `cbor:"500,keyasint,omitempty"`
}

// Replacement describes the VM that takes the name of a deleted one.
type Replacement struct {
	Spec      Spec `cbor:"1,keyasint,omitzero"`
	IsStopped bool `cbor:"2,keyasint,omitempty"`
	// VM is the ID of the first attempt to create it, and CreateTime the time of the request.
	VM         ids.VMID  `cbor:"3,keyasint,omitempty"`
	CreateTime time.Time `cbor:"4,keyasint,omitzero"`
	// KeptAddress is that of the deleted VM if the new one keeps its public ports, and otherwise empty.
	KeptAddress string `cbor:"420,keyasint,omitempty"`
	// Predecessors is that of the new VM's record.
	Predecessors []ids.VMID `cbor:"5,keyasint,omitempty"`
	// LateSnapshots are those of the deleted VM that its head in the bucket lacked when the deletion was proposed.
	LateSnapshots []diskrecord.Pin `cbor:"6,keyasint,omitempty"`
	// PendingUpdate is that of the new VM's record.
	PendingUpdate PendingUpdate `cbor:"7,keyasint,omitzero"`
}

// UpdateID tells the repetition of an update from another update to the same spec. It is random.
type UpdateID uint64

const maxUpdateIDCount = 8

// Record is the replicated state of one VM.
type Record struct {
	ID         ids.VMID   `cbor:"1,keyasint" v1:"ID"`
	Spec       Spec       `cbor:"2,keyasint" v1:"Spec"`
	Address    netip.Addr `cbor:"3,keyasint" v1:"Address"`
	CreateTime time.Time  `cbor:"4,keyasint" v1:"CreateTime"`
	Intent     Intent     `cbor:"5,keyasint,omitempty" v1:"Intent"`
	// Revision increases with every change.
	Revision uint64 `cbor:"6,keyasint" v1:"Revision"`

	// Owner is zero while the VM is stopped or waits for a host.
	Owner Owner     `cbor:"7,keyasint" v1:"Owner"`
	Epoch ids.Epoch `cbor:"8,keyasint" v1:"Epoch"`
	// LastEpoch is the highest epoch allocated, including those of aborted migrations.
	LastEpoch ids.Epoch `cbor:"9,keyasint" v1:"LastEpoch"`
	// Booted is true if Owner runs the boot that BootID identifies.
	Booted   bool       `cbor:"10,keyasint,omitempty" v1:"Booted"`
	BootID   ids.BootID `cbor:"11,keyasint,omitempty" v1:"BootID"`
	BootTime time.Time  `cbor:"12,keyasint,omitzero" v1:"BootTime"`
	// Unfenced is true if an instance of an earlier epoch may still be able to send.
	Unfenced bool `cbor:"13,keyasint,omitempty" v1:"Unfenced"`
	// FenceAge is how long before the assignment of Owner, at least, the address group stopped
	// renewing the route leases of all earlier epochs. It is zero if that is unknown.
	FenceAge time.Duration `cbor:"14,keyasint,omitempty" v1:"FenceAge"`

	Migration *Migration `cbor:"15,keyasint,omitempty" v1:"Migration"`
	// PageSource is the previous owner while Owner still needs pages from it.
	PageSource Owner `cbor:"16,keyasint,omitzero" v1:"PageSource"`
	// StandbyHolder is a hint of where the VM's standby pages are.
	StandbyHolder ids.HostID `cbor:"17,keyasint,omitempty" v1:"StandbyHolder"`

	// SavedState is nil unless the VM is suspended, and is never changed in place.
	SavedState *SavedState `cbor:"500,keyasint,omitempty"`
	// ResumeID is the UpdateID of the latest Resume. It tells a repetition from the attempt of another guest of that epoch.
	ResumeID UpdateID `cbor:"501,keyasint,omitempty"`
	// RetriesResumption means that failed starts discard no saved state, as they did in version 4. It is never cleared.
	RetriesResumption bool `cbor:"502,keyasint,omitempty"`

	// RestartCause and PreviousHost describe the loss that the next boot recovers from.
	RestartCause Cause  `cbor:"18,keyasint,omitempty" v1:"RestartCause"`
	PreviousHost string `cbor:"19,keyasint,omitempty" v1:"PreviousHost"`
	// FailureCount counts consecutive guests that failed to start or exited soon after booting.
	FailureCount int `cbor:"20,keyasint,omitempty" v1:"FailureCount"`
	// WaitReason says why a VM that should run has no owner.
	WaitReason string `cbor:"21,keyasint,omitempty" v1:"WaitReason"`

	// SilenceTime is when Owner fell silent, or zero. It carries a long Spec.FailoverTimeout over changes of the voters.
	SilenceTime time.Time `cbor:"260,keyasint,omitzero"`
	// OwnerDeadline is the end of Owner's notice, or zero. It ends a long Spec.FailoverTimeout under a leader that has never heard Owner.
	// A suspended VM without an owner has the deadline of its last holder here.
	OwnerDeadline time.Time `cbor:"261,keyasint,omitzero"`

	// ShutdownTimeout is how long the guest gets to shut down under IntentStopped. Zero kills it at once.
	ShutdownTimeout time.Duration `cbor:"60,keyasint,omitempty"`
	// LastShutdown is how the guest of the previous owner ended.
	LastShutdown Shutdown `cbor:"61,keyasint,omitempty"`
	// ExpectedShutdownEnd is the time until which a power-off of the current guest restarts the VM.
	ExpectedShutdownEnd time.Time `cbor:"203,keyasint,omitzero"`
	// CanceledStopEnd is the time until which a power-off of the current guest answers a stop that a start has
	// canceled. Such a power-off restarts the VM.
	CanceledStopEnd time.Time `cbor:"300,keyasint,omitzero"`
	// Successor is the VM whose creation has deleted this one in order to take its name, or zero.
	Successor ids.VMID `cbor:"301,keyasint,omitempty"`
	// Replacement is set together with Successor. It lets another host repeat that creation.
	Replacement *Replacement `cbor:"320,keyasint,omitempty"`
	// Predecessors are the replaced VMs whose snapshots belong to this one, oldest first. It never changes.
	Predecessors []ids.VMID `cbor:"440,keyasint,omitempty"`

	// ChangeCount counts the operator's changes: those of Spec, Intent and ImportState.
	ChangeCount uint64 `cbor:"50,keyasint,omitempty"`
	// ChangeTime is the time of the latest request that ChangeCount counts, on the clock of its agent.
	ChangeTime time.Time `cbor:"330,keyasint,omitzero"`
	// Creator is the host whose clock gave CreateTime.
	Creator     ids.HostID  `cbor:"51,keyasint,omitempty"`
	ImportState ImportState `cbor:"52,keyasint,omitempty"`
	// ImportID identifies the latest import that has begun.
	ImportID ImportID `cbor:"53,keyasint,omitempty"`
	// ImportSource is the name of the checkpoint that this import copies. It is empty for a client's stream.
	ImportSource string `cbor:"181,keyasint,omitempty"`
	// RestoredSpec, unless it is nil, is the spec that a restore of a cluster last found in its bucket. It is never changed in place.
	RestoredSpec *Spec `cbor:"520,keyasint,omitempty"`
	// ImageID is the image from which the disk was cloned. Its objects are kept as long as the VM.
	ImageID ImageID `cbor:"180,keyasint,omitempty"`
	// UpdateIDs identifies the latest maxUpdateIDCount updates and identified changes, oldest first.
	UpdateIDs []UpdateID `cbor:"54,keyasint,omitempty"`

	// NextSpec, unless it is nil, has only the resources that replace those of Spec after the current guest.
	NextSpec *Spec `cbor:"200,keyasint,omitempty"`
	// FormerSpec, unless it is nil, has only the resources of the previous guest. It is set from the restart that has
	// applied NextSpec until the next boot. See DeferResources.
	FormerSpec *Spec `cbor:"302,keyasint,omitempty"`
	// IsRestarting limits IntentStopped to the current guest.
	IsRestarting bool `cbor:"201,keyasint,omitempty"`
	// Platform is that of the current guest.
	Platform Platform `cbor:"202,keyasint,omitzero"`
	// Hardware is that of the boot that BootID identifies.
	Hardware Hardware `cbor:"450,keyasint,omitzero"`

	// Drain is zero unless the current guest drains. Rollout is nil unless the VM has had one, and is never changed in place.
	Drain   Drain    `cbor:"460,keyasint,omitzero"`
	Rollout *Rollout `cbor:"461,keyasint,omitempty"`
	// PendingUpdate is zero unless it was set after Rollout began.
	PendingUpdate PendingUpdate `cbor:"462,keyasint,omitzero"`
	// IsProbePending is set from a boot with a probe until that guest has passed it once.
	IsProbePending bool `cbor:"463,keyasint,omitempty"`

	// Generation is that of the VM group when it applied its latest command.
	Generation multiraft.Generation `cbor:"40,keyasint,omitempty"`
	// AddressGeneration is the latest generation of a catalog shard that has granted Address to the VM.
	AddressGeneration multiraft.Generation `cbor:"41,keyasint,omitempty"`
	// NameGeneration is the same for the name. A borrowed address is from another shard than the name.
	NameGeneration multiraft.Generation `cbor:"49,keyasint,omitempty"`
	// Conflict says what the VM lost to another VM, until the operator starts or deletes it.
	Conflict string `cbor:"42,keyasint,omitempty"`
	// RecoveryBlock, unless it is nil, keeps the VM down and its settings unchanged until a later forced recovery.
	RecoveryBlock *RecoveryBlock `cbor:"430,keyasint,omitempty"`
	// RecoveredBootEpoch is the epoch of the latest guest that a forced recovery has evicted, or zero.
	RecoveredBootEpoch ids.Epoch `cbor:"431,keyasint,omitempty"`
	// OldestEventSequence is that of the oldest event in the archive or, if that is empty, in Events.
	OldestEventSequence uint64 `cbor:"43,keyasint,omitempty"`

	// Events holds the latest maxEventCount events, oldest first.
	Events []Event `cbor:"22,keyasint,omitempty" v1:"Events"`
}

// NewRecord returns the initial record of a VM that owner is to boot.
func NewRecord(id ids.VMID, spec Spec, address netip.Addr, owner Owner, now time.Time) Record {
	record := Record{
		ID: id, Spec: spec, Address: address, CreateTime: now,
		Revision: 1, Owner: owner, Epoch: 1, LastEpoch: 1, OldestEventSequence: 1,
	}
	record.appendEvent(now, Event{Type: EventCreated})
	return record
}

// HasOwner reports whether a host is running or starting the VM.
func (r *Record) HasOwner() bool { return r.Owner.Host != 0 }

// IsDeleted reports whether the VM has no guest and will never have one again.
func (r *Record) IsDeleted() bool { return r.Intent == IntentDeleted && !r.HasOwner() }

// IsOlderThan orders two copies of one VM's record. A forced recovery can lose entries and reuse their
// revisions.
func (r *Record) IsOlderThan(other Record) bool {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.LastEpoch, other.LastEpoch), cmp.Compare(r.Revision, other.Revision)) < 0
}

// IsMigratingTo reports whether the migration with the given epoch can still commit.
func (r *Record) IsMigratingTo(epoch ids.Epoch) bool {
	return r.Migration != nil && r.Migration.Epoch == epoch
}
