package checker

import (
	"maps"
	"slices"
	"sort"
	"time"

	"evac/internal/testing/drill/history"
)

// The agents' byte totals must lie within these factors of their interfaces' totals, give or take
// byteSlackPerHost. Interfaces also carry TCP acknowledgements, retransmissions, gossip and the API,
// and count the headers of a segmentation-offloaded packet once.
const (
	minReportedByteFraction = 0.5
	maxReportedByteFraction = 1.25
	byteSlackPerHost        = 4 << 20
)

func raiseMaximum(maximum **float64, value float64) {
	if *maximum == nil || value > **maximum {
		*maximum = &value
	}
}

// summarizeSamples sorts samples.
func summarizeSamples(samples []float64) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	return Distribution{P50: selectPercentile(samples, 50), P99: selectPercentile(samples, 99), Max: selectPercentile(samples, 100), Count: len(samples)}
}

// measureDiskWrite samples an acknowledged write. A write is stationary if it was scheduled from
// time 0 on, and cannot have waited for the pause or the disk attachment of a migration of its VM.
func (c *checker) measureDiskWrite(vm *vmHistory, write interval) {
	if vm.wasSuspendedDuring(write) {
		return
	}
	milliseconds := convertToMilliseconds(write.end.Sub(write.start))
	c.diskWrites = append(c.diskWrites, milliseconds)
	if write.start >= c.origin && !slices.ContainsFunc(vm.migrations, func(m *migration) bool { return write.overlaps(m.getPauseWindow()) }) {
		c.stationaryDiskWrites = append(c.stationaryDiskWrites, milliseconds)
	}
}

func (c *checker) summarizeMeasures() {
	r := c.result
	for _, revoked := range c.revocations {
		if revoked.host.Gateway {
			continue
		}
		evacuation := c.summarizeEvacuation(revoked)
		r.Evacuations = append(r.Evacuations, evacuation)
		raiseMaximum(&r.EvacuationSeconds, evacuation.Seconds)
		raiseMaximum(&r.ReleaseSeconds, evacuation.getReleaseSeconds())
		if evacuation.Ratio != nil {
			raiseMaximum(&r.EvacuationRatio, *evacuation.Ratio)
		}
	}
	for group, pairCount := range c.pairCounts {
		r.LiveFractionOf[group] = float64(c.liveCounts[group]) / float64(pairCount)
		r.Counts.EvacuatedVMs += pairCount
		r.Counts.LiveVMs += c.liveCounts[group]
	}
	if r.Counts.EvacuatedVMs > 0 {
		r.LiveFraction = new(float64(r.Counts.LiveVMs) / float64(r.Counts.EvacuatedVMs))
		r.MemoryKeptFraction = new(float64(r.Counts.MemoryKeptVMs) / float64(r.Counts.EvacuatedVMs))
	}
	r.PauseMS, r.DiskWriteMS = summarizeSamples(mapToSamples(c.pauses, pauseSample.getMilliseconds)), summarizeSamples(c.diskWrites)
	r.StationaryDiskWriteMS = summarizeSamples(c.stationaryDiskWrites)
	r.LatencyP99MS, r.GuestWriteFraction = c.evacuationLoad.summarizeLoad()
	r.QuietLatencyP99MS, r.QuietWriteFraction = c.quietLoad.summarizeLoad()
	if r.Counts.StaleWritesRejected+r.Counts.StalePacketsRejected == 0 && c.hasReturnedStaleOwner() {
		c.addWarning("a stale owner returned from a freeze or a partition, but no stale write or packet was rejected")
	}
}

func (c *checker) hasReturnedStaleOwner() bool {
	for _, vm := range c.vms {
		if slices.ContainsFunc(vm.boots, func(b *boot) bool {
			return b.cause != nil && b.cause.end != endOfTime && (b.cause.action == history.ActionPause || b.cause.action == history.ActionPartition)
		}) {
			return true
		}
	}
	return false
}

// measureRedundancy finds the time from which the cluster stayed at full strength.
func (c *checker) measureRedundancy() {
	var lastLoss history.Time
	for _, gone := range c.history.HostsGone {
		lastLoss = max(lastLoss, gone.Time)
	}
	for _, fault := range c.history.Faults {
		if fault.Action == history.ActionCrash && !c.getHost(fault.Host).Gateway {
			lastLoss = max(lastLoss, fault.Time)
		}
	}
	statuses := c.history.ClusterStatuses
	if final := c.history.Final; final != nil {
		// A slow poll can return an older state after the final poll has returned.
		statuses = slices.DeleteFunc(slices.Clone(statuses), func(status history.ClusterStatus) bool { return status.Time > final.Cluster.Time })
		statuses = append(statuses, final.Cluster)
	}
	for _, status := range sortByTime(statuses, func(status history.ClusterStatus) history.Time { return status.Time }) {
		switch {
		case lastLoss == 0 || status.Time < lastLoss:
		case !status.IsFullyRedundant():
			c.result.RedundancySeconds = nil
		case c.result.RedundancySeconds == nil:
			c.result.RedundancySeconds = new(status.Time.Sub(lastLoss).Seconds())
		}
	}
}

// counterSeries accumulates samples of a counter that returns to zero when its host restarts.
type counterSeries struct {
	times     []history.Time
	totals    []int64
	lastValue int64
}

