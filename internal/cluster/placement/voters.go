package placement

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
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
	known := slices.Concat(required, request.Current)
	getRequiredRank := func(member membership.Member) int {
		if index := slices.Index(required, member.ID); index >= 0 {
			return index
		}
		return len(required)
	}
	isCurrent := func(member membership.Member) bool { return slices.Contains(known, member.ID) }
	isEligible := func(member membership.Member) bool {
		return !slices.Contains(voters, member.ID) && !slices.Contains(request.Excluded, member.ID)
	}
	members := p.Members.ListMembers()
	candidates := slices.DeleteFunc(slices.Clone(members), func(member membership.Member) bool {
		state := hoststate.FromGossip(member)
		isAvailable := state.IsStayingAgent() || state.IsRunningAgent() && request.IsNew
		return !isAvailable || !isEligible(member) || isCurrent(member)
	})
	for _, host := range known {
		member, _ := p.Members.GetMember(host)
		if member.ID = host; isEligible(member) {
			candidates = append(candidates, member)
		}
	}
	var neighbors map[ids.HostID]bool
	if !request.IsShard {
		neighbors = findNeighborhood(members, ids.VMID(request.Key))
	}
	fitness := make(map[ids.HostID]voterFitness, len(candidates))
	for _, member := range candidates {
		fitness[member.ID] = judgeVoter(member, isCurrent(member))
	}
	for len(voters) < request.Count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b membership.Member) int {
			return cmp.Or(
				cmp.Compare(fitness[a.ID].concessions, fitness[b.ID].concessions),
				preferTrue(staysMinority(a.Zone), staysMinority(b.Zone)),
				cmp.Compare(getRequiredRank(a), getRequiredRank(b)),
				cmp.Compare(zoneCounts[a.Zone], zoneCounts[b.Zone]),
				preferTrue(request.Sticky && isCurrent(a), request.Sticky && isCurrent(b)),
				preferTrue(!fitness[a.ID].isAvoided, !fitness[b.ID].isAvoided),
				preferTrue(neighbors[a.ID], neighbors[b.ID]),
				preferTrue(a.OnDemand, b.OnDemand),
				cmp.Compare(hashPair(request.Key, a.ID), hashPair(request.Key, b.ID)))
		})
		if fitness[best.ID].concessions != 0 && len(voters) >= MinVoterCount {
			break
		}
		voters = append(voters, best.ID)
		zoneCounts[best.Zone]++
		candidates = slices.DeleteFunc(candidates, func(member membership.Member) bool { return member.ID == best.ID })
	}
	return voters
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

func judgeVoter(member membership.Member, isCurrent bool) voterFitness {
	state := hoststate.FromGossip(member)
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
