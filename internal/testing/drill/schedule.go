package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
)

// step is an event of the plan with its state in this run.
type step struct {
	scenario.Step
	// random makes the step's choice of hosts a function of the seed and the candidates.
	random *rand.Rand
	// referenced is the step that the selector's event key names, or nil.
	referenced *step
	// picked holds the nodes that the step was applied to. It is final when done is closed.
	picked []*node
	done   chan struct{}
}

func newSteps(plan *scenario.Plan) []*step {
	steps := make([]*step, len(plan.Steps))
	stepsByID := map[string]*step{}
	for index, planned := range plan.Steps {
		steps[index] = &step{
			Step: planned, random: rand.New(rand.NewPCG(plan.Seed, uint64(index))),
			referenced: stepsByID[planned.Hosts.Event], done: make(chan struct{}),
		}
		if planned.ID != "" {
			stepsByID[planned.ID] = steps[index]
		}
	}
	return steps
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// mayBeDelayed reports whether the step can still be unfinished after the scheduler has passed it.
func (s *step) mayBeDelayed() bool {
	return !isClosed(s.done) && (s.When != scenario.PhaseNone || s.Action == scenario.ActionAddHosts || s.isBlocked())
}

// isBlocked reports whether the step must wait for the step that it refers to.
func (s *step) isBlocked() bool { return s.referenced != nil && s.referenced.mayBeDelayed() }

// runEvents applies the steps at their times, and returns when the duration and all faults have ended.
func (r *runner) runEvents(ctx context.Context) error {
	startTime := time.Now()
	r.history.Append(history.Phase{Time: history.ConvertTime(startTime), Name: history.PhaseStart})
	r.mu.Lock()
	r.hasStarted = true
	r.mu.Unlock()
	r.progress.setOrigin(startTime)
	r.progress.setPhase("running", startTime.Add(r.plan.Duration))
	r.pool.startReclaims()
	for steps := newSteps(r.plan); len(steps) > 0 && sleepUntil(ctx, startTime.Add(steps[0].At)); {
		batchLength := slices.IndexFunc(steps, func(s *step) bool { return s.At != steps[0].At })
		if batchLength < 0 {
			batchLength = len(steps)
		}
		r.runSimultaneousSteps(ctx, steps[:batchLength])
		steps = steps[batchLength:]
	}
	if !sleepUntil(ctx, startTime.Add(r.plan.Duration)) {
		return ctx.Err()
	}
	r.history.Append(history.Phase{Time: history.Now(), Name: history.PhaseEnd})
	r.progress.setPhase("waiting for faults to end", time.Time{})
	close(r.ended)
	r.tasks.waitUntilIdle()
	return nil
}

// runSimultaneousSteps applies steps in order. It first arms the failpoints of those that wait for
// a migration phase, because an earlier step of the batch may start the migrations.
func (r *runner) runSimultaneousSteps(ctx context.Context, steps []*step) {
	waiters := map[*step]*phaseWaiter{}
	for _, s := range steps {
		if s.When != scenario.PhaseNone && !s.isBlocked() {
			waiters[s] = r.addWaiter(ctx, s)
		}
	}
	for _, s := range steps {
		switch {
		case waiters[s] != nil:
			r.activateWaiter(ctx, waiters[s])
		case s.referenced != nil && !isClosed(s.referenced.done):
			r.tasks.startTask(func() {
				select {
				case <-s.referenced.done:
					r.startStep(ctx, s)
				case <-ctx.Done():
				}
			})
		default:
			r.startStep(ctx, s)
		}
	}
}

func (r *runner) startStep(ctx context.Context, s *step) {
	if s.When != scenario.PhaseNone {
		r.activateWaiter(ctx, r.addWaiter(ctx, s))
		return
	}
	candidates, err := r.listCandidates(ctx, s)
	if err != nil {
		r.recordUntested(ctx, s, err)
		close(s.done)
		return
	}
	s.picked = pickNodes(s, candidates, nil)
	r.applyStep(ctx, s, s.picked)
	r.finishStep(s)
}

// finishStep makes the step's hosts available to later steps. add_hosts does so when they run.
func (r *runner) finishStep(s *step) {
	if s.Action != scenario.ActionAddHosts {
		close(s.done)
	}
}

// recordUntested records that the step could not be applied, if err is not nil.
func (r *runner) recordUntested(ctx context.Context, s *step, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	description := fmt.Sprintf("%s: %v", s.Describe(), err)
	r.history.Append(history.Untested{Description: description})
	r.progress.printLine("NOT APPLIED: %s", description)
}

// applyStep applies the step's action to nodes. It returns once the fault is in force, and leaves
// slow work and the end of the fault to tasks.
func (r *runner) applyStep(ctx context.Context, s *step, nodes []*node) {
	r.activateLoads(ctx, r.listInstanceVMs(nodes))
	var err error
	switch s.Action {
	case scenario.ActionRevoke:
		r.revokeHosts(ctx, s, nodes)
	case scenario.ActionCrash:
		err = r.crashNodes(ctx, nodes)
	case scenario.ActionRestart:
		err = r.restartNodes(ctx, s, nodes)
	case scenario.ActionPause:
		err = r.pauseNodes(ctx, s, nodes)
	case scenario.ActionPartition:
		err = r.partitionNodes(ctx, s, nodes)
	case scenario.ActionSetLink:
		err = r.setLinks(ctx, s, nodes)
	case scenario.ActionEmptySpot, scenario.ActionCrashController:
		r.pool.applyStep(ctx, s)
	case scenario.ActionAddHosts:
		r.tasks.startTask(func() { r.recordUntested(ctx, s, r.addHosts(ctx, s)) })
	case scenario.ActionCreateVMs:
		r.progress.printLine("creating %d VMs of group %s", len(s.VMs), s.VMGroup)
		r.tasks.startTask(func() {
			accepted, _ := r.createVMs(ctx, s.VMs) // the checker judges failed creates
			// After a timeout the generator carries on, and its final checks cover the VM.
			if err := r.startLoads(ctx, accepted, 2*time.Minute); !errors.Is(err, errLoadStartStalled) {
				r.recordUntested(ctx, s, err)
			}
		})
	case scenario.ActionSetLoad:
		r.progress.printLine("changing the load of %d VMs of group %s", len(s.VMs), s.VMGroup)
		err = r.changeLoads(ctx, s.VMs)
	case scenario.ActionKillAgent, scenario.ActionRestartAgent:
		err = r.killAgents(ctx, s, nodes)
	case scenario.ActionSlow:
		err = r.slowDownHosts(ctx, s, nodes)
	case scenario.ActionCrashLoop:
		err = r.startCrashLoop(ctx, s, nodes)
	default:
		err = r.injectPartialFault(ctx, s, nodes)
	}
	r.recordUntested(ctx, s, err)
}
