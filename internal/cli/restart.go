package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/operator/rollout"
)

const (
	readinessPollInterval = 250 * time.Millisecond
	// maxBootTime exceeds the time after which an owner reports a guest that does not boot.
	maxBootTime = 5 * time.Minute
)

type restartOptions struct {
	shutdownFlags
	maxUnavailable int
	isOnlyChanged  bool
}

func newVMRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restart {NAME | -l KEY=VALUE}", Short: "Shut VMs down and boot them again, with their pending changes",
		Long: `Shut a VM down, boot it again, and wait until it is ready: it runs, and passes its probe if it has one.
An interrupted command leaves no VM stopped.

A group is restarted in batches, those VMs first that are not ready. A ready VM is restarted only if at most
--max-unavailable are then not ready. The command ends at the first VM that does not become ready, and skips
stopped ones.`,
		Example: "  evac vm restart db-1\n  evac vm restart -l app=lobby --max-unavailable 2 --changed",
	}
	var options restartOptions
	options.addFlags(command)
	command.Flags().IntVar(&options.maxUnavailable, "max-unavailable", 1, "how many VMs of the group may be not ready at a time")
	command.Flags().BoolVar(&options.isOnlyChanged, "changed", false, "skip the VMs that have no pending change")
	return newSelectableVMCommand(command, func(ctx context.Context, s *session, name string) error {
		response, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name})
		vm := response.GetVm()
		if err == nil && options.selectsVM(vm) {
			vm, err = s.restartVM(ctx, vm, options)
		}
		if err != nil {
			return err
		}
		return s.printVMs(&evacv1.GetVMResponse{Vm: vm}, vm)
	}, func(ctx context.Context, s *session, group vmGroup) error { return s.restartGroup(ctx, group, options) })
}

func (o restartOptions) selectsVM(vm *evacv1.VM) bool {
	return !o.isOnlyChanged || vm.ActiveSpec != nil
}

func getReadinessTimeout(vm *evacv1.VM) time.Duration {
	return bootTimeout + vm.Spec.GetProbe().GetStartTimeout().AsDuration()
}

// listUnreadyVMs asks the owners. A VM on a host that does not answer is not ready, nor is one that has just moved and
// was not probed yet. Both may serve, so failing holds only those that are known not to.
func (s *session) listUnreadyVMs(ctx context.Context, vms ...*evacv1.VM) (unready, failing []string) {
	instances := rollout.FetchInstances(ctx, s.Client, vms)
	for _, vm := range vms {
		instance := instances[vm.Spec.Name]
		if !isRunning(vm) || instance.GetEpoch() < vm.Epoch || vm.Spec.Probe != nil && !instance.GetProbePassed() {
			unready = append(unready, vm.Spec.Name)
			if !isRunning(vm) || instance.GetProbeFailed() {
				failing = append(failing, vm.Spec.Name)
			}
		}
	}
	return unready, failing
}

// restartVM returns when the VM is ready, or when its new guest has failed.
func (s *session) restartVM(ctx context.Context, vm *evacv1.VM, options restartOptions) (*evacv1.VM, error) {
	name := vm.Spec.Name
	response, err := s.RestartVM(ctx, &evacv1.RestartVMRequest{Name: name, VmId: vm.Id, Force: options.isForced, ShutdownTimeout: options.getTimeout()})
	if err != nil {
		return nil, err
	}
	s.warnOfKill(name, response.ShutdownTimedOut, response.FailureCause)
	// A VM that was running has room reserved, and so waits only briefly.
	if lacksCapacity(vm) && lacksCapacity(response.Vm) {
		return nil, checkRunning(response.Vm)
	}
	return s.waitUntilReady(ctx, response.Vm)
}

// waitUntilReady returns when vm runs and passes its probe, or when its guest has ended before that.
func (s *session) waitUntilReady(ctx context.Context, vm *evacv1.VM) (_ *evacv1.VM, err error) {
	name := vm.Spec.Name
	var bootID string
	for deadline := time.Now().Add(getReadinessTimeout(vm)); ; {
		if isRunning(vm) {
			bootID = cmp.Or(bootID, vm.BootId)
		}
		switch unready, _ := s.listUnreadyVMs(ctx, vm); {
		case isStopped(vm), bootID != "" && bootID != vm.BootId:
			return nil, fmt.Errorf("the new guest ended before it was ready; see evac events --vm %s", name)
		case len(unready) == 0:
			return vm, nil
		case time.Now().After(deadline):
			return nil, newExitError(getStartFailureStatus(vm), "the VM is %s, and not ready after %v", describeVMState(vm), getReadinessTimeout(vm))
		}
		if err := workqueue.Sleep(ctx, readinessPollInterval); err != nil {
			return nil, err
		}
		if vm, err = s.refreshVM(ctx, vm); err != nil {
			return nil, err
		}
	}
}

