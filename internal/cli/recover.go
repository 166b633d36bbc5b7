package cli

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/recovery"
)

const (
	vmRecoveryWarning = `Recovery rebuilds the VM's groups from a minority of their hosts and restarts the VM. Disk writes and
changes that only the lost hosts stored are gone, although they were acknowledged. If those hosts
can return, wait for them instead. Only --source selects a copy of the disk that may be outdated.`
	catalogRecoveryWarning = `Recovery rebuilds the catalog shards that have no majority from their survivors, if any, and from the
groups of the VMs. Older events that only the lost hosts stored are gone. No VM restarts. If those
hosts can return, wait for them instead.`
	fullRecoveryWarning = `Recovery rebuilds every catalog shard and every VM group that has no majority, and restarts those VMs.
Other VMs are not affected. Disk writes and changes that only the lost hosts stored are gone, although
they were acknowledged. If those hosts can return, wait for them instead. A disk whose remaining copy
may be outdated needs evac vm recover --source.`
	forkDeletionWarning = `The copy has disk writes that a recovery has not kept, and that no other copy has. Deleting it
destroys them for good.`
)

func newRecoverAllCommand() *cobra.Command {
	return newRecoverCommand(&evacv1.RecoverGroupsRequest{All: true}, &cobra.Command{
		Use: "recover", Short: "Rebuild the catalog and all VMs that have lost too many hosts for good", Long: fullRecoveryWarning, Args: cobra.NoArgs,
	})
}

func newVMRecoverCommand() *cobra.Command {
	request := &evacv1.RecoverGroupsRequest{}
	command := &cobra.Command{
		Use: "recover NAME|ID", Short: "Rebuild a VM's groups after most of their hosts are gone for good", Long: vmRecoveryWarning,
		// An empty name would select the catalog.
		Args: cobra.MatchAll(cobra.ExactArgs(1), rejectEmptyArguments), ValidArgsFunction: completeVMs,
	}
	command.Flags().StringArrayVar(&request.Sources, "source", nil, "continue the disk from this `copy`, whatever other sources have: a host, or "+
		recovery.LatestCheckpointName+"; --dry-run lists them")
	return newRecoverCommand(request, command)
}

func newCatalogCommand() *cobra.Command {
	command := &cobra.Command{Use: "catalog", Short: "Repair the catalog of VM names and addresses"}
	command.AddCommand(newRecoverCommand(&evacv1.RecoverGroupsRequest{}, &cobra.Command{
		Use: "recover", Short: "Rebuild catalog shards after most of their hosts are gone for good", Long: catalogRecoveryWarning, Args: cobra.NoArgs,
	}))
	return command
}

func addDataLossFlag(command *cobra.Command) (acceptsDataLoss *bool) {
	return command.Flags().Bool("accept-data-loss", false, "do not ask for confirmation; required without a terminal")
}

// newRecoverCommand uses command.Long as the warning.
func newRecoverCommand(request *evacv1.RecoverGroupsRequest, command *cobra.Command) *cobra.Command {
	acceptsDataLoss := addDataLossFlag(command)
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "show what the recovery would do, and change nothing")
	command.Flags().StringSliceVar(&request.Ignored, "ignore", nil, "`hosts`, or "+recovery.ObjectStoreName+", that do not answer and whose data is given up")
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		if len(arguments) > 0 {
			request.Vm = arguments[0]
		}
		for index, name := range request.Ignored {
			request.Ignored[index] = strings.TrimSpace(name)
		}
		if !*acceptsDataLoss && !request.DryRun {
			if err := s.requireConsent(ctx, false, s.previewRecovery(ctx, request)+command.Long); err != nil {
				return err
			}
		}
		response, err := s.RecoverGroups(ctx, request)
		if err != nil {
			return err
		}
		err = s.printResult(response, func(table io.Writer) { printRecovery(table, request, response) })
		if err == nil && len(response.Failures) > 0 {
			return newExitError(exitFailed, "%d recoveries %s:\n%s", len(response.Failures), selectTense(request, "failed", "would fail"), strings.Join(response.Failures, "\n"))
		}
		return err
	})
}

