package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// Event types and migration phases of the API.
const (
	eventMigrated   = "migrated"
	phasePrecopy    = "precopy"
	phasePostcopy   = "postcopy"
	phasePreparing  = "preparing"
	phaseCutover    = "cutover"
	phaseForwarding = "forwarding"
)

// pauseWindowExtension is how long after the end of a migration its pause sample extends.
const pauseWindowExtension = time.Second

// migration is one attempt to move a VM. Polls, events and clients can each be the only witness.
// Its interval is bounded by the polls that did not show it, so it contains the real one.
type migration struct {
	interval
	// epoch is that of the target.
	epoch          uint64
	source, target string
	// seen spans the polls that showed the migration, by polled host.
	seen                map[string]interval
	lastPrecopy         history.Time
	completed, postcopy bool
	sentBytes           int64
}

func (m *migration) getPauseWindow() interval {
	return interval{m.start, m.end.Add(pauseWindowExtension)}
}

func (vm *vmHistory) getMigration(epoch uint64, source, target string) *migration {
	index := slices.IndexFunc(vm.migrations, func(m *migration) bool { return m.epoch == epoch })
	if index < 0 {
		index = len(vm.migrations)
		vm.migrations = append(vm.migrations, &migration{epoch: epoch, seen: map[string]interval{}})
	}
	m := vm.migrations[index]
	m.source, m.target = cmp.Or(m.source, source), cmp.Or(m.target, target)
	return m
}

func (c *checker) indexPolledMigrations() {
	for _, name := range slices.Sorted(maps.Keys(c.hosts)) {
		for _, status := range c.hosts[name].statuses {
			for _, polled := range status.Migrations {
				m := c.getVM(polled.VM).getMigration(polled.Epoch, polled.Source, polled.Target)
				m.seen[name] = interval{cmp.Or(m.seen[name].start, status.Time), status.Time}
				m.sentBytes, m.postcopy = max(m.sentBytes, polled.SentBytes), m.postcopy || polled.Phase == phasePostcopy
				if polled.Phase == phasePrecopy && name == polled.Source {
					m.lastPrecopy = status.Time
				}
			}
		}
	}
}

// completeMigrations adds the migrations that only events or clients saw, and sets all intervals.
func (c *checker) completeMigrations(vm *vmHistory) {
	cutovers := map[uint64]history.Time{}
	for _, event := range vm.events {
		if event.Type == eventMigrated {
			vm.getMigration(event.Epoch, event.PreviousHost, event.Host).completed = true
			cutovers[event.Epoch] = event.Time
		}
	}
	for index, current := range vm.instances {
		if index > 0 && vm.instances[index-1].bootID == current.bootID {
			m := vm.getMigration(current.epoch, vm.instances[index-1].host, current.host)
			m.completed, cutovers[m.epoch] = true, current.tenure.start
			current.host = cmp.Or(current.host, m.target)
		}
	}
	vm.migrations = slices.DeleteFunc(vm.migrations, func(m *migration) bool { return vm.isSuspensionEpoch(m.epoch) })
	for _, m := range vm.migrations {
		c.setMigrationInterval(m, cutovers[m.epoch])
	}
	slices.SortFunc(vm.migrations, func(a, b *migration) int { return cmp.Compare(a.epoch, b.epoch) })
}

// setMigrationInterval prefers the polls of the source, which is polled most often.
func (c *checker) setMigrationInterval(m *migration, cutover history.Time) {
	// A poll that is further away than this follows an outage, and says nothing about the migration.
	const maxPollInterval = 2 * time.Second
	seen, polled := m.seen[m.source]
	if !polled {
		seen, polled = m.seen[m.target]
	}
	if !polled {
		seen = interval{cutover, cutover}
	}
	source := c.getHost(m.source)
	m.interval = interval{seen.start.Add(-maxPollInterval), seen.end.Add(maxPollInterval)}
	if before, _ := source.findStatusesAround(seen.start); before != nil {
		m.start = max(m.start, before.Time)
	}
	if _, after := source.findStatusesAround(seen.end); after != nil && after.Time < m.end {
		m.end = after.Time
	} else {
		m.end = max(m.end, m.seen[m.target].end)
	}
	for _, r := range c.revocations {
		if r.host == source && m.start < r.notice && r.notice < seen.start {
			m.start = r.notice
		}
	}
	if cutover != 0 {
		m.interval = interval{min(m.start, cutover), max(m.end, cutover)}
	}
}

// probeGap is a period in which a running probe received no reply.
type probeGap struct {
	interval
	// epochBefore and epochAfter are those of the replies at its ends, or 0 where there is none.
	epochBefore, epochAfter uint64
}

