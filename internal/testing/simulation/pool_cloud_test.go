package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/membership"
	"evac/internal/control/poolcontrol"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/poolcontrol/provider/local"
	"evac/internal/operator/apiserver"
)

const (
	poolName            = "main"
	poolControllerCount = 3
	poolHostMemoryBytes = 4 << 20
	poolLaunchDelay     = 3 * time.Second
)

// poolCluster has three controllers on which no VM fits, and a local cloud whose machines are simulated hosts. It checks
// the limits at each launch, and what a host holds at its termination, independently of the catalog.
type poolCluster struct {
	*Cluster
	cloud *local.Cloud
	spec  *evacv1.HostPoolSpec

	mu sync.Mutex
	// machines is keyed by instance ID.
	machines     map[string]*poolMachine
	launchEvents []poolLaunchEvent
	// onLaunch, unless it is nil, runs once.
	onLaunch func()
}

type poolMachine struct {
	// host is nil before the boot.
	host        *Host
	isDestroyed bool
	// isRequested is set if the controller has terminated the machine.
	isRequested bool
}

type poolLaunchEvent struct {
	time time.Time
	provider.LaunchRequest
	launchedCount int
}

func newPoolSpec(maxHostCount int32) *evacv1.HostPoolSpec {
	return &evacv1.HostPoolSpec{
		Name: poolName, Provider: "local", InstanceTypes: []string{"small"}, MaxHosts: maxHostCount, LaunchesPerHour: new(int32(1000)),
		FallbackAfter: durationpb.New(5 * time.Second), ReturnToSpotAfter: durationpb.New(40 * time.Second), SkipFailedFor: durationpb.New(20 * time.Second),
		ConsolidateAfter: durationpb.New(20 * time.Second), JoinTimeout: durationpb.New(20 * time.Second),
	}
}

func isPoolController(name string) bool {
	var index int
	_, err := fmt.Sscanf(name, "host-%d", &index)
	return err == nil && index < poolControllerCount
}

// runPoolCluster calls test when the pool of spec has its planned size.
func runPoolCluster(t *testing.T, seed uint64, spec *evacv1.HostPoolSpec, test func(*testing.T, *poolCluster)) {
	p := &poolCluster{spec: spec, machines: map[string]*poolMachine{}}
	cloudProvider := &struct{ provider.Provider }{} // The cloud must be created inside the bubble.
	options := Options{Seed: seed, HostCount: poolControllerCount, MemoryBytes: poolHostMemoryBytes, LogLevel: slog.LevelInfo}
	options.ConfigureMember = func(member *membership.Member) {
		if isPoolController(member.Name) {
			member.OnDemand, member.MemoryBytes, member.DiskBytes = true, 1, 1
		}
	}
	options.ConfigureNode = func(host *Host, config *agent.NodeConfig) {
		if isPoolController(host.Name) {
			config.PoolProviders = map[string]provider.Provider{"local": cloudProvider}
		}
	}
	RunCluster(t, options, func(t *testing.T, c *Cluster) {
		p.Cluster = c
		p.cloud = local.NewCloud(local.Config{
			Machines: p, Zones: []string{"zone-0", "zone-1", "zone-2"}, Seed: seed, Faults: local.Faults{LaunchDelay: poolLaunchDelay}, OnLaunch: p.recordLaunch,
			Types: []local.InstanceType{{Name: "small", MemoryBytes: c.options.MemoryBytes, DiskBytes: c.options.DiskBytes}},
		})
		defer p.cloud.Close()
		cloudProvider.Provider = p.cloud
		p.putSpec()
		p.waitUntilPlanned()
		test(t, p)
	})
}

func (p *poolCluster) putSpec() {
	p.t.Helper()
	p.RequireNoError(getError(CallAPI(p.getController(), (*apiserver.Server).PutHostPool, &evacv1.PutHostPoolRequest{Pool: p.spec})))
}

// getController returns a running controller, or else any running host.
func (p *poolCluster) getController() *Host { return p.ListRunningHosts()[0] }

func (p *poolCluster) readPool() (pool *evacv1.HostPool, controller string, err error) {
	response, err := CallAPI(p.getController(), (*apiserver.Server).ListHostPools, &evacv1.ListHostPoolsRequest{})
	if err != nil {
		return nil, "", err
	} else if len(response.Pools) == 0 || response.ControllerFailure != "" {
		return nil, "", fmt.Errorf("the cluster has %d pools, and the controller failure %q", len(response.Pools), response.ControllerFailure)
	}
	return response.Pools[0], response.Controller, nil
}

func (p *poolCluster) getLeader() *Host {
	p.t.Helper()
	_, controller, err := p.readPool()
	p.RequireNoError(err)
	return p.FindHost(controller)
}

// waitUntilPlanned returns the number of hosts when the cloud runs exactly the planned ones, all spot and joined.
func (p *poolCluster) waitUntilPlanned() (hostCount int) {
	p.t.Helper()
	p.WaitUntil(5*time.Minute, func() error {
		pool, _, err := p.readPool()
		if err != nil {
			return err
		}
		running := p.cloud.ListRunningInstances()
		hostCount = len(running)
		isTransient := func(instance *evacv1.PoolInstance) bool {
			return instance.State != "joined" || instance.Lifecycle != "spot"
		}
		if hostCount == 0 || slices.ContainsFunc(pool.Instances, isTransient) || len(pool.Instances) != hostCount ||
			int(pool.ReadyHostCount) != hostCount || int(pool.PlannedHostCount) != hostCount {
			return fmt.Errorf("the cloud runs %d instances; the pool is %v", hostCount, pool)
		}
		return nil
	})
	return hostCount
}

