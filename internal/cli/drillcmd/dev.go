package drillcmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"evac/internal/base/durable"
	"evac/internal/base/units"
	"evac/internal/testing/drill"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{Use: "dev", Short: "Run a local cluster in private network namespaces"}
	var stateDirectory string
	command.PersistentFlags().StringVar(&stateDirectory, "state-dir", getDefaultStateDirectory(), "directory for the cluster's data and logs (EVAC_DEV_DIR)")
	withState := func(run func(*cobra.Command, devState, []string) error) func(*cobra.Command, []string) error {
		return func(command *cobra.Command, arguments []string) error {
			state, err := openDevState(stateDirectory)
			if err != nil {
				return err
			}
			return run(command, state, arguments)
		}
	}
	var options devOptions
	up := &cobra.Command{Use: "up", Short: "Start the cluster in the background", Args: cobra.NoArgs, RunE: withState(options.startCluster)}
	flags := up.Flags()
	flags.IntVar(&options.hostCount, "hosts", 6, "number of hosts")
	flags.IntVar(&options.zoneCount, "zones", 3, "number of zones, named a, b, ...")
	flags.IntVar(&options.gatewayCount, "gateways", 2, "number of gateways")
	flags.IntVar(&options.groupSize, "group-size", 5, "members of each Raft group: 3 or 5")
	flags.StringVar(&options.memory, "memory", "2GiB", "VM memory of each host")
	flags.StringVar(&options.disk, "disk", "1TiB", "disk capacity of each host; files are sparse")
	flags.StringVar(&options.link, "link", "1Gbit", "link rate of each host")
	flags.BoolVar(&options.disableStandby, "no-standby", false, "run without standby memory")
	flags.BoolVar(&options.hasObjectStore, "object-store", true, "run an S3 server for checkpoints, snapshots and images")
	flags.BoolVar(&options.hasHostPool, "host-pool", false, "launch the hosts through a host pool, which replaces revoked ones and grows to twice --hosts; adds three controllers")
	addDurationFlag := func(target *time.Duration, name string, value time.Duration, usage string) {
		flags.DurationVar(target, name, value, "with --host-pool: "+usage)
	}
	addDurationFlag(&options.launchDelay, "launch-delay", 3*time.Second, "time from a launch to the start of its agent")
	addDurationFlag(&options.spotLifetime, "spot-lifetime", 0, "mean time after which a spot host gets a notice of 30s (default: never)")
	flags.StringVar(&options.logLevel, "agent-log-level", "", "log level of the agents, such as debug")
	execute := &cobra.Command{
		Use: "exec -- COMMAND [ARGUMENT...]", Short: "Run a command where it can reach the cluster's API and VMs",
		Long:    "Run a command in the cluster's client namespace, with EVAC_SERVER and EVAC_CREDENTIALS set and evac on PATH.",
		Example: "  evac dev exec -- evac status\n  evac dev exec -- bash",
		Args:    cobra.MinimumNArgs(1), RunE: withState(executeInCluster),
	}
	execute.Flags().Bool("player", false, "run in the network of players, which reaches only the pools' public addresses")
	execute.Flags().SetInterspersed(false)
	command.AddCommand(up, execute, newDevDashboardCommand(&stateDirectory),
		&cobra.Command{Use: "down", Short: "Stop the cluster and delete its data", Args: cobra.NoArgs, RunE: withState(stopCluster)},
		&cobra.Command{Use: "supervise", Hidden: true, Args: cobra.NoArgs, RunE: withState(superviseCluster)},
	)
	return command
}

// devZoneVMCount sizes the address pools of each zone: two /26s.
const devZoneVMCount = 100

type devOptions struct {
	hostCount, zoneCount, gatewayCount, groupSize int
	memory, disk, link, logLevel                  string
	disableStandby, hasObjectStore, hasHostPool   bool
	launchDelay, spotLifetime                     time.Duration
}

