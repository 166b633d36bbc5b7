package cli

import (
	"fmt"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/format/version"
)

func formatVersions(host *evacv1.Host) string {
	return version.Range{Min: version.Number(host.MinClusterVersion), Max: version.Number(host.MaxClusterVersion)}.String()
}

func describeClusterVersion(versions *evacv1.VersionStatus) string {
	switch current := versions.GetClusterVersion(); {
	case current == 0:
		return "not known yet"
	case versions.NextClusterVersion != 0:
		return fmt.Sprintf("%d; becomes %d at %s, after which no host can be downgraded",
			current, versions.NextClusterVersion, versions.RaiseTime.AsTime().Format(time.RFC3339))
	case len(versions.OutdatedHosts) > 0:
		return fmt.Sprintf("%d; hosts still to upgrade: %s", current, formatCountedNames(versions.OutdatedHosts))
	default:
		return fmt.Sprint(current)
	}
}

// listVersionProblems omits outdated hosts, because a rolling upgrade waits for evac status --check.
func listVersionProblems(versions *evacv1.VersionStatus) (problems []string) {
	if hosts := versions.GetRefusedHosts(); len(hosts) > 0 {
		problems = append(problems, fmt.Sprintf("nodes that are refused because they do not support the cluster version: %s; install this release on them", formatCountedNames(hosts)))
	}
	if hosts := versions.GetHaltedHosts(); len(hosts) > 0 {
		problems = append(problems, fmt.Sprintf("hosts with Raft entries that they cannot apply: %s; see their logs, and upgrade or drain them", formatCountedNames(hosts)))
	}
	return problems
}
