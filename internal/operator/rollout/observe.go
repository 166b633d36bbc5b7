package rollout

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
)

const maxConcurrentCalls = 16

// IsActive reports whether the cluster is still working on rollout, which may be nil.
func IsActive(rollout *evacv1.Rollout) bool {
	return rollout.GetPhase() >= evacv1.RolloutPhase_ROLLOUT_PHASE_DRAINING && rollout.GetPhase() <= evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLING_BACK
}

// IsRunning reports whether vm has a guest that has not been asked to shut down.
func IsRunning(vm *evacv1.VM) bool {
	return vm.State == evacv1.VMState_VM_STATE_RUNNING || vm.State == evacv1.VMState_VM_STATE_MIGRATING
}

// FetchInstances asks the owners of vms, and returns the running guest of each by the VM's name. One of an earlier epoch than
// its VM's is missing, like that on a host which does not answer.
func FetchInstances(ctx context.Context, api *client.Client, vms []*evacv1.VM) map[string]*evacv1.Instance {
	var hosts []string
	epochs := map[string]uint64{}
	for _, vm := range vms {
		if epochs[vm.Spec.Name] = vm.Epoch; vm.Host != "" {
			hosts = append(hosts, vm.Host)
		}
	}
	slices.Sort(hosts)
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	instances := map[string]*evacv1.Instance{}
	for _, host := range slices.Compact(hosts) {
		calls.Go(func() error {
			response, _ := api.GetHost(ctx, &evacv1.GetHostRequest{Name: host})
			mu.Lock()
			defer mu.Unlock()
			for _, instance := range response.GetDetail().GetInstances() {
				if instance.Running && instance.Epoch >= max(epochs[instance.Vm], instances[instance.Vm].GetEpoch()) {
					instances[instance.Vm] = instance
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
	return instances
}

// getAvailability takes a result of FetchInstances, which may be nil.
func getAvailability(vm *evacv1.VM, instance *evacv1.Instance) Availability {
	switch {
	case !IsRunning(vm), vm.DrainEndTime != nil, instance.GetProbeFailed(), instance.GetBootFailure() != "":
		return Down
	case instance.GetReady():
		return Ready
	}
	return Unknown
}

// findEvacuatingHost ignores the copying of disks, which in a large fleet is under way on some host at all times.
func findEvacuatingHost(hosts []*evacv1.Host) string {
	for _, host := range hosts {
		if host.State == evacv1.HostState_HOST_STATE_REVOKED && !host.VmsEvacuated && host.TimeToDeadline.AsDuration() > 0 {
			return host.Name
		}
	}
	return ""
}
