package rollout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
)

const (
	pollInterval = 500 * time.Millisecond
	// stallTimeout bounds the wait for members that are not ready, and for a cluster that does not answer.
	stallTimeout = 5 * time.Minute
	// rebootTimeout bounds the wait for the former guest of a member that was rolled back.
	rebootTimeout = 2 * time.Minute
)

// ErrSkipped is the result of a member that is unchanged, because the rolling update has ended before it.
var ErrSkipped = errors.New("it is unchanged, because the rollout has stopped")

// Target is what one VM of a group should become.
type Target struct {
	// VM is from before the run.
	VM *evacv1.VM
	// Spec is nil for an undo.
	Spec      *evacv1.VMSpec
	IsStopped bool
}

// Update is one rolling update of a group, or the undo of one.
type Update struct {
	API    *client.Client
	Policy Policy
	// ID is that of the members' rollouts.
	ID      string
	Targets []Target
	// IsOutdated reports whether the current state of a target, which has no active rollout, needs one.
	IsOutdated func(Target, *evacv1.VM) bool
	// SurgeNames are those of VMs that have the new spec, and are no members.
	SurgeNames []string
	// Report receives one line for each step.
	Report func(line string)
}

// member is a Target with what the run has seen of it.
type member struct {
	Target
	current *evacv1.VM
	// hasBegun reports that the cluster has accepted the run's request.
	hasBegun bool
	// err is that of a refused request, or of a VM that no longer exists.
	err error
}

type run struct {
	Update
	members  []*member
	surge    []*evacv1.VM
	siblings siblingTracker
}

// Run returns when no member is updating and none will begin, with one result for each target. err says why it has
// stopped if no result does. The rollouts that have begun outlast ctx.
func (u Update) Run(ctx context.Context) (results []error, err error) {
	r := &run{Update: u}
	for _, target := range u.Targets {
		r.members = append(r.members, &member{Target: target, current: target.VM})
	}
	err = r.runUntilFinished(ctx)
	if err == nil {
		r.waitForFormerGuests(ctx)
	}
	for _, m := range r.members {
		results = append(results, r.getResult(m))
	}
	return results, err
}

