package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
)

// restoreReport is one row of the result.
type restoreReport struct {
	// Kind is "vm" or "image".
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Result is "planned", "restored", "exists" or "failed".
	Result         string `json:"result"`
	CheckpointTime string `json:"checkpoint_time,omitempty"`
	FormerAddress  string `json:"former_address,omitempty"`
	Address        string `json:"address,omitempty"`
	Error          string `json:"error,omitempty"`

	request *evacv1.RestoreBackupRequest
}

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore --object-store URL --object-store-key FILE [VM...]", Short: "Copy the VMs and images of a lost cluster from its bucket",
		Long: `Create the VMs and images of another cluster in this one, or only the named VMs. Each disk is that of its
last checkpoint, so later writes are lost. VMs get new addresses and no snapshots. Those that were running
are started. The other cluster's objects are only read. Repeating the command does what is left to do.`,
	}
	var store objectStoreFlags
	store.registerFlags(command, "`file` with the data key of the lost cluster")
	_ = command.MarkFlagRequired("object-store")
	staysStopped := command.Flags().Bool("stopped", false, "start no VM")
	isDryRun := command.Flags().Bool("dry-run", false, "only list what the bucket has")
	concurrency := command.Flags().Uint16("parallel", 32, "number of disks that are copied at one time")
	return newClientCommand(command, func(ctx context.Context, s *session, names []string) error {
		source, err := store.buildAccess(nil)
		if err != nil {
			return err
		}
		reports, err := s.planRestore(ctx, source, names)
		if err != nil {
			return err
		}
		var outcome error
		if !*isDryRun {
			errs := mapConcurrently(reports, max(int(*concurrency), 1), func(report *restoreReport) error { return s.restoreBackup(ctx, report, *staysStopped) })
			if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
				outcome = fmt.Errorf("%d of %d restores failed, and repeating the command retries them; %w", len(errs), len(reports), errs[0])
			}
		}
		return cmp.Or(s.printResult(map[string]any{"restores": reports}, func(table io.Writer) {
			printRow(table, "KIND", "NAME", "RESULT", "DISK AS OF", "FORMER ADDRESS", "ADDRESS", "ERROR")
			for _, report := range reports {
				printRow(table, report.Kind, report.Name, report.Result, report.CheckpointTime, report.FormerAddress, report.Address, report.Error)
			}
		}), outcome)
	})
}

// planRestore orders the VMs by priority, and the images last: no restored VM needs one.
func (s *session) planRestore(ctx context.Context, source *evacv1.ObjectStoreAccess, names []string) (reports []*restoreReport, err error) {
	backups, err := s.ListBackups(ctx, &evacv1.ListBackupsRequest{Source: source})
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !slices.ContainsFunc(backups.Vms, func(vm *evacv1.VM) bool { return vm.Spec.GetName() == name }) {
			return nil, newExitError(exitNotFound, "the bucket has no VM %q; --dry-run without names lists all", name)
		}
	}
	slices.SortStableFunc(backups.Vms, func(a, b *evacv1.VM) int { return cmp.Compare(b.Spec.GetPriority(), a.Spec.GetPriority()) })
	for _, vm := range backups.Vms {
		if len(names) == 0 || slices.Contains(names, vm.Spec.GetName()) {
			request := &evacv1.RestoreBackupRequest{Source: source, SourceVmId: vm.Id}
			reports = append(reports, &restoreReport{Kind: "vm", Name: cmp.Or(vm.Spec.GetName(), vm.Id), Result: "planned", FormerAddress: vm.Address, request: request})
		}
	}
	for _, image := range backups.Images {
		if len(names) == 0 {
			request := &evacv1.RestoreBackupRequest{Source: source, SourceImageId: image.Id}
			reports = append(reports, &restoreReport{Kind: "image", Name: image.Name, Result: "planned", request: request})
		}
	}
	return reports, nil
}

func (s *session) restoreBackup(ctx context.Context, report *restoreReport, staysStopped bool) error {
	report.request.Stopped = staysStopped
	response, err := s.RestoreBackup(ctx, report.request)
	if err != nil {
		report.Result, report.Error = "failed", formatError(err)
		return fmt.Errorf("%s %s: %w", report.Kind, report.Name, err)
	}
	if report.Result, report.Address = "exists", response.Vm.GetAddress(); response.Restored {
		report.Result = "restored"
	}
	if response.CheckpointTime != nil {
		report.CheckpointTime = response.CheckpointTime.AsTime().Format(time.RFC3339)
	}
	return nil
}
