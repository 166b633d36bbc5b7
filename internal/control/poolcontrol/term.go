package poolcontrol

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/membership"
	"evac/internal/control/poolcontrol/planner"
	"evac/internal/control/poolcontrol/provider"
)

const (
	planInterval = time.Second
	// batchDelay lets the notices of a wave arrive, so that they share a launch.
	batchDelay = 100 * time.Millisecond
	// maxSeedCount bounds the addresses through which a new host joins.
	maxSeedCount = 5
)

var errNoPools = errors.New("the cluster has no host pool")

// term is the time for which a controller has one lease. One goroutine plans and commits; calls of hosts and providers
// run beside it and leave their results under mu.
type term struct {
	*Controller
	lease        hostpool.Lease
	startTime    time.Time
	tasks        sync.WaitGroup
	wakeSignal   chan struct{}
	surplusSince map[string]time.Time

	mu    sync.Mutex
	hosts map[ids.HostID]*watchedHost
	// demands has the latest reading of each catalog shard.
	demands [catalog.ShardCount]demandReading
	pools   map[string]*providerView
	// throttledLaunches is planner.Input.ThrottledLaunches.
	throttledLaunches map[hostpool.LaunchID]bool
	// results waits for the next commit.
	results []hostpool.Change
	// busyCalls has the calls that run, or whose interval has not passed.
	busyCalls map[callKey]bool
}

func newTerm(c *Controller, lease hostpool.Lease) *term {
	return &term{
		Controller: c, lease: lease, startTime: time.Now(), wakeSignal: make(chan struct{}, 1),
		hosts: map[ids.HostID]*watchedHost{}, pools: map[string]*providerView{}, busyCalls: map[callKey]bool{}, throttledLaunches: map[hostpool.LaunchID]bool{},
	}
}

