package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
)

// defaultSnapshotLayout has microseconds, because a command that repeats a name returns the earlier snapshot.
const defaultSnapshotLayout = "20060102T150405.000000Z"

func newVMSnapshotCommand() *cobra.Command {
	command := &cobra.Command{Use: "snapshot", Short: "Keep and restore states of a VM's disk in the object store"}
	command.AddCommand(newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotRestoreCommand(), newSnapshotExportCommand(), newSnapshotDeleteCommand())
	return command
}

// addScheduleFlags returns a function that applies the given flags to the snapshot schedule of a spec.
func addScheduleFlags(command *cobra.Command) (applyFlags func(*evacv1.VMSpec)) {
	var interval time.Duration
	addDurationFlag(command, &interval, "snapshot-interval", 0, "snapshot the running VM this often; 0 for never")
	keepCount := command.Flags().Int32("snapshot-keep", vmrecord.DefaultSnapshotKeepCount, "number of scheduled snapshots to keep")
	rejectZeroValue(command, "snapshot-keep", "0")
	return func(spec *evacv1.VMSpec) {
		schedule := apiserver.ParseSnapshotSchedule(spec.SnapshotSchedule)
		if interval != 0 {
			schedule.Interval = interval
		} else if command.Flags().Changed("snapshot-interval") {
			schedule = vmrecord.SnapshotSchedule{}
		}
		if command.Flags().Changed("snapshot-keep") {
			schedule.KeepCount = int(*keepCount)
		}
		spec.SnapshotSchedule = apiserver.ConvertSnapshotSchedule(schedule)
	}
}

func (s *session) printSnapshots(response any, snapshots ...*evacv1.Snapshot) error {
	return s.printResult(response, func(table io.Writer) {
		printRow(table, "SNAPSHOT", "DISK AS OF", "STORED", "STATE")
		for _, snapshot := range snapshots {
			printRow(table, snapshot.Name, snapshot.Time.AsTime().Format(time.RFC3339), units.FormatBytes(snapshot.StoredBytes), formatEnum(snapshot.State))
		}
	})
}

func newSnapshotCreateCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "create VM [SNAPSHOT]", Short: "Snapshot the disk of a running or stopped VM", Args: cobra.RangeArgs(1, 2), ValidArgsFunction: completeVMs,
		Long: "Store the disk as of one acknowledged write, as a power loss would leave it. The guest is not paused.\n" +
			"The default name is the current time. If the VM has a snapshot of that name, nothing changes.\n" +
			"The command succeeds only after the cluster has read the whole snapshot back, which takes as long as a download of the disk.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		arguments = append(arguments, time.Now().UTC().Format(defaultSnapshotLayout))
		response, err := s.CreateSnapshot(ctx, &evacv1.CreateSnapshotRequest{Name: arguments[0], Snapshot: arguments[1]})
		if err != nil {
			return err
		}
		return s.printSnapshots(response, response.Snapshot)
	})
}

func newSnapshotListCommand() *cobra.Command {
	return newSingleVMCommand(&cobra.Command{
		Use: "list VM", Aliases: []string{"ls"}, Short: "List the snapshots of a VM",
		Long: "List the snapshots of a VM, oldest first, with those of the VMs that it has replaced.\nThey share objects, so their stored sizes overlap. The state is unverified, verified or damaged.",
	}, func(ctx context.Context, s *session, name string) error {
		response, err := s.ListSnapshots(ctx, &evacv1.ListSnapshotsRequest{Name: name})
		if err != nil {
			return err
		}
		return s.printSnapshots(response, response.Snapshots...)
	})
}

// newDestructiveSnapshotCommand runs run on the snapshot as it was before the prompt. warning has the VM and the snapshot as operands.
func newDestructiveSnapshotCommand(command *cobra.Command, warning string, run func(ctx context.Context, s *session, vmName, vmID string, snapshot *evacv1.Snapshot) error) *cobra.Command {
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask for confirmation on a terminal")
	command.Args, command.ValidArgsFunction = cobra.ExactArgs(2), completeVMs
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		snapshot, vmID, err := s.FindSnapshot(ctx, arguments[0], arguments[1])
		if err == nil && !*isConfirmed && getTerminalSize(s.input) != nil {
			err = s.askConfirmation(ctx, fmt.Sprintf(warning, arguments[0], snapshot.Name))
		}
		if err != nil {
			return err
		}
		return run(ctx, s, arguments[0], vmID, snapshot)
	})
}

