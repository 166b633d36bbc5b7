package reconciler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
)

// diskRepairDelay is how long a missing voter waits for disk repair to choose a host. A VM's
// groups belong on the hosts of its replicas, so an earlier choice would be replaced again.
const diskRepairDelay = 500 * time.Millisecond

const contactTimeout = 600 * time.Millisecond

var (
	errShortOfVoters = errors.New("no usable host can replace a voter")
	errDisputedVoter = errors.New("the other voters do not confirm the failure of a voter")
)

var vmGroupKinds = []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress}

func (r *Reconciler) reconcileMembers(ctx context.Context, vm ids.VMID) error {
	request, info, err := r.buildVoterRequest(ctx, vm)
	// A leader on a leaving host is about to hand the group over, and its successor decides when to replace it.
	if err == nil && info.IsLeader && (len(request.Required) < placement.DiskReplicaCount || !r.isHealthy(info.Leader)) {
		if err = workqueue.Sleep(ctx, diskRepairDelay); err == nil {
			request, info, err = r.buildVoterRequest(ctx, vm)
		}
	}
	if err != nil || !info.IsLeader {
		return err
	}
	if delay := r.getReplacementDelay(vm, request, info); delay > 0 {
		r.scheduleStep(r.memberQueue, vm, delay)
		return nil
	}
	voters, shortage := r.chooseVoters(ctx, request, info)
	// A failed voter cannot be added again to a group that has already removed it. A successor has just
	// answered, even if its heartbeats are still missing.
	for _, kind := range vmGroupKinds[1:] {
		if sibling, ok := r.Groups.GetLocalInfo(vm.GetGroup(kind)); ok {
			voters = slices.DeleteFunc(slices.Clone(voters), func(host ids.HostID) bool {
				return slices.Contains(info.Voters, host) && !slices.Contains(sibling.Voters, host) && r.Liveness.GetStatus(host).Failed
			})
		}
	}
	observers := r.chooseObservers(ctx, info, voters)
	// The VM group goes last: this host reconciles the other two only while it leads that one.
	var changes sync.WaitGroup
	var errs [2]error
	for index, kind := range vmGroupKinds[1:] {
		changes.Go(func() { errs[index] = r.setVoters(ctx, vm.GetGroup(kind), voters, observers) })
	}
	// It does not wait longer than diskRepairDelay for them, though, because they may lack a quorum.
	finished := make(chan struct{})
	go func() {
		changes.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(diskRepairDelay):
	}
	err = r.setVoters(ctx, info.Group, voters, observers)
	<-finished
	return errors.Join(errs[0], errs[1], err, shortage)
}