func (r *run) runUntilFinished(ctx context.Context) error {
	progressTime, lastReason := time.Now(), ""
	for {
		observation, err := r.observeGroup(ctx)
		if err == nil {
			err = r.cancelLateRollouts(ctx)
		}
		plan := Plan{IsStalled: true}
		if err == nil {
			plan = ComputePlan(r.Policy, observation)
			err = r.beginMembers(ctx, plan.Begin)
		}
		if err != nil {
			plan.IsStalled, plan.WaitReason = true, "the cluster does not answer"
		}
		switch {
		case plan.IsFinished:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil && !isTransient(err):
			return err
		case !plan.IsStalled:
			progressTime = time.Now()
		case time.Since(progressTime) >= stallTimeout:
			return errors.Join(fmt.Errorf("the rollout has stopped after waiting for %v, because %s", stallTimeout, plan.WaitReason), err)
		}
		if plan.WaitReason != "" && plan.WaitReason != lastReason {
			r.Report("Waiting, because " + plan.WaitReason)
		}
		lastReason = plan.WaitReason
		if err := workqueue.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// isTransient reports whether a repetition of the call may succeed.
func isTransient(err error) bool {
	return slices.Contains([]connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeAborted}, connect.CodeOf(err))
}

// getCommonLabels returns a selector for every member before and after its rollout, and for the surge VMs.
func (r *run) getCommonLabels() map[string]string {
	labels := maps.Clone(r.Targets[0].Spec.GetLabels())
	for _, m := range r.members {
		maps.DeleteFunc(labels, func(key, value string) bool {
			existing, isPresent := m.VM.Spec.Labels[key]
			return !isPresent || existing != value || IsActive(m.VM.Rollout)
		})
	}
	return labels
}

// refreshMembers never replaces a member's state by one from before the run's own request.
func (r *run) refreshMembers(ctx context.Context) error {
	response, err := r.API.ListVMs(ctx, &evacv1.ListVMsRequest{Labels: r.getCommonLabels()})
	if err != nil {
		return err
	}
	listed := map[string]*evacv1.VM{}
	for _, vm := range response.Vms {
		listed[vm.Id] = vm
	}
	r.siblings.observeVMs(r.selectSiblings(response.Vms), time.Now())
	r.surge = slices.DeleteFunc(response.Vms, func(vm *evacv1.VM) bool { return !slices.Contains(r.SurgeNames, vm.Spec.Name) })
	for _, m := range r.members {
		if vm := listed[m.VM.Id]; vm == nil || vm.State == evacv1.VMState_VM_STATE_DELETING {
			m.err = errors.New("another request has deleted it, or changed its labels")
		} else if vm.Revision >= m.current.Revision {
			r.setCurrent(m, vm)
		}
	}
	return nil
}

func (r *run) setCurrent(m *member, vm *evacv1.VM) {
	if !isSamePhase(m.current.Rollout, vm.Rollout) {
		r.Report(fmt.Sprintf("%s: %s", vm.Spec.Name, DescribePhase(vm.Rollout)))
	}
	m.current = vm
}

func isSamePhase(first, second *evacv1.Rollout) bool {
	return first.GetPhase() == second.GetPhase() && first.GetStartTime().AsTime().Equal(second.GetStartTime().AsTime())
}

var phaseNames = map[evacv1.RolloutPhase]string{
	evacv1.RolloutPhase_ROLLOUT_PHASE_DRAINING: "draining", evacv1.RolloutPhase_ROLLOUT_PHASE_WRITING: "writing", evacv1.RolloutPhase_ROLLOUT_PHASE_VERIFYING: "verifying",
	evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLING_BACK: "rolling back", evacv1.RolloutPhase_ROLLOUT_PHASE_DONE: "done",
	evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLED_BACK: "rolled back", evacv1.RolloutPhase_ROLLOUT_PHASE_FAILED: "failed",
}

// DescribePhase returns the phase of rollout, with its failure.
func DescribePhase(rollout *evacv1.Rollout) string {
	if rollout.GetFailure() != "" {
		return phaseNames[rollout.Phase] + ", because " + rollout.Failure
	}
	return phaseNames[rollout.GetPhase()]
}

// findFailure returns why m ends the run. A rollout that had ended before the run is repeated instead, if m is outdated.
func (r *run) findFailure(m *member) error {
	rollout, isUndoRun := m.current.Rollout, m.Spec == nil
	isNew := rollout != nil && !isSamePhase(rollout, m.VM.Rollout)
	switch {
	case m.err != nil:
		return m.err
	case isNew && rollout.Undo && !isUndoRun:
		return errors.New("another request undoes the rollout")
	case isUndoRun && !rollout.GetUndo() && rollout.GetPhase() != evacv1.RolloutPhase_ROLLOUT_PHASE_FAILED:
		return nil // A rollback is what an undo asks for.
	case rollout.GetFailure() == "":
	case isNew, IsActive(rollout):
		return errors.New(DescribePhase(rollout))
	}
	return nil
}

// needsBeginning reports whether the run has yet to send its request for m.
func (r *run) needsBeginning(m *member) bool {
	return !m.hasBegun && m.err == nil && !IsActive(m.current.Rollout) && r.IsOutdated(m.Target, m.current)
}

// isLeftFailed reports a VM that has its target spec only because its failed rollout was not rolled back.
func isLeftFailed(vm *evacv1.VM, state Member) bool {
	return vm.Rollout.GetPhase() == evacv1.RolloutPhase_ROLLOUT_PHASE_FAILED && !state.IsOutdated && state.ShouldRun && state.Availability != Ready
}

func (r *run) observeGroup(ctx context.Context) (observation Observation, _ error) {
	if err := r.refreshMembers(ctx); err != nil {
		return observation, err
	}
	observation.UpdatingSiblings = r.siblings.updating
	vms := slices.Clone(r.surge)
	for _, m := range r.members {
		vms = append(vms, m.current)
	}
	instances := FetchInstances(ctx, r.API, vms)
	for _, m := range r.members {
		state := Member{
			Name: m.VM.Spec.Name, IsOutdated: r.needsBeginning(m), IsUpdating: IsActive(m.current.Rollout) && m.err == nil, ShouldRun: !m.IsStopped,
			Availability: getAvailability(m.current, instances[m.VM.Spec.Name]),
		}
		if m.Spec != nil && m.err == nil && isLeftFailed(m.current, state) {
			m.err = errors.New(DescribePhase(m.current.Rollout))
		}
		state.HasFailed = r.findFailure(m) != nil
		observation.Members = append(observation.Members, state)
	}
	for _, vm := range r.surge {
		if getAvailability(vm, instances[vm.Spec.Name]) == Ready {
			observation.ReadySurgeCount++
		}
	}
	if len(ComputePlan(r.Policy, observation).Begin) == 0 {
		return observation, nil // The list of the hosts is expensive, and could only hold members back.
	}
	hosts, err := r.API.ListHosts(ctx, &evacv1.ListHostsRequest{})
	if observation.EvacuatingHost = findEvacuatingHost(hosts.GetHosts()); observation.EvacuatingHost != "" {
		r.siblings.activeTime = time.Time{} // The other command waits too.
	}
	return observation, err
}

// beginMembers returns an error of a request that should be repeated. A refusal becomes the result of its member.
func (r *run) beginMembers(ctx context.Context, names []string) (transientErr error) {
	selected := slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return !slices.Contains(names, m.VM.Spec.Name) })
	vms, errs := make([]*evacv1.VM, len(selected)), make([]error, len(selected))
	var calls sync.WaitGroup
	for index, m := range selected {
		calls.Go(func() { vms[index], errs[index] = r.sendRequest(ctx, m) })
	}
	calls.Wait()
	for index, m := range selected {
		switch err := errs[index]; {
		case err == nil:
			m.hasBegun = true
			r.setCurrent(m, vms[index])
		case client.GetRefusal(err) == client.RefusalOutdated:
		case isTransient(err), ctx.Err() != nil:
			transientErr = err
		default:
			m.err = err
		}
	}
	return transientErr
}

