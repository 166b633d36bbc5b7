package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/control/recovery"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/operator/apiserver"
)

// planRecovery crashes half, most or all of the hosts, which is beyond the fault budget. An operator recovers
// the cluster and creates VMs, and then the hosts return with their data.
func (e *episode) planRecovery() {
	hosts := e.drawHostOrder()
	lost := hosts[e.random.IntN(len(hosts)/2+1):]
	// Hosts that fail one by one may leave a stale survivor.
	batchSize := drawElement(e, []int{1, len(lost)})
	for index := 0; index < len(lost); index += batchSize {
		e.addAction(func() {
			for _, host := range lost[index:][:batchSize] {
				host.Crash()
			}
		})
	}
	e.finish = func() {
		var added []*Host
		for len(hosts)-len(lost)+len(added) < drawElement(e, []int{1, 3}) {
			added = append(added, e.AddHost())
		}
		time.Sleep(drawElement(e, []time.Duration{gossipTimeout, e.drawDuration(gossipTimeout)}))
		e.recoverCluster()
		e.planCreatesAfterRecovery()
		e.runActions(time.Second)
		for _, host := range lost {
			e.addAction(host.Start)
		}
		e.runActions(e.drawOutage())
		e.repeatLostDeletions()
		e.restoreHosts()
		e.deleteConflictedVMs()
		for _, host := range added {
			e.addAction(func() { e.revokeAndTerminate(host, waveNotice) })
		}
		e.runActions(time.Second)
	}
}

func (c *Cluster) setExpectation(name string, allowed expectation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expectations[name] = allowed
}

func (e *episode) recoverCluster(ignored ...string) {
	e.AllowWritesLostWithStoppedHosts()
	e.allowRecoveryOfVMs(e.takeSnapshot().lacksMajority)
	e.allowLossOfDisksWithoutHolder()
	// The survivors may lack the changes of intent of this episode.
	for name := range e.busyNames {
		e.setExpectation(name, expectAbsent|expectRunning|expectStopped)
	}
	caller := drawElement(e, e.ListRunningHosts())
	e.Logf("recover the cluster through %s", caller.Name)
	response, err := e.sendCheckedRecovery(caller, &evacv1.RecoverGroupsRequest{All: true, Ignored: ignored})
	e.Logf("the recovery returned %v and error %v", response, err)
	e.RequireNoError(err)
	// A lost manifest never returns, so the operator gives it up as the failure advises.
	if !slices.Contains(ignored, recovery.ObjectStoreName) && slices.ContainsFunc(response.Failures, e.isBlockedByLostManifest) {
		e.recoverCluster(append(ignored, recovery.ObjectStoreName)...)
	}
}

var lostObjectPattern = regexp.MustCompile(`the object store did not return (?:the latest checkpoint ([^,]+),)?`)

// isBlockedByLostManifest fails the test if failure reports the loss of an object that the bucket has, or that no fault removes.
func (e *episode) isBlockedByLostManifest(failure string) bool {
	match := lostObjectPattern.FindStringSubmatch(failure)
	if match == nil {
		return false
	}
	ctx, store := objectstore.WithoutRetries(e.t.Context()), e.bucket.CloneObjects().OpenStore(nil)
	if _, err := checkpoint.LoadManifest(ctx, store, match[1], oraclePriority); match[1] == "" || !objectstore.IsObjectLost(err) {
		e.RequireNoError(fmt.Errorf("the recovery is blocked by an object that is not lost: %s", failure))
	}
	return true
}

// allowLossOfDisksWithoutHolder covers each VM whose complete replicas are all on stopped hosts, even if its groups have
// their majorities. It may restart if its guest ends while the disk is reported lost.
func (c *Cluster) allowLossOfDisksWithoutHolder() {
	for id := range c.oracle.copyDisks(func(ids.VMID) bool { return true }) {
		if !slices.ContainsFunc(c.getLatestDiskRecord(id).ListCompleteHosts(), func(host ids.HostID) bool { return c.findProcess(host) != nil }) {
			c.oracle.mu.Lock()
			c.oracle.vms[id].mayLoseDisk = true
			c.oracle.mu.Unlock()
		}
	}
}

// lacksMajority reports whether a group of vm has no running replica, or one that has no running majority of voters.
func (s *clusterSnapshot) lacksMajority(vm ids.VMID) bool {
	for _, kind := range vmGroupKinds {
		replicas := s.replicas[vm.GetGroup(kind)]
		if len(replicas) == 0 {
			return true
		}
		for _, info := range replicas {
			for _, voters := range [][]ids.HostID{info.Voters, info.OutgoingVoters} {
				running := slices.DeleteFunc(slices.Clone(voters), func(voter ids.HostID) bool { _, hasReplica := replicas[voter]; return !hasReplica })
				if len(voters) > 0 && 2*len(running) <= len(voters) {
					return true
				}
			}
		}
	}
	return false
}

// planCreatesAfterRecovery may take the names and addresses of VMs that only the lost hosts know.
func (e *episode) planCreatesAfterRecovery() {
	for range e.random.IntN(4) {
		if caller, name := drawElement(e, e.ListRunningHosts()), e.drawName(); e.claimName(name) {
			e.addAction(func() { _ = caller.CreateVM(&evacv1.VMSpec{Name: name}) })
		}
	}
}

// repeatLostDeletions deletes each VM that a stale survivor has revived after the deletion of its disk in this episode, if
// the VM then reports that disk as lost. An unfinished deletion must complete without this, and an earlier one has reached every host.
func (e *episode) repeatLostDeletions() {
	listRevivedVMs := func() []*evacv1.VM {
		listing, _ := CallAPI(getAPIHost(e.Cluster), (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{}) // Convergence checks the catalog.
		e.oracle.mu.Lock()
		defer e.oracle.mu.Unlock()
		return slices.DeleteFunc(listing.GetVms(), func(vm *evacv1.VM) bool {
			model := e.oracle.vms[parseVMID(vm)]
			return model == nil || !model.isDiskDeleted || !e.busyNames[model.name] || vm.State == evacv1.VMState_VM_STATE_DELETING
		})
	}
	if len(listRevivedVMs()) == 0 {
		return
	}
	time.Sleep(time.Minute)
	for _, vm := range listRevivedVMs() {
		if vm.State == evacv1.VMState_VM_STATE_DISK_LOST {
			e.RequireNoError(getAPIHost(e.Cluster).DeleteVM(vm.Spec.Name))
		}
	}
}

// deleteConflictedVMs restores the limit of nameCount disks.
func (e *episode) deleteConflictedVMs() {
	listing, err := CallAPI(getAPIHost(e.Cluster), (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
	e.RequireNoError(err)
	for _, vm := range listing.Vms {
		if strings.Contains(vm.Spec.Name, "-conflict-") {
			e.RequireNoError(getAPIHost(e.Cluster).DeleteVM(vm.Spec.Name))
			e.setExpectation(vm.Spec.Name, expectAbsent|expectStopped) // A later conflict may choose the same name.
		}
	}
}
