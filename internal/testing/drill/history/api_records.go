package history

import (
	"strings"
	"time"

	evacv1 "evac/api/evac/v1"
)

// FirstCommitLatencyBound is the upper bound of HostStatus.CommitLatencyCounts[0].
const FirstCommitLatencyBound = 250 * time.Microsecond

// HostStatus is a reply to GetHost. Time is when the reply arrived.
type HostStatus struct {
	Time               Time        `json:"time"`
	Host               string      `json:"host"`
	Gateway            bool        `json:"gateway,omitempty"`
	State              string      `json:"state"`
	MemoryBytes        int64       `json:"memory_bytes"`
	MemoryUsedBytes    int64       `json:"memory_used_bytes"`
	MemoryStandbyBytes int64       `json:"memory_standby_bytes,omitempty"`
	MemoryReserveBytes int64       `json:"memory_reserve_bytes"`
	DiskBytes          int64       `json:"disk_bytes"`
	DiskUsedBytes      int64       `json:"disk_used_bytes"`
	RaftReplicaCount   int         `json:"raft_replica_count"`
	UnderNotice        bool        `json:"under_notice,omitempty"`
	VMsEvacuated       bool        `json:"vms_evacuated,omitempty"`
	Released           bool        `json:"released,omitempty"`
	Migrations         []Migration `json:"migrations,omitempty"`
	AnnouncedMoves     []string    `json:"announced_moves,omitempty"`
	Instances          []Instance  `json:"instances,omitempty"`
	DiskReplicas       []string    `json:"disk_replicas,omitempty"`
	StandbyCopies      []string    `json:"standby_copies,omitempty"`
	Counters           Counters    `json:"counters"`

	BackedReplicaCount      int              `json:"backed_replica_count,omitempty"`
	Billed                  map[string]int64 `json:"billed,omitempty"`
	ProjectedEvacuationTime time.Duration    `json:"projected_evacuation_time,omitempty"`
	// CommitLatencyCounts[i] counts the commits of at most FirstCommitLatencyBound << i that no
	// earlier element counts.
	CommitLatencyCounts []int64 `json:"commit_latency_counts,omitempty"`
}

// Counters are a host's totals since its process started.
type Counters struct {
	MigrationBytes           int64 `json:"migration_bytes"`
	StandbyBytes             int64 `json:"standby_bytes"`
	DiskRepairBytes          int64 `json:"disk_repair_bytes"`
	ControlBytes             int64 `json:"control_bytes"`
	GuestIOBytes             int64 `json:"guest_io_bytes"`
	ObjectStoreSentBytes     int64 `json:"object_store_sent_bytes,omitempty"`
	ObjectStoreReceivedBytes int64 `json:"object_store_received_bytes,omitempty"`
	CrossZoneBytes           int64 `json:"cross_zone_bytes"`
	StandbyCrossZoneBytes    int64 `json:"standby_cross_zone_bytes"`
	StaleWritesRejected      int64 `json:"stale_writes_rejected"`
	StalePacketsRejected     int64 `json:"stale_packets_rejected"`
	Elections                int64 `json:"elections"`
}

// Migration is a migration in progress. Epoch is the epoch of the target.
type Migration struct {
	VM        string `json:"vm"`
	Source    string `json:"source"`
	Target    string `json:"target"`
	Phase     string `json:"phase"`
	Epoch     uint64 `json:"epoch"`
	SentBytes int64  `json:"sent_bytes"`
	Held      bool   `json:"held,omitempty"`
}

// Instance is a guest process as its agent reports it.
type Instance struct {
	VM          string `json:"vm"`
	Epoch       uint64 `json:"epoch"`
	PID         int    `json:"pid"`
	MemoryBytes int64  `json:"memory_bytes"`
	Running     bool   `json:"running,omitempty"`
}

// formatEnum returns the lower-case name of a protobuf enum value without its prefix.
func formatEnum(name, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(name, prefix))
}

