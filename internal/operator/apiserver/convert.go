package apiserver

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/disk/image"
	"evac/internal/network/linksched"
	"evac/internal/operator/clusterstate"
)

func (s *Server) getHostName(host ids.HostID) string { return membership.GetName(s.Members, host) }

func (s *Server) listHostNames(hosts []ids.HostID) []string {
	return membership.ListNames(s.Members, hosts)
}

func convertSpec(spec vmrecord.Spec) *evacv1.VMSpec {
	return ConvertPublicAccess(spec, &evacv1.VMSpec{
		Name: spec.Name, MemoryBytes: spec.MemoryBytes, DiskBytes: spec.DiskBytes, Priority: spec.Priority,
		Labels: spec.Labels, AntiAffinityGroup: spec.AntiAffinityGroup, Driver: spec.Driver, DriverOptions: spec.DriverOptions,
		Probe: ConvertProbe(spec.Probe), FailoverTimeout: ConvertOptionalDuration(spec.FailoverTimeout), Ingress: spec.Ingress, Address: spec.Address, Zone: spec.Zone,
		SuspendTimeout: convertSuspendTimeout(spec), Image: spec.Image, SnapshotSchedule: ConvertSnapshotSchedule(spec.SnapshotSchedule),
		SshKeys: spec.Boot.SSHKeys, UserData: spec.Boot.UserData, DnsServers: spec.Boot.DNSServers,
	})
}

// convertVM describes a VM whose groups have just answered.
func (s *Server) convertVM(summary catalog.Summary) *evacv1.VM {
	return s.convertVMWithOutage(summary, clusterstate.Outage{})
}

func (s *Server) convertVMWithOutage(summary catalog.Summary, outage clusterstate.Outage) *evacv1.VM {
	if slices.Contains(outage.LeaderlessGroups, ids.KindVM) {
		summary.Leader = 0
	}
	record := summary.Record
	s.observations.observeChange(getLatestChange(record))
	vm := &evacv1.VM{
		Id: record.ID.String(), Spec: convertSpec(record.GetDesiredSpec()),
		State: clusterstate.GetVMState(&summary, outage), StateReason: clusterstate.GetStateReason(&summary, outage),
		Host: record.Owner.Name, Epoch: uint64(record.Epoch), BootId: ids.FormatOptional(record.BootID),
		StandbyHolder: s.getHostName(record.StandbyHolder), CreateTime: timestamppb.New(record.CreateTime),
		Groups: []*evacv1.Group{s.convertGroup(ids.KindVM, multiraft.GroupInfo{Leader: summary.Leader, Voters: summary.Voters})},
	}
	vm.Revision, vm.ImportState = getRevision(record), evacv1.ImportState(record.ImportState)
	owner, _ := s.Members.GetMember(record.Owner.Host)
	vm.Restarting, vm.HostZone, vm.HomeZone = record.IsRestarting, owner.Zone, s.Catalog.GetAddressPools().GetHomeZone(record.Address)
	vm.DrainEndTime, vm.Rollout = convertOptionalTime(record.Drain.EndTime), convertRollout(record)
	vm.PendingUpdate = convertPendingUpdate(record.PendingUpdate)
	if id := image.GetOriginID(record); id != 0 {
		vm.ImageId = formatImageID(id)
	}
	s.addEndpoints(vm, record)
	if record.NextSpec != nil {
		vm.ActiveSpec = convertSpec(record.Spec)
	}
	if record.Address.IsValid() {
		vm.Address = record.Address.String()
	}
	if record.Migration != nil {
		vm.MigrationTarget = record.Migration.Target.Name
	}
	for _, replica := range summary.DiskReplicas {
		member, _ := s.Members.GetMember(replica.Host)
		vm.DiskReplicas = append(vm.DiskReplicas, &evacv1.DiskReplica{
			Host: s.getHostName(replica.Host), Zone: member.Zone, Complete: replica.Complete,
			Backed: slices.Contains(summary.BackedHosts, replica.Host), Dropped: slices.Contains(summary.DroppedHosts, replica.Host),
		})
	}
	if time.Now().Before(record.ExpectedShutdownEnd) {
		vm.RestartOnPowerOffUntil = timestamppb.New(record.ExpectedShutdownEnd)
	}
	return vm
}

func (s *Server) convertGroup(kind ids.GroupKind, info multiraft.GroupInfo) *evacv1.Group {
	return &evacv1.Group{Kind: kind.String(), Leader: s.getHostName(info.Leader), Voters: s.listHostNames(info.Voters), Learners: s.listHostNames(info.Learners)}
}

func getHostState(report clusterstate.Host) evacv1.HostState {
	switch {
	case !report.DownTime.IsZero():
		return evacv1.HostState_HOST_STATE_DOWN
	case !report.IsReachable:
		return evacv1.HostState_HOST_STATE_UNREACHABLE
	case report.Status.Revoked:
		return evacv1.HostState_HOST_STATE_REVOKED
	case report.Status.Draining:
		return evacv1.HostState_HOST_STATE_DRAINING
	case report.Status.Load.Host.IsDegraded && !report.Status.Cordoned:
		return evacv1.HostState_HOST_STATE_DEGRADED
	case report.Status.Cordoned:
		return evacv1.HostState_HOST_STATE_CORDONED
	}
	return evacv1.HostState_HOST_STATE_READY
}

