package checker

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"evac/internal/testing/drill/history"
)

// RoleOutside is the key of MachineLoad.RoleCores for the CPU time that belongs to no process of the drill: interrupts,
// kernel threads, short-lived processes and other programs.
const RoleOutside = "outside"

// MachineProfile describes one machine in the window of the Profile, and in the last quarter of the warm-up.
type MachineProfile struct {
	history.Machine
	CPUCount  int         `json:"cpu_count"`
	Load      MachineLoad `json:"load"`
	QuietLoad MachineLoad `json:"quiet_load"`
	// PauseMS covers the VMs whose clients run on the machine, in the whole run.
	PauseMS Distribution `json:"pause_ms"`
}

// MachineLoad is measured between the samples that enclose a period. It is zero without them.
type MachineLoad struct {
	// Busy and Stolen are fractions of the time of all CPUs.
	Busy   float64 `json:"busy"`
	Stolen float64 `json:"stolen"`
	// The pressures are the fractions of the time in which at least one task waited.
	CPUPressure    float64 `json:"cpu_pressure"`
	DiskPressure   float64 `json:"disk_pressure"`
	MemoryPressure float64 `json:"memory_pressure"`
	// RoleCores is CPU seconds per second.
	RoleCores map[string]float64 `json:"role_cores"`
	// BenchmarkMS is the median CPU time of a fixed computation.
	BenchmarkMS float64 `json:"benchmark_ms"`
	// These describe the interface to the other machines.
	BytesPerSecond   float64 `json:"bytes_per_second"`
	PacketsPerSecond float64 `json:"packets_per_second"`
	DroppedCount     int64   `json:"dropped_count"`
}

// GatewayProfile describes one gateway in the window of the Profile, and in the last quarter of the warm-up.
type GatewayProfile struct {
	Name         string      `json:"name"`
	MachineIndex int         `json:"machine_index"`
	Load         GatewayLoad `json:"load"`
	QuietLoad    GatewayLoad `json:"quiet_load"`
}

// GatewayLoad sums both directions. It is zero if the gateway did not run throughout.
type GatewayLoad struct {
	Cores                  float64 `json:"cores"`
	DatagramsPerSecond     float64 `json:"datagrams_per_second"`
	ClientPacketsPerSecond float64 `json:"client_packets_per_second"`
}

// LogResult counts one message in the logs of all nodes.
type LogResult struct {
	Level     string `json:"level"`
	Message   string `json:"message"`
	LineCount int    `json:"line_count"`
	// MachineLineCounts is indexed by machine.
	MachineLineCounts map[int]int `json:"machine_line_counts"`
	Example           string      `json:"example"`
}

type machineHistory struct {
	history.Machine
	// samples are ordered by time.
	samples []history.MachineSample
}

func (c *checker) indexMachines() (machines []*machineHistory) {
	samples := map[int][]history.MachineSample{}
	for _, sample := range sortByTime(c.history.MachineSamples, func(sample history.MachineSample) history.Time { return sample.Time }) {
		samples[sample.MachineIndex] = append(samples[sample.MachineIndex], sample)
	}
	for _, machine := range c.history.Machines {
		machines = append(machines, &machineHistory{machine, samples[machine.Index]})
	}
	return machines
}

// findNodeMachine returns a machine without samples for an unknown node.
func findNodeMachine(machines []*machineHistory, node string) *machineHistory {
	for _, machine := range machines {
		if len(machines) == 1 || slices.Contains(machine.Nodes, node) {
			return machine
		}
	}
	return &machineHistory{}
}

// selectSamples returns the samples in period and the nearest one on each side.
func (m *machineHistory) selectSamples(period interval) []history.MachineSample {
	first := sort.Search(len(m.samples), func(index int) bool { return m.samples[index].Time > period.start })
	last := sort.Search(len(m.samples), func(index int) bool { return m.samples[index].Time >= max(period.start, period.end) })
	return m.samples[max(first-1, 0):max(min(last+1, len(m.samples)), first)]
}

