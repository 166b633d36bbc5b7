package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	// hostSilenceTimeout is how long a host may fail to answer before the command stops waiting for it.
	hostSilenceTimeout = 15 * time.Second

	evacuationHelp = `

The command shows the progress and returns when the VMs have left, with exit status 8 if one lost its
memory, and 6 if that is unknown. --wait released also waits for disk copies and Raft members: use it
before you destroy a host.
Interrupting the command does not end the evacuation, and neither does a restart of the agent.`
)

func newHostRevokeCommand() *cobra.Command {
	var notice time.Duration
	var isWithdrawal bool
	command := &cobra.Command{
		Use: "revoke NAME...", Short: "Give hosts a revocation notice",
		Long:    "Give hosts a notice, as a cloud would. VMs that have not left 0.6 s before the deadline are stopped, and\nrestarted elsewhere. Of several deadlines the earliest stands." + evacuationHelp,
		Example: "  evac host revoke a-0 a-1 --notice 120s",
	}
	addDurationFlag(command, &notice, "notice", defaultNotice, "time until the hosts are gone")
	command.Flags().BoolVar(&isWithdrawal, "cancel", false, "withdraw the notices that this command gave")
	command.MarkFlagsMutuallyExclusive("notice", "cancel")
	return newEvacuationCommand(command, func(ctx context.Context, s *session, host *evacv1.Host) (hostResponse, error) {
		return s.RevokeHost(ctx, &evacv1.RevokeHostRequest{Name: host.Name, HostId: host.Id, Notice: durationpb.New(notice), Withdraw: isWithdrawal})
	}, &isWithdrawal)
}

func newHostDrainCommand() *cobra.Command {
	return newEvacuationCommand(&cobra.Command{
		Use: "drain NAME...", Short: "Move everything off hosts, without a deadline",
		Long: "Move VMs, disk replicas and Raft members off hosts, until evac host uncordon. A VM that fits nowhere\nelse keeps running." + evacuationHelp,
	}, func(ctx context.Context, s *session, host *evacv1.Host) (hostResponse, error) {
		return s.DrainHost(ctx, &evacv1.DrainHostRequest{Name: host.Name, HostId: host.Id})
	}, new(false))
}

type hostResponse interface{ GetHost() *evacv1.Host }

// newEvacuationCommand does not wait if a flag has set *isWithdrawal.
func newEvacuationCommand(command *cobra.Command, change func(context.Context, *session, *evacv1.Host) (hostResponse, error), isWithdrawal *bool) *cobra.Command {
	var waitTarget string
	addChoiceFlag(command, &waitTarget, "wait", "", "what to wait for", waitForVMs, waitForRelease, waitForNothing)
	command.Args, command.ValidArgsFunction = cobra.MatchAll(cobra.MinimumNArgs(1), rejectEmptyArguments), completeHosts
	return newClientCommand(command, func(ctx context.Context, s *session, names []string) error {
		isWaiting := waitTarget != waitForNothing && !*isWithdrawal
		guests := &guestTracker{}
		hosts, err := s.changeHosts(names, func(name string) (hostResponse, error) {
			// The change needs this call for the host's ID, so the list of guests does not delay a notice.
			current, err := s.GetHost(ctx, &evacv1.GetHostRequest{Name: name})
			if err != nil {
				return nil, err
			}
			guests.addGuests(current)
			return change(ctx, s, current.Host)
		})
		if err != nil {
			return err
		}
		if !isWaiting {
			return s.printHosts(hosts)
		}
		if err := s.followEvacuation(ctx, hosts, guests, waitTarget); err != nil {
			return err
		}
		return errors.Join(s.printHosts(hosts), s.reportOutcome(ctx, hosts, guests))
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

func isLeaving(host *evacv1.Host) bool {
	return host.State == evacv1.HostState_HOST_STATE_DRAINING || host.State == evacv1.HostState_HOST_STATE_REVOKED
}

func describeRemainder(host *evacv1.Host) string {
	return fmt.Sprintf("%d VMs, %d disk replicas, %d Raft replicas", host.VmCount, host.DiskReplicaCount, host.RaftReplicaCount)
}

// followEvacuation keeps hosts current until each has reached waitTarget or has stopped answering.
func (s *session) followEvacuation(ctx context.Context, hosts []*evacv1.Host, guests *guestTracker, waitTarget string) error {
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
				guests.addGuests(response)
			} else if time.Since(answerTimes[index]) > hostSilenceTimeout {
				hosts[index].State = evacv1.HostState_HOST_STATE_UNREACHABLE
			}
		}
	}
}

func (s *session) describeEvacuation(ctx context.Context, host *evacv1.Host, waitTarget string) []progressLine {
	summary := progressLine{state: fmt.Sprintf("%s: VMs left: %d", host.Name, host.VmCount), detail: ", about " + formatDuration(host.ProjectedEvacuationTime)}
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
