// Package diskrecord is the state machine of a disk's Raft group: the owner, its epoch, the
// replica set and the checkpoints. Block data does not pass through the group.
//
// Invariants:
//   - Epoch never decreases, and one epoch has one owner.
//   - Every change to the replica set is a compare-and-swap on Version and increments SetVersion.
//   - The stamp of the latest checkpoint decreases only in a forced recovery.
//   - A command that is applied twice has no further effect.
//
// Package diskprotocol has the invariants of Record.Log. Replica.Complete is a report, which no safety rule reads. A record of
// format versions 1 to 3 has no log until its conversion; see legacy.go.
//
// # Members of the log
//
//   - A member leaves when it is 200 ms behind two others, or 1 s while its host answers.
//   - While fewer than two members are on hosts without a notice, writes wait 2 s for others. Any two then suffice, unless
//     all have deadlines, or only one outlasts a deadline within 30 s and the writer cannot reach the successors.
//   - One restarted member proves the end of the log only for the first 15 s in which the log has had two members.
package diskrecord

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// Limits of one record.
const (
	// TargetReplicaCount is the number of replicas of a disk at full strength.
	TargetReplicaCount = 3
	// MinCopyCount is the number of copies that the removal of an intact replica leaves.
	MinCopyCount = 2
	// MaxReplicaCount bounds the set while replicas are being replaced.
	MaxReplicaCount = 12
	// MaxAttachCount bounds the attachments under one epoch.
	MaxAttachCount = 1<<16 - 1

	maxFormerHostCount = 8
)

// Replica is one element of the replica set.
type Replica struct {
	Host ids.HostID `cbor:"1,keyasint" v1:"Host"`
	// Complete is false while the replica is copying the blocks written before it was added.
	Complete bool `cbor:"2,keyasint" v1:"Complete"`
	// JoinVersion is the SetVersion that added the replica.
	JoinVersion uint64 `cbor:"3,keyasint" v1:"JoinVersion"`
	// HoldsTail is set, before a conversion, on a rebuilding replica that was in the set when the second-last complete
	// one was removed. It has every batch that the removed one lacks, so the two can be merged.
	HoldsTail bool `cbor:"4,keyasint,omitempty"`
	// TailBase is the last batch that the writer had acknowledged at that removal. It is zero if
	// the writer was still attaching.
	TailBase Stamp `cbor:"5,keyasint,omitzero"`
	// Backing is zero for a full replica. A backed one may lack the blocks that were last written up to this
	// batch. Every checkpoint from that batch on holds them, so the replica needs no pin.
	Backing Stamp `cbor:"6,keyasint,omitzero"`
	// IsLeaving means that the replica is to be deleted, so it is a member of the log only if too few others can be.
	IsLeaving bool `cbor:"40,keyasint,omitempty"`
	// IsLagging means that the writer has been unable to keep the replica in the log, so it is to be replaced.
	IsLagging bool `cbor:"41,keyasint,omitempty"`
}

// Stamp identifies one batch of writes. Stamps increase in the order of writing.
type Stamp struct {
	_        struct{} `cbor:",toarray"`
	Epoch    ids.Epoch
	Sequence uint64
}

// Version orders the states of a record. Replicas use it as the fencing token.
type Version struct {
	_           struct{} `cbor:",toarray"`
	Epoch       ids.Epoch
	AttachCount uint64
	SetVersion  uint64
}

