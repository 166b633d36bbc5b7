package history

import (
	"net/netip"
	"time"
)

// Roles by which MachineSample divides the CPU time of the drill's processes.
const (
	RoleAgents      = "agents"
	RoleGuests      = "guests"
	RoleGateways    = "gateways"
	RoleObjectStore = "object_store"
	RoleClients     = "clients"
	RoleDrill       = "drill"
)

// MachineSample holds the counters of one machine. Only differences between its samples have a meaning.
type MachineSample struct {
	Time         Time `json:"time"`
	MachineIndex int  `json:"machine_index"`
	// Clock is a reading of the machine's own clock, taken with the counters.
	Clock    time.Duration `json:"clock"`
	CPUCount int           `json:"cpu_count"`
	// These are sums over the CPUs.
	BusyTime   time.Duration `json:"busy_time"`
	StolenTime time.Duration `json:"stolen_time"`
	IdleTime   time.Duration `json:"idle_time"`
	// RoleCPUTimes omits what a process used between the last sample and its end.
	RoleCPUTimes map[string]time.Duration `json:"role_cpu_times"`
	// The pressures are the times in which at least one task waited. They stay 0 on a kernel without PSI.
	CPUPressure    time.Duration `json:"cpu_pressure"`
	DiskPressure   time.Duration `json:"disk_pressure"`
	MemoryPressure time.Duration `json:"memory_pressure"`
	// BenchmarkTime is no counter, but the CPU time that a fixed computation has just taken.
	BenchmarkTime time.Duration `json:"benchmark_time"`
	// Network is the interface that leads to the other machines. It is zero on one machine.
	Network  InterfaceCounters `json:"network,omitzero"`
	Gateways []GatewaySample   `json:"gateways,omitempty"`
}

// InterfaceCounters are sums over both directions. A segmentation-offloaded packet counts once.
type InterfaceCounters struct {
	ByteCount    int64 `json:"byte_count"`
	PacketCount  int64 `json:"packet_count"`
	DroppedCount int64 `json:"dropped_count"`
}

// GatewaySample holds the counters of a running gateway since its start.
type GatewaySample struct {
	Name    string        `json:"name"`
	CPUTime time.Duration `json:"cpu_time"`
	// DatagramCount covers its link to the hosts, and ClientPacketCount that to the clients.
	DatagramCount     int64 `json:"datagram_count"`
	ClientPacketCount int64 `json:"client_packet_count"`
}

// AgentActivity is what the scheduler shows of an agent's threads.
type AgentActivity struct {
	// CPUTime and RunQueueTime are sums over the threads that exist.
	CPUTime      time.Duration `json:"cpu_time"`
	RunQueueTime time.Duration `json:"run_queue_time"`
	// IsBlocked is true if a thread was in uninterruptible sleep, which a sync or a read from disk causes.
	IsBlocked bool `json:"is_blocked,omitempty"`
}

// LogMessage counts the lines with one level and message in the logs of one machine.
type LogMessage struct {
	MachineIndex int    `json:"machine_index"`
	Level        string `json:"level"`
	Message      string `json:"message"`
	LineCount    int    `json:"line_count"`
	// Example is the first such line, after the name of its log.
	Example string `json:"example"`
}

// Machine describes a machine of the drill.
type Machine struct {
	Index int    `json:"index"`
	Role  string `json:"role"`
	// Nodes is empty if the drill has only this machine.
	Nodes []string `json:"nodes,omitempty"`
}

// PoolRoute records that the clients' packets for Destination go to Gateway from Time on. A drill on one machine has none.
type PoolRoute struct {
	Time        Time         `json:"time"`
	Destination netip.Prefix `json:"destination"`
	Gateway     string       `json:"gateway"`
}

func (PoolRoute) getType() string     { return "pool_route" }
func (Machine) getType() string       { return "machine" }
func (MachineSample) getType() string { return "machine_sample" }
func (LogMessage) getType() string    { return "log_message" }

func (r PoolRoute) addTo(h *History)     { h.PoolRoutes = append(h.PoolRoutes, r) }
func (r Machine) addTo(h *History)       { h.Machines = append(h.Machines, r) }
func (r MachineSample) addTo(h *History) { h.MachineSamples = append(h.MachineSamples, r) }
func (r LogMessage) addTo(h *History)    { h.LogMessages = append(h.LogMessages, r) }
