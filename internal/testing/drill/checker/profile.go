package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// Profile says where the time of a run went. It judges nothing.
type Profile struct {
	// Wave is nil without a revocation.
	Wave *Wave `json:"wave"`
	// Phases are in seconds, and the other spreads in milliseconds.
	Phases         []Spread `json:"phases"`
	MigrationSteps []Spread `json:"migration_steps"`
	Latencies      []Spread `json:"latencies"`
	// UndisturbedPause covers the samples of Result.PauseMS with PauseProfile.IsUndisturbed.
	UndisturbedPause Spread `json:"undisturbed_pause"`
	// Pauses has one element for each sample of Result.PauseMS, the longest first.
	Pauses []PauseProfile `json:"pauses"`
	// FailedCallCount counts the timed API calls that failed, which Latencies omits.
	FailedCallCount int `json:"failed_call_count"`
	// The window of Machines and Gateways lasts from the wave's first notice until 90% of its hosts were released. Without
	// a wave it is the scenario's duration.
	WindowStartAtSeconds float64          `json:"window_start_at_seconds"`
	WindowEndAtSeconds   float64          `json:"window_end_at_seconds"`
	Machines             []MachineProfile `json:"machines"`
	Gateways             []GatewayProfile `json:"gateways"`
}

// Wave is the largest set of revocations that overlap between notice and release. Its times count from its first notice.
type Wave struct {
	StartAtSeconds float64 `json:"start_at_seconds"`
	// Moved ends when no VM needs any of the hosts, and Released when nothing does.
	Moved    Milestone `json:"moved"`
	Released Milestone `json:"released"`
	// UnreleasedHostCount counts the hosts that were gone before their release. Their end stands for it in all times.
	UnreleasedHostCount int `json:"unreleased_host_count"`
	// ColdLimitSeconds is the limit of Moved if each host had to send all non-zero memory of its VMs.
	ColdLimitSeconds float64 `json:"cold_limit_seconds"`
	// Hosts are ordered by HostProfile.MovedSeconds, the last first.
	Hosts []HostProfile `json:"hosts"`
}

// Milestone compares a duration with the least time in which the hardware could have done the same work.
type Milestone struct {
	Seconds float64 `json:"seconds"`
	// LinkLimitSeconds is the highest time that one host's link needed for its bulk transfers, plus the delay of its notice.
	LinkLimitSeconds float64 `json:"link_limit_seconds"`
	LinkLimitHost    string  `json:"link_limit_host"`
	// CPULimitSeconds is the highest time that one machine needed for its CPU time above that of the warm-up, with the
	// CPUs that were idle in the warm-up. It is at most Seconds.
	CPULimitSeconds float64 `json:"cpu_limit_seconds"`
	CPULimitMachine int     `json:"cpu_limit_machine"`
}

// Spread summarizes samples with nearest-rank percentiles.
type Spread struct {
	Name string `json:"name"`
	Distribution
	P90  float64 `json:"p90"`
	Mean float64 `json:"mean"`
}

// summarizeSpread sorts samples.
func summarizeSpread(name string, samples []float64) Spread {
	spread := Spread{Name: name, Distribution: summarizeSamples(samples)}
	for _, sample := range samples {
		spread.Mean += sample / float64(len(samples))
	}
	if len(samples) > 0 {
		spread.P90 = selectPercentile(samples, 90)
	}
	return spread
}

// selectPercentile needs sorted samples, at least one.
func selectPercentile[Sample any](samples []Sample, percent int) Sample {
	return samples[(len(samples)*percent+99)/100-1]
}

func mapToSamples[Item any](items []Item, getSample func(Item) float64) []float64 {
	samples := make([]float64, len(items))
	for index, item := range items {
		samples[index] = getSample(item)
	}
	return samples
}

// divideOrZero keeps infinities, which JSON lacks, out of a result.
func divideOrZero[Number ~int64 | ~float64](dividend, divisor Number) float64 {
	if divisor <= 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}

// findReleaseTime returns r.gone for a host that was not released.
func (r *revocation) findReleaseTime() history.Time {
	return max(r.evacuated, r.host.findStableClaim(interval{r.notice, r.gone}, func(status *history.HostStatus) bool { return status.Released }))
}

