package blockstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
)

// announcementLifetime spans the time from the choice of a new disk's hosts until its record arrives.
const announcementLifetime = 10 * time.Second

// announcement is a disk that is about to be created, first used or grown.
type announcement struct {
	placement.SharedDisk
	expiry time.Time
}

// announcedDisks lets concurrent admissions see each other.
type announcedDisks struct {
	mu    sync.Mutex
	disks map[ids.VMID]announcement
}

func (a *announcedDisks) removeDisk(disk ids.VMID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.disks, disk)
}

// handleSharedDisks serves placement.SharedDisksMethod.
func (s *Store) handleSharedDisks(_ context.Context, _ ids.HostID, request placement.SharedDisksRequest) ([]placement.SharedDisk, error) {
	subject, disks := request.Subject, map[ids.VMID]placement.SharedDisk{}
	a := &s.announcedDisks
	a.mu.Lock()
	maps.DeleteFunc(a.disks, func(_ ids.VMID, announced announcement) bool { return time.Now().After(announced.expiry) })
	for id, announced := range a.disks {
		disks[id] = announced.SharedDisk
	}
	if request.IsAnnouncement && subject.Bytes == 0 {
		delete(a.disks, subject.ID)
	} else if request.IsAnnouncement {
		if a.disks == nil {
			a.disks = map[ids.VMID]announcement{}
		}
		a.disks[subject.ID] = announcement{subject, time.Now().Add(announcementLifetime)}
	}
	a.mu.Unlock()

	for _, worker := range s.listWorkers() {
		if record := worker.getRecord(); record.HasReplica(s.host) && !record.Deleted {
			announced, isAnnounced := disks[worker.disk]
			disks[worker.disk] = placement.SharedDisk{
				Disk:    diskrisk.Disk{ID: worker.disk, Hosts: record.ListHosts(), Bytes: max(record.SizeBytes, announced.Bytes)},
				IsEmpty: (announced.IsEmpty || !isAnnounced) && record.Epoch == 0 && !s.hasWrittenReplica(worker.disk),
			}
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(disks)), func(disk placement.SharedDisk) bool {
		return disk.ID == subject.ID || slices.ContainsFunc(disk.Hosts, func(host ids.HostID) bool { return !slices.Contains(subject.Hosts, host) })
	}), nil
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
