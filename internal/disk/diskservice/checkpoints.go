package diskservice

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskprotocol"
)

// checkpointClient is embedded beside diskclient.Client.
type checkpointClient = checkpointer.Client

// CloneDisk creates empty replicas, which have a hole for the content of origin.
func (s *Service) CloneDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, origin checkpoint.Manifest, hosts []ids.HostID, voters ...ids.HostID) error {
	first, err := s.StoreOrigin(ctx, disk, sizeBytes, origin)
	if err != nil {
		return err
	}
	return s.CreateDiskFromRecord(ctx, disk, diskrecord.NewClonedLogRecord(sizeBytes, hosts, first), voters)
}

// IsBlank reports whether a replica with every write of record stores no block.
func (s *Service) IsBlank(ctx context.Context, disk ids.VMID, record diskrecord.Record) bool {
	statuses, _ := s.node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: disk}, nil)
	for host, status := range statuses {
		hasEveryWrite := record.Log.ReachesReplica(host, status.Incarnation) && !status.CompleteThrough.IsBefore(record.Log.Start) && status.HoleCount == 0
		if hasEveryWrite && status.StoredBytes == 0 && len(status.Pending) == 0 {
			return true
		}
	}
	return false
}