// createPoolVMs repeats each refused creation, which the pool must answer with hosts.
func (p *poolCluster) createPoolVMs(count int) {
	p.t.Helper()
	for index := range count {
		p.WaitUntil(time.Minute, func() error { return p.getController().CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index)}) })
	}
	time.Sleep(10 * time.Second) // The controller reads the demand every 5 s.
}

// listInstanceIDs returns the running instances with lifecycle.
func (p *poolCluster) listInstanceIDs(lifecycle hostpool.Lifecycle) (instanceIDs []string) {
	for _, instance := range p.cloud.ListRunningInstances() {
		if instance.Lifecycle == lifecycle {
			instanceIDs = append(instanceIDs, instance.ID)
		}
	}
	return instanceIDs
}

func (p *poolCluster) getMachine(id string) poolMachine {
	p.mu.Lock()
	defer p.mu.Unlock()
	return *p.machines[id]
}

func (p *poolCluster) listLaunchesSince(start time.Time) []poolLaunchEvent {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.launchEvents), func(event poolLaunchEvent) bool { return event.time.Before(start) })
}

func (p *poolCluster) recordLaunch(request provider.LaunchRequest, result provider.LaunchResult, running []provider.Instance) {
	p.Logf("launch %d of %v returns %+v", request.Count, request.Offerings, result)
	onDemandCount := len(p.listInstanceIDs(hostpool.OnDemand))
	if count := len(running); count > int(p.spec.MaxHosts) || p.spec.MaxOnDemandHosts != nil && onDemandCount > int(*p.spec.MaxOnDemandHosts) {
		p.reportViolation("the cloud runs %d instances, %d of them on demand, which exceeds the limits of %v", count, onDemandCount, p.spec)
	}
	p.mu.Lock()
	p.launchEvents = append(p.launchEvents, poolLaunchEvent{time.Now(), request, len(result.Instances)})
	onLaunch := p.onLaunch
	p.onLaunch = nil
	p.mu.Unlock()
	if onLaunch != nil {
		onLaunch()
	}
}

func (p *poolCluster) setOnLaunch(action func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.onLaunch = action
}

func (p *poolCluster) CreateMachine(id string, _ provider.Offering) (netip.Addr, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.machines[id] = &poolMachine{}
	return netip.AddrFrom4([4]byte{10, 100, byte(len(p.machines) >> 8), byte(len(p.machines))}), nil
}

// BootMachine joins as the agent does: through any controller, and before the host starts.
func (p *poolCluster) BootMachine(ctx context.Context, instance provider.Instance, request provider.LaunchRequest) {
	launch, _ := ids.Parse[hostpool.LaunchID](request.Token)
	for attempt := 0; workqueue.SleepWhileActive(ctx, 250*time.Millisecond); attempt++ {
		seed := p.FindHost(fmt.Sprint("host-", attempt%poolControllerCount))
		if seed == nil {
			continue
		}
		process := seed.process.Load()
		if process == nil {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
		joined, err := poolcontrol.JoinPool(callCtx, process.node.API.Catalog, hostpool.Join{Launch: launch, Address: instance.Address})
		if cancel(); errors.Is(err, hostpool.ErrJoinRefused) {
			return
		} else if err == nil {
			host := p.addHost(instance.Zone, joined)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.machines[instance.ID].host = host
			return
		}
	}
}

func (p *poolCluster) RevokeMachine(ctx context.Context, id string, deadline time.Time) {
	for time.Now().Before(deadline) && ctx.Err() == nil {
		if host := p.getMachine(id).host; host != nil && host.Revoke(time.Until(deadline)) == nil {
			return
		}
		workqueue.SleepWhileActive(ctx, 100*time.Millisecond)
	}
}

func (p *poolCluster) DestroyMachine(id string, isRequested bool) {
	p.Logf("destroy instance %s; requested: %t", id, isRequested)
	p.mu.Lock()
	machine := p.machines[id]
	machine.isDestroyed, machine.isRequested = true, isRequested
	host := machine.host
	p.mu.Unlock()
	if host == nil {
		return
	}
	if process := host.process.Load(); process != nil {
		node := process.node
		guestCount, diskCount, groupCount := len(node.Supervisor.ListInstances()), len(node.Disks.GetUsage().Replicas), len(node.Groups.ListLocalGroups())
		// A reclaim does not wait for the release, but every VM must have left.
		if guestCount > 0 || isRequested && diskCount+groupCount > 0 {
			p.reportViolation("instance %s has ended with %d guests, %d disk replicas and %d Raft replicas; requested: %t", id, guestCount, diskCount, groupCount, isRequested)
		}
	} else if isRequested && !p.isForced(id) {
		p.reportViolation("instance %s was terminated while its agent was down", id)
	}
	host.Terminate()
}

// isForced reports whether the catalog says that an operator has asked for the termination.
func (p *poolCluster) isForced(id string) bool {
	pool, _, _ := p.readPool()
	return slices.ContainsFunc(pool.GetInstances(), func(instance *evacv1.PoolInstance) bool { return instance.Id == id && instance.State == "condemned" })
}

// waitForPoolProblem returns when evac status has a problem of kind.
func (p *poolCluster) waitForPoolProblem(kind string) {
	p.t.Helper()
	p.WaitUntil(2*time.Minute, func() error {
		status, err := CallAPI(p.getController(), (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
		if err == nil && !slices.ContainsFunc(status.Problems, func(problem *evacv1.Problem) bool { return problem.Kind == kind }) {
			err = fmt.Errorf("the problems are %v, expected %s", status.Problems, kind)
		}
		return err
	})
}
