package blockstore

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// ReconstructRecord returns a record for a disk whose group has lost every replica. It names the most
// advanced whole copy on any agent. A copy that has missed attachedEpoch is known to be old, and is not used.
func (s *Store) ReconstructRecord(ctx context.Context, disk ids.VMID, sizeBytes int64, attachedEpoch ids.Epoch) (diskrecord.Record, error) {
	var bestHost ids.HostID
	var best replicastore.Status
	var fence diskrecord.Version
	for host, status := range s.fetchStatuses(ctx, disk, membership.ListAgents(s.config.Members)) {
		if status.Fence.Compare(fence) > 0 {
			fence = status.Fence
		}
		if isWholeCopy(status) && status.Fence.Epoch >= attachedEpoch && best.Progress.IsBefore(status.Progress) {
			bestHost, best = host, status
		}
	}
	if bestHost == 0 {
		return diskrecord.Record{}, fmt.Errorf("no reachable host has a copy of disk %s of epoch %d or later: %w", disk, attachedEpoch, ErrDiskLost)
	}
	record := diskrecord.NewRecord(sizeBytes, []ids.HostID{bestHost})
	record.Epoch, record.AttachCount, record.SetVersion = fence.Epoch, fence.AttachCount, fence.SetVersion+1
	record.RemovalVersion = record.SetVersion
	return record, nil
}