// NewHostStatus converts a reply that arrived at replyTime.
func NewHostStatus(replyTime Time, response *evacv1.GetHostResponse) HostStatus {
	host, detail := response.GetHost(), response.GetDetail()
	status := HostStatus{
		Time: replyTime, Host: host.GetName(), Gateway: host.GetRole() == "gateway",
		State:       formatEnum(host.GetState().String(), "HOST_STATE_"),
		MemoryBytes: host.GetMemoryBytes(), MemoryUsedBytes: host.GetMemoryUsedBytes(), MemoryStandbyBytes: host.GetMemoryStandbyBytes(),
		MemoryReserveBytes: host.GetMemoryReserveBytes(),
		DiskBytes:          host.GetDiskBytes(), DiskUsedBytes: host.GetDiskUsedBytes(),
		RaftReplicaCount: int(host.GetRaftReplicaCount()),
		UnderNotice:      host.GetTimeToDeadline() != nil,
		VMsEvacuated:     host.GetVmsEvacuated(), Released: host.GetReleased(), AnnouncedMoves: host.GetAnnouncedMoves(),
		DiskReplicas: detail.GetDiskReplicas(), StandbyCopies: detail.GetStandbyCopies(),
		Counters: Counters{
			MigrationBytes: detail.GetMigrationBytes(), StandbyBytes: detail.GetStandbyBytes(),
			DiskRepairBytes: detail.GetDiskRepairBytes(), ControlBytes: detail.GetControlBytes(),
			ObjectStoreSentBytes: detail.GetObjectStoreSentBytes(), ObjectStoreReceivedBytes: detail.GetObjectStoreReceivedBytes(),
			GuestIOBytes: detail.GetGuestIoBytes(), CrossZoneBytes: detail.GetCrossZoneBytes(),
			StandbyCrossZoneBytes: detail.GetStandbyCrossZoneBytes(), StaleWritesRejected: detail.GetStaleWritesRejected(),
			StalePacketsRejected: detail.GetStalePacketsRejected(), Elections: detail.GetElectionCount(),
		},
		Billed:                  detail.GetBilledTotals(),
		BackedReplicaCount:      int(detail.GetBackedReplicaCount()),
		ProjectedEvacuationTime: host.GetProjectedEvacuationTime().AsDuration(),
		CommitLatencyCounts:     detail.GetCommitLatencyCounts(),
	}
	for _, migration := range host.GetMigrations() {
		status.Migrations = append(status.Migrations, Migration{
			VM: migration.GetVm(), Source: migration.GetSource(), Target: migration.GetTarget(),
			Phase: formatEnum(migration.GetPhase().String(), "MIGRATION_PHASE_"),
			Epoch: migration.GetEpoch(), SentBytes: migration.GetSentBytes(), Held: migration.GetHeld(),
		})
	}
	for _, instance := range detail.GetInstances() {
		status.Instances = append(status.Instances, Instance{
			VM: instance.GetVm(), Epoch: instance.GetEpoch(), PID: int(instance.GetPid()),
			MemoryBytes: instance.GetMemoryBytes(), Running: instance.GetRunning(),
		})
	}
	return status
}

// ClusterStatus is a reply to GetStatus.
type ClusterStatus struct {
	Time                       Time     `json:"time"`
	DegradedDisks              []string `json:"degraded_disks,omitempty"`
	DegradedGroups             []string `json:"degraded_groups,omitempty"`
	CatalogShardCount          int      `json:"catalog_shard_count"`
	AvailableCatalogShardCount int      `json:"available_catalog_shard_count"`
	DegradedCatalogShardCount  int      `json:"degraded_catalog_shard_count"`

	HostConditions []HostCondition `json:"host_conditions,omitempty"`
}

// HostCondition is a fault of a host that the cluster reports.
type HostCondition struct {
	Host string `json:"host"`
	Kind string `json:"kind"`
}

