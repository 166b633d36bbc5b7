package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/yamlfile"
	"evac/internal/cli/manifest"
)

const maxConcurrentChanges, maxConcurrentCreations = 8, 128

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
	// Result is "planned", "refused", "done", "failed" or, after the failure of a rollout, "skipped".
	Result string `json:"result"`
	Error  string `json:"error,omitempty"`
}

func (r *changeReport) setResult(err error) {
	if r.Result = "done"; err != nil {
		r.Result, r.Error = "failed", formatError(err)
	}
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
      update: {max_unavailable: 1, max_surge: 0, drain_timeout: 5m, on_failure: rollback}

A change of memory, disk, options, ssh_keys, user_data or dns_servers keeps the disk and the address, and takes
effect at the next evac vm restart. A disk cannot shrink.

A new image replaces the content of the disk, after a snapshot. The VM keeps its name, address and ports, and is
rolled back unless it boots and passes its probe; the command then fails. That needs --allow-replace or the key
update. With update, the changes above roll too, each VM drains first, and --prune takes the VMs with the fewest
clients. Repeat an interrupted command to continue. See evac rollout.

A change of driver, address or zone, or the removal of image, replaces the VM. It is deleted only after the new one has been
allocated, so the hosts need room for both disks. If either VM has an image, the old guest is shut down and its disk
saved as a snapshot first. The new VM keeps the snapshots. Unless it boots and passes its probe, the command fails
and replaces no further VM. With update, each VM drains, and the first is replaced alone.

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
	flags.BoolVar(&options.allowsReplace, "allow-replace", false, "replace VMs or their disks, which keeps their snapshots")
	flags.BoolVar(&options.acceptsDataLoss, "accept-data-loss", false, "also replace or prune VMs whose disks are lost or have forked copies")
	flags.Var(newSelectorFlag(&options.pruneLabels), "prune", "delete the VMs that have this `key=value` label and are not in the manifest")
	_ = command.MarkFlagRequired("file")
	rejectRepetition(command, "file")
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
	case change.StopsVM() && !o.allowsStop:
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
	poolReports, err := s.planHostPools(ctx, parsed.HostPools)
	if err != nil {
		return err
	}
	existing, err := s.ListVMs(ctx, &evacv1.ListVMsRequest{})
	if err != nil {
		return err
	}
	desired := parsed.ResolveMembers(existing.Vms, options.pruneLabels, func(vms []*evacv1.VM) map[string]int { return s.countClients(ctx, vms) })
	changes, unchangedCount := parsed.ListChanges(desired, existing.Vms, options.pruneLabels)
	if err := s.validateImageContents(ctx, desired, existing.Vms, changes); err != nil {
		return err
	}
	for _, warning := range manifest.ListWarnings(desired, existing.Vms, options.pruneLabels) {
		printLine(s.messages, "Warning: %s", warning)
	}
	reports, outcome := s.validateChanges(ctx, changes, existing.Vms, options)
	if outcome == nil && !options.isDryRun {
		outcome = s.applyHostPools(ctx, parsed.HostPools, poolReports)
	}
	if outcome == nil && !options.isDryRun {
		outcome = (&applier{session: s, options: options, desired: desired, existing: existing.Vms, hasDeletion: countKeptChanges(changes) < len(changes)}).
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
	if err == nil && change.IsInPlace && change.Spec.Image != change.Existing.Spec.Image { // Only this form checks the image.
		_, err = s.ValidateVMSpec(ctx, &evacv1.ValidateVMSpecRequest{Spec: change.Spec})
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil
	}
	return err
}

// applier makes the changes of one manifest.
type applier struct {
	*session
	options applyOptions
	desired []manifest.VM
	// existing has the VMs with which desired was compared.
	existing []*evacv1.VM
	// hasDeletion makes every VM that should run pass its probe first, because the deleted one may be its predecessor.
	hasDeletion bool
	// hasReplacementFailed reports a new VM that is not ready, as the remaining replacements may not be either.
	hasReplacementFailed atomic.Bool
	replacements         replacementPacer
	// messageMu guards session.messages.
	messageMu sync.Mutex
}

// applyChanges prunes only after every other change has succeeded and startedVMs are ready, so that a failed rename keeps
// the old VM, also when it is repeated. It relies on the order of ListChanges.
func (s *applier) applyChanges(ctx context.Context, changes []manifest.Change, reports []changeReport, startedVMs []*evacv1.VM) error {
	keptCount, groups := countKeptChanges(changes), map[string]*manifest.Group{}
	for _, vm := range s.desired {
		groups[vm.Spec.Name] = vm.Group
	}
	if err := s.requireStartedVMs(ctx, listReplacedVMs(startedVMs, groups, changes), func(*evacv1.VM) bool { return true }); err != nil {
		return fmt.Errorf("no VM was changed, because one that already has the new spec is not ready: %w", err)
	}
	updateID, err := s.recordUpdate(ctx, changes)
	if err != nil {
		return fmt.Errorf("no VM was changed: %w", err)
	}
	err = s.applyStage(ctx, changes[:keptCount], reports, len(changes))
	if err = cmp.Or(err, s.recordReplacements(ctx, changes, updateID)); err == nil {
		err = s.rollGroups(ctx, changes, reports, updateID)
	}
	if ctx.Err() == nil { // The next command continues with the surge VMs of an interrupted one.
		err = errors.Join(err, s.deleteSurgeVMs(ctx, changes))
	}
	if err != nil {
		return err
	}
	if err := s.requireStartedVMs(ctx, startedVMs, func(vm *evacv1.VM) bool {
		return s.hasDeletion || groups[vm.Spec.Name].HasPolicy() || vm.Rollout.GetPhase() == evacv1.RolloutPhase_ROLLOUT_PHASE_FAILED
	}); err != nil {
		return err
	}
	return s.applyStage(ctx, changes[keptCount:], reports[keptCount:], len(changes))
}

// requireStartedVMs waits until vms run, and until those that mustBeReady selects are ready.
func (s *applier) requireStartedVMs(ctx context.Context, vms []*evacv1.VM, mustBeReady func(*evacv1.VM) bool) error {
	deadline := time.Now().Add(bootTimeout)
	return cmp.Or(mapConcurrently(vms, maxConcurrentChanges, func(vm *evacv1.VM) error {
		return s.requireProbe(ctx, vm, mustBeReady(vm), s.waitUntilRunning(ctx, vm, deadline))
	})...)
}

// applyStage makes those of changes that are no rollouts, and sets their results in reports. totalCount is for the error.
func (s *applier) applyStage(ctx context.Context, changes []manifest.Change, reports []changeReport, totalCount int) error {
	var firstErr error
	failureCount := 0
	for index, err := range s.applyConcurrently(ctx, changes) {
		if !changes[index].IsInPlace {
			reports[index].setResult(err)
		}
		if err != nil {
			failureCount, firstErr = failureCount+1, cmp.Or(firstErr, fmt.Errorf("VM %s: %w", reports[index].VM, err))
		}
	}
	if firstErr != nil {
		return fmt.Errorf("%d of %d changes failed, and repeating the command retries them; %w", failureCount, totalCount, firstErr)
	}
	return nil
}

// applyConcurrently skips rollouts. It begins all drains first, so that they overlap.
func (s *applier) applyConcurrently(ctx context.Context, changes []manifest.Change) []error {
	type drainedChange struct {
		manifest.Change
		err error
	}
	drained := mapConcurrently(changes, maxConcurrentChanges, func(change manifest.Change) drainedChange {
		change, err := s.beginDrain(ctx, change)
		return drainedChange{change, err}
	})
	// The changes begin in order. Each takes 1/creationLimit or 1/maxConcurrentChanges of the slots.
	creationLimit := s.getCreationLimit(ctx, changes)
	slots, errs := semaphore.NewWeighted(creationLimit*maxConcurrentChanges), make([]error, len(changes))
	var calls sync.WaitGroup
	for index, change := range drained {
		if errs[index] = change.err; change.err != nil || change.IsInPlace {
			continue
		}
		weight := creationLimit
		if change.Action == manifest.ActionCreate {
			weight = maxConcurrentChanges
		}
		_ = slots.Acquire(context.WithoutCancel(ctx), weight) // It cannot fail, and the change reports the end of ctx.
		calls.Go(func() {
			defer slots.Release(weight)
			errs[index] = s.applyChange(ctx, change.Change)
		})
	}
	calls.Wait()
	return errs
}

// getCreationLimit returns how many VMs are created at a time: one for every two hosts, within the limits.
func (s *applier) getCreationLimit(ctx context.Context, changes []manifest.Change) int64 {
	if len(changes) <= maxConcurrentChanges {
		return maxConcurrentChanges
	}
	response, _ := s.ListHosts(ctx, &evacv1.ListHostsRequest{}) // Without an answer the lower limit applies.
	hosts := slices.DeleteFunc(response.GetHosts(), func(host *evacv1.Host) bool { return host.State != evacv1.HostState_HOST_STATE_READY })
	return int64(min(max(len(hosts)/2, maxConcurrentChanges), maxConcurrentCreations))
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
	name, vmID, requiresReadiness := change.Spec.Name, change.Existing.GetId(), s.hasDeletion || change.Group.HasPolicy()
	switch change.Action {
	case manifest.ActionDelete:
		if err := s.deleteVM(ctx, change); connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	case manifest.ActionReplace:
		return s.replaceVM(ctx, change)
	case manifest.ActionCreate:
		response, err := s.CreateVM(ctx, &evacv1.CreateVMRequest{Spec: change.Spec, Stopped: change.IsStopped})
		if err != nil || change.IsStopped {
			return err
		}
		return s.requireProbe(ctx, response.Vm, requiresReadiness, s.requireBoot(ctx, response.Vm))
	}
	_, err = s.UpdateVM(ctx, &evacv1.UpdateVMRequest{Spec: change.Spec, VmId: vmID})
	switch {
	case err != nil:
	case change.Action == manifest.ActionStop:
		_, err = s.stopAndWarn(ctx, &evacv1.StopVMRequest{Name: name, VmId: vmID})
	case change.Action == manifest.ActionStart:
		err = s.requireProbe(ctx, change.Existing, requiresReadiness, s.startVM(ctx, change.Existing))
	}
	return err
}

// deleteVM takes a result of beginDrain.
func (s *applier) deleteVM(ctx context.Context, change manifest.Change) (err error) {
	vm, revision := change.Existing, change.Existing.Revision
	if change.Group.HasPolicy() {
		if revision, err = s.waitForDrainedRevision(ctx, vm); err != nil {
			return err
		}
	}
	response, err := s.DeleteVM(ctx, &evacv1.DeleteVMRequest{Name: vm.Spec.Name, VmId: vm.Id, Revision: revision, AcceptDataLoss: s.options.acceptsDataLoss})
	s.printDeletion(vm, response.GetDeletion())
	return err
}

func (s *applier) printDeletion(vm *evacv1.VM, outcome *evacv1.DeletionOutcome) {
	if note := describeDeletion(vm, outcome); note != "" {
		s.printMessage(note)
	}
}

func (s *applier) printMessage(line string) {
	s.messageMu.Lock()
	defer s.messageMu.Unlock()
	printLine(s.messages, "%s", line)
}

// requireProbe returns startErr, the result of the start of vm. After a success it waits for the VM's probe, or else its boot, if isRequired.
func (s *session) requireProbe(ctx context.Context, vm *evacv1.VM, isRequired bool, startErr error) (err error) {
	if startErr != nil || !isRequired {
		return startErr
	} else if vm, err = s.refreshVM(ctx, vm); err == nil && vm.Spec.Probe != nil {
		_, err = s.waitUntilReady(ctx, vm)
	} else if err == nil && vm.Spec.Driver == "qemu" {
		err = s.waitUntilBooted(ctx, vm)
	}
	return err
}

func (s *session) requireBoot(ctx context.Context, vm *evacv1.VM) error {
	vm, err := s.waitWhileStarting(ctx, vm)
	return cmp.Or(err, checkRunning(vm))
}
