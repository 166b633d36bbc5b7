package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/version"
	"evac/internal/testing/knownbug"
)

// createVMToReplace returns the subject VM with the spec of its replacement, which inherits the address.
func createVMToReplace(c *Cluster) *evacv1.VM {
	createVMs(c, 1)
	vm, err := getAPIHost(c).GetVM(subjectVM)
	c.RequireNoError(err)
	vm.Spec.Address, vm.Spec.Priority = vm.Address, 7
	return vm
}

// crashAfterDeletion calls ReplaceVM on a voter of vm, which crashes when it has applied the deletion.
func crashAfterDeletion(c *Cluster, vm *evacv1.VM) {
	host := getVMHosts(c, subjectVM).leader
	groups := host.GetNode().Groups
	vmID, _ := ids.Parse[ids.VMID](vm.Id)
	result := make(chan error, 1)
	go func() { result <- host.ReplaceVM(vm) }()
	for ; len(result) == 0; time.Sleep(time.Millisecond) {
		if record, _, _ := vmrecord.Type.GetLocal(groups, vmID); record.Intent == vmrecord.IntentDeleted {
			host.Crash()
			<-result
			return
		}
	}
	c.t.Fatalf("ReplaceVM returned %v before the crash", <-result)
}

func checkReplacement(t testing.TB, c *Cluster, replaced *evacv1.VM) {
	t.Helper()
	vm, err := getAPIHost(c).GetVM(subjectVM)
	if err != nil || vm.Id == replaced.Id || vm.Address != replaced.Address || !proto.Equal(vm.Spec, replaced.Spec) || vm.State != evacv1.VMState_VM_STATE_RUNNING {
		t.Fatalf("the VM is %v with error %v, expected a new, running one with the spec %v", vm, err, replaced.Spec)
	}
}

func TestAgentCrashAtAnyTimeOfAReplacementLeavesAVM(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		host := getAPIHost(c)
		for delay := 2 * time.Millisecond; delay < 300*time.Millisecond; delay += delay / 2 {
			replaced := createVMToReplace(c)
			time.AfterFunc(delay, host.Crash)
			_ = host.ReplaceVM(replaced) // The crash may precede the response.
			time.Sleep(time.Second)
			restoreCluster(c)
			if vm, _ := host.GetVM(subjectVM); vm.GetId() != replaced.Id {
				checkReplacement(t, c, replaced)
			}
			c.RequireNoError(host.DeleteVM(subjectVM))
			c.WaitUntilConverged()
		}
	})
}

func TestReplacementOutlivesItsAgent(t *testing.T) {
	for _, number := range []version.Number{version.V2, version.V3} {
		t.Run(fmt.Sprint("version=", number), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5, ClusterVersion: number}, func(t *testing.T, c *Cluster) {
				replaced := createVMToReplace(c)
				crashAfterDeletion(c, replaced)
				if c.WaitUntilConverged(); number == version.V2 {
					knownbug.ExpectFailure(t, "replacement-crash-at-version-2", func(t testing.TB) { checkReplacement(t, c, replaced) })
				} else {
					checkReplacement(t, c, replaced)
				}
			})
		})
	}
}

func TestInterruptedReplacementDoesNotFollowALaterDeletion(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		crashAfterDeletion(c, createVMToReplace(c))
		c.WaitUntil(time.Minute, func() error { return getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: subjectVM, Priority: 1}) })
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		time.Sleep(time.Minute)
		c.WaitUntilConverged()
	})
}

func TestInterruptedReplacementWithoutCapacityEndsWithAnEvent(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		crashAfterDeletion(c, createVMToReplace(c))
		setCordoned(c, true, c.ListHosts()...)
		time.Sleep(2 * time.Minute)
		setCordoned(c, false, c.ListHosts()...)
		c.WaitUntilConverged()
		events, err := getAPIHost(c).ListEvents(subjectVM)
		if !slices.ContainsFunc(events, func(event *evacv1.Event) bool { return event.Cause == string(vmrecord.CauseCreateRefused) }) {
			t.Errorf("the events are %v with error %v, expected a refusal", events, err)
		}
		if vm, err := getAPIHost(c).GetVM(subjectVM); err == nil {
			t.Errorf("the VM is %v after its refusal, expected none", vm)
		}
	})
}
