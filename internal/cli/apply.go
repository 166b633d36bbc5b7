package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/yamlfile"
	"evac/internal/cli/manifest"
)

const maxConcurrentChanges = 8

type applyOptions struct {
	path                                string
	isDryRun, allowsStop, allowsReplace bool
	acceptsDataLoss                     bool
	pruneLabels                         map[string]string
}

// changeReport is one row of the result.
type changeReport struct {
	VM     string          `json:"vm"`
	Action manifest.Action `json:"action"`
	Detail string          `json:"detail"`
	// Result is "planned", "refused", "done" or "failed".
	Result string `json:"result"`
	Error  string `json:"error,omitempty"`
}

func newApplyCommand() *cobra.Command {
	var options applyOptions
	command := newClientCommand(&cobra.Command{
		Use: "apply -f FILE", Short: "Make the VMs match a YAML manifest", Args: cobra.NoArgs,
		Long: `Create, update and start VMs until they match a manifest. Stopping, replacing and deleting each need a
flag. If the manifest needs one that is missing, nothing is changed and the exit status is 4. Neither is anything
changed if the cluster would refuse a spec. The command fails, and prunes nothing, if a VM that should run does not.

  vms:
    - name: lobby                  # required
      count: 10                    # makes the VMs lobby-1 to lobby-10 instead
      memory: 4GiB                 # required
      disk: 100GiB                 # required
      zone: a                      # of an address pool; default: that of its first host
      publish: [tcp/443, udp/7777] # these two need a pool with a public address
      outbound: nat                # default: none
      driver: qemu                 # or process, the synthetic guest, which is the default
      image: debian                # of evac image import; needs a driver
      snapshot_schedule: {interval: 6h, keep: 7}
      priority: 5                  # default 0
      labels: {app: lobby}
      anti_affinity_group: lobby
      options: {cpus: 2}
      probe: {port: 6379}          # also http_path, failure_timeout, start_timeout
      ssh_keys: [ssh-ed25519 AAAA...]   # these three need driver: qemu
      user_data: "#cloud-config ..."
      dns_servers: [192.0.2.53]
      state: running               # default; or stopped

A change of memory, disk, options, ssh_keys, user_data or dns_servers keeps the disk and the address, and takes
effect at the next evac vm restart. A disk cannot shrink. A change of image, driver, address or zone replaces
the VM. The old VM is deleted only after the new one has been allocated, so the hosts need room for both disks.
The new VM keeps the snapshots. Unless it passes its probe, the command fails and replaces no further VM.

The key host_pools creates and updates host pools, before any VM. No pool is deleted.

  host_pools:
    - {name: main, provider: aws, instance_types: [i7i.8xlarge], limits: {max_hosts: 20}}

--prune keeps VMs named NAME-conflict-N, which evac has renamed after a recovery.`,
		Example: "  evac apply -f lobby.yaml --prune app=lobby --dry-run",
	}, func(ctx context.Context, s *session, _ []string) error { return s.applyManifest(ctx, options) })
	flags := command.Flags()
	flags.StringVarP(&options.path, "file", "f", "", "manifest `file`, or - for standard input")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "print the changes without making them")
	flags.BoolVar(&options.allowsStop, "allow-stop", false, "stop running VMs, which lose their memory")
	flags.BoolVar(&options.allowsReplace, "allow-replace", false, "delete VMs with their disks, and create them again with their snapshots")
	flags.BoolVar(&options.acceptsDataLoss, "accept-data-loss", false, "also replace or prune VMs whose disks are lost")
	flags.Var(newSelectorFlag(&options.pruneLabels), "prune", "delete the VMs that have this `key=value` label and are not in the manifest")
	_ = command.MarkFlagRequired("file")
	return command
}

