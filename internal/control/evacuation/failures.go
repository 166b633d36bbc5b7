package evacuation

import (
	"maps"
	"time"

	"evac/internal/base/ids"
)

const (
	// The backoff after a failure doubles from minBackoff, up to maxBackoffDoublings times.
	minBackoff          = time.Second
	maxBackoffDoublings = 4
	// failureTTL is how long a target that has failed is chosen only if no other has room. It exceeds
	// the clouds' notices.
	failureTTL = 5 * time.Minute
)

// computeBackoff returns the delay after failureCount consecutive failures, which is at least 1.
func computeBackoff(failureCount int) time.Duration {
	return minBackoff << min(failureCount-1, maxBackoffDoublings)
}

type targetFailure struct {
	count    int
	lastTime time.Time
}

// targetFailures holds the targets whose latest migration from this host has failed.
type targetFailures map[ids.HostID]targetFailure

// addFailure does not count a failure during the backoff: its migration began before the last failure.
func (f targetFailures) addFailure(host ids.HostID, now time.Time) {
	if failure := f[host]; !failure.isInBackoff(now) {
		f[host] = targetFailure{count: failure.count + 1, lastTime: now}
	}
}

func (f targetFailure) isInBackoff(now time.Time) bool {
	return f.count > 0 && now.Sub(f.lastTime) < computeBackoff(f.count)
}

// listHosts returns the hosts that are in their backoff, or with includesRetryable all that have failed.
func (f targetFailures) listHosts(now time.Time, includesRetryable bool) (hosts []ids.HostID) {
	for host, failure := range f {
		if now.Sub(failure.lastTime) > failureTTL {
			delete(f, host)
		} else if includesRetryable || failure.isInBackoff(now) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// clearRetryable forgets the failures of the hosts whose backoff has ended.
func (f targetFailures) clearRetryable(now time.Time) {
	maps.DeleteFunc(f, func(_ ids.HostID, failure targetFailure) bool { return !failure.isInBackoff(now) })
}
