package blockstore

import (
	"cmp"
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
)

// recoverySetVersionGap exceeds the set versions that a lost group can have committed without raising
// a fence. Hosts keep the highest record that they have seen.
const recoverySetVersionGap = 1024

// reconstructRecord returns a record for a disk whose group has lost every replica. It names the most advanced whole copy on
// any agent, and a rebuilding replica that has the later batches. A copy that has missed selection.AttachedEpoch, or a batch that
// another replica knows to be acknowledged, is old and is not used alone. An unused disk may be as it was created.
func (s *Store) reconstructRecord(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) (diskrecord.Record, error) {
	if selection.IsUnused {
		selection.AttachedEpoch = 0
		return s.reconstructFromCopies(ctx, disk, selection, func(status replicastore.Status) bool { return !status.Rebuilding })
	}
	return s.reconstructFromCopies(ctx, disk, selection, isWholeCopy)
}

func (s *Store) reconstructFromCopies(ctx context.Context, disk ids.VMID, selection diskcopy.Selection, isCopy func(replicastore.Status) bool) (diskrecord.Record, error) {
	sizeBytes, attachedEpoch := selection.SizeBytes, selection.AttachedEpoch
	isUsable := func(status replicastore.Status) bool { return isCopy(status) && status.Fence.Epoch >= attachedEpoch }
	statuses, err := s.fetchAgentStatuses(ctx, disk, selection.RequiredHosts)
	if record, ok := buildRecord(sizeBytes, statuses, attachedEpoch, isUsable); ok || err != nil {
		return record, err
	}
	_, salvageErr := s.salvageReplicas(ctx, disk, sizeBytes, func(_ ids.HostID, status replicastore.Status) bool {
		return isUsable(status) && !status.Progress.IsBefore(getCommittedStamp(statuses))
	})
	statuses, err = s.fetchAgentStatuses(ctx, disk, selection.RequiredHosts)
	if record, ok := buildRecord(sizeBytes, statuses, attachedEpoch, isUsable); ok || err != nil || salvageErr != nil {
		return record, cmp.Or(salvageErr, err)
	}
	return diskrecord.Record{}, fmt.Errorf("no reachable host has a copy of disk %s of epoch %d or later with batch %s: %w",
		disk, attachedEpoch, getCommittedStamp(statuses), ErrDiskLost)
}

func getCommittedStamp(statuses map[ids.HostID]replicastore.Status) diskrecord.Stamp {
	return compareReplicas(diskrecord.Record{}, statuses, nil).committed
}

// isBetterCopy prefers more batches, and then less damage.
func isBetterCopy(a, b replicastore.Status) bool {
	return cmp.Or(a.Progress.Compare(b.Progress), cmp.Compare(b.DamagedExtentCount, a.DamagedExtentCount)) > 0
}

func buildRecord(sizeBytes int64, statuses map[ids.HostID]replicastore.Status, attachedEpoch ids.Epoch, isUsable func(replicastore.Status) bool) (diskrecord.Record, bool) {
	if record, ok := buildWholeCopyRecord(sizeBytes, statuses, isUsable); ok {
		return record, true
	}
	return buildMergeRecord(sizeBytes, statuses, attachedEpoch)
}

func newRecoveredRecord(sizeBytes int64, statuses map[ids.HostID]replicastore.Status, completeHost ids.HostID) diskrecord.Record {
	var fence diskrecord.Version
	for _, status := range statuses {
		if status.Fence.Compare(fence) > 0 {
			fence = status.Fence
		}
	}
	record := diskrecord.NewRecord(getLargestSize(sizeBytes, statuses), []ids.HostID{completeHost})
	record.Epoch, record.AttachCount, record.SetVersion = fence.Epoch, fence.AttachCount, fence.SetVersion+recoverySetVersionGap
	record.RemovalVersion = record.SetVersion
	return record
}

// newLostRecord returns a record without a usable replica. A record needs a complete one, so it names a host that does not exist.
func newLostRecord(sizeBytes int64, statuses map[ids.HostID]replicastore.Status) diskrecord.Record {
	record := newRecoveredRecord(sizeBytes, statuses, ids.New[ids.HostID]())
	record.Lost = true
	return record
}

// buildMergeRecord names the most advanced rebuilding replica that ForceRecoverDisk can complete from a resyncing one, or from itself.
func buildMergeRecord(sizeBytes int64, statuses map[ids.HostID]replicastore.Status, attachedEpoch ids.Epoch) (diskrecord.Record, bool) {
	record := newLostRecord(sizeBytes, statuses)
	record.Acknowledged = getCommittedStamp(statuses)
	for host, status := range statuses {
		status.Verified = true
		tail := replicaTail{record: record, member: diskrecord.Replica{Host: host, JoinVersion: record.SetVersion, HoldsTail: true}, status: status}
		for source, sourceStatus := range statuses {
			if status.Rebuilding && !status.HasLostRecords && status.Progress.Epoch >= attachedEpoch && tail.canMergeWith(source, sourceStatus) {
				record.Replicas, record.FormerHosts = append(record.Replicas[:1], tail.member), subtractHosts([]ids.HostID{source}, host)
				record.Acknowledged = status.Progress
			}
		}
	}
	return record, len(record.Replicas) > 1
}

func buildWholeCopyRecord(sizeBytes int64, statuses map[ids.HostID]replicastore.Status, isUsable func(replicastore.Status) bool) (record diskrecord.Record, ok bool) {
	var bestHost ids.HostID
	for host, status := range statuses {
		if isUsable(status) && (bestHost == 0 || isBetterCopy(status, statuses[bestHost])) {
			bestHost = host
		}
	}
	if bestHost == 0 {
		return record, false
	}
	record = newRecoveredRecord(sizeBytes, statuses, bestHost)
	headHost := bestHost
	for host, status := range statuses {
		if status.Rebuilding && statuses[headHost].Progress.IsBefore(status.Progress) && hasBatchesAfter(status, statuses[bestHost].Progress) {
			headHost = host
		}
	}
	if headHost != bestHost {
		// The whole copy then counts as rolled back, and serves only as the source of the rebuild.
		record.Replicas = append(record.Replicas, diskrecord.Replica{Host: headHost, JoinVersion: record.SetVersion})
		record.Acknowledged = statuses[headHost].Progress
	}
	return record, !statuses[headHost].Progress.IsBefore(getCommittedStamp(statuses))
}
