package simulation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
)

// singleVMHosts describes three hosts, each of which has room for one new VM.
var singleVMHosts = Options{GroupSize: 5, HostCount: 3, MemoryBytes: 2 * DefaultMemoryBytes}

func TestIdenticalCreatesShareLastCapacity(t *testing.T) {
	runParallelCluster(t, singleVMHosts, func(t *testing.T, c *Cluster) {
		createVMs(c, 3)
		for step := range 20 {
			c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
			c.WaitUntilConverged()
			var creations sync.WaitGroup
			for index, host := range c.ListHosts() {
				creations.Go(func() {
					delay := time.Duration(index*step) * 500 * time.Microsecond
					time.Sleep(delay)
					if err := host.CreateVM(newSubjectSpec()); err != nil {
						t.Errorf("the creation with a delay of %v failed: %v", delay, err)
					}
				})
			}
			creations.Wait()
		}
	})
}

func TestRefusedReplacementKeepsVM(t *testing.T) {
	runParallelCluster(t, singleVMHosts, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		api := startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c))
		old := readSubjectVM(c, api)
		for _, sizes := range [][2]int64{{1 << 30, DefaultDiskBytes}, {DefaultMemoryBytes, 4 << 20}} {
			spec := newSubjectSpec()
			spec.MemoryBytes, spec.DiskBytes = sizes[0], sizes[1]
			requireErrorCode(c, connect.CodeResourceExhausted, getError(api.ReplaceVM(t.Context(), &evacv1.ReplaceVMRequest{Spec: spec})))
		}
		c.WaitUntilConverged()
		if vm := readSubjectVM(c, api); vm.Id != old.Id || vm.BootId != old.BootId {
			t.Errorf("the VM is %v, expected %v", vm, old)
		}
	})
}

func TestReplacementReusesMemoryAndOutlivesItsCaller(t *testing.T) {
	runParallelCluster(t, singleVMHosts, func(t *testing.T, c *Cluster) {
		host := getAPIHost(c)
		for index := range 3 {
			c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: fmt.Sprintf("vm-%d", index), AntiAffinityGroup: "group"}))
		}
		c.WaitUntilConverged()
		api, spec := startAPINetwork(c).newClient(&sendGate{}, host), newSubjectSpec()
		spec.MemoryBytes, spec.AntiAffinityGroup = DefaultMemoryBytes*3/2, "group"
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for vm, _ := ids.Parse[ids.VMID](readSubjectVM(c, api).Id); ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if record, _, _ := vmrecord.Type.GetLocal(host.GetNode().Groups, vm); record.Intent == vmrecord.IntentDeleted {
					cancel()
				}
			}
		}()
		time.Sleep(100 * time.Millisecond)
		requireErrorCode(c, connect.CodeCanceled, getError(api.ReplaceVM(ctx, &evacv1.ReplaceVMRequest{Spec: spec})))
		c.WaitUntilConverged()
		if vm := readSubjectVM(c, api); vm.Spec.MemoryBytes != spec.MemoryBytes || vm.State != evacv1.VMState_VM_STATE_RUNNING {
			t.Errorf("the VM is %v, expected a running one with the spec %v", vm, spec)
		}
	})
}

// A crash never leaves the staged VM's resources, or a damaged VM.
func TestAgentCrashDuringReplacementLeavesOneWholeVMOrNone(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 5}, func(_ *testing.T, c *Cluster) {
		host := getAPIHost(c)
		for delay := 2 * time.Millisecond; delay < 200*time.Millisecond; delay *= 2 {
			createVMs(c, 1)
			vm, err := host.GetVM(subjectVM)
			c.RequireNoError(err)
			time.AfterFunc(delay, host.Crash)
			_ = host.ReplaceVM(vm) // restoreCluster checks either outcome.
			time.Sleep(time.Second)
			restoreCluster(c)
		}
	})
}
