package apiserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/control/evacuation"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/supervisor"
	"evac/internal/operator/clusterstate"
)

// cpuRateTimeout bounds a call of hostcontrol.CPURateMethod, which lasts longer on a host without CPU time.
const cpuRateTimeout = 3 * time.Second

// PlanEvacuation implements the API call of the same name.
func (s *Server) PlanEvacuation(ctx context.Context, request *evacv1.PlanEvacuationRequest) (*evacv1.PlanEvacuationResponse, error) {
	if err := validateNotice(request.Notice.AsDuration()); err != nil {
		return nil, err
	}
	selected, err := s.selectAgents(ctx, request.Hosts, request.Zones)
	if err != nil {
		return nil, err
	}
	fleet, err := s.Cluster.ListHosts(ctx)
	if err != nil {
		return nil, err
	}
	entries, shardErrors := s.Catalog.ListEntries(ctx)
	if err := shardErrors.ToError(); err != nil {
		return nil, err
	}
	response := &evacv1.PlanEvacuationResponse{}
	statusRequest := hostcontrol.StatusRequest{Notice: request.Notice.AsDuration()}
	if statusRequest.CPURates, err = s.measureCPURates(ctx, selected); err != nil {
		return nil, err
	}
	for _, member := range selected {
		statusRequest.RevokedHosts = append(statusRequest.RevokedHosts, member.ID)
	}
	reports := s.Cluster.FetchHosts(ctx, selected, statusRequest)
	completionTimes, hasTime := projectLastCopies(reports, fleet), map[ids.VMID]bool{}
	for _, report := range reports {
		if !report.IsReachable {
			return nil, newError(connect.CodeUnavailable, "host %s does not answer", report.Member.Name)
		}
		status, notice := report.Status, request.Notice.AsDuration()
		if status.Revoked {
			notice = min(notice, status.TimeToDeadline)
		}
		for _, disk := range status.LastCopies {
			status.ProjectedTime = max(status.ProjectedTime, completionTimes[disk.ID])
			hasTime[disk.ID] = hasTime[disk.ID] || completionTimes[disk.ID] <= notice
		}
		response.Hosts = append(response.Hosts, &evacv1.HostPlan{
			Host: report.Member.Name, VmCount: int32(status.VMCount), TransferBytes: status.TransferBytes,
			ProjectedEvacuationTime: durationpb.New(status.ProjectedTime), Slack: durationpb.New(min(status.Slack, notice-status.ProjectedTime)), VmsAtRisk: status.VMsAtRisk,
		})
	}
	addRisks(response, selected, fleet, entries)
	addSaves(response, reports, fleet)
	for _, entry := range entries {
		if isInTime, isCopied := hasTime[entry.Record.ID]; isCopied && !isInTime {
			response.DisksShortOfTime = append(response.DisksShortOfTime, entry.Record.Spec.Name)
		}
	}
	response.GroupsLosingMajority = listGroupsLosingMajority(selected, entries)
	return response, nil
}

// addSaves decides which of the VMs at risk are suspended, and adds the saved states that the hosts outside selected cannot take.
func addSaves(response *evacv1.PlanEvacuationResponse, selected, fleet []clusterstate.Host) {
	var holders []evacuation.HolderCapacity
	for _, host := range fleet {
		if host.IsStaying() && !slices.ContainsFunc(selected, func(other clusterstate.Host) bool { return other.Member.ID == host.Member.ID }) {
			holders = append(holders, evacuation.HolderCapacity{Host: host.Member.ID, LinkBytesPerSecond: host.Status.Load.LinkBytesPerSecond, RoomBytes: host.Status.SaveRoomBytes})
		}
	}
	var saves []evacuation.PlannedSave
	rows := map[string]*evacv1.HostPlan{}
	for index, report := range selected {
		for _, save := range report.Status.Saves {
			if row := response.Hosts[index]; save.IsSavedState || slices.Contains(row.VmsAtRisk, save.VM) {
				saves, rows[save.VM] = append(saves, save), row
			}
		}
	}
	lost := evacuation.FindLostSaves(saves, holders)
	for _, save := range saves {
		switch row, isLost := rows[save.VM], slices.Contains(lost, save); {
		case save.IsSavedState && isLost:
			row.VmsAtRisk, row.Slack = append(row.VmsAtRisk, save.VM), durationpb.New(min(row.Slack.AsDuration(), 0))
		case !save.IsSavedState && !isLost:
			row.VmsToSuspend = append(row.VmsToSuspend, save.VM)
		}
	}
}