// getReplacementDelay is positive only for a group whose one problem is a minority of voters under notice,
// and only while migrations run early in each of those notices. Every other group is repaired at once.
func (r *Reconciler) getReplacementDelay(vm ids.VMID, request placement.VoterRequest, info multiraft.GroupInfo) time.Duration {
	if len(info.Voters) != request.Count || !hasVoters(info, info.Voters) || 2*len(request.Current) <= request.Count {
		return 0
	}
	var delays []time.Duration
	for _, host := range info.Voters {
		if state := r.getHostState(host); state.IsSuspect() || state.IsUnfitVoter() {
			return 0
		}
		if !slices.Contains(request.Current, host) {
			delays = append(delays, r.Liveness.GetReplacementDelay(host, uint64(vm)))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

// buildVoterRequest returns a zero GroupInfo if there is nothing for this host to do.
func (r *Reconciler) buildVoterRequest(ctx context.Context, vm ids.VMID) (placement.VoterRequest, multiraft.GroupInfo, error) {
	record, info, _ := vmrecord.Type.GetLocal(r.Groups, vm)
	if !info.IsLeader || (record.Intent == vmrecord.IntentDeleted && !record.HasOwner()) {
		return placement.VoterRequest{}, multiraft.GroupInfo{}, nil
	}
	request := r.classifyVoters(info)
	request.Count, request.Sticky = r.getGroupSize(info), true
	// A disk group without a quorum must not keep the other two from being repaired.
	disk, _ := r.getDisk(ctx, vm)
	replicas := slices.Clone(disk.Replicas)
	slices.SortStableFunc(replicas, func(a, b diskrecord.Replica) int { return cmp.Compare(rankReplica(a), rankReplica(b)) })
	for _, replica := range replicas {
		if r.isHealthy(replica.Host) {
			request.Required = append(request.Required, replica.Host)
		} else {
			request.Excluded = append(request.Excluded, replica.Host)
		}
	}
	return request, info, ctx.Err()
}

// getGroupSize keeps the size that a group has until this host knows the cluster's setting.
func (r *Reconciler) getGroupSize(info multiraft.GroupInfo) int {
	if size, isKnown := r.Provisioner.GetGroupSize(); isKnown {
		return size
	}
	return max(placement.MinVoterCount, len(info.Voters))
}

func rankReplica(replica diskrecord.Replica) int {
	if replica.Complete {
		return 0
	}
	return 1
}

// getDisk prefers the local replica of the disk group, which is usually current and costs nothing.
func (r *Reconciler) getDisk(ctx context.Context, vm ids.VMID) (diskrecord.Record, error) {
	if disk, info, ok := diskrecord.Type.GetLocal(r.Groups, vm); ok && info.Leader != 0 {
		return disk, nil
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	return diskrecord.Type.Read(ctx, r.Groups, vm)
}

func (r *Reconciler) isHealthy(host ids.HostID) bool { return r.getHostState(host).IsStable() }

func (r *Reconciler) classifyVoters(info multiraft.GroupInfo) placement.VoterRequest {
	request := placement.VoterRequest{Key: info.Group.Key, IsShard: info.Group.Kind == ids.KindCatalog}
	for _, host := range slices.Concat(info.Voters, info.Learners) {
		if r.isHealthy(host) {
			request.Current = append(request.Current, host)
		} else {
			request.Excluded = append(request.Excluded, host)
		}
	}
	return request
}

// chooseVoters returns errShortOfVoters, together with the best choice, if an unhealthy voter
// could not be replaced.
func (r *Reconciler) chooseVoters(ctx context.Context, request placement.VoterRequest, info multiraft.GroupInfo) ([]ids.HostID, error) {
	disputed := r.listDisputedVoters(ctx, info)
	if len(disputed) == 0 {
		voters, err := r.replaceUnhealthyVoters(ctx, request, info)
		r.recordVoterChoice(info, request.Count, voters, err)
		return voters, err
	}
	// While a failure is disputed, the leader only fills vacancies and ends a zone's majority. The error makes it ask the other voters again.
	request.Current = slices.Concat(request.Current, disputed)
	request.Excluded = slices.DeleteFunc(slices.Clone(request.Excluded), func(host ids.HostID) bool { return slices.Contains(disputed, host) })
	request.Required = slices.DeleteFunc(slices.Clone(request.Current), func(host ids.HostID) bool { return !slices.Contains(info.Voters, host) })
	voters, err := r.replaceUnhealthyVoters(ctx, request, info)
	return voters, errors.Join(err, errDisputedVoter)
}

// listDisputedVoters returns the staying voters that have failed in the local view, but not in that of the other voters.
// A leader that replaced them would give its own side of a fault the majority, which then evicts healthy owners.
func (r *Reconciler) listDisputedVoters(ctx context.Context, info multiraft.GroupInfo) []ids.HostID {
	failed := slices.DeleteFunc(slices.Clone(info.Voters), func(host ids.HostID) bool {
		return !r.Liveness.GetStatus(host).Failed || hoststate.GetGossipedState(r.Placer.Members, host).IsLeaving()
	})
	return quorumcheck.ListDisputedHosts(ctx, r.Transport, r.Liveness, info.Voters, failed)
}

func (r *Reconciler) replaceUnhealthyVoters(ctx context.Context, request placement.VoterRequest, info multiraft.GroupInfo) ([]ids.HostID, error) {
	stalled := r.listStalledHosts(info)
	isStalled := func(host ids.HostID) bool { return slices.Contains(stalled, host) }
	request.Required, request.Excluded = slices.DeleteFunc(slices.Clone(request.Required), isStalled), slices.Concat(request.Excluded, stalled)
	voters := r.Placer.ChooseVoters(ctx, request)
	// Without a majority, a change could commit only because Raft has reconnected before the heartbeats.
	running := slices.DeleteFunc(slices.Clone(info.Voters), func(host ids.HostID) bool { return r.Liveness.GetStatus(host).Failed })
	if ctx.Err() != nil || 2*len(running) <= len(info.Voters) {
		return info.Voters, errShortOfVoters
	}
	leaving := r.chooseLeavingVoters(ctx, info, voters, stalled)
	if len(voters) >= min(len(info.Voters), request.Count) && len(leaving) == 0 {
		if len(voters) < request.Count && len(stalled) > 0 {
			return voters, errShortOfVoters
		}
		return voters, nil
	}
	if voters = append(voters, leaving...); len(voters) == 0 {
		return info.Voters, errShortOfVoters
	}
	// A voter that has just crashed still counts as healthy, so it could cost the group a leaving one that works.
	hasTime := !slices.ContainsFunc(running, func(host ids.HostID) bool {
		deadline := r.getHostState(host).Deadline
		return !slices.Contains(voters, host) && !deadline.IsZero() && time.Until(deadline) <= voteReleaseMargin
	})
	if hasTime && len(voters) < len(running) && !r.confirmContact(ctx, slices.DeleteFunc(running, func(host ids.HostID) bool { return !slices.Contains(voters, host) })) {
		return info.Voters, errShortOfVoters
	}
	// A failed voter may return, so it stays if that does not raise the quorum, which is the case
	// for one of them beside an even number of running voters. A leaving one returns only during its notice.
	runningCount := len(voters)
	for _, host := range info.Voters {
		state := hoststate.FromHeartbeats(r.Liveness.GetStatus(host))
		mayReturn := (!state.IsLeaving() || time.Until(state.Deadline) > voteReleaseMargin) && !r.Transport.GetAuthority().IsHostRemoved(host)
		if !slices.Contains(voters, host) && mayReturn && len(voters) < min(request.Count, runningCount|1) {
			voters = append(voters, host)
		}
	}
	return voters, errShortOfVoters
}

// listStalledHosts returns the hosts that have failed to catch up, except those that vote already in the group
// and in its siblings.
func (r *Reconciler) listStalledHosts(info multiraft.GroupInfo) []ids.HostID {
	return slices.DeleteFunc(r.Groups.ListStalledHosts(), func(host ids.HostID) bool {
		return slices.Contains(info.Voters, host) && (info.Group.Kind == ids.KindCatalog || !slices.ContainsFunc(vmGroupKinds, func(kind ids.GroupKind) bool {
			sibling, exists := r.Groups.GetLocalInfo(ids.VMID(info.Group.Key).GetGroup(kind))
			return exists && !slices.Contains(sibling.Voters, host)
		}))
	})
}

// confirmContact reports whether each of hosts, which are watched, answers a heartbeat within contactTimeout.
func (r *Reconciler) confirmContact(ctx context.Context, hosts []ids.HostID) bool {
	startTime := time.Now()
	for _, host := range hosts {
		r.Liveness.ProbeHost(host)
	}
	for delay := time.Millisecond; workqueue.Sleep(ctx, delay) == nil && time.Since(startTime) < contactTimeout; delay *= 2 {
		if !slices.ContainsFunc(hosts, func(host ids.HostID) bool { return r.Liveness.GetStatus(host).Silence > time.Since(startTime) }) {
			return true
		}
	}
	return false
}

func hasVoters(info multiraft.GroupInfo, voters []ids.HostID) bool {
	return len(info.Learners)+len(info.OutgoingVoters)+len(info.Unverified) == 0 && len(info.Voters) == len(voters) &&
		!slices.ContainsFunc(voters, func(host ids.HostID) bool { return !slices.Contains(info.Voters, host) })
}

func (r *Reconciler) setVoters(ctx context.Context, group ids.GroupID, voters, observers []ids.HostID) error {
	// A replica that is neither settled nor led may be unverified, which only its leader reports.
	if info, ok := r.Groups.GetLocalInfo(group); ok && len(observers) == 0 && hasVoters(info, voters) && (info.Settled || info.Leader != 0) {
		return nil
	}
	return r.Groups.SetMembers(ctx, group, voters, observers...)
}
