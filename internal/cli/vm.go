package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/base/workqueue"
	"evac/internal/cli/diskimage"
	"evac/internal/cli/manifest"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/rollout"
)

const (
	defaultDriver = "process"
	// bootTimeout is how long vm create waits for the guest to run.
	bootTimeout      = time.Minute
	bootPollInterval = 20 * time.Millisecond
)

func newVMCommand() *cobra.Command {
	command := &cobra.Command{Use: "vm", Short: "Create, inspect and move VMs"}
	command.AddCommand(newVMCreateCommand(), newVMListCommand(), newVMShowCommand(), newVMTopCommand(), newVMUpdateCommand(), newVMMigrateCommand(),
		newVMStopCommand(), newVMStartCommand(), newVMRestartCommand(), newVMDrainCommand(), newVMDeleteCommand(), newVMRecoverCommand(), newVMDismissCommand(), newVMConsoleCommand(), newVMDiskCommand(), newVMSnapshotCommand())
	return command
}

// newSingleVMCommand returns a client command whose argument is the name of an existing VM.
func newSingleVMCommand(command *cobra.Command, run func(ctx context.Context, s *session, name string) error) *cobra.Command {
	command.Args, command.ValidArgsFunction = cobra.ExactArgs(1), completeVMs
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error { return run(ctx, s, arguments[0]) })
}

func addPlacementFlags(command *cobra.Command, spec *evacv1.VMSpec) {
	flags := command.Flags()
	flags.Int32Var(&spec.Priority, "priority", 0, "higher priorities are saved first when not every VM can be")
	flags.VarP(newPairsFlag(&spec.Labels), "label", "l", "label as `key=value`; repeatable")
	flags.StringVar(&spec.AntiAffinityGroup, "anti-affinity", "", "VMs of one `group` are kept on different hosts, and spread over zones")
}

func newVMCreateCommand() *cobra.Command {
	spec := &evacv1.VMSpec{MemoryBytes: 64 << 20, DiskBytes: 1 << 30}
	request := &evacv1.CreateVMRequest{Spec: spec}
	var source diskimage.Source
	var applyFailureFlags, applyScheduleFlags func(*evacv1.VMSpec)
	var command *cobra.Command
	command = newClientCommand(&cobra.Command{
		Use: "create NAME", Short: "Create a VM and start it", Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		Long:    "Create a VM and wait until it runs. Repeating the command with the same settings changes nothing,\nbut redoes an import of --image that did not complete. evac vm disk import lists the image formats.",
		Example: "  evac vm create lobby-1 --memory 4GiB --disk 100GiB --label app=lobby --anti-affinity lobby\n  evac vm create db-1 --driver qemu --memory 1GiB --disk 8GiB --image debian.raw",
	}, func(ctx context.Context, s *session, arguments []string) (err error) {
		spec.Name, spec.Driver = arguments[0], strings.ToLower(spec.Driver)
		if spec.Image != "" && !command.Flags().Changed("driver") && !request.Stopped {
			return newExitError(exitUsage, "the default driver does not boot --from-image; add --driver qemu, or --driver process to give the image to the synthetic guest as data")
		}
		applyFailureFlags(spec)
		applyScheduleFlags(spec)
		var response *evacv1.CreateVMResponse
		if source.Path == "" {
			response, err = s.CreateVM(ctx, request)
		} else {
			response, err = s.createVMFromImage(ctx, request, source)
		}
		if err != nil {
			return err
		}
		if !response.Created {
			printLine(s.messages, "VM %s already exists with these settings.", spec.Name)
		}
		deadline := time.Now().Add(bootTimeout)
		if response.Vm, err = s.waitWhileStarting(ctx, response.Vm); err != nil {
			return err
		}
		if err := s.printVMs(response, response.Vm); err != nil || request.Stopped || !response.Created && isStopped(response.Vm) {
			return err
		} else if !response.Created {
			return s.waitUntilRunning(ctx, response.Vm, deadline)
		}
		return checkRunning(response.Vm)
	})
	flags := command.Flags()
	flags.Var(newVMSizeFlag(&spec.MemoryBytes), "memory", "memory size")
	flags.Var(newVMSizeFlag(&spec.DiskBytes), "disk", "disk size")
	flags.StringVar(&spec.Driver, "driver", defaultDriver, "`name` of the driver that runs the guest: process or qemu")
	flags.StringVar(&source.Path, "image", "", "disk image `file` to import before the first boot; needs --driver qemu or --stopped")
	addRawFlag(command, &source)
	flags.BoolVar(&request.Stopped, "stopped", false, "do not start the VM")
	flags.Var(newOptionsFlag(&spec.DriverOptions), "option", "driver option as `key=value`; repeatable")
	addPlacementFlags(command, spec)
	flags.StringVar(&spec.Image, "from-image", "", "`name` of an image of evac image import, with which the disk starts at once; needs --driver or --stopped")
	command.MarkFlagsMutuallyExclusive("image", "from-image")
	rejectZeroValue(command, "image", "")
	rejectZeroValue(command, "from-image", "")
	applyFailureFlags, applyScheduleFlags = addFailureFlags(command), addScheduleFlags(command)
	return command
}

