package checker

import "evac/internal/testing/drill/history"

// Billed holds what clouds charge for, as measured: bytes are not multiplied by the scale.
type Billed struct {
	// QuietPerHostSecond is the mean over the hosts from the middle of the warm-up until the first notice.
	QuietPerHostSecond map[string]float64 `json:"quiet_per_host_second"`
	// PerRevocation is what all hosts together counted from the first notice on, beyond the quiet rate of the initial ones.
	PerRevocation map[string]float64 `json:"per_revocation"`
}

func (c *checker) measureBilled(firstNotice history.Time) {
	var warmupStart, lastTime history.Time
	for _, phase := range c.history.Phases {
		if phase.Name == history.PhaseWarmup {
			warmupStart = phase.Time
		}
	}
	quietStart := warmupStart + (c.origin-warmupStart)/2
	if len(c.revocations) == 0 || warmupStart == 0 || firstNotice <= quietStart {
		return
	}
	quietTotals, laterTotals, hostCount := map[string]float64{}, map[string]float64{}, 0
	for _, host := range c.hosts {
		if host.Gateway || len(host.statuses) == 0 {
			continue
		}
		last := host.statuses[len(host.statuses)-1]
		if lastTime = max(lastTime, last.Time); host.statuses[0].Time < quietStart {
			hostCount++
		}
		for name := range last.Billed {
			series := &counterSeries{}
			for _, status := range host.statuses {
				series.addSample(status.Time, status.Billed[name], false)
			}
			quietTotals[name] += float64(series.getTotal(firstNotice) - series.getTotal(quietStart))
			laterTotals[name] += float64(series.getTotal(endOfTime) - series.getTotal(firstNotice))
		}
	}
	billed := &Billed{QuietPerHostSecond: map[string]float64{}, PerRevocation: map[string]float64{}}
	for name, total := range quietTotals {
		fleetRate := total / firstNotice.Sub(quietStart).Seconds()
		billed.QuietPerHostSecond[name] = fleetRate / float64(max(hostCount, 1))
		billed.PerRevocation[name] = (laterTotals[name] - fleetRate*lastTime.Sub(firstNotice).Seconds()) / float64(len(c.revocations))
	}
	c.result.Billed = billed
}
