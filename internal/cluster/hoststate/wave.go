package hoststate

import (
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
)

// journal/migration/waves-in-a-full-fleet.md has the reasons for these values.
const (
	// A zone is in a wave once minWaveHostCount of its watched hosts, and one in waveDivisor, have a notice.
	minWaveHostCount = 2
	waveDivisor      = 8
	// waveDuration is how long after its latest notice a wave is expected to revoke further hosts.
	waveDuration = time.Minute
)

// WaveDetector finds the zones that a cloud is reclaiming. The watched hosts are its sample, because heartbeats
// show a notice at once and tell it from a drain. It is safe for concurrent use, and a nil detector finds no wave.
type WaveDetector struct {
	view View
	// Detected is notified at each notice that belongs to a wave.
	Detected workqueue.Signal

	mu       sync.Mutex
	endTimes map[string]time.Time
}

// StartWaveDetector follows the heartbeats of view until stop is called.
func StartWaveDetector(view View) (_ *WaveDetector, stop func()) {
	d := &WaveDetector{view: view, Detected: workqueue.NewSignal(), endTimes: map[string]time.Time{}}
	return d, view.Liveness.Subscribe(d.handleChange)
}

func (d *WaveDetector) handleChange(host ids.HostID) {
	if state := d.view.GetState(host); state.Departure != Terminating || state.IsSuspect() {
		return
	}
	revoked, _ := d.view.Members.GetMember(host)
	watchedCount, revokedCount := 0, 0
	for _, member := range d.view.Members.ListMembers() {
		if member.Zone != revoked.Zone || member.Role != membership.RoleAgent || member.OnDemand {
			continue
		}
		if status := d.view.Liveness.GetStatus(member.ID); status.Incarnation != 0 {
			if watchedCount++; FromHeartbeats(status).Departure == Terminating {
				revokedCount++
			}
		}
	}
	if revokedCount >= minWaveHostCount && revokedCount*waveDivisor >= watchedCount {
		d.mu.Lock()
		d.endTimes[revoked.Zone] = time.Now().Add(waveDuration)
		d.mu.Unlock()
		d.Detected.Notify()
	}
}

// IsEvacuating reports whether a zone is in a wave while a watched host migrates its VMs.
func (d *WaveDetector) IsEvacuating() bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	maps.DeleteFunc(d.endTimes, func(_ string, endTime time.Time) bool { return !time.Now().Before(endTime) })
	hasWave := len(d.endTimes) > 0
	d.mu.Unlock()
	return hasWave && d.view.Liveness.IsAnyHostMigrating()
}

// IsEndangered reports whether host is likely to get a notice soon, in which its link could not carry all of its memory.
// A VM that arrives there has no standby copy yet, and so might not leave again.
func (d *WaveDetector) IsEndangered(host ids.HostID) bool {
	if d == nil {
		return false
	}
	member, _ := d.view.Members.GetMember(host)
	if member.OnDemand || member.LinkBytesPerSecond == 0 || float64(member.MemoryBytes) <= float64(member.LinkBytesPerSecond)*member.ExpectedNotice.Seconds() {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Now().Before(d.endTimes[member.Zone])
}
