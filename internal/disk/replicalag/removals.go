package replicalag

import (
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
)

// A host is always slow after incidentCount incidents, of which each follows the previous one within incidentLifetime. One pause removes
// all its replicas, so the removals within incidentDuration are one incident.
const (
	incidentCount    = 3
	incidentDuration = 3 * time.Second
	incidentLifetime = 30 * time.Second
)

type incidents struct {
	count int
	// lastTime is the start of the last one.
	lastTime time.Time
}

// Removals finds the hosts whose replicas keep leaving the logs of one host's disks for their lag. Detector misses them, because the
// writes that they would delay most commit without them. The zero value is ready, and safe for concurrent use.
type Removals struct {
	mu    sync.Mutex
	hosts map[ids.HostID]incidents
}

// RecordRemoval takes the host of a replica that is removed for its lag, and reports whether that host is always slow.
func (r *Removals) RecordRemoval(host ids.HostID, now time.Time) (isSlow bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.hosts, func(_ ids.HostID, past incidents) bool { return now.Sub(past.lastTime) >= incidentLifetime })
	if past := r.hosts[host]; now.Sub(past.lastTime) >= incidentDuration {
		if r.hosts == nil {
			r.hosts = map[ids.HostID]incidents{}
		}
		r.hosts[host] = incidents{count: past.count + 1, lastTime: now}
	}
	return r.hosts[host].count >= incidentCount
}
