package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/scenario"
)

const (
	// maxPhaseHold ends a hold that the drill fails to release. It exceeds slowPollInterval.
	maxPhaseHold = 5 * time.Second
	// minRemainingTransferTime is how much of a phase must be left for a fault to land in it
	// without a hold.
	minRemainingTransferTime = 250 * time.Millisecond
)

var migrationPhases = map[scenario.Phase]evacv1.MigrationPhase{
	scenario.PhasePrecopy:  evacv1.MigrationPhase_MIGRATION_PHASE_PRECOPY,
	scenario.PhaseCutover:  evacv1.MigrationPhase_MIGRATION_PHASE_CUTOVER,
	scenario.PhasePostcopy: evacv1.MigrationPhase_MIGRATION_PHASE_POSTCOPY,
}

// phaseWaiter is a step that waits for a migration phase.
//
// While a phase has a waiter, its failpoint is armed on every host. Each host's poller offers the
// host's outgoing migrations to the waiters, applies the steps that they trigger, and then
// releases the hold. A step with a migration role and a count picks one host per trigger, so no
// migration is held while the step waits for another.
type phaseWaiter struct {
	step *step
	// The fields below, and step.picked, are guarded by runner.mu.
	// isActive is false until the earlier steps of the same time have been applied.
	isActive bool
	// candidates are the matching nodes at activation, for a role that is not a migration role.
	candidates []*node
	// applyingCount is the number of triggers that are being applied.
	applyingCount int
	// isRemoved is true once the waiter takes no more triggers.
	isRemoved bool
}

// addWaiter registers an inactive waiter and returns when its failpoint is armed.
func (r *runner) addWaiter(ctx context.Context, s *step) *phaseWaiter {
	waiter := &phaseWaiter{step: s}
	r.mu.Lock()
	r.waiters = append(r.waiters, waiter)
	r.mu.Unlock()
	r.updateAllFailpoints(ctx)
	return waiter
}

// activateWaiter lets migrations trigger the waiter until the scenario ends.
func (r *runner) activateWaiter(ctx context.Context, waiter *phaseWaiter) {
	s := waiter.step
	var candidates []*node
	var err error
	if !s.selectsByMigration() {
		candidates, err = r.listCandidates(ctx, s)
	}
	r.mu.Lock()
	waiter.isActive, waiter.candidates = err == nil, candidates
	r.mu.Unlock()
	r.tasks.startTask(func() {
		if err == nil {
			select {
			case <-s.done:
			case <-r.ended:
			case <-ctx.Done():
			}
			err = fmt.Errorf("no matching migration reached the phase %s", s.When)
		}
		r.mu.Lock()
		wasWaiting := !waiter.isRemoved
		wasTriggered, isIdle := len(s.picked) > 0, waiter.applyingCount == 0
		r.removeWaiterLocked(waiter)
		r.mu.Unlock()
		if wasWaiting && !wasTriggered {
			r.recordUntested(ctx, s, err)
		}
		if wasWaiting && isIdle {
			close(s.done)
		}
		r.updateAllFailpoints(ctx)
	})
}

func (r *runner) removeWaiterLocked(waiter *phaseWaiter) {
	waiter.isRemoved = true
	r.waiters = slices.DeleteFunc(r.waiters, func(other *phaseWaiter) bool { return other == waiter })
}

// isInPhase reports whether a fault that is injected now lands in the given phase of migration.
func isInPhase(migration *evacv1.Migration, phase scenario.Phase, linkBytesPerSecond int64) bool {
	hasTimeLeft := float64(migration.RemainingBytes) >= minRemainingTransferTime.Seconds()*float64(linkBytesPerSecond)
	return migration.Phase == migrationPhases[phase] && (migration.Held || hasTimeLeft && phase != scenario.PhaseCutover)
}

// matchWaiterLocked returns whether migration triggers the waiter, and the nodes to apply it to.
// It removes a waiter that needs no further trigger.
func (r *runner) matchWaiterLocked(waiter *phaseWaiter, migration *evacv1.Migration) ([]*node, bool) {
	s := waiter.step
	var nodes []*node
	switch {
	case s.selectsByMigration():
		for _, n := range r.nodes {
			if n.name == getMigrationHost(s.Hosts, migration) && s.isEligible(n) && !slices.Contains(s.picked, n) {
				nodes = append(nodes, n)
			}
		}
		if len(nodes) > 0 && s.Hosts.Count == 0 {
			for _, n := range r.nodes {
				if n != nodes[0] && s.isEligible(n) && hasRole(s.Hosts, n.status) {
					nodes = append(nodes, n)
				}
			}
		}
	case s.selectsHosts():
		candidates := slices.DeleteFunc(slices.Clone(waiter.candidates), func(n *node) bool { return !s.isEligible(n) })
		areHostsKnown := s.Hosts.VM != "" || s.Hosts.Count == 0 || s.Hosts.Count >= len(candidates)
		if !areHostsKnown || migration.Vm == s.Hosts.VM ||
			slices.ContainsFunc(candidates, func(n *node) bool { return n.isGateway || isInvolved(n, migration) }) {
			nodes = pickNodes(s, candidates, migration)
		}
	}
	if s.selectsHosts() && len(nodes) == 0 {
		return nil, false
	}
	s.picked = append(s.picked, nodes...)
	if !s.selectsByMigration() || len(s.picked) >= s.Hosts.Count {
		r.removeWaiterLocked(waiter)
	}
	return nodes, true
}

