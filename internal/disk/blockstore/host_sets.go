package blockstore

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
)

// handleSharedDisks serves placement.SharedDisksMethod.
func (s *Store) handleSharedDisks(_ context.Context, _ ids.HostID, request placement.SharedDisksRequest) ([]placement.SharedDisk, error) {
	return s.announcedDisks.AnswerRequest(request, s.listRecordedDisks), nil
}

func (s *Store) listRecordedDisks() (disks []placement.SharedDisk) {
	for _, worker := range s.listWorkers() {
		if record := worker.getRecord(); record.HasReplica(s.host) && !record.Deleted {
			disks = append(disks, placement.SharedDisk{
				Disk:    diskrisk.Disk{ID: worker.disk, Hosts: record.ListHosts(), Bytes: record.SizeBytes},
				IsEmpty: record.Epoch == 0 && !s.hasWrittenReplica(worker.disk),
			})
		}
	}
	return disks
}

// hasWrittenReplica is needed beside the record, whose attachments reach only the voters of its group.
func (s *Store) hasWrittenReplica(disk ids.VMID) bool {
	replica, err := s.engine.GetReplica(disk)
	if err != nil {
		return false
	}
	status, err := replica.GetStatus()
	return err != nil || !status.Progress.IsZero()
}
