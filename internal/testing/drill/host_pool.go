package drill

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/poolcontrol/provider/local"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

// poolRunner is the cloud of a scenario's host pool. Its hosts are nodes of the runner like any other.
type poolRunner struct {
	*testbed.PoolMachines
	runner *runner
	// ctx lasts as long as the runner's pollers.
	ctx       context.Context
	cloud     atomic.Pointer[local.Cloud]
	stopCloud func()
	// onLaunch, unless it is nil, runs before the response to the next launch of an instance.
	onLaunch atomic.Pointer[func()]
}

// startHostPool returns when the pool has its min_hosts.
func (r *runner) startHostPool(ctx context.Context) error {
	if r.plan.HostPool == nil {
		return nil
	}
	machines, err := r.cluster.NewPoolMachines(r.plan.HostPool.Host, func(err error) {
		r.history.Append(history.LoadError{Time: history.Now(), Message: err.Error()})
	})
	if err != nil {
		return err
	}
	p := &poolRunner{PoolMachines: machines, runner: r, ctx: ctx}
	r.progress.printLine("launching the %d hosts of the pool", r.plan.HostPool.Spec.Limits.MinHosts)
	controllers := slices.DeleteFunc(slices.Clone(r.plan.Hosts), func(host scenario.Host) bool { return !host.OnDemand })
	cloud, stop, err := machines.StartCloud(ctx, *r.plan.HostPool, controllers, local.Config{Machines: p, Seed: r.plan.Seed, OnLaunch: p.recordLaunch})
	if err != nil {
		return err
	}
	p.cloud.Store(cloud)
	p.stopCloud, r.pool = stop, p
	r.refreshStatuses(ctx, r.listNodes(func(n *node) bool { return !n.isGateway }), callTimeout)
	return nil
}

// stopPool does nothing if p is nil, like the two methods below.
func (p *poolRunner) stopPool() {
	if p != nil {
		p.stopCloud()
	}
}

// startReclaims makes the cloud take spot hosts away until the scenario ends.
func (p *poolRunner) startReclaims() {
	if p != nil {
		pool := p.runner.plan.HostPool
		p.cloud.Load().SetReclaims(pool.MeanSpotLifetime, pool.Notice)
		time.AfterFunc(p.runner.plan.Duration, func() { p.cloud.Load().SetReclaims(0, 0) })
	}
}

// recordReclaim tells the cloud that the runner has ended a host.
func (p *poolRunner) recordReclaim(name string) {
	if p != nil {
		p.cloud.Load().DestroyInstance(name)
	}
}

func countOnDemand(instances []provider.Instance) int {
	return len(slices.DeleteFunc(slices.Clone(instances), func(instance provider.Instance) bool { return instance.Lifecycle != hostpool.OnDemand }))
}

func (p *poolRunner) recordLaunch(request provider.LaunchRequest, result provider.LaunchResult, running []provider.Instance) {
	p.runner.history.Append(history.PoolLaunch{
		Time: history.Now(), Lifecycle: string(request.Offerings[0].Lifecycle), RequestedCount: request.Count, LaunchedCount: len(result.Instances),
		RunningCount: len(running), OnDemandCount: countOnDemand(running),
	})
	if len(result.Instances) == 0 {
		return
	}
	p.runner.progress.printLine("LAUNCH %d of %s; %d instances run", len(result.Instances), request.Offerings[0], len(running))
	if action := p.onLaunch.Swap(nil); action != nil {
		(*action)()
	}
}

func (p *poolRunner) findNodes(name string) []*node {
	return p.runner.listNodes(func(n *node) bool { return n.name == name })
}

// BootMachine implements local.Machines.
func (p *poolRunner) BootMachine(ctx context.Context, instance provider.Instance, request provider.LaunchRequest) {
	host := p.GetHost(instance.ID, instance.Zone)
	p.runner.recordHost(host)
	if err := p.StartAgent(ctx, instance.ID, request); err == nil {
		p.runner.watchNode(p.ctx, host.Name, host.Zone, host.LinkBytesPerSecond)
	} else if ctx.Err() == nil {
		p.OnError(err)
	}
}

// RevokeMachine implements local.Machines. It returns when the runner has ended the host.
func (p *poolRunner) RevokeMachine(ctx context.Context, id string, deadline time.Time) {
	if hosts := p.findNodes(id); len(hosts) > 0 {
		p.runner.revokeHosts(p.ctx, &step{Step: scenario.Step{Event: scenario.Event{Action: scenario.ActionRevoke, Notice: time.Until(deadline)}}}, hosts)
		<-ctx.Done()
	}
}

