package reconciler

import (
	"context"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
)

// runLimitedStep is runStep within the host's work limit, for steps that no failover waits for. The next request for the
// step makes a waiting one call classify again.
func runLimitedStep[Key comparable](ctx context.Context, r *Reconciler, queue *workqueue.Queue[Key], key Key, classify func(Key) retry.Priority, handle func(context.Context, Key) error) error {
	defer r.Groups.GetWorkLimit().AcquireSlot(ctx, queue.GetRequests(key), func() retry.Priority { return classify(key) }).Release()
	return runStep(ctx, key, handle)
}

// newLimitedQueue is newQueue with runLimitedStep.
func newLimitedQueue[Key comparable](r *Reconciler, name string, classify func(Key) retry.Priority, handle func(context.Context, Key) error) (queue *workqueue.Queue[Key]) {
	queue = workqueue.New(r.Logger.With("queue", name), func(ctx context.Context, key Key) error { return runLimitedStep(ctx, r, queue, key, classify, handle) })
	return queue
}

func (r *Reconciler) classifyGroup(group ids.GroupID) retry.Priority {
	info, _ := r.Groups.GetLocalInfo(group)
	return chooseMemberPriority(info, r.isHealthy)
}

func (r *Reconciler) classifyMemberStep(vm ids.VMID) retry.Priority {
	info, _ := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindVM))
	if !info.IsLeader {
		return retry.PriorityImmediate
	}
	priority := retry.PriorityDeferrable
	for _, kind := range vmGroupKinds {
		priority = max(priority, r.classifyGroup(vm.GetGroup(kind)))
	}
	return priority
}

// chooseMemberPriority returns the priority of a change of the voters of one group.
func chooseMemberPriority(info multiraft.GroupInfo, isStable func(ids.HostID) bool) retry.Priority {
	stable := slices.DeleteFunc(slices.Clone(info.Voters), func(host ids.HostID) bool { return !isStable(host) || slices.Contains(info.Unverified, host) })
	switch {
	case len(stable) == len(info.Voters):
		return retry.PriorityDeferrable
	case len(stable) < placement.MinVoterCount:
		return retry.PriorityCritical
	}
	return retry.PriorityRepair
}

// classifySummary defers a summary unless it has a new record, for which clients wait.
func (r *Reconciler) classifySummary(vm ids.VMID) retry.Priority {
	record, info, _ := vmrecord.Type.GetLocal(r.Groups, vm)
	priority := retry.PriorityImmediate
	r.withState(vm, func(state *vmState) {
		if info.IsLeader && state.publishedRevision == record.Revision {
			priority = retry.PriorityDeferrable
		}
	})
	return priority
}
