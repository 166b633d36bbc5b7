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
)

// maxListedCauseCount bounds the rows for one kind of problem.
const maxListedCauseCount = 8

func newStatusCommand() *cobra.Command {
	var isCheck bool
	command := newClientCommand(&cobra.Command{Use: "status", Short: "Summarize the cluster and name its problems", Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			status, err := s.GetStatus(ctx, &evacv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			err = s.printResult(status, func(table io.Writer) { printStatus(table, status) })
			if err == nil && isCheck && len(status.Problems) > 0 {
				return newExitError(exitAtRisk, "problems: %s\nthe first is %s", formatCounts(status.ProblemCounts), describeProblems(status.Problems[:1]))
			}
			return err
		})
	command.Flags().BoolVar(&isCheck, "check", false, "exit with status 8 if there is a problem")
	return command
}

func printStatus(table io.Writer, status *evacv1.GetStatusResponse) {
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
	if count := status.SingleCopyRiskDiskCount; count > 0 {
		printRow(table, "Disks at risk in two waves:", fmt.Sprintf("%d would have one copy after notices in two zones; an object store prevents that", count))
	}
	if hosts := status.HostsWithoutNoticeSource; len(hosts) > 0 {
		printRow(table, "Hosts without a notice source:", formatCountedNames(hosts)+"; a revocation is a crash for them, so set --notice-source")
	}
	for _, host := range slices.Sorted(maps.Keys(status.QuarantinedReplicaCounts)) {
		printRow(table, "Quarantined disk copies:", fmt.Sprintf("%d on %s", status.QuarantinedReplicaCounts[host], host))
	}
	printRow(table, "Groups short of voters:", formatCountedNames(status.DegradedGroups))
	printRow(table, "Catalog shards:", fmt.Sprintf("%d of %d available", status.AvailableCatalogShardCount, status.CatalogShardCount))
	printProblems(table, status)
}

// printProblems writes, for each kind, one row for all subjects with the same cause, and then the remedy.
func printProblems(table io.Writer, status *evacv1.GetStatusResponse) {
	if len(status.Problems) == 0 {
		printRow(table, "Problems:", "none")
	}
	for _, sameKind := range groupProblems(status.Problems, (*evacv1.Problem).GetKind) {
		kind, remainingCount := sameKind[0].Kind, int(status.ProblemCounts[sameKind[0].Kind])
		causes := groupProblems(sameKind, func(problem *evacv1.Problem) string { return problem.SubjectType + problem.Cause })
		for _, sameCause := range causes[:min(len(causes), maxListedCauseCount)] {
			printRow(table, "Problem:", describeProblems(sameCause))
			remainingCount -= len(sameCause)
		}
		if remainingCount > 0 {
			printRow(table, "Problem:", fmt.Sprintf("%s (%s): %d more", kind, sameKind[0].Severity, remainingCount))
		}
		printRow(table, "  Remedy:", sameKind[0].Remedy)
	}
}

// describeProblems takes problems that differ only in their subjects.
func describeProblems(problems []*evacv1.Problem) string {
	first, subjects := problems[0], []string{}
	for _, problem := range problems {
		subjects = append(subjects, problem.Subject)
	}
	subject := strings.TrimSpace(strings.ReplaceAll(first.SubjectType, "_", " ") + " " + formatNames(subjects))
	return fmt.Sprintf("%s (%s): %s: %s", first.Kind, first.Severity, subject, first.Cause)
}

// groupProblems orders the groups by their first members.
func groupProblems(problems []*evacv1.Problem, getKey func(*evacv1.Problem) string) (groups [][]*evacv1.Problem) {
	for _, problem := range problems {
		if index := slices.IndexFunc(groups, func(group []*evacv1.Problem) bool { return getKey(group[0]) == getKey(problem) }); index >= 0 {
			groups[index] = append(groups[index], problem)
		} else {
			groups = append(groups, []*evacv1.Problem{problem})
		}
	}
	return groups
}

func formatCounts(counts map[string]int32) string {
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[state], state))
	}
	return strings.Join(parts, ", ")
}