// waitWhileStarting returns the latest state of a new VM, after at most bootTimeout.
func (s *session) waitWhileStarting(ctx context.Context, vm *evacv1.VM) (*evacv1.VM, error) {
	return s.waitForStart(ctx, vm, time.Now().Add(bootTimeout), func(vm *evacv1.VM) bool { return vm.State != evacv1.VMState_VM_STATE_STARTING })
}

// waitUntilRunning fails unless listed, which may be waiting for a host or a restart, runs by deadline.
func (s *session) waitUntilRunning(ctx context.Context, listed *evacv1.VM, deadline time.Time) error {
	vm, err := s.waitForStart(ctx, listed, deadline, func(vm *evacv1.VM) bool {
		return vm != listed && lacksCapacity(vm) || !slices.Contains(startingStates, vm.State) && !vm.Restarting
	})
	return cmp.Or(err, checkRunning(vm))
}

// waitForStart returns the first state of vm that hasStartEnded accepts, or the latest one at deadline.
func (s *session) waitForStart(ctx context.Context, vm *evacv1.VM, deadline time.Time, hasStartEnded func(*evacv1.VM) bool) (*evacv1.VM, error) {
	startTime := time.Now()
	for hasTime := true; hasTime && !hasStartEnded(vm); hasTime = time.Now().Before(deadline) {
		// A long start is polled less often, because a manifest waits for many at once.
		if err := workqueue.Sleep(ctx, min(max(time.Since(startTime)/4, bootPollInterval), 10*bootPollInterval)); err != nil {
			return vm, fmt.Errorf("VM %s exists but is still starting: %w", vm.Spec.Name, err)
		}
		var err error
		if vm, err = s.refreshVM(ctx, vm); err != nil {
			return vm, err
		}
	}
	return vm, nil
}

// refreshVM fails only if vm has been deleted. Without an answer it returns vm.
func (s *session) refreshVM(ctx context.Context, vm *evacv1.VM) (*evacv1.VM, error) {
	current, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: vm.Spec.Name})
	if connect.CodeOf(err) == connect.CodeNotFound || err == nil && current.Vm.Id != vm.Id {
		return vm, connect.NewError(connect.CodeNotFound, fmt.Errorf("VM %s has been deleted or replaced", vm.Spec.Name))
	} else if err != nil {
		return vm, nil //nolint:nilerr // The caller polls again.
	}
	return current.Vm, nil
}

func isRunning(vm *evacv1.VM) bool { return rollout.IsRunning(vm) }

func checkRunning(vm *evacv1.VM) error {
	if isRunning(vm) {
		return nil
	}
	return newExitError(getStartFailureStatus(vm), "VM %s is %s; see evac events --vm %[1]s", vm.Spec.Name, describeVMState(vm))
}

// lacksCapacity reports whether the placement of vm has found no host.
func lacksCapacity(vm *evacv1.VM) bool {
	return (vm.State == evacv1.VMState_VM_STATE_PENDING || vm.State == evacv1.VMState_VM_STATE_SUSPENDED) && strings.Contains(vm.StateReason, placement.ErrNoCapacity.Error())
}

// getStartFailureStatus returns the exit status for a vm that should run and does not.
func getStartFailureStatus(vm *evacv1.VM) int {
	if lacksCapacity(vm) {
		return exitNoCapacity
	}
	return exitFailed
}

func describeVMState(vm *evacv1.VM) string {
	switch {
	case vm.MigrationTarget != "":
		return formatEnum(vm.State) + " to " + vm.MigrationTarget
	case vm.Restarting:
		return formatEnum(vm.State) + " for a restart"
	case vm.StateReason != "":
		return formatEnum(vm.State) + " (" + vm.StateReason + ")"
	}
	return formatEnum(vm.State)
}

// printVMs prints response as JSON, or else vms as a table.
func (s *session) printVMs(response any, vms ...*evacv1.VM) error {
	return s.printResult(response, func(table io.Writer) {
		printRow(table, "NAME", "STATE", "HOST", "ADDRESS", "MEMORY", "DISK", "PRIORITY", "LABELS")
		for _, vm := range vms {
			printRow(table, vm.Spec.Name, formatEnum(vm.State), vm.Host, vm.Address,
				units.FormatBytes(vm.Spec.MemoryBytes), units.FormatBytes(vm.Spec.DiskBytes), vm.Spec.Priority, formatPairs(vm.Spec.Labels))
		}
	})
}

