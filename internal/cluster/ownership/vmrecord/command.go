package vmrecord

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/version"
)

type operation uint8

// The values are part of the disk format.
const (
	operationAssign operation = iota + 1
	operationBoot
	operationDecline
	operationRelease
	operationEvict
	operationBeginMigration
	operationCommitMigration
	operationAbortMigration
	operationFinishPostcopy
	operationReportWait
	operationSetIntent
	operationUpdateSpec
	operationSetStandbyHolder
	operationReportRecovery
	operationClaimDisk
	operationBeginImport
	operationFinishImport
)

// The values are part of the disk format.
const (
	operationTrimEvents operation = iota + 30
	operationSetIdentity
)

// The values are part of the disk format.
const (
	operationEndWait          operation = 45
	operationSetSilenceTime   operation = 46
	operationSetOwnerDeadline operation = 47
	operationRestart          operation = 200
	operationExpectShutdown   operation = 201
	operationDeferResources   operation = 202
	operationClaimRevision    operation = 210
	operationNoteSnapshot     operation = 220
	operationBeginDrain       operation = 221
	operationEndDrain         operation = 222
	operationBeginRollout     operation = 223
	operationAdvanceRollout   operation = 224
	operationSetPendingUpdate operation = 225
	operationPassProbe        operation = 226

	operationCommitSuspension  operation = 230
	operationMoveSavedState    operation = 231
	operationDiscardSavedState operation = 232
	operationResume            operation = 233
	operationAddSavedCopy      operation = 234
	operationRemoveSavedCopy   operation = 235

	operationSetRestoredSpec operation = 240
)

// operationVersions holds the version that introduced each operation. No other can be proposed.
var operationVersions = map[operation]version.Number{
	operationAssign:           version.V1,
	operationBoot:             version.V1,
	operationDecline:          version.V1,
	operationRelease:          version.V1,
	operationEvict:            version.V1,
	operationBeginMigration:   version.V1,
	operationCommitMigration:  version.V1,
	operationAbortMigration:   version.V1,
	operationFinishPostcopy:   version.V1,
	operationReportWait:       version.V1,
	operationSetIntent:        version.V1,
	operationUpdateSpec:       version.V1,
	operationSetStandbyHolder: version.V1,
	operationReportRecovery:   version.V1,
	operationClaimDisk:        version.V1,
	operationTrimEvents:       version.V2,
	operationSetIdentity:      version.V2,
	operationSetSilenceTime:   version.V2,
	operationSetOwnerDeadline: version.V3,
	operationEndWait:          version.V2,
	operationRestart:          version.V2,
	operationExpectShutdown:   version.V2,
	operationBeginImport:      version.V2,
	operationFinishImport:     version.V2,
	operationDeferResources:   version.V3,
	operationClaimRevision:    version.V3,
	operationNoteSnapshot:     version.V4,
	operationBeginDrain:       version.V4,
	operationEndDrain:         version.V4,
	operationBeginRollout:     version.V4,
	operationAdvanceRollout:   version.V4,
	operationSetPendingUpdate: version.V5,
	operationPassProbe:        version.V5,

	operationCommitSuspension:  version.V4,
	operationMoveSavedState:    version.V4,
	operationDiscardSavedState: version.V4,
	operationResume:            version.V4,
	operationAddSavedCopy:      version.V5,
	operationRemoveSavedCopy:   version.V5,

	operationSetRestoredSpec: version.V5,
}

// GetVersion implements wire.Enum.
func (o operation) GetVersion() version.Number { return operationVersions[o] }