func (s *session) readManifest(path string) (manifest.Manifest, error) {
	var data []byte
	var err error
	if path == "-" {
		path = "stdin"
		data, err = yamlfile.Read(s.input)
	} else {
		data, err = yamlfile.ReadFile(path)
	}
	if err != nil {
		return manifest.Manifest{}, err
	}
	return manifest.Parse(path, data)
}

func destroysVM(change manifest.Change) bool {
	return change.Action == manifest.ActionReplace || change.Action == manifest.ActionDelete
}

// getMissingFlag returns the flag that change needs and that is not set.
func (o applyOptions) getMissingFlag(change manifest.Change) string {
	switch {
	case change.Action == manifest.ActionReplace && !o.allowsReplace:
		return "--allow-replace"
	case change.Action == manifest.ActionStop && !o.allowsStop:
		return "--allow-stop"
	case destroysVM(change) && change.Existing.GetState() == evacv1.VMState_VM_STATE_DISK_LOST && !o.acceptsDataLoss:
		return "--accept-data-loss"
	}
	return ""
}

func (s *session) applyManifest(ctx context.Context, options applyOptions) error {
	// The manifest may come from a pipe or a terminal, whose reads ignore ctx.
	parsed, err := callUntilDone(ctx, func() (manifest.Manifest, error) {
		parsed, err := s.readManifest(options.path)
		if err != nil {
			return parsed, exitError{err, exitUsage}
		} else if !parsed.HasVMList && len(options.pruneLabels) > 0 {
			return parsed, newExitError(exitUsage, "--prune needs a manifest with the key vms; write vms: [] to delete all VMs with the label")
		}
		return parsed, nil
	})
	if err != nil {
		return err
	}
	desired := parsed.VMs
	poolReports, err := s.planHostPools(ctx, parsed.HostPools)
	if err != nil {
		return err
	}
	existing, err := s.ListVMs(ctx, &evacv1.ListVMsRequest{})
	if err != nil {
		return err
	}
	changes, unchangedCount := manifest.ListChanges(desired, existing.Vms, options.pruneLabels)
	for _, warning := range manifest.ListWarnings(desired, existing.Vms, options.pruneLabels) {
		printLine(s.messages, "Warning: %s", warning)
	}
	reports, outcome := s.validateChanges(ctx, changes, existing.Vms, options)
	if outcome == nil && !options.isDryRun {
		outcome = s.applyHostPools(ctx, parsed.HostPools, poolReports)
	}
	if outcome == nil && !options.isDryRun {
		outcome = (&applier{session: s, acceptsDataLoss: options.acceptsDataLoss, hasDeletion: countKeptChanges(changes) < len(changes)}).
			applyChanges(ctx, changes, reports, listStartedVMs(desired, existing.Vms, changes))
	}
	result := map[string]any{"changes": reports, "unchanged_count": unchangedCount}
	if len(poolReports) > 0 {
		result["host_pools"] = poolReports
	}
	if err := s.printResult(result, func(table io.Writer) {
		printPoolChanges(table, poolReports)
		if len(reports) > 0 {
			printRow(table, "VM", "ACTION", "RESULT", "DETAIL")
		}
		for _, report := range reports {
			printRow(table, report.VM, report.Action, report.Result, strings.TrimSuffix(report.Detail+"; "+report.Error, "; "))
		}
		printLine(table, "Unchanged VMs: %d", unchangedCount)
	}); err != nil {
		return err
	}
	return outcome
}