func (o *devOptions) buildConfig() (devConfig, error) {
	var errs []error
	checkCount := func(flag string, count, maximum int) {
		if count < 1 || count > maximum {
			errs = append(errs, fmt.Errorf("--%s %d must be between 1 and %d", flag, count, maximum))
		}
	}
	parseQuantity := func(flag, text string, parse func(string) (int64, error)) int64 {
		quantity, err := parse(text)
		if err != nil {
			errs = append(errs, fmt.Errorf("--%s: %w", flag, err))
		} else if quantity <= 0 {
			errs = append(errs, fmt.Errorf("--%s %s must be greater than 0", flag, text))
		}
		return quantity
	}
	checkCount("hosts", o.hostCount, scenario.MaxHostCount)
	checkCount("zones", o.zoneCount, 26)
	checkCount("gateways", o.gatewayCount, scenario.MaxGatewayCount)
	if o.groupSize != 3 && o.groupSize != 5 {
		errs = append(errs, fmt.Errorf("--group-size %d must be 3 or 5", o.groupSize))
	}
	host := scenario.Host{
		MemoryBytes:        parseQuantity("memory", o.memory, units.ParseBytes),
		DiskBytes:          parseQuantity("disk", o.disk, units.ParseBytes),
		LinkBytesPerSecond: parseQuantity("link", o.link, units.ParseRate),
	}
	errs = append(errs, o.validateHostPool()...)
	if len(errs) > 0 {
		return devConfig{}, errors.Join(errs...)
	}
	config := devConfig{Version: devStateVersion, GroupSize: o.groupSize, Standby: !o.disableStandby, ObjectStore: o.hasObjectStore, LogLevel: o.logLevel}
	hostCount := o.hostCount
	if o.hasHostPool {
		config.HostPool, hostCount = o.buildHostPool(host), devControllerCount
		host.MemoryBytes, host.DiskBytes, host.OnDemand = devControllerBytes, devControllerBytes, true
	}
	for index := range hostCount {
		host.Zone = string(rune('a' + index%o.zoneCount))
		host.Name = fmt.Sprintf("%s-%d", host.Zone, index/o.zoneCount)
		config.Hosts = append(config.Hosts, host)
	}
	for index := range o.gatewayCount {
		config.Gateways = append(config.Gateways, fmt.Sprintf("gateway-%d", index))
	}
	return config, nil
}

// writeJSONFile replaces the file at path atomically.
func writeJSONFile(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, path, data)
}

func (o *devOptions) startCluster(command *cobra.Command, state devState, _ []string) error {
	config, err := o.buildConfig()
	if err != nil {
		return err
	}
	if err := errors.Join(testbed.CheckPrivileges(), os.MkdirAll(string(state), 0o700)); err != nil {
		return err
	}
	lock, err := lockDirectory(string(state))
	if err != nil {
		return err
	}
	defer lock.Close()
	if pid, err := state.findInitProcess(); err != nil {
		return err
	} else if pid != 0 {
		return fmt.Errorf("a cluster is already running in %s; stop it with `evac dev down`, or choose another --state-dir", state)
	}
	if err := state.removeCluster(); err != nil {
		return err
	}
	if err := state.createCluster(config); err != nil {
		return err
	}
	output := command.OutOrStdout()
	if o.hasHostPool {
		fmt.Fprintf(output, "Starting %d spot hosts, %d controllers that launch them, and %d gateways...\n", o.hostCount, len(config.Hosts), len(config.Gateways))
	} else {
		fmt.Fprintf(output, "Starting %d hosts and %d gateways...\n", o.hostCount, len(config.Gateways))
	}
	ctx, stop := watchSignals(command)
	defer stop()
	if err := startSupervisor(ctx, state); err != nil {
		return errors.Join(err, state.removeCluster())
	}
	prefix := "evac dev"
	if command.Flags().Changed("state-dir") {
		prefix += " --state-dir " + string(state)
	}
	if os.Getenv("SUDO_USER") != "" {
		prefix = "sudo " + prefix
	}
	fmt.Fprintf(output, `The cluster is ready. Logs are in %[2]s. For example:

  %[1]s exec -- evac vm create example --memory 64MiB --disk 1GiB
  %[1]s exec -- evac vm list
  %[1]s exec -- redis-cli -h VM_ADDRESS INCR visits
  %[1]s exec -- evac host revoke HOST --notice 30s
  %[1]s dashboard
  %[1]s down
`, prefix, state.getPath(drill.LogDirectoryName))
	return nil
}

// startSupervisor starts the detached sandbox and waits until its cluster is ready.
func startSupervisor(ctx context.Context, state devState) error {
	log, err := os.OpenFile(state.getPath("supervisor.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	logOffset, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	process, err := testbed.StartDetachedSandbox(testbed.Sandbox{
		InitArguments: formatInitArguments(state.getPath(devDataDirectoryName), false, "dev", "supervise", "--state-dir", string(state)),
		Stdout:        log, Stderr: log,
	})
	if err != nil {
		return err
	}
	identity, err := identifyProcess(process.Process.Pid)
	if err == nil {
		err = writeJSONFile(state.getPath(devInitFileName), identity)
	}
	exited := make(chan error, 1)
	go func() { exited <- process.Wait() }()
	for err == nil {
		if _, err := os.Stat(state.getPath(devReadyFileName)); err == nil {
			return nil
		}
		select {
		case err := <-exited:
			message, _ := os.ReadFile(log.Name()) // the exit status is reported in any case
			return fmt.Errorf("the cluster did not start (%w): %s", err, strings.TrimSpace(string(message[min(int(logOffset), len(message)):])))
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-time.After(50 * time.Millisecond):
		}
	}
	_ = process.Process.Kill()
	<-exited
	return err
}

