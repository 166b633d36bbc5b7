package hostcontrol

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/control/evacuation"
	"evac/internal/control/health"
	"evac/internal/control/supervisor"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskclient"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// StatusMethod returns the status of the called host.
var StatusMethod = transport.Method[StatusRequest, Status]{Name: "host.status", Class: linksched.ClassControl}

// StatusRequest selects the optional parts of a Status.
type StatusRequest struct {
	WithDetail bool
	// Notice, if positive, asks for a projection of a notice that is given now.
	Notice time.Duration
	// RevokedHosts holds all hosts that get that notice.
	RevokedHosts []ids.HostID `cbor:"1,keyasint,omitempty"`
	// CPURates holds results of CPURateMethod. The projection of a host without one assumes that its links are the limit.
	CPURates map[ids.HostID]float64 `cbor:"2,keyasint,omitempty"`
}

// Status is a host's report about itself. It has durations instead of times, because clocks differ.
type Status struct {
	Load                        placement.Load
	Cordoned, Draining, Revoked bool          `cbor:",omitempty"`
	TimeToDeadline              time.Duration `cbor:",omitempty"`
	// Revision is the precondition of a ChangeRequest.
	Revision uint64 `cbor:"410,keyasint,omitempty"`
	// RequestingExit is set while a shutdown decides whether to start its drain, and afterwards.
	RequestingExit bool `cbor:",omitempty"`

	VMCount, DiskReplicaCount, RaftReplicaCount, RaftLeaderCount int
	// QuarantinedReplicaCount counts the disk replicas that are kept but not served.
	QuarantinedReplicaCount int `cbor:",omitempty"`
	HaltedReplicaCount      int `cbor:"40,keyasint,omitempty"`

	TransferBytes        int64
	ProjectedTime, Slack time.Duration
	// LastCopies has the local disks without a copy on a host that stays. It is set if the request has RevokedHosts.
	LastCopies []diskrisk.Disk `cbor:"98,keyasint,omitempty"`
	// isFreeOfData is Released apart from the votes. It is not encoded.
	isFreeOfData bool
	// VMsEvacuated covers guests and saved states, and stays true until the host stops leaving. Released adds that no disk, group or gateway needs it.
	VMsEvacuated, Released bool               `cbor:",omitempty"`
	Migrations             []Migration        `cbor:",omitempty"`
	Conditions             []health.Condition `cbor:"70,keyasint,omitempty"`
	// UnplacedVMs is that of evacuation.Forecast. StoppedVMs holds the VMs that the deadline has stopped.
	UnplacedVMs        map[string]int64      `cbor:"80,keyasint,omitempty"`
	StoppedVMs         []string              `cbor:"81,keyasint,omitempty"`
	StalledDisks       []StalledDisk         `cbor:"82,keyasint,omitempty"`
	DamagedExtentCount int64                 `cbor:"83,keyasint,omitempty"`
	Admissions         []transport.Admission `cbor:"84,keyasint,omitempty"`
	// ReplicaWriteFailure is the error that keeps the disk replicas read-only.
	ReplicaWriteFailure string `cbor:"90,keyasint,omitempty"`
	// VMsAtExpectedRisk holds the VMs that would not leave within the expected notice, unless the host is leaving.
	// It disregards the VMs whose first standby copy is being filled.
	VMsAtExpectedRisk []string           `cbor:"95,keyasint,omitempty"`
	AnnouncedMoves    []string           `cbor:"96,keyasint,omitempty"`
	Checkpoints       checkpointer.Usage `cbor:"185,keyasint,omitzero"`
	// IsInCloud is Config.HasNoticeSource.
	IsInCloud     bool           `cbor:"455,keyasint,omitempty"`
	UnreadyGuests []UnreadyGuest `cbor:"450,keyasint,omitempty"`
	// VMsAtRisk is set if the host or the request has a notice. Slack is not positive while there are any.
	VMsAtRisk []string `cbor:",omitempty"`
	// Saves is that of evacuation.Forecast, and SaveRoomBytes the result of standby.Manager.GetSaveRoom.
	Saves         []evacuation.PlannedSave `cbor:"502,keyasint,omitempty"`
	SaveRoomBytes int64                    `cbor:"503,keyasint,omitempty"`
	// SavedStates holds the VMs whose saved states the host has or receives.
	SavedStates []string `cbor:"501,keyasint,omitempty"`
	Detail      *Detail  `cbor:",omitempty"`
}

// Migration is a migration from or to the host.
type Migration struct {
	VM string
	supervisor.MigrationStatus
}

// StalledDisk is the stalled disk of a local instance.
type StalledDisk struct {
	diskclient.Stall
	VM       string `cbor:"10,keyasint"`
	IsBooted bool   `cbor:"11,keyasint,omitempty"`
}

// UnreadyGuest is a running guest with one of these fields of supervisor.InstanceStatus.
type UnreadyGuest struct {
	VM            string `cbor:"1,keyasint"`
	BootFailure   string `cbor:"2,keyasint,omitempty"`
	UnpassedProbe string `cbor:"3,keyasint,omitempty"`
}