// previewRecovery returns the result of a dry run as lines of text.
func (s *session) previewRecovery(ctx context.Context, request *evacv1.RecoverGroupsRequest) string {
	var text strings.Builder
	request = proto.CloneOf(request)
	request.DryRun = true
	response, err := s.RecoverGroups(ctx, request)
	if err != nil {
		printLine(&text, "The plan of the recovery is not known: %v", err)
		return text.String()
	}
	printRecovery(&text, request, response)
	for _, failure := range response.Failures {
		printLine(&text, "Would fail: %s", failure)
	}
	return text.String()
}

func selectTense(request *evacv1.RecoverGroupsRequest, done, planned string) string {
	if request.DryRun {
		return planned
	}
	return done
}

func printRecovery(output io.Writer, request *evacv1.RecoverGroupsRequest, response *evacv1.RecoverGroupsResponse) {
	if len(response.RecoveredGroups) > 0 {
		printLine(output, "Groups %s: %s", selectTense(request, "rebuilt", "to rebuild"), formatCountedNames(response.RecoveredGroups))
	} else if len(response.Failures) == 0 {
		printLine(output, "Every group has a majority; none %s rebuilt.", selectTense(request, "was", "would be"))
	}
	if len(response.RecoveredVms) > 0 {
		printLine(output, "VMs %s: %s", selectTense(request, "recovered", "to recover"), formatCountedNames(response.RecoveredVms))
	}
	for _, plan := range response.Plans {
		printPlan(output, request, plan)
	}
	for _, warning := range response.Warnings {
		printLine(output, "%s", warning)
	}
}

// printPlan is silent for an ordinary recovery among many.
func printPlan(output io.Writer, request *evacv1.RecoverGroupsRequest, plan *evacv1.RecoveryPlan) {
	action := recovery.Action(plan.Action)
	if action == recovery.ActionDelete {
		printLine(output, "VM %s had been deleted, and %s removed again.", plan.Vm, selectTense(request, "is", "would be"))
	}
	if plan.Source != "" && (request.DryRun || request.Vm != "") {
		printLine(output, "The disk of VM %s %s from the copy %s.", plan.Vm, selectTense(request, "continues", "would continue"), plan.Source)
	}
	for _, loss := range plan.Losses {
		printLine(output, "VM %s: %s.", plan.Vm, loss)
	}
	needsChoice := slices.Contains([]recovery.Action{recovery.ActionBlock, recovery.ActionAwaitDisk}, action)
	if len(plan.Copies) > 0 && request.DryRun && (needsChoice || request.Vm != "") {
		printLine(output, "Copies of the disk of VM %s:", plan.Vm)
		for _, described := range plan.Copies {
			printLine(output, "  %s %s", described.Name, described.Description)
		}
	}
}

func newVMDismissCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "dismiss NAME|ID", Short: "Accept the loss of a VM that a recovery has reported as missing", Args: cobra.MatchAll(cobra.ExactArgs(1), rejectEmptyArguments),
		Long: "Accept the loss of a VM that a recovery has reported as missing. That ends its problem in evac status.\nIts objects stay in the object store, so it can still be restored.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		response, err := s.DismissMissingVM(ctx, &evacv1.DismissMissingVMRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printLine(table, "Dismissed the missing VM with ID %s.", response.VmId) })
	})
}

func newDeleteForkCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete-fork NAME HOST", Short: "Delete a copy of a VM's disk that a recovery has not kept", Long: forkDeletionWarning,
		Args: cobra.MatchAll(cobra.ExactArgs(2), rejectEmptyArguments),
	}
	acceptsDataLoss := addDataLossFlag(command)
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		if err := s.requireConsent(ctx, *acceptsDataLoss, forkDeletionWarning); err != nil {
			return err
		}
		response, err := s.DeleteForkedCopy(ctx, &evacv1.DeleteForkedCopyRequest{Name: arguments[0], Host: arguments[1]})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) {
			printLine(table, "Deleted the forked copy of the disk of VM %s on host %s.", arguments[0], arguments[1])
		})
	})
}
