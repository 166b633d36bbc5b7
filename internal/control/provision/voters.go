package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
)

// chooseVotersOfNewVM returns errRetry instead of voters that would not survive one crash, unless the
// fleet, apart from its released hosts, is that small.
func (p *Provisioner) chooseVotersOfNewVM(ctx context.Context, vm ids.VMID, diskHosts []ids.HostID) ([]ids.HostID, error) {
	groupSize, _ := p.GetGroupSize()
	request := placement.VoterRequest{Key: uint64(vm), Count: groupSize, Required: diskHosts, IsNew: true}
	var voters []ids.HostID
	for {
		voters = p.Placer.ChooseVoters(ctx, request)
		refusing, err := p.retainLeavingVoters(ctx, voters, diskHosts)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errRetry, err)
		} else if len(refusing) == 0 {
			break
		}
		request.Excluded = append(request.Excluded, refusing...)
	}
	eligible := hoststate.ListGossipedMembers(p.Placer.Members, func(state hoststate.State) bool { return state.IsRunningAgent() && !state.RenouncesVotes() })
	eligible = slices.DeleteFunc(eligible, func(member membership.Member) bool { return slices.Contains(request.Excluded, member.ID) })
	if minCount := min(placement.MinVoterCount, len(eligible)); len(voters) < minCount {
		return nil, fmt.Errorf("%w: %d voters needed, but only %d hosts answer", errRetry, minCount, len(voters))
	}
	// The first voter leads, and the reconciler would move a leadership away from the hosts of the disk.
	if index := slices.IndexFunc(voters, func(host ids.HostID) bool { return !slices.Contains(diskHosts, host) }); index > 0 {
		voters[0], voters[index] = voters[index], voters[0]
	}
	return voters, nil
}

// retainLeavingVoters delays the release of the leaving voters, and returns those that refuse. A disk replica delays it anyway.
func (p *Provisioner) retainLeavingVoters(ctx context.Context, voters, diskHosts []ids.HostID) (refusing []ids.HostID, err error) {
	for _, host := range voters {
		if slices.Contains(diskHosts, host) || !hoststate.GetGossipedState(p.Placer.Members, host).IsLeaving() {
			continue
		}
		err := placement.RetainHost(ctx, p.Placer.Transport, host, placement.RetentionRequest{MinLifetime: time.Nanosecond})
		if errors.Is(err, placement.ErrShortLifetime) {
			refusing = append(refusing, host)
		} else if err != nil {
			return nil, err
		}
	}
	return refusing, nil
}