// Command is a change to a Record. The functions of this file construct commands.
type Command struct {
	Operation operation `cbor:"1,keyasint" v1:"Operation"`
	// Time is the proposer's clock. It labels events and decides nothing that safety depends on.
	Time time.Time `cbor:"2,keyasint" v1:"Time"`
	// Epoch is the epoch that the proposer expects to be current.
	Epoch          ids.Epoch     `cbor:"3,keyasint,omitempty" v1:"Epoch"`
	MigrationEpoch ids.Epoch     `cbor:"4,keyasint,omitempty" v1:"MigrationEpoch"`
	Revision       uint64        `cbor:"5,keyasint,omitempty" v1:"Revision"`
	Owner          Owner         `cbor:"6,keyasint,omitzero" v1:"Owner"`
	BootID         ids.BootID    `cbor:"7,keyasint,omitempty" v1:"BootID"`
	Postcopy       bool          `cbor:"8,keyasint,omitempty" v1:"Postcopy"`
	Cause          Cause         `cbor:"9,keyasint,omitempty" v1:"Cause"`
	EventType      EventType     `cbor:"10,keyasint,omitempty" v1:"EventType"`
	Message        string        `cbor:"11,keyasint,omitempty" v1:"Message"`
	Intent         Intent        `cbor:"12,keyasint,omitempty" v1:"Intent"`
	Spec           *Spec         `cbor:"13,keyasint,omitempty" v1:"Spec"`
	FenceAge       time.Duration `cbor:"14,keyasint,omitempty" v1:"FenceAge"`
	// ShutdownTimeout belongs to a SetIntent with IntentStopped, and Shutdown to a Release.
	ShutdownTimeout time.Duration `cbor:"60,keyasint,omitempty"`
	Shutdown        Shutdown      `cbor:"61,keyasint,omitempty"`
	// FailedHost is the host that the Cause of a Release happened to, if that is not the owner.
	FailedHost string `cbor:"62,keyasint,omitempty"`
	// EventSequence belongs to a TrimEvents, and IdentityChange to a SetIdentity.
	EventSequence  uint64         `cbor:"30,keyasint,omitempty"`
	IdentityChange identityChange `cbor:"31,keyasint,omitzero"`
	// IsCounted makes a command that has an effect increment Record.ChangeCount.
	IsCounted bool     `cbor:"50,keyasint,omitempty"`
	ImportID  ImportID `cbor:"51,keyasint,omitempty"`
	UpdateID  UpdateID `cbor:"52,keyasint,omitempty"`
	// ChangeTime, unless it is zero, makes a command that has an effect store it and UpdateID. See IdentifyChange.
	ChangeTime time.Time `cbor:"330,keyasint,omitzero"`
	// ImportSource belongs to a BeginImport.
	ImportSource string `cbor:"181,keyasint,omitempty"`
	// Platform and Hardware belong to a Boot.
	Platform Platform `cbor:"200,keyasint,omitzero"`
	Hardware Hardware `cbor:"450,keyasint,omitzero"`
	// EndTime belongs to an ExpectShutdown, or is that of a Drain.
	EndTime time.Time `cbor:"201,keyasint,omitzero"`
	// CanceledStopEnd belongs to a SetIntent with IntentRunning, and Successor and Replacement to one with IntentDeleted. See Record.
	CanceledStopEnd time.Time    `cbor:"300,keyasint,omitzero"`
	Successor       ids.VMID     `cbor:"301,keyasint,omitempty"`
	Replacement     *Replacement `cbor:"320,keyasint,omitempty"`
	// OmitsEvent belongs to a ReportWait.
	OmitsEvent bool `cbor:"464,keyasint,omitempty"`
	// AwaitsProbe belongs to a Boot, and sets Record.IsProbePending.
	AwaitsProbe bool `cbor:"463,keyasint,omitempty"`
	// KeepsFormerSpec belongs to a Release, and lets it set Record.FormerSpec.
	KeepsFormerSpec bool `cbor:"302,keyasint,omitempty"`
	// AppliesNextSpec belongs to a Restart, and lets it change the resources of a VM that waits for a host.
	AppliesNextSpec bool `cbor:"303,keyasint,omitempty"`
	// Recovery belongs to an ApplyRecovery. Version 3 had only its DiskBytes.
	Recovery  *RecoveryOutcome `cbor:"430,keyasint,omitempty"`
	DiskBytes int64            `cbor:"420,keyasint,omitempty"`
	// Rollout is set in the commands of a rollout.
	Rollout *Rollout `cbor:"460,keyasint,omitempty"`
	// PendingUpdate belongs to a SetPendingUpdate.
	PendingUpdate PendingUpdate `cbor:"462,keyasint,omitzero"`
	// IsSuspension belongs to a BeginSuspension, and SavedState to the other commands of suspension.go.
	IsSuspension bool        `cbor:"500,keyasint,omitempty"`
	SavedState   *SavedState `cbor:"501,keyasint,omitempty"`
	// RetriesResumption belongs to a Release, and sets that field of a suspended VM's record.
	RetriesResumption bool `cbor:"502,keyasint,omitempty"`
	// KeepsSuspendedGuest belongs to a CommitSuspension, a BeginDrain and a Resume. Without it, as in version 4, a suspension excludes
	// a drain, and uses up the time in which a power-off restarts the VM.
	KeepsSuspendedGuest bool `cbor:"503,keyasint,omitempty"`
}

// Assign gives a VM that has no owner at epoch to owner, under a new epoch. See Record.FenceAge.
func Assign(epoch ids.Epoch, owner Owner, fenceAge time.Duration) Command {
	return Command{Operation: operationAssign, Time: time.Now(), Epoch: epoch, Owner: owner, FenceAge: fenceAge}
}

// Boot permits one boot under epoch. If the record is Unfenced, the owner must have waited out
// the route leases first.
func Boot(epoch ids.Epoch, bootID ids.BootID) Command {
	return Command{Operation: operationBoot, Time: time.Now(), Epoch: epoch, BootID: bootID}
}

