package problems

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/operator/clusterstate"
)

// checkCatalog finds the problems of the catalog shards and of the VMs that they list.
func (f *finder) checkCatalog() {
	zones := map[string]bool{}
	for _, host := range f.Hosts {
		if host.IsStaying() {
			zones[host.Member.Zone] = true
		}
	}
	for index, shard := range f.Shards {
		f.checkShard(strconv.Itoa(index), shard)
	}
	for vm := range f.ListVMs() {
		f.checkVM(vm, f.Outages[vm.Record.ID], len(zones))
	}
	f.checkMissingVMs()
}

func (f *finder) checkShard(name string, shard clusterstate.Shard) {
	switch {
	case f.IsShardDegraded(shard):
		f.addProblem(KindGroupShortOfVoters, SubjectCatalogShard, name, "%d of %d voters answer and are not leaving", f.CountStaying(shard.Voters), catalog.VoterCount)
	case errors.Is(shard.Err, clusterstate.ErrNoLeader):
		f.addRecoverableProblem(KindCatalogUnavailable, SubjectCatalogShard, name,
			"it has no leader, so the VM figures are incomplete: "+clusterstate.DescribeMissingLeader(f.Members, shard.Voters, f.SelectSilent(shard.Voters)))
	case errors.Is(shard.Err, catalog.ErrRebuilding):
		f.addProblem(KindCatalogRebuilding, SubjectCatalogShard, name, "%v", catalog.ErrRebuilding)
	case shard.Err != nil:
		consequence := "are incomplete"
		if errors.Is(shard.Err, clusterstate.ErrLateLeader) {
			consequence = "may be outdated"
		}
		f.addProblem(KindCatalogUnreachable, SubjectCatalogShard, name, "its leader (%s) did not answer %s in time, so the VM figures %s",
			cmp.Or(membership.GetName(f.Members, shard.Leader), "being elected"), f.Observer, consequence)
	}
}

// checkVM takes the number of zones that have a staying host.
func (f *finder) checkVM(vm *catalog.Summary, outage clusterstate.Outage, zoneCount int) {
	record, name := &vm.Record, vm.Record.Spec.Name
	f.checkForks(vm)
	switch state := clusterstate.GetVMState(vm, outage); {
	case state == evacv1.VMState_VM_STATE_DELETING:
		return
	case record.RecoveryBlock != nil:
		f.addProblem(KindRecoveryBlocked, SubjectVM, name, "%s", record.RecoveryBlock.Reason)
		return
	case state == evacv1.VMState_VM_STATE_DISK_LOST:
		f.addRecoverableProblem(KindDiskLost, SubjectVM, name, cmp.Or(outage.Reason, "it has no current disk copy"))
		return
	case outage.IsDiskUnreachable:
		f.addProblem(KindDiskUnreachable, SubjectVM, name, "%s", outage.Reason)
		return
	case len(outage.LeaderlessGroups) > 0:
		f.addRecoverableProblem(KindVMUnavailable, SubjectVM, name, outage.Reason)
	case outage.Reason != "" && len(f.SelectSilent(vm.ListCompleteHosts())) > 0:
		f.addRecoverableProblem(KindStartBlocked, SubjectVM, name, outage.Reason)
	case outage.Reason != "":
		f.addProblem(KindStartBlocked, SubjectVM, name, "%s", outage.Reason)
	case record.IsKeptDownByRollout(f.Time):
		f.addProblem(KindRolloutStuck, SubjectVM, name, "%s", record.Rollout.Describe())
	case record.IsCrashLooping(f.Time):
		f.addProblem(KindVMFailing, SubjectVM, name, "its guest has failed %d times in a row", record.FailureCount)
	case state == evacv1.VMState_VM_STATE_PENDING:
		f.addProblem(KindVMPending, SubjectVM, name, "%s", clusterstate.GetStateReason(vm, outage))
	case state == evacv1.VMState_VM_STATE_SUSPENDED:
		f.addProblem(KindVMPending, SubjectVM, name, "it is suspended: %s", clusterstate.GetStateReason(vm, outage))
	case record.Conflict != "":
		f.addProblem(KindVMConflict, SubjectVM, name, "it was stopped: %s", record.Conflict)
	}
	if catalog.LacksPublicAddress(f.AddressPools, record) {
		f.addProblem(KindVMWithoutEndpoint, SubjectVM, name, "it publishes ports or uses outbound NAT, but its address %s is in no pool with a public address", record.Address)
	}
	f.checkCopies(vm, zoneCount)
	if !f.AreGroupsDegraded(vm) || outage.Reason != "" {
		return
	}
	if stayingCount := f.CountStaying(vm.Voters); stayingCount < f.GroupSize {
		f.addProblem(KindGroupShortOfVoters, SubjectVM, name, "%d of %d voters answer and are not leaving", stayingCount, f.GroupSize)
	} else {
		f.addProblem(KindGroupShortOfVoters, SubjectVM, name, "its voters are being changed")
	}
}

func (f *finder) checkCopies(vm *catalog.Summary, zoneCount int) {
	const shortage = "%d of %d disk copies are complete and on hosts that answer and are not leaving"
	name, holders := vm.Record.Spec.Name, f.SelectStaying(vm.ListCompleteHosts())
	switch {
	case len(vm.DiskReplicas) == 0:
		f.addProblem(KindDiskShortOfCopies, SubjectVM, name, "its disk copies are not known")
	case len(holders) <= 1:
		f.addProblem(KindDiskAtLastCopy, SubjectVM, name, shortage, len(holders), placement.DiskReplicaCount)
	case f.IsDiskDegraded(vm) && f.CountStaying(vm.LaggingHosts) > 0:
		f.addProblem(KindDiskShortOfCopies, SubjectVM, name, shortage+"; the copy on %s cannot keep up with the writes, and is replaced if a host has room",
			len(holders), placement.DiskReplicaCount, clusterstate.FormatHostNames(f.Members, vm.LaggingHosts))
	case f.IsDiskDegraded(vm) && len(vm.BackedHosts) > 0:
		f.addProblem(KindDiskShortOfCopies, SubjectVM, name, shortage+"; %d are still fetching from the object store", len(holders), placement.DiskReplicaCount, len(vm.BackedHosts))
	case f.IsDiskDegraded(vm):
		f.addProblem(KindDiskShortOfCopies, SubjectVM, name, shortage, len(holders), placement.DiskReplicaCount)
	case zoneCount > 1 && !slices.ContainsFunc(holders, func(holder *membership.Member) bool { return holder.Zone != holders[0].Zone }):
		f.addProblem(KindDiskInOneZone, SubjectVM, name, "all copies of its disk are in zone %s", holders[0].Zone)
	}
}
