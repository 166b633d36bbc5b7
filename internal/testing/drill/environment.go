package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"evac/internal/memory/standby"
	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/machines"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

// environment is where the nodes and the clients run: on this machine, or on several.
type environment struct {
	testbed          testbed.Controller
	launcher         testbed.Launcher
	hostMachineCount int
	startLoad        func(context.Context) (load.Driver, error)
	closeEnvironment func() error
}

// newMachineConfig describes this machine's part of the drill. The caller must close the clients' log.
func newMachineConfig(config Config) (machines.Config, *os.File, error) {
	plan, logDirectory := config.Plan, filepath.Join(config.OutputDirectory, LogDirectoryName)
	if err := os.MkdirAll(logDirectory, 0o700); err != nil {
		return machines.Config{}, nil, err
	}
	clientLog, err := os.OpenFile(filepath.Join(logDirectory, "clients.log"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	probeInterval := 10 * time.Millisecond
	if plan.Scale == 1 {
		probeInterval = time.Millisecond
	}
	testbedConfig := testbed.Config{DataDirectory: config.DataDirectory, LogDirectory: logDirectory, HasVolumes: plan.HasAction(scenario.ActionFillDisk)}
	// After losing only its large segments, a BBR client can wait on its own timers for 16 s although the VM answers.
	testbedConfig.ClientsUseReno = plan.HasAction(scenario.ActionDropLargePackets)
	if plan.HasAction(scenario.ActionBreakDriver) {
		testbedConfig.GuestBinary = filepath.Join(filepath.Dir(config.Executable), "evac-guest")
	}
	return machines.Config{
		Plan: plan, Peers: config.Machines, MemoryBytes: estimateMemoryBytes(plan),
		Testbed: testbedConfig,
		Cluster: testbed.ClusterConfig{
			Executable: config.Executable, SecretDirectory: config.DataDirectory, GroupSize: plan.GroupSize,
			CrossZoneBytesPerDay: standby.DefaultCrossZoneBytesPerDay / plan.Scale,
			ObjectStore:          plan.ObjectStore, ObjectStoreRate: plan.ObjectStoreRate,
			HasHostPool:  plan.HostPool != nil,
			GatewayZones: testbed.AssignGatewayZones(plan.Gateways, plan.Hosts), MaxDatagramRate: plan.MaxDatagramRate,
			Standby: plan.Standby, ExpectedNotice: plan.ExpectedNotice, EnableFailpoints: true, LogLevel: config.LogLevel,
		},
		Load: load.Config{
			Seed: plan.Seed, ProbeInterval: probeInterval, WorkerCommand: config.WorkerCommand, StartWorker: testbed.StartClient, WorkerLog: clientLog,
		},
	}, clientLog, err
}

// estimateMemoryBytes estimates the memory that a run uses: each VM's pages on its owner and again
// on a target or in a standby file, the page cache of three disk replicas, and the processes.
func estimateMemoryBytes(plan *scenario.Plan) int64 {
	const agentBytes, guestBytes = 64 << 20, 8 << 20
	totalBytes := int64(len(plan.Hosts)) * agentBytes
	for _, vm := range plan.VMs {
		totalBytes += 2*vm.MemoryBytes + 3*vm.DiskUsedBytes + guestBytes
	}
	return totalBytes
}

func (r *runner) startLocalEnvironment(ctx context.Context) (environment, error) {
	config, clientLog, err := newMachineConfig(r.config)
	if err != nil {
		return environment{}, err
	}
	config.Testbed.ZoneRTT, config.Testbed.OnExit, config.Load.History = r.plan.ZoneRTT, r.handleNodeExit, r.history
	local, err := testbed.NewLocal(config.Testbed)
	if err != nil {
		return environment{}, errors.Join(err, clientLog.Close())
	}
	closeEnvironment := func() error { return errors.Join(local.Close(), clientLog.Close()) }
	launcher, err := testbed.NewLocalLauncher(local, config.Cluster)
	if err == nil {
		err = local.TouchMemory(ctx, config.MemoryBytes)
	}
	if err != nil {
		return environment{}, errors.Join(err, closeEnvironment())
	}
	return environment{
		testbed: local, launcher: launcher, hostMachineCount: 1, closeEnvironment: closeEnvironment,
		startLoad: func(ctx context.Context) (load.Driver, error) { return load.Start(ctx, config.Load) },
	}, nil
}

func (r *runner) startDistributedEnvironment(ctx context.Context) (environment, error) {
	config, clientLog, err := newMachineConfig(r.config)
	if err != nil {
		return environment{}, err
	}
	r.progress.printLine("waiting for %d machines", len(config.Peers.Addresses))
	coordinator, err := machines.StartCoordinator(ctx, config, r.handleNodeExit, r.abort)
	if err != nil {
		return environment{}, errors.Join(err, clientLog.Close())
	}
	return environment{
		testbed: coordinator, launcher: coordinator, hostMachineCount: coordinator.GetHostMachineCount(),
		startLoad:        func(ctx context.Context) (load.Driver, error) { return coordinator.StartLoad(ctx, r.history) },
		closeEnvironment: func() error { return errors.Join(coordinator.Close(), clientLog.Close()) },
	}, nil
}

// serveCoordinator is Run on every machine but the first.
func serveCoordinator(ctx context.Context, config Config) error {
	machineConfig, clientLog, err := newMachineConfig(config)
	if err != nil {
		return err
	}
	defer clientLog.Close()
	fmt.Fprintf(config.Progress, "drill %s: machine %d of %d\n", config.Plan.Name, config.Machines.Index, len(config.Machines.Addresses))
	return machines.Serve(ctx, machineConfig)
}
