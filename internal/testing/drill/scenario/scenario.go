package scenario

import "time"

// Limits on a scenario.
const (
	MaxHostCount    = 1000 // add_hosts included
	MaxGatewayCount = 64
	MaxVMCount      = 50000 // create_vms included
	MaxEventCount   = 2000
	MaxScale        = 1 << 20
	MaxDuration     = 7 * 24 * time.Hour
	MaxPayloadBytes = 64 << 10
	// MaxLoadChangeCount bounds the sum, over all set_load events, of the VMs that they change.
	MaxLoadChangeCount = 1000000
)

// Scenario is a parsed scenario file. Sizes and rates are at production scale.
type Scenario struct {
	// File names the source in error messages.
	File        string
	Name        string
	Seed        uint64
	Scale       int64
	Standby     bool
	ObjectStore bool
	// ObjectStoreRate is the quota for the downloads of all hosts together, or zero for none.
	ObjectStoreRate int64
	// MaxDatagramRate is the setting of each gateway, or zero for none. It is not scaled.
	MaxDatagramRate int
	// ExpectedNotice is the agents' setting. Events may give another notice.
	ExpectedNotice time.Duration
	ZoneRTT        time.Duration
	GroupSize      int
	Gateways       int
	AddressPools   bool
	// PublicClients reach the VMs at published ports.
	PublicClients bool
	// LoadSample is the fraction of the VMs that get requests and disk writes before an event affects them.
	LoadSample float64
	Hosts      []HostGroup
	// HostPool may be nil.
	HostPool *HostPool
	VMs      []VMGroup
	Warmup   time.Duration
	Duration time.Duration
	// Events are ordered by At; events with equal times keep the order of the file.
	Events []Event
	Expect Expectations
}

// HostGroup describes Count identical hosts.
type HostGroup struct {
	Line               int
	Zone               string
	Count              int
	MemoryBytes        int64
	DiskBytes          int64
	LinkBytesPerSecond int64
	OnDemand           bool
}

// Range is a closed interval from which a value is drawn uniformly. A constant has Min == Max.
type Range struct{ Min, Max float64 }

// Content gives the fractions of a VM's pages by kind. They add up to 1.
type Content struct{ Zero, Compressible, Random float64 }

// VMGroup describes Count VMs, and is the template for create_vms.
type VMGroup struct {
	Line    int
	Name    string
	Count   int
	Content Content
	// Fields holds a range for every numeric key of a VM, such as "memory" or "dirty_rate".
	Fields map[string]Range
}

// Action is what an event does.
type Action string

// The actions.
const (
	ActionRevoke    Action = "revoke"
	ActionCrash     Action = "crash"
	ActionRestart   Action = "restart"
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionSetLink   Action = "set_link"
	ActionAddHosts  Action = "add_hosts"
	ActionCreateVMs Action = "create_vms"
	ActionSetLoad   Action = "set_load"
)

// The partial faults: the host does not simply stop or lose all contact.
const (
	ActionCutGateways      Action = "cut_gateways"
	ActionDropLargePackets Action = "drop_large_packets"
	ActionSlow             Action = "slow"
	ActionCutPair          Action = "cut_pair"
	ActionFillDisk         Action = "fill_disk"
	ActionBreakDriver      Action = "break_driver"
	ActionCrashLoop        Action = "crash_loop"
	ActionFreezeGuest      Action = "freeze_guest"
	ActionKillAgent        Action = "kill_agent"
	ActionRestartAgent     Action = "restart_agent"
)

// AgentRestartDelay is the length of ActionRestartAgent.
const AgentRestartDelay = time.Second

var partialFaultActions = []Action{
	ActionCutGateways, ActionDropLargePackets, ActionCutPair, ActionFillDisk, ActionBreakDriver, ActionCrashLoop, ActionFreezeGuest,
	ActionKillAgent, ActionRestartAgent, ActionSlow,
}

// CPUStallPeriod is the period of which a slow host's agent runs for Slowdown.CPUFraction.
const CPUStallPeriod = time.Second

// Slowdown describes ActionSlow. A zero field has no effect.
type Slowdown struct {
	CPUFraction float64
	// StorageDelay is added to each sync of a file.
	StorageDelay time.Duration
	// PacketLoss is the fraction of the packets that are lost, in each direction.
	PacketLoss float64
}