func newSnapshotRestoreCommand() *cobra.Command {
	return newDestructiveSnapshotCommand(&cobra.Command{
		Use: "restore VM SNAPSHOT", Short: "Overwrite the disk of a VM with a snapshot",
		Long: "Overwrite the disk with a snapshot. A running VM is stopped, which loses its memory, and started again.\n" +
			"The VM keeps its address and all its snapshots. A damaged snapshot leaves the disk as it was.\n" +
			"After an interrupted copy the VM cannot start, and the snapshot cannot be deleted, until a restore or import completes.",
	}, "This stops VM %q, and discards what it has written since snapshot %q.", func(ctx context.Context, s *session, name, vmID string, snapshot *evacv1.Snapshot) error {
		// The first call tests the snapshot's objects before it refuses a running VM.
		request := &evacv1.RestoreSnapshotRequest{Name: name, VmId: vmID, Snapshot: snapshot.Name, Version: snapshot.Version}
		response, err := s.RestoreSnapshot(ctx, request)
		if err == nil {
			return s.printVMs(response, response.Vm)
		}
		current, readErr := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name})
		if client.GetRefusal(err) != client.RefusalNotStopped || readErr != nil || isStopped(current.Vm) {
			return err
		}
		stopped, err := s.StopVM(ctx, &evacv1.StopVMRequest{Name: name, VmId: vmID})
		if err != nil {
			return err
		}
		request.Revision = stopped.Vm.Revision
		if response, err = s.RestoreSnapshot(ctx, request); err != nil {
			return s.undoStop(ctx, stopped.Vm, err)
		}
		started, err := s.StartVM(ctx, &evacv1.StartVMRequest{Name: name, VmId: vmID, Revision: response.Vm.Revision})
		if err != nil {
			return fmt.Errorf("the disk of VM %s is restored, but it was not started: %w", name, err)
		}
		return cmp.Or(s.printVMs(started, started.Vm), checkRunning(started.Vm))
	})
}

// undoStop starts stopped again after the failed restore of its disk, also if ctx has ended. The start needs the revision of the
// stop, so it is refused if an import has begun, and otherwise keeps a delayed one from beginning.
func (s *session) undoStop(ctx context.Context, stopped *evacv1.VM, restoreErr error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bootTimeout)
	defer cancel()
	name := stopped.Spec.GetName()
	if _, err := s.StartVM(ctx, &evacv1.StartVMRequest{Name: name, VmId: stopped.Id, Revision: stopped.Revision}); err != nil {
		return fmt.Errorf("VM %s is stopped, and needs evac vm start %[1]s after a repetition: %w", name, restoreErr)
	}
	return fmt.Errorf("VM %s was started again with its unchanged disk: %w", name, restoreErr)
}

func newSnapshotDeleteCommand() *cobra.Command {
	return newDestructiveSnapshotCommand(&cobra.Command{Use: "delete VM SNAPSHOT", Short: "Delete a snapshot"}, "This deletes snapshot %[2]q of VM %[1]q.",
		func(ctx context.Context, s *session, name, vmID string, snapshot *evacv1.Snapshot) error {
			response, err := s.DeleteSnapshot(ctx, &evacv1.DeleteSnapshotRequest{Name: name, VmId: vmID, Snapshot: snapshot.Name, Version: snapshot.Version})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printLine(table, "%s deleted", snapshot.Name) })
		})
}

func newSnapshotExportCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "export VM SNAPSHOT FILE", Short: "Write a snapshot to a new raw image", Args: cobra.MatchAll(cobra.ExactArgs(3), rejectEmptyArguments),
		Long: "Write a snapshot to a new, sparse raw image while the VM runs.\nFILE appears only when it is complete, and never replaces another file.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		if err := s.exportImage(ctx, arguments[0], arguments[1], arguments[2]); err != nil {
			return err
		}
		return s.printResult(&evacv1.ExportDiskResponse{}, func(table io.Writer) { printLine(table, "%s exported to %s", arguments[1], arguments[2]) })
	})
}