func newVMListCommand() *cobra.Command {
	request := &evacv1.ListVMsRequest{AllowPartial: true}
	var state string
	command := newClientCommand(&cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List VMs", Args: cobra.NoArgs,
		Long: "List the VMs that match all filters. The list can lag by about a second; evac vm show is current.\nWhile catalog shards are unavailable, it lists the VMs of the others and exits with status 6.",
	}, func(ctx context.Context, s *session, _ []string) error {
		request.State = evacv1.VMState(evacv1.VMState_value["VM_STATE_"+strings.ToUpper(state)])
		response, err := s.ListVMs(ctx, request)
		if err == nil && len(response.UnavailableCatalogShards) == 0 {
			err = s.validateHostFilter(ctx, request.Host, len(response.Vms))
		}
		if err != nil {
			return err
		}
		return cmp.Or(s.printVMs(response, response.Vms...), newIncompleteListError(response.UnavailableCatalogShards))
	})
	command.Flags().StringVar(&request.Host, "host", "", "only VMs on this `host`")
	command.Flags().VarP(newSelectorFlag(&request.Labels), "label", "l", "only VMs with this `key=value`; repeatable")
	addChoiceFlag(command, &state, "state", "", "only VMs in this state", append([]string{""}, listEnumNames(evacv1.VMState_name)...)...)
	rejectRepetition(command, "host", "state")
	registerCompletion(command, "host", completeHosts)
	return command
}

func newVMShowCommand() *cobra.Command {
	return newSingleVMCommand(&cobra.Command{Use: "show NAME", Short: "Show a VM with its disk replicas and groups"},
		func(ctx context.Context, s *session, name string) error {
			response, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name, IncludeActivity: true})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printVMDetail(table, response.Vm) })
		})
}

func printVMDetail(table io.Writer, vm *evacv1.VM) {
	printRow(table, "Name:", vm.Spec.Name)
	printRow(table, "State:", describeVMState(vm))
	printRow(table, "Host:", vm.Host)
	printRow(table, "Address:", vm.Address)
	printRow(table, "Home zone:", describeHomeZone(vm))
	printPublicAccess(table, vm)
	printRow(table, "Memory:", units.FormatBytes(vm.Spec.MemoryBytes))
	printRow(table, "Disk:", units.FormatBytes(vm.Spec.DiskBytes))
	if vm.ActiveSpec != nil {
		printRow(table, "At the next restart:", strings.Join(manifest.ListResourceChanges(vm.ActiveSpec, vm.Spec), ", "))
	}
	printRow(table, "Priority:", vm.Spec.Priority)
	printRow(table, "Labels:", formatPairs(vm.Spec.Labels))
	printRow(table, "Anti-affinity:", vm.Spec.AntiAffinityGroup)
	printRow(table, "Driver:", strings.TrimSpace(vm.Spec.Driver+" "+formatPairs(vm.Spec.DriverOptions)))
	printRow(table, "Ingress:", cmp.Or(strings.Join(vm.Spec.Ingress, "; "), "all"))
	printRow(table, "Probe:", apiserver.ParseProbe(vm.Spec.Probe).String())
	printRow(table, "Failover timeout:", vmrecord.Spec{FailoverTimeout: vm.Spec.FailoverTimeout.AsDuration()}.GetFailoverTimeout())
	printRow(table, "Suspend timeout:", vmrecord.Spec{SuspendTimeout: apiserver.ParseSuspendTimeout(vm.Spec.SuspendTimeout)}.GetSuspendTimeout())
	printRow(table, "Image:", vm.Spec.Image)
	if vm.Rollout != nil {
		printRow(table, "Rollout:", rollout.DescribePhase(vm.Rollout))
	}
	printRow(table, "Snapshots:", apiserver.ParseSnapshotSchedule(vm.Spec.SnapshotSchedule).String())
	printRow(table, "Created:", vm.CreateTime.AsTime().Format(time.RFC3339))
	printRow(table, "Epoch:", vm.Epoch)
	printRow(table, "Boot ID:", vm.BootId)
	printActivityTotals(table, vm.Activity)
	printRow(table, "Standby host:", vm.StandbyHolder)
	for _, replica := range vm.DiskReplicas {
		printRow(table, "Disk replica:", fmt.Sprintf("%s (zone %s, %s)", replica.Host, replica.Zone, describeReplicaState(replica)))
	}
	for _, group := range vm.Groups {
		description := "no answer"
		if group.Leader != "" {
			description = fmt.Sprintf("leader %s; voters %s", group.Leader, formatNames(group.Voters))
		}
		if len(group.Learners) > 0 {
			description += "; learners " + formatNames(group.Learners)
		}
		printRow(table, "Group "+group.Kind+":", description)
	}
}

