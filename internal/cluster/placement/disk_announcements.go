package placement

import (
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
)

// announcementLifetime spans the time from the choice of a new disk's hosts until its record arrives.
const announcementLifetime = 10 * time.Second

// announcement is a disk that is about to be created, first used or grown.
type announcement struct {
	SharedDisk
	expiry time.Time
}

// DiskAnnouncements lets the concurrent admissions that ask one host see each other. The zero value is ready for use, and
// safe for concurrent use.
type DiskAnnouncements struct {
	mu    sync.Mutex
	disks map[ids.VMID]announcement
}

// RemoveDisk ends the announcement of disk.
func (a *DiskAnnouncements) RemoveDisk(disk ids.VMID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.disks, disk)
}

// AnswerRequest is the handler of SharedDisksMethod. listRecorded returns the disks whose records list the local host.
func (a *DiskAnnouncements) AnswerRequest(request SharedDisksRequest, listRecorded func() []SharedDisk) []SharedDisk {
	subject, disks := request.Subject, a.exchangeAnnouncements(request)
	for _, recorded := range listRecorded() {
		if announced, isAnnounced := disks[recorded.ID]; isAnnounced {
			recorded.Bytes, recorded.IsEmpty = max(recorded.Bytes, announced.Bytes), recorded.IsEmpty && announced.IsEmpty
		}
		disks[recorded.ID] = recorded
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(disks)), func(disk SharedDisk) bool {
		return disk.ID == subject.ID || slices.ContainsFunc(disk.Hosts, func(host ids.HostID) bool { return !slices.Contains(subject.Hosts, host) })
	})
}

// exchangeAnnouncements records that of request, and returns the earlier ones.
func (a *DiskAnnouncements) exchangeAnnouncements(request SharedDisksRequest) map[ids.VMID]SharedDisk {
	subject, earlier := request.Subject, map[ids.VMID]SharedDisk{}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.disks, func(_ ids.VMID, announced announcement) bool { return time.Now().After(announced.expiry) })
	for id, announced := range a.disks {
		earlier[id] = announced.SharedDisk
	}
	if request.IsAnnouncement && subject.Bytes == 0 {
		delete(a.disks, subject.ID)
	} else if request.IsAnnouncement {
		if a.disks == nil {
			a.disks = map[ids.VMID]announcement{}
		}
		a.disks[subject.ID] = announcement{subject, time.Now().Add(announcementLifetime)}
	}
	return earlier
}
