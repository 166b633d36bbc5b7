package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
)

func newRetainedCommand() *cobra.Command {
	command := &cobra.Command{Use: "retained", Short: "List and delete the objects in the bucket that no VM uses"}
	command.AddCommand(newRetainedListCommand(), newRetainedDeleteCommand())
	return command
}

func newRetainedListCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List the objects that are kept although no VM uses them", Args: cobra.NoArgs,
		Long: `List the objects that the cluster keeps because they may be the only copy of something. The reasons are:

  before_recovery   checkpoints of an existing VM from before a forced recovery of its disk
  lost_disk         all objects of a VM that was deleted after the loss of its disk, for 7 days
  snapshots         snapshots of a replaced VM that no existing VM has inherited
  unlisted_vm       a VM that the cluster has lost without deleting it

For all but the first, evac cluster restore with the VM's ID brings back the last checkpoint.`,
	}, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.ListRetainedObjects(ctx, &evacv1.ListRetainedObjectsRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) {
			printRow(table, "VM ID", "NAME", "REASON", "STORED", "KEPT UNTIL")
			for _, retained := range response.Retained {
				var endTime string
				if retained.EndTime != nil {
					endTime = retained.EndTime.AsTime().Format(time.RFC3339)
				}
				printRow(table, retained.VmId, retained.Name, formatEnum(retained.Reason), units.FormatBytes(retained.StoredBytes), endTime)
			}
		})
	})
}

func newRetainedDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete VM_ID", Short: "Delete the retained objects of one VM", Args: cobra.MatchAll(cobra.ExactArgs(1), rejectEmptyArguments)}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "do not ask for confirmation; required without a terminal")
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		if err := s.requireConsent(ctx, *acceptsDataLoss, fmt.Sprintf("This deletes the retained objects of VM %q, which may be the only copy of their data.", arguments[0])); err != nil {
			return err
		}
		response, err := s.DeleteRetainedObjects(ctx, &evacv1.DeleteRetainedObjectsRequest{VmId: arguments[0], AcceptDataLoss: true})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) {
			printLine(table, "The retained objects of VM %s are deleted within a minute.", arguments[0])
		})
	})
}
