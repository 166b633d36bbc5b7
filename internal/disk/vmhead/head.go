// Package vmhead stores the head of each VM: the one mutable object that says what the VM's immutable checkpoints mean.
// It has the spec with its revision, the latest checkpoint, the snapshots, the lineage of the disk and the deletion.
//
//	vms/VM.head        CBOR of a Head, with the VM's ID in hexadecimal
//	vms/VM.copy.head   the same
//
// Every change is a read of both objects, followed by a conditional put of the first and then of the second. A reader
// takes the one with the higher Sequence. So the loss of either object loses nothing, and a put that the store executes
// late changes nothing. On a store that ignores conditions such a put replaces one object, and the other still prevails.
// Two such puts can undo a change, so package backup then deletes no object on the evidence of a head.
//
// A failed read is no evidence of what a head had. resolveDamage has the one rule by which such a head is replaced.
//
// A head outlives its VM, so that neither a restore nor a recovery brings a deleted VM back.
//
// Buckets of cluster versions 1 to 3 have a document and four kinds of marker instead; see version3.go. They are read
// as a head, and replaced by one at the first change.
//
// A head has a changed spec within seconds, and outlives its VM by 30 days, without the spec. A recovery that yields no disk
// leaves it unchanged. Package backup reads the heads back and repairs them every 30 s. The conditions are If-Match and
// If-None-Match, and a put is repeated without them if the store answers with status 501.
//
// While neither object can be read, a replacement is refused. The leader of an existing VM, or the deletion of its lost disk,
// writes the head again. If that VM is deleted within the next 7 days, its objects are retained until those end, because
// the former head may have required that.
package vmhead

import (
	"fmt"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
)

// Head is what the bucket knows of one VM. The zero value is that of an unknown VM.
type Head struct {
	// Sequence counts the changes.
	Sequence uint64   `cbor:"1,keyasint,omitempty"`
	Document Document `cbor:"2,keyasint,omitzero"`
	// Checkpoint is committed. It is the latest one, or lags by up to 30 s.
	Checkpoint diskrecord.Checkpoint `cbor:"3,keyasint,omitzero"`
	Divergence Divergence            `cbor:"4,keyasint,omitzero"`
	// IsCopied reports that the checkpoint of CopiedVersion was restored as another VM of this bucket.
	IsCopied      bool   `cbor:"5,keyasint,omitempty"`
	CopiedVersion uint64 `cbor:"6,keyasint,omitempty"`
	// Verifications has the results for the snapshots whose objects have been read. Package backup defines the keys.
	Verifications map[string]Verification `cbor:"7,keyasint,omitempty"`
	Retention     Retention               `cbor:"8,keyasint,omitzero"`
	// DeletionTime is zero unless the objects of the VM are to be deleted.
	DeletionTime time.Time `cbor:"9,keyasint,omitzero"`
	// IsVMDeleted extends DeletionTime to the VM itself. Without it, an operator may only have given up the objects. A head
	// of cluster version 4 lacks it in both cases.
	IsVMDeleted bool `cbor:"522,keyasint,omitempty"`
	// StoredVersion is that of a manifest which the store has had, and whose commit may not have followed.
	StoredVersion uint64 `cbor:"523,keyasint,omitempty"`
	// SnapshotPins has the snapshots of a committed record of the disk, from which a recovery restores them.
	SnapshotPins []diskrecord.Pin `cbor:"521,keyasint,omitempty"`

	// Damage is the reason why the store has objects of the head, but none can be read. The other fields are then zero.
	Damage error `cbor:"-"`
	// IsAbandoned is an operator's consent that the update discards what a head with Damage may have had.
	IsAbandoned bool `cbor:"-"`
}

// RetentionPeriod is how long the objects of a deleted VM are kept if they may be the only copy of its disk.
const RetentionPeriod = 7 * 24 * time.Hour

// resolveDamage returns the head that replaces one which could not be read, given the result of a change to it. Unless
// that is abandoned, it must have the spec again, and it retains every object, because the stored one may have.
func resolveDamage(changed Head, now time.Time) (Head, error) {
	switch {
	case changed.IsAbandoned:
	case changed.HasDocument():
		changed.Retention.EndTime = now.Add(RetentionPeriod)
	default:
		return changed, fmt.Errorf("the head cannot be read, so it is unchanged; if its two objects under %s are lost for good, delete them: %w", Prefix, changed.Damage)
	}
	changed.Damage = nil
	return changed, nil
}