// findLargestWave returns the first of equal waves.
func (c *checker) findLargestWave() (largest []*revocation) {
	var current []*revocation
	var end history.Time
	for _, r := range c.revocations {
		if r.host.Gateway {
			continue
		}
		if r.notice > end {
			current = nil
		}
		if current, end = append(current, r), max(end, r.findReleaseTime()); len(current) > len(largest) {
			largest = current
		}
	}
	return largest
}

// buildProfile must follow summarizeMeasures.
func (c *checker) buildProfile() {
	p, wave, machines := &c.result.Profile, c.findLargestWave(), c.indexMachines()
	window := interval{c.origin, endOfTime}
	if end, isReached := c.findPhaseStart(history.PhaseEnd); isReached {
		window.end = end
	}
	p.Phases = []Spread{c.summarizeCreates()}
	if len(wave) > 0 {
		var releaseTimes []history.Time
		for _, r := range wave {
			releaseTimes = append(releaseTimes, r.findReleaseTime())
		}
		slices.Sort(releaseTimes)
		window = interval{wave[0].notice, selectPercentile(releaseTimes, 90)}
		p.Wave = c.profileWave(wave, window, machines)
		p.Phases = append(append(p.Phases, summarizeHostPhases(p.Wave.Hosts)...), c.summarizeRepairs(interval{window.start, slices.Max(releaseTimes)}))
	}
	p.Phases = append(p.Phases, summarizeSpread("VM restarted, from its fault", mapToSamples(c.result.Restarts, func(r RestartResult) float64 { return r.Seconds })))
	p.MigrationSteps = c.summarizeMigrationSteps()
	p.Latencies = []Spread{
		summarizeSpread("Request, late warm-up", c.quietLoad.latencies), summarizeSpread("Request to an evacuating VM", c.evacuationLoad.latencies),
		summarizeSpread("Disk write", c.diskWrites), summarizeSpread("Disk write of a stationary VM, from time 0", c.stationaryDiskWrites),
		summarizeSpread("Pause", mapToSamples(c.pauses, pauseSample.getMilliseconds)),
		summarizeSpread("CreateVM", mapToSamples(c.history.Creates, func(create history.Create) float64 { return convertToMilliseconds(create.End.Sub(create.Start)) })),
		summarizeSpread("GetStatus (evac status)", c.listCallTimes(history.CallGetStatus)), summarizeSpread("ListVMs (evac vm list)", c.listCallTimes(history.CallListVMs)),
	}
	c.profilePauses(machines)
	for _, call := range c.history.Calls {
		if call.Failed {
			p.FailedCallCount++
		}
	}
	for _, machine := range machines {
		p.Machines = append(p.Machines, c.profileMachine(machine, window))
		p.Gateways = append(p.Gateways, machine.profileGateways(c.getQuietWindow(), window)...)
	}
	if window.end != endOfTime {
		p.WindowStartAtSeconds, p.WindowEndAtSeconds = c.convertToSeconds(window.start), c.convertToSeconds(window.end)
	}
}

func (c *checker) profileWave(revocations []*revocation, window interval, machines []*machineHistory) *Wave {
	wave, moved, released := &Wave{StartAtSeconds: c.convertToSeconds(window.start)}, window.start, window.start
	delays := map[*hostHistory]float64{}
	for _, r := range revocations {
		wave.Hosts = append(wave.Hosts, c.profileHost(r, window, machines))
		moved, released, delays[r.host] = max(moved, r.evacuated), max(released, r.findReleaseTime()), r.notice.Sub(window.start).Seconds()
		if r.findReleaseTime() == r.gone {
			wave.UnreleasedHostCount++
		}
		wave.ColdLimitSeconds = max(wave.ColdLimitSeconds, delays[r.host]+divideOrZero(r.result.NonZeroBytes, r.host.LinkBytesPerSecond))
	}
	slices.SortStableFunc(wave.Hosts, func(a, b HostProfile) int { return cmp.Compare(b.MovedSeconds, a.MovedSeconds) })
	measureMilestone := func(end history.Time, getBulkBytes func(history.Counters) int64) Milestone {
		period := interval{window.start, end}
		milestone := Milestone{Seconds: end.Sub(period.start).Seconds()}
		for _, host := range c.listAgents() {
			ownPeriod := interval{min(period.start.Add(time.Duration(delays[host]*float64(time.Second))), end), end}
			if seconds := delays[host] + host.computeLinkSeconds(ownPeriod, getBulkBytes); seconds > milestone.LinkLimitSeconds {
				milestone.LinkLimitSeconds, milestone.LinkLimitHost = seconds, host.Name
			}
		}
		for _, machine := range machines {
			quiet, busy := machine.measureLoad(c.getQuietWindow()).Busy, machine.measureLoad(period).Busy
			if seconds := milestone.Seconds * divideOrZero(busy-quiet, 1-quiet); seconds > milestone.CPULimitSeconds {
				milestone.CPULimitSeconds, milestone.CPULimitMachine = seconds, machine.Index
			}
		}
		return milestone
	}
	wave.Moved, wave.Released = measureMilestone(moved, getMigrationBytes), measureMilestone(released, getEvacuationBytes)
	return wave
}

