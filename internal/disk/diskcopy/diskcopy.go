// Package diskcopy describes the copies of a disk to a forced recovery, in terms that hold for any replication protocol.
//
// A copy is a replica on a host or a checkpoint in the object store. It has every write of one lineage up to a stamp,
// except those in its holes. A protocol produces a Survey of Reports, package recovery derives a Selection from it, and
// the protocol executes that Selection.
package diskcopy

import (
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

// SilenceError reports that some of Selection.RequiredHosts have stopped answering.
type SilenceError struct{ Hosts []ids.HostID }

func (e *SilenceError) Error() string {
	return fmt.Sprintf("the hosts %v have copies of the disk, and do not answer", e.Hosts)
}

// Report describes one copy.
type Report struct {
	// Host is zero for a checkpoint, and Checkpoint is zero for a replica.
	Host       ids.HostID
	Checkpoint diskrecord.Checkpoint

	// Lineage is that of the history which ends at Last.
	Lineage replicastore.Lineage
	// Last is the stamp of the latest entry that the copy has.
	Last diskrecord.Stamp
	// Acknowledged is the latest write that the copy knows to have been acknowledged to the guest. It is after Last
	// if the host knows that the files were rolled back.
	Acknowledged diskrecord.Stamp
	// FenceEpoch is the latest epoch under which a writer has contacted the replica.
	FenceEpoch ids.Epoch
	SizeBytes  int64

	// Coverage describes the applied writes, and Pending has the entries that may be uncommitted.
	Coverage coverage.Coverage
	Pending  []coverage.Interval
	// LastValue is not before the stamp of any block. The copy can belong to any state from that stamp on.
	LastValue diskrecord.Stamp
	// IsUnconverted is true for a replica of an earlier release.
	IsUnconverted bool

	// IsImporting is true if the copy has only a part of an imported image.
	IsImporting bool
	// NeedsCheckpoint is true for a replica that reads its oldest blocks from a checkpoint.
	NeedsCheckpoint bool
	// IsStale is true for a replica that had left the replica set, so that acknowledged writes may have bypassed it.
	IsStale bool
	// IsUnproven is true for a replica if the surviving copies and records do not prove which write was acknowledged last.
	IsUnproven bool
	// IsForked is true for a replica that is quarantined because an earlier recovery has discarded some of its writes.
	IsForked bool
	// Defect, unless it is empty, says why the copy may be no state that the disk ever had.
	Defect string
	// IsUnreadable is true for a copy that proves its writes, but cannot supply them.
	IsUnreadable bool
}

// IsCheckpoint reports whether r describes a checkpoint.
func (r Report) IsCheckpoint() bool { return r.Checkpoint.Manifest != "" }

// IsWritten is false for a copy of a disk as it was created.
func (r Report) IsWritten() bool { return diskrecord.OriginStamp.IsBefore(r.Last) }

// GetLastWrite is Last, but omits the empty entry with which a writer attaches.
func (r Report) GetLastWrite() diskrecord.Stamp {
	if replicastore.IsAttachmentStamp(r.Last) {
		return replicastore.GetEarlierStamp(r.Acknowledged, r.Last)
	}
	return r.Last
}

// FindCommonStamp returns the stamp up to which the histories of r and other are equal. isProven is false if that rests
// on the assumption that two copies without a lineage, as in data of format version 2, have the same one.
func (r Report) FindCommonStamp(other Report) (common diskrecord.Stamp, isProven bool) {
	for _, pair := range [][2]Report{{r, other}, {other, r}} {
		local := replicastore.State{Lineage: pair[0].Lineage, Progress: pair[0].Last}
		if common, isProven = local.FindCommonStamp(pair[1].Lineage, pair[1].Last); isProven {
			return common, true
		}
	}
	if r.Lineage.BranchID == other.Lineage.BranchID {
		return replicastore.GetEarlierStamp(r.Last, other.Last), false
	}
	return common, false
}

// HasWritesMissingFrom reports whether r has a write that is not in the history of other.
func (r Report) HasWritesMissingFrom(other Report) bool {
	common, _ := r.FindCommonStamp(other)
	return r.IsWritten() && common.IsBefore(r.GetLastWrite())
}

// Survey is what some agents know of one disk.
type Survey struct {
	// RecordedCheckpoint is empty, or has the latest checkpoint of the record's history, which may no longer be stored.
	RecordedCheckpoint []Report
	// Replicas is in ascending order of host.
	Replicas []Report
	// SalvageHosts have files of the disk that only a salvage can read.
	SalvageHosts []ids.HostID
	// SilentHosts did not answer, or cannot tell whether they have a replica.
	SilentHosts []ids.HostID
	// HasObjectStore is true if any agent knows that the cluster has an object store.
	HasObjectStore bool

	// HasRecord is false if no agent has a replica of the disk's group. The next fields are from its latest record.
	HasRecord    bool
	Epoch        ids.Epoch
	Acknowledged diskrecord.Stamp
	Checkpoints  diskrecord.Checkpoints
	SetVersion   uint64
	// IsRecordCurrent is true if that record is committed, and no recovery has left its history undecided.
	IsRecordCurrent bool
	// IsUsable is true if the group has a majority, and a replica provably has every acknowledged write.
	IsUsable bool
}

// Selection is the decision of a recovery about one disk.
type Selection struct {
	// Epoch exceeds that of every write before the recovery. The next writer has a higher one.
	Epoch ids.Epoch
	// AttachedEpoch is an epoch under which the VM is known to have run, or zero.
	AttachedEpoch ids.Epoch
	SizeBytes     int64
	// IsUnused is true for a disk that is not known to have had a writer.
	IsUnused bool
	// RequiredHosts have the copies from which the decision follows. Its execution fails if one falls silent.
	RequiredHosts []ids.HostID
	// Acknowledged is a write that the recovered disk must have.
	Acknowledged diskrecord.Stamp
	// LastCheckpointVersion is the highest version in the object store. Later checkpoints must exceed it.
	LastCheckpointVersion uint64
	// DroppedPins has the IDs of the pins whose manifests are not in the object store.
	DroppedPins []string
	// RestoredPins has those of the VM's head that the record may lack.
	RestoredPins []diskrecord.Pin

	// Source is the copy from which the disk continues, or nil if there is none.
	Source *Report
	// Merge has Source and the copies that supply what it lacks. It is nil without Source.
	Merge *Merge
	// IsNamed is true if an operator has chosen Source. The disk then continues from it whatever other copies have.
	// Otherwise the protocol may use any copy that has Acknowledged, and refuses if it knows of a later write.
	IsNamed bool
}

// GetEnd returns the stamp of the last write that the disk keeps. Source must not be nil.
func (s Selection) GetEnd() diskrecord.Stamp { return s.Merge.End }
