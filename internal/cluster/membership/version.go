package membership

import "evac/internal/format/version"

// version1Range is the range of the releases that advertise none.
var version1Range = version.Range{Min: version.V1, Max: version.V1}

// isCompatible reports whether other supports the cluster version, or shares a version with local
// while that is unknown.
func isCompatible(local, other Member) bool {
	if local.ClusterVersion != 0 {
		return other.Versions.Contains(local.ClusterVersion)
	}
	return other.Versions.Min <= local.Versions.Max && local.Versions.Min <= other.Versions.Max
}

// ListRefusedMembers implements Directory.
func (g *Gossip) ListRefusedMembers() (refused []Member) {
	t := g.table
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, e := range t.entries {
		if e.reachable && !isCompatible(t.local.Member, e.Member) {
			refused = append(refused, e.Member)
		}
	}
	sortMembers(refused)
	return refused
}

// ListRefusedMembers returns nil: a simulated node with another version stops before it matters.
func (staticDirectory) ListRefusedMembers() []Member { return nil }
