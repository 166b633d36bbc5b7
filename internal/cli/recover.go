package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
)

const (
	vmRecoveryWarning = `Recovery rebuilds the VM's groups from a minority of their hosts and restarts the VM. Disk writes and
changes that only the lost hosts stored are gone, although they were acknowledged. If those hosts
can return, wait for them instead.`
	catalogRecoveryWarning = `Recovery rebuilds the catalog shards that have no majority from their survivors. Creations, deletions
and events that only the lost hosts stored are gone, although they were acknowledged. If those hosts
can return, wait for them instead.`
)

func newVMRecoverCommand() *cobra.Command {
	return newRecoverCommand(&cobra.Command{
		Use: "recover NAME", Short: "Rebuild a VM's groups after most of their hosts are gone for good", Long: vmRecoveryWarning,
		// An empty name would select the catalog.
		Args: cobra.MatchAll(cobra.ExactArgs(1), rejectEmptyArguments), ValidArgsFunction: completeVMs,
	})
}

func newCatalogCommand() *cobra.Command {
	command := &cobra.Command{Use: "catalog", Short: "Repair the catalog of VM names and addresses"}
	command.AddCommand(newRecoverCommand(&cobra.Command{
		Use: "recover", Short: "Rebuild catalog shards after most of their hosts are gone for good", Long: catalogRecoveryWarning, Args: cobra.NoArgs,
	}))
	return command
}

// newRecoverCommand uses command.Long as the warning.
func newRecoverCommand(command *cobra.Command) *cobra.Command {
	var acceptsDataLoss bool
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "do not ask for confirmation; required without a terminal")
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		if !acceptsDataLoss && getTerminalSize(s.input) == nil {
			return newExitError(exitConflict, "%s\nTo proceed, add --accept-data-loss.", command.Long)
		} else if !acceptsDataLoss {
			if err := s.askConfirmation(ctx, command.Long); err != nil {
				return err
			}
		}
		request := &evacv1.RecoverGroupsRequest{}
		if len(arguments) > 0 {
			request.Vm = arguments[0]
		}
		response, err := s.RecoverGroups(ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) {
			if len(response.RecoveredGroups) == 0 {
				printLine(table, "Every group has a majority; none was rebuilt.")
			} else {
				printLine(table, "Groups rebuilt: %s", formatCountedNames(response.RecoveredGroups))
			}
		})
	})
}
