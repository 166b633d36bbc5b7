package history

// PoolLaunch is the first request of a launch, as the cloud has seen it.
type PoolLaunch struct {
	Time           Time   `json:"time"`
	Lifecycle      string `json:"lifecycle"`
	RequestedCount int    `json:"requested_count"`
	LaunchedCount  int    `json:"launched_count"`
	// RunningCount and OnDemandCount count the cloud's instances afterwards.
	RunningCount  int `json:"running_count"`
	OnDemandCount int `json:"on_demand_count"`
}

// PoolTermination is the end of a started host at its controller's request.
type PoolTermination struct {
	Time Time   `json:"time"`
	Host string `json:"host"`
	// Failure says why the host could not be inspected.
	Failure string `json:"failure,omitempty"`
	// GuestCount is from the operating system, and the other counts from the agent.
	GuestCount       int `json:"guest_count,omitempty"`
	DiskReplicaCount int `json:"disk_replica_count,omitempty"`
	RaftReplicaCount int `json:"raft_replica_count,omitempty"`
}

// PoolFinalState is the host pool after the wait for its convergence.
type PoolFinalState struct {
	MaxHostCount     int `json:"max_host_count"`
	MaxOnDemandCount int `json:"max_on_demand_count"`
	// PlannedCount and ReadyCount are from the controller, unless Failure is set. The other counts are from the cloud.
	PlannedCount  int    `json:"planned_count"`
	ReadyCount    int    `json:"ready_count"`
	Failure       string `json:"failure,omitempty"`
	RunningCount  int    `json:"running_count"`
	OnDemandCount int    `json:"on_demand_count"`
}

// IsConverged reports whether the cloud runs the planned hosts, all on spot, and nothing else.
func (s PoolFinalState) IsConverged() bool {
	return s.Failure == "" && s.OnDemandCount == 0 && s.RunningCount == s.PlannedCount && s.ReadyCount == s.PlannedCount
}

func (PoolLaunch) getType() string      { return "pool_launch" }
func (PoolTermination) getType() string { return "pool_termination" }
func (PoolFinalState) getType() string  { return "pool_final_state" }

func (r PoolLaunch) addTo(h *History)      { h.PoolLaunches = append(h.PoolLaunches, r) }
func (r PoolTermination) addTo(h *History) { h.PoolTerminations = append(h.PoolTerminations, r) }
func (r PoolFinalState) addTo(h *History)  { h.PoolFinalState = &r }
