package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cli/manifest"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/rollout"
)

func newRolloutCommand() *cobra.Command {
	command := &cobra.Command{Use: "rollout", Short: "Watch and undo the rolling updates of evac apply"}
	command.AddCommand(newRolloutStatusCommand(), newRolloutUndoCommand())
	return command
}

// newGroupCommand is newSelectableVMCommand for a command that treats one VM as a group.
func newGroupCommand(command *cobra.Command, run func(ctx context.Context, s *session, group vmGroup) error) *cobra.Command {
	return newSelectableVMCommand(command, func(ctx context.Context, s *session, name string) error {
		response, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name})
		if err != nil {
			return err
		}
		return run(ctx, s, vmGroup{vms: []*evacv1.VM{response.Vm}})
	}, run)
}

func addDrainTimeoutFlag(command *cobra.Command, timeout *time.Duration) {
	addDurationFlag(command, timeout, "drain-timeout", rollout.DefaultDrainTimeout, "how long a guest may keep serving its clients")
}

func newRolloutStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status {NAME | -l KEY=VALUE}", Short: "Show the latest rollout of each VM",
		Long: `Show the latest rollout of each VM. The exit status is 1 if one that belongs to the latest update has failed or
was rolled back. A VM that an interrupted evac apply has not reached shows its earlier rollout, or none.`,
	}
	isWaiting := command.Flags().Bool("wait", false, "first wait until no VM is in a rollout")
	return newGroupCommand(command, func(ctx context.Context, s *session, group vmGroup) (err error) {
		for *isWaiting && slices.ContainsFunc(group.vms, func(vm *evacv1.VM) bool { return rollout.IsActive(vm.Rollout) }) {
			if err = workqueue.Sleep(ctx, drainPollInterval); err == nil {
				group, err = s.refreshGroup(ctx, group)
			}
			if err != nil {
				return err
			}
		}
		return cmp.Or(s.printRollouts(group.vms), findRolloutFailure(group.vms))
	})
}

func (s *session) refreshGroup(ctx context.Context, group vmGroup) (vmGroup, error) {
	request := &evacv1.ListVMsRequest{Labels: group.labels}
	if len(group.labels) == 0 {
		request.Name = group.vms[0].Spec.Name
	}
	response, err := s.ListVMs(ctx, request)
	if group.vms = response.GetVms(); err == nil && len(group.vms) == 0 {
		err = newExitError(exitNotFound, "the VMs have been deleted")
	}
	return group, err
}

func (s *session) printRollouts(vms []*evacv1.VM) error {
	return s.printResult(&evacv1.ListVMsResponse{Vms: vms}, func(table io.Writer) {
		printRow(table, "VM", "STATE", "IMAGE", "ROLLOUT", "SNAPSHOT", "PHASE")
		for _, vm := range vms {
			id := vm.Rollout.GetId()
			if vm.Rollout.GetUndo() {
				id = "undo of " + id
			}
			printRow(table, vm.Spec.Name, formatEnum(vm.State), vm.Spec.Image, id, vm.Rollout.GetSnapshot(), rollout.DescribePhase(vm.Rollout))
		}
	})
}

func findRolloutFailure(vms []*evacv1.VM) error {
	latestID := rollout.FindLatest(vms).GetId()
	for _, vm := range vms {
		if vm.Rollout.GetFailure() != "" && vm.Rollout.Id == latestID {
			return newExitError(exitFailed, "VM %s: %s", vm.Spec.Name, rollout.DescribePhase(vm.Rollout))
		}
	}
	return nil
}

func newRolloutUndoCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "undo {NAME | -l KEY=VALUE}", Short: "Revert the latest rolling update",
		Long: `Cancel the rollouts in progress, and give each VM that the latest update has changed the spec and the disk
that it had before. Its current disk goes into a snapshot first. Surge VMs are then drained and deleted. The command
fails if a selected VM was created with the undone image. Repeat an interrupted or failed command to continue.`,
		Example: "  evac rollout undo -l app=lobby --max-unavailable 5 --drain-timeout 1m",
	}
	var policy rollout.Policy
	command.Flags().IntVar(&policy.MaxUnavailable, "max-unavailable", 1, "how many VMs of the group may be draining or not ready at a time")
	addDrainTimeoutFlag(command, &policy.DrainTimeout)
	return newGroupCommand(command, func(ctx context.Context, s *session, group vmGroup) error {
		if policy.MaxUnavailable < 1 {
			return newExitError(exitUsage, "--max-unavailable is %d, expected at least 1", policy.MaxUnavailable)
		} else if err := vmrecord.ValidateDrainTimeout(policy.DrainTimeout); err != nil {
			return exitError{err, exitUsage}
		}
		return s.undoUpdate(ctx, group, policy)
	})
}