// Role selects hosts by what they do when the event is applied.
type Role string

// The roles.
const (
	RoleAny             Role = "any"
	RoleVMOwner         Role = "vm_owner"
	RoleMigrationSource Role = "migration_source"
	RoleMigrationTarget Role = "migration_target"
	RoleRaftLeader      Role = "raft_leader"
	RoleDiskReplica     Role = "disk_replica"
	RoleStandbyHolder   Role = "standby_holder"
	RoleSpotHost        Role = "spot_host"
	RoleGateway         Role = "gateway"
	RoleObjectStore     Role = "object_store"
)

// IsStableNode reports whether the role selects nodes other than hosts.
func (r Role) IsStableNode() bool { return r == RoleGateway || r == RoleObjectStore }

// Phase is the migration phase for which an event waits. The values are also failpoint names.
type Phase string

// The phases. An event with PhaseNone does not wait.
const (
	PhaseNone     Phase = ""
	PhasePrecopy  Phase = "precopy"
	PhaseCutover  Phase = "cutover"
	PhasePostcopy Phase = "postcopy"
)

// DiskState is the data directory with which a host restarts.
type DiskState string

// The disk states.
const (
	DiskIntact DiskState = "intact"
	DiskEmpty  DiskState = "empty"
	DiskStale  DiskState = "stale"
)

// Selector picks hosts. Its conditions are combined with AND; zero values do not restrict.
type Selector struct {
	Zone string
	// Count is the largest number of hosts to pick. 0 picks every host that matches.
	Count int
	Role  Role
	// VM restricts Role to one VM.
	VM string
	// Event restricts the hosts to those picked by the event with this ID.
	Event string
}

// Event is one entry of the events list. Only the fields that its action takes are set.
type Event struct {
	Line   int
	At     time.Duration
	ID     string
	Action Action
	When   Phase
	Hosts  Selector
	Notice time.Duration
	// For is the length of a pause, partition, set_link or partial fault. 0 means until the scenario ends.
	For    time.Duration
	OneWay bool
	Disk   DiskState
	// Peers selects the other ends of cut_pair.
	Peers Selector
	// MaxPacketBytes is the largest IP packet that drop_large_packets lets pass.
	MaxPacketBytes int
	Slowdown       Slowdown
	// LinkBytesPerSecond is the rate of set_link.
	LinkBytesPerSecond int64
	// HostGroup describes the hosts of add_hosts.
	HostGroup HostGroup
	// VMGroup names the group of create_vms or set_load.
	VMGroup string
	// VMCount is the count of create_vms.
	VMCount int
	// LoadFields holds the keys that set_load changes.
	LoadFields map[string]Range
}

// Expectations are the limits of the expect section. A nil limit is not checked, except that the
// checker applies a default MaxPauseP99 to runs that have migrations.
type Expectations struct {
	MinLiveFraction       *float64
	MinMemoryKeptFraction *float64
	MinLiveFractionOf     map[string]float64
	MaxReleaseTime        *time.Duration
	MaxEvacuationTime     *time.Duration
	MaxEvacuationRatio    *float64
	MaxPauseP99           *time.Duration
	MaxLatencyP99         *time.Duration
	MaxRestartTime        *time.Duration
	MinRefusedPlacements  *int
	MaxRefusedPlacements  *int
	MaxDetectionTime      *time.Duration
	MaxOutageTime         *time.Duration
	MaxAvoidableRestarts  *int
	MinPromptLaunches     *int
	MinOnDemandLaunches   *int
	MaxFinalHosts         *int
}

func newDefaultScenario(file string) *Scenario {
	return &Scenario{
		File: file, Seed: 1, Scale: 256, Standby: true, ExpectedNotice: 2 * time.Minute, GroupSize: 5, Gateways: 2, AddressPools: true, LoadSample: 1,
		Warmup: 60 * time.Second, Duration: 150 * time.Second,
	}
}

func newDefaultHostGroup(line int) HostGroup {
	return HostGroup{Line: line, MemoryBytes: 192 << 30, DiskBytes: 8 << 40, LinkBytesPerSecond: 25e9 / 8}
}
