package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/hostpool"
)

const hostPoolPollInterval = time.Second

func newHostPoolCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "host-pool", Short: "Launch and terminate hosts automatically",
		Long: "Launch and terminate hosts automatically. evac apply creates and updates a pool from the host_pools of a manifest.",
	}
	command.AddCommand(newHostPoolListCommand(),
		newHostPoolViewCommand("show", "Show a pool's settings, instances and latest launches", printHostPool),
		newHostPoolViewCommand("plan", "Explain a pool's capacity and the controller's next actions", nil),
		newHostPoolPauseCommand("pause", "Launch nothing and start no drain, even after a notice", true),
		newHostPoolPauseCommand("resume", "End a pause", false),
		newHostPoolDeleteCommand(), newHostPoolTerminateCommand())
	return command
}

func countPoolInstances(pool *evacv1.HostPool, lifecycle hostpool.Lifecycle) int {
	return len(slices.DeleteFunc(slices.Clone(pool.Instances), func(instance *evacv1.PoolInstance) bool { return instance.Lifecycle != string(lifecycle) }))
}

// listHostPools warns if the numbers of the controller are missing.
func (s *session) listHostPools(ctx context.Context) (*evacv1.ListHostPoolsResponse, error) {
	response, err := s.ListHostPools(ctx, &evacv1.ListHostPoolsRequest{})
	if failure := response.GetControllerFailure(); failure != "" {
		printLine(s.messages, "Warning: no host is being launched: %s", failure)
	}
	return response, err
}

func findHostPool(response *evacv1.ListHostPoolsResponse, name string) *evacv1.HostPool {
	if index := slices.IndexFunc(response.Pools, func(pool *evacv1.HostPool) bool { return pool.Spec.Name == name }); index >= 0 {
		return response.Pools[index]
	}
	return nil
}

// formatReadyHosts returns "" for a pool without a plan.
func formatReadyHosts(pool *evacv1.HostPool) string {
	if len(pool.Plan) == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", pool.ReadyHostCount, pool.PlannedHostCount)
}

func newHostPoolListCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List the pools", Args: cobra.NoArgs,
		Long: "List the pools. READY gives the hosts that answer and stay, and the planned number. SPOT and ON-DEMAND count all instances.",
	}, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.listHostPools(ctx)
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) {
			printRow(table, "NAME", "PROVIDER", "STATE", "READY", "SPOT", "ON-DEMAND", "MAX")
			for _, pool := range response.Pools {
				printRow(table, pool.Spec.Name, pool.Spec.Provider, pool.State, formatReadyHosts(pool),
					countPoolInstances(pool, hostpool.Spot), countPoolInstances(pool, hostpool.OnDemand), pool.Spec.MaxHosts)
			}
		})
	})
}

// newHostPoolViewCommand prints the plan if printDetail is nil.
func newHostPoolViewCommand(name, summary string, printDetail func(io.Writer, *evacv1.HostPool, []*evacv1.Host)) *cobra.Command {
	return newClientCommand(&cobra.Command{Use: name + " POOL", Short: summary, Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions},
		func(ctx context.Context, s *session, arguments []string) error {
			response, err := s.listHostPools(ctx)
			if err != nil {
				return err
			}
			switch pool := findHostPool(response, arguments[0]); {
			case pool == nil:
				return newExitError(exitNotFound, "the cluster has no host pool %.80q; see evac host-pool list", arguments[0])
			case printDetail != nil:
				hosts, err := s.ListHosts(ctx, &evacv1.ListHostsRequest{})
				if err != nil {
					printLine(s.messages, "Warning: the states of the hosts are unknown: %s", formatError(err))
				}
				return s.printResult(pool, func(table io.Writer) { printDetail(table, pool, hosts.GetHosts()) })
			case len(pool.Plan) == 0:
				return newExitError(exitFailed, "no controller has a plan for host pool %s yet", pool.Spec.Name)
			default:
				return s.printResult(map[string]any{"controller": response.Controller, "plan": pool.Plan}, func(table io.Writer) {
					printLine(table, "Controller %s plans %d hosts, of which %d are ready.", response.Controller, pool.PlannedHostCount, pool.ReadyHostCount)
					for _, sentence := range pool.Plan {
						printLine(table, "%s", sentence)
					}
				})
			}
		})
}