func (g probeGap) getMilliseconds() float64 { return convertToMilliseconds(g.end.Sub(g.start)) }

func (g probeGap) containsCutover(m *migration) bool {
	return g.epochBefore != 0 && g.epochBefore < m.epoch && m.epoch <= g.epochAfter
}

// pauseSample is the longest gap of a migration. cutover is zero if the migration was aborted.
type pauseSample struct {
	probeGap
	cutover   probeGap
	vm        *vmHistory
	migration *migration
}

// listProbeGaps leaves out the periods in which the probe was off: each time that a probe is
// switched on, it opens a new connection.
func listProbeGaps(requests []history.Request) []probeGap {
	var probes []history.Request
	for _, request := range requests {
		if request.Kind == history.KindProbe {
			probes = append(probes, request)
		}
	}
	var gaps []probeGap
	var open probeGap // open.end is set if a probe since the last reply has failed.
	var connection uint64
	for _, probe := range sortByTime(probes, func(probe history.Request) history.Time { return probe.Scheduled }) {
		if open.start == 0 || probe.Outcome != history.OutcomeNotSent && probe.Connection != connection && open.end == 0 {
			open = probeGap{interval: interval{start: probe.Scheduled}}
		}
		connection = cmp.Or(probe.Connection, connection)
		if probe.Outcome != history.OutcomeReplied {
			open.end = max(open.end, probe.Ended)
			continue
		}
		open.end, open.epochAfter = probe.Ended, probe.Epoch
		gaps = append(gaps, open)
		open = probeGap{interval: interval{start: probe.Ended}, epochBefore: probe.Epoch}
	}
	if open.end != 0 {
		gaps = append(gaps, open)
	}
	return gaps
}

// measurePauses takes one sample per migration.
func (c *checker) measurePauses(vm *vmHistory, requests []history.Request) {
	gaps := listProbeGaps(requests)
	// failedAttempt is the previous migration if a fault of its own hosts aborted it.
	var failedAttempt *migration
	for _, m := range vm.migrations {
		window := m.getPauseWindow()
		result := MigrationResult{
			VM: vm.name, Source: m.source, Target: m.target, Epoch: m.epoch, Completed: m.completed, Postcopy: m.postcopy,
			StartAtSeconds: c.convertToSeconds(m.start), EndAtSeconds: c.convertToSeconds(m.end), SentBytes: m.sentBytes,
		}
		var cutoverProbed bool
		sample := pauseSample{vm: vm, migration: m}
		for _, gap := range gaps {
			// A retry starts as the guest resumes, so its window touches the failed attempt's pause.
			// A gap that outlasts the window of the failed attempt is not explained by it.
			isEarlierPause := failedAttempt != nil && gap.overlaps(failedAttempt.interval) && gap.start < m.start &&
				gap.end <= failedAttempt.end.Add(pauseWindowExtension) && gap.epochAfter != 0 && gap.epochAfter < m.epoch
			if gap.overlaps(window) && !isEarlierPause {
				if !vm.wasSuspendedDuring(gap.interval) && (result.PauseMS == nil || gap.getMilliseconds() > *result.PauseMS) {
					result.PauseMS, sample.probeGap = new(gap.getMilliseconds()), gap
				}
				if gap.containsCutover(m) {
					cutoverProbed, sample.cutover = true, gap
				}
			}
		}
		switch fault := c.findMigrationFault(vm, m, window); {
		case fault != nil:
			result.Fault = c.describeOutage(fault)
		case m.completed && !cutoverProbed:
			c.addViolation(PromiseEvidence, "VM %s: no probe has replies on both sides of the cutover from %s to %s (epoch %d, %s to %s)",
				vm.name, m.source, m.target, m.epoch, c.formatTime(m.start), c.formatTime(m.end))
		case result.PauseMS != nil:
			c.pauses = append(c.pauses, sample)
		}
		if failedAttempt = nil; result.Fault != "" && !m.completed {
			failedAttempt = m
		}
		c.result.Migrations = append(c.result.Migrations, result)
	}
}

// findMigrationFault returns an outage of the source or the target during window, or nil. A
// deadline counts only if it ended the VM's boot during window.
func (c *checker) findMigrationFault(vm *vmHistory, m *migration, window interval) *outage {
	for _, o := range slices.Concat(c.getHost(m.source).outages, c.getHost(m.target).outages) {
		if o.overlaps(window) && o.affectsVM(vm) && (o.action != history.ActionRevoke || slices.ContainsFunc(vm.boots, func(b *boot) bool {
			return b.cause == o && b.last.lastSend <= window.end
		})) {
			return o
		}
	}
	return nil
}
