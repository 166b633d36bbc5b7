package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
)

// createVMToReplace returns the subject VM with the spec of its replacement, which inherits the address.
func createVMToReplace(c *Cluster) *evacv1.VM {
	createVMs(c, 1)
	vm, err := getAPIHost(c).GetVM(subjectVM)
	c.RequireNoError(err)
	vm.Spec.Address, vm.Spec.Priority = vm.Address, 7
	return vm
}

// interruptReplacement calls ReplaceVM on a voter of vm, and injectFault when that host has applied the deletion.
func interruptReplacement(c *Cluster, vm *evacv1.VM, injectFault func(*Host)) (*Host, <-chan error) {
	host := getVMHosts(c, subjectVM).leader
	groups := host.GetNode().Groups
	vmID, _ := ids.Parse[ids.VMID](vm.Id)
	result := make(chan error, 1)
	go func() { result <- host.ReplaceVM(vm) }()
	for ; ; time.Sleep(time.Millisecond) {
		if len(result) > 0 {
			c.t.Fatalf("ReplaceVM returned %v before the fault", <-result)
		} else if record, _, _ := vmrecord.Type.GetLocal(groups, vmID); record.Intent == vmrecord.IntentDeleted {
			injectFault(host)
			return host, result
		}
	}
}

func crashAfterDeletion(c *Cluster, vm *evacv1.VM) {
	_, result := interruptReplacement(c, vm, (*Host).Crash)
	<-result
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
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		replaced := createVMToReplace(c)
		crashAfterDeletion(c, replaced)
		c.WaitUntilConverged()
		checkReplacement(t, c, replaced)
	})
}

// Without the update, an undo would revert the one before it.
func TestReplacementInheritsThePendingUpdate(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		replaced := createVMToReplace(c)
		for id, replaceVM := range []func(){func() { c.RequireNoError(getAPIHost(c).ReplaceVM(replaced)) }, func() { crashAfterDeletion(c, replaced) }} {
			request := &evacv1.SetPendingUpdateRequest{Name: subjectVM, RolloutId: fmt.Sprint("update-", id)}
			c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).SetPendingUpdate, request)))
			replaceVM()
			c.WaitUntilConverged()
			vm, err := getAPIHost(c).GetVM(subjectVM)
			if err != nil || vm.Id == replaced.Id || vm.PendingUpdate.GetId() != request.RolloutId || !vm.PendingUpdate.WithoutRollout {
				t.Fatalf("the VM is %v with error %v, expected a new one with the update %s and no rollout", vm, err, request.RolloutId)
			}
			replaced = vm
		}
	})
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

func TestLateAgentDoesNotRepeatAResumedReplacement(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		replaced := createVMToReplace(c)
		isolated, result := interruptReplacement(c, replaced, (*Host).Isolate)
		other := getAPIHost(c, isolated)
		c.WaitUntil(time.Minute, func() error {
			if vm, err := other.GetVM(subjectVM); vm.GetAddress() == "" || vm.Id == replaced.Id {
				return errors.Join(fmt.Errorf("the VM is %v, expected its successor", vm), err)
			}
			return nil
		})
		c.RequireNoError(other.DeleteVM(subjectVM))
		c.Heal()
		replaceErr := <-result
		c.WaitUntilConverged()
		if vm, err := other.GetVM(subjectVM); err == nil {
			t.Errorf("ReplaceVM returned %v, and the VM is %v after its deletion, expected none", replaceErr, vm)
		}
	})
}

func TestPendingReplacementIsListedAndCanBeDeleted(t *testing.T) {
	for name, injectFault := range map[string]func(*Host){"crash": (*Host).Crash, "isolation": (*Host).Isolate} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
				host, other := c.ListHosts()[0], c.ListHosts()[1]
				for delay := 10 * time.Millisecond; delay < 70*time.Millisecond; delay += delay / 3 {
					replaced, result := createVMToReplace(c), make(chan error, 1)
					c.AllowDeletion(subjectVM)
					go func() {
						result <- getError(CallAPI(host, (*apiserver.Server).ReplaceVM, &evacv1.ReplaceVMRequest{Spec: replaced.Spec, VmId: replaced.Id, Revision: replaced.Revision}))
					}()
					time.Sleep(delay)
					injectFault(host)
					time.Sleep(12 * time.Second)
					listing, err := CallAPI(other, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
					if len(listing.GetVms()) != 1 {
						t.Fatalf("the list is %v with error %v after a fault at %v, expected one VM", listing, err, delay)
					}
					c.RequireNoError(other.DeleteVM(subjectVM))
					c.Heal()
					<-result
					restoreCluster(c) // It fails if the VM exists.
				}
			})
		})
	}
}

func TestOnlyOneOfTwoEqualReplacementsSucceeds(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{Seed: getFirstSeed(t), GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		for range 5 {
			host, result := getAPIHost(c), make(chan error, 1)
			vm, err := host.GetVM(subjectVM)
			c.RequireNoError(err)
			go func() { result <- host.ReplaceVM(vm) }()
			if firstErr, secondErr := host.ReplaceVM(vm), <-result; (firstErr == nil) == (secondErr == nil) {
				t.Fatalf("the replacements returned %v and %v, expected one success", firstErr, secondErr)
			}
			c.WaitUntilConverged()
		}
	})
}
