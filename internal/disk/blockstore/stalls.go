package blockstore

import (
	"maps"
	"slices"
	"time"

	"evac/internal/disk/diskclient"
)

// stallTimeout exceeds the time for which a device waits for a replica on a failed host.
const stallTimeout = 6 * time.Second

// Stall describes a device that has completed nothing for stallTimeout, although it has work.
type Stall = diskclient.Stall

// ListStalls describes the local devices that are stalled.
func (s *Store) ListStalls() (stalls []Stall) {
	s.mu.Lock()
	devices := slices.Collect(maps.Keys(s.devices))
	s.mu.Unlock()
	for _, d := range devices {
		waitStartTime := d.waitStartTime.Load()
		select {
		case <-d.ready:
		default:
			waitStartTime = &d.attachTime
		}
		if record, _ := d.getState(); waitStartTime != nil && time.Since(*waitStartTime) >= stallTimeout && d.Err() == nil {
			stalls = append(stalls, Stall{Disk: d.disk, Hosts: record.ListHosts()})
		}
	}
	return stalls
}

// restartWait follows the start of the only round, and the end of any.
func (p *pipeline) restartWait() {
	if len(p.rounds) == 0 {
		p.device.waitStartTime.Store(nil)
	} else {
		p.device.waitStartTime.Store(new(time.Now()))
	}
}
