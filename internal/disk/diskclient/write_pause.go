package diskclient

import (
	"maps"
	"time"

	"evac/internal/base/ids"
)

// writePause holds back new entries while a member's link is needed for a copy or a migration. A late acknowledgement would
// slow the guest too, but would look like a lagging member. Only the device's goroutine uses it.
type writePause struct {
	// endTimes has the latest diskprotocol.AppendResult.WriteDelay of each host that has asked for one.
	endTimes map[ids.HostID]time.Time
	// refreshTime is when the members were last asked.
	refreshTime time.Time
}

func (p *writePause) recordDelay(host ids.HostID, delay time.Duration, now time.Time) {
	if delay <= 0 {
		delete(p.endTimes, host)
		return
	}
	if p.endTimes == nil {
		p.endTimes = map[ids.HostID]time.Time{}
	}
	p.endTimes[host], p.refreshTime = now.Add(delay), now
}

// isActive forgets the delays that have ended, and those of hosts for which isMember is false.
func (p *writePause) isActive(now time.Time, isMember func(ids.HostID) bool) bool {
	maps.DeleteFunc(p.endTimes, func(host ids.HostID, endTime time.Time) bool { return !now.Before(endTime) || !isMember(host) })
	return len(p.endTimes) > 0
}

// claimRefresh reports whether a probe should ask the members again, because the cause of a delay may end before it.
func (p *writePause) claimRefresh(now time.Time) bool {
	if len(p.endTimes) == 0 || now.Sub(p.refreshTime) < refreshInterval {
		return false
	}
	p.refreshTime = now
	return true
}