func newVMUpdateCommand() *cobra.Command {
	changes := &evacv1.VMSpec{}
	var removedLabels, removedOptions []string
	command := &cobra.Command{
		Use: "update NAME", Short: "Change the settings or the resources of a VM",
		Long: "Change the settings that the flags name. The VM keeps running. If its host then has two VMs of one\nanti-affinity group, one of them is moved. Memory, disk size and options take effect at the next restart.",
	}
	flags := command.Flags()
	addPlacementFlags(command, changes)
	applyFailureFlags, applyScheduleFlags := addFailureFlags(command), addScheduleFlags(command)
	flags.Lookup("address").Usage = "the VM's current `address`, to keep it reserved for 30 days after its deletion, or empty; only a replacement changes it"
	flags.Lookup("zone").Usage = "the VM's current home `zone`, or empty; only a replacement changes it"
	flags.Var((*keysFlag)(&removedLabels), "remove-label", "`key` of a label to remove; repeatable")
	flags.Var(newVMSizeFlag(&changes.MemoryBytes), "memory", "memory size")
	flags.Var(newVMSizeFlag(&changes.DiskBytes), "disk", "disk size, which can only grow")
	flags.Var(newOptionsFlag(&changes.DriverOptions), "option", "driver option as `key=value`; repeatable")
	flags.Var((*keysFlag)(&removedOptions), "remove-option", "`key` of a driver option to remove; repeatable")
	var flagNames []string
	flags.VisitAll(func(flag *pflag.Flag) { flagNames = append(flagNames, flag.Name) })
	command.MarkFlagsOneRequired(flagNames...)
	return newSingleVMCommand(command, func(ctx context.Context, s *session, name string) error {
		response, err := s.ModifyVM(ctx, name, func(spec *evacv1.VMSpec) {
			if flags.Changed("priority") {
				spec.Priority = changes.Priority
			}
			if flags.Changed("anti-affinity") {
				spec.AntiAffinityGroup = changes.AntiAffinityGroup
			}
			applyFailureFlags(spec)
			applyScheduleFlags(spec)
			if flags.Changed("memory") {
				spec.MemoryBytes = changes.MemoryBytes
			}
			if flags.Changed("disk") {
				spec.DiskBytes = changes.DiskBytes
			}
			spec.Labels = mergePairs(spec.Labels, removedLabels, changes.Labels)
			spec.DriverOptions = mergePairs(spec.DriverOptions, removedOptions, changes.DriverOptions)
		})
		if err != nil {
			return err
		}
		if response.Vm.ActiveSpec != nil {
			printLine(s.messages, "The guest gets its new resources with evac vm restart %s.", name)
		}
		return s.printVMs(response, response.Vm)
	})
}

func mergePairs(pairs map[string]string, removedKeys []string, added map[string]string) map[string]string {
	merged := maps.Collect(maps.All(pairs))
	for _, key := range removedKeys {
		delete(merged, key)
	}
	maps.Copy(merged, added)
	return merged
}

func newVMStartCommand() *cobra.Command {
	return newSelectableVMCommand(&cobra.Command{Use: "start {NAME | -l KEY=VALUE}", Short: "Boot stopped VMs"},
		func(ctx context.Context, s *session, name string) error {
			response, err := s.StartVM(ctx, &evacv1.StartVMRequest{Name: name})
			if err != nil {
				return err
			}
			if err := s.printVMs(response, response.Vm); err != nil {
				return err
			}
			return checkRunning(response.Vm)
		}, func(ctx context.Context, s *session, group vmGroup) error {
			return s.changeGroup(group, func(vm *evacv1.VM) error {
				// It has the labels of the VM that has its name now, and would take a share of that VM's clients.
				if catalog.IsConflictName(vm.Spec.Name) && isStopped(vm) {
					return errSkipped
				}
				return s.startVM(ctx, vm)
			})
		})
}

// startVM fails unless the VM then runs.
func (s *session) startVM(ctx context.Context, vm *evacv1.VM) error {
	response, err := s.StartVM(ctx, &evacv1.StartVMRequest{Name: vm.Spec.Name, VmId: vm.Id})
	if err != nil {
		return err
	}
	return checkRunning(response.Vm)
}

// startingStates are those of a VM that should run, and whose guest does not run yet.
var startingStates = []evacv1.VMState{evacv1.VMState_VM_STATE_PENDING, evacv1.VMState_VM_STATE_SUSPENDED, evacv1.VMState_VM_STATE_STARTING}

func describeReplicaState(replica *evacv1.DiskReplica) string {
	switch {
	case replica.Backed:
		return "backed, fetching from the object store"
	case replica.Complete:
		return "complete"
	case replica.Dropped:
		return "dropped, to be removed"
	}
	return "rebuilding"
}
