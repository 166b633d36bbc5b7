package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

const (
	// In a crash loop, an agent runs for crashLoopUptime and restarts after crashLoopDelay, as under the shipped unit.
	crashLoopUptime = time.Second
	crashLoopDelay  = time.Second
)

// pickPeers returns the other ends of a cut_pair on nodes.
func (r *runner) pickPeers(ctx context.Context, s *step, nodes []*node) ([]*node, error) {
	if s.Action != scenario.ActionCutPair {
		return nil, nil
	}
	selection := &step{Step: s.Step, random: s.random}
	selection.Hosts = s.Peers
	candidates, err := r.listCandidates(ctx, selection)
	if candidates = slices.DeleteFunc(candidates, func(n *node) bool { return slices.Contains(nodes, n) }); len(candidates) == 0 {
		return nil, fmt.Errorf("peers: %w", errors.Join(err, errors.New("no other host matches")))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return pickNodes(selection, candidates, nil), nil
}

// injectPartialFault applies a fault that leaves the agents of nodes running.
func (r *runner) injectPartialFault(ctx context.Context, s *step, nodes []*node) error {
	peers, err := r.pickPeers(ctx, s, nodes)
	if err != nil {
		return err
	}
	fault := history.Fault{Action: string(s.Action), Peers: getNames(peers)}
	if fault.Detail = strings.Join(fault.Peers, ", "); s.Action == scenario.ActionFreezeGuest {
		fault.VM, fault.Detail = s.Hosts.VM, s.Hosts.VM
	}
	affected := slices.Concat(nodes, peers)
	r.updateNodes(affected, func(n *node) { n.partialFaultCount++ })
	r.startHostProbes(ctx, s, affected)
	r.announceFaults(nodes, fault)
	undo, err := r.testbed.InjectFault(getNames(nodes), testbed.PartialFault{Action: s.Action, Peers: fault.Peers, MaxPacketBytes: s.MaxPacketBytes, VM: fault.VM})
	recordEnd := func() {
		r.updateNodes(affected, func(n *node) { n.partialFaultCount-- })
		fault.Action, fault.Detail = history.ActionRepair, fault.Action
		r.announceFaults(nodes, fault)
	}
	if err != nil {
		recordEnd()
		return err
	}
	r.endFaultLater(ctx, s, func() error {
		defer recordEnd()
		return undo()
	})
	return nil
}

// startCrashLoop crashes nodes, and starts and crashes them again until the step ends. The drill
// treats them as stopped meanwhile.
func (r *runner) startCrashLoop(ctx context.Context, s *step, nodes []*node) error {
	r.announceFaults(nodes, history.Fault{Action: history.ActionCrashLoop})
	if err := r.crashNodes(ctx, nodes); err != nil {
		return err
	}
	loopCtx, stopLoop := context.WithCancel(ctx)
	loopResult := make(chan error, 1)
	r.tasks.startTask(func() {
		loopResult <- workqueue.RunForEach(nodes, func(n *node) (err error) {
			for err == nil && workqueue.SleepWhileActive(loopCtx, crashLoopDelay) {
				err = r.startAndCrash(loopCtx, n)
			}
			return err
		})
	})
	r.endFaultLater(ctx, s, func() error {
		stopLoop()
		if err := <-loopResult; err != nil {
			return err
		}
		r.recordFaults(nodes, history.Fault{Action: history.ActionRepair, Detail: history.ActionCrashLoop})
		return r.restartNodes(ctx, s, r.filterNodes(nodes, func(n *node) bool { return !n.isGone && !n.isRunning }))
	})
	return nil
}

// startAndCrash skips a node that has been reclaimed, or restarted by another step.
func (r *runner) startAndCrash(ctx context.Context, n *node) error {
	n.launchMu.Lock()
	if len(r.filterNodes([]*node{n}, func(n *node) bool { return !n.isGone && !n.isRunning })) == 0 {
		n.launchMu.Unlock()
		return nil
	}
	err := r.launcher.LaunchNode(context.WithoutCancel(ctx), n.name, r.listSeeds())
	n.launchMu.Unlock()
	workqueue.SleepWhileActive(ctx, crashLoopUptime)
	return errors.Join(err, r.testbed.Crash(n.name))
}