// measureCPURates measures all of hosts at once, as a wave would load them.
func (s *Server) measureCPURates(ctx context.Context, hosts []membership.Member) (map[ids.HostID]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, cpuRateTimeout)
	defer cancel()
	var calls errgroup.Group
	var mu sync.Mutex
	rates := map[ids.HostID]float64{}
	for _, host := range hosts {
		calls.Go(func() error {
			rate, err := hostcontrol.CPURateMethod.Call(ctx, s.Transport, host.ID, struct{}{})
			if err != nil {
				return newError(connect.CodeUnavailable, "host %s does not answer", host.Name)
			}
			mu.Lock()
			defer mu.Unlock()
			rates[host.ID] = rate
			return nil
		})
	}
	return rates, calls.Wait()
}

// projectLastCopies returns when each disk that has no copy outside selected would have one.
func projectLastCopies(selected, fleet []clusterstate.Host) map[ids.VMID]time.Duration {
	wave, disks := diskrisk.Wave{Revoked: map[ids.HostID]bool{}, CopyCount: 1}, map[ids.VMID]diskrisk.Disk{}
	for _, report := range selected {
		wave.Revoked[report.Member.ID] = true
		for _, disk := range report.Status.LastCopies {
			if disk.Bytes >= disks[disk.ID].Bytes {
				disks[disk.ID] = disk
			}
		}
	}
	return clusterstate.BuildFleet(fleet).ProjectWave(wave, slices.Collect(maps.Values(disks))).CompletionTimes
}

// addVMWithoutCapacity also lists the VM in the row of its host, if that is selected.
func addVMWithoutCapacity(response *evacv1.PlanEvacuationResponse, record vmrecord.Record) {
	response.MissingMemoryBytes += record.Spec.MemoryBytes
	response.VmsWithoutCapacity = append(response.VmsWithoutCapacity, record.Spec.Name)
	for _, row := range response.Hosts {
		if row.Host == record.Owner.Name && !slices.Contains(row.VmsAtRisk, record.Spec.Name) {
			row.VmsAtRisk, row.Slack = append(row.VmsAtRisk, record.Spec.Name), durationpb.New(min(row.Slack.AsDuration(), 0))
		}
	}
}

func (s *Server) selectAgents(ctx context.Context, names, zones []string) ([]membership.Member, error) {
	if len(names)+len(zones) == 0 {
		return nil, newError(connect.CodeInvalidArgument, "name at least one host or zone")
	}
	members := slices.Clone(s.Members.ListMembers())
	for _, name := range names {
		member, err := s.findAgent(ctx, name)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(members, func(other membership.Member) bool { return other.ID == member.ID }) {
			members = append(members, member)
		}
	}
	selected := slices.DeleteFunc(members, func(member membership.Member) bool {
		return member.Role != membership.RoleAgent || (!slices.Contains(names, member.Name) && !slices.Contains(zones, member.Zone))
	})
	for _, zone := range zones {
		if !slices.ContainsFunc(selected, func(member membership.Member) bool { return member.Zone == zone }) {
			return nil, newError(connect.CodeNotFound, "zone %.80q has no hosts; see evac host list", zone)
		}
	}
	return selected, nil
}