// handleMigrations applies the steps that the outgoing migrations of source trigger, and then
// releases the migrations that are held.
func (r *runner) handleMigrations(ctx context.Context, source *node, migrations []*evacv1.Migration) {
	var heldPhases []scenario.Phase
	for _, migration := range migrations {
		for phase := range migrationPhases {
			if migration.Source == source.name && isInPhase(migration, phase, source.linkBytesPerSecond) &&
				r.triggerWaiters(ctx, phase, migration) && migration.Held {
				heldPhases = append(heldPhases, phase)
			}
		}
	}
	r.updateFailpoints(ctx, source, heldPhases)
}

// triggerWaiters offers migration to the waiters of phase. It returns false if a waiter is not
// active yet, so that the migration should stay held until the next poll.
func (r *runner) triggerWaiters(ctx context.Context, phase scenario.Phase, migration *evacv1.Migration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	areAllActive := true
	for _, waiter := range slices.Clone(r.waiters) {
		if waiter.step.When != phase || waiter.isRemoved {
			continue
		}
		if !waiter.isActive {
			areAllActive = false
			continue
		}
		nodes, isTriggered := r.matchWaiterLocked(waiter, migration)
		if !isTriggered {
			continue
		}
		waiter.applyingCount++
		r.setSourceBusyLocked(migration.Source, 1)
		r.mu.Unlock()
		r.progress.printLine("%s is in %s from %s to %s", migration.Vm, phase, migration.Source, migration.Target)
		r.applyStep(ctx, waiter.step, nodes)
		r.mu.Lock()
		r.setSourceBusyLocked(migration.Source, -1)
		if waiter.applyingCount--; waiter.applyingCount == 0 && waiter.isRemoved {
			r.finishStep(waiter.step)
		}
	}
	return areAllActive
}

// setSourceBusyLocked keeps other goroutines from releasing the named host's holds while a step
// that one of them triggered is being applied.
func (r *runner) setSourceBusyLocked(name string, change int) {
	for _, n := range r.nodes {
		if n.name == name {
			n.triggerCount += change
		}
	}
}

func (r *runner) updateAllFailpoints(ctx context.Context) {
	_ = workqueue.RunForEach(r.listNodes(func(n *node) bool { return !n.isGateway && n.isAnswering() }), func(n *node) error {
		r.updateFailpoints(ctx, n, nil)
		n.requestPoll()
		return nil
	})
}

// updateFailpoints makes the host's migration failpoints match the waiters, and releases those of
// heldPhases. After a failed call it tries again at the host's next poll.
func (r *runner) updateFailpoints(ctx context.Context, host *node, heldPhases []scenario.Phase) {
	host.failpointMu.Lock()
	defer host.failpointMu.Unlock()
	required := map[scenario.Phase]string{}
	r.mu.Lock()
	for _, waiter := range r.waiters {
		s, vm := waiter.step, ""
		if previous, exists := required[s.When]; s.selectsByMigration() && (!exists || previous == s.Hosts.VM) {
			vm = s.Hosts.VM
		}
		required[s.When] = vm
	}
	canUpdate := host.isAnswering() && host.triggerCount == 0
	r.mu.Unlock()
	for phase := range migrationPhases {
		vm, isRequired := required[phase]
		armedVM, isArmed := host.armedPhases[phase]
		if !canUpdate || isRequired == isArmed && vm == armedVM && !slices.Contains(heldPhases, phase) {
			continue
		}
		request := &evacv1.SetFailpointRequest{Name: string(phase), Armed: isRequired, Vm: vm, MaxHold: durationpb.New(maxPhaseHold)}
		if err := r.setFailpoint(ctx, host, request); err != nil {
			return
		}
		if delete(host.armedPhases, phase); isRequired {
			host.armedPhases[phase] = vm
		}
	}
}

func (r *runner) setFailpoint(ctx context.Context, host *node, request *evacv1.SetFailpointRequest) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := r.cluster.GetClient(host.name).SetFailpoint(ctx, request); err != nil {
		return fmt.Errorf("set failpoint %s on host %s: %w", request.Name, host.name, err)
	}
	return nil
}
