package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
)

// requireConsent returns nil if acceptsDataLoss is set, or if the user confirms warning on a terminal.
func (s *session) requireConsent(ctx context.Context, acceptsDataLoss bool, warning string) error {
	switch {
	case acceptsDataLoss:
		return nil
	case getTerminalSize(s.input) == nil:
		return newExitError(exitConflict, "%s\nTo proceed, add --accept-data-loss.", warning)
	}
	return s.askConfirmation(ctx, warning)
}

func newVMDeleteCommand() *cobra.Command {
	var isConfirmed, acceptsDataLoss bool
	command := newSingleVMCommand(&cobra.Command{
		Use: "delete NAME", Short: "Delete a VM with its disk and snapshots",
		Long: "Delete a VM with its disk and snapshots. If its disk is lost or has a forked copy, that needs --accept-data-loss.\nThe object store keeps the checkpoints of a lost disk for 7 days.",
	}, func(ctx context.Context, s *session, name string) error {
		// The confirmation applies to the VM as it is before the prompt.
		vm, err := s.FindVM(ctx, name)
		if err != nil {
			return err
		}
		if !isConfirmed && getTerminalSize(s.input) != nil {
			if err := s.askConfirmation(ctx, fmt.Sprintf("This deletes VM %q, its snapshots and every copy of its disk.", name)); err != nil {
				return err
			}
		}
		response, err := s.DeleteVM(ctx, &evacv1.DeleteVMRequest{Name: name, VmId: vm.Id, AcceptDataLoss: acceptsDataLoss})
		if err != nil {
			return err
		}
		if note := describeDeletion(vm, response.Deletion); note != "" {
			printLine(s.messages, "%s", note)
		}
		return s.printResult(response, func(table io.Writer) { printLine(table, "%s deleted", name) })
	})
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation on a terminal")
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "delete the VM also if its disk is lost or has a forked copy")
	return command
}

// describeDeletion returns what the bucket still has of the deleted vm, or an empty string.
func describeDeletion(vm *evacv1.VM, outcome *evacv1.DeletionOutcome) string {
	switch name := vm.GetSpec().GetName(); {
	case outcome.GetObjectStoreError() != "":
		return fmt.Sprintf("Warning: the object store may lack the deletion of VM %s, so a restore of the cluster can bring it back until the store works again: %s", name, outcome.ObjectStoreError)
	case outcome.GetRetentionEndTime() != nil:
		return fmt.Sprintf("The object store keeps the checkpoints of VM %s until %s; to get the last one back, give the ID %s to evac cluster restore.",
			name, outcome.RetentionEndTime.AsTime().Format(time.RFC3339), vm.Id)
	}
	return ""
}
