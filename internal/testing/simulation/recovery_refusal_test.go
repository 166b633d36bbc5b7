package simulation

import (
	"fmt"
	"slices"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/control/recovery"
	"evac/internal/operator/apiserver"
)

// sendCheckedRecovery sends request to caller, and fails the test if it reports a disk as lost that the running hosts have.
func (c *Cluster) sendCheckedRecovery(caller *Host, request *evacv1.RecoverGroupsRequest) (*evacv1.RecoverGroupsResponse, error) {
	before := c.takeSnapshot()
	response, err := CallAPI(caller, (*apiserver.Server).RecoverGroups, request)
	for _, plan := range response.GetPlans() {
		if plan.Action == string(recovery.ActionAwaitDisk) || hasFailure(response, "VM "+plan.Vm+": "+recovery.ErrNoSource.Error()) {
			c.RequireNoError(c.validateReportedLoss(before, plan))
		}
	}
	return response, err
}

// validateReportedLoss compares plan with the files of the running hosts. One copy with every acknowledged write must be offered,
// and two that the disk's working group lists as complete need no consent. before precedes the recovery.
func (c *Cluster) validateReportedLoss(before *clusterSnapshot, plan *evacv1.RecoveryPlan) error {
	vm := parseVMID(&evacv1.VM{Id: plan.VmId})
	disks := c.oracle.copyDisks(func(id ids.VMID) bool { return id == vm })
	if !slices.ContainsFunc(disks[vm].blocks, func(block blockModel) bool { return block.current.sequence != 0 }) {
		return nil // An empty copy has every value too.
	}
	record := c.getLatestDiskRecord(vm)
	var holders, listedHolders []string
	for _, stored := range listStoredCopies(c.ListRunningHosts(), disks)[vm] {
		if host := stored.host; !stored.isRebuilding && !stored.isBacked && !slices.Contains(stored.hasValue, false) && before.processes[host.GetID()] != nil {
			if holders = append(holders, host.Name); slices.Contains(record.ListCompleteHosts(), host.GetID()) {
				listedHolders = append(listedHolders, host.Name)
			}
		}
	}
	leader, _ := before.getLeader(vm.GetGroup(ids.KindDisk))
	switch {
	case len(holders) > 0 && len(plan.Copies) == 0:
		return fmt.Errorf("the recovery offers no copy of VM %s, although %v have every acknowledged write: %v", plan.Vm, holders, plan)
	case len(listedHolders) > 1 && leader != nil && !before.lacksMajority(vm) && !record.Lost:
		return fmt.Errorf("the recovery requires a source for VM %s, although its working group lists the current replicas %v: %v", plan.Vm, listedHolders, plan)
	}
	return nil
}