// validateChanges returns the plan, and an error if a change of it is known to fail. Only capacity is left unchecked.
func (s *session) validateChanges(ctx context.Context, changes []manifest.Change, existing []*evacv1.VM, options applyOptions) (_ []changeReport, outcome error) {
	reports, refusals := make([]changeReport, len(changes)), manifest.ListRefusals(changes, existing)
	var missingFlags []string
	for index, err := range mapConcurrently(changes, maxConcurrentCalls, func(change manifest.Change) error { return s.validateSpec(ctx, change) }) {
		change, report := changes[index], &reports[index]
		*report = changeReport{VM: change.Spec.Name, Action: change.Action, Detail: change.Detail, Result: "planned"}
		if err == nil && refusals[index] != "" {
			err = newExitError(exitConflict, "%s", refusals[index])
		}
		if flag := options.getMissingFlag(change); flag != "" {
			report.Result, report.Error, missingFlags = "refused", "needs "+flag, append(missingFlags, flag)
		}
		if err != nil {
			report.Result, report.Error = "refused", formatError(err)
			outcome = cmp.Or(outcome, fmt.Errorf("nothing was changed, because of VM %s: %w", report.VM, err))
		}
	}
	if slices.Sort(missingFlags); len(missingFlags) > 0 {
		outcome = newExitError(exitConflict, "nothing was changed, because the manifest would destroy data; to allow that, add %s", strings.Join(slices.Compact(missingFlags), " "))
	}
	return reports, outcome
}

// validateSpec accepts every spec if the agent's release lacks the call.
func (s *session) validateSpec(ctx context.Context, change manifest.Change) error {
	if change.Action == manifest.ActionDelete {
		return nil
	}
	_, err := s.ValidateVMSpec(ctx, &evacv1.ValidateVMSpecRequest{Spec: change.Spec, Update: !change.CreatesVM()})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil
	}
	return err
}

// applier makes the changes of one manifest.
type applier struct {
	*session
	acceptsDataLoss bool
	// hasDeletion makes every VM that should run pass its probe first, because the deleted one may be its predecessor.
	hasDeletion bool
	// hasReplacementFailed reports a new VM that is not ready, as the remaining replacements may not be either.
	hasReplacementFailed atomic.Bool
	// messageMu guards session.messages.
	messageMu sync.Mutex
}

// applyChanges prunes only after every other change has succeeded and startedVMs are ready, so that a failed rename keeps
// the old VM, also when it is repeated. It relies on the order of ListChanges.
func (s *applier) applyChanges(ctx context.Context, changes []manifest.Change, reports []changeReport, startedVMs []*evacv1.VM) error {
	start := 0
	for _, end := range []int{countKeptChanges(changes), len(changes)} {
		var firstErr error
		failureCount := 0
		for index, err := range mapConcurrently(changes[start:end], maxConcurrentChanges, func(change manifest.Change) error { return s.applyChange(ctx, change) }) {
			report := &reports[start+index]
			if report.Result = "done"; err != nil {
				report.Result, report.Error = "failed", formatError(err)
				if failureCount++; firstErr == nil {
					firstErr = fmt.Errorf("VM %s: %w", report.VM, err)
				}
			}
		}
		if firstErr != nil {
			return fmt.Errorf("%d of %d changes failed, and repeating the command retries them; %w", failureCount, len(changes), firstErr)
		}
		deadline := time.Now().Add(bootTimeout)
		if err := cmp.Or(mapConcurrently(startedVMs, maxConcurrentChanges, func(vm *evacv1.VM) error {
			return s.requireProbe(ctx, vm, s.hasDeletion, s.waitUntilRunning(ctx, vm, deadline))
		})...); err != nil {
			return err
		}
		start, startedVMs = end, nil
	}
	return nil
}

// listStartedVMs returns the existing VMs that should run, and whose boot no change awaits.
// One in a requested restart counts as running, unless a deletion depends on it.
func listStartedVMs(desired []manifest.VM, existing []*evacv1.VM, changes []manifest.Change) []*evacv1.VM {
	isStarted := map[string]bool{}
	for _, vm := range desired {
		isStarted[vm.Spec.Name] = !vm.IsStopped
	}
	for _, change := range changes {
		if change.Action != manifest.ActionUpdate {
			delete(isStarted, change.Spec.Name)
		}
	}
	hasDeletion := countKeptChanges(changes) < len(changes)
	return slices.DeleteFunc(slices.Clone(existing), func(vm *evacv1.VM) bool { return !isStarted[vm.Spec.Name] || vm.Restarting && !hasDeletion })
}

