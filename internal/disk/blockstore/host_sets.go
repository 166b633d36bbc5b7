package blockstore

import (
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
)

// announcementLifetime spans the time from the choice of a new disk's hosts until its record arrives.
const announcementLifetime = 10 * time.Second

// hostSet describes where one disk is, or is about to be created.
type hostSet struct {
	hosts     []ids.HostID
	sizeBytes int64
	expiry    time.Time
}

// announcedDisks lets concurrent creations see each other's choice of hosts.
type announcedDisks struct {
	mu   sync.Mutex
	sets map[ids.VMID]hostSet
}

func (a *announcedDisks) removeDisk(disk ids.VMID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.sets, disk)
}

// sumSharedBytes returns placement.DiskLoad.SharedBytes, and records the announcement of request.
func (s *Store) sumSharedBytes(request placement.DiskLoadRequest) (sharedBytes int64) {
	sets := map[ids.VMID]hostSet{}
	for _, worker := range s.listWorkers() {
		if record := worker.getRecord(); record.HasReplica(s.host) {
			sets[worker.disk] = hostSet{hosts: record.ListHosts(), sizeBytes: record.SizeBytes}
		}
	}
	a := &s.announcedDisks
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.sets, func(_ ids.VMID, set hostSet) bool { return time.Now().After(set.expiry) })
	maps.Copy(sets, a.sets)
	if request.AnnouncedBytes > 0 {
		if a.sets == nil {
			a.sets = map[ids.VMID]hostSet{}
		}
		a.sets[request.Disk] = hostSet{hosts: request.Keep, sizeBytes: request.AnnouncedBytes, expiry: time.Now().Add(announcementLifetime)}
	}
	for disk, set := range sets {
		if disk != request.Disk && len(subtractHosts(subtractHosts(set.hosts, s.host), request.Keep...)) == 0 {
			sharedBytes += set.sizeBytes
		}
	}
	return sharedBytes
}