// listGroupsLosingMajority returns the anti-affinity groups of several running VMs that have at least half of them on selected.
func listGroupsLosingMajority(selected []membership.Member, entries []catalog.Entry) (groups []string) {
	memberCounts, selectedCounts := map[string]int{}, map[string]int{}
	for _, entry := range entries {
		if group, host := entry.Record.Spec.AntiAffinityGroup, entry.Record.Owner.Host; group != "" && host != 0 {
			memberCounts[group]++
			if slices.ContainsFunc(selected, func(member membership.Member) bool { return member.ID == host }) {
				selectedCounts[group]++
			}
		}
	}
	for group, count := range selectedCounts {
		if memberCounts[group] > 1 && 2*count >= memberCounts[group] {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}

// addRisks places the selected hosts' VMs as an evacuation would: by priority, largest first, each
// on the host with the most free memory of those that can run it. The VMs of other hosts that are
// leaving or silent go first, because they already seek room.
func addRisks(response *evacv1.PlanEvacuationResponse, selected []membership.Member, fleet []clusterstate.Host, entries []catalog.Entry) {
	isSelected, isSurvivor := map[ids.HostID]bool{}, map[ids.HostID]bool{}
	for _, member := range selected {
		isSelected[member.ID] = true
	}
	var targets []*placement.Load
	loads := map[ids.HostID]*placement.Load{}
	hasNoDeadline, migrationTargets := map[ids.HostID]bool{}, map[string]ids.HostID{}
	for _, report := range fleet {
		status := report.Status
		hasNoDeadline[report.Member.ID] = report.IsReachable && !status.Revoked && !isSelected[report.Member.ID]
		for _, migration := range status.Migrations {
			if !migration.IsSuspension {
				migrationTargets[migration.VM] = migration.Target.Host
			}
		}
		if report.IsStaying() && !isSelected[report.Member.ID] {
			isSurvivor[report.Member.ID] = true
			if status.Load.Memory.ClosedReason == "" {
				targets, loads[report.Member.ID] = append(targets, &status.Load), &status.Load
			}
		}
	}
	slices.SortFunc(entries, func(a, b catalog.Entry) int {
		if isFirstSelected := isSelected[a.Record.Owner.Host]; isFirstSelected != isSelected[b.Record.Owner.Host] {
			if isFirstSelected {
				return 1
			}
			return -1
		}
		first, second := a.Record.Spec, b.Record.Spec
		return cmp.Or(cmp.Compare(second.Priority, first.Priority), cmp.Compare(second.MemoryBytes, first.MemoryBytes), cmp.Compare(first.Name, second.Name))
	})
	victims := newVictimPlan(entries, loads)
	for _, entry := range entries {
		spec := entry.Record.Spec
		if !slices.ContainsFunc(entry.ListCompleteHosts(), func(host ids.HostID) bool { return isSurvivor[host] }) {
			response.DisksAtRisk = append(response.DisksAtRisk, spec.Name)
		}
		// The load of a target includes the VMs that are moving to it.
		if !entry.Record.HasOwner() || isSurvivor[entry.Record.Owner.Host] || isSurvivor[migrationTargets[spec.Name]] {
			continue
		}
		demand := supervisor.GetDemand(entry.Record, true)
		slices.SortStableFunc(targets, func(a, b *placement.Load) int {
			return cmp.Compare(b.Memory.GetAvailableBytes(true), a.Memory.GetAvailableBytes(true))
		})
		index := slices.IndexFunc(targets, func(load *placement.Load) bool { return load.CanRun(demand) })
		if index >= 0 && targets[index].Memory.GetAvailableBytes(true) >= spec.MemoryBytes {
			targets[index].Memory.UsedBytes += spec.MemoryBytes
		} else if !hasNoDeadline[entry.Record.Owner.Host] && !victims.suspendVictims(response, entry.Record) {
			addVMWithoutCapacity(response, entry.Record)
		}
	}
}
