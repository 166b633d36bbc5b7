package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cli/manifest"
)

// newSelectableVMCommand returns a command that takes either the name of a VM or a label selector.
func newSelectableVMCommand(command *cobra.Command, runOne func(ctx context.Context, s *session, name string) error,
	runGroup func(ctx context.Context, s *session, group vmGroup) error,
) *cobra.Command {
	var labels map[string]string
	command.Flags().VarP(newSelectorFlag(&labels), "label", "l", "instead of NAME, all VMs with this `key=value`; repeatable")
	command.ValidArgsFunction = completeVMs
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments)+min(len(labels), 1) != 1 {
			return errors.New("expected either one NAME or --label")
		}
		return nil
	}
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		if len(arguments) == 1 {
			return runOne(ctx, s, arguments[0])
		}
		response, err := s.ListVMs(ctx, &evacv1.ListVMsRequest{Labels: labels})
		if err != nil {
			return err
		}
		vms := slices.DeleteFunc(response.Vms, func(vm *evacv1.VM) bool { return vm.State == evacv1.VMState_VM_STATE_DELETING })
		if len(vms) == 0 {
			return newExitError(exitNotFound, "no VM has the labels %s", formatPairs(labels))
		}
		return runGroup(ctx, s, vmGroup{labels: labels, vms: vms})
	})
}

// vmGroup holds the VMs that a selector has matched.
type vmGroup struct {
	labels map[string]string
	vms    []*evacv1.VM
}

// errSkipped is the result for a VM that a group's command has left alone.
var errSkipped = errors.New("skipped")

// changeGroup continues after a failure.
func (s *session) changeGroup(group vmGroup, change func(*evacv1.VM) error) error {
	return s.printGroupResults(group, mapConcurrently(group.vms, maxConcurrentChanges, change))
}

// printGroupResults takes one result for each VM, and returns the first failure.
func (s *session) printGroupResults(group vmGroup, errs []error) error {
	type row struct {
		VM     string `json:"vm"`
		Result string `json:"result"`
		Error  string `json:"error,omitempty"`
	}
	rows := make([]row, len(errs))
	var failure error
	for index, err := range errs {
		rows[index] = row{VM: group.vms[index].Spec.Name, Result: "done"}
		if errors.Is(err, errSkipped) {
			rows[index].Result = "skipped"
		} else if err != nil {
			rows[index].Result, rows[index].Error = "failed", formatError(err)
			failure = cmp.Or(failure, fmt.Errorf("VM %s: %w", rows[index].VM, err))
		}
	}
	return cmp.Or(s.printResult(map[string]any{"results": rows}, func(table io.Writer) {
		printRow(table, "VM", "RESULT", "ERROR")
		for _, row := range rows {
			printRow(table, row.VM, row.Result, row.Error)
		}
	}), failure)
}

func isStopped(vm *evacv1.VM) bool { return manifest.IsStopped(vm) }