// NewClusterStatus converts a reply that arrived at replyTime.
func NewClusterStatus(replyTime Time, response *evacv1.GetStatusResponse) ClusterStatus {
	var conditions []HostCondition
	for _, condition := range response.GetHostConditions() {
		conditions = append(conditions, HostCondition{Host: condition.GetHost(), Kind: condition.GetKind()})
	}
	return ClusterStatus{
		Time: replyTime, HostConditions: conditions, DegradedDisks: response.GetDegradedDisks(), DegradedGroups: response.GetDegradedGroups(),
		CatalogShardCount:          int(response.GetCatalogShardCount()),
		AvailableCatalogShardCount: int(response.GetAvailableCatalogShardCount()),
		DegradedCatalogShardCount:  int(response.GetDegradedCatalogShardCount()),
	}
}

// IsFullyRedundant reports whether all groups and disks are at full strength.
func (s ClusterStatus) IsFullyRedundant() bool {
	return len(s.DegradedDisks) == 0 && len(s.DegradedGroups) == 0 &&
		s.DegradedCatalogShardCount == 0 && s.AvailableCatalogShardCount == s.CatalogShardCount
}

// Event is an event of the API. Time is zero if the event had no time. Duplicates are harmless.
type Event struct {
	Time         Time   `json:"time"`
	Type         string `json:"type"`
	VM           string `json:"vm,omitempty"`
	Host         string `json:"host,omitempty"`
	PreviousHost string `json:"previous_host,omitempty"`
	Cause        string `json:"cause,omitempty"`
	Message      string `json:"message,omitempty"`
	Epoch        uint64 `json:"epoch,omitempty"`
	BootID       string `json:"boot_id,omitempty"`
}

// NewEvent converts an event. Its wall-clock time is mapped to the local monotonic clock.
func NewEvent(event *evacv1.Event) Event {
	converted := Event{
		Type: event.GetType(), VM: event.GetVm(), Host: event.GetHost(), PreviousHost: event.GetPreviousHost(),
		Cause: event.GetCause(), Message: event.GetMessage(), Epoch: event.GetEpoch(), BootID: event.GetBootId(),
	}
	if event.GetTime().GetSeconds() > 0 {
		converted.Time = Now().Add(time.Until(event.GetTime().AsTime()))
	}
	return converted
}

// VMStatus is a reply to GetVM.
type VMStatus struct {
	Name         string        `json:"name"`
	ID           string        `json:"id"`
	Address      string        `json:"address"`
	State        string        `json:"state"`
	StateReason  string        `json:"state_reason,omitempty"`
	Host         string        `json:"host"`
	Epoch        uint64        `json:"epoch"`
	MemoryBytes  int64         `json:"memory_bytes"`
	DiskBytes    int64         `json:"disk_bytes"`
	DiskReplicas []DiskReplica `json:"disk_replicas"`
	Groups       []Group       `json:"groups"`
}

// DiskReplica is a recorded replica of a disk.
type DiskReplica struct {
	Host     string `json:"host"`
	Complete bool   `json:"complete"`
}

// Group is the membership of one of a VM's Raft groups.
type Group struct {
	Kind     string   `json:"kind"`
	Voters   []string `json:"voters"`
	Learners []string `json:"learners,omitempty"`
}

// NewVMStatus converts a VM.
func NewVMStatus(vm *evacv1.VM) VMStatus {
	status := VMStatus{
		Name: vm.GetSpec().GetName(), ID: vm.GetId(), Address: vm.GetAddress(),
		State: formatEnum(vm.GetState().String(), "VM_STATE_"), StateReason: vm.GetStateReason(),
		Host: vm.GetHost(), Epoch: vm.GetEpoch(),
		MemoryBytes: vm.GetSpec().GetMemoryBytes(), DiskBytes: vm.GetSpec().GetDiskBytes(),
	}
	for _, replica := range vm.GetDiskReplicas() {
		status.DiskReplicas = append(status.DiskReplicas, DiskReplica{Host: replica.GetHost(), Complete: replica.GetComplete()})
	}
	for _, group := range vm.GetGroups() {
		status.Groups = append(status.Groups, Group{Kind: group.GetKind(), Voters: group.GetVoters(), Learners: group.GetLearners()})
	}
	return status
}
