// Package drill runs a scenario against a real cluster. It starts the cluster on a testbed, puts it
// under client load, applies the scenario's events, and records what it sees in a history. The
// verdict is left to package checker, which reads only that history.
//
// The runner uses only the public API and the operating system. A fault is recorded before it is
// injected, so no consequence of it can precede its record.
//
// # Details of a run
//
//   - Gateways and clients stand for separate machines, so they run at a higher CPU priority than hosts. The gateways are
//     spread over the zones, and claim their pools with the hook for Linux routers.
//   - Before a run, the drill touches the memory that it will use, and keeps 0.8% of it so that a hypervisor does not take
//     the rest back.
//   - Client load takes two thirds of the CPU time. VMs outside load_sample keep their connections and write their memory,
//     but get no requests or disk writes until an event selects their host or they migrate. The final checks cover every
//     VM.
//   - A migration that the cluster starts by itself stays in pre-copy until its probe runs, which takes up to about a
//     second.
//   - For 3 s after a pause or a partition, a failpoint keeps the superseded guests and their block devices running, so
//     that gateways and replicas have to reject them.
//   - After the duration, the drill pauses rebalancing and waits for repairs and migrations, for up to 10 minutes while
//     they make progress. It asks agents that have answered their last poll, and repeats a failed query once. A second
//     failure is one violation, and the checks that need the answer are omitted.
//   - A drill that ends early keeps its history and logs, and writes its report to the subdirectory unfinished.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/machines"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

// LogDirectoryName is the directory of the nodes' logs inside the output directory.
const LogDirectoryName = "logs"

// Config configures Run.
type Config struct {
	Plan *scenario.Plan
	// OutputDirectory receives the history and the logs.
	OutputDirectory string
	// DataDirectory holds the nodes' data while the drill runs. Run removes it.
	DataDirectory string
	// Executable is the evac binary.
	Executable string
	// WorkerCommand starts a process that calls load.RunWorker.
	WorkerCommand []string
	// LogLevel is passed to the agents unless it is empty.
	LogLevel string
	// Progress receives the progress display.
	Progress io.Writer
	// Machines is nil for a drill on one machine.
	Machines *machines.Peers
}

type runner struct {
	environment
	config   Config
	plan     *scenario.Plan
	history  *history.Writer
	progress *progressDisplay
	cluster  *testbed.Cluster
	// pool is nil without a host pool.
	pool      *poolRunner
	generator load.Driver
	abort     context.CancelCauseFunc

	// observers are the polling loops. tasks are the parts of events that outlast their start, such
	// as the end of a pause.
	observers sync.WaitGroup
	tasks     taskGroup
	// ended is closed at the end of the scenario's duration.
	ended chan struct{}
	// nextHostIndex spreads API calls over the hosts.
	nextHostIndex atomic.Uint64
	// observer answers the periodic calls. It is nil until one is chosen.
	observer atomic.Pointer[node]

	// mu guards the fields below and the mutable fields of nodes and waiters.
	mu    sync.Mutex
	nodes []*node
	// hasStarted is true from the scenario's time 0.
	hasStarted bool
	waiters    []*phaseWaiter
	vms        map[string]*vmState
	// probedVMs holds the VMs whose probes updateProbes has started.
	probedVMs map[string]*probeState
	// isHoldingCutovers is true from the final checks on, during which no probe runs.
	isHoldingCutovers bool
}