// Decline ends epoch unless it has booted. No guest can then boot under it.
func Decline(epoch ids.Epoch) Command {
	return Command{Operation: operationDecline, Time: time.Now(), Epoch: epoch}
}

// Release ends epoch. Only its owner may propose it, after its guest has ended.
func Release(epoch ids.Epoch, cause Cause, message string) Command {
	return Command{Operation: operationRelease, Time: time.Now(), Epoch: epoch, Cause: cause, Message: message, RetriesResumption: true}
}

// Evict ends epoch without the cooperation of its owner, whose guest may still run.
func Evict(epoch ids.Epoch, cause Cause) Command {
	return Command{Operation: operationEvict, Time: time.Now(), Epoch: epoch, Cause: cause}
}

// BeginMigration allocates migrationEpoch, which must exceed LastEpoch, to target. It aborts an
// earlier migration.
func BeginMigration(epoch, migrationEpoch ids.Epoch, target Owner) Command {
	return Command{Operation: operationBeginMigration, Time: time.Now(), Epoch: epoch, MigrationEpoch: migrationEpoch, Owner: target}
}

// CommitMigration makes the target the owner. Either end may propose it, after the target has loaded the parked
// guest and the permits of the source have ended.
func CommitMigration(migrationEpoch ids.Epoch, target Owner, postcopy bool) Command {
	return Command{Operation: operationCommitMigration, Time: time.Now(), MigrationEpoch: migrationEpoch, Owner: target, Postcopy: postcopy}
}

// AbortMigration succeeds if epoch is still current. The migration can then never commit, even if
// its BeginMigration has yet to be applied.
func AbortMigration(epoch, migrationEpoch ids.Epoch, reason string) Command {
	return Command{Operation: operationAbortMigration, Time: time.Now(), Epoch: epoch, MigrationEpoch: migrationEpoch, Message: reason}
}

// FinishPostcopy records that the owner of epoch has every page.
func FinishPostcopy(epoch ids.Epoch) Command {
	return Command{Operation: operationFinishPostcopy, Time: time.Now(), Epoch: epoch}
}

// ReportWait records why the VM cannot start or cannot leave its host. An empty eventType adds no event.
func ReportWait(epoch ids.Epoch, eventType EventType, reason string) Command {
	return Command{Operation: operationReportWait, Time: time.Now(), Epoch: epoch, EventType: eventType, Message: reason, OmitsEvent: eventType == ""}
}

// EndWait withdraws the reason of a ReportWait.
func EndWait(epoch ids.Epoch) Command {
	return Command{Operation: operationEndWait, Time: time.Now(), Epoch: epoch}
}

// SetOwnerDeadline replaces Record.OwnerDeadline.
func SetOwnerDeadline(epoch ids.Epoch, deadline time.Time) Command {
	return Command{Operation: operationSetOwnerDeadline, Time: deadline, Epoch: epoch}
}

// SetSilenceTime replaces Record.SilenceTime.
func SetSilenceTime(epoch ids.Epoch, silenceTime time.Time) Command {
	return Command{Operation: operationSetSilenceTime, Time: silenceTime, Epoch: epoch}
}

// SetIntent changes the intent of the record with the given revision. Deletion is final.
func SetIntent(revision uint64, intent Intent) Command {
	return Command{Operation: operationSetIntent, Time: time.Now(), Revision: revision, Intent: intent, IsCounted: true}
}

// UpdateSpec replaces the desired spec of the record with the given revision. A larger disk must exist already.
func UpdateSpec(revision uint64, spec Spec) Command {
	return Command{Operation: operationUpdateSpec, Time: time.Now(), Revision: revision, Spec: &spec, IsCounted: true, UpdateID: ids.New[UpdateID]()}
}

// SetStandbyHolder records where the owner of epoch keeps standby pages.
func SetStandbyHolder(epoch ids.Epoch, holder ids.HostID) Command {
	return Command{Operation: operationSetStandbyHolder, Time: time.Now(), Epoch: epoch, Owner: Owner{Host: holder}}
}

// ClaimDisk gives a VM that is stopped at epoch a new epoch without an owner, under which the
// proposer may read the disk. A repetition succeeds, so two proposers can get the same epoch; of
// their devices, the later attachment fences the earlier.
func ClaimDisk(epoch ids.Epoch) Command {
	return Command{Operation: operationClaimDisk, Time: time.Now(), Epoch: epoch}
}

// NoteSnapshot changes only Revision, so that a replacement which has read the disk's snapshots reads them again.
func NoteSnapshot() Command { return Command{Operation: operationNoteSnapshot, Time: time.Now()} }
