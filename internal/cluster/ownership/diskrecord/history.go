package diskrecord

import (
	"fmt"
	"math"
	"slices"

	"evac/internal/base/ids"
)

// History identifies the writes from which a disk with a log continues. Each forced recovery begins a branch, and stamps
// are comparable only within one branch. The zero value is the first branch.
type History struct {
	// BranchID is random. A copy serves the disk only once it has entered this branch.
	BranchID uint64 `cbor:"1,keyasint,omitempty"`
	// Ancestors has the earlier branches, latest first.
	Ancestors []Ancestor `cbor:"2,keyasint,omitempty"`
	// IsUndecided reports that a recovery has rebuilt the group without a usable copy. The log may then be outdated, so
	// no copy is served, changed or deleted until a further ApplyRecovery, which may have the same epoch.
	IsUndecided bool `cbor:"3,keyasint,omitempty"`
	// PartialMerge is nil unless the branch begins from copies that lack some writes.
	PartialMerge *PartialMerge `cbor:"4,keyasint,omitempty"`
}

// Ancestor states that a history has every write of the branch ID up to End, and none after it.
type Ancestor struct {
	_   struct{} `cbor:",toarray"`
	ID  uint64
	End Stamp
	// Proven, unless it is zero, is before End, and the recovery has not known the entries after it to be committed. A takeover in
	// that branch may have discarded them.
	Proven Stamp
}

// PartialMerge tells the copy on Host, which is in the branch BranchID, to take the newest value of each block from the
// copies on DonorHosts, and then to give up the writes after LostAfter that it still lacks.
type PartialMerge struct {
	Host       ids.HostID   `cbor:"1,keyasint"`
	BranchID   uint64       `cbor:"2,keyasint,omitempty"`
	DonorHosts []ids.HostID `cbor:"3,keyasint,omitempty"`
	LostAfter  Stamp        `cbor:"4,keyasint,omitzero"`
}

// LogRecovery is the part of a RecoveryChange for a disk with a log. With History.IsUndecided its other fields have no effect.
type LogRecovery struct {
	History History `cbor:"1,keyasint,omitzero"`
	// Hosts replace the replicas. Each has a copy without a value from outside History.
	Hosts []ids.HostID `cbor:"2,keyasint,omitempty"`
	// Ends replaces Record.Ends. The log is closed at RecoveryChange.Acknowledged.
	Ends        []Stamp `cbor:"3,keyasint,omitempty"`
	IsImporting bool    `cbor:"4,keyasint,omitempty"`
	// Expected, unless it is zero, is the only version to which the change applies.
	Expected Version `cbor:"5,keyasint,omitzero"`
	// Conversion, unless it is nil, replaces Log.Conversion.
	Conversion *Conversion `cbor:"6,keyasint,omitempty"`
}

// GetBranchID returns the branch that every request to a replica names.
func (r Record) GetBranchID() uint64 { return r.Log.History.BranchID }

// GetLogBranchID returns the branch whose entries Log and Ends describe. An undecided history keeps the log of its latest ancestor.
func (r Record) GetLogBranchID() uint64 {
	if history := r.Log.History; history.IsUndecided && len(history.Ancestors) > 0 {
		return history.Ancestors[0].ID
	}
	return r.GetBranchID()
}

// HasHadData reports whether a writer or a forced recovery may have given the disk content.
func (r Record) HasHadData() bool { return r.AttachCount > 0 || r.Recovery.Epoch > 0 }

// GetPartialMerge returns the merge that host must perform before it enters the branch, or nil. After the first write of
// the branch, a repetition on rolled-back files could yield other values than the other replicas have.
func (r Record) GetPartialMerge(host ids.HostID) *PartialMerge {
	if merge := r.Log.History.PartialMerge; merge != nil && merge.Host == host && r.Log.Writer.Epoch == r.Recovery.Epoch {
		return merge
	}
	return nil
}

// applyLogRecovery follows the changes that applyRecovery makes to every record.
func (r *Record) applyLogRecovery(change RecoveryChange) error {
	recovery := change.Log
	if recovery.History.IsUndecided && !r.Log.IsEnabled {
		r.applyRecoveryReport(ReportAcknowledged(change.Acknowledged)) // The conversion compares the replicas that return.
		return nil
	}
	// The attachments to an undecided disk have opened no log.
	if !r.Log.History.IsUndecided || r.Epoch < change.Epoch {
		if err := r.setOwner(0, change.Epoch); err != nil {
			return err
		}
	}
	if r.Lost = recovery.History.IsUndecided; r.Lost {
		r.raiseAcknowledged(change.Acknowledged)
		r.Log.History = r.Log.History.suspendHistory(recovery.History.BranchID)
		return nil
	}
	if recovery.Conversion != nil {
		r.Log.Conversion = recovery.Conversion
	}
	r.Log = Log{
		IsEnabled: true, Writer: Writer{Epoch: change.Epoch}, Start: change.Acknowledged, IsImporting: recovery.IsImporting,
		Conversion: r.Log.Conversion, History: recovery.History,
	}
	r.Ends, r.Recovery.End, r.Acknowledged, r.Detached = recovery.Ends, change.Acknowledged, change.Acknowledged, false
	r.Replicas, r.FormerHosts, r.RemovalVersion = nil, nil, r.SetVersion
	r.Checkpoints.Latest, r.Checkpoints.ProvenVersion = change.Checkpoint, change.Checkpoint.Version
	r.ForkedHosts = slices.DeleteFunc(slices.Clone(r.ForkedHosts), func(host ids.HostID) bool { return slices.Contains(recovery.Hosts, host) })
	return r.addReplicas(recovery.Hosts)
}

// suspendHistory returns an undecided history that descends from all of h.
func (h History) suspendHistory(branchID uint64) History {
	if h.IsUndecided {
		return h
	}
	whole := Ancestor{ID: h.BranchID, End: Stamp{Epoch: math.MaxUint64}}
	return History{BranchID: branchID, Ancestors: append([]Ancestor{whole}, h.Ancestors...), IsUndecided: true}
}

// isRecoveryApplied reports whether change repeats the latest recovery of r, or precedes it.
func (r Record) isRecoveryApplied(change RecoveryChange) bool {
	isResolution := r.Log.History.IsUndecided && change.Log.Expected == r.GetVersion()
	return r.Recovery.Epoch > change.Epoch || r.Recovery.Epoch == change.Epoch && !isResolution
}

// setForkedInLog also removes a forked copy from the replicas, which it can be after a rollback of its host.
func (r *Record) setForkedInLog(hosts []ids.HostID, isForked bool) error {
	if isForked && slices.ContainsFunc(hosts, r.Log.HasMember) {
		return fmt.Errorf("one of the hosts %v is a member of the log: %w", hosts, ErrTooFewCopies)
	}
	r.Replicas = slices.DeleteFunc(r.Replicas, func(replica Replica) bool { return isForked && slices.Contains(hosts, replica.Host) })
	return r.setForked(hosts, isForked)
}
