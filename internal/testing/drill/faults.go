package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
)

const (
	staleInstanceFailpoint = "stale-instance"
	// staleAttemptTime is how long a returning host keeps its stale instances, so that they try to
	// write and send.
	staleAttemptTime = 3 * time.Second
)

// recordFaults records fault for each of nodes.
func (r *runner) recordFaults(nodes []*node, fault history.Fault) {
	fault.Time = history.Now()
	for _, n := range nodes {
		fault.Host = n.name
		r.history.Append(fault)
	}
}

// announceFaults records and prints fault.
func (r *runner) announceFaults(nodes []*node, fault history.Fault) {
	if len(nodes) == 0 {
		return
	}
	r.recordFaults(nodes, fault)
	r.progress.printLine("%s %s  %s", strings.ToUpper(fault.Action), strings.Join(getNames(nodes), ", "), fault.Detail)
}

// filterNodes returns those of nodes that satisfy predicate, which is called with r.mu held.
func (r *runner) filterNodes(nodes []*node, predicate func(*node) bool) []*node {
	return r.listNodes(func(n *node) bool { return slices.Contains(nodes, n) && predicate(n) })
}

func (r *runner) crashNodes(ctx context.Context, nodes []*node) error {
	r.recordLastObservations(ctx, nodes, 100*time.Millisecond)
	r.markStopped(nodes)
	r.announceFaults(nodes, history.Fault{Action: history.ActionCrash})
	return r.testbed.Crash(getNames(nodes)...)
}

// listSeeds returns the hosts through which a node should join, best first.
func (r *runner) listSeeds() []string {
	if hosts := r.listPreferredHosts(); len(hosts) > 0 {
		return getNames(hosts)
	}
	return getNames(r.listNodes(func(n *node) bool { return !n.isGateway && !n.isGone }))
}

// restartNodes starts nodes again, after crashing those that are running.
func (r *runner) restartNodes(ctx context.Context, s *step, nodes []*node) error {
	if running := r.filterNodes(nodes, func(n *node) bool { return n.isRunning }); len(running) > 0 {
		if err := r.crashNodes(ctx, running); err != nil {
			return err
		}
	}
	err := workqueue.RunForEach(nodes, func(n *node) error {
		n.forgetFailpoints()
		switch s.Disk {
		case scenario.DiskEmpty:
			return r.testbed.EraseData(n.name)
		case scenario.DiskStale:
			return r.testbed.RestoreData(n.name)
		default:
			return nil
		}
	})
	if err != nil {
		return err
	}
	seeds := r.listSeeds()
	r.announceFaults(nodes, history.Fault{Action: history.ActionRestart, Detail: "disk: " + string(s.Disk)})
	for _, n := range nodes {
		r.mu.Lock()
		n.isRunning, n.isStarting = true, true
		stopCount, hasNotice := n.stopCount, n.notice != nil
		r.mu.Unlock()
		r.tasks.startTask(func() {
			err := r.cluster.StartNode(ctx, n.name, seeds)
			r.mu.Lock()
			wasStopped := n.stopCount != stopCount
			n.isStarting = n.isStarting && wasStopped
			r.mu.Unlock()
			if wasStopped {
				return
			}
			if n.requestPoll(); err == nil && hasNotice {
				err = r.deliverNotice(ctx, n, func() {})
			}
			r.recordUntested(ctx, s, err)
		})
	}
	return nil
}

// endFaultLater calls endFault after the step's length, or at the scenario's end if it has none.
func (r *runner) endFaultLater(ctx context.Context, s *step, endFault func() error) {
	var timeout <-chan time.Time
	ended := r.ended
	if s.For > 0 {
		timeout, ended = time.After(s.For), nil
	}
	r.tasks.startTask(func() {
		select {
		case <-timeout:
		case <-ended:
		case <-ctx.Done():
			return
		}
		r.recordUntested(ctx, s, endFault())
	})
}

// holdStaleInstances makes the hosts among nodes keep instances that have lost ownership. The
// returned function waits for staleAttemptTime and then lets the hosts stop them.
func (r *runner) holdStaleInstances(ctx context.Context, s *step, nodes []*node) func() error {
	setArmed := func(isArmed bool) error {
		var hosts []*node
		r.updateNodes(nodes, func(n *node) {
			// Arming a failpoint again would release what it holds.
			wasArmed := n.staleHoldCount > 0
			if isArmed {
				n.staleHoldCount++
			} else {
				n.staleHoldCount--
			}
			if wasArmed != (n.staleHoldCount > 0) && !n.isGateway && n.isAnswering() && !n.isStarting {
				hosts = append(hosts, n)
			}
		})
		return workqueue.RunForEach(hosts, func(n *node) error {
			maxHold := durationpb.New(r.plan.Duration + s.For + 2*staleAttemptTime)
			err := retryCall(ctx, callTimeout, func() error {
				return r.setFailpoint(ctx, n, &evacv1.SetFailpointRequest{Name: staleInstanceFailpoint, Armed: isArmed, MaxHold: maxHold})
			})
			if len(r.filterNodes([]*node{n}, (*node).isAnswering)) == 0 {
				return nil
			}
			return err
		})
	}
	r.recordUntested(ctx, s, setArmed(true))
	return func() error {
		workqueue.SleepWhileActive(ctx, staleAttemptTime)
		return setArmed(false)
	}
}

