package history

import (
	"slices"
	"time"
)

// Scenario describes the run. Sizes and rates in all records are scaled values.
type Scenario struct {
	Name           string        `json:"name"`
	Seed           uint64        `json:"seed"`
	Scale          int64         `json:"scale"`
	Standby        bool          `json:"standby"`
	ObjectStore    bool          `json:"object_store,omitempty"`
	GroupSize      int           `json:"group_size"`
	ZoneRTT        time.Duration `json:"zone_rtt"`
	ZoneRTTApplied bool          `json:"zone_rtt_applied"`
	Expect         Expectations  `json:"expect"`
}

// Expectations holds the scenario's expect section. A nil field is not checked, except
// MaxPauseP99, which defaults to 200 ms.
type Expectations struct {
	MinLiveFraction       *float64           `json:"min_live_fraction,omitempty"`
	MinMemoryKeptFraction *float64           `json:"min_memory_kept_fraction,omitempty"`
	MinLiveFractionOf     map[string]float64 `json:"min_live_fraction_of,omitempty"`
	MaxReleaseTime        *time.Duration     `json:"max_release_time,omitempty"`
	MaxEvacuationTime     *time.Duration     `json:"max_evacuation_time,omitempty"`
	MaxEvacuationRatio    *float64           `json:"max_evacuation_ratio,omitempty"`
	MaxPauseP99           *time.Duration     `json:"max_pause_p99,omitempty"`
	MaxLatencyP99         *time.Duration     `json:"max_latency_p99,omitempty"`
	MaxRestartTime        *time.Duration     `json:"max_restart_time,omitempty"`
	MinRefusedPlacements  *int               `json:"min_refused_placements,omitempty"`
	MaxRefusedPlacements  *int               `json:"max_refused_placements,omitempty"`
	MaxDetectionTime      *time.Duration     `json:"max_detection_time,omitempty"`
	MaxOutageTime         *time.Duration     `json:"max_outage_time,omitempty"`
	MaxAvoidableRestarts  *int               `json:"max_avoidable_restarts,omitempty"`
	MinPromptLaunches     *int               `json:"min_prompt_launches,omitempty"`
	MinOnDemandLaunches   *int               `json:"min_on_demand_launches,omitempty"`
	MaxFinalHosts         *int               `json:"max_final_hosts,omitempty"`
}

// Names of phases.
const (
	PhaseWarmup = "warmup"
	// PhaseStart is the scenario's time 0.
	PhaseStart = "start"
	// PhaseEnd is the end of the scenario's duration.
	PhaseEnd = "end"
)

// Phase marks the beginning of a part of the run.
type Phase struct {
	Time Time   `json:"time"`
	Name string `json:"name"`
}

// Host describes a node as the testbed configured it. Gateway is true for all but agents: also for the object store.
type Host struct {
	Time               Time   `json:"time"`
	Name               string `json:"name"`
	Zone               string `json:"zone"`
	Gateway            bool   `json:"gateway,omitempty"`
	MemoryBytes        int64  `json:"memory_bytes"`
	DiskBytes          int64  `json:"disk_bytes"`
	LinkBytesPerSecond int64  `json:"link_bytes_per_second"`
}

// Outcomes of a Create.
const (
	CreateAccepted = "accepted"
	// CreateRefused is the API error RESOURCE_EXHAUSTED.
	CreateRefused = "refused"
	// CreateFailed is any other error, including a timeout.
	CreateFailed = "failed"
)

// Create is one CreateVM call.
type Create struct {
	Start       Time   `json:"start"`
	End         Time   `json:"end"`
	VM          string `json:"vm"`
	Group       string `json:"group"`
	MemoryBytes int64  `json:"memory_bytes"`
	DiskBytes   int64  `json:"disk_bytes"`
	Outcome     string `json:"outcome"`
	Message     string `json:"message,omitempty"`
}

// Actions of a Fault.
const (
	ActionRevoke    = "revoke"
	ActionCrash     = "crash"
	ActionRestart   = "restart"
	ActionPause     = "pause"
	ActionResume    = "resume"
	ActionPartition = "partition"
	ActionHeal      = "heal"
	// ActionSetLink is recorded both when a link rate is changed and when it is restored.
	ActionSetLink = "set_link"

	ActionCutGateways      = "cut_gateways"
	ActionDropLargePackets = "drop_large_packets"
	ActionSlow             = "slow"
	ActionCutPair          = "cut_pair"
	ActionFillDisk         = "fill_disk"
	ActionBreakDriver      = "break_driver"
	ActionCrashLoop        = "crash_loop"
	ActionFreezeGuest      = "freeze_guest"
	ActionKillAgent        = "kill_agent"
	ActionRestartAgent     = "restart_agent"
	// ActionRepair ends one of these partial faults. Its Detail is that fault's action.
	ActionRepair = "repair"
)

