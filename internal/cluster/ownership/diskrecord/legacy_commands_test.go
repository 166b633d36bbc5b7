package diskrecord

import (
	"slices"

	"evac/internal/base/ids"
)

// This file constructs what format versions 1 to 3 proposed, as input for legacy.go.

// NewRecord returns the record of an empty disk that has no log.
func NewRecord(sizeBytes int64, hosts []ids.HostID) Record {
	record := NewLogRecord(sizeBytes, hosts)
	record.Log = Log{}
	return record
}

// Attach records the owner of epoch and registers the device attachID as the only writer. It is
// rejected with ErrStaleEpoch if the record has a higher epoch, or the same epoch with another owner,
// and with ErrVersionMismatch unless epoch has had attachCount attachments.
func Attach(owner ids.HostID, epoch ids.Epoch, attachID, attachCount uint64) Command {
	return Command{Operation: operationAttach, Owner: owner, Epoch: epoch, AttachID: attachID, AttachCount: attachCount}
}

// RemoveReplicas removes the replicas on hosts, which may be intact, and raises Record.Acknowledged
// to acknowledged. It is rejected with ErrTooFewCopies if it would lower Record.CountCopies below
// MinCopyCount. Only the writer may remove the second-last complete replica, because acknowledged
// becomes Replica.TailBase.
func RemoveReplicas(expected Version, acknowledged Stamp, hosts ...ids.HostID) Command {
	return Command{Operation: operationRemoveIntactReplicas, Expected: expected, Acknowledged: acknowledged, Hosts: hosts}
}

// DiscardReplicas is RemoveReplicas for hosts that have reported a missing or diverged replica, which
// is no copy. It is rejected with ErrInvalidCommand if no complete replica would remain.
func DiscardReplicas(expected Version, acknowledged Stamp, hosts ...ids.HostID) Command {
	return Command{Operation: operationDiscardReplicas, Expected: expected, Acknowledged: acknowledged, Hosts: hosts}
}

// AdoptReplica records the existing files on host as a complete replica.
func AdoptReplica(expected Version, host ids.HostID) Command {
	return Command{Operation: operationAdoptReplica, Expected: expected, Hosts: []ids.HostID{host}}
}

// Detach records that the latest device has stopped after it acknowledged the given batch.
func Detach(expected Version, acknowledged Stamp) Command {
	return Command{Operation: operationDetach, Expected: expected, Acknowledged: acknowledged}
}

// MoveRebuild gives the position of the rebuilding replica on from to a new one on to. If to has a
// later rebuilding replica already, that one is put before the one on from, which stays.
func MoveRebuild(expected Version, from, to ids.HostID) Command {
	return Command{Operation: operationRelocateRebuild, Expected: expected, Hosts: []ids.HostID{from, to}}
}

// PromoteReplica marks the replica on host as complete and full.
func PromoteReplica(expected Version, host ids.HostID) Command {
	return Command{Operation: operationPromoteReplica, Expected: expected, Hosts: []ids.HostID{host}}
}

// ClearFormerHosts permits the former hosts to delete their files.
func ClearFormerHosts(expected Version) Command {
	return Command{Operation: operationClearFormerHosts, Expected: expected}
}

// PromoteBackedReplica marks the replica on host as complete, although it lacks blocks that no batch after
// backing has written. backing is the stamp of a committed checkpoint. PromoteReplica later makes it full.
func PromoteBackedReplica(expected Version, host ids.HostID, backing Stamp) Command {
	return Command{Operation: operationPromoteBackedReplica, Expected: expected, Hosts: []ids.HostID{host}, Checkpoint: Checkpoint{Stamp: backing}}
}

// SelectRemovableHosts returns as many of hosts as RemoveReplicas accepts. Rebuilding replicas go
// first, so that none of hosts is left to hold the tail of another.
func (r Record) SelectRemovableHosts(hosts []ids.HostID) (selected []ids.HostID) {
	for _, isComplete := range []bool{false, true} {
		for _, host := range hosts {
			trial, extended := r, append(slices.Clip(selected), host)
			replica, _ := r.GetReplica(host)
			if replica.Complete == isComplete && Apply(&trial, RemoveReplicas(r.GetVersion(), Stamp{}, extended...)) == nil {
				selected = extended
			}
		}
	}
	return selected
}
