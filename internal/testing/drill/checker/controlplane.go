package checker

import (
	"evac/internal/testing/drill/history"
)

// maxCommitLatencyBuckets bounds the histograms of a history, so that no bucket bound overflows.
const maxCommitLatencyBuckets = 32

func (c *checker) measureControlPlane() {
	result := &c.result.ControlPlane
	if creates := c.summarizeCreates(); creates.Count > 0 {
		result.CreateSeconds = &creates.Max
	}
	result.StatusMS, result.ListVMsMS = summarizeSamples(c.listCallTimes(history.CallGetStatus)), summarizeSamples(c.listCallTimes(history.CallListVMs))
	wave := interval{start: endOfTime}
	for _, r := range c.revocations {
		period := interval{r.notice, r.findReleaseTime()}
		wave = interval{min(wave.start, period.start), max(wave.end, period.end)}
		if last, _ := r.host.findStatusesAround(r.gone); last != nil {
			result.ReplicasAtDeadline += last.RaftReplicaCount
		}
		if capacity := r.host.getLinkCapacity(period); capacity > 0 {
			sentBytes := r.host.buildCounterSeries(func(v history.Counters) int64 { return v.ControlBytes }).getIncrease(period)
			raiseMaximum(&result.ControlLinkFraction, float64(sentBytes)/capacity)
		}
	}
	commitCounts := make([]int64, maxCommitLatencyBuckets)
	for _, host := range c.listAgents() {
		result.ElectionCount += host.buildCounterSeries(func(v history.Counters) int64 { return v.Elections }).getIncrease(interval{c.origin, endOfTime})
		host.addCommitCounts(commitCounts, wave)
	}
	result.CommitCount, result.CommitLatencyP99MS = summarizeCommitCounts(commitCounts)
}

func (s *counterSeries) getIncrease(period interval) int64 {
	return s.getTotal(period.end) - s.getTotal(period.start)
}

// listCallTimes returns the milliseconds of the successful calls.
func (c *checker) listCallTimes(name string) (samples []float64) {
	for _, call := range c.history.Calls {
		if call.Name == name && !call.Failed {
			samples = append(samples, convertToMilliseconds(call.End.Sub(call.Start)))
		}
	}
	return samples
}

// addCommitCounts adds the commits between each two statuses whose interval overlaps period. A count
// that a restart has lowered adds nothing.
func (h *hostHistory) addCommitCounts(counts []int64, period interval) {
	for index := 1; index < len(h.statuses); index++ {
		before, after := h.statuses[index-1], h.statuses[index]
		if !period.overlaps(interval{before.Time, after.Time}) {
			continue
		}
		for bucket, count := range after.CommitLatencyCounts {
			if bucket < len(before.CommitLatencyCounts) {
				count -= before.CommitLatencyCounts[bucket]
			}
			counts[min(bucket, len(counts)-1)] += max(count, 0)
		}
	}
}

// summarizeCommitCounts returns the number of commits and their 99th percentile in milliseconds.
func summarizeCommitCounts(counts []int64) (totalCount int64, p99 *float64) {
	for _, count := range counts {
		totalCount += count
	}
	remaining, lowerBound := 0.99*float64(totalCount), 0.0
	for bucket, count := range counts {
		upperBound := convertToMilliseconds(history.FirstCommitLatencyBound << bucket)
		if count > 0 && remaining <= float64(count) {
			return totalCount, new(lowerBound + (upperBound-lowerBound)*remaining/float64(count))
		}
		remaining, lowerBound = remaining-float64(count), upperBound
	}
	return totalCount, nil
}
