package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
)

// crashVoterOfStagedVM makes the first attempt of the replacement on host fail. It returns the crashed host.
func crashVoterOfStagedVM(c *Cluster, host *Host, replaced *evacv1.VM) *Host {
	entries, err := host.GetNode().API.Provisioner.Catalog.ListClaimants(c.t.Context(), subjectVM)
	c.RequireNoError(err)
	for _, entry := range entries {
		for _, voter := range c.ListHosts() {
			if entry.Record.ID != parseVMID(replaced) && voter != host && slices.Contains(entry.Voters, voter.GetNode().API.Transport.GetHost()) {
				voter.Crash()
				return voter
			}
		}
	}
	c.t.Fatalf("the entries are %v, expected a staged one with another voter", entries)
	return nil
}

func TestReplacementOutlastsACrashedVoterAndExcludesADeletion(t *testing.T) {
	for _, hasDeletion := range []bool{false, true} {
		t.Run(fmt.Sprint("deletion=", hasDeletion), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
				vm := createVMToReplace(c)
				c.bucket.SetFaults(objectstoretest.Faults{Latency: time.Second}) // The old VM keeps its name that long.
				var crashed *Host
				host, result := interruptReplacement(c, vm, func(host *Host) { crashed = crashVoterOfStagedVM(c, host, vm) })
				if hasDeletion && getError(CallAPI(getAPIHost(c, host, crashed), (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: subjectVM, VmId: vm.Id})) == nil {
					t.Error("DeleteVM has succeeded during a replacement, expected a failure")
				}
				c.RequireNoError(<-result)
				if entries, err := host.GetNode().API.Provisioner.Catalog.ListClaimants(t.Context(), subjectVM); len(entries) != 1 {
					t.Errorf("the entries are %v with error %v, expected only that of the new VM", entries, err)
				}
				restoreCluster(c)
				checkReplacement(t, c, vm)
			})
		})
	}
}