func (m *machineHistory) measureLoad(period interval) MachineLoad {
	samples := m.selectSamples(period)
	if len(samples) < 2 {
		return MachineLoad{}
	}
	before, after := samples[0], samples[len(samples)-1]
	length, busyTime, stolenTime := after.Clock-before.Clock, after.BusyTime-before.BusyTime, after.StolenTime-before.StolenTime
	totalTime := busyTime + stolenTime + after.IdleTime - before.IdleTime
	load := MachineLoad{
		Busy: divideOrZero(busyTime, totalTime), Stolen: divideOrZero(stolenTime, totalTime),
		CPUPressure: divideOrZero(after.CPUPressure-before.CPUPressure, length), DiskPressure: divideOrZero(after.DiskPressure-before.DiskPressure, length),
		MemoryPressure: divideOrZero(after.MemoryPressure-before.MemoryPressure, length), RoleCores: map[string]float64{},
		BenchmarkMS:      summarizeSamples(mapToSamples(samples, func(sample history.MachineSample) float64 { return convertToMilliseconds(sample.BenchmarkTime) })).P50,
		BytesPerSecond:   divideOrZero(float64(after.Network.ByteCount-before.Network.ByteCount), length.Seconds()),
		PacketsPerSecond: divideOrZero(float64(after.Network.PacketCount-before.Network.PacketCount), length.Seconds()),
		DroppedCount:     after.Network.DroppedCount - before.Network.DroppedCount,
	}
	for role, cpuTime := range after.RoleCPUTimes {
		cpuTime -= before.RoleCPUTimes[role]
		load.RoleCores[role], busyTime = divideOrZero(cpuTime, length), busyTime-cpuTime
	}
	load.RoleCores[RoleOutside] = divideOrZero(max(busyTime, 0), length)
	return load
}

func (c *checker) profileMachine(machine *machineHistory, window interval) MachineProfile {
	profile := MachineProfile{Machine: machine.Machine, Load: machine.measureLoad(window), QuietLoad: machine.measureLoad(c.getQuietWindow())}
	if len(machine.samples) > 0 {
		profile.CPUCount = machine.samples[0].CPUCount
	}
	var pauses []float64
	for _, m := range c.result.Migrations {
		if m.PauseMS != nil && m.Fault == "" && c.vms[m.VM].client.MachineIndex == machine.Index {
			pauses = append(pauses, *m.PauseMS)
		}
	}
	profile.PauseMS = summarizeSamples(pauses)
	return profile
}

func (m *machineHistory) measureGateways(period interval) map[string]GatewayLoad {
	samples, loads := m.selectSamples(period), map[string]GatewayLoad{}
	if len(samples) < 2 {
		return loads
	}
	first, last := samples[0], samples[len(samples)-1]
	length := last.Clock - first.Clock
	for _, before := range first.Gateways {
		loads[before.Name] = GatewayLoad{}
		for _, after := range last.Gateways {
			if after.Name == before.Name && after.DatagramCount >= before.DatagramCount {
				loads[after.Name] = GatewayLoad{
					Cores:                  divideOrZero(after.CPUTime-before.CPUTime, length),
					DatagramsPerSecond:     divideOrZero(float64(after.DatagramCount-before.DatagramCount), length.Seconds()),
					ClientPacketsPerSecond: divideOrZero(float64(after.ClientPacketCount-before.ClientPacketCount), length.Seconds()),
				}
			}
		}
	}
	return loads
}

func (m *machineHistory) profileGateways(quietWindow, window interval) (profiles []GatewayProfile) {
	quietLoads, loads := m.measureGateways(quietWindow), m.measureGateways(window)
	for _, name := range slices.Sorted(maps.Keys(loads)) {
		profiles = append(profiles, GatewayProfile{Name: name, MachineIndex: m.Index, Load: loads[name], QuietLoad: quietLoads[name]})
	}
	return profiles
}

// summarizeLogs orders the messages by severity, and then by frequency.
func (c *checker) summarizeLogs() {
	indexes, results := map[[2]string]int{}, &c.result.Logs
	for _, message := range c.history.LogMessages {
		key := [2]string{message.Level, message.Message}
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(*results)
			appendTo(results, LogResult{Level: message.Level, Message: message.Message, MachineLineCounts: map[int]int{}, Example: message.Example})
		}
		result := &(*results)[indexes[key]]
		result.LineCount += message.LineCount
		result.MachineLineCounts[message.MachineIndex] += message.LineCount
	}
	levels := []string{"ERROR", "WARN", "INFO"}
	slices.SortFunc(*results, func(a, b LogResult) int {
		return cmp.Or(slices.Index(levels, a.Level)-slices.Index(levels, b.Level), b.LineCount-a.LineCount, cmp.Compare(a.Message, b.Message))
	})
}