// DestroyMachine implements local.Machines.
func (p *poolRunner) DestroyMachine(id string, isRequested bool) {
	r := p.runner
	if hosts := r.filterNodes(p.findNodes(id), func(n *node) bool { return !n.isGone }); len(hosts) > 0 {
		r.history.Append(p.inspectHost(hosts[0]))
		r.updateNodes(hosts, func(n *node) { n.isGone = true })
		r.markStopped(hosts)
		r.progress.printLine("TERMINATE %s", id)
	}
	p.PoolMachines.DestroyMachine(id, isRequested)
}

func (p *poolRunner) inspectHost(host *node) history.PoolTermination {
	status, statusErr := p.runner.recordHostStatus(p.ctx, host)
	usages, usageErr := p.runner.recordUsages([]*node{host})
	if err := errors.Join(statusErr, usageErr); err != nil {
		return history.PoolTermination{Time: history.Now(), Host: host.name, Failure: err.Error()}
	}
	end := history.PoolTermination{
		Time: history.Now(), Host: host.name, DiskReplicaCount: len(status.Detail.GetDiskReplicas()), RaftReplicaCount: int(status.Host.GetRaftReplicaCount()),
	}
	for _, usage := range usages {
		end.GuestCount += len(usage.Guests)
	}
	return end
}

func (p *poolRunner) applyStep(ctx context.Context, s *step) {
	r := p.runner
	if s.Action == scenario.ActionEmptySpot {
		setEmpty := func(isEmpty bool) error {
			r.progress.printLine("spot capacity is empty: %t", isEmpty)
			p.cloud.Load().UpdateFaults(func(faults *local.Faults) { faults.IsSpotEmpty = isEmpty })
			return nil
		}
		r.recordUntested(ctx, s, setEmpty(true))
		r.endFaultLater(ctx, s, func() error { return setEmpty(false) })
		return
	}
	crash := func() { r.recordUntested(ctx, s, p.crashController(ctx, s)) }
	p.onLaunch.Store(&crash)
	r.tasks.startTask(func() {
		select {
		case <-r.ended:
		case <-ctx.Done():
		}
		if p.onLaunch.CompareAndSwap(&crash, nil) {
			r.recordUntested(ctx, s, errors.New("no instance was launched afterwards"))
		}
	})
}

func (p *poolRunner) crashController(ctx context.Context, s *step) error {
	r := p.runner
	response, err := callCluster(ctx, r, callTimeout, (*client.Client).ListHostPools, &evacv1.ListHostPoolsRequest{})
	if err != nil {
		return err
	}
	leader := p.findNodes(response.Controller)
	if len(leader) == 0 {
		return errors.New("the cluster names no controller")
	}
	r.endFaultLater(ctx, s, func() error { return r.restartNodes(ctx, s, leader) })
	return r.crashNodes(ctx, leader)
}

func (p *poolRunner) readFinalState(ctx context.Context) history.PoolFinalState {
	limits := p.runner.plan.HostPool.Spec.Limits
	response, err := callCluster(ctx, p.runner, callTimeout, (*client.Client).ListHostPools, &evacv1.ListHostPoolsRequest{})
	running := p.cloud.Load().ListRunningInstances()
	state := history.PoolFinalState{
		MaxHostCount: limits.MaxHosts, MaxOnDemandCount: limits.MaxOnDemandHosts, RunningCount: len(running), OnDemandCount: countOnDemand(running), Failure: response.GetControllerFailure(),
	}
	if err != nil {
		state.Failure = err.Error()
	}
	for _, pool := range response.GetPools() {
		state.PlannedCount, state.ReadyCount = int(pool.PlannedHostCount), int(pool.ReadyHostCount)
	}
	return state
}

// waitForHostPool gives the pool the time that its settings ask for, and records its final state.
func (r *runner) waitForHostPool(ctx context.Context) error {
	if r.pool == nil {
		return nil
	}
	r.progress.setPhase("waiting for the host pool", time.Time{})
	timing := r.plan.HostPool.Spec.Timing
	deadline := time.Now().Add(timing.SkipFailedFor + timing.ReturnToSpotAfter + timing.ConsolidateAfter + timing.JoinTimeout + maxConvergenceTime/2)
	for {
		if state := r.pool.readFinalState(ctx); state.IsConverged() || time.Now().After(deadline) {
			r.history.Append(state)
			r.tasks.waitUntilIdle()
			return nil
		}
		if err := workqueue.Sleep(ctx, slowPollInterval); err != nil {
			return err
		}
	}
}
