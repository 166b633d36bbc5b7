package hoststate

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// ListRelays returns the agents through which local may reach the agent peer, best first. It returns none for another
// kind of peer, because an agent must notice when its guests' packets cannot reach a gateway.
func (v View) ListRelays(local, peer ids.HostID) []ids.HostID {
	localMember, _ := v.Members.GetMember(local)
	peerMember, _ := v.Members.GetMember(peer)
	if peerMember.Role != membership.RoleAgent {
		return nil
	}
	var candidates []relayCandidate
	for _, member := range v.ListMembers(State.IsRunningAgent) {
		if state := v.GetState(member.ID); member.ID != local && member.ID != peer {
			candidates = append(candidates, relayCandidate{member.ID, member.Zone, !state.CanLead() || state.IsSuspect()})
		}
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return orderRelays(candidates, localMember.Zone, peerMember.Zone)
}

type relayCandidate struct {
	host ids.HostID
	zone string
	// isImpaired is true for a host that is leaving, slow or suspect.
	isImpaired bool
}

// orderRelays puts impaired hosts last, and alternates between the zones, because a cut often follows their borders.
// In each turn, the zones of the two ends come last.
func orderRelays(candidates []relayCandidate, endZones ...string) (hosts []ids.HostID) {
	ranks, zoneCounts := map[ids.HostID]int{}, map[string]int{}
	for _, candidate := range candidates {
		rank := 2 * zoneCounts[candidate.zone]
		if candidate.isImpaired {
			rank = 2 * len(candidates)
		} else {
			zoneCounts[candidate.zone]++
		}
		if slices.Contains(endZones, candidate.zone) {
			rank++
		}
		ranks[candidate.host], hosts = rank, append(hosts, candidate.host)
	}
	slices.SortStableFunc(hosts, func(a, b ids.HostID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return hosts
}
