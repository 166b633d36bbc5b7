package report

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/history"
)

// These bound the rows of report.md. report.json has all.
const (
	maxLastHosts     = 5
	maxMachineRows   = 5
	maxPauseRows     = 20
	maxLogRows       = 40
	maxFaultsPerHost = 3
)

var cellEscaper = strings.NewReplacer("|", `\|`, "<", "&lt;", "[", `\[`, `\`, `\\`)

// markdownWriter leaves errors to Flush.
type markdownWriter struct{ *bufio.Writer }

func (w markdownWriter) startTable(title, description string, columns ...string) {
	fmt.Fprintf(w, "\n## %s\n\n%s\n\n", title, description)
	w.writeRow(columns...)
	fmt.Fprintf(w, "|%s\n", strings.Repeat("---|", len(columns)))
}

func (w markdownWriter) writeRow(cells ...string) {
	for _, cell := range cells {
		fmt.Fprintf(w, "| %s ", cellEscaper.Replace(replaceUnprintable(cell)))
	}
	fmt.Fprintln(w, "|")
}

// formatNumber keeps three significant digits, or two decimals.
func formatNumber(number float64) string {
	switch {
	case number >= 100:
		return fmt.Sprintf("%.0f", number)
	case number >= 10:
		return fmt.Sprintf("%.1f", number)
	}
	return fmt.Sprintf("%.2f", number)
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", 100*fraction) }

// WriteMarkdown writes the tables of checker.Profile, and the digest of the logs.
func WriteMarkdown(output io.Writer, r *checker.Result) error {
	w, p := markdownWriter{bufio.NewWriter(output)}, r.Profile
	fmt.Fprintf(w, "# Where the time goes: %s\n\n%s; machines: %d. Verdict: %s.\n",
		cellEscaper.Replace(replaceUnprintable(r.Scenario)), describeRun(r), len(p.Machines), formatVerdict(r.Passed))
	if p.Wave != nil {
		w.writeLimits(p.Wave)
	}
	w.writeSpreads("Phases", "Seconds. A host's phases count from its own notice.", p.Phases)
	w.writeSpreads("Steps of a migration", "Milliseconds, from polls of the source every 10 to 50 ms. For a shorter step only the mean is right.", p.MigrationSteps)
	w.writeSpreads("Single operations", fmt.Sprintf("Milliseconds. Failed calls of GetStatus and ListVMs, which are omitted: %d.", p.FailedCallCount), p.Latencies)
	w.writePauses(p)
	if p.Wave != nil {
		w.writeShares(p.Wave.Hosts)
		w.writeLastHosts(p.Wave.Hosts)
	}
	w.writeMachines(p)
	w.writeRoles(p.Machines)
	w.writeGateways(p)
	w.writeLogs(r.Logs)
	return w.Flush()
}

func (w markdownWriter) writeLimits(wave *checker.Wave) {
	w.startTable("The wave and its limit", fmt.Sprintf("Seconds from the first of %d notices. The link limit is the busiest host's bulk bytes over its link rate, "+
		"plus the delay of its notice: memory for the first row, memory and disks for the second. Copies of all non-zero memory would need %s s. "+
		"The CPU limit is the busiest machine's CPU time above that of the warm-up, over the CPUs that were idle then. "+
		"Hosts that ended unreleased, and count as released at their end: %d.", len(wave.Hosts), formatNumber(wave.ColdLimitSeconds), wave.UnreleasedHostCount),
		"Until", "Measured", "Link limit", "CPU limit", "Measured over the higher limit")
	for index, m := range []checker.Milestone{wave.Moved, wave.Released} {
		ratio := notMeasured
		if limit := max(m.LinkLimitSeconds, m.CPULimitSeconds); limit > 0 {
			ratio = formatNumber(m.Seconds / limit)
		}
		w.writeRow([]string{"All VMs moved", "All hosts released"}[index], formatNumber(m.Seconds), fmt.Sprintf("%s (%s)", formatNumber(m.LinkLimitSeconds), m.LinkLimitHost),
			fmt.Sprintf("%s (machine %d)", formatNumber(m.CPULimitSeconds), m.CPULimitMachine), ratio)
	}
}

func (w markdownWriter) writeSpreads(title, description string, spreads []checker.Spread) {
	w.startTable(title, description, "", "Count", "Half", "90%", "99%", "Last", "Mean")
	for _, s := range spreads {
		if s.Count > 0 {
			w.writeRow(s.Name, fmt.Sprint(s.Count), formatNumber(s.P50), formatNumber(s.P90), formatNumber(s.P99), formatNumber(s.Max), formatNumber(s.Mean))
		}
	}
}

func (w markdownWriter) writePauses(p checker.Profile) {
	w.writeSpreads("Undisturbed pauses", fmt.Sprintf("Milliseconds, of the moves during which the machines of the source, the target, the gateway and the clients each lost under %s "+
		"of their CPU time to the hypervisor.", formatPercent(checker.MaxUndisturbedStolenFraction)), []checker.Spread{p.UndisturbedPause})
	w.startTable("The longest pauses", "Milliseconds. In parentheses are a node's machine, and its stolen CPU time during the move and during the gap.",
		"VM", "At, s", "Pause", "Step", "Cutover", "Kind of move", "Source", "Target", "Gateway", "Clients", "Undisturbed")
	describeNode := func(node checker.PauseNode) string {
		return strings.TrimSpace(fmt.Sprintf("%s (%d: %s, %s)", node.Name, node.MachineIndex, formatPercent(node.Stolen), formatPercent(node.StolenInGap)))
	}
	// The longest undisturbed pauses follow the longest of all.
	undisturbedCount := 0
	for index, pause := range p.Pauses {
		if pause.IsUndisturbed {
			undisturbedCount++
		}
		if index < maxPauseRows || pause.IsUndisturbed && undisturbedCount <= maxPauseRows {
			w.writeRow(pause.VM, fmt.Sprintf("%.2f", pause.GapStartAtSeconds), formatNumber(pause.PauseMS), pause.Step, formatNumber(pause.CutoverMS), pause.Kind,
				describeNode(pause.Source), describeNode(pause.Target), describeNode(pause.Gateway), describeNode(pause.Clients), fmt.Sprint(pause.IsUndisturbed))
		}
	}
}

var activityNames = []string{"sending", "computing", "waiting for a CPU", "disk"}

// sumShares returns fractions by activity.
func sumShares(shares ...checker.Shares) map[string]float64 {
	fractions, total := map[string]float64{}, 0.0
	for _, s := range shares {
		total += s.GetTotal()
	}
	for _, s := range shares {
		for index, seconds := range []float64{s.Sending, s.Computing, s.WaitingForCPU, s.Disk} {
			fractions[activityNames[index]] += seconds / cmp.Or(total, 1)
		}
		for reason, seconds := range s.Waiting {
			fractions["waiting for "+reason] += seconds / cmp.Or(total, 1)
		}
	}
	return fractions
}

// sortKeysByValue returns the key with the highest value first.
func sortKeysByValue[Key, Value cmp.Ordered](values map[Key]Value) []Key {
	return slices.SortedFunc(maps.Keys(values), func(a, b Key) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
}

func (w markdownWriter) writeShares(hosts []checker.HostProfile) {
	var moving, all []checker.Shares
	for _, host := range hosts {
		moving, all = append(moving, host.MovingShares), append(all, host.Shares)
	}
	movingFractions, fractions := sumShares(moving...), sumShares(all...)
	w.startTable("Time of the revoked hosts", "Sampled every 250 ms. An interval counts as sending while the link is busy, then as the agent's CPU time, then as its "+
		"time in the run queue. The rest is disk if a thread is in uninterruptible sleep, and otherwise waiting.", "", "Until a host's VMs have moved", "Until 90% are released")
	for name := range movingFractions {
		fractions[name] += 0
	}
	for _, name := range sortKeysByValue(fractions) {
		w.writeRow(name, formatPercent(movingFractions[name]), formatPercent(fractions[name]))
	}
}

// writeLastHosts needs hosts in the order of checker.Wave.
func (w markdownWriter) writeLastHosts(hosts []checker.HostProfile) {
	w.startTable("The last hosts", "Times in seconds. The benchmark is the CPU time of a fixed computation on the host's machine.",
		"Host", "VMs moved", "Released", "VMs, disks, votes", "Link time of memory, and with disks", "Machine: busy, stolen, benchmark", "Faults", "Largest shares until the VMs had moved")
	writeHost := func(label string, host checker.HostProfile) {
		fractions, load := sumShares(host.MovingShares), host.MachineLoad
		var largest []string
		for _, name := range sortKeysByValue(fractions)[:3] {
			largest = append(largest, formatPercent(fractions[name])+" "+name)
		}
		w.writeRow(host.Host+label, formatNumber(host.MovedSeconds), formatNumber(host.ReleasedSeconds),
			fmt.Sprintf("%d, %d, %d", host.VMCount, host.DiskReplicaCount, host.RaftReplicaCount), formatNumber(host.MigrationLinkSeconds)+", "+formatNumber(host.LinkSeconds),
			fmt.Sprintf("%d: %s, %s, %.2f ms", host.MachineIndex, formatPercent(load.Busy), formatPercent(load.Stolen), load.BenchmarkMS),
			strings.Join(host.Faults[max(len(host.Faults)-maxFaultsPerHost, 0):], "; "), strings.Join(largest, "; "))
	}
	byRelease := slices.SortedStableFunc(slices.Values(hosts), func(a, b checker.HostProfile) int { return cmp.Compare(b.ReleasedSeconds, a.ReleasedSeconds) })
	rowCount, isWritten := min(len(hosts), maxLastHosts), map[string]bool{}
	for _, host := range slices.Concat(hosts[:rowCount], byRelease[:rowCount]) {
		if !isWritten[host.Host] {
			isWritten[host.Host] = true
			writeHost("", host)
		}
	}
	if len(hosts) > rowCount {
		writeHost(" (median)", hosts[len(hosts)/2])
	}
}

func (w markdownWriter) writeMachines(p checker.Profile) {
	w.startTable("Machines", fmt.Sprintf("From %.1f to %.1f s. For a role with many machines: those with the least idle time, and the median. A pressure is the share of the time in which "+
		"some task waited.", p.WindowStartAtSeconds, p.WindowEndAtSeconds),
		"Machine", "Role", "CPUs", "Busy (warm-up)", "Stolen", "Pressure: CPU, disk, memory", "Benchmark, ms", "MB/s", "Packets/s", "Dropped")
	byRole := map[string][]checker.MachineProfile{}
	for _, machine := range p.Machines {
		byRole[machine.Role] = append(byRole[machine.Role], machine)
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		machines := byRole[role]
		slices.SortStableFunc(machines, func(a, b checker.MachineProfile) int {
			return cmp.Compare(b.Load.Busy+b.Load.Stolen, a.Load.Busy+a.Load.Stolen)
		})
		for rank, machine := range machines {
			label, load := fmt.Sprint(machine.Index), machine.Load
			if rank >= maxMachineRows && rank != len(machines)/2 {
				continue
			} else if rank >= maxMachineRows {
				label += fmt.Sprintf(" (median of %d)", len(machines))
			}
			w.writeRow(label, role, fmt.Sprint(machine.CPUCount), fmt.Sprintf("%s (%s)", formatPercent(load.Busy), formatPercent(machine.QuietLoad.Busy)), formatPercent(load.Stolen),
				formatPercent(load.CPUPressure)+", "+formatPercent(load.DiskPressure)+", "+formatPercent(load.MemoryPressure),
				formatNumber(load.BenchmarkMS), formatNumber(load.BytesPerSecond/1e6), formatNumber(load.PacketsPerSecond), fmt.Sprint(load.DroppedCount))
		}
	}
}

func (w markdownWriter) writeRoles(machines []checker.MachineProfile) {
	w.startTable("CPU time by role", "Cores of all machines. Outside is interrupts, kernel threads and other programs.", "Role", "Late warm-up", "Same period as above")
	for _, role := range []string{history.RoleAgents, history.RoleGuests, history.RoleGateways, history.RoleClients, history.RoleObjectStore, history.RoleDrill, checker.RoleOutside} {
		var quietCores, cores float64
		for _, machine := range machines {
			quietCores, cores = quietCores+machine.QuietLoad.RoleCores[role], cores+machine.Load.RoleCores[role]
		}
		if quietCores+cores > 0 {
			w.writeRow(role, formatNumber(quietCores), formatNumber(cores))
		}
	}
}

func (w markdownWriter) writeGateways(p checker.Profile) {
	w.startTable("Gateways", "Both directions, in the same period, with the late warm-up in parentheses.", "Gateway", "Machine", "Cores", "Datagrams/s", "Client packets/s")
	for _, g := range p.Gateways {
		formatPair := func(value, quietValue float64) string {
			return fmt.Sprintf("%s (%s)", formatNumber(value), formatNumber(quietValue))
		}
		w.writeRow(g.Name, fmt.Sprint(g.MachineIndex), formatPair(g.Load.Cores, g.QuietLoad.Cores),
			formatPair(g.Load.DatagramsPerSecond, g.QuietLoad.DatagramsPerSecond), formatPair(g.Load.ClientPacketsPerSecond, g.QuietLoad.ClientPacketsPerSecond))
	}
	if len(p.Machines) < 2 {
		return
	}
	w.startTable("Pauses by client machine", "Milliseconds.", "Machine", "Count", "Half", "Last", "Busy", "Stolen", "Dropped packets")
	for _, m := range p.Machines {
		if m.PauseMS.Count > 0 {
			w.writeRow(fmt.Sprint(m.Index), fmt.Sprint(m.PauseMS.Count), formatNumber(m.PauseMS.P50), formatNumber(m.PauseMS.Max),
				formatPercent(m.Load.Busy), formatPercent(m.Load.Stolen), fmt.Sprint(m.Load.DroppedCount))
		}
	}
}

func (w markdownWriter) writeLogs(logs []checker.LogResult) {
	w.startTable("Warnings and errors", fmt.Sprintf("%s also has an example of each message, its count on each machine, and the level INFO.", JSONFileName),
		"Level", "Message", "Lines", "Machines", "Most on")
	for _, log := range logs[:min(len(logs), maxLogRows)] {
		if machines := sortKeysByValue(log.MachineLineCounts); log.Level != "INFO" && len(machines) > 0 {
			w.writeRow(log.Level, log.Message, fmt.Sprint(log.LineCount), fmt.Sprint(len(machines)), fmt.Sprintf("%d (%d)", machines[0], log.MachineLineCounts[machines[0]]))
		}
	}
}
