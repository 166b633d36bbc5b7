package placement

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
)

const (
	// DefaultGroupSize is the smallest size at which a group verifies a restarted voter although another
	// one is dead. See journal/consensus/voter-restart.md.
	DefaultGroupSize = 5
	// MinVoterCount is the smallest size at which a group survives a crash. A group uses cordoned hosts,
	// and keeps leaving ones, rather than have fewer voters.
	MinVoterCount = 3
)

// ValidateGroupSize accepts the numbers of voters that a cluster can be configured with.
func ValidateGroupSize(size int) error {
	if size != MinVoterCount && size != DefaultGroupSize {
		return fmt.Errorf("group size is %d, expected %d or %d", size, MinVoterCount, DefaultGroupSize)
	}
	return nil
}

// VoterRequest describes the voters that a group should have.
type VoterRequest struct {
	// Key spreads the choices of different groups over the fleet.
	Key   uint64
	Count int
	// Required hosts are taken first, in order, unless they are unfit. One that would give its zone a majority yields
	// to a host that would not.
	Required []ids.HostID
	// Current holds the healthy voters. They stay eligible whatever gossip says about them.
	Current []ids.HostID
	// Sticky prefers Current to other hosts of an equally used zone. Without it the choice
	// depends only on Key and the fleet.
	Sticky bool
	// IsShard is false if Key is a VM, whose neighborhood is then preferred.
	IsShard bool
	// IsNew lets a group that is being created reach MinVoterCount with leaving hosts. It prefers those that
	// the catalog has kept, because the others may be released already.
	IsNew bool
	// Excluded hosts are known to be failed, leaving or stalled.
	Excluded []ids.HostID
}

// ChooseVoters returns up to request.Count hosts, spread over zones. Each host that is neither
// required nor current has just answered a request.
func (p *Placer) ChooseVoters(ctx context.Context, request VoterRequest) []ids.HostID {
	request.Excluded = slices.Clone(request.Excluded)
	isKnown := func(host ids.HostID) bool {
		return slices.Contains(request.Required, host) || slices.Contains(request.Current, host)
	}
	for {
		voters := p.selectVoters(request)
		var unconfirmed []membership.Member
		for _, voter := range voters {
			if member, ok := p.Members.GetMember(voter); ok && !isKnown(voter) {
				unconfirmed = append(unconfirmed, member)
			}
		}
		answers := p.FetchLoads(ctx, unconfirmed, func(Candidate) bool { return false })
		excludedCount := len(request.Excluded)
		for _, member := range unconfirmed {
			if !slices.ContainsFunc(answers, func(answer Candidate) bool {
				return answer.ID == member.ID && (answer.Load.Memory.ClosedReason == "" || !hoststate.FromGossip(member).CanHoldReplica())
			}) {
				request.Excluded = append(request.Excluded, member.ID)
			}
		}
		if len(request.Excluded) == excludedCount {
			return voters
		} else if ctx.Err() != nil {
			return slices.DeleteFunc(voters, func(host ids.HostID) bool { return slices.Contains(request.Excluded[excludedCount:], host) })
		}
	}
}

// IsUnfitVoter reports whether host says that it cannot serve as a voter. It gets or keeps a vote only to reach MinVoterCount.
func (p *Placer) IsUnfitVoter(host ids.HostID) bool {
	return hoststate.GetGossipedState(p.Members, host).IsUnfitVoter()
}

// GetZone returns "" for an unknown host.
func (p *Placer) GetZone(host ids.HostID) string {
	member, _ := p.Members.GetMember(host)
	return member.Zone
}

func (p *Placer) selectVoters(request VoterRequest) []ids.HostID {
	required := slices.DeleteFunc(slices.Clone(request.Required), p.IsUnfitVoter)
	// An owner that is cut from the only zone of its disk cannot run, so that zone must be able to evict it.
	isSingleZone := len(required) >= DiskReplicaCount &&
		!slices.ContainsFunc(required, func(host ids.HostID) bool { return p.GetZone(host) != p.GetZone(required[0]) })
	zoneCounts := map[string]int{}
	staysMinority := func(zone string) bool { return zoneCounts[zone] < request.Count/2 }
	var voters []ids.HostID
	for _, host := range required {
		if zone := p.GetZone(host); len(voters) < request.Count && (isSingleZone || staysMinority(zone)) {
			voters = append(voters, host)
			zoneCounts[zone]++
		}
	}
	if len(voters) == request.Count {
		return voters
	}
	candidates := p.listVoterCandidates(request, required, voters)
	for len(voters) < request.Count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b voterCandidate) int {
			return cmp.Or(
				cmp.Compare(a.concessions, b.concessions),
				preferTrue(staysMinority(a.zone), staysMinority(b.zone)),
				cmp.Compare(a.requiredRank, b.requiredRank),
				cmp.Compare(zoneCounts[a.zone], zoneCounts[b.zone]),
				a.comparePreferences(b))
		})
		if best.concessions != 0 && len(voters) >= MinVoterCount {
			break
		}
		voters = append(voters, best.host)
		zoneCounts[best.zone]++
		candidates = slices.DeleteFunc(candidates, func(candidate voterCandidate) bool { return candidate.host == best.host })
	}
	return voters
}