// Document is what a new cluster needs to know of a VM beside its checkpoints. It lags by a few seconds.
type Document struct {
	ID         ids.VMID         `cbor:"1,keyasint"`
	Spec       vmrecord.Spec    `cbor:"2,keyasint"`
	Address    netip.Addr       `cbor:"3,keyasint"`
	CreateTime time.Time        `cbor:"4,keyasint"`
	ImageID    vmrecord.ImageID `cbor:"5,keyasint,omitempty"`
	IsRunning  bool             `cbor:"6,keyasint,omitempty"`
	// ImportID is the latest import. Unless IsImporting, a checkpoint has all of it.
	ImportID    vmrecord.ImportID `cbor:"7,keyasint,omitempty"`
	IsImporting bool              `cbor:"8,keyasint,omitempty"`
	// IsEmpty reports a disk that has neither data nor a checkpoint.
	IsEmpty bool `cbor:"9,keyasint,omitempty"`
	// MinVersion is a lower bound on the version of a current checkpoint. It keeps a snapshot from passing for a
	// latest checkpoint whose manifest is lost, and a disk for one that an import has since begun to overwrite.
	MinVersion uint64 `cbor:"10,keyasint,omitempty"`
	// SourceVM is the VM from whose checkpoint the latest import has restored this one, or zero.
	SourceVM ids.VMID `cbor:"11,keyasint,omitempty"`
	// ChangeCount and Generation are those of the VM's record, and zero in a bucket of versions 1 to 3.
	ChangeCount uint64               `cbor:"12,keyasint,omitempty"`
	Generation  multiraft.Generation `cbor:"13,keyasint,omitempty"`
	// ImportTime is the store's time at which a cluster of versions 1 to 3 reported the unfinished import, or zero.
	ImportTime time.Time `cbor:"14,keyasint,omitzero"`
	// RolloutPhase is that of an active rollout that has stopped the running VM, or zero.
	RolloutPhase vmrecord.RolloutPhase `cbor:"15,keyasint,omitempty"`
}

// NewDocument returns the part of a Document that follows from record alone.
func NewDocument(record vmrecord.Record) Document {
	document := Document{
		ID: record.ID, Spec: record.GetDesiredSpec(), Address: record.Address, CreateTime: record.CreateTime, ImageID: record.ImageID,
		IsRunning: record.Intent == vmrecord.IntentRunning || record.IsRestarting, IsImporting: record.HasUnfinishedImport(), ImportID: record.ImportID,
		SourceVM: vmrecord.ParseSourceVM(record.ID, record.ImportSource), ChangeCount: record.ChangeCount, Generation: record.Generation,
	}
	if record.Rollout.IsActive() && record.Rollout.WasRunning && !document.IsRunning {
		document.RolloutPhase = record.Rollout.Phase
	}
	return document
}

// ShouldRun reports whether the VM was running, or only its rollout had stopped it.
func (d Document) ShouldRun() bool {
	return d.IsRunning || d.RolloutPhase != 0
}

// MayMixRolloutVersions reports that a rollout may have given the disk the content that belongs to another spec.
func (d Document) MayMixRolloutVersions() bool {
	return d.RolloutPhase != 0 && d.RolloutPhase != vmrecord.RolloutDraining
}

// Divergence states that a committed record of the disk does not descend from the stored checkpoint of Version, which
// follows a forced recovery. The disk then has two histories. The zero value states nothing.
type Divergence struct {
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// ReportTime changes for as long as that record exists. It is from the clock of any host, so only its changes count.
	ReportTime time.Time `cbor:"2,keyasint,omitzero"`
}

// Equal reports whether d and other are the same report.
func (d Divergence) Equal(other Divergence) bool {
	return d.Version == other.Version && d.ReportTime.Equal(other.ReportTime)
}

// CoversVersion reports whether the stored checkpoint of version may belong to the history that has not prevailed.
// That holds for all later checkpoints of the same history, and ends with another recovery.
func (d Divergence) CoversVersion(version uint64) bool {
	return d.Version != 0 && (version <= d.Version || !checkpoint.FollowsRecovery(version, d.Version))
}

// Verification is the result of reading every object of a snapshot.
type Verification uint8

// The values are part of the format.
const (
	Unverified Verification = iota
	Verified
	Damaged
)

// Retention is what outlasts the deletion of the VM. It is stored before that deletion is proposed.
type Retention struct {
	// EndTime, unless it is zero, is the time until which every object of the disk is kept.
	EndTime time.Time `cbor:"1,keyasint,omitzero"`
	// Pins has the snapshots that belong to the VM's replacement, and the holds of their readers.
	Pins []diskrecord.Pin `cbor:"2,keyasint,omitempty"`
}

// IsZero reports that nothing is retained.
func (r Retention) IsZero() bool { return r.EndTime.IsZero() && len(r.Pins) == 0 }

// HasDocument reports whether h has the VM's spec.
func (h Head) HasDocument() bool { return h.Document.ID != 0 }

// IsDeleted reports whether the bucket gives up the objects of the VM that h does not retain.
func (h Head) IsDeleted() bool { return !h.DeletionTime.IsZero() }

// IsDeletionCommitted reports whether the VM itself was deleted. Only that justifies the removal of a replica.
func (h Head) IsDeletionCommitted() bool { return h.IsDeleted() && h.IsVMDeleted }
