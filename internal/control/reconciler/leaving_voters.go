package reconciler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/placement"
)

// voteReleaseMargin is the time before its deadline at which a voter without a successor is removed. It
// covers the backoff of the queue, diskRepairDelay, a leader transfer and two commits.
const voteReleaseMargin = 5 * time.Second

// observerCount replicas survive one crash.
const observerCount = 2

// leavingVoter is a leaving host that has a vote, or has promised to stay for one.
type leavingVoter struct {
	host             ids.HostID
	lifetime         time.Duration
	isSuspect, isNew bool
	// renouncesVote is hoststate.State.RenouncesVotes.
	renouncesVote bool
}

// selectLeavingVoters returns the candidates that vote beside stayingCount hosts, so that the group survives a crash. The longest-lived
// come first, but a suspect host displaces none that answers. A group that has no other hosts keeps all its voters.
func selectLeavingVoters(candidates []leavingVoter, stayingCount int) (selected []ids.HostID) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate leavingVoter) bool {
		return candidate.lifetime <= voteReleaseMargin || candidate.renouncesVote && stayingCount >= placement.MinVoterCount-1
	})
	getValue := func(candidate leavingVoter) time.Duration {
		if candidate.isSuspect {
			return 0
		}
		return candidate.lifetime
	}
	slices.SortStableFunc(candidates, func(a, b leavingVoter) int { return cmp.Compare(getValue(b), getValue(a)) })
	if stayingCount > 0 || slices.ContainsFunc(candidates, func(candidate leavingVoter) bool { return candidate.isNew }) {
		candidates = candidates[:min(len(candidates), max(0, placement.MinVoterCount-stayingCount))]
	}
	for _, candidate := range candidates {
		selected = append(selected, candidate.host)
	}
	return selected
}

// chooseLeavingVoters returns the leaving hosts that vote beside staying: current voters, and hosts that outlast them.
func (r *Reconciler) chooseLeavingVoters(ctx context.Context, info multiraft.GroupInfo, staying, stalled []ids.HostID) []ids.HostID {
	var candidates []leavingVoter
	lifetimes, hasDeadline, now := slices.Repeat([]time.Duration{hoststate.UnlimitedLifetime}, len(staying)), false, time.Now()
	for _, host := range info.Voters {
		if state := r.getHostState(host); !slices.Contains(staying, host) && !state.IsFailed() {
			voter := leavingVoter{host: host, lifetime: min(state.GetRemainingLifetime(now), hoststate.DrainLifetime), isSuspect: state.IsSuspect(), renouncesVote: state.RenouncesVotes()}
			candidates, lifetimes, hasDeadline = append(candidates, voter), append(lifetimes, voter.lifetime), hasDeadline || state.HasDeadline()
		}
	}
	if !hasDeadline {
		return selectLeavingVoters(candidates, len(staying))
	}
	minLifetime := placement.ComputeMinLifetime(lifetimes, placement.MinVoterCount)
	for _, host := range r.Placer.ListOutlastingHosts(ctx, minLifetime, info.Learners, slices.Concat(info.Voters, staying, stalled)) {
		extended := append(slices.Clip(candidates), leavingVoter{host: host.ID, lifetime: host.Lifetime, isNew: true})
		isUseful := !hoststate.FromGossip(host.Member).IsUnfitVoter() && slices.Contains(selectLeavingVoters(extended, len(staying)), host.ID)
		if isUseful && placement.RetainHost(ctx, r.Transport, host.ID, placement.RetentionRequest{MinLifetime: minLifetime}) == nil {
			candidates = extended
		}
	}
	return selectLeavingVoters(candidates, len(staying))
}

// chooseObservers returns the hosts that follow a group without a vote, because notices leave it fewer than observerCount voters. They are
// released, so a vote could cost the group its majority at any moment. A recovery rebuilds the group from them.
func (r *Reconciler) chooseObservers(ctx context.Context, info multiraft.GroupInfo, voters []ids.HostID) []ids.HostID {
	var lifetimes []time.Duration
	hasNotice := false
	for _, host := range slices.Concat(voters, info.Voters) {
		hasNotice = hasNotice || r.getHostState(host).Departure == hoststate.Terminating
	}
	for _, host := range voters {
		lifetimes = append(lifetimes, r.getHostState(host).GetRemainingLifetime(time.Now()))
	}
	minLifetime := placement.ComputeMinLifetime(lifetimes, observerCount)
	if minLifetime == 0 {
		return nil
	}
	observers := slices.DeleteFunc(slices.Clone(info.Learners), func(host ids.HostID) bool {
		state := r.getHostState(host)
		return slices.Contains(voters, host) || !state.IsLeaving() || state.GetRemainingLifetime(time.Now()) < minLifetime
	})
	if hasNotice && len(observers) < observerCount {
		for _, host := range r.Placer.ListLastResortHosts(ctx, minLifetime, slices.Concat(voters, info.Voters, observers)) {
			observers = append(observers, host.ID)
		}
	}
	return observers[:min(len(observers), observerCount)]
}