func printHostPool(table io.Writer, pool *evacv1.HostPool, hosts []*evacv1.Host) {
	spec := pool.Spec
	printRow(table, "Name:", spec.Name)
	printRow(table, "State:", pool.State)
	printRow(table, "Provider:", strings.TrimSpace(spec.Provider+" "+formatPairs(spec.Options)))
	printRow(table, "Instances:", strings.Join(spec.InstanceTypes, ", ")+"; "+strings.Join(spec.Capacity, ", "))
	printRow(table, "Ready hosts:", formatReadyHosts(pool))
	printRow(table, "Headroom:", fmt.Sprintf("wave_hosts %d", spec.GetWaveHosts()))
	printRow(table, "Limits:", fmt.Sprintf("min_hosts %d, max_hosts %d, max_on_demand_hosts %d, launch_burst %d, launches_per_hour %d, max_drains %d",
		spec.GetMinHosts(), spec.MaxHosts, spec.GetMaxOnDemandHosts(), spec.GetLaunchBurst(), spec.GetLaunchesPerHour(), spec.GetMaxDrains()))
	printRow(table, "Timing:", fmt.Sprintf("fallback_after %v, return_to_spot_after %v, consolidate_after %v, join_timeout %v, skip_failed_for %v", spec.FallbackAfter.AsDuration(),
		spec.ReturnToSpotAfter.AsDuration(), spec.ConsolidateAfter.AsDuration(), spec.JoinTimeout.AsDuration(), spec.SkipFailedFor.AsDuration()))
	printLine(table, "")
	hostStates := map[string]string{}
	for _, host := range hosts {
		hostStates[host.Name] = formatEnum(host.State)
	}
	printRow(table, "INSTANCE", "HOST", "STATE", "TYPE", "ZONE", "LIFECYCLE", "ADDRESS", "LAUNCHED")
	for _, instance := range pool.Instances {
		state := instance.State
		// A joined instance keeps that state through a notice or a crash, so its host's state says more.
		if state == string(hostpool.StateJoined) {
			state = cmp.Or(hostStates[instance.Host], state)
		}
		printRow(table, instance.Id, instance.Host, state, instance.InstanceType, instance.Zone, instance.Lifecycle, instance.Address, formatTimestamp(instance.LaunchTime))
	}
	printLine(table, "")
	printRow(table, "LAUNCH", "TIME", "REASON", "ZONE", "LIFECYCLE", "INSTANCES", "FAILURES")
	for _, launch := range pool.Launches {
		failures := strings.Join(launch.Failures, "; ")
		if launch.Pending {
			failures = "no answer yet"
		}
		printRow(table, launch.Id, formatTimestamp(launch.Time), launch.Reason, launch.Zone, launch.Lifecycle, fmt.Sprintf("%d/%d", launch.LaunchedCount, launch.RequestedCount), failures)
	}
}

func newHostPoolPauseCommand(name, summary string, isPaused bool) *cobra.Command {
	return newClientCommand(&cobra.Command{Use: name + " POOL", Short: summary, Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions},
		func(ctx context.Context, s *session, arguments []string) error {
			response, err := s.PauseHostPool(ctx, &evacv1.PauseHostPoolRequest{Name: arguments[0], Paused: isPaused})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printLine(table, "Host pool %s is %sd.", arguments[0], name) })
		})
}

// waitForHostPools polls until describeRemainder returns "", and shows each new result of it.
func (s *session) waitForHostPools(ctx context.Context, describeRemainder func(*evacv1.ListHostPoolsResponse) (string, error)) error {
	for previous := ""; ; {
		response, err := s.ListHostPools(ctx, &evacv1.ListHostPoolsRequest{})
		if err != nil {
			return err
		}
		remainder, err := describeRemainder(response)
		if remainder == "" || err != nil {
			return err
		}
		if remainder = strings.TrimSuffix(remainder+"; "+response.ControllerFailure, "; "); remainder != previous {
			printLine(s.messages, "Waiting: %s", remainder)
		}
		if previous, err = remainder, workqueue.Sleep(ctx, hostPoolPollInterval); err != nil {
			return fmt.Errorf("the request stands, but %s: %w", remainder, err)
		}
	}
}

func newHostPoolDeleteCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "delete POOL", Short: "Drain and terminate a pool's hosts, and delete it", Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		Long: "Drain and terminate a pool's hosts, and delete it. The command waits for that. A host drains only if the others have\n" +
			"room for all VMs and disks. The deletion continues if the command is interrupted; applying the pool again ends it.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		response, err := s.DeleteHostPool(ctx, &evacv1.DeleteHostPoolRequest{Name: arguments[0]})
		if err == nil {
			err = s.waitForHostPools(ctx, func(pools *evacv1.ListHostPoolsResponse) (string, error) {
				pool := findHostPool(pools, arguments[0])
				if pool == nil {
					return "", nil
				} else if pool.State == "active" {
					return "", newExitError(exitConflict, "host pool %s was applied again, which has ended its deletion", pool.Spec.Name)
				}
				return fmt.Sprintf("%d instances remain; see evac host-pool plan %s", len(pool.Instances), pool.Spec.Name), nil
			})
		}
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printLine(table, "Host pool %s is deleted.", arguments[0]) })
	})
}

func newHostPoolTerminateCommand() *cobra.Command {
	var isForced bool
	command := newClientCommand(&cobra.Command{
		Use: "terminate INSTANCE --force", Short: "Terminate a silent instance, with whatever it holds", Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		Long: "Terminate an instance whose agent does not answer. The controller never does so itself, because the instance may have\n" +
			"the last copy of a disk. Check first that evac status reports no lost disk. For a running host, use evac host drain.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		if !isForced {
			return newExitError(exitConflict, "nothing was changed, because instance %.80q may hold data; to destroy that, add --force", arguments[0])
		}
		response, err := s.TerminatePoolInstance(ctx, &evacv1.TerminatePoolInstanceRequest{Id: arguments[0]})
		if err == nil {
			err = s.waitForHostPools(ctx, func(pools *evacv1.ListHostPoolsResponse) (string, error) {
				for _, pool := range pools.Pools {
					if slices.ContainsFunc(pool.Instances, func(instance *evacv1.PoolInstance) bool { return instance.Id == arguments[0] }) {
						return "the provider has not confirmed the termination", nil
					}
				}
				return "", nil
			})
		}
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printLine(table, "Instance %s is terminated.", arguments[0]) })
	})
	command.Flags().BoolVar(&isForced, "force", false, "accept the loss of the instance's data")
	return command
}
