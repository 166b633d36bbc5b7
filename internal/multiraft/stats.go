package multiraft

import (
	"sync/atomic"
	"time"
)

const (
	firstLatencyBound  = 250 * time.Microsecond
	latencyBucketCount = 15
)

// Stats holds the counters of a node since Open.
type Stats struct {
	ReplicaCount, LeaderCount int
	// MessagesSent counts messages between replicas, not batches or client requests.
	MessagesSent int64
	// ElectionCount counts the elections that local replicas won.
	ElectionCount int64
	// DisabledCount counts the replicas that were disabled by a broken invariant.
	DisabledCount int64
	// CommitLatency is the time from the arrival of a proposal at the leader until it is applied.
	CommitLatency Histogram
}

// Histogram has the form of a Prometheus histogram.
type Histogram struct {
	Count      uint64
	SumSeconds float64
	// Buckets maps an upper bound in seconds to a cumulative count.
	Buckets map[float64]uint64
}

type statCounters struct {
	messagesSent, electionCount, disabledCount, latencySum atomic.Int64
	// The last element counts the latencies above every bound.
	latencyCounts [latencyBucketCount + 1]atomic.Uint64
}

func (s *statCounters) recordCommitLatency(latency time.Duration) {
	bucket := 0
	for bucket < latencyBucketCount && latency > firstLatencyBound<<bucket {
		bucket++
	}
	s.latencyCounts[bucket].Add(1)
	s.latencySum.Add(int64(latency))
}

// GetStats returns the current counters.
func (n *Node) GetStats() Stats {
	latency := Histogram{SumSeconds: time.Duration(n.stats.latencySum.Load()).Seconds(), Buckets: map[float64]uint64{}}
	for bucket := range n.stats.latencyCounts {
		if latency.Count += n.stats.latencyCounts[bucket].Load(); bucket < latencyBucketCount {
			latency.Buckets[(firstLatencyBound << bucket).Seconds()] = latency.Count
		}
	}
	stats := Stats{
		MessagesSent: n.stats.messagesSent.Load(), ElectionCount: n.stats.electionCount.Load(),
		DisabledCount: n.stats.disabledCount.Load(), CommitLatency: latency,
	}
	n.views.mu.RLock()
	defer n.views.mu.RUnlock()
	stats.ReplicaCount = len(n.views.views)
	for _, v := range n.views.views {
		if v.info.IsLeader {
			stats.LeaderCount++
		}
	}
	return stats
}
