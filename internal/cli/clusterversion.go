package cli

import (
	"fmt"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/format/version"
)

func formatVersions(host *evacv1.Host) string {
	if host.MaxClusterVersion == 0 {
		return "" // The host is down.
	}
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
