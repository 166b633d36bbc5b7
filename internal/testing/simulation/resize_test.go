package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// resizeSubject returns nil once the guest runs with spec. It repeats only the steps that are missing.
func resizeSubject(host *Host, spec *evacv1.VMSpec) error {
	updated, err := CallAPI(host, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: spec})
	if err != nil || updated.Vm.ActiveSpec == nil {
		return err
	}
	host.cluster.AllowRestart(subjectVM)
	_, err = CallAPI(host, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM, VmId: updated.Vm.Id, Revision: updated.Vm.Revision})
	return err
}

// The oracle checks every read, each removal of a copy and the capacity of the hosts.
func TestCrashDuringGrowthLosesNoWrite(t *testing.T) {
	t.Parallel()
	for _, hasStore := range []bool{false, true} {
		t.Run(fmt.Sprint("store=", hasStore), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5, DiskBytes: 8 << 20, HasObjectStore: hasStore, Workload: BusyWorkload}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 1)
				random := c.NewRandom(1)
				for round := range 6 {
					vm, err := getAPIHost(c).GetVM(subjectVM)
					c.RequireNoError(err)
					spec := vm.Spec
					spec.DiskBytes, spec.MemoryBytes = spec.DiskBytes+(1+random.Int64N(50))<<12, spec.MemoryBytes+64<<10
					crashed := c.FindHost([]string{vm.Host, vm.DiskReplicas[random.IntN(2)].Host, getAPIHost(c).Name}[random.IntN(3)])
					time.AfterFunc(time.Duration(random.Int64N(int64(4*time.Millisecond)<<round)), crashed.Crash)
					_ = resizeSubject(getAPIHost(c), spec) // It is repeated below.
					time.Sleep(time.Duration(1+random.IntN(15)) * time.Second)
					restoreCluster(c)
					c.RequireNoError(resizeSubject(getAPIHost(c), spec))
					c.WaitUntilConverged()
					if vm, err = getAPIHost(c).GetVM(subjectVM); err != nil || vm.ActiveSpec != nil || vm.Spec.DiskBytes != spec.DiskBytes {
						c.RequireNoError(fmt.Errorf("the VM is %v with error %w, expected the spec %v", vm, err, spec))
					}
				}
				c.WaitUntilReplicasIntact()
			})
		})
	}
}
