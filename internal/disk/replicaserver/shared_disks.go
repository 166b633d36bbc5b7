package replicaserver

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
)

func (r *replicaSet) handleSharedDisks(_ context.Context, _ ids.HostID, request placement.SharedDisksRequest) ([]placement.SharedDisk, error) {
	return r.announcements.AnswerRequest(request, r.listRecordedDisks), nil
}

// listRecordedDisks returns the disks whose latest known record lists the local host.
func (r *replicaSet) listRecordedDisks() (disks []placement.SharedDisk) {
	for _, t := range r.listTrackers() {
		record := t.getRecord()
		local, err := r.engine.GetCopy(t.disk)
		if err != nil || record.Deleted || !record.HasReplica(r.host) {
			continue
		}
		_, err = t.validateUnused(local) // A writer may reach the copy before its record does.
		disks = append(disks, placement.SharedDisk{
			Disk: diskrisk.Disk{ID: t.disk, Hosts: record.ListHosts(), Bytes: record.SizeBytes}, IsEmpty: record.Epoch == 0 && err == nil,
		})
	}
	return disks
}