// Run runs the plan and writes its history. It must be called inside a sandbox of package testbed.
// An error means that the drill could not run; broken promises are in the history only.
// Of several machines, only machine 0 writes a history; the others serve it until it has finished.
func Run(ctx context.Context, config Config) (err error) {
	if config.Machines != nil && config.Machines.Index != 0 {
		return serveCoordinator(ctx, config)
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	writer, err := history.NewWriter(filepath.Join(config.OutputDirectory, history.FileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	r := &runner{
		config: config, plan: config.Plan, history: writer, progress: newProgressDisplay(config.Progress),
		abort: abort, ended: make(chan struct{}), vms: map[string]*vmState{},
	}
	defer r.progress.showStatus(nil)
	startEnvironment := r.startLocalEnvironment
	if config.Machines != nil {
		startEnvironment = r.startDistributedEnvironment
	}
	if r.environment, err = startEnvironment(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.closeEnvironment()) }()
	writer.Append(history.Scenario{
		Name: r.plan.Name, Seed: r.plan.Seed, Scale: r.plan.Scale, Standby: r.plan.Standby, ObjectStore: r.plan.ObjectStore, GroupSize: r.plan.GroupSize,
		ZoneRTT: r.plan.ZoneRTT, ZoneRTTApplied: r.testbed.IsZoneRTTApplied(), Expect: history.Expectations(r.plan.Expect),
	})
	appendRecords(writer, r.testbed.ListMachines())
	defer r.recordLogMessages()
	if err = r.startCluster(ctx); err == nil {
		err = r.runUnderLoad(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (r *runner) startCluster(ctx context.Context) (err error) {
	r.progress.printLine("drill %s: seed %d, scale 1/%d; starting %d hosts and %d gateways",
		r.plan.Name, r.plan.Seed, r.plan.Scale, len(r.plan.Hosts), len(r.plan.Gateways))
	if r.cluster, err = testbed.LaunchCluster(ctx, r.launcher, r.plan.Hosts, r.plan.Gateways); err != nil || !r.plan.AddressPools {
		return err
	}
	if r.plan.PublicClients {
		if err := r.cluster.MakeClientsPublic(ctx); err != nil {
			return err
		}
	}
	return r.cluster.CreateAddressPools(ctx, testbed.ListZones(r.plan.Hosts), len(r.plan.VMs))
}

func (r *runner) runUnderLoad(ctx context.Context) (err error) {
	if r.generator, err = r.startLoad(ctx); err != nil {
		return fmt.Errorf("start the load generator: %w", err)
	}
	defer r.generator.Close()

	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		r.pool.stopPool()
		r.tasks.waitUntilIdle()
		r.observers.Wait()
		r.tasks.waitUntilIdle()
	}()
	for _, host := range r.plan.Hosts {
		r.recordHost(host)
		r.watchNode(ctx, host.Name, host.Zone, host.LinkBytesPerSecond)
	}
	stableNodes := r.plan.Gateways
	if r.plan.ObjectStore {
		stableNodes = append([]string{testbed.ObjectStoreName}, stableNodes...)
	}
	for _, name := range stableNodes {
		r.history.Append(history.Host{Time: history.Now(), Name: name, Gateway: true})
		r.watchNode(ctx, name, "", 0)
	}
	// The checker judges a refusal by the statuses before and after it.
	r.refreshStatuses(ctx, r.listNodes(func(n *node) bool { return !n.isGateway }), callTimeout)
	r.startObservers(ctx)

	for _, runPhase := range []func(context.Context) error{r.startHostPool, r.createInitialVMs, r.runWarmup, r.runEvents, r.waitForHostPool, r.waitUntilConverged, r.runFinalChecks} {
		if err := errors.Join(runPhase(ctx), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// runUncapped calls function with the link caps lifted. Seeding and checking disks at a scaled link
// rate would take minutes and is not part of any measure.
func (r *runner) runUncapped(function func() error) error {
	restore, err := r.testbed.SetLink(getNames(r.listNodes(func(n *node) bool { return !n.isGateway })), 0)
	if err != nil {
		return err
	}
	return errors.Join(function(), restore())
}

func (r *runner) runWarmup(ctx context.Context) error {
	r.history.Append(history.Phase{Time: history.Now(), Name: history.PhaseWarmup})
	r.progress.printLine("warming up under load for %s", r.plan.Warmup)
	endTime := time.Now().Add(r.plan.Warmup)
	r.progress.setPhase("warm-up", endTime)
	if err := r.saveStaleData(ctx, r.listNodes(func(*node) bool { return true })); err != nil {
		return err
	}
	r.timeVMListings(ctx, endTime)
	sleepUntil(ctx, endTime)
	return nil
}

func (r *runner) runFinalChecks(ctx context.Context) error {
	r.progress.printLine("checking every connection, all memory and every written block")
	r.progress.setPhase("final checks", time.Time{})
	r.holdCutovers(ctx)
	if err := r.runUncapped(func() error { return r.generator.Finish(ctx) }); err != nil {
		return fmt.Errorf("final checks: %w", err)
	}
	// Reading from the start also finds an event that reached the catalog behind the cursor.
	return retryCall(ctx, 30*time.Second, func() error {
		_, _, err := r.recordEvents(ctx, "")
		return err
	})
}

// handleNodeExit handles a process that ended although the drill had not killed it. That is no
// fault of the scenario, so it is not recorded as one and excuses nothing.
func (r *runner) handleNodeExit(name string, err error) {
	r.mu.Lock()
	hasStarted := r.hasStarted
	r.mu.Unlock()
	if !hasStarted {
		r.abort(err)
		return
	}
	r.markStopped(r.listNodes(func(n *node) bool { return n.name == name }))
	r.history.Append(history.LoadError{Time: history.Now(), Message: err.Error()})
	r.progress.printLine("ERROR: %v", err)
}

// sleepUntil returns false if ctx ends before endTime.
func sleepUntil(ctx context.Context, endTime time.Time) bool {
	return workqueue.SleepWhileActive(ctx, time.Until(endTime))
}

// retryCall repeats call until it succeeds, timeout has passed or ctx ends.
func retryCall(ctx context.Context, timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := call(); err == nil || time.Now().After(deadline) || !workqueue.SleepWhileActive(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// taskGroup is like sync.WaitGroup, but allows a start at any time, also during a wait.
type taskGroup struct {
	mu    sync.Mutex
	count int
	// idle is closed when count next returns to 0.
	idle chan struct{}
}

func (g *taskGroup) startTask(task func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.count++; g.count == 1 {
		g.idle = make(chan struct{})
	}
	go func() {
		task()
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.count--; g.count == 0 {
			close(g.idle)
		}
	}()
}

func (g *taskGroup) waitUntilIdle() {
	g.mu.Lock()
	idle := g.idle
	g.mu.Unlock()
	if idle != nil {
		<-idle
	}
}
