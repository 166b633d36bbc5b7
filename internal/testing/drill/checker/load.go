package checker

import (
	"sort"

	"evac/internal/testing/drill/history"
)

// quietDivisor is the ratio of the warm-up to its last part, which counts as the steady state.
const quietDivisor = 4

// loadMeasures accumulates what clients and guests achieved in some intervals.
type loadMeasures struct {
	latencies                       []float64
	pageWrites, pageWritesRequested int64
}

// measureLatencies counts a request without a reply with the least latency that it could have had.
func (m *loadMeasures) measureLatencies(window interval, requests []history.Request) {
	for _, request := range requests {
		if request.Kind != history.KindLoad || !window.contains(request.Scheduled) {
			continue
		}
		if request.Outcome == history.OutcomeNotSent {
			request.Ended = window.end
		}
		m.latencies = append(m.latencies, convertToMilliseconds(request.Ended.Sub(request.Scheduled)))
	}
}

// measurePageWrites adds the guest's progress between the samples that enclose window.
func (m *loadMeasures) measurePageWrites(vm *vmHistory, window interval) {
	first := sort.Search(len(vm.samples), func(index int) bool { return vm.samples[index].Replied > window.start })
	for index := max(first, 1); index < len(vm.samples) && vm.samples[index-1].Replied < window.end; index++ {
		if before, after := vm.samples[index-1], vm.samples[index]; before.BootID == after.BootID {
			m.pageWrites += after.PageWrites - before.PageWrites
			m.pageWritesRequested += after.PageWritesRequested - before.PageWritesRequested
		}
	}
}

// summarizeLoad returns nil for a measure without samples.
func (m *loadMeasures) summarizeLoad() (latencyP99MS, writeFraction *float64) {
	if len(m.latencies) > 0 {
		latencyP99MS = new(summarizeSamples(m.latencies).P99)
	}
	if m.pageWritesRequested > 0 {
		writeFraction = new(float64(m.pageWrites) / float64(m.pageWritesRequested))
	}
	return latencyP99MS, writeFraction
}

// getQuietWindow returns the last part of the warm-up, or else an interval that precedes every record.
func (c *checker) getQuietWindow() interval {
	warmupStart, isReached := c.findPhaseStart(history.PhaseWarmup)
	if !isReached {
		return interval{}
	}
	return interval{c.origin - (c.origin-warmupStart)/quietDivisor, c.origin}
}

func (c *checker) measureQuietLoad(vm *vmHistory, requests []history.Request) {
	window := c.getQuietWindow()
	c.quietLoad.measureLatencies(window, requests)
	c.quietLoad.measurePageWrites(vm, window)
}
