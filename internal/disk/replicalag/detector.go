package replicalag

import (
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
)

// A replica lags on a write if it takes at least minLagLatency, and lagRatio times as long as each of two or more others.
// Its host is always slow after slowPeriodCount periods in a row in which it lagged on minLagCount writes, and on one of
// every maxWritesPerLag.
const (
	minLagLatency   = 200 * time.Millisecond
	lagRatio        = 8
	minOtherCount   = 2
	period          = 10 * time.Second
	slowPeriodCount = 3
	minLagCount     = 3
	maxWritesPerLag = 4

	// VerdictLifetime is how long a verdict of Detector holds. It is repeated sooner while the lag continues.
	VerdictLifetime = 3 * period
)

// Confirmation is the time that the replica on Host has taken for one write.
type Confirmation struct {
	Host    ids.HostID
	Latency time.Duration
}

// lagHistory exists from a host's first lag until a period with too few.
type lagHistory struct {
	periodEnd            time.Time
	writeCount, lagCount int
	// slowCount counts the preceding periods.
	slowCount int
}

// Detector covers the writes to all disks of one host. The zero value is ready, and safe for concurrent use.
type Detector struct {
	mu        sync.Mutex
	histories map[ids.HostID]*lagHistory
}

// findLaggingHost returns zero if no replica lags.
func findLaggingHost(confirmations []Confirmation) ids.HostID {
	var last, secondLast Confirmation
	for _, confirmation := range confirmations {
		if confirmation.Latency > last.Latency {
			last, secondLast = confirmation, last
		} else if confirmation.Latency > secondLast.Latency {
			secondLast = confirmation
		}
	}
	if len(confirmations) > minOtherCount && last.Latency >= max(minLagLatency, lagRatio*secondLast.Latency) {
		return last.Host
	}
	return 0
}

// RecordWrite takes the confirmations of one write by its complete replicas. It returns the hosts that this write
// shows to be always slow, each at most once per period.
func (d *Detector) RecordWrite(confirmations []Confirmation, now time.Time) (slowHosts []ids.HostID) {
	laggingHost := findLaggingHost(confirmations)
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.histories, func(host ids.HostID, history *lagHistory) bool {
		if now.Before(history.periodEnd) {
			return false
		}
		if now.Sub(history.periodEnd) >= period || history.lagCount < minLagCount || history.writeCount > maxWritesPerLag*history.lagCount {
			return true
		}
		if *history = (lagHistory{periodEnd: now.Add(period), slowCount: history.slowCount + 1}); history.slowCount >= slowPeriodCount {
			slowHosts = append(slowHosts, host)
		}
		return false
	})
	if laggingHost != 0 {
		if d.histories == nil {
			d.histories = map[ids.HostID]*lagHistory{}
		}
		if d.histories[laggingHost] == nil {
			d.histories[laggingHost] = &lagHistory{periodEnd: now.Add(period)}
		}
		d.histories[laggingHost].lagCount++
	}
	for _, confirmation := range confirmations {
		if history := d.histories[confirmation.Host]; history != nil {
			history.writeCount++
		}
	}
	return slowHosts
}