func convertHost(report clusterstate.Host) *evacv1.Host {
	member, status := report.Member, report.Status
	host := &evacv1.Host{
		Id: member.ID.String(), Name: member.Name, Zone: member.Zone, Role: member.Role.String(), Address: member.Address.String(),
		State: getHostState(report), MemoryBytes: member.MemoryBytes, DiskBytes: member.DiskBytes, LinkBytesPerSecond: member.LinkBytesPerSecond,
		Release: member.Release, MinClusterVersion: uint32(member.Versions.Min), MaxClusterVersion: uint32(member.Versions.Max),
	}
	if !report.DownTime.IsZero() {
		host.DownTime = timestamppb.New(report.DownTime)
	}
	if member.Role != membership.RoleAgent {
		return host
	}
	if host.Lifecycle = "spot"; member.OnDemand {
		host.Lifecycle = "on-demand"
	}
	host.Conditions = convertConditions(report)
	if !report.IsReachable {
		return host
	}
	host.MemoryUsedBytes, host.MemoryReserveBytes, host.DiskUsedBytes = status.Load.Memory.UsedBytes, status.Load.Memory.ReserveBytes, status.Load.DiskUsedBytes
	host.Revision = status.Revision
	host.MemoryStandbyBytes = status.Load.Memory.CachedBytes
	cpu := status.Load.Memory.CPU
	if host.CpuCapacity, host.CpuUsedCount = int32(cpu.Capacity), int32(cpu.UsedCount); cpu.Host != nil {
		platform := cpu.Host.Platform
		host.Platform = &evacv1.Platform{
			Accelerator: platform.Accelerator, FirmwareBytes: platform.FirmwareBytes, CpuVendor: platform.CPUVendor, TscKilohertz: platform.TSCKilohertz,
			QemuVersion: cpu.Host.QEMUVersion, CpuModels: cpu.Host.CPUModels,
		}
	}
	host.VmCount, host.DiskReplicaCount = int32(status.VMCount), int32(status.DiskReplicaCount)
	host.RaftReplicaCount, host.RaftLeaderCount = int32(status.RaftReplicaCount), int32(status.RaftLeaderCount)
	host.ProjectedEvacuationTime, host.Slack = durationpb.New(status.ProjectedTime), durationpb.New(status.Slack)
	host.SavedStates = status.SavedStates
	host.VmsEvacuated, host.Released, host.AnnouncedMoves = status.VMsEvacuated, status.Released, status.AnnouncedMoves
	if status.Revoked {
		host.TimeToDeadline, host.VmsAtRisk, host.StoppedVms = durationpb.New(status.TimeToDeadline), status.VMsAtRisk, status.StoppedVMs
		host.VmsToSuspend = status.SelectSuspendable(status.VMsAtRisk)
	}
	for _, migration := range status.Migrations {
		host.Migrations = append(host.Migrations, &evacv1.Migration{
			Vm: migration.VM, Source: migration.Source.Name, Target: migration.Target.Name, Phase: evacv1.MigrationPhase(migration.Phase),
			Epoch: uint64(migration.Epoch), SentBytes: migration.SentBytes, RemainingBytes: migration.RemainingBytes, Held: migration.Held,
		})
	}
	return host
}

func convertConditions(report clusterstate.Host) (converted []*evacv1.HostCondition) {
	for _, condition := range report.ListConditions() {
		converted = append(converted, &evacv1.HostCondition{
			Host: report.Member.Name, Kind: condition.Kind.String(), Severity: condition.Severity.String(), Message: condition.FormatMessage(),
		})
	}
	return converted
}

func convertDetail(detail *hostcontrol.Detail) *evacv1.HostDetail {
	if detail == nil {
		return nil
	}
	sent := detail.SentBytes
	converted := &evacv1.HostDetail{
		DiskReplicas: detail.DiskReplicas, StandbyCopies: detail.StandbyCopies,
		MigrationBytes: sent[linksched.ClassMigration], StandbyBytes: sent[linksched.ClassStandby],
		DiskRepairBytes: sent[linksched.ClassUrgentRepair] + sent[linksched.ClassRepair], ControlBytes: sent[linksched.ClassControl],
		CheckpointTailBytes: detail.CheckpointTailBytes, BackedReplicaCount: int32(detail.BackedReplicaCount),
		BilledTotals: detail.BilledTotals, ObjectStoreSentBytes: detail.ObjectStoreBytes[linksched.Egress], ObjectStoreReceivedBytes: detail.ObjectStoreBytes[linksched.Ingress],
		StandbyCrossZoneBytes: detail.StandbyCrossZoneBytes,
		GuestIoBytes:          sent[linksched.ClassGuestIO], CrossZoneBytes: detail.CrossZoneBytes, StaleWritesRejected: detail.StaleWritesRejected,
		RaftMessagesSent: detail.RaftMessagesSent, CommitLatencyP99: durationpb.New(detail.CommitLatencyCounts.GetQuantileBound(0.99)),
		CommitLatencyCounts: detail.CommitLatencyCounts, ElectionCount: detail.ElectionCount,
	}
	for _, instance := range detail.Instances {
		converted.Instances = append(converted.Instances, &evacv1.Instance{
			Vm: instance.VM, Epoch: uint64(instance.Epoch), Pid: int32(instance.PID), MemoryBytes: instance.MemoryBytes, Running: instance.Running, ProbePassed: instance.HasProbePassed,
			ProbeFailed: instance.HasProbeFailed, Ready: instance.Readiness.IsReady, BootFailure: instance.Readiness.BootFailure, ClientCount: instance.ClientCount,
		})
	}
	return converted
}