// Record is the state of a disk group.
type Record struct {
	SizeBytes int64      `cbor:"1,keyasint" v1:"SizeBytes"`
	Owner     ids.HostID `cbor:"2,keyasint" v1:"Owner"`
	Epoch     ids.Epoch  `cbor:"3,keyasint" v1:"Epoch"`
	// AttachCount is the number of devices that have attached under Epoch, and AttachID
	// identifies the latest one. Only that device may write.
	AttachCount uint64 `cbor:"4,keyasint" v1:"AttachCount"`
	AttachID    uint64 `cbor:"5,keyasint" v1:"AttachID"`
	SetVersion  uint64 `cbor:"6,keyasint" v1:"SetVersion"`
	// Replicas is in the order of addition. A moved rebuild keeps its position.
	Replicas []Replica `cbor:"7,keyasint" v1:"Replicas"`
	// FormerHosts held a replica that was removed. They keep its files until the disk is at full
	// strength, for a delta resync or a merge.
	FormerHosts []ids.HostID `cbor:"8,keyasint" v1:"FormerHosts"`
	// Acknowledged is a lower bound on the last acknowledged write. A replica with less
	// progress has been rolled back.
	Acknowledged Stamp `cbor:"9,keyasint" v1:"Acknowledged"`
	// Recovery is the latest forced recovery, and ForkedHosts have copies with writes that a recovery has not kept.
	Recovery    Recovery     `cbor:"430,keyasint,omitzero"`
	ForkedHosts []ids.HostID `cbor:"431,keyasint,omitempty"`
	// Lost reports that no complete replica is left. It is cleared if one returns intact.
	Lost bool `cbor:"10,keyasint" v1:"Lost"`
	// Deleted reports that the replicas are being deleted. It is never cleared.
	Deleted bool `cbor:"11,keyasint" v1:"Deleted"`
	// RemovalVersion is the SetVersion at which a replica last left the set.
	RemovalVersion uint64 `cbor:"12,keyasint,omitempty"`
	// Detached reports, before a conversion, that the latest device has stopped, and that Acknowledged is its last batch.
	Detached    bool        `cbor:"13,keyasint,omitempty"`
	Checkpoints Checkpoints `cbor:"14,keyasint,omitzero"`
	Log         Log         `cbor:"40,keyasint,omitzero"`
	// Ends has the last committed stamp of each closed log that has one, in ascending order, until two replicas have
	// applied every write up to it.
	Ends []Stamp `cbor:"41,keyasint,omitempty"`
}

// GetVersion returns the value that set changes compare against.
func (r Record) GetVersion() Version {
	return Version{Epoch: r.Epoch, AttachCount: r.AttachCount, SetVersion: r.SetVersion}
}

// GetReplica returns the member of the set on host.
func (r Record) GetReplica(host ids.HostID) (Replica, bool) {
	for _, replica := range r.Replicas {
		if replica.Host == host {
			return replica, true
		}
	}
	return Replica{}, false
}

// HasReplica reports whether host holds a complete or rebuilding replica.
func (r Record) HasReplica(host ids.HostID) bool {
	_, ok := r.GetReplica(host)
	return ok
}

// ListHosts returns the hosts of all replicas, rebuilding ones included.
func (r Record) ListHosts() []ids.HostID {
	hosts := make([]ids.HostID, len(r.Replicas))
	for index, replica := range r.Replicas {
		hosts[index] = replica.Host
	}
	return hosts
}

// ListCompleteHosts returns the hosts of the complete replicas.
func (r Record) ListCompleteHosts() []ids.HostID {
	return slices.DeleteFunc(r.ListHosts(), func(host ids.HostID) bool {
		replica, _ := r.GetReplica(host)
		return !replica.Complete
	})
}

// Compare returns -1, 0 or 1 if s is less than, equal to or greater than other.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Sequence, other.Sequence))
}

// IsBefore reports whether s is less than other.
func (s Stamp) IsBefore(other Stamp) bool { return s.Compare(other) < 0 }

// IsZero reports whether s is the stamp of a block that was never written.
func (s Stamp) IsZero() bool { return s == Stamp{} }

func (s Stamp) String() string { return fmt.Sprintf("%d.%x", s.Epoch, s.Sequence) }

// CompareWriter is like Compare but ignores SetVersion.
func (v Version) CompareWriter(other Version) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.AttachCount, other.AttachCount))
}

// Compare returns -1, 0 or 1 if v is less than, equal to or greater than other.
func (v Version) Compare(other Version) int {
	return cmp.Or(v.CompareWriter(other), cmp.Compare(v.SetVersion, other.SetVersion))
}

func (v Version) String() string {
	return fmt.Sprintf("(epoch %d, attach count %d, set version %d)", v.Epoch, v.AttachCount, v.SetVersion)
}