func (r *runner) pauseNodes(ctx context.Context, s *step, nodes []*node) error {
	releaseStaleInstances := r.holdStaleInstances(ctx, s, nodes)
	stopCounts := map[*node]int{}
	r.updateNodes(nodes, func(n *node) {
		n.pauseCount++
		stopCounts[n] = n.stopCount
	})
	r.announceFaults(nodes, history.Fault{Action: history.ActionPause})
	resume, err := r.testbed.Pause(getNames(nodes)...)
	if err != nil {
		r.abort(fmt.Errorf("%s: %w", s.Describe(), err))
		return err
	}
	r.endFaultLater(ctx, s, func() error {
		var resumed []*node
		r.updateNodes(nodes, func(n *node) {
			if n.stopCount == stopCounts[n] {
				if n.pauseCount--; n.pauseCount == 0 {
					resumed = append(resumed, n)
				}
			}
		})
		r.announceFaults(resumed, history.Fault{Action: history.ActionResume})
		return errors.Join(resume(), releaseStaleInstances())
	})
	return nil
}

func (r *runner) partitionNodes(ctx context.Context, s *step, nodes []*node) error {
	releaseStaleInstances := r.holdStaleInstances(ctx, s, nodes)
	r.updateNodes(nodes, func(n *node) { n.partitionCount++ })
	fault := history.Fault{Action: history.ActionPartition}
	if s.OneWay {
		fault.Detail = "one way"
	}
	r.announceFaults(nodes, fault)
	heal, err := r.testbed.Partition(getNames(nodes), s.OneWay)
	if err != nil {
		r.abort(fmt.Errorf("%s: %w", s.Describe(), err))
		return err
	}
	r.endFaultLater(ctx, s, func() error {
		r.announceFaults(r.filterNodes(nodes, func(n *node) bool { return n.partitionCount == 1 }), history.Fault{Action: history.ActionHeal})
		err := heal()
		r.updateNodes(nodes, func(n *node) { n.partitionCount-- })
		return errors.Join(err, releaseStaleInstances())
	})
	return nil
}

func (r *runner) setLinks(ctx context.Context, s *step, nodes []*node) error {
	r.announceFaults(nodes, history.Fault{
		Action: history.ActionSetLink, LinkBytesPerSecond: s.LinkBytesPerSecond, Detail: units.FormatRate(s.LinkBytesPerSecond),
	})
	restore, err := r.testbed.SetLink(getNames(nodes), s.LinkBytesPerSecond)
	if err != nil {
		return err
	}
	r.endFaultLater(ctx, s, func() error {
		for _, n := range nodes {
			r.announceFaults([]*node{n}, history.Fault{Action: history.ActionSetLink, LinkBytesPerSecond: n.linkBytesPerSecond, Detail: "restored"})
		}
		return restore()
	})
	return nil
}

// addHosts starts the step's hosts and finishes the step.
func (r *runner) addHosts(ctx context.Context, s *step) error {
	for _, host := range s.NewHosts {
		r.recordHost(host)
	}
	err := r.cluster.AddHosts(ctx, s.NewHosts, r.listSeeds())
	if err != nil {
		close(s.done)
		return err
	}
	var added []*node
	for _, host := range s.NewHosts {
		added = append(added, r.watchNode(ctx, host.Name, host.Zone, host.LinkBytesPerSecond))
	}
	r.progress.printLine("ADD %s", strings.Join(getNames(added), ", "))
	err = r.saveStaleData(ctx, added)
	r.updateNodes(added, func(n *node) { s.picked = append(s.picked, n) })
	close(s.done)
	return err
}

// saveStaleData copies the data of those nodes that a later restart could roll back. Which nodes
// that restart picks is not known yet. The copies are taken one at a time, and each freeze is
// recorded as a pause.
func (r *runner) saveStaleData(ctx context.Context, nodes []*node) error {
	for _, n := range nodes {
		mayRollBack := slices.ContainsFunc(r.plan.Steps, func(s scenario.Step) bool {
			matchesRole := s.Hosts.Event != "" || n.hasKindOf(s.Hosts.Role)
			return s.Disk == scenario.DiskStale && matchesRole && (s.Hosts.Zone == "" || s.Hosts.Zone == n.zone)
		})
		if !mayRollBack || ctx.Err() != nil {
			continue
		}
		err := r.testbed.SaveData(n.name, func(isFrozen bool) {
			fault := history.Fault{Action: history.ActionResume, Detail: "copy of the data directory"}
			if isFrozen {
				fault.Action = history.ActionPause
			}
			r.recordFaults([]*node{n}, fault)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