// getPlayerFilePath returns the file that has the path of the player namespace.
func (s devState) getPlayerFilePath() string {
	return filepath.Join(s.getPath(devDataDirectoryName), "player-namespace.json")
}

// superviseCluster runs the cluster inside the sandbox until it receives a signal.
func superviseCluster(command *cobra.Command, state devState, _ []string) (err error) {
	var config devConfig
	if err := readJSONFile(state.getPath(devConfigFileName), &config); err != nil {
		return err
	}
	if config.Version != devStateVersion {
		return fmt.Errorf("%s has version %d, not %d", state.getPath(devConfigFileName), config.Version, devStateVersion)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, stop := watchSignals(command)
	defer stop()
	startCtx, abortStart := context.WithCancelCause(ctx)
	defer abortStart(nil)
	local, err := testbed.NewLocal(testbed.Config{
		DataDirectory: state.getPath(devDataDirectoryName), LogDirectory: state.getPath(drill.LogDirectoryName), KeepsLogs: true,
		OnExit: func(_ string, err error) {
			fmt.Fprintln(command.ErrOrStderr(), err)
			abortStart(errors.New("a node ended during the start"))
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	cluster, err := testbed.StartCluster(startCtx, local, testbed.ClusterConfig{
		Executable: executable, SecretDirectory: state.getPath(devDataDirectoryName),
		GroupSize: config.GroupSize, Standby: config.Standby, ObjectStore: config.ObjectStore, LogLevel: config.LogLevel,
		GatewayZones: testbed.AssignGatewayZones(config.Gateways, config.Hosts), HasHostPool: config.HostPool != nil,
	}, config.Hosts, config.Gateways)
	if err == nil {
		err = cluster.CreateAddressPools(startCtx, testbed.ListZones(config.Hosts), devZoneVMCount)
	}
	if err != nil {
		return err
	}
	servers := cluster.ListAPIAddresses() // The hosts of a pool come and go.
	if config.HostPool != nil {
		stopCloud, err := startDevCloud(startCtx, cluster, config, command.ErrOrStderr())
		if err != nil {
			return err
		}
		defer stopCloud()
	}
	if err := writeJSONFile(state.getPlayerFilePath(), local.GetPlayerNamespacePath()); err != nil {
		return err
	}
	if err := writeJSONFile(state.getPath(devReadyFileName), servers); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func stopCluster(command *cobra.Command, state devState, _ []string) error {
	pid, err := state.findInitProcess()
	if err != nil {
		return err
	}
	if pid == 0 {
		fmt.Fprintf(command.OutOrStdout(), "No cluster is running in %s.\n", state)
		return state.removeCluster()
	}
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
		return fmt.Errorf("signal process %d: %w", pid, err)
	}
	const timeout = 2 * time.Minute
	for deadline := time.Now().Add(timeout); pid != 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("the cluster's init process %d is still running %s after SIGTERM", pid, timeout)
		}
		if pid, err = state.findInitProcess(); err != nil {
			return err
		}
	}
	fmt.Fprintf(command.OutOrStdout(), "The cluster is stopped and its data is deleted. Logs are in %s.\n", state.getPath(drill.LogDirectoryName))
	return state.removeCluster()
}

func executeInCluster(command *cobra.Command, state devState, arguments []string) error {
	pid, err := state.findInitProcess()
	if err != nil {
		return err
	}
	if pid == 0 {
		return fmt.Errorf("no cluster is running in %s; start one with `evac dev up`, as the same user", state)
	}
	var servers []string
	if err := readJSONFile(state.getPath(devReadyFileName), &servers); err != nil {
		return fmt.Errorf("the cluster is not ready yet: %w", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	err = errors.Join(
		os.Setenv("EVAC_SERVER", strings.Join(servers, ",")),
		os.Setenv("EVAC_CREDENTIALS", filepath.Join(state.getPath(devDataDirectoryName), testbed.CredentialsFileName)),
		os.Setenv("PATH", filepath.Dir(executable)+string(os.PathListSeparator)+os.Getenv("PATH")),
	)
	if err != nil {
		return err
	}
	namespacePath := testbed.ClientNamespacePath
	if isPlayer, _ := command.Flags().GetBool("player"); isPlayer {
		if err := readJSONFile(state.getPlayerFilePath(), &namespacePath); err != nil {
			return err
		}
	}
	err = testbed.ExecInNamespace(pid, namespacePath, arguments, os.Environ())
	if errors.Is(err, exec.ErrNotFound) {
		const commandNotFoundStatus = 127
		return exitError{err, commandNotFoundStatus}
	}
	return err
}
