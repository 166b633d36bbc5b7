package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
)

// The values of --wait.
const (
	waitForVMs     = "vms"
	waitForRelease = "released"
	waitForNothing = "none"
)

const (
	maxConcurrentCalls = 32
	// snapshotTimeout bounds how much the reading of boot IDs can delay a notice.
	snapshotTimeout = 500 * time.Millisecond
	// hostSilenceTimeout is how long a host may fail to answer before the command stops waiting for it.
	hostSilenceTimeout = 15 * time.Second

	evacuationHelp = `

The command shows the progress and returns when the VMs have left, with exit status 8 if one lost its
memory. --wait released also waits for disk copies and Raft members: use it before you destroy a host.
Interrupting the command does not end the evacuation, and neither does a restart of the agent.`
)

func newHostRevokeCommand() *cobra.Command {
	var notice time.Duration
	var isWithdrawal bool
	command := &cobra.Command{
		Use: "revoke NAME...", Short: "Give hosts a revocation notice",
		Long:    "Give hosts a notice, as a cloud would. VMs that have not left by the deadline are restarted elsewhere.\nOf several deadlines the earliest stands." + evacuationHelp,
		Example: "  evac host revoke a-0 a-1 --notice 120s",
	}
	addDurationFlag(command, &notice, "notice", defaultNotice, "time until the hosts are gone")
	command.Flags().BoolVar(&isWithdrawal, "cancel", false, "withdraw the notices that this command gave")
	command.MarkFlagsMutuallyExclusive("notice", "cancel")
	return newEvacuationCommand(command, func(ctx context.Context, s *session, name string) (hostResponse, error) {
		return s.RevokeHost(ctx, &evacv1.RevokeHostRequest{Name: name, Notice: durationpb.New(notice), Withdraw: isWithdrawal})
	}, &isWithdrawal)
}

func newHostDrainCommand() *cobra.Command {
	return newEvacuationCommand(&cobra.Command{
		Use: "drain NAME...", Short: "Move everything off hosts, without a deadline",
		Long: "Move VMs, disk replicas and Raft members off hosts, until evac host uncordon. A VM that fits nowhere\nelse keeps running." + evacuationHelp,
	}, func(ctx context.Context, s *session, name string) (hostResponse, error) {
		return s.DrainHost(ctx, &evacv1.DrainHostRequest{Name: name})
	}, new(false))
}

type hostResponse interface{ GetHost() *evacv1.Host }

// newEvacuationCommand does not wait if a flag has set *isWithdrawal.
func newEvacuationCommand(command *cobra.Command, change func(context.Context, *session, string) (hostResponse, error), isWithdrawal *bool) *cobra.Command {
	var waitTarget string
	addChoiceFlag(command, &waitTarget, "wait", "", "what to wait for", waitForVMs, waitForRelease, waitForNothing)
	command.Args, command.ValidArgsFunction = cobra.MatchAll(cobra.MinimumNArgs(1), rejectEmptyArguments), completeHosts
	return newClientCommand(command, func(ctx context.Context, s *session, names []string) error {
		isWaiting := waitTarget != waitForNothing && !*isWithdrawal
		var vms []*evacv1.VM
		if isWaiting {
			vms = s.snapshotVMs(ctx, names)
		}
		hosts, err := s.changeHosts(names, func(name string) (hostResponse, error) { return change(ctx, s, name) })
		if err != nil {
			return err
		}
		if !isWaiting {
			return s.printHosts(hosts)
		}
		if err := s.followEvacuation(ctx, hosts, waitTarget); err != nil {
			return err
		}
		return errors.Join(s.printHosts(hosts), s.reportOutcome(ctx, hosts, vms))
	})
}

