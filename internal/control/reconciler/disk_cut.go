package reconciler

import (
	"context"
	"errors"
	"maps"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// partitionRepairTimeout is how long an eviction waits for votes and replicas to move within the reach of a running
// owner. It covers an election, a leader transfer and the replacement of a new member that stalls.
const partitionRepairTimeout = 15 * time.Second

var errLostOwner = errors.New("this voter has no contact with the owner")

type lostOwnerRequest struct {
	VM      ids.VMID      `cbor:"1,keyasint"`
	Silence time.Duration `cbor:"2,keyasint"`
}

// lostOwnerMethod tells the leader of a VM group that the calling voter has lost the owner.
var lostOwnerMethod = transport.Method[lostOwnerRequest, struct{}]{Name: "reconciler.lost-owner", Class: linksched.ClassControl}

// diskCut is a period in which every check found the owner at epoch unable to write.
type diskCut struct {
	epoch                ids.Epoch
	startTime, checkTime time.Time
}

func (r *Reconciler) handleLostOwner(_ context.Context, _ ids.HostID, request lostOwnerRequest) (struct{}, error) {
	r.limitDiskCut(request)
	r.diskCutQueue.Add(request.VM)
	return struct{}{}, nil
}

// limitDiskCut lets the cut begin no earlier than the voter's last contact, which may have fallen between two checks.
func (r *Reconciler) limitDiskCut(request lostOwnerRequest) {
	r.withState(request.VM, func(state *vmState) {
		if contactTime := time.Now().Add(-request.Silence); contactTime.After(state.diskCut.startTime) {
			state.diskCut.startTime = contactTime
		}
	})
}

// reconcileDiskCut returns an error while this voter has lost the owner, so that the leader repeats its check.
func (r *Reconciler) reconcileDiskCut(ctx context.Context, vm ids.VMID) (err error) {
	record, info, _ := vmrecord.Type.GetLocal(r.Groups, vm)
	if !record.HasOwner() {
		return nil
	}
	status := r.Liveness.GetStatus(record.Owner.Host)
	hasLostOwner, request := status.Failed, lostOwnerRequest{VM: vm, Silence: status.Silence}
	if info.IsLeader {
		if hasLostOwner {
			r.limitDiskCut(request)
		}
		err = r.evictOwnerWithoutDisk(ctx, record, info)
	} else if hasLostOwner && info.Leader != 0 {
		_, err = lostOwnerMethod.Call(ctx, r.Transport, info.Leader, request)
	}
	if hasLostOwner {
		return errors.Join(errLostOwner, err)
	}
	return err
}

// evictOwnerWithoutDisk handles an owner that a voter hears, whichever that is. superviseFailedOwner handles a silent one.
func (r *Reconciler) evictOwnerWithoutDisk(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo) error {
	canRead, canWrite := true, true
	if r.isHeardByVoter(ctx, info, record.Owner.Host) {
		_, canRead, canWrite = r.fetchDiskAccess(ctx, record, true)
		if r.isCutFromClients(ctx, record, info) {
			// A wait reason shows that the owner has searched for a target in vain.
			canRead, canWrite = canRead && record.WaitReason == "", false
		}
	}
	var duration time.Duration
	r.withState(record.ID, func(state *vmState) {
		if canWrite {
			state.diskCut = diskCut{}
			return
		}
		if state.diskCut.epoch != record.Epoch || time.Since(state.diskCut.checkTime) > stepTimeout {
			state.diskCut = diskCut{epoch: record.Epoch, startTime: time.Now()}
		}
		state.diskCut.checkTime, duration = time.Now(), time.Since(state.diskCut.startTime)
	})
	if duration < record.Spec.GetFailoverTimeout() || canRead && duration < partitionRepairTimeout {
		return nil
	}
	r.Logger.Warn("evicting VM whose host is cut from its disk or its clients", "vm", record.Spec.Name, "owner", record.Owner.Name, "epoch", record.Epoch)
	return r.proposeCommand(ctx, record.ID, vmrecord.Evict(record.Epoch, vmrecord.CauseHostFailure))
}

// isCutFromClients reports whether the owner lacks a gateway, has lost most voters, and is not moving the VM, while another host is healthy.
func (r *Reconciler) isCutFromClients(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo) bool {
	owner, _ := r.Placer.Members.GetMember(record.Owner.Host)
	isHealthy := func(state hoststate.State) bool { return state.CanHostVM() && !state.IsDegraded() }
	if record.Migration != nil || !hoststate.IsAnyGossiped(r.Placer.Members, isHealthy) || !r.IsCutFromGateways(ctx, owner) {
		return false
	}
	return 2*len(r.listWitnessVoters(ctx, info, owner.ID)) < len(info.Voters)
}

func (r *Reconciler) listWitnessVoters(ctx context.Context, info multiraft.GroupInfo, host ids.HostID) []ids.HostID {
	return quorumcheck.FetchContacts(ctx, r.Transport, r.Liveness, info.Voters, []ids.HostID{host}).ListWitnesses(host)
}

func (r *Reconciler) isHeardByVoter(ctx context.Context, info multiraft.GroupInfo, host ids.HostID) bool {
	return len(r.listWitnessVoters(ctx, info, host)) > 0
}

// canOwnerServe reports whether an owner that the leader has lost reaches its disk, and a voter that relays its requests
// and resumes its address. With awaitsRepair it suffices that moves of a vote and of a replica could achieve that.
func (r *Reconciler) canOwnerServe(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo, awaitsRepair bool) bool {
	if !r.isHeardByVoter(ctx, info, record.Owner.Host) && (!awaitsRepair || !r.isCutFromMajorityZone(ctx, info, record.Owner.Host)) {
		return false
	}
	// evictOwnerWithoutDisk limits the wait for an incomplete replica.
	reachesReplica, _, canWrite := r.fetchDiskAccess(ctx, record, awaitsRepair)
	return canWrite || reachesReplica && awaitsRepair
}

// fetchDiskAccess asks the hosts of the replicas whether they have contact with the owner. assumesContact is the
// answer of those that give none, and the result for a disk without a known complete replica.
func (r *Reconciler) fetchDiskAccess(ctx context.Context, record vmrecord.Record, assumesContact bool) (reachesReplica, canRead, canWrite bool) {
	disk, _ := r.getDisk(ctx, record.ID)
	if len(disk.ListCompleteHosts()) == 0 {
		return assumesContact, assumesContact, assumesContact
	}
	answers := maps.Collect(quorumcheck.PollWitnesses(ctx, r.Transport, disk.ListHosts(), record.Owner.Host))
	reachedCount := 0
	for _, replica := range disk.Replicas {
		if hasContact, isAnswered := answers[replica.Host]; hasContact || !isAnswered && assumesContact || replica.Host == record.Owner.Host {
			canRead = canRead || replica.Complete
			reachedCount++
		}
	}
	return reachedCount > 0, canRead, canRead && reachedCount >= min(writeCopyCount, len(disk.Replicas))
}
