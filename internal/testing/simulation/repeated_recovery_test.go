package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/problems"
)

func recoverAll(c *Cluster) *evacv1.RecoverGroupsResponse {
	c.t.Helper()
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{All: true})
	c.RequireNoError(err)
	return response
}

func hasFailure(response *evacv1.RecoverGroupsResponse, text string) bool {
	return slices.ContainsFunc(response.Failures, func(failure string) bool { return strings.Contains(failure, text) })
}

// Each host is recovered while the other is off, so only the gateways know of both recoveries.
func TestLaterOfTwoRecoveriesWithoutCommonAgentPrevails(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 2, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 3), c.ListHosts()
		for _, survivor := range hosts {
			for _, name := range names {
				c.AllowRestart(name)
			}
			for _, host := range listOtherHosts(c, survivor) {
				host.Crash()
			}
			isRestarted := !survivor.IsRunning()
			if isRestarted {
				for _, name := range names {
					c.AllowLostWrites(name)
				}
				c.AllowLostChanges()
				survivor.Start()
			}
			time.Sleep(gossipTimeout)
			response := recoverAll(c)
			if isRestarted && len(followSourceAdvice(c, response)) != len(names) || !isRestarted && (len(response.RecoveredVms) != len(names) || len(response.Failures) > 0) {
				t.Fatalf("the recovery on %s returned %v, expected %d VMs", survivor.Name, response, len(names))
			}
			time.Sleep(restartLimit)
			requireUniqueRoutes(c)
			waitUntilServed(c, names, time.Now().Add(restartLimit), survivor)
		}
		groups := hosts[1].GetNode().Groups.ListLocalGroups()
		restoreCluster(c)
		for _, info := range groups {
			if generation := hosts[0].GetNode().Groups.GetNewestGeneration(info.Group); generation != info.Generation {
				t.Errorf("group %s has generation %d, expected %d of the later recovery", info.Group, generation, info.Generation)
			}
		}
	})
}

func TestRecoveryFailsIfCatalogHasNoSurvivor(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		for _, host := range c.ListHosts() {
			host.Crash()
		}
		c.AddHost()
		time.Sleep(gossipTimeout)
		c.AllowLostChanges()
		if response := recoverAll(c); !hasFailure(response, "had no replica left") {
			t.Errorf("the recovery returned %v, expected a failure for the VMs that it cannot know", response)
		}
		restoreCluster(c)
	})
}

func TestRecoveryNamesAVMThatOnlyTheObjectStoreHas(t *testing.T) {
	for name, endProblem := range map[string]func(*Cluster, ids.VMID){
		"dismissed": func(c *Cluster, _ ids.VMID) {
			c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).DismissMissingVM, &evacv1.DismissMissingVMRequest{Name: subjectVM})))
		},
		"restored": func(c *Cluster, vm ids.VMID) {
			c.AddHost()
			c.AddHost()
			request := &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: vm.String(), Stopped: true}
			c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).RestoreBackup, request)))
		},
		"returned and deleted": func(c *Cluster, _ ids.VMID) {
			restoreCluster(c)
			time.Sleep(2 * time.Minute)
			c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		},
	} {
		t.Run(name, func(t *testing.T) { checkVMThatOnlyTheObjectStoreHas(t, endProblem) })
	}
}

func checkVMThatOnlyTheObjectStoreHas(t *testing.T, endProblem func(*Cluster, ids.VMID)) {
	runParallelCluster(t, Options{HostCount: 4, GroupSize: 5, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
		outdated := c.ListHosts()[3]
		time.Sleep(gossipTimeout)
		outdated.Crash()
		time.Sleep(gossipTimeout)
		createVMs(c, 1)
		vm := getSubjectID(c)
		time.Sleep(gossipTimeout)
		for _, host := range c.ListRunningHosts() {
			host.Crash()
		}
		outdated.Start()
		time.Sleep(gossipTimeout)
		c.AllowLostChanges()
		for range 2 {
			if response := recoverAll(c); !hasFailure(response, vm.String()) {
				t.Errorf("the recovery returned %v, expected a failure for VM %s", response, vm)
			}
		}
		waitUntilProblem(c, problems.KindVMMissing, true)
		endProblem(c, vm)
		waitUntilProblem(c, problems.KindVMMissing, false)
		if response := recoverAll(c); len(response.Failures) > 0 {
			t.Errorf("the recovery has the failures %v, expected none", response.Failures)
		}
	})
}

