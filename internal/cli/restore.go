package cli

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
)

// restoreReport is one row of the result.
type restoreReport struct {
	// Kind is "vm" or "image".
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Result is "planned", "restored", "exists", "skipped" or "failed".
	Result         string `json:"result"`
	CheckpointTime string `json:"checkpoint_time,omitempty"`
	UploadTime     string `json:"upload_time,omitempty"`
	FormerAddress  string `json:"former_address,omitempty"`
	Address        string `json:"address,omitempty"`
	Error          string `json:"error,omitempty"`
	// Warning describes a difference from the former VM that is no failure.
	Warning string `json:"warning,omitempty"`

	requestedAddress string
	err              error
	// request is nil if the row has failed before its restore.
	request *evacv1.RestoreBackupRequest
	// vm is nil unless the restore of a VM has succeeded.
	vm *evacv1.VM
}

func (r *restoreReport) formatDiskTime() string {
	if r.UploadTime != "" {
		return "before " + r.UploadTime
	}
	return r.CheckpointTime
}

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore --object-store URL --object-store-key FILE [VM...]", Short: "Copy the VMs and images of a lost cluster from its bucket",
		Long: `Create the VMs and images of another cluster in this one, or only the VMs with the given names or former IDs.
Each disk is that of its last checkpoint, so later writes are lost.
VMs get no snapshots, and new addresses unless they request one.
Those that were running are started, and the command fails unless they run.
One whose last checkpoint cannot be restored is reported and stays stopped. So do all while the other
cluster still writes its heartbeat, which the command watches for 20 s unless --stopped is given.
The other cluster's objects are only read. Repeating the command does what is left to do.`,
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
		// A VM without a requested address could be given that of another.
		for _, requestsAddress := range []bool{true, false} {
			selected := slices.DeleteFunc(slices.Clone(reports), func(report *restoreReport) bool {
				return *isDryRun || report.request == nil || (report.requestedAddress != "") != requestsAddress
			})
			mapConcurrently(selected, max(int(*concurrency), 1), func(report *restoreReport) error { return s.restoreBackup(ctx, report, *staysStopped) })
		}
		if deadline := time.Now().Add(bootTimeout); !*staysStopped {
			mapConcurrently(reports, maxConcurrentChanges, func(report *restoreReport) error { return s.verifyRestoredStart(ctx, report, deadline) })
		}
		if slices.ContainsFunc(reports, func(report *restoreReport) bool { return report.vm != nil }) {
			printLine(s.messages, "The bucket cannot show a write, a change or a deletion that it has not received or has lost. Check the VMs and the times of their disks.")
			if *staysStopped {
				printLine(s.messages, "With --stopped the other cluster may still run. Once it is off, repeat the command to get its last checkpoints.")
			}
		}
		var outcome error
		if failed := slices.DeleteFunc(slices.Clone(reports), func(report *restoreReport) bool { return report.err == nil }); len(failed) > 0 {
			outcome = fmt.Errorf("%d of %d restores failed, and repeating the command retries them; %s %s: %w", len(failed), len(reports), failed[0].Kind, failed[0].Name, failed[0].err)
		}
		return cmp.Or(s.printResult(map[string]any{"restores": reports}, func(table io.Writer) {
			printRow(table, "KIND", "NAME", "RESULT", "DISK AS OF", "FORMER ADDRESS", "ADDRESS", "ERROR")
			for _, report := range reports {
				printRow(table, report.Kind, report.Name, report.Result, report.formatDiskTime(), report.FormerAddress, report.Address, cmp.Or(report.Error, report.Warning))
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
	backups.Vms = append(backups.Vms, backups.EarlierVms...)
	for _, omitted := range []struct {
		vms     []*evacv1.VM
		warning string
	}{
		{backups.CopiedVms, "its cluster had restored this VM %s; name its ID to restore it again"},
		{backups.DeletedVms, "VM %s was deleted or replaced, and the bucket retains a checkpoint; name its ID to restore it"},
	} {
		for _, vm := range omitted.vms {
			if name := vm.Spec.GetName(); slices.Contains(names, vm.Id) {
				backups.Vms = append(backups.Vms, vm)
			} else if len(names) == 0 || slices.Contains(names, name) {
				reports = append(reports, &restoreReport{Kind: "vm", Name: vm.Id, Result: "skipped", Warning: fmt.Sprintf(omitted.warning, name)})
			}
		}
	}
	for _, name := range names {
		if slices.ContainsFunc(backups.Vms, func(vm *evacv1.VM) bool { return vm.Spec.GetName() == name || vm.Id == name }) {
			continue
		} else if len(backups.VmErrors) == 0 {
			return nil, newExitError(exitNotFound, "the bucket has no VM %q; --dry-run without names lists all", name)
		}
		reports = append(reports, newUnreadableReport("vm", name, fmt.Sprintf("it may be one of %d VMs whose specs cannot be read: %s",
			len(backups.VmErrors), backups.VmErrors[slices.Min(slices.Collect(maps.Keys(backups.VmErrors)))])))
	}
	newNames := chooseConflictNames(backups.EarlierVms, names)
	slices.SortStableFunc(backups.Vms, func(a, b *evacv1.VM) int { return cmp.Compare(b.Spec.GetPriority(), a.Spec.GetPriority()) })
	for _, vm := range backups.Vms {
		if cause, isUnreadable := backups.VmErrors[vm.Id]; isUnreadable && (len(names) == 0 || slices.Contains(names, vm.Id)) {
			reports = append(reports, newUnreadableReport("vm", vm.Id, cause))
		} else if !isUnreadable && (len(names) == 0 || slices.Contains(names, vm.Spec.GetName()) || slices.Contains(names, vm.Id)) {
			request := &evacv1.RestoreBackupRequest{Source: source, SourceVmId: vm.Id, NewName: newNames[vm.Id]}
			reports = append(reports, &restoreReport{Kind: "vm", Name: cmp.Or(request.NewName, vm.Spec.GetName()), Result: "planned", FormerAddress: vm.Address, requestedAddress: vm.Spec.GetAddress(), request: request})
		}
	}
	for _, image := range backups.Images {
		if len(names) == 0 {
			request := &evacv1.RestoreBackupRequest{Source: source, SourceImageId: image.Id}
			reports = append(reports, &restoreReport{Kind: "image", Name: image.Name, Result: "planned", request: request})
		}
	}
	if backups.ImagesError != "" && len(names) == 0 {
		reports = append(reports, newUnreadableReport("image", "*", backups.ImagesError))
	}
	return reports, nil
}

// chooseConflictNames returns, by ID, new names for vms, except those of selectedIDs.
// A repetition chooses the same names.
func chooseConflictNames(vms []*evacv1.VM, selectedIDs []string) map[string]string {
	newNames := map[string]string{}
	for _, vm := range vms {
		if !slices.Contains(selectedIDs, vm.Id) {
			newNames[vm.Id] = catalog.FormatConflictName(vm.Spec.GetName(), 1+int(crc32.ChecksumIEEE([]byte(vm.Id))%1e6))
		}
	}
	return newNames
}

func newUnreadableReport(kind, name, cause string) *restoreReport {
	return &restoreReport{Kind: kind, Name: name, Result: "failed", Error: cause, err: newExitError(exitUnavailable, "%s", cause)}
}

func (s *session) restoreBackup(ctx context.Context, report *restoreReport, staysStopped bool) error {
	report.request.Stopped = staysStopped || report.request.NewName != ""
	response, err := s.RestoreBackup(ctx, report.request)
	if err != nil {
		report.Result, report.Error, report.err = "failed", formatError(err), err
		return err
	}
	report.vm = response.Vm
	if report.requestedAddress != "" && report.requestedAddress != response.Vm.GetAddress() {
		report.Warning = fmt.Sprintf("the requested address %s is taken or outside the VM network, and was replaced", report.requestedAddress)
	}
	if report.Result, report.Address = "exists", response.Vm.GetAddress(); response.Restored {
		report.Result = "restored"
	}
	if response.CheckpointTime != nil {
		report.CheckpointTime = response.CheckpointTime.AsTime().Format(time.RFC3339)
	} else if response.UploadTime != nil {
		report.UploadTime = response.UploadTime.AsTime().Format(time.RFC3339)
	}
	if report.request.NewName != "" && response.Vm.GetBootId() == "" {
		report.err = newExitError(exitConflict, "a later VM has the name of the lost VM %s, which stays stopped; evac vm start %s accepts that", report.request.SourceVmId, report.Name)
		report.Error = formatError(report.err)
	}
	return nil
}

// verifyRestoredStart sets the error of report if its VM should run, and does not by deadline. The disk stays restored.
func (s *session) verifyRestoredStart(ctx context.Context, report *restoreReport, deadline time.Time) error {
	if report.vm == nil || isStopped(report.vm) {
		return nil
	}
	if report.err = s.waitUntilRunning(ctx, report.vm, deadline); report.err != nil {
		report.Error = formatError(report.err)
	}
	return report.err
}
