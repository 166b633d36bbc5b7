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
	// HaltedCount is the current number of replicas that wait at an entry that they cannot interpret.
	HaltedCount int
	// MessagesSent counts messages between replicas, not batches or client requests.
	MessagesSent int64
	// ElectionCount counts the elections that local replicas won.
	ElectionCount int64
	// DisabledCount counts the replicas that were disabled by a broken invariant.
	DisabledCount int64
	// CommitLatency is the time from the arrival of a proposal at the leader until it is applied.
	CommitLatency Histogram
	// CommitLatencyCounts is CommitLatency by bucket, not cumulative and without trailing zeros.
	CommitLatencyCounts LatencyCounts
}

// LatencyCounts counts latencies. Element i covers those up to 250 µs << i that no earlier one covers.
type LatencyCounts []int64

// GetQuantileBound returns the upper bound of the bucket that holds the quantile, or 0 without latencies.
func (c LatencyCounts) GetQuantileBound(quantile float64) time.Duration {
	var totalCount, cumulativeCount int64
	for _, count := range c {
		totalCount += count
	}
	for bucket, count := range c {
		if cumulativeCount += count; totalCount > 0 && float64(cumulativeCount) >= quantile*float64(totalCount) {
			return firstLatencyBound << bucket
		}
	}
	return 0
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
	var counts LatencyCounts
	for bucket := range n.stats.latencyCounts {
		count := n.stats.latencyCounts[bucket].Load()
		if count > 0 {
			counts = append(append(counts, make([]int64, bucket-len(counts))...), int64(count))
		}
		if latency.Count += count; bucket < latencyBucketCount {
			latency.Buckets[(firstLatencyBound << bucket).Seconds()] = latency.Count
		}
	}
	stats := Stats{
		MessagesSent: n.stats.messagesSent.Load(), ElectionCount: n.stats.electionCount.Load(),
		DisabledCount: n.stats.disabledCount.Load(), CommitLatency: latency, CommitLatencyCounts: counts,
	}
	n.views.mu.RLock()
	defer n.views.mu.RUnlock()
	stats.ReplicaCount = len(n.views.views)
	for _, v := range n.views.views {
		if v.isHalted {
			stats.HaltedCount++
		}
		if v.info.IsLeader {
			stats.LeaderCount++
		}
	}
	return stats
}
