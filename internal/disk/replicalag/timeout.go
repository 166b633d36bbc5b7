// Package replicalag judges, for a disk's writer, whether a replica is late because it is worse than the others.
//
// A replica is late if it does not confirm a write within a timeout from Timeouts and PeerLatencies. The writer removes it if its host is one of Outliers. It is
// always slow if Detector finds that it confirms many writes much later than all others, or Removals that it is removed again and again. The writer then only reports it,
// because a removal would bring the next replica back to that host, whereas the host's own drain moves all of them.
//
// The package does no I/O and reads no clock, so it suits any replication protocol.
package replicalag

import (
	"math"
	"sync"
	"time"
)

// A late replica is replaced because another host is expected to be faster. When all disks are slow
// that is false: each replacement adds a rebuild and a deletion to their load, and causes the next
// one. The wait for a late replica therefore grows with the recent wait for the fastest one.
const (
	// waitRatio is the ratio of the two waits.
	waitRatio = 20
	// MaxTimeout bounds every extension.
	MaxTimeout = time.Minute
	// waitHalfLife lets a single delay, as from an outage of the local link, lose its effect within seconds.
	waitHalfLife = 2 * time.Second
)

// decayingPeak is the highest of some durations, each of which halves in every waitHalfLife.
type decayingPeak struct {
	value      time.Duration
	recordTime time.Time
}

func (p decayingPeak) getValue(now time.Time) time.Duration {
	return time.Duration(float64(p.value) * math.Exp2(-float64(max(now.Sub(p.recordTime), 0))/float64(waitHalfLife)))
}

// recordValue returns the peak that includes value.
func (p *decayingPeak) recordValue(value time.Duration, now time.Time) time.Duration {
	if recent := p.getValue(now); value < recent {
		return recent
	}
	*p = decayingPeak{value: value, recordTime: now}
	return value
}

// Timeouts covers the writes to all disks of one host. The zero value is ready, and safe for concurrent use.
type Timeouts struct {
	mu       sync.Mutex
	peakWait decayingPeak
}

// RecordFirstConfirmation takes the time that a write has waited for its fastest replica. It returns the fastestWait
// that applies to the other replicas of that write.
func (t *Timeouts) RecordFirstConfirmation(wait time.Duration, now time.Time) (fastestWait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peakWait.recordValue(wait, now)
}

// ExtendTimeout returns how long to wait for a replica instead of timeout. localFactor, at least 1, expresses the doubt about the
// writer's own host; see liveness.Monitor.GetTimeoutFactor.
func ExtendTimeout(timeout, fastestWait time.Duration, localFactor int) time.Duration {
	return max(timeout, min(max(timeout*time.Duration(localFactor), waitRatio*fastestWait), MaxTimeout))
}
