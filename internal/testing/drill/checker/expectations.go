package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const defaultMaxPauseP99 = 200 * time.Millisecond

// checkExpectations compares the measures with the scenario's expect section. A stated expectation
// whose measure could not be taken fails, except max_restart_time: no restart is the best outcome.
func (c *checker) checkExpectations() {
	if c.history.Scenario == nil {
		return
	}
	r, expect := c.result, c.history.Scenario.Expect
	c.checkMinimum("min_live_fraction", r.LiveFraction, expect.MinLiveFraction, c.listLostVMs("")...)
	c.checkMinimum("min_memory_kept_fraction", r.MemoryKeptFraction, expect.MinMemoryKeptFraction)
	for _, group := range slices.Sorted(maps.Keys(expect.MinLiveFractionOf)) {
		var measured *float64
		if fraction, found := r.LiveFractionOf[group]; found {
			measured = &fraction
		}
		c.checkMinimum("min_live_fraction_of "+group, measured, new(expect.MinLiveFractionOf[group]), c.listLostVMs(group)...)
	}
	times, ratios := c.listEvacuationSamples()
	c.checkMaximum("max_evacuation_time", " s", r.EvacuationSeconds, convertLimit(expect.MaxEvacuationTime, time.Second), times...)
	c.checkMaximum("max_evacuation_ratio", "", r.EvacuationRatio, expect.MaxEvacuationRatio, ratios...)
	c.checkReleaseTime(convertLimit(expect.MaxReleaseTime, time.Second))
	var pauseP99 *float64
	pauseLimit := expect.MaxPauseP99
	if r.PauseMS.Count > 0 {
		pauseP99 = &r.PauseMS.P99
		if pauseLimit == nil {
			pauseLimit = new(defaultMaxPauseP99)
		}
	}
	c.checkMaximum("max_pause_p99", " ms", pauseP99, convertLimit(pauseLimit, time.Millisecond), c.listPauseSamples()...)
	c.checkMaximum("max_latency_p99", " ms", r.LatencyP99MS, convertLimit(expect.MaxLatencyP99, time.Millisecond), c.listLatencySamples()...)
	if r.RestartSeconds != nil {
		c.checkMaximum("max_restart_time", " s", r.RestartSeconds, convertLimit(expect.MaxRestartTime, time.Second), c.listRestartSamples()...)
	}
	refusedCount := new(float64(r.RefusedPlacements))
	c.checkMinimum("min_refused_placements", refusedCount, convertLimit(expect.MinRefusedPlacements, 1))
	c.checkMaximumCount("max_refused_placements", c.listRefusedVMs(), expect.MaxRefusedPlacements)
	c.checkPartialFaultExpectations(expect)
	c.checkHostPoolExpectations(expect)
}

func convertLimit[Number int | time.Duration](limit *Number, unit Number) *float64 {
	if limit == nil {
		return nil
	}
	return new(float64(*limit) / float64(unit))
}

func (c *checker) checkMinimum(key string, measured, limit *float64, subjects ...string) {
	if limit != nil && (measured == nil || *measured < *limit) {
		c.addFailedExpectation(key, "at least", "", measured, *limit, subjects)
	}
}

// checkMaximum names the subjects of those samples that exceed limit.
func (c *checker) checkMaximum(key, unit string, measured, limit *float64, samples ...subjectSample) {
	if limit != nil && (measured == nil || *measured > *limit) {
		c.addFailedExpectation(key, "at most", unit, measured, *limit, describeExcesses(samples, unit, *limit))
	}
}

func (c *checker) checkMaximumCount(key string, subjects []string, limit *int) {
	if limit != nil && len(subjects) > *limit {
		c.addFailedExpectation(key, "at most", "", new(float64(len(subjects))), float64(*limit), subjects)
	}
}

func (c *checker) addFailedExpectation(key, relation, unit string, measured *float64, limit float64, subjects []string) {
	outcome := "the run gave no sample"
	if measured != nil {
		outcome = fmt.Sprintf("measured %.6g%s", *measured, unit)
	}
	c.result.FailedExpectations = append(c.result.FailedExpectations, fmt.Sprintf("%s: %s, expected %s %.6g%s%s", key, outcome, relation, limit, unit, formatSubjects(subjects)))
}
