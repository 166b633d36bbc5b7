package apiserver

import (
	"slices"

	"evac/internal/base/ids"
)

// listColocatedGroups returns, sorted, the anti-affinity groups that have two VMs on one host.
func listColocatedGroups(shards []shardReport) (groups []string) {
	type groupOnHost struct {
		group string
		host  ids.HostID
	}
	seen := map[groupOnHost]bool{}
	for _, shard := range shards {
		for _, entry := range shard.entries {
			key := groupOnHost{entry.Record.Spec.AntiAffinityGroup, entry.Record.Owner.Host}
			if key.group != "" && key.host != 0 && seen[key] {
				groups = append(groups, key.group)
			}
			seen[key] = true
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
