package checker

// Names of the promises. PromiseEvidence collects gaps in the history that concern no single
// promise.
const (
	PromiseDurability   = "Durability"
	PromiseOneWriter    = "One writer, one sender"
	PromiseConnections  = "Connections"
	PromiseMemory       = "Memory"
	PromiseRestart      = "Restart"
	PromiseNoBystanders = "No bystanders"
	PromiseCapacity     = "Capacity"
	PromiseConvergence  = "Convergence"
	PromiseEvidence     = "Evidence"
)

// Result is the verdict and the measures of a drill. Its JSON form is report.json. A nil measure
// is one that the run gave no occasion to take. Fields that end in AtSeconds count from the
// scenario's time 0.
type Result struct {
	Version            int      `json:"version"`
	Passed             bool     `json:"passed"`
	Violations         []string `json:"violations"`
	FailedExpectations []string `json:"failed_expectations"`
	Untested           []string `json:"untested"`
	// Warnings name the limits of this run's evidence. They do not fail it.
	Warnings []string `json:"warnings"`
	// Saturations are ordered by duration, longest first.
	Saturations []SaturationResult `json:"saturations,omitempty"`

	LiveFraction          *float64           `json:"live_fraction"`
	MemoryKeptFraction    *float64           `json:"memory_kept_fraction"`
	LiveFractionOf        map[string]float64 `json:"live_fraction_of"`
	EvacuationSeconds     *float64           `json:"evacuation_seconds"`
	EvacuationRatio       *float64           `json:"evacuation_ratio"`
	ReleaseSeconds        *float64           `json:"release_seconds"`
	PauseMS               Distribution       `json:"pause_ms"`
	LatencyP99MS          *float64           `json:"latency_p99_ms"`
	DiskWriteMS           Distribution       `json:"disk_write_ms"`
	StationaryDiskWriteMS Distribution       `json:"stationary_disk_write_ms"`
	RestartSeconds        *float64           `json:"restart_seconds"`
	DetectionSeconds      *float64           `json:"detection_seconds"`
	OutageSeconds         *float64           `json:"outage_seconds"`
	AvoidableRestarts     int                `json:"avoidable_restarts"`
	RedundancySeconds     *float64           `json:"redundancy_seconds"`
	RefusedPlacements     int                `json:"refused_placements"`
	Bytes                 Bytes              `json:"bytes"`
	Billed                *Billed            `json:"billed"`
	GuestWriteFraction    *float64           `json:"guest_write_fraction"`
	QuietLatencyP99MS     *float64           `json:"quiet_latency_p99_ms"`
	QuietWriteFraction    *float64           `json:"quiet_write_fraction"`
	ControlPlane          ControlPlane       `json:"control_plane"`
	HostPool              *HostPoolResult    `json:"host_pool,omitempty"`

	Scenario       string  `json:"scenario"`
	Seed           uint64  `json:"seed"`
	Scale          int64   `json:"scale"`
	Standby        bool    `json:"standby"`
	ObjectStore    bool    `json:"object_store"`
	ZoneRTTMS      float64 `json:"zone_rtt_ms"`
	ZoneRTTApplied bool    `json:"zone_rtt_applied"`

	Promises    []PromiseResult    `json:"promises"`
	Counts      Counts             `json:"counts"`
	Evacuations []EvacuationResult `json:"evacuations"`
	Migrations  []MigrationResult  `json:"migrations"`
	Restarts    []RestartResult    `json:"restarts"`
	Faults      []FaultResult      `json:"faults"`

	PartialFaults []PartialFaultResult `json:"partial_faults"`

	Profile Profile     `json:"profile"`
	Logs    []LogResult `json:"logs"`
}

// Distribution summarizes samples with nearest-rank percentiles. All fields are 0 without samples.
type Distribution struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

