package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/cluster/ownership/vmrecord"
)

const (
	defaultNotice = 2 * time.Minute
	roleGateway   = "gateway"
)

func newHostCommand() *cobra.Command {
	command := &cobra.Command{Use: "host", Short: "Inspect and evacuate hosts"}
	command.AddCommand(newHostListCommand(), newHostShowCommand(), newHostPlanCommand(), newHostRevokeCommand(), newHostDrainCommand(), newHostRemoveCommand(),
		newCordonCommand(true, &cobra.Command{Use: "cordon NAME...", Short: "Keep new VMs off hosts, and disk replicas unless a disk would have only one"}),
		newCordonCommand(false, &cobra.Command{Use: "uncordon NAME...", Short: "End a cordon, a drain, or a notice whose deadline has passed"}))
	return command
}

func newHostListCommand() *cobra.Command {
	var zone, state, role, lifecycle string
	command := newClientCommand(&cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List agents and gateways", Args: cobra.NoArgs,
		Long: "List the hosts that match all filters. EVACUATION is the time that moving a host's VMs would take,\nand SLACK is its remaining or expected notice minus that time. A host that ended without a\nrelease stays listed as down for a day.",
	}, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.ListHosts(ctx, &evacv1.ListHostsRequest{})
		if err != nil {
			return err
		}
		if zone != "" && !slices.ContainsFunc(response.Hosts, func(host *evacv1.Host) bool { return host.Zone == zone }) {
			return newExitError(exitNotFound, "no host is in zone %q; see evac host list", zone)
		}
		response.Hosts = slices.DeleteFunc(response.Hosts, func(host *evacv1.Host) bool {
			return !matchesFilter(zone, host.Zone) || !matchesFilter(state, formatEnum(host.State)) ||
				!matchesFilter(role, host.Role) || !matchesFilter(lifecycle, host.Lifecycle)
		})
		return s.printHosts(response.Hosts)
	})
	command.Flags().StringVar(&zone, "zone", "", "only hosts in this `zone`")
	addChoiceFlag(command, &state, "state", "", "only hosts in this state", append([]string{""}, listEnumNames(evacv1.HostState_name)...)...)
	addChoiceFlag(command, &role, "role", "", "only hosts with this role", "", "agent", roleGateway)
	addChoiceFlag(command, &lifecycle, "lifecycle", "", "only hosts with this lifecycle", "", "spot", "on-demand")
	rejectRepetition(command, "zone", "state", "role", "lifecycle")
	registerCompletion(command, "zone", completeZones)
	return command
}

// validateHostFilter takes the number of VMs that the filter name has matched. A misspelled name would read as an empty host.
func (s *session) validateHostFilter(ctx context.Context, name string, matchCount int) error {
	if name == "" || matchCount > 0 {
		return nil
	}
	response, err := s.ListHosts(ctx, &evacv1.ListHostsRequest{})
	if err == nil && !slices.ContainsFunc(response.Hosts, func(host *evacv1.Host) bool { return host.Name == name }) {
		return newExitError(exitNotFound, "no host has the name %q; see evac host list", name)
	}
	return err
}

// matchesFilter reports whether filter is unset or one of values.
func matchesFilter(filter string, values ...string) bool {
	return filter == "" || slices.Contains(values, filter)
}

func (s *session) printHosts(hosts []*evacv1.Host) error {
	return s.printResult(&evacv1.ListHostsResponse{Hosts: hosts}, func(table io.Writer) {
		printRow(table, "NAME", "ROLE", "ZONE", "LIFECYCLE", "STATE", "VMS", "MEMORY", "EVACUATION", "SLACK", "DEADLINE", "VERSIONS")
		for _, host := range hosts {
			vmCount, memory := fmt.Sprint(host.VmCount), formatUsage(host.MemoryUsedBytes, host.MemoryBytes)
			if host.Role == roleGateway || host.State == evacv1.HostState_HOST_STATE_UNREACHABLE || host.State == evacv1.HostState_HOST_STATE_DOWN {
				vmCount, memory = "", ""
			}
			printRow(table, host.Name, host.Role, host.Zone, host.Lifecycle, formatEnum(host.State), vmCount, memory,
				formatDuration(host.ProjectedEvacuationTime), formatDuration(host.Slack), formatDuration(host.TimeToDeadline), formatVersions(host))
		}
	})
}

func newHostShowCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "show NAME", Short: "Show a host with its guests, replicas and migrations",
		Args: cobra.MatchAll(cobra.ExactArgs(1), rejectEmptyArguments), ValidArgsFunction: completeHosts,
	}, func(ctx context.Context, s *session, arguments []string) error {
		response, err := s.GetHost(ctx, &evacv1.GetHostRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printHostDetail(table, response.Host, response.Detail) })
	})
}

func printHostDetail(table io.Writer, host *evacv1.Host, detail *evacv1.HostDetail) {
	printRow(table, "Name:", host.Name)
	printRow(table, "ID:", host.Id)
	printRow(table, "Role:", host.Role)
	printRow(table, "Address:", host.Address)
	printRow(table, "State:", formatEnum(host.State))
	printRow(table, "Release:", host.Release)
	printRow(table, "Cluster versions:", formatVersions(host))
	if host.Role == roleGateway {
		printRow(table, "Forwarded:", units.FormatBytes(detail.GetGuestIoBytes()))
		printRow(table, "Stale packets rejected:", detail.GetStalePacketsRejected())
		return
	}
	if isLeaving(host) {
		printRow(table, "Deadline in:", formatDuration(host.TimeToDeadline))
		printRow(table, "Remaining:", describeRemainder(host))
	}
	for _, condition := range host.Conditions {
		printRow(table, "Condition:", fmt.Sprintf("%s, %s: %s", condition.Kind, condition.Severity, condition.Message))
	}
	printRow(table, "Zone:", host.Zone)
	printRow(table, "Lifecycle:", host.Lifecycle)
	printRow(table, "Memory:", formatUsage(host.MemoryUsedBytes, host.MemoryBytes)+", reserve "+units.FormatBytes(host.MemoryReserveBytes))
	printRow(table, "Disk:", formatUsage(host.DiskUsedBytes, host.DiskBytes))
	printRow(table, "Virtual CPUs:", fmt.Sprintf("%d of %d", host.CpuUsedCount, host.CpuCapacity))
	if p := host.Platform; p != nil {
		printRow(table, "QEMU:", fmt.Sprintf("%s, %v", p.QemuVersion,
			vmrecord.Platform{Accelerator: p.Accelerator, FirmwareBytes: p.FirmwareBytes, CPUVendor: p.CpuVendor, TSCKilohertz: p.TscKilohertz}))
		printRow(table, "CPU models:", formatNames(p.CpuModels))
	}
	printRow(table, "Link:", units.FormatRate(host.LinkBytesPerSecond))
	printRow(table, "Evacuation:", formatDuration(host.ProjectedEvacuationTime)+", slack "+formatDuration(host.Slack))
	printRow(table, "Raft replicas:", fmt.Sprintf("%d, of which %d lead", host.RaftReplicaCount, host.RaftLeaderCount))
	printRow(table, "Disk replicas:", formatCountedNames(detail.GetDiskReplicas()))
	printRow(table, "Standby copies:", formatCountedNames(detail.GetStandbyCopies()))
	printRow(table, "Saved states:", formatCountedNames(host.SavedStates))
	printRow(table, "Standby memory:", units.FormatBytes(host.MemoryStandbyBytes))
	for _, instance := range detail.GetInstances() {
		state := "paused or arriving"
		if instance.Running {
			state = "running"
		}
		printRow(table, "Guest:", fmt.Sprintf("%s (%s, PID %d, %s)", instance.Vm, units.FormatBytes(instance.MemoryBytes), instance.Pid, state))
	}
	for _, migration := range host.Migrations {
		line := describeMigration(migration)
		printRow(table, "Migration:", line.state+line.detail)
	}
}

