package removal

import (
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

const (
	// MinRemainingCopyCount is the number of verified copies that the removal of a replica leaves.
	MinRemainingCopyCount = 2
	// FullStrengthCopyCount is the number of verified copies at which a quarantined one is removed.
	FullStrengthCopyCount = 3
)

// Evidence is a committed fact that allows a removal. docs/guarantees.md lists every type.
type Evidence interface {
	validateFor(Subject) error
}

// Deletion states that the deletion of a resource is committed: its record is marked as deleted, or
// its group is destroyed. It applies to every Kind. A group that cannot be found is no Deletion.
type Deletion struct {
	// Group is the group that the committed deletion names.
	Group ids.GroupID
}

func (e Deletion) validateFor(subject Subject) error {
	if e.Group != subject.Group {
		return fmt.Errorf("the deletion names group %s", e.Group)
	}
	if e.Group.Kind == ids.KindCatalog {
		return errors.New("catalog shards are never deleted")
	}
	return nil
}

// Redundancy states that a committed replica set has enough copies without the subject:
// MinRemainingCopyCount for a disk replica, and FullStrengthCopyCount for a quarantined one.
type Redundancy struct {
	Disk ids.VMID
	// SetVersion and RecordedHosts come from a linearizable read of the disk's record.
	SetVersion    uint64
	RecordedHosts []ids.HostID
	// VerifiedHosts have reported a complete, current and intact copy since that read.
	VerifiedHosts []ids.HostID
}

func (e Redundancy) validateFor(subject Subject) error {
	if subject.Kind == KindQuarantinedReplica {
		return e.validateCopyCount(subject, FullStrengthCopyCount)
	}
	return e.validateCopyCount(subject, MinRemainingCopyCount)
}

func (e Redundancy) validateCopyCount(subject Subject, requiredCount int) error {
	if subject.Kind == KindRaftReplica || subject.Group != e.Disk.GetGroup(ids.KindDisk) || e.SetVersion == 0 {
		return fmt.Errorf("set version %d of disk %s does not describe it", e.SetVersion, e.Disk)
	}
	if subject.Kind == KindDiskReplica && slices.Contains(e.RecordedHosts, subject.Holder) {
		return fmt.Errorf("set version %d still records host %s", e.SetVersion, subject.Holder)
	}
	verifiedHosts := slices.Compact(slices.Sorted(slices.Values(e.VerifiedHosts)))
	verifiedHosts = slices.DeleteFunc(verifiedHosts, func(host ids.HostID) bool { return !slices.Contains(e.RecordedHosts, host) })
	if len(verifiedHosts) < requiredCount {
		return fmt.Errorf("set version %d has %d verified copies, expected at least %d", e.SetVersion, len(verifiedHosts), requiredCount)
	}
	return nil
}

// DiscardedFork states that an operator has asked for the deletion of a copy that a committed record lists as forked.
type DiscardedFork struct {
	Disk ids.VMID
	// ForkedHosts comes from a linearizable read of the disk's record.
	ForkedHosts []ids.HostID
}

func (e DiscardedFork) validateFor(subject Subject) error {
	if subject.Kind == KindRaftReplica || subject.Group != e.Disk.GetGroup(ids.KindDisk) || !slices.Contains(e.ForkedHosts, subject.Holder) {
		return fmt.Errorf("the forked copies of disk %s are on hosts %v", e.Disk, e.ForkedHosts)
	}
	return nil
}

// Displacement states that a committed replica set has one verified copy without the subject, and that the subject's
// space is needed for the first copy of another disk, all of whose replica hosts are about to end.
type Displacement struct {
	Remaining   Redundancy
	Beneficiary ids.VMID
	// IsThirdCopy requires MinRemainingCopyCount verified copies. The space may then be for any first or second copy.
	IsThirdCopy bool
}

func (e Displacement) validateFor(subject Subject) error {
	if subject.Kind != KindDiskReplica || e.Beneficiary == 0 || e.Beneficiary == e.Remaining.Disk {
		return fmt.Errorf("a copy of disk %s cannot displace it", e.Beneficiary)
	}
	if e.IsThirdCopy {
		return e.Remaining.validateCopyCount(subject, MinRemainingCopyCount)
	}
	return e.Remaining.validateCopyCount(subject, 1)
}

// NeverWritten states that a disk replica has accepted neither a write nor a copied block, as after
// a creation that failed. The caller excludes writes from the check until the removal.
type NeverWritten struct {
	Disk ids.VMID
	// HasProgress is true if the replica has accepted a batch. AllocatedBytes counts its blocks.
	HasProgress    bool
	AllocatedBytes int64
}

func (e NeverWritten) validateFor(subject Subject) error {
	if subject.Kind != KindDiskReplica || subject.Group != e.Disk.GetGroup(ids.KindDisk) {
		return fmt.Errorf("the status is that of the replica of disk %s", e.Disk)
	}
	if e.HasProgress || e.AllocatedBytes != 0 {
		return fmt.Errorf("the replica has been written and holds %d bytes", e.AllocatedBytes)
	}
	return nil
}

// MemberRemoval states that a committed configuration of a Raft group excludes a replica.
type MemberRemoval struct {
	Group ids.GroupID
	// ReplicaID identifies the local replica.
	ReplicaID uint64
	// MemberIDs and NextReplicaID come from the configuration. An ID that is not less than
	// NextReplicaID was added after it.
	MemberIDs     []uint64
	NextReplicaID uint64
}

func (e MemberRemoval) validateFor(subject Subject) error {
	if subject.Kind != KindRaftReplica || subject.Group != e.Group {
		return fmt.Errorf("the configuration is that of Raft group %s", e.Group)
	}
	if len(e.MemberIDs) == 0 || e.ReplicaID >= e.NextReplicaID || slices.Contains(e.MemberIDs, e.ReplicaID) {
		return fmt.Errorf("the configuration with members %v and next ID %d has not removed replica %d", e.MemberIDs, e.NextReplicaID, e.ReplicaID)
	}
	return nil
}

// Divergence states that a Raft replica is the only voter in its log, whose last configuration has
// LastConfigIndex, while a peer has a later committed one. The replica is therefore from an old copy of its store.
type Divergence struct {
	Group                                 ids.GroupID
	LastConfigIndex, CommittedConfigIndex uint64
}

func (e Divergence) validateFor(subject Subject) error {
	if subject.Kind != KindRaftReplica || subject.Group != e.Group || e.CommittedConfigIndex <= e.LastConfigIndex {
		return fmt.Errorf("configuration %d of Raft group %s is not later than configuration %d", e.CommittedConfigIndex, e.Group, e.LastConfigIndex)
	}
	return nil
}

// Supersession states that a later replica takes the place of a Raft replica: the first one of the
// generation that a forced recovery has started, or one that a committed configuration gives to the
// same host together with the committed state.
type Supersession struct {
	Group                  ids.GroupID
	ReplicaID, SuccessorID uint64
}

func (e Supersession) validateFor(subject Subject) error {
	if subject.Kind != KindRaftReplica || subject.Group != e.Group || e.SuccessorID <= e.ReplicaID {
		return fmt.Errorf("replica %d of Raft group %s does not succeed replica %d", e.SuccessorID, e.Group, e.ReplicaID)
	}
	return nil
}
