package drill

import (
	"context"

	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/scenario"
)

// planInitialLoad defers the requests and disk writes of a VM that starts idle. Its connections and its page writes
// exist from the start, because they are the state that a migration must move.
func (r *runner) planInitialLoad(vm scenario.VM) load.Load {
	initial := convertLoad(vm.Load)
	state := r.getVMState(vm.Name)
	state.mu.Lock()
	defer state.mu.Unlock()
	if vm.StartsIdle && state.changedLoad == nil {
		state.deferredLoad = new(initial)
		initial.RequestRate, initial.DiskWriteRate, initial.ConnectionChurn = 0, 0, 0
	}
	return initial
}

// activateLoads gives the idle ones among the named VMs their whole load, for the rest of the run.
func (r *runner) activateLoads(ctx context.Context, names []string) {
	if isClosed(r.ended) {
		return
	}
	for _, name := range names {
		state := r.getVMState(name)
		state.mu.Lock()
		if deferred := state.deferredLoad; deferred != nil {
			state.changedLoad, state.deferredLoad = deferred, nil
			if state.isAdded {
				if err := r.generator.SetLoad(ctx, name, *deferred); err != nil && ctx.Err() == nil {
					r.history.Append(history.LoadError{Time: history.Now(), VM: name, Message: err.Error()})
				}
			}
		}
		state.mu.Unlock()
	}
}

// listInstanceVMs returns the VMs of which the latest statuses of nodes show an instance.
func (r *runner) listInstanceVMs(nodes []*node) (names []string) {
	r.updateNodes(nodes, func(n *node) {
		for _, instance := range n.status.GetDetail().GetInstances() {
			names = append(names, instance.Vm)
		}
	})
	return names
}
