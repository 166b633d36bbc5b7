package testbed

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/scenario"
)

// slowDownNode applies the CPU fraction and the packet loss of slowdown. The agent adds the storage delay itself.
func (l *Local) slowDownNode(node *localNode, slowdown scenario.Slowdown) (func() error, error) {
	removeFilter := func() error { return nil }
	if slowdown.PacketLoss > 0 {
		var err error
		filter := packetFilter{addresses: listAddresses([]*localNode{node}), passingFraction: 1 - slowdown.PacketLoss}
		if removeFilter, err = l.installFilter(filter); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var staller sync.WaitGroup
	if slowdown.CPUFraction > 0 {
		staller.Go(func() { l.stallAgentPeriodically(ctx, node, slowdown.CPUFraction) })
	}
	return func() error {
		cancel()
		staller.Wait()
		return removeFilter()
	}, nil
}

// stallAgentPeriodically acts like a CPU quota, without a cgroup that could outlive the sandbox. The first delay
// keeps several agents from stalling together.
func (l *Local) stallAgentPeriodically(ctx context.Context, node *localNode, cpuFraction float64) {
	runTime := time.Duration(cpuFraction * float64(scenario.CPUStallPeriod))
	for delay := rand.N(scenario.CPUStallPeriod); workqueue.SleepWhileActive(ctx, delay); delay = runTime {
		l.signalUnpausedAgent(node, syscall.SIGSTOP)
		workqueue.SleepWhileActive(ctx, scenario.CPUStallPeriod-runTime)
		l.signalUnpausedAgent(node, syscall.SIGCONT)
	}
}

func (l *Local) signalUnpausedAgent(node *localNode, signal syscall.Signal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if tree := node.tree; tree != nil && tree.freezeCount == 0 && !tree.isRootKilled {
		_ = syscall.Kill(tree.rootPID, signal) // a process that is gone needs no signal
	}
}
