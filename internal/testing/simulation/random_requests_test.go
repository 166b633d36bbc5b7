package simulation

import (
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// replayDelays are the times between the deliveries of a delayed request. They reach later episodes.
var replayDelays = []time.Duration{time.Second, 4 * time.Second, 10 * time.Second, 20 * time.Second}

// changeWithDelayedCopy runs change as the repetition of a request that has timed out. If it
// succeeds, that request arrives later, several times, and must have no effect.
func (e *episode) changeWithDelayedCopy(caller *Host, name string, change func(string) error, sendCopy func(*evacv1.VM)) {
	listing, listErr := CallAPI(caller, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{Name: name})
	if change(name) != nil || listErr != nil || len(listing.Vms) == 0 {
		return
	}
	e.tasks.Go(func() {
		for _, delay := range replayDelays {
			select {
			case <-time.After(delay):
				sendCopy(listing.Vms[0])
			case <-e.closed:
				return
			}
		}
	})
}

func (e *episode) stopWithDelayedCopy(caller *Host, name string) {
	e.changeWithDelayedCopy(caller, name, caller.StopVM, func(vm *evacv1.VM) {
		_, err := CallAPI(caller, (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: name, VmId: vm.Id, Revision: vm.Revision})
		e.Logf("the delayed stop of %s returned %v", name, err)
	})
}

func (e *episode) deleteWithDelayedCopy(caller *Host, name string) {
	e.changeWithDelayedCopy(caller, name, caller.DeleteVM, func(vm *evacv1.VM) {
		_, err := CallAPI(caller, (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: name, VmId: vm.Id, Revision: vm.Revision})
		e.Logf("the delayed deletion of %s returned %v", name, err)
	})
}
