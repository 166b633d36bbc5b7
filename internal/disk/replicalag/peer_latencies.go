package replicalag

import (
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
)

// latencyLifetime is how long a host counts after its last confirmation.
const latencyLifetime = 5 * waitHalfLife

// PeerLatencies has the recent latency of each host that stores writes for the local one. Its median is what a replacement of a late
// replica would probably achieve, and a minority of slow hosts does not raise it. The zero value is ready, and safe for concurrent use.
type PeerLatencies struct {
	mu    sync.Mutex
	peers map[ids.HostID]peerLatency
}

type peerLatency struct {
	peak             decayingPeak
	confirmationTime time.Time
}

// RecordConfirmation takes the time that host has needed for one write.
func (p *PeerLatencies) RecordConfirmation(host ids.HostID, latency time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer, isKnown := p.peers[host]
	if p.peers == nil {
		p.peers = map[ids.HostID]peerLatency{}
	} else if !isKnown {
		p.removeExpiredLocked(now)
	}
	peer.peak.recordValue(latency, now)
	p.peers[host] = peerLatency{peak: peer.peak, confirmationTime: now}
}

func (p *PeerLatencies) removeExpiredLocked(now time.Time) {
	maps.DeleteFunc(p.peers, func(_ ids.HostID, peer peerLatency) bool { return now.Sub(peer.confirmationTime) >= latencyLifetime })
}

// GetMedian returns the lower median of the hosts other than excluded, or zero if there is none.
func (p *PeerLatencies) GetMedian(excluded ids.HostID, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.removeExpiredLocked(now)
	latencies := make([]time.Duration, 0, len(p.peers))
	for host, peer := range p.peers {
		if host != excluded {
			latencies = append(latencies, peer.peak.getValue(now))
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}
