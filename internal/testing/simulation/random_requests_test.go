package simulation

import (
	"fmt"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// The API calls in this file may fail. The cluster records which states their results allow.

// replayDelays are the times between the deliveries of a delayed request. They reach later episodes.
var replayDelays = []time.Duration{30 * time.Millisecond, time.Second, 4 * time.Second, 10 * time.Second, 20 * time.Second}

// drawName prefers the VMs that were created first.
func (e *episode) drawName() string {
	return fmt.Sprintf("vm-%d", e.random.IntN(drawElement(e, []int{initialVMCount, initialVMCount, nameCount})))
}

func (e *episode) claimName(name string) bool {
	isFree := !e.busyNames[name]
	e.busyNames[name] = true
	return isFree
}

// findListedVM reads the preconditions of a change as the Go client does. It returns nil after an error.
func findListedVM(caller *Host, name string) *evacv1.VM {
	if listing, _ := CallAPI(caller, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{Name: name}); len(listing.GetVms()) > 0 {
		return listing.Vms[0]
	}
	return nil
}

// deliverDelayedCopies follows the successful repetition of a request that has timed out. That request
// arrives later, several times and at several hosts, and must have no effect.
func (e *episode) deliverDelayedCopies(description string, sendCopy func(*Host) error) {
	e.tasks.Go(func() {
		for index, delay := range replayDelays {
			if !e.sleepUnlessClosed(delay) {
				return
			}
			if hosts := e.ListRunningHosts(); len(hosts) > 0 {
				e.Logf("the delayed %s returned %v", description, sendCopy(hosts[index%len(hosts)]))
			}
		}
	})
}

func (e *episode) planMigration() {
	caller, name, moveCount := e.drawHost(), e.drawName(), 1+e.random.IntN(3)
	workload := drawElement(e, []Workload{BusyWorkload, HotWorkload})
	e.addAction(func() {
		setWorkload(e.Cluster, name, workload)
		defer e.SetWorkload(name, IdleWorkload)
		defer time.AfterFunc(2*time.Second, func() { e.SetWorkload(name, IdleWorkload) }).Stop()
		for range moveCount {
			_ = caller.MigrateVM(name, nil)
		}
	})
}

func (e *episode) planStopAndStart() {
	caller, name, pause, callCount := e.drawHost(), e.drawName(), e.drawDuration(time.Second), drawElement(e, []int{1, 2, 2, 2, 3, 4})
	if !e.claimName(name) {
		return
	}
	e.addAction(func() {
		for index := range callCount {
			vm := findListedVM(caller, name)
			if index%2 == 0 && caller.StopVM(name) == nil && vm != nil {
				e.deliverDelayedCopies("stop of "+name, func(host *Host) error {
					return getError(CallAPI(host, (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: name, VmId: vm.Id, Revision: vm.Revision}))
				})
			} else if index%2 == 1 && caller.StartVM(name) == nil && vm != nil {
				e.deliverDelayedCopies("start of "+name, func(host *Host) error {
					return getError(CallAPI(host, (*apiserver.Server).StartVM, &evacv1.StartVMRequest{Name: name, VmId: vm.Id, Revision: vm.Revision}))
				})
			}
			time.Sleep(pause)
		}
	})
}

func (e *episode) planCreates() {
	for index := range nameCount {
		if caller, name := e.drawHost(), fmt.Sprintf("vm-%d", index); !e.drawOneIn(3) && e.claimName(name) {
			e.addAction(func() { _ = caller.CreateVM(&evacv1.VMSpec{Name: name}) })
		}
	}
}

// planDelete deletes a VM, and may create it again. A second host repeats each request.
func (e *episode) planDelete() {
	callers, name, createsAgain := []*Host{e.drawHost(), e.drawHost()}, e.drawName(), !e.drawOneIn(3)
	if !e.claimName(name) {
		return
	}
	e.addAction(func() {
		for _, caller := range callers {
			if vm := findListedVM(caller, name); caller.DeleteVM(name) == nil && vm != nil {
				e.deliverDelayedCopies("deletion of "+name, func(host *Host) error {
					return getError(CallAPI(host, (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: name, VmId: vm.Id, Revision: vm.Revision}))
				})
			}
		}
		for _, caller := range callers {
			if createsAgain {
				_ = caller.CreateVM(&evacv1.VMSpec{Name: name})
			}
		}
	})
}

func (e *episode) planReplace() {
	caller, name := e.drawHost(), e.drawName()
	if !e.claimName(name) {
		return
	}
	e.addAction(func() {
		if vm := findListedVM(caller, name); vm != nil && caller.ReplaceVM(vm) == nil {
			e.deliverDelayedCopies("replacement of "+name, func(host *Host) error {
				return getError(CallAPI(host, (*apiserver.Server).ReplaceVM, &evacv1.ReplaceVMRequest{Spec: vm.Spec, VmId: vm.Id, Revision: vm.Revision}))
			})
		}
	})
}

// planUpdates runs concurrent read-modify-writes of one VM.
func (e *episode) planUpdates() {
	name := e.drawName()
	for range 2 + e.random.IntN(3) {
		caller := e.drawHost()
		e.addAction(func() {
			if vm := findListedVM(caller, name); vm != nil && caller.IncrementLabel(vm) == nil {
				e.deliverDelayedCopies("update of "+name, func(host *Host) error { return host.IncrementLabel(vm) })
			}
		})
	}
}