func newCordonCommand(isCordoned bool, command *cobra.Command) *cobra.Command {
	command.Args, command.ValidArgsFunction = cobra.MinimumNArgs(1), completeHosts
	return newClientCommand(command, func(ctx context.Context, s *session, names []string) error {
		hosts, err := s.changeHosts(names, func(name string) (hostResponse, error) {
			return s.CordonHost(ctx, &evacv1.CordonHostRequest{Name: name, Cordoned: isCordoned})
		})
		if err != nil {
			return err
		}
		for _, host := range hosts {
			if !isCordoned && host.State == evacv1.HostState_HOST_STATE_REVOKED {
				printLine(s.messages, "%s is still under notice; evac host revoke %[1]s --cancel withdraws an injected one.", host.Name)
			} else if !isCordoned && (host.State == evacv1.HostState_HOST_STATE_DRAINING || host.State == evacv1.HostState_HOST_STATE_CORDONED) {
				printLine(s.messages, "%s is still not ready: its cloud or its agent has requested that state.", host.Name)
			}
		}
		return s.printHosts(hosts)
	})
}

func newHostPlanCommand() *cobra.Command {
	var zones []string
	var notice time.Duration
	command := newClientCommand(&cobra.Command{
		Use: "plan [NAME...]", Short: "Show what would happen if hosts got a notice now", ValidArgsFunction: completeHosts,
		Long: `Project a notice for the named hosts and zones, without changing anything. The exit status is 8 if a
VM would not move live, would fit on no other host, or has no complete disk copy outside those hosts.`,
		Example: "  evac host plan --zone us-east-1a --notice 120s",
	}, func(ctx context.Context, s *session, names []string) error {
		plan, err := s.PlanEvacuation(ctx, &evacv1.PlanEvacuationRequest{Hosts: names, Zones: zones, Notice: durationpb.New(notice)})
		if err != nil {
			return err
		}
		var vmsAtRisk, vmsToSuspend []string
		for _, host := range plan.Hosts {
			vmsAtRisk, vmsToSuspend = append(vmsAtRisk, host.VmsAtRisk...), append(vmsToSuspend, host.VmsToSuspend...)
		}
		vmsToRestart := slices.DeleteFunc(slices.Clone(vmsAtRisk), func(vm string) bool { return slices.Contains(vmsToSuspend, vm) })
		vmsAtRisk = slices.DeleteFunc(vmsAtRisk, func(vm string) bool { return slices.Contains(plan.VmsWithoutCapacity, vm) })
		err = s.printResult(plan, func(table io.Writer) {
			printRow(table, "HOST", "VMS", "TRANSFER", "EVACUATION", "SLACK", "VMS AT RISK")
			for _, host := range plan.Hosts {
				printRow(table, host.Host, host.VmCount, units.FormatBytes(host.TransferBytes),
					formatDuration(host.ProjectedEvacuationTime), formatDuration(host.Slack), formatNames(host.VmsAtRisk))
			}
			printRow(table)
			printRow(table, "VMs short of time:", formatCountedNames(vmsAtRisk))
			printRow(table, "VMs short of capacity:", formatCountedNames(plan.VmsWithoutCapacity))
			printRow(table, "VMs to be suspended:", formatCountedNames(vmsToSuspend))
			printRow(table, "VMs to be restarted:", formatCountedNames(vmsToRestart))
			printRow(table, "Memory missing:", units.FormatBytes(plan.MissingMemoryBytes))
			printRow(table, "Disks at risk:", formatCountedNames(plan.DisksAtRisk))
			printRow(table, "Disks short of time:", formatCountedNames(plan.DisksShortOfTime))
			printRow(table, "Groups losing a majority:", formatCountedNames(plan.GroupsLosingMajority))
		})
		if err == nil && len(vmsAtRisk)+len(plan.VmsWithoutCapacity)+len(plan.DisksAtRisk) > 0 {
			return newExitError(exitAtRisk, "a notice of %v would put VMs at risk; add hosts outside the selection, or drain some of it first", notice)
		}
		return err
	})
	command.Flags().StringSliceVar(&zones, "zone", nil, "also select every host of this `zone`; repeatable")
	addDurationFlag(command, &notice, "notice", defaultNotice, "time until the hosts are gone")
	registerCompletion(command, "zone", completeZones)
	return command
}