// Fault is an action applied to one host. Time is read immediately before the action.
type Fault struct {
	Time   Time   `json:"time"`
	Action string `json:"action"`
	Host   string `json:"host"`
	// Deadline is set for ActionRevoke.
	Deadline Time `json:"deadline,omitempty"`
	// LinkBytesPerSecond is set for ActionSetLink.
	LinkBytesPerSecond int64 `json:"link_bytes_per_second,omitempty"`
	// Peers is set for ActionCutPair, and VM for an ActionFreezeGuest of one guest.
	Peers []string `json:"peers,omitempty"`
	VM    string   `json:"vm,omitempty"`
	// Detail is free text for the report, such as "disk: stale" or "one way".
	Detail string `json:"detail,omitempty"`
}

// HostGone records that a revoked host was killed. Time is read immediately after the kill.
type HostGone struct {
	Time Time   `json:"time"`
	Host string `json:"host"`
	// Early is true if the host was killed before its deadline because it claimed to be released.
	Early bool `json:"early,omitempty"`
}

// HostUsage is what the operating system shows of an agent's host.
type HostUsage struct {
	Time   Time           `json:"time"`
	Host   string         `json:"host"`
	Guests []GuestProcess `json:"guests,omitempty"`
	// MemoryFileBytes is the allocated size of the agent's RAM files: those of guests and resident standby copies.
	MemoryFileBytes int64 `json:"memory_file_bytes,omitempty"`
	// FileBytes is the allocated size of the host's disk replica and standby files.
	FileBytes int64 `json:"file_bytes"`
	// SentBytes and ReceivedBytes are the counters of the host's network interface.
	SentBytes     int64         `json:"sent_bytes"`
	ReceivedBytes int64         `json:"received_bytes"`
	Agent         AgentActivity `json:"agent,omitzero"`
	// DelayedPacketCount counts the packets that the testbed has delayed between any zones. DelayLateness is
	// the sum of their delays beyond the scenario's.
	DelayedPacketCount int64         `json:"delayed_packet_count,omitempty"`
	DelayLateness      time.Duration `json:"delay_lateness,omitempty"`
}

// GuestProcess is a guest process and the size of its RAM file.
type GuestProcess struct {
	PID         int   `json:"pid"`
	MemoryBytes int64 `json:"memory_bytes"`
}

// Names of timed API calls.
const (
	CallGetStatus = "GetStatus"
	CallListVMs   = "ListVMs"
)

// Call is an API call whose duration is measured.
type Call struct {
	Name   string `json:"name"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	Failed bool   `json:"failed,omitempty"`
}

// Untested describes an event of the scenario that was not applied.
type Untested struct {
	Description string `json:"description"`
}

// FinalState is the state of the cluster after the wait for convergence. Hosts and Usages cover
// every host that is running.
type FinalState struct {
	Time    Time          `json:"time"`
	Cluster ClusterStatus `json:"cluster"`
	VMs     []VMStatus    `json:"vms"`
	Hosts   []HostStatus  `json:"hosts"`
	Usages  []HostUsage   `json:"usages"`
	// Errors lists the queries that failed. Each is a failure to converge.
	Errors []string `json:"errors,omitempty"`
	// Unread says what the failed queries have left unknown.
	Unread UnreadState `json:"unread,omitzero"`
}

// UnreadState names the parts of a FinalState that are missing because their queries failed.
type UnreadState struct {
	Listing bool `json:"listing,omitempty"`
	Cluster bool `json:"cluster,omitempty"`
	Usages  bool `json:"usages,omitempty"`
	// VMs has the name and the ID of each listed VM that could not be read.
	VMs   []string `json:"vms,omitempty"`
	Hosts []string `json:"hosts,omitempty"`
}

// HasVM reports whether a VM of that name or ID may exist without being in FinalState.VMs.
func (u UnreadState) HasVM(nameOrID string) bool {
	return u.Listing || slices.Contains(u.VMs, nameOrID)
}

// HasHost reports whether the host runs without being in FinalState.Hosts.
func (u UnreadState) HasHost(name string) bool { return slices.Contains(u.Hosts, name) }