// undoUpdate reverts the members of group, and then deletes its surge VMs, which an interrupted update has left.
func (s *session) undoUpdate(ctx context.Context, group vmGroup, policy rollout.Policy) error {
	members, surge := slices.DeleteFunc(slices.Clone(group.vms), manifest.IsSurgeVM), slices.DeleteFunc(slices.Clone(group.vms), func(vm *evacv1.VM) bool { return !manifest.IsSurgeVM(vm) })
	if id := rollout.FindSupersedingID(members); id != "" {
		return errors.Join(newExitError(exitConflict, "no VM was reverted, because the latest update, %s, has no rollout among the selected VMs; "+
			"to return to an earlier state, apply its manifest or restore a snapshot", id), cmp.Or(s.deleteUndoneSurgeVMs(ctx, surge, policy)...))
	} else if rollout.FindLatest(members) == nil {
		return newExitError(exitConflict, "nothing was changed, because there has been no rollout")
	}
	update, err := rollout.PrepareUndo(ctx, s.Client, members)
	if err != nil {
		return err
	}
	update.Policy, update.Report = policy, func(line string) { printLine(s.messages, "%s", line) }
	errs, err := update.Run(ctx)
	isReverted := cmp.Or(err, cmp.Or(errs...)) == nil
	for index, vm := range members {
		switch {
		case errs[index] == nil && rollout.KeepsUndoneImage(vm, update.ID, members):
			errs[index] = newExitError(exitFailed, "it keeps the image %s, because it has no former disk to return to; revert the manifest and apply it", vm.Spec.Image)
		case errs[index] == nil && vm.Rollout.GetId() != update.ID && vm.PendingUpdate.GetId() == update.ID && vm.PendingUpdate.WithoutRollout:
			errs[index] = newExitError(exitFailed, "it keeps the settings of the update, which needed no rollout of it; revert the manifest and apply it")
		case errors.Is(errs[index], rollout.ErrSkipped), errs[index] == nil && vm.Rollout.GetId() != update.ID:
			errs[index] = errSkipped
		}
	}
	surgeErrs := slices.Repeat([]error{errSkipped}, len(surge))
	if isReverted {
		surgeErrs = s.deleteUndoneSurgeVMs(ctx, surge, policy)
	}
	group.vms = append(members, surge...)
	return cmp.Or(s.printGroupResults(group, append(errs, surgeErrs...)), err)
}

func (s *session) deleteUndoneSurgeVMs(ctx context.Context, surge []*evacv1.VM, policy rollout.Policy) []error {
	deletions := make([]manifest.Change, len(surge))
	for index, vm := range surge {
		deletions[index] = manifest.Change{VM: manifest.VM{Spec: vm.Spec, Group: &manifest.Group{Policy: &policy}}, Action: manifest.ActionDelete, Existing: vm}
	}
	return (&applier{session: s}).applyConcurrently(ctx, deletions)
}

func newVMDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drain {NAME | -l KEY=VALUE}", Short: "Stop VMs once their clients have left",
		Long: `Take VMs out of the DNS names of their labels, and wait until they have stopped. A VM stops when its guest powers
off, has no clients or reaches --drain-timeout, even if the command is interrupted. evac vm start cancels that.`,
	}
	var timeout time.Duration
	addDrainTimeoutFlag(command, &timeout)
	return newGroupCommand(command, func(ctx context.Context, s *session, group vmGroup) error {
		drained := slices.Clone(group.vms)
		errs := mapConcurrently(listIndexes(drained), maxConcurrentChanges, func(index int) error {
			response, err := s.DrainVM(ctx, &evacv1.DrainVMRequest{Name: drained[index].Spec.Name, VmId: drained[index].Id, Timeout: durationpb.New(timeout)})
			drained[index] = response.GetVm()
			return err
		})
		for index, vm := range drained {
			if errs[index] == nil {
				_, errs[index] = s.waitUntilDrained(ctx, vm)
			}
		}
		return s.printGroupResults(group, errs)
	})
}

func listIndexes[Element any](elements []Element) []int {
	indexes := make([]int, len(elements))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
