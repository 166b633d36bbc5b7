package drill

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/history"
)

const (
	maxConvergenceTime = 10 * time.Minute
	// repairStallTimeout ends the wait if no problem is resolved and no disk or memory data moves for this long.
	repairStallTimeout = time.Minute
	// minRepairProgressBytes is more than the retries of a stalled repair send.
	minRepairProgressBytes = 1 << 20
)

// pauseRebalancing keeps optional moves from starting during the final checks, which need VMs that stay on their
// hosts. If the cluster cannot commit the setting, those checks report the cause.
func (r *runner) pauseRebalancing(ctx context.Context) {
	if _, err := callClusterTwice(ctx, r, (*client.Client).UpdateSettings, &evacv1.UpdateSettingsRequest{PauseRebalancing: new(true)}); err != nil {
		r.progress.printLine("pause rebalancing: %v", err)
	}
}

// waitUntilConverged waits while repair or a migration makes progress, and records the final state.
func (r *runner) waitUntilConverged(ctx context.Context) error {
	r.progress.setPhase("converging", time.Time{})
	r.pauseRebalancing(ctx)
	startTime := time.Now()
	progressTime := startTime
	minProblemCount, progressBytes := math.MaxInt, int64(0)
	for {
		state := r.gatherFinalState(ctx)
		problems := checker.ListConvergenceProblems(r.plan.GroupSize, &state)
		for _, host := range r.listNodes(func(n *node) bool { return n.isRunning && len(n.status.GetHost().GetAnnouncedMoves()) > 0 }) {
			problems = append(problems, fmt.Sprintf("host %s has announced a move", host.name))
		}
		var sentBytes int64
		for _, host := range state.Hosts {
			sentBytes += host.Counters.DiskRepairBytes + host.Counters.MigrationBytes + host.Counters.ObjectStoreReceivedBytes
		}
		if len(problems) < minProblemCount || sentBytes >= progressBytes+minRepairProgressBytes {
			progressTime, progressBytes, minProblemCount = time.Now(), sentBytes, min(minProblemCount, len(problems))
		}
		if len(problems) == 0 || time.Since(progressTime) > repairStallTimeout || time.Since(startTime) > maxConvergenceTime {
			r.history.Append(state)
			return nil
		}
		r.progress.setPhase(fmt.Sprintf("converging (%d problems, such as: %s)", len(problems), problems[0]), time.Time{})
		if !workqueue.SleepWhileActive(ctx, slowPollInterval) {
			return ctx.Err()
		}
	}
}

func (r *runner) gatherFinalState(ctx context.Context) history.FinalState {
	var state history.FinalState
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(r.getCallLimit())
	// startQuery runs query, and then, with mu held, the function that it returns or markUnread.
	startQuery := func(description string, markUnread func(), query func() (store func(), err error)) {
		group.Go(func() error {
			store, err := query()
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				state.Errors = append(state.Errors, fmt.Sprintf("%s: %v", description, err))
				markUnread()
			} else {
				store()
			}
			return nil
		})
	}
	startTime := history.Now()
	listing, listErr := callClusterTwice(ctx, r, (*client.Client).ListVMs, &evacv1.ListVMsRequest{})
	r.recordCall(ctx, history.CallListVMs, startTime, listErr)
	startQuery("list VMs", func() { state.Unread.Listing = true }, func() (func(), error) { return func() {}, listErr })
	for _, vm := range listing.GetVms() {
		markUnread := func() { state.Unread.VMs = append(state.Unread.VMs, vm.Spec.GetName(), vm.GetId()) }
		startQuery("get VM "+vm.Spec.GetName(), markUnread, func() (func(), error) {
			response, err := callClusterTwice(ctx, r, (*client.Client).GetVM, &evacv1.GetVMRequest{Name: vm.Spec.GetName()})
			return func() { state.VMs = append(state.VMs, history.NewVMStatus(response.Vm)) }, err
		})
	}
	startQuery("get status", func() { state.Unread.Cluster = true }, func() (func(), error) {
		status, err := repeatOnFailure(func() (history.ClusterStatus, error) { return r.recordClusterStatus(ctx) })
		return func() { state.Cluster = status }, err
	})
	hosts := r.listNodes(func(n *node) bool { return n.isRunning && !n.isGateway })
	for _, host := range hosts {
		startQuery("get host "+host.name, func() { state.Unread.Hosts = append(state.Unread.Hosts, host.name) }, func() (func(), error) {
			response, err := repeatOnFailure(func() (*evacv1.GetHostResponse, error) { return r.recordHostStatus(ctx, host) })
			return func() { state.Hosts = append(state.Hosts, history.NewHostStatus(history.Now(), response)) }, err
		})
	}
	startQuery("inspect processes and files", func() { state.Unread.Usages = true }, func() (func(), error) {
		usages, err := r.recordUsages(hosts)
		return func() { state.Usages = usages }, err
	})
	_ = group.Wait() // queries report through state.Errors
	slices.SortFunc(state.VMs, func(a, b history.VMStatus) int { return strings.Compare(a.Name, b.Name) })
	slices.SortFunc(state.Hosts, func(a, b history.HostStatus) int { return strings.Compare(a.Host, b.Host) })
	state.Time = history.Now()
	return state
}