// deleteVMWithoutVoter deletes the VM while one of its voters is down, and erases the other voters with their tombstones.
func deleteVMWithoutVoter(c *Cluster) (voter *Host, vm ids.VMID) {
	createVMs(c, 1)
	voter, vm = getVMHosts(c, subjectVM).voters[0], getSubjectID(c)
	voter.Crash()
	time.Sleep(restartLimit)
	voters := getVMHosts(c, subjectVM).voters
	c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
	time.Sleep(restartLimit)
	for _, host := range voters {
		host.EraseData()
	}
	return voter, vm
}

// eraseRunningHosts starts each running host again without its data.
func eraseRunningHosts(c *Cluster) {
	for _, host := range c.ListRunningHosts() {
		host.EraseData()
		host.Start()
	}
}

func requireNoGeneration(t *testing.T, host *Host, vm ids.VMID) {
	t.Helper()
	if generation := host.GetNode().Groups.GetNewestGeneration(vm.GetGroup(ids.KindVM)); generation != 0 {
		t.Errorf("the group of the deleted VM was recovered to generation %d", generation)
	}
}

func TestRecoveryDoesNotReviveVMThatCatalogHasRemoved(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		voter, vm := deleteVMWithoutVoter(c)
		voter.Start()
		if response := recoverAll(c); len(response.RecoveredVms)+len(response.Failures) > 0 {
			t.Errorf("the recovery returned %v, expected no VM and no failure", response)
		}
		requireNoGeneration(t, voter, vm)
	})
}

func TestRecoveryReportsVMThatCatalogDoesNotList(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		voter, vm := deleteVMWithoutVoter(c)
		eraseRunningHosts(c)
		time.Sleep(gossipTimeout)
		requireRecovery(c, "")
		voter.Start()
		time.Sleep(time.Minute)
		if response := recoverAll(c); len(response.RecoveredVms) > 0 || !hasFailure(response, "evac vm recover "+vm.String()) {
			t.Errorf("the recovery returned %v, expected no VM and a failure with the ID %s", response, vm)
		}
		requireNoGeneration(t, voter, vm)
	})
}

// The VM loses its majority, and its survivor is down while the catalog is rebuilt.
func TestVMThatCatalogDoesNotListIsRecoveredByID(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		survivor, vm := getVMHosts(c, subjectVM).replicas[0], getSubjectID(c)
		c.AllowRestart(subjectVM)
		survivor.Crash()
		eraseRunningHosts(c)
		time.Sleep(gossipTimeout)
		requireRecovery(c, "")
		survivor.Start()
		time.Sleep(gossipTimeout)
		recoverFromNamedSource(c, vm.String(), survivor.Name)
		c.WaitUntilConverged()
		if id := getSubjectID(c); id != vm {
			t.Errorf("the name leads to VM %s, expected %s", id, vm)
		}
	})
}

// The voter returns before the catalog is rebuilt, and no other host is left that knew of the deletion.
func TestRebuiltCatalogDoesNotListDeletedVM(t *testing.T) {
	for _, request := range []*evacv1.RecoverGroupsRequest{{}, {All: true}} {
		t.Run(fmt.Sprint("all=", request.All), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 4, GroupSize: 5, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
				voter, vm := deleteVMWithoutVoter(c)
				eraseRunningHosts(c)
				voter.Start()
				time.Sleep(gossipTimeout)
				response, err := CallAPI(voter, (*apiserver.Server).RecoverGroups, request)
				c.RequireNoError(err)
				listing, err := CallAPI(voter, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
				if c.RequireNoError(err); len(listing.Vms)+len(response.Failures)+len(response.RecoveredVms) > 0 {
					t.Errorf("the VMs are %v after the recovery %v, expected none", listing.Vms, response)
				}
				requireNoGeneration(t, voter, vm)
				restoreCluster(c)
			})
		})
	}
}

