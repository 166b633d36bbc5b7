package replicalag

import (
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
)

const (
	// After each verdict, that on another host waits for a backoff that doubles between these bounds.
	minVerdictBackoff, maxVerdictBackoff = 2 * time.Second, time.Minute
	// outlierLifetime is how long a host stays an outlier after its last lag, and the quiet time that resets the backoff.
	outlierLifetime = time.Minute
	// minStableDuration is the time after a host's last lag before which none of its replicas returns.
	minStableDuration = time.Second
)

// Outliers decides, once for all disks of one host, which peers may be removed from logs although they have not failed. Lag on
// many peers shows a slow network or writer, and removals would only add load. The zero value is ready, and safe for concurrent use.
type Outliers struct {
	mu sync.Mutex
	// lagTimes has the last lag of each outlier.
	lagTimes map[ids.HostID]time.Time
	// The verdict on latestHost has raised backoff, which lasts until backoffEnd.
	latestHost ids.HostID
	backoff    time.Duration
	backoffEnd time.Time
	// probeTimes has the latest probe of each host that is being probed.
	probeTimes map[ids.HostID]time.Time
}

// JudgeLag takes a host that has exceeded its timeout, and reports whether it is an outlier.
func (o *Outliers) JudgeLag(host ids.HostID, now time.Time) (isOutlier bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.lagTimes, func(_ ids.HostID, lagTime time.Time) bool { return now.Sub(lagTime) >= outlierLifetime })
	if _, isOutlier := o.lagTimes[host]; !isOutlier {
		if now.Before(o.backoffEnd) {
			return false
		} else if now.Sub(o.backoffEnd) >= outlierLifetime {
			o.backoff = 0
		}
		o.backoff = min(max(2*o.backoff, minVerdictBackoff), maxVerdictBackoff)
		o.latestHost, o.backoffEnd = host, now.Add(retry.AddJitter(o.backoff))
	}
	if o.lagTimes == nil {
		o.lagTimes = map[ids.HostID]time.Time{}
	}
	o.lagTimes[host] = now
	return true
}

// RecordSilence takes a host that no longer answers heartbeats. That confirms a verdict on it, which then delays no other.
func (o *Outliers) RecordSilence(host ids.HostID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if host == o.latestHost {
		o.latestHost, o.backoff, o.backoffEnd = 0, 0, time.Time{}
	}
}

// IsStable reports whether host has not lately been an outlier for any disk.
func (o *Outliers) IsStable(host ids.HostID, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return now.Sub(o.lagTimes[host]) >= minStableDuration
}

// TryProbe reports whether interval has passed since it last returned true for host.
func (o *Outliers) TryProbe(host ids.HostID, interval time.Duration, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.probeTimes, func(_ ids.HostID, probeTime time.Time) bool { return now.Sub(probeTime) >= interval })
	if _, isProbed := o.probeTimes[host]; isProbed {
		return false
	}
	if o.probeTimes == nil {
		o.probeTimes = map[ids.HostID]time.Time{}
	}
	o.probeTimes[host] = now
	return true
}