func (r *run) sendRequest(ctx context.Context, m *member) (*evacv1.VM, error) {
	vm, drainTimeout := m.current, durationpb.New(r.Policy.DrainTimeout)
	if m.Spec == nil {
		response, err := r.API.UndoRollout(ctx, &evacv1.UndoRolloutRequest{Name: vm.Spec.Name, VmId: vm.Id, Revision: vm.Revision, DrainTimeout: drainTimeout})
		return response.GetVm(), err
	}
	response, err := r.API.BeginRollout(ctx, &evacv1.BeginRolloutRequest{
		Spec: m.Spec, RolloutId: r.ID, DrainTimeout: drainTimeout, Stopped: m.IsStopped, KeepFailed: r.Policy.KeepsFailed, VmId: vm.Id, Revision: vm.Revision,
	})
	return response.GetVm(), err
}

// waitForFormerGuests gives the members that the run has seen being rolled back the time to become ready again.
func (r *run) waitForFormerGuests(ctx context.Context) {
	for deadline := time.Now().Add(rebootTimeout); time.Now().Before(deadline); {
		var vms []*evacv1.VM
		for _, m := range r.members {
			isRolledBack := m.current.Rollout.GetPhase() == evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLED_BACK && !isSamePhase(m.current.Rollout, m.VM.Rollout)
			if isRolledBack && m.err == nil && m.current.State != evacv1.VMState_VM_STATE_STOPPED {
				vms = append(vms, m.current)
			}
		}
		instances := FetchInstances(ctx, r.API, vms)
		isUnready := func(vm *evacv1.VM) bool { return getAvailability(vm, instances[vm.Spec.Name]) != Ready }
		if !slices.ContainsFunc(vms, isUnready) || workqueue.Sleep(ctx, pollInterval) != nil {
			return
		}
		_ = r.refreshMembers(ctx) // The next poll repeats it.
	}
}

func (r *run) getResult(m *member) error {
	switch err := r.findFailure(m); {
	case err != nil:
		return err
	case IsActive(m.current.Rollout):
		return fmt.Errorf("it is still %s, and the cluster continues that", DescribePhase(m.current.Rollout))
	case r.needsBeginning(m):
		return ErrSkipped
	}
	return nil
}