// Instance is a guest process.
type Instance struct {
	VM             string
	Epoch          ids.Epoch
	PID            int
	MemoryBytes    int64
	Running        bool
	HasProbePassed bool                 `cbor:"200,keyasint,omitempty"`
	HasProbeFailed bool                 `cbor:"201,keyasint,omitempty"`
	Readiness      supervisor.Readiness `cbor:"460,keyasint,omitzero"`
	// ClientCount is nil if it is unknown.
	ClientCount *int32 `cbor:"461,keyasint,omitempty"`
}

// Detail holds a host's inventory and its counters since the agent started.
type Detail struct {
	Instances             []Instance
	DiskReplicas          []string
	StandbyCopies         []string
	SentBytes             [linksched.ClassCount]int64
	CrossZoneBytes        int64
	StaleWritesRejected   int64
	RaftMessagesSent      int64
	CommitLatencyCounts   multiraft.LatencyCounts
	ElectionCount         int64
	StandbyCrossZoneBytes int64 `cbor:"1,keyasint,omitempty"`
	// ObjectStoreBytes is indexed by linksched.Direction.
	ObjectStoreBytes    [2]int64         `cbor:"18,keyasint,omitzero"`
	BilledTotals        map[string]int64 `cbor:"180,keyasint,omitempty"`
	CheckpointTailBytes int64            `cbor:"185,keyasint,omitempty"`
	BackedReplicaCount  int              `cbor:"186,keyasint,omitempty"`
}

// GetLoad returns what placement needs to know about the host.
func (c *Controller) GetLoad() placement.Load {
	usage := c.Disks.GetUsage()
	return placement.Load{
		Memory: c.Ledger.GetMemoryLoad(), DiskBytes: usage.CapacityBytes, DiskUsedBytes: usage.UsedBytes,
		LinkBytesPerSecond: c.Transport.GetScheduler().GetRate(), UnplacedBytes: c.Evacuator.GetUnplacedBytes(), RefreshLoad: c.Standby.GetRefreshLoad(),
		IncomingMigrationCount: len(slices.DeleteFunc(c.Supervisor.ListInstances(), func(instance supervisor.InstanceStatus) bool { return instance.Incoming == nil })),
		UrgentCopyTime:         c.Transport.GetScheduler().GetOffer(linksched.Lease{Class: linksched.ClassMigration}).Delay,
		Host:                   c.getHostState(c.Transport.GetHost()).BuildReport(time.Now()), UnusableDrivers: c.Health.ListUnusableDrivers(),
	}
}

// SelectSuspendable returns those of the host's VMs that would be suspended, and not restarted, if they could not move.
func (s Status) SelectSuspendable(vms []string) []string {
	return slices.DeleteFunc(slices.Clone(vms), func(vm string) bool { return !s.IsSuspendable(vm) })
}

// IsSuspendable reports whether vm would be suspended, and not restarted, if it could not move.
func (s Status) IsSuspendable(vm string) bool {
	return slices.ContainsFunc(s.Saves, func(save evacuation.PlannedSave) bool { return save.VM == vm && !save.IsSavedState })
}

