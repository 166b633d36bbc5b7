package cli

import (
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
)

const (
	vmRecoveryWarning = `Recovery rebuilds the VM's groups from a minority of their hosts and restarts the VM. Disk writes and
changes that only the lost hosts stored are gone, although they were acknowledged. If those hosts
can return, wait for them instead. With --accept-data-loss, the last resort for a lost disk is a copy
that had left its replica set.`
	catalogRecoveryWarning = `Recovery rebuilds the catalog shards that have no majority from their survivors, if any, and from the
groups of the VMs. Older events that only the lost hosts stored are gone. No VM restarts. If those
hosts can return, wait for them instead.`
	fullRecoveryWarning = `Recovery rebuilds every catalog shard and every VM group that has no majority, trusts the remaining
copy of every disk that blocks its VM, and restarts those VMs. Other VMs are not affected. Disk writes
and changes that only the lost hosts stored are gone, although they were acknowledged. If those hosts
can return, wait for them instead.`
)

func newRecoverAllCommand() *cobra.Command {
	return newRecoverCommand(&evacv1.RecoverGroupsRequest{All: true}, &cobra.Command{
		Use: "recover", Short: "Rebuild the catalog and all VMs that have lost too many hosts for good", Long: fullRecoveryWarning, Args: cobra.NoArgs,
	})
}

func newVMRecoverCommand() *cobra.Command {
	return newRecoverCommand(&evacv1.RecoverGroupsRequest{}, &cobra.Command{
		Use: "recover NAME|ID", Short: "Rebuild a VM's groups after most of their hosts are gone for good", Long: vmRecoveryWarning,
		// An empty name would select the catalog.
		Args: cobra.MatchAll(cobra.ExactArgs(1), rejectEmptyArguments), ValidArgsFunction: completeVMs,
	})
}

func newCatalogCommand() *cobra.Command {
	command := &cobra.Command{Use: "catalog", Short: "Repair the catalog of VM names and addresses"}
	command.AddCommand(newRecoverCommand(&evacv1.RecoverGroupsRequest{}, &cobra.Command{
		Use: "recover", Short: "Rebuild catalog shards after most of their hosts are gone for good", Long: catalogRecoveryWarning, Args: cobra.NoArgs,
	}))
	return command
}

// newRecoverCommand uses command.Long as the warning.
func newRecoverCommand(request *evacv1.RecoverGroupsRequest, command *cobra.Command) *cobra.Command {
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
		if len(arguments) > 0 {
			request.Vm, request.AllowFormerCopy = arguments[0], acceptsDataLoss
		}
		response, err := s.RecoverGroups(ctx, request)
		if err != nil {
			return err
		}
		err = s.printResult(response, func(table io.Writer) { printRecovery(table, response) })
		if err == nil && len(response.Failures) > 0 {
			return newExitError(exitFailed, "%d recoveries failed:\n%s", len(response.Failures), strings.Join(response.Failures, "\n"))
		}
		return err
	})
}

func printRecovery(table io.Writer, response *evacv1.RecoverGroupsResponse) {
	if len(response.RecoveredGroups) > 0 {
		printLine(table, "Groups rebuilt: %s", formatCountedNames(response.RecoveredGroups))
	} else if len(response.Failures) == 0 {
		printLine(table, "Every group has a majority; none was rebuilt.")
	}
	if response.FormerCopyHost != "" {
		printLine(table, "Adopted the former copy of the disk on %s. Nothing proves that no write was acknowledged after it left the replica set. "+
			"It may also have writes that a restart had discarded.", response.FormerCopyHost)
	}
	if len(response.RecoveredVms) > 0 {
		printLine(table, "VMs recovered: %s", formatCountedNames(response.RecoveredVms))
	}
}