func (s *counterSeries) addSample(t history.Time, value int64, restarted bool) {
	// Two concurrent polls can be answered in one order and recorded in the other.
	const maxReorderTime = 100 * time.Millisecond
	if !restarted && len(s.times) > 0 && t.Sub(s.times[len(s.times)-1]) <= maxReorderTime && value >= s.lastValue/2 {
		value = max(value, s.lastValue)
	}
	total := s.getTotal(endOfTime) + value
	if !restarted && value >= s.lastValue {
		total -= s.lastValue
	}
	s.times, s.totals, s.lastValue = append(s.times, t), append(s.totals, total), value
}

// getTotal interpolates between the samples around t. It returns 0 before the first sample.
func (s *counterSeries) getTotal(t history.Time) int64 {
	next := sort.Search(len(s.times), func(index int) bool { return s.times[index] > t })
	if next == 0 {
		return 0
	}
	total := s.totals[next-1]
	if next < len(s.times) {
		total += int64(float64(s.totals[next]-total) * float64(t-s.times[next-1]) / float64(s.times[next]-s.times[next-1]))
	}
	return total
}

func (h *hostHistory) buildCounterSeries(getValue func(history.Counters) int64) *counterSeries {
	series := &counterSeries{}
	for index, status := range h.statuses {
		restarted := index > 0 && slices.ContainsFunc(h.outages, func(o *outage) bool {
			return o.action == history.ActionCrash && h.statuses[index-1].Time < o.end && o.end <= status.Time
		})
		series.addSample(status.Time, getValue(status.Counters), restarted)
	}
	return series
}

func (c *checker) measureBytes() {
	totals, counts := &c.result.Bytes, &c.result.Counts
	firstNotice := endOfTime
	if len(c.revocations) > 0 {
		firstNotice = c.revocations[0].notice
	}
	for _, name := range slices.Sorted(maps.Keys(c.hosts)) {
		host := c.hosts[name]
		addTotal := func(total *int64, end history.Time, getValue func(history.Counters) int64) {
			*total += host.buildCounterSeries(getValue).getTotal(end)
		}
		addTotal(&counts.StaleWritesRejected, endOfTime, func(v history.Counters) int64 { return v.StaleWritesRejected })
		addTotal(&counts.StalePacketsRejected, endOfTime, func(v history.Counters) int64 { return v.StalePacketsRejected })
		if host.Gateway {
			continue
		}
		addTotal(&totals.Migration, endOfTime, func(v history.Counters) int64 { return v.MigrationBytes })
		addTotal(&totals.Standby, endOfTime, func(v history.Counters) int64 { return v.StandbyBytes })
		addTotal(&totals.DiskRepair, endOfTime, func(v history.Counters) int64 { return v.DiskRepairBytes })
		addTotal(&totals.Control, endOfTime, func(v history.Counters) int64 { return v.ControlBytes })
		addTotal(&totals.GuestIO, endOfTime, func(v history.Counters) int64 { return v.GuestIOBytes })
		addTotal(&totals.ObjectStoreSent, endOfTime, func(v history.Counters) int64 { return v.ObjectStoreSentBytes })
		addTotal(&totals.ObjectStoreReceived, endOfTime, func(v history.Counters) int64 { return v.ObjectStoreReceivedBytes })
		addTotal(&totals.CrossZone, endOfTime, func(v history.Counters) int64 { return v.CrossZoneBytes })
		addTotal(&totals.StandbyCrossZone, endOfTime, func(v history.Counters) int64 { return v.StandbyCrossZoneBytes })
		if before, _ := host.findStatusesAround(firstNotice); before != nil {
			addTotal(&totals.BeforeNotice, before.Time, func(v history.Counters) int64 { return v.MigrationBytes + v.StandbyBytes })
		}
		c.addCrossCheckBytes(host)
	}
	c.measureStandbyRates(firstNotice)
	c.measureBilled(firstNotice)
	reported, measured := float64(totals.CrossCheckReported), float64(totals.CrossCheckInterface)
	if slack := float64(byteSlackPerHost * counts.Hosts); reported < minReportedByteFraction*measured-slack || reported > maxReportedByteFraction*measured+slack {
		c.addViolation(PromiseEvidence, "the agents report %d bytes sent, but their interfaces count %d", totals.CrossCheckReported, totals.CrossCheckInterface)
	}
}

func (c *checker) addCrossCheckBytes(host *hostHistory) {
	if len(host.statuses) == 0 || len(host.usages) == 0 {
		return
	}
	reported := host.buildCounterSeries(func(v history.Counters) int64 {
		return v.MigrationBytes + v.StandbyBytes + v.DiskRepairBytes + v.ControlBytes + v.GuestIOBytes
	})
	measured := &counterSeries{}
	for _, usage := range host.usages {
		measured.addSample(usage.Time, usage.SentBytes, false)
	}
	start, end := max(reported.times[0], measured.times[0]), min(reported.times[len(reported.times)-1], measured.times[len(measured.times)-1])
	if start < end {
		c.result.Bytes.CrossCheckReported += reported.getTotal(end) - reported.getTotal(start)
		c.result.Bytes.CrossCheckInterface += measured.getTotal(end) - measured.getTotal(start)
	}
}
