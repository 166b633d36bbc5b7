package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
)

func newStatusCommand() *cobra.Command {
	var isCheck bool
	command := newClientCommand(&cobra.Command{Use: "status", Short: "Summarize the cluster and name its problems", Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			status, err := s.GetStatus(ctx, &evacv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			problems := listProblems(status)
			err = s.printResult(status, func(table io.Writer) { printStatus(table, status, problems) })
			if err == nil && isCheck && len(problems) > 0 {
				return newExitError(exitAtRisk, "%s", strings.Join(problems, "\n"))
			}
			return err
		})
	command.Flags().BoolVar(&isCheck, "check", false, "exit with status 8 if there is a problem")
	return command
}

func printStatus(table io.Writer, status *evacv1.GetStatusResponse, problems []string) {
	printRow(table, "Cluster:", status.ClusterId)
	printRow(table, "Cluster version:", describeClusterVersion(status.Versions))
	printRow(table, "Hosts:", formatCounts(status.HostCounts))
	printRow(table, "Gateways:", status.GatewayCount)
	printRow(table, "VMs:", formatCounts(status.VmCounts))
	printRow(table, "Memory:", formatUsage(status.MemoryUsedBytes, status.MemoryBytes))
	printRow(table, "Disk:", formatUsage(status.DiskUsedBytes, status.DiskBytes))
	printRow(table, "Disks short of copies:", formatCountedNames(status.DegradedDisks))
	printRow(table, "Disks on spot hosts only:", status.SpotOnlyDiskCount)
	printRow(table, "Disks too large for a notice:", formatCountedNames(status.AtRiskDisks))
	for _, host := range slices.Sorted(maps.Keys(status.QuarantinedReplicaCounts)) {
		printRow(table, "Quarantined disk copies:", fmt.Sprintf("%d on %s", status.QuarantinedReplicaCounts[host], host))
	}
	printRow(table, "Groups short of voters:", formatCountedNames(status.DegradedGroups))
	printRow(table, "Catalog shards:", fmt.Sprintf("%d of %d available", status.AvailableCatalogShardCount, status.CatalogShardCount))
	if len(problems) == 0 {
		printRow(table, "Problems:", "none")
	}
	for _, problem := range problems {
		printRow(table, "Problem:", problem)
	}
}

// listProblems names the next step for each problem.
func listProblems(status *evacv1.GetStatusResponse) (problems []string) {
	addProblem := func(count int32, description string) {
		if count > 0 {
			problems = append(problems, fmt.Sprintf(description, count))
		}
	}
	addProblem(status.CatalogShardCount-status.AvailableCatalogShardCount,
		"catalog shards without a majority, being rebuilt, or whose restarted voters wait for a missing one: %d, so the VM figures are incomplete; restart their hosts, or see evac recover --help")
	if len(status.ConflictedVms) > 0 {
		problems = append(problems, fmt.Sprintf("VMs that were stopped because another VM has their name or address: %s; their disks are kept; see evac vm show", formatCountedNames(status.ConflictedVms)))
	}
	addProblem(status.VmCounts["disk_lost"], "VMs without a current disk copy: %d; restart a host that holds one, and run evac vm recover if the VM stays down; see evac vm list --state disk_lost")
	addProblem(status.VmCounts["pending"], "VMs without a host: %d; see evac vm list --state pending, and evac vm show for the reason")
	addProblem(status.HostCounts["unreachable"], "hosts that do not answer: %d; see evac host list --state unreachable")
	problems = append(problems, describeConditions(status.HostConditions)...)
	addProblem(int32(len(status.DegradedDisks)), "disks short of copies: %d; they are repaired as soon as hosts have room")
	addProblem(int32(len(status.DegradedGroups))+status.DegradedCatalogShardCount, "groups short of voters: %d; they are repaired while they have a majority")
	if groups := status.ColocatedAntiAffinityGroups; len(groups) > 0 {
		problems = append(problems, fmt.Sprintf("anti-affinity groups with two VMs on one host: %s; they are separated as soon as another host has room", formatCountedNames(groups)))
	}
	// The counts above are relative to what these hosts allow.
	if readyCount := status.HostCounts["ready"]; readyCount < placement.DiskReplicaCount {
		problems = append(problems, fmt.Sprintf("ready hosts: %d, but the copies of a disk need %d; add or uncordon hosts", readyCount, placement.DiskReplicaCount))
	}
	if status.GatewayCount == 0 {
		problems = append(problems, "no gateway runs, so clients cannot reach VMs; start evac gateway")
	}
	return append(problems, listVersionProblems(status.Versions)...)
}

// describeConditions returns one line for all hosts with the same condition.
func describeConditions(conditions []*evacv1.HostCondition) (lines []string) {
	hosts := map[string][]string{}
	for _, condition := range conditions {
		description := fmt.Sprintf("%s: the host %s, and is %s", condition.Kind, condition.Message, condition.Severity)
		hosts[description] = append(hosts[description], condition.Host)
	}
	for _, description := range slices.Sorted(maps.Keys(hosts)) {
		lines = append(lines, description+": "+formatNames(hosts[description]))
	}
	return lines
}

func formatCounts(counts map[string]int32) string {
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[state], state))
	}
	return strings.Join(parts, ", ")
}
