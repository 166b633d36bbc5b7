package reconciler

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// maxWitnessCount bounds the hosts that one call of isCutFromMajorityZone asks.
const maxWitnessCount = 8

// syncOwnerMethod makes a voter send its record of a VM to the owner, on behalf of a leader that cannot.
var syncOwnerMethod = transport.Method[ids.VMID, struct{}]{Name: "reconciler.sync-owner", Class: linksched.ClassControl}

func (r *Reconciler) handleSyncOwner(ctx context.Context, _ ids.HostID, vm ids.VMID) (struct{}, error) {
	if record, info, _ := vmrecord.Type.GetLocal(r.Groups, vm); record.HasOwner() {
		return struct{}{}, r.syncOwner(ctx, record, info)
	}
	return struct{}{}, nil
}

func (r *Reconciler) listFailedHosts(hosts ...ids.HostID) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool { return !r.Liveness.GetStatus(host).Failed })
}

// reconcileContacts compensates for links that only the leader of group lacks. It reaches the owner through another
// voter, and gives the leadership to one that has more contacts. It returns an error while a host is silent, because
// no local event shows what the other voters hear.
func (r *Reconciler) reconcileContacts(ctx context.Context, group ids.GroupID) (err error) {
	var record vmrecord.Record
	info, _ := r.Groups.GetLocalInfo(group)
	if group.Kind == ids.KindVM {
		record, info, _ = vmrecord.Type.GetLocal(r.Groups, ids.VMID(group.Key))
	}
	hosts := append(slices.Clone(info.Voters), record.Owner.Host)
	failed := r.listFailedHosts(hosts...)
	if !info.IsLeader || len(failed) == 0 {
		return nil
	}
	contacts := quorumcheck.FetchContacts(ctx, r.Transport, r.Liveness, info.Voters, hosts)
	witnesses := contacts.ListWitnesses(record.Owner.Host)
	isOwnerCut := slices.Contains(failed, record.Owner.Host) && len(witnesses) > 0
	// An owner that most voters have lost needs new voters and replicas, which only a leader with contact to it chooses well.
	if isOwnerCut && 2*len(witnesses) < len(info.Voters) ||
		slices.ContainsFunc(r.listFailedHosts(info.Voters...), func(host ids.HostID) bool { return len(contacts.ListWitnesses(host)) > 0 }) {
		r.transferToBestConnectedVoter(info, contacts)
	}
	if isOwnerCut {
		_, err = syncOwnerMethod.Call(ctx, r.Transport, witnesses[rand.N(len(witnesses))], record.ID)
		if !record.SilenceTime.IsZero() && 2*len(witnesses) >= len(info.Voters) {
			err = errors.Join(err, r.proposeCommand(ctx, record.ID, vmrecord.SetSilenceTime(record.Epoch, time.Time{})))
		}
	}
	return errors.Join(fmt.Errorf("the leader of group %s has no contact with hosts %v", group, failed), err)
}

// transferToBestConnectedVoter requires strictly more contacts than the leader has, which excludes a cycle of transfers.
func (r *Reconciler) transferToBestConnectedVoter(info multiraft.GroupInfo, contacts quorumcheck.Contacts) {
	best := info.Leader
	for _, voter := range info.Voters {
		if len(contacts[voter]) > len(contacts[best]) && r.isHealthy(voter) && !r.Placer.IsUnfitVoter(voter) {
			best = voter
		}
	}
	if best != info.Leader {
		r.Groups.SuggestLeader(info.Group, best)
	}
}

// listDisputedVoters returns the staying voters that have failed in the local view, but have contact with another voter.
// A leader that replaced them would give its own side of a partial partition the majority, which then evicts healthy owners.
func (r *Reconciler) listDisputedVoters(ctx context.Context, info multiraft.GroupInfo) []ids.HostID {
	failed := slices.DeleteFunc(r.listFailedHosts(info.Voters...), func(host ids.HostID) bool {
		return hoststate.GetGossipedState(r.Placer.Members, host).IsLeaving()
	})
	disputed := quorumcheck.ListDisputedHosts(ctx, r.Transport, r.Liveness, info.Voters, failed)
	return slices.DeleteFunc(failed, func(host ids.HostID) bool {
		return !slices.Contains(disputed, host) && !r.isCutFromMajorityZone(ctx, info, host)
	})
}

// isCutFromMajorityZone reports whether another zone than that of the silent host has a majority of the voters, and a host of
// a third zone has contact with it. That majority is then the view from one side of a partition.
func (r *Reconciler) isCutFromMajorityZone(ctx context.Context, info multiraft.GroupInfo, host ids.HostID) bool {
	majorityZone, found := r.Placer.FindMajorityZone(info.Voters)
	hostZone := r.Placer.GetZone(host)
	if !found || majorityZone == hostZone {
		return false
	}
	var witnesses []ids.HostID
	members := r.Placer.Members.ListMembers()
	for _, index := range rand.Perm(len(members)) {
		if member := members[index]; len(witnesses) < maxWitnessCount && member.Role == membership.RoleAgent && member.Alive &&
			member.Zone != majorityZone && member.Zone != hostZone && !r.Liveness.GetStatus(member.ID).Suspect {
			witnesses = append(witnesses, member.ID)
		}
	}
	for _, hasContact := range quorumcheck.PollWitnesses(ctx, r.Transport, witnesses, host) {
		if hasContact {
			return true
		}
	}
	return false
}

// givesZoneMajority reports whether a new voter gives one zone a majority of next, which it does not have of current.
func (r *Reconciler) givesZoneMajority(current, next []ids.HostID) bool {
	zone, found := r.Placer.FindMajorityZone(next)
	if currentZone, hasMajority := r.Placer.FindMajorityZone(current); !found || hasMajority && currentZone == zone {
		return false
	}
	return slices.ContainsFunc(next, func(host ids.HostID) bool { return !slices.Contains(current, host) && r.Placer.GetZone(host) == zone })
}

// hasCutLink reports whether two voters that both answer lack contact with each other.
func (r *Reconciler) hasCutLink(ctx context.Context, info multiraft.GroupInfo) bool {
	contacts := quorumcheck.FetchContacts(ctx, r.Transport, r.Liveness, info.Voters, info.Voters)
	for voter := range contacts {
		if len(contacts.ListWitnesses(voter)) < len(contacts) {
			return true
		}
	}
	return false
}