// The first recovery cannot read the deletion, and rebuilds the VM's group to store the block.
func TestRepeatedRecoveryDoesNotReviveBlockedVMThatWasDeleted(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4, GroupSize: 5, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
		voter, vm := deleteVMWithoutVoter(c)
		eraseRunningHosts(c)
		c.AllowLostChanges()
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		voter.Start()
		time.Sleep(gossipTimeout)
		if response := recoverAll(c); !hasFailure(response, "the object store did not answer") {
			t.Fatalf("the recovery returned %v, expected a block", response)
		}
		c.bucket.SetFaults(objectstoretest.Faults{})
		time.Sleep(5 * time.Minute)
		if response := recoverAll(c); len(response.RecoveredVms) > 0 || !hasFailure(response, "the object store has its deletion") {
			t.Fatalf("the recovery returned %v, expected a failure for the deletion", response)
		}
		c.RequireNoError(getError(CallAPI(voter, (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: subjectVM, AcceptDataLoss: true})))
		if response := recoverAll(c); len(response.RecoveredVms)+len(response.Failures) > 0 {
			t.Errorf("the recovery after the deletion of VM %s returned %v, expected no VM and no failure", vm, response)
		}
	})
}

// Without an object store, the remaining files equal those of a cluster that never deleted the VM.
func TestRecoveryWithoutAStoreWarnsOfForgottenDeletions(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		voter, _ := deleteVMWithoutVoter(c)
		eraseRunningHosts(c)
		voter.Start()
		time.Sleep(gossipTimeout)
		response, err := CallAPI(voter, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{})
		if c.RequireNoError(err); !hasWarning(response, "a VM that was created while the surviving hosts were down is not noticed", "deleted in that time may be listed again") {
			t.Errorf("the warnings are %q, expected one of forgotten creations and deletions", response.Warnings)
		}
	})
}

// The lost hosts return with their majority while every agent that knows of the recovery is off.
func TestSupersededGenerationGetsNoRouteUntilItIsRecovered(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		names := createVMs(c, 1)
		survivor := getVMHosts(c, subjectVM).replicas[0]
		lost := listOtherHosts(c, survivor)
		requireRecoveredVM := func() {
			t.Helper()
			for _, request := range []*evacv1.RecoverGroupsRequest{{}, {Vm: subjectVM}} {
				if response, err := CallAPI(getAPIHost(c), (*apiserver.Server).RecoverGroups, request); err != nil || len(response.RecoveredGroups) == 0 {
					t.Fatalf("the recovery {%v} returned %v and error %v, expected rebuilt groups", request, response, err)
				}
			}
			time.Sleep(restartLimit)
			waitUntilServed(c, names, time.Now().Add(restartLimit), c.ListRunningHosts()...)
		}
		c.AllowRestart(subjectVM)
		for _, host := range lost {
			host.Crash()
		}
		time.Sleep(gossipTimeout)
		requireRecoveredVM()

		survivor.Crash()
		time.Sleep(3 * time.Minute) // The gateways forget the route, as at a restart.
		// Nothing fences the lost hosts' own copies of the disk. Their packets are still checked.
		c.oracle.forEachVM(subjectVM, func(vm *vmModel) { vm.disk.epoch = 0 })
		c.AllowLostWrites(subjectVM)
		c.AllowLostChanges()
		for _, host := range lost {
			host.Start()
		}
		time.Sleep(gossipTimeout)
		for _, stats := range c.ListGatewayStats() {
			if stats.RouteCount != 0 {
				t.Fatalf("a gateway has %d routes of the superseded generation", stats.RouteCount)
			}
		}
		status, err := CallAPI(lost[0], (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
		c.RequireNoError(err)
		if !slices.ContainsFunc(status.Problems, func(problem *evacv1.Problem) bool { return problem.Kind == "vm_unavailable" }) {
			t.Errorf("the problems are %v, expected vm_unavailable", status.Problems)
		}
		if response := recoverAll(c); len(response.RecoveredGroups) > 0 || !hasFailure(response, subjectVM+": its running hosts have missed") {
			t.Fatalf("the recovery of all groups returned %v, expected only failures", response)
		}
		c.AllowRestart(subjectVM)
		requireRecoveredVM()
		restoreCluster(c)
	})
}
