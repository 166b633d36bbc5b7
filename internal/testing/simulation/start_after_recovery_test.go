package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

func TestStartRightAfterARecoveryDoesNotReportALostDisk(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, HostCount: 3, GroupSize: 3, Workload: BusyWorkload}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		time.Sleep(time.Second) // The guest writes.
		createSnapshot(c, subjectVM, "first")
		time.Sleep(time.Second) // The checkpoint lacks these writes.
		c.RequireNoError(getAPIHost(c).StopVM(subjectVM))
		loseDisk(c)
		time.Sleep(time.Minute)
		host := getAPIHost(c)
		c.AllowLostWrites(subjectVM)
		request := &evacv1.RecoverGroupsRequest{Vm: subjectVM, Sources: []string{"checkpoint"}}
		c.RequireNoError(getError(CallAPI(host, (*apiserver.Server).RecoverGroups, request)))
		response, err := CallAPI(host, (*apiserver.Server).StartVM, &evacv1.StartVMRequest{Name: subjectVM})
		if c.RequireNoError(err); response.Vm.State != evacv1.VMState_VM_STATE_RUNNING {
			t.Errorf("the VM is %v (%s), expected it to run", response.Vm.State, response.Vm.StateReason)
		}
	})
}
