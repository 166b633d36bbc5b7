package reconciler

import (
	"context"
	"math/rand/v2"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
)

// moveLeaderOutOfLog hands the group of vm over if its local leader is a member of the log of the VM's disk. The disk's group
// follows. A writer removes a silent member by a commit in that group, which would otherwise wait for an election.
func (r *Reconciler) moveLeaderOutOfLog(_ context.Context, vm ids.VMID) error {
	record, info, _ := vmrecord.Type.GetLocal(r.Groups, vm)
	isMoving := record.Migration != nil || record.PageSource.Host != 0
	if !info.IsLeader || isMoving || len(info.OutgoingVoters)+len(info.Learners) > 0 || r.Groups.GetWorkLimit().IsOverloaded() {
		return nil
	}
	disk, _, _ := diskrecord.Type.GetLocal(r.Groups, vm)
	if hosts := listLeadersOutsideLog(info.Leader, info.Voters, disk, r.getHostState); len(hosts) > 0 && disk.Owner == record.Owner.Host {
		r.Groups.SuggestLeader(info.Group, hosts[rand.N(len(hosts))])
	}
	return nil
}

// listLeadersOutsideLog returns the voters that should lead instead of leader. The owner may lead, because its guest stops with
// it. While any host of the group is in doubt, the rules for faults choose the leader.
func listLeadersOutsideLog(leader ids.HostID, voters []ids.HostID, disk diskrecord.Record, getState func(ids.HostID) hoststate.State) []ids.HostID {
	isInDoubt := func(host ids.HostID) bool { return !getState(host).IsStable() || getState(host).IsSuspect() }
	if !disk.Log.HasMember(leader) || leader == disk.Owner || isInDoubt(disk.Owner) || slices.ContainsFunc(voters, isInDoubt) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(voters), func(host ids.HostID) bool { return disk.HasReplica(host) || !getState(host).CanLead() })
}