// ControlPlane measures the control plane. All but the times come from the agents' own counters.
type ControlPlane struct {
	// CreateSeconds spans the creates before the warm-up.
	CreateSeconds *float64 `json:"create_seconds"`
	// StatusMS and ListVMsMS time the API calls behind `evac status` and `evac vm list`.
	StatusMS  Distribution `json:"status_ms"`
	ListVMsMS Distribution `json:"list_vms_ms"`
	// ReplicasAtDeadline counts the Raft replicas, voters or not, that revoked hosts last reported.
	ReplicasAtDeadline int `json:"replicas_at_deadline"`
	// ControlLinkFraction is the share of its link that a revoked host used for control traffic,
	// from its notice until its release. Worst host.
	ControlLinkFraction *float64 `json:"control_link_fraction"`
	// CommitLatencyP99MS covers the CommitCount commits of all hosts from the first notice until the
	// last release. It is interpolated within a bucket whose bounds differ by a factor of 2.
	CommitLatencyP99MS *float64 `json:"commit_latency_p99_ms"`
	CommitCount        int64    `json:"commit_count"`
	// ElectionCount counts the elections won from time 0 on, transfers of leadership included.
	ElectionCount int64 `json:"election_count"`
}

// Bytes are the wire bytes that all agents report to have sent.
type Bytes struct {
	// BeforeNotice is the part of Migration and Standby that was sent before the first notice.
	BeforeNotice int64 `json:"before_notice"`
	Migration    int64 `json:"migration"`
	Standby      int64 `json:"standby"`
	DiskRepair   int64 `json:"disk_repair"`
	Control      int64 `json:"control"`
	CrossZone    int64 `json:"cross_zone"`
	// ObjectStoreSent is also part of the totals by purpose.
	ObjectStoreSent     int64 `json:"object_store_sent"`
	ObjectStoreReceived int64 `json:"object_store_received"`
	GuestIO             int64 `json:"guest_io"`
	// StandbyCrossZone is the part of CrossZone that standby copies cause.
	StandbyCrossZone int64 `json:"standby_cross_zone"`
	// StandbyLinkFraction is the part of the links that standby traffic took in the minute before the first notice, and
	// StandbyCrossZonePerHostDay extends that minute's StandbyCrossZone to a day at production scale. Both are means
	// over the hosts, and include the fills that the warm-up has not finished.
	StandbyLinkFraction        float64 `json:"standby_link_fraction"`
	StandbyCrossZonePerHostDay int64   `json:"standby_cross_zone_per_host_day"`
	// CrossCheckReported and CrossCheckInterface are the agents' totals and their interfaces'
	// totals over the period for which both are known.
	CrossCheckReported  int64 `json:"cross_check_reported"`
	CrossCheckInterface int64 `json:"cross_check_interface"`
}

// PromiseResult is the verdict on one promise.
type PromiseResult struct {
	Name           string `json:"name"`
	Passed         bool   `json:"passed"`
	ViolationCount int    `json:"violation_count"`
	// Violations has every message, whereas Result.Violations has only the first ones.
	Violations []string `json:"violations,omitempty"`
	// Checked says how much evidence the verdict rests on.
	Checked string `json:"checked"`
}

// Counts say how much was checked.
type Counts struct {
	Hosts                 int   `json:"hosts"`
	VMs                   int   `json:"vms"`
	Creates               int   `json:"creates"`
	Connections           int   `json:"connections"`
	BrokenConnections     int   `json:"broken_connections"`
	Requests              int   `json:"requests"`
	UnansweredRequests    int   `json:"unanswered_requests"`
	UnsentRequests        int   `json:"unsent_requests"`
	CounterIncrements     int   `json:"counter_increments"`
	Verifications         int   `json:"verifications"`
	DiskWrites            int   `json:"disk_writes"`
	DiskReads             int   `json:"disk_reads"`
	FinalReads            int   `json:"final_reads"`
	UnknownDiskOperations int   `json:"unknown_disk_operations"`
	UnsentDiskOperations  int   `json:"unsent_disk_operations"`
	SeededBlocks          int64 `json:"seeded_blocks"`
	Packets               int64 `json:"packets"`
	StaleWritesRejected   int64 `json:"stale_writes_rejected"`
	StalePacketsRejected  int64 `json:"stale_packets_rejected"`
	// EvacuatedVMs counts (VM, revoked host) pairs, and LiveVMs those of them that stayed live.
	EvacuatedVMs int `json:"evacuated_vms"`
	LiveVMs      int `json:"live_vms"`
	// MemoryKeptVMs also counts those that were suspended and have resumed. Suspensions covers the VMs of all hosts.
	MemoryKeptVMs int `json:"memory_kept_vms"`
	Suspensions   int `json:"suspensions"`
}