// runTerm returns why the term has ended.
func (t *term) runTerm(ctx context.Context) error {
	defer t.tasks.Wait()
	ctx, endTerm := context.WithCancelCause(ctx)
	defer endTerm(nil)
	t.tasks.Go(func() { endTerm(t.renewLease(ctx)) })
	for ctx.Err() == nil {
		if err := t.runRound(ctx); errors.Is(err, catalog.ErrLeaseLost) || errors.Is(err, errNoPools) {
			return err
		} else if err != nil && ctx.Err() == nil {
			t.Logger.Warn("the plan of the host pools was not committed", "error", err)
		}
		select {
		case <-t.wakeSignal:
			workqueue.SleepWhileActive(ctx, batchDelay)
		case <-time.After(planInterval):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// renewLease returns when another controller has the lease, or may have taken it.
func (t *term) renewLease(ctx context.Context) error {
	for lease, renewalTime := t.lease, time.Now(); workqueue.SleepWhileActive(ctx, renewalInterval); {
		lease.RenewalCount++
		callCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
		err := t.Catalog.ReplacePoolLease(callCtx, lease, lease)
		if cancel(); err == nil {
			renewalTime = time.Now()
		} else if errors.Is(err, catalog.ErrLeaseLost) || time.Since(renewalTime) > LeaseTimeout {
			return err
		}
	}
	return ctx.Err()
}

// commitChanges returns the state after changes.
func (t *term) commitChanges(ctx context.Context, changes []hostpool.Change) (state catalog.PoolState, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	if len(changes) > 0 {
		refusal, err := t.Catalog.ChangePools(ctx, t.lease, changes...)
		if err != nil {
			return state, err
		} else if refusal != nil {
			t.Logger.Warn("the catalog has refused a change of a host pool", "error", refusal)
		}
	}
	switch state, err = t.Catalog.ReadPoolState(ctx); {
	case err != nil:
	case state.Lease.Epoch != t.lease.Epoch:
		err = catalog.ErrLeaseLost
	case len(state.Specs) == 0:
		err = errNoPools
	}
	return state, err
}

func (t *term) runRound(ctx context.Context) error {
	t.mu.Lock()
	results := t.results
	t.results = nil
	t.mu.Unlock()
	// If this fails, the records stay as they were, and the calls are repeated.
	state, err := t.commitChanges(ctx, results)
	if err != nil {
		return err
	}
	t.watchHosts(ctx, state.Records)
	t.refreshDemand(ctx)
	if input, isComplete := t.buildInput(state); isComplete {
		if state, err = t.executePlan(ctx, state, planner.MakePlan(input)); err != nil {
			return err
		}
	}
	for _, spec := range state.Specs {
		t.callProvider(ctx, spec, state.Records)
	}
	return RemoveDeletedPools(ctx, t.Catalog, state)
}

// buildInput reports false at the start of a term, while an empty input would look like the loss of every host.
func (t *term) buildInput(state catalog.PoolState) (input planner.Input, isComplete bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	input = planner.Input{Now: time.Now(), Specs: state.Specs, Records: state.Records, SurplusSince: t.surplusSince, Offerings: map[string][]provider.Offering{}}
	var reports reportState
	input.Hosts, reports = t.listReportsLocked(state.Records)
	input.Demand, input.IsDemandComplete = t.sumDemandLocked()
	groupSizes := map[string]int{}
	for _, reading := range t.demands {
		input.Disks, input.WaitingBytes = append(input.Disks, reading.disks...), append(input.WaitingBytes, reading.waitingBytes...)
		for group, size := range reading.groupSizes {
			groupSizes[group] += size
			input.LargestGroupSize = max(input.LargestGroupSize, groupSizes[group])
		}
	}
	input.RiskHosts = t.describeRiskHosts(input.Hosts)
	input.NodeAddresses = map[netip.Addr]bool{}
	for _, member := range t.Members.ListMembers() {
		input.NodeAddresses[member.Address.Addr().Unmap()] = member.Address.IsValid()
	}
	input.HasOutdatedOfferings = map[string]bool{}
	for _, spec := range state.Specs {
		view := t.getViewLocked(spec.Name)
		input.Offerings[spec.Name], input.HasOutdatedOfferings[spec.Name] = view.offerings, view.offeringKey != getOfferingKey(spec)
	}
	maps.DeleteFunc(t.throttledLaunches, func(id hostpool.LaunchID, _ bool) bool { return !state.Records.Launches[id].MayRepeat(input.Now) })
	input.ThrottledLaunches = maps.Clone(t.throttledLaunches)
	input.HasLateReports = reports == reportLate
	return input, reports != reportAwaited && (input.IsDemandComplete || time.Since(t.startTime) >= firstReportTimeout)
}

func (t *term) executePlan(ctx context.Context, state catalog.PoolState, plan planner.Plan) (_ catalog.PoolState, err error) {
	t.surplusSince = plan.SurplusSince
	for _, change := range plan.Changes {
		if change.Launch != nil {
			change.Launch.ID, change.Launch.Seeds = ids.New[hostpool.LaunchID](), t.listSeeds()
		}
	}
	if len(plan.Changes) > 0 {
		if state, err = t.commitChanges(ctx, plan.Changes); err != nil {
			return state, err
		}
	}
	t.callHosts(ctx, plan)
	for name, status := range plan.Statuses {
		status.ProviderFailure = t.getProviderFailure(name)
		plan.Statuses[name] = status
	}
	t.overview.Store(&hostpool.Overview{Specs: state.Specs, Records: state.Records, Statuses: plan.Statuses})
	return state, nil
}

// listSeeds returns the local agent and other signing nodes, the agents first. No cloud revokes them.
func (t *term) listSeeds() (seeds []string) {
	local := t.Transport.GetHost()
	members := slices.DeleteFunc(slices.Clone(t.Members.ListMembers()), func(member membership.Member) bool { return !member.OnDemand && member.ID != local })
	slices.SortStableFunc(members, func(a, b membership.Member) int { return int(a.Role) - int(b.Role) })
	for _, member := range members[:min(len(members), maxSeedCount)] {
		seeds = append(seeds, member.Address.String())
	}
	return seeds
}

// callKey identifies a call that must not run twice at once.
type callKey struct{ method, subject string }

// callOptions describes a call beside the planning goroutine.
type callOptions struct {
	callKey
	timeout time.Duration
	// interval is the least time from the end of a call to the start of the next.
	interval time.Duration
}

// startCall runs call unless it runs or has just run, and passes its result, if any, to the next commit.
func (t *term) startCall(ctx context.Context, options callOptions, call func(context.Context) (*hostpool.Change, error)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.busyCalls[options.callKey] {
		return
	}
	t.busyCalls[options.callKey] = true
	t.tasks.Go(func() {
		callCtx, cancel := context.WithTimeout(ctx, options.timeout)
		result, err := call(callCtx)
		if cancel(); err != nil && ctx.Err() == nil {
			t.Logger.Warn("a call for the host pools has failed", "method", options.method, "subject", options.subject, "error", err)
		}
		t.mu.Lock()
		if err == nil && result != nil {
			t.results = append(t.results, *result)
			workqueue.Notify(t.wakeSignal)
		}
		t.mu.Unlock()
		workqueue.SleepWhileActive(ctx, options.interval)
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.busyCalls, options.callKey)
	})
}