func (c *Controller) buildStatus(request StatusRequest) Status {
	// The state is read first: a host that was leaving then has admitted no instance since.
	state := c.GetState()
	instances, usage, raft := c.Supervisor.ListInstances(), c.Disks.GetUsage(), c.Groups.GetStats()
	status := Status{
		Load: c.GetLoad(), Cordoned: state.Cordoned, Draining: state.Draining, Revoked: !state.Deadline.IsZero(),
		VMCount: len(instances), DiskReplicaCount: len(usage.Replicas), QuarantinedReplicaCount: len(usage.Quarantined),
		RaftReplicaCount: raft.ReplicaCount, RaftLeaderCount: raft.LeaderCount, HaltedReplicaCount: raft.HaltedCount,
		RequestingExit: c.isRequestingExit.Load(), Conditions: c.Health.ListConditions(),
	}
	if usage.WriteError != nil {
		status.ReplicaWriteFailure = usage.WriteError.Error()
	}
	// No evidence can ever free the files of an unknown disk.
	hasQuarantinedReplica := slices.ContainsFunc(usage.Quarantined, func(disk ids.VMID) bool { return disk != 0 })
	for _, pinned := range c.Standby.ListPinnedCopies() {
		status.SavedStates = append(status.SavedStates, pinned.Name)
	}
	hasDeadlinePassed := status.Revoked && time.Until(state.Deadline) <= evacuation.StopMargin
	status.VMsEvacuated = state.IsLeaving() && len(instances) == 0 && (len(status.SavedStates) == 0 || hasDeadlinePassed)
	status.isFreeOfData = status.VMsEvacuated && len(status.SavedStates) == 0 && !hasQuarantinedReplica && !c.IsForwarding() && !c.isNeeded(usage.Replicas)
	status.Released = status.isFreeOfData && len(c.Groups.ListLocalGroups()) == 0
	notice := c.ExpectedNotice
	if status.Revoked {
		status.TimeToDeadline = time.Until(state.Deadline)
		notice = status.TimeToDeadline
	}
	if request.Notice > 0 && (!status.Revoked || request.Notice < notice) {
		notice = request.Notice
	}
	lastCopies := c.Disks.ListLastCopies(request.RevokedHosts)
	copyTime, copyCompletionTime := c.Disks.EstimateLastCopyTime(lastCopies)
	forecast := c.Evacuator.ForecastEvacuation(instances, notice-copyTime, request.CPURates[c.Transport.GetHost()], request.RevokedHosts...)
	c.Evacuator.AddSavedStates(&forecast, notice-copyTime, request.RevokedHosts...)
	if forecast.Bytes > 0 {
		forecast.Duration += copyTime
	}
	if len(request.RevokedHosts) > 0 {
		status.LastCopies = lastCopies
	}
	if request.Notice > 0 {
		forecast.Duration = max(forecast.Duration, copyCompletionTime)
	}
	status.TransferBytes, status.ProjectedTime, status.Slack = forecast.Bytes, forecast.Duration, notice-forecast.Duration
	status.SaveRoomBytes = c.Standby.GetSaveRoom()
	status.AnnouncedMoves = c.Evacuator.ListAnnouncedMoves()
	status.UnplacedVMs, status.StoppedVMs = forecast.UnplacedVMs, c.Evacuator.ListStoppedVMs()
	if len(forecast.VMsAtRisk) > 0 {
		status.Slack = min(status.Slack, 0)
	}
	if status.Revoked || request.Notice > 0 {
		status.VMsAtRisk, status.Saves = forecast.VMsAtRisk, forecast.Saves
	}
	if hasDeadlinePassed {
		status.StoppedVMs = append(status.StoppedVMs, forecast.StatesAtRisk...)
	}
	if !state.IsLeaving() {
		status.VMsAtExpectedRisk = c.Evacuator.ForecastExpectedNotice(instances).VMsAtRisk
	}
	status.DamagedExtentCount, status.Admissions = usage.DamagedExtents, c.Transport.ListAdmissions()
	status.Checkpoints, status.IsInCloud = c.Disks.GetCheckpointUsage(), c.HasNoticeSource
	if failure := c.GetBackupFailure(); failure.Err != nil && time.Since(failure.Since) > status.Checkpoints.FailureDuration {
		status.Checkpoints.FailureDuration, status.Checkpoints.Failure = time.Since(failure.Since), failure.Err.Error()
	}
	stalls := c.Disks.ListStalls()
	for _, instance := range instances {
		name := instance.Record.Spec.Name
		for _, migration := range []*supervisor.MigrationStatus{instance.Incoming, instance.Outgoing} {
			if migration != nil {
				status.Migrations = append(status.Migrations, Migration{VM: name, MigrationStatus: *migration})
			}
		}
		if instance.Running && instance.BootFailure+instance.UnpassedProbe != "" {
			status.UnreadyGuests = append(status.UnreadyGuests, UnreadyGuest{name, instance.BootFailure, instance.UnpassedProbe})
		}
		for _, stall := range stalls {
			if stall.Disk == instance.Key.VM {
				status.StalledDisks = append(status.StalledDisks, StalledDisk{Stall: stall, VM: name, IsBooted: instance.Record.Booted})
			}
		}
	}
	if request.WithDetail {
		status.Detail = c.buildDetail(instances)
	}
	return status
}

func (c *Controller) buildDetail(instances []supervisor.InstanceStatus) *Detail {
	usage, raft, link := c.Disks.GetUsage(), c.Groups.GetStats(), c.Transport.GetScheduler()
	detail := &Detail{StaleWritesRejected: usage.StaleWritesRejected, RaftMessagesSent: raft.MessagesSent}
	detail.CommitLatencyCounts, detail.ElectionCount = raft.CommitLatencyCounts, raft.ElectionCount
	for _, instance := range instances {
		spec := instance.Record.Spec
		detail.Instances = append(detail.Instances, Instance{
			VM: spec.Name, Epoch: instance.Key.Epoch, PID: instance.PID, MemoryBytes: spec.MemoryBytes, Running: instance.Running, HasProbePassed: instance.HasProbePassed,
			HasProbeFailed: instance.HasProbeFailed, Readiness: instance.GetReadiness(), ClientCount: c.Supervisor.CountClients(instance.Key),
		})
	}
	detail.StandbyCopies, detail.StandbyCrossZoneBytes = c.Standby.ListHeldCopies(), c.Standby.GetCrossZoneBytes()
	for _, disk := range usage.Replicas {
		name := disk.String()
		if record, _, ok := vmrecord.Type.GetLocal(c.Groups, disk); ok {
			name = record.Spec.Name
		}
		detail.DiskReplicas = append(detail.DiskReplicas, name)
	}
	for class := range linksched.Class(linksched.ClassCount) {
		detail.SentBytes[class] = link.GetSentBytes(class)
	}
	checkpoints := c.Disks.GetCheckpointUsage()
	detail.CheckpointTailBytes, detail.BackedReplicaCount = checkpoints.TailBytes, checkpoints.BackedReplicaCount
	c.addBilledTotals(detail)
	return detail
}