// voterCandidate holds the criteria of a host that do not depend on the other voters.
type voterCandidate struct {
	voterFitness
	host         ids.HostID
	zone         string
	requiredRank int
	hash         uint64

	isSticky, isNeighbor, isOnDemand bool
}

// comparePreferences applies the criteria that rank below the spread over zones.
func (a voterCandidate) comparePreferences(b voterCandidate) int {
	return cmp.Or(preferTrue(a.isSticky, b.isSticky), preferTrue(!a.isAvoided, !b.isAvoided), preferTrue(a.isNeighbor, b.isNeighbor),
		preferTrue(a.isOnDemand, b.isOnDemand), cmp.Compare(a.hash, b.hash))
}

// listVoterCandidates returns the required and current hosts, and of the others only the best request.Count of each zone.
// Every pass of a reconciler calls it, so it visits each member once and copies none.
func (p *Placer) listVoterCandidates(request VoterRequest, required, chosen []ids.HostID) (candidates []voterCandidate) {
	members, known := p.Members.ListMembers(), slices.Concat(required, request.Current)
	var neighbors map[ids.HostID]bool
	if !request.IsShard {
		neighbors = findNeighborhood(members, ids.VMID(request.Key))
	}
	isEligible := func(host ids.HostID) bool {
		return !slices.Contains(chosen, host) && !slices.Contains(request.Excluded, host)
	}
	describeMember := func(member *membership.Member, state hoststate.State, isCurrent bool) voterCandidate {
		rank := slices.Index(required, member.ID)
		if rank < 0 {
			rank = len(required)
		}
		return voterCandidate{
			voterFitness: judgeVoter(member, state, isCurrent), host: member.ID, zone: member.Zone, requiredRank: rank,
			hash: hashPair(request.Key, member.ID), isSticky: request.Sticky && isCurrent, isNeighbor: neighbors[member.ID], isOnDemand: member.OnDemand,
		}
	}
	bestByZone := map[string][]voterCandidate{}
	for index := range members {
		member := &members[index]
		state := hoststate.FromGossip(*member)
		if isAvailable := state.IsStayingAgent() || state.IsRunningAgent() && request.IsNew && !state.RenouncesVotes(); !isAvailable || !isEligible(member.ID) || slices.Contains(known, member.ID) {
			continue
		}
		best, candidate := bestByZone[member.Zone], describeMember(member, state, false)
		position, _ := slices.BinarySearchFunc(best, candidate, func(a, b voterCandidate) int {
			return cmp.Or(cmp.Compare(a.concessions, b.concessions), a.comparePreferences(b))
		})
		if position < request.Count {
			bestByZone[member.Zone] = slices.Insert(best[:min(len(best), request.Count-1)], position, candidate)
		}
	}
	for _, host := range known {
		member, _ := p.Members.GetMember(host)
		if member.ID = host; isEligible(host) {
			candidates = append(candidates, describeMember(&member, hoststate.FromGossip(member), true))
		}
	}
	return append(candidates, slices.Concat(slices.Collect(maps.Values(bestByZone))...)...)
}

// voterConcessions is the set of objections to a voter that a group accepts only to reach MinVoterCount. A lower value is better.
type voterConcessions uint8

const (
	concedeNewUnfitVoter voterConcessions = 1 << iota
	concedeUnfitVoter
	// concedeReleasedVoter uses a leaving host without a catalog shard, which may be released already.
	concedeReleasedVoter
	concedeLeavingVoter
	concedeClosedVoter
)

// voterFitness is what the state of a host contributes to its rank as a voter.
type voterFitness struct {
	concessions voterConcessions
	isAvoided   bool
}

func judgeVoter(member *membership.Member, state hoststate.State, isCurrent bool) voterFitness {
	fitness := voterFitness{isAvoided: state.IsAvoided()}
	if state.CanVote() || isCurrent && !state.IsUnfitVoter() {
		return fitness
	}
	fitness.concessions = concedeClosedVoter
	if state.IsLeaving() {
		if fitness.concessions |= concedeLeavingVoter; member.CatalogShards == 0 {
			fitness.concessions |= concedeReleasedVoter
		}
	}
	if state.IsUnfitVoter() {
		if fitness.concessions |= concedeUnfitVoter; !isCurrent {
			fitness.concessions |= concedeNewUnfitVoter
		}
	}
	return fitness
}

// preferTrue orders true before false.
func preferTrue(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// hashPair orders hosts for rendezvous hashing.
func hashPair(key uint64, host ids.HostID) uint64 {
	var buffer [8]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(host))
	return xxh3.HashSeed(buffer[:], key)
}