func (s *session) restartGroup(ctx context.Context, group vmGroup, options restartOptions) (failure error) {
	if options.maxUnavailable < 1 {
		return newExitError(exitUsage, "--max-unavailable is %d, expected at least 1", options.maxUnavailable)
	}
	remaining := slices.DeleteFunc(slices.Clone(group.vms), func(vm *evacv1.VM) bool { return isStopped(vm) || !options.selectsVM(vm) })
	if len(remaining) > options.maxUnavailable && slices.ContainsFunc(remaining, func(vm *evacv1.VM) bool { return vm.Spec.Probe == nil }) {
		printLine(s.messages, "Warning: a VM without a probe counts as ready when it begins to boot.")
	}
	errs := slices.Repeat([]error{errSkipped}, len(group.vms))
	for hasFailed := false; len(remaining) > 0 && !hasFailed && failure == nil; {
		var batch []*evacv1.VM
		batch, failure = s.waitForBatch(ctx, group, remaining, options.maxUnavailable)
		for _, vm := range batch {
			printLine(s.messages, "Restarting %s", vm.Spec.Name)
		}
		for index, err := range mapConcurrently(batch, options.maxUnavailable, func(vm *evacv1.VM) error {
			_, err := s.restartVM(ctx, vm, options)
			return err
		}) {
			errs[slices.Index(group.vms, batch[index])], hasFailed = err, hasFailed || err != nil
		}
		remaining = slices.DeleteFunc(remaining, func(vm *evacv1.VM) bool { return slices.Contains(batch, vm) })
	}
	return cmp.Or(s.printGroupResults(group, errs), failure)
}

// waitForBatch returns those of remaining that may be restarted now.
func (s *session) waitForBatch(ctx context.Context, group vmGroup, remaining []*evacv1.VM, maxUnavailable int) ([]*evacv1.VM, error) {
	for deadline := time.Now().Add(getReadinessTimeout(remaining[0])); ; {
		current, err := s.ListVMs(ctx, &evacv1.ListVMsRequest{Labels: group.labels})
		if err != nil {
			return nil, err
		}
		// A stopping VM may be in another caller's restart.
		unready, failing := s.listUnreadyVMs(ctx, slices.DeleteFunc(current.Vms, func(vm *evacv1.VM) bool {
			return vm.State == evacv1.VMState_VM_STATE_STOPPED || vm.State == evacv1.VMState_VM_STATE_DELETING
		})...)
		if batch := selectBatch(remaining, unready, failing, maxUnavailable); len(batch) > 0 {
			return batch, nil
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("no further VM was restarted, because these are not ready: %s", formatNames(unready))
		}
		if err := workqueue.Sleep(ctx, readinessPollInterval); err != nil {
			return nil, err
		}
	}
}

// selectBatch takes a VM that is unready, but may serve, only within the limit.
func selectBatch(remaining []*evacv1.VM, unready, failing []string, maxUnavailable int) (batch []*evacv1.VM) {
	var ready []*evacv1.VM
	for _, vm := range remaining {
		if !slices.Contains(unready, vm.Spec.Name) {
			ready = append(ready, vm)
		} else if len(batch) < maxUnavailable && (len(unready) <= maxUnavailable || slices.Contains(failing, vm.Spec.Name)) {
			batch = append(batch, vm)
		}
	}
	return append(batch, ready[:min(max(maxUnavailable-len(unready), 0), len(ready))]...)
}

// waitUntilBooted returns when the guest of vm, which runs, has used the network, or its owner has given up on that.
func (s *session) waitUntilBooted(ctx context.Context, vm *evacv1.VM) (err error) {
	for bootID, deadline := vm.BootId, time.Now().Add(maxBootTime); err == nil; vm, err = s.refreshVM(ctx, vm) {
		switch instance := rollout.FetchInstances(ctx, s.Client, []*evacv1.VM{vm})[vm.Spec.Name]; {
		case isStopped(vm), vm.BootId != bootID:
			return fmt.Errorf("the new guest ended before it was ready; see evac events --vm %s", vm.Spec.Name)
		case instance.GetReady():
			return nil
		case instance.GetBootFailure() != "":
			return fmt.Errorf("the new guest does not boot: %s", instance.BootFailure)
		case time.Now().After(deadline):
			return fmt.Errorf("the new guest has not booted after %v", maxBootTime)
		}
		if err := workqueue.Sleep(ctx, readinessPollInterval); err != nil {
			return err
		}
	}
	return err
}