func countKeptChanges(changes []manifest.Change) int {
	if index := slices.IndexFunc(changes, func(change manifest.Change) bool { return change.Action == manifest.ActionDelete }); index >= 0 {
		return index
	}
	return len(changes)
}

// applyChange destroys a VM only at the revision with which the manifest was compared.
func (s *applier) applyChange(ctx context.Context, change manifest.Change) (err error) {
	name, vmID, revision := change.Spec.Name, change.Existing.GetId(), change.Existing.GetRevision()
	switch change.Action {
	case manifest.ActionDelete:
		response, err := s.DeleteVM(ctx, &evacv1.DeleteVMRequest{Name: name, VmId: vmID, Revision: revision, AcceptDataLoss: s.acceptsDataLoss})
		if s.printDeletion(change.Existing, response.GetDeletion()); connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		}
		return err
	case manifest.ActionReplace:
		return s.replaceVM(ctx, change)
	case manifest.ActionCreate:
		response, err := s.CreateVM(ctx, &evacv1.CreateVMRequest{Spec: change.Spec, Stopped: change.IsStopped})
		if err != nil || change.IsStopped {
			return err
		}
		return s.requireProbe(ctx, response.Vm, s.hasDeletion, s.requireBoot(ctx, response.Vm))
	}
	_, err = s.UpdateVM(ctx, &evacv1.UpdateVMRequest{Spec: change.Spec, VmId: vmID})
	switch {
	case err != nil:
	case change.Action == manifest.ActionStop:
		_, err = s.stopAndWarn(ctx, &evacv1.StopVMRequest{Name: name, VmId: vmID})
	case change.Action == manifest.ActionStart:
		err = s.requireProbe(ctx, change.Existing, s.hasDeletion, s.startVM(ctx, change.Existing))
	}
	return err
}

// replaceVM does not create a VM again that was deleted meanwhile: that deletion is the later request.
func (s *applier) replaceVM(ctx context.Context, change manifest.Change) error {
	if s.hasReplacementFailed.Load() {
		return newExitError(exitFailed, "it is unchanged, because another replacement is not ready")
	}
	response, err := s.ReplaceVM(ctx, &evacv1.ReplaceVMRequest{
		Spec: change.Spec, Stopped: change.IsStopped, VmId: change.Existing.Id, Revision: change.Existing.Revision, AcceptDataLoss: s.acceptsDataLoss,
	})
	if s.printDeletion(change.Existing, response.GetDeletion()); err != nil || change.IsStopped {
		return err
	} else if err = s.requireProbe(ctx, response.Vm, true, s.requireBoot(ctx, response.Vm)); err != nil {
		s.hasReplacementFailed.Store(true)
		return fmt.Errorf("it was replaced, and evac vm snapshot list %s has its former snapshots: %w", change.Spec.Name, err)
	}
	return nil
}

func (s *applier) printDeletion(vm *evacv1.VM, outcome *evacv1.DeletionOutcome) {
	if note := describeDeletion(vm, outcome); note != "" {
		s.messageMu.Lock()
		defer s.messageMu.Unlock()
		printLine(s.messages, "%s", note)
	}
}

// requireProbe returns startErr, the result of the start of vm. After a success it waits for the VM's probe if isRequired.
func (s *session) requireProbe(ctx context.Context, vm *evacv1.VM, isRequired bool, startErr error) (err error) {
	if startErr != nil || !isRequired {
		return startErr
	} else if vm, err = s.refreshVM(ctx, vm); err == nil && vm.Spec.Probe != nil {
		_, err = s.waitUntilReady(ctx, vm)
	}
	return err
}

func (s *session) requireBoot(ctx context.Context, vm *evacv1.VM) error {
	vm, err := s.waitWhileStarting(ctx, vm)
	return cmp.Or(err, checkRunning(vm))
}