// mapConcurrently returns the results of convert in the order of inputs.
func mapConcurrently[Input, Output any](inputs []Input, limit int, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var group errgroup.Group
	group.SetLimit(limit)
	for index, input := range inputs {
		group.Go(func() error {
			outputs[index] = convert(input)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	return outputs
}

// changeHosts attempts every host. If only some fail, its error names the others.
func (s *session) changeHosts(names []string, change func(name string) (hostResponse, error)) ([]*evacv1.Host, error) {
	type result struct {
		response hostResponse
		err      error
	}
	var hosts []*evacv1.Host
	var changedNames []string
	var firstErr error
	for _, result := range mapConcurrently(slices.Compact(slices.Sorted(slices.Values(names))), maxConcurrentCalls, func(name string) result {
		response, err := change(name)
		return result{response, err}
	}) {
		switch {
		case result.err == nil:
			hosts, changedNames = append(hosts, result.response.GetHost()), append(changedNames, result.response.GetHost().Name)
		case firstErr == nil:
			firstErr = result.err
		default:
			printLine(s.messages, "evac: %s", formatError(result.err))
		}
	}
	if firstErr != nil && len(hosts) > 0 {
		firstErr = fmt.Errorf("%w; the change took effect on %s", firstErr, formatNames(changedNames))
	}
	return hosts, firstErr
}

// snapshotVMs returns the VMs that run on the hosts, as far as they can be read in time.
func (s *session) snapshotVMs(ctx context.Context, hostNames []string) []*evacv1.VM {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	var names []string
	for _, instances := range mapConcurrently(hostNames, maxConcurrentCalls, func(name string) []*evacv1.Instance {
		response, _ := s.GetHost(ctx, &evacv1.GetHostRequest{Name: name})
		return response.GetDetail().GetInstances()
	}) {
		for _, instance := range instances {
			names = append(names, instance.Vm)
		}
	}
	slices.Sort(names)
	return mapConcurrently(slices.Compact(names), maxConcurrentCalls, func(name string) *evacv1.VM {
		if response, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name}); err == nil {
			return response.Vm
		}
		return &evacv1.VM{Spec: &evacv1.VMSpec{Name: name}}
	})
}

func isLeaving(host *evacv1.Host) bool {
	return host.State == evacv1.HostState_HOST_STATE_DRAINING || host.State == evacv1.HostState_HOST_STATE_REVOKED
}

func describeRemainder(host *evacv1.Host) string {
	return fmt.Sprintf("%d VMs, %d disk replicas, %d Raft replicas", host.VmCount, host.DiskReplicaCount, host.RaftReplicaCount)
}

// followEvacuation keeps hosts current until each has reached waitTarget or has stopped answering.
func (s *session) followEvacuation(ctx context.Context, hosts []*evacv1.Host, waitTarget string) error {
	display := newProgressDisplay(s.messages)
	defer display.showLines()
	answerTimes := slices.Repeat([]time.Time{time.Now()}, len(hosts))
	for {
		var pending []int
		for index, host := range hosts {
			switch {
			case host.State == evacv1.HostState_HOST_STATE_UNREACHABLE, host.Released, host.VmsEvacuated && waitTarget == waitForVMs:
			case !isLeaving(host):
				return newExitError(exitConflict, "host %s is %s again: its drain or notice was withdrawn", host.Name, formatEnum(host.State))
			default:
				pending = append(pending, index)
			}
		}
		if len(pending) == 0 {
			return nil
		}
		display.showLines(slices.Concat(mapConcurrently(pending, maxConcurrentCalls, func(index int) []progressLine {
			return s.describeEvacuation(ctx, hosts[index], waitTarget)
		})...)...)
		if err := workqueue.Sleep(ctx, progressInterval); err != nil {
			return fmt.Errorf("%w; the evacuation continues; see evac host list", err)
		}
		callCtx, cancel := context.WithTimeout(ctx, progressCallTimeout)
		responses := mapConcurrently(pending, maxConcurrentCalls, func(index int) *evacv1.GetHostResponse {
			response, _ := s.GetHost(callCtx, &evacv1.GetHostRequest{Name: hosts[index].Name})
			return response
		})
		cancel()
		for position, index := range pending {
			if response := responses[position]; response != nil {
				hosts[index], answerTimes[index] = response.Host, time.Now()
			} else if time.Since(answerTimes[index]) > hostSilenceTimeout {
				hosts[index].State = evacv1.HostState_HOST_STATE_UNREACHABLE
			}
		}
	}
}

func (s *session) describeEvacuation(ctx context.Context, host *evacv1.Host, waitTarget string) []progressLine {
	summary := progressLine{state: fmt.Sprintf("%s: %d VMs left", host.Name, host.VmCount), detail: ", about " + formatDuration(host.ProjectedEvacuationTime)}
	if host.VmsEvacuated && waitTarget == waitForRelease {
		summary = progressLine{state: fmt.Sprintf("%s: %s left", host.Name, describeRemainder(host))}
	}
	if host.TimeToDeadline != nil {
		summary.detail += ", deadline in " + formatDuration(host.TimeToDeadline)
	}
	lines := []progressLine{summary}
	for _, migration := range host.Migrations {
		lines = append(lines, describeMigration(migration))
	}
	if host.VmCount > 0 && len(host.Migrations) == 0 {
		ctx, cancel := context.WithTimeout(ctx, progressCallTimeout)
		defer cancel()
		response, _ := s.ListVMs(ctx, &evacv1.ListVMsRequest{Host: host.Name})
		for _, vm := range response.GetVms() {
			if vm.StateReason != "" {
				lines = append(lines, progressLine{state: fmt.Sprintf("%s: %s", vm.Spec.Name, vm.StateReason)})
			}
		}
	}
	for index := range lines[1:] {
		lines[1+index].state = "  " + lines[1+index].state
	}
	return lines
}

// reportOutcome compares boot IDs, because a host is also empty after it has stopped its VMs.
func (s *session) reportOutcome(ctx context.Context, hosts []*evacv1.Host, earlierVMs []*evacv1.VM) error {
	const live, restarted, unknown = "migrated live", "lost their memory", "not checked"
	namesByOutcome := map[string][]string{}
	for index, outcome := range mapConcurrently(earlierVMs, maxConcurrentCalls, func(earlier *evacv1.VM) string {
		response, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: earlier.Spec.Name})
		switch {
		case err != nil || !isRunning(earlier):
			return unknown
		case isRunning(response.Vm) && response.Vm.BootId == earlier.BootId:
			return live
		}
		return restarted
	}) {
		namesByOutcome[outcome] = append(namesByOutcome[outcome], earlierVMs[index].Spec.Name)
	}
	var silentHosts, neededHosts []string
	for _, host := range hosts {
		if host.State == evacv1.HostState_HOST_STATE_UNREACHABLE {
			silentHosts = append(silentHosts, host.Name)
		} else if !host.Released {
			neededHosts = append(neededHosts, host.Name)
		}
	}
	if len(silentHosts) > 0 {
		return newExitError(exitUnavailable, "%s stopped answering before the evacuation ended; see evac status and evac events", formatNames(silentHosts))
	}
	for _, outcome := range []string{live, unknown} {
		if names := namesByOutcome[outcome]; len(names) > 0 {
			printLine(s.messages, "VMs %s: %s", outcome, formatCountedNames(names))
		}
	}
	if len(neededHosts) > 0 {
		printLine(s.messages, "Disk replicas or Raft members remain on %s; --wait released waits for them.", strings.Join(neededHosts, ", "))
	}
	if names := namesByOutcome[restarted]; len(names) > 0 {
		return newExitError(exitAtRisk, "VMs that %s: %s; see evac events", restarted, formatCountedNames(names))
	}
	return nil
}