func getMigrationBytes(v history.Counters) int64  { return v.MigrationBytes }
func getEvacuationBytes(v history.Counters) int64 { return v.MigrationBytes + v.DiskRepairBytes }

// computeLinkSeconds returns the time that the host's link needed for the bytes that it sent in period.
func (h *hostHistory) computeLinkSeconds(period interval, getBytes func(history.Counters) int64) float64 {
	return period.end.Sub(period.start).Seconds() * divideOrZero(float64(h.buildCounterSeries(getBytes).getIncrease(period)), h.getLinkCapacity(period))
}

// summarizeCreates covers those before the warm-up.
func (c *checker) summarizeCreates() Spread {
	warmupStart, isReached := c.findPhaseStart(history.PhaseWarmup)
	creates := sortByTime(c.history.Creates, func(create history.Create) history.Time { return create.Start })
	creates = slices.DeleteFunc(creates, func(create history.Create) bool { return !isReached || create.Start >= warmupStart })
	return summarizeSpread("VM created, from the first call", mapToSamples(creates, func(create history.Create) float64 { return create.End.Sub(creates[0].Start).Seconds() }))
}

// summarizeRepairs takes one sample for each VM that was degraded during wave: the first status after it that no longer says so.
func (c *checker) summarizeRepairs(wave interval) Spread {
	repairTimes, isDegraded := map[string]float64{}, map[string]bool{}
	for _, status := range sortByTime(c.history.ClusterStatuses, func(status history.ClusterStatus) history.Time { return status.Time }) {
		if status.Time < wave.start {
			continue
		}
		for name := range isDegraded {
			repairTimes[name] = status.Time.Sub(wave.start).Seconds()
		}
		previous := isDegraded
		isDegraded = map[string]bool{}
		for _, name := range slices.Concat(status.DegradedDisks, status.DegradedGroups) {
			if status.Time <= wave.end || previous[name] {
				isDegraded[name] = true
			}
		}
	}
	return summarizeSpread("Redundancy of a VM restored, from the first notice", slices.Collect(maps.Values(repairTimes)))
}

// migrationPhases are those of the API, in order.
var migrationPhases = []string{phasePreparing, phasePrecopy, phaseCutover, phasePostcopy, phaseForwarding}

// summarizeMigrationSteps gives the time between two polls of a source to the phases of the first. A step shorter than
// that time has a correct mean, but no correct percentiles.
func (c *checker) summarizeMigrationSteps() []Spread {
	samples := map[string][]float64{}
	for _, name := range slices.Sorted(maps.Keys(c.vms)) {
		vm := c.vms[name]
		for _, m := range vm.migrations {
			seen, isPolled := m.seen[m.source]
			if !isPolled || !m.completed {
				continue
			}
			source := c.getHost(m.source)
			if index := slices.IndexFunc(c.revocations, func(r *revocation) bool { return r.host == source && r.notice <= seen.start }); index >= 0 {
				samples["queued"] = append(samples["queued"], convertToMilliseconds(seen.start.Sub(c.revocations[index].notice)))
			}
			durations := map[string]time.Duration{}
			source.visitStatuses(interval{seen.start, m.end}, func(status *history.HostStatus, period interval) {
				for _, polled := range status.Migrations {
					if polled.VM == vm.name && polled.Epoch == m.epoch {
						durations[polled.Phase] += period.end.Sub(period.start)
					}
				}
			})
			for _, phase := range migrationPhases {
				samples[phase] = append(samples[phase], convertToMilliseconds(durations[phase]))
			}
		}
	}
	spreads := []Spread{summarizeSpread("queued, from the notice", samples["queued"])}
	for _, phase := range migrationPhases {
		spreads = append(spreads, summarizeSpread(phase, samples[phase]))
	}
	return spreads
}