// EvacuationResult describes one revoked host.
type EvacuationResult struct {
	Host              string   `json:"host"`
	Zone              string   `json:"zone"`
	NoticeAtSeconds   float64  `json:"notice_at_seconds"`
	DeadlineAtSeconds float64  `json:"deadline_at_seconds"`
	GoneAtSeconds     float64  `json:"gone_at_seconds"`
	ReleasedAtSeconds *float64 `json:"released_at_seconds"`
	Seconds           float64  `json:"evacuation_seconds"`
	Ratio             *float64 `json:"evacuation_ratio"`
	// ProjectedSeconds is the host's last projection before the notice.
	ProjectedSeconds   float64  `json:"projected_seconds"`
	NonZeroBytes       int64    `json:"nonzero_bytes"`
	LinkBytesPerSecond int64    `json:"link_bytes_per_second"`
	VMCount            int      `json:"vm_count"`
	LostVMs            []string `json:"lost_vms"`
	// MissedDeadline is true if the host's deadline ended one of LostVMs.
	MissedDeadline bool      `json:"missed_deadline"`
	LinkUse        []LinkUse `json:"link_use"`
}

// LinkUse is the fraction of its link rate at which a host sent during an interval.
type LinkUse struct {
	StartAtSeconds float64 `json:"start_at_seconds"`
	EndAtSeconds   float64 `json:"end_at_seconds"`
	Fraction       float64 `json:"fraction"`
}

// MigrationResult describes one attempt to migrate a VM.
type MigrationResult struct {
	VM             string   `json:"vm"`
	Source         string   `json:"source"`
	Target         string   `json:"target"`
	Epoch          uint64   `json:"epoch"`
	StartAtSeconds float64  `json:"start_at_seconds"`
	EndAtSeconds   float64  `json:"end_at_seconds"`
	Completed      bool     `json:"completed"`
	Postcopy       bool     `json:"postcopy"`
	SentBytes      int64    `json:"sent_bytes"`
	PauseMS        *float64 `json:"pause_ms"`
	// Fault names the fault on the migration's own hosts that keeps it out of Result.PauseMS.
	Fault string `json:"fault,omitempty"`
}

// RestartResult describes one change of a boot ID.
type RestartResult struct {
	VM string `json:"vm"`
	// Fault is empty if no fault explains the restart. Seconds then counts from the last reply, as it does
	// for a VM that was stopped ahead of a deadline.
	Fault               string  `json:"fault"`
	FirstReplyAtSeconds float64 `json:"first_reply_at_seconds"`
	Seconds             float64 `json:"restart_seconds"`
}

// FaultResult is an action that the drill applied to a host.
type FaultResult struct {
	AtSeconds float64 `json:"at_seconds"`
	Action    string  `json:"action"`
	Host      string  `json:"host"`
	Detail    string  `json:"detail,omitempty"`
}

// PartialFaultResult describes the response to one partial fault of one host.
type PartialFaultResult struct {
	AtSeconds float64 `json:"at_seconds"`
	Action    string  `json:"action"`
	Host      string  `json:"host"`
	// DetectionSeconds is nil if the cluster did not name the fault while it lasted.
	DetectionSeconds *float64 `json:"detection_seconds"`
	// OutageSeconds is the longest time during the fault for which OutageVM answered no request or completed no disk write.
	OutageSeconds float64 `json:"outage_seconds"`
	OutageVM      string  `json:"outage_vm"`
}
