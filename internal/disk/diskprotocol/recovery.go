package diskprotocol

import (
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// ErrNoFork reports that DeleteForkMethod has changed nothing.
var ErrNoFork = wire.NewError("blockstore.no_fork", "the copy cannot be deleted")

// The methods by which a forced recovery reaches any agent, whatever the disk's record says.
var (
	// SurveyMethod describes what the called host has of a disk.
	SurveyMethod = transport.Method[SurveyRequest, HostSurvey]{Name: "disk.v4.survey", Class: linksched.ClassControl}
	// DeleteForkMethod deletes the called host's forked copy of a disk that has a whole replica.
	DeleteForkMethod = transport.Method[ids.VMID, struct{}]{Name: "disk.v4.delete_fork", Class: linksched.ClassControl}
)

// SurveyRequest changes nothing unless a field other than Disk is set.
type SurveyRequest struct {
	Disk ids.VMID `cbor:"1,keyasint"`
	// SealID, unless it is zero, first rejects the latest writer, so that the answer has every entry which that writer can
	// commit. The copy then refuses takeovers until it enters another branch, a request has ReleasedSealID, or a minute passes.
	SealID         uint64 `cbor:"2,keyasint,omitempty"`
	ReleasedSealID uint64 `cbor:"4,keyasint,omitempty"`
	// SalvageBytes, unless it is zero, first makes a copy of files that no manifest names. It is the size of the disk.
	SalvageBytes int64 `cbor:"3,keyasint,omitempty"`
}

// HostSurvey is what one agent has of a disk.
type HostSurvey struct {
	// Copy is nil without a converted copy, and Unconverted without a replica of an earlier release.
	Copy        *CopySurvey         `cbor:"1,keyasint,omitempty"`
	Unconverted *replicastore.State `cbor:"2,keyasint,omitempty"`
	SizeBytes   int64               `cbor:"3,keyasint,omitempty"`
	// Record is the latest one that the host knows, or zero.
	Record diskrecord.Record `cbor:"4,keyasint,omitzero"`
	// HighWaterMark is a committed stamp that the replica has had.
	HighWaterMark  diskrecord.Stamp `cbor:"5,keyasint,omitzero"`
	NeedsSalvage   bool             `cbor:"6,keyasint,omitempty"`
	HasObjectStore bool             `cbor:"7,keyasint,omitempty"`
	// NeedsCheckpoint reports that Unconverted has left its oldest blocks to a checkpoint.
	NeedsCheckpoint bool `cbor:"8,keyasint,omitempty"`
}

// CopySurvey has the fields of replicastore.CopyStatus with the same names.
type CopySurvey struct {
	Lineage        replicastore.Lineage `cbor:"1,keyasint,omitzero"`
	Coverage       coverage.Coverage    `cbor:"2,keyasint,omitzero"`
	Pending        []coverage.Interval  `cbor:"3,keyasint,omitempty"`
	LastValue      diskrecord.Stamp     `cbor:"4,keyasint,omitzero"`
	MayLackEntries bool                 `cbor:"6,keyasint,omitempty"`
	LastMember     ids.Incarnation      `cbor:"7,keyasint,omitempty"`
	IsRolledBack   bool                 `cbor:"8,keyasint,omitempty"`
	Incarnation    ids.Incarnation      `cbor:"520,keyasint,omitempty"`
	// Mark is like Status.Mark, but may belong to another branch than the copy.
	Mark EntryMark `cbor:"530,keyasint,omitzero"`
	// FenceEpoch is the result of replicastore.Copy.GetLatestEpoch.
	FenceEpoch ids.Epoch `cbor:"5,keyasint,omitempty"`
}
