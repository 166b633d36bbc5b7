package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

// maxEarlyKillDelay bounds the time from a host's claim to be released until its early kill. A
// short delay tests the claim; a long one would let background repair hide a false claim.
const maxEarlyKillDelay = time.Second

// startHostProbes probes the VMs of hosts. It precedes whatever may start their migrations.
func (r *runner) startHostProbes(ctx context.Context, s *step, hosts []*node) {
	r.refreshStatuses(ctx, hosts, time.Second)
	var vms []string
	r.updateNodes(hosts, func(n *node) {
		for _, instance := range n.status.GetDetail().GetInstances() {
			vms = append(vms, instance.Vm)
		}
	})
	r.recordUntested(ctx, s, r.generator.StartProbes(ctx, vms...))
}

// revokeHosts gives hosts their notices and schedules their end.
func (r *runner) revokeHosts(ctx context.Context, s *step, hosts []*node) {
	r.startHostProbes(ctx, s, hosts)
	var firstAttempts sync.WaitGroup
	for _, host := range hosts {
		now := time.Now()
		deadline := now.Add(s.Notice)
		r.mu.Lock()
		isFirstNotice := host.notice == nil
		if isFirstNotice {
			host.notice = &notice{startTime: now, deadline: deadline, initialVMCount: len(host.status.GetDetail().GetInstances())}
		} else if deadline.Before(host.notice.deadline) {
			host.notice.deadline = deadline
		}
		deadline, vmCount := host.notice.deadline, host.notice.initialVMCount
		r.mu.Unlock()
		r.history.Append(history.Fault{
			Time: history.ConvertTime(now), Action: history.ActionRevoke, Host: host.name, Deadline: history.ConvertTime(deadline),
		})
		firstAttempts.Add(1)
		r.tasks.startTask(func() { r.recordUntested(ctx, s, r.deliverNotice(ctx, host, firstAttempts.Done)) })
		if isFirstNotice {
			r.tasks.startTask(func() { r.recordUntested(ctx, s, r.reclaimHost(ctx, host)) })
		}
		r.progress.printLine("REVOKE %s: %d VMs, %.0f s of notice", host.name, vmCount, deadline.Sub(now).Seconds())
	}
	firstAttempts.Wait()
}

// deliverNotice tells the host its deadline. Like a cloud's metadata service, it keeps the notice
// available until a paused or restarting host can read it.
func (r *runner) deliverNotice(ctx context.Context, host *node, onFirstAttempt func()) error {
	onFirstAttempt = sync.OnceFunc(onFirstAttempt)
	defer onFirstAttempt()
	var err error
	for {
		r.mu.Lock()
		remaining, isAnswering, isGone := time.Until(host.notice.deadline), host.isAnswering(), host.isGone
		hostID := host.status.GetHost().GetId()
		r.mu.Unlock()
		if remaining <= 0 || isGone {
			return err
		}
		if err = nil; isAnswering {
			callCtx, cancel := context.WithTimeout(ctx, time.Second)
			// A lookup of the revision would postpone the deadline by its duration.
			request := &evacv1.RevokeHostRequest{Name: host.name, HostId: hostID, Notice: durationpb.New(remaining)}
			_, err = r.cluster.GetClient(host.name).EvacServiceClient.RevokeHost(callCtx, request)
			cancel()
			host.requestPoll()
			if err == nil {
				return nil
			}
			err = fmt.Errorf("deliver the notice to host %s: %w", host.name, err)
		}
		onFirstAttempt()
		if !workqueue.SleepWhileActive(ctx, evacuationPollInterval) {
			return ctx.Err()
		}
	}
}

// reclaimHost kills and erases a revoked host: at its deadline or, for half of the hosts and for
// all after the scenario's end, soon after it claims to be released.
func (r *runner) reclaimHost(ctx context.Context, host *node) error {
	random := rand.New(rand.NewPCG(r.plan.Seed, xxh3.HashString(host.name)))
	killsEarly, earlyKillDelay := random.IntN(2) == 0, time.Duration(random.Int64N(int64(maxEarlyKillDelay)))
	// The last status is read this long before the deadline, so that reading it cannot delay the kill.
	const lastStatusTime = 100 * time.Millisecond
	var deadline time.Time
	isEarly := false
	for {
		r.mu.Lock()
		releasedTime := host.notice.releasedTime
		deadline = host.notice.deadline
		r.mu.Unlock()
		remaining := time.Until(deadline) - lastStatusTime
		if remaining <= 0 {
			break
		}
		if isEarly = (killsEarly || isClosed(r.ended)) && !releasedTime.IsZero() && time.Since(releasedTime) >= earlyKillDelay; isEarly {
			break
		}
		if !workqueue.SleepWhileActive(ctx, min(remaining, evacuationPollInterval)) {
			return ctx.Err()
		}
	}
	hosts := []*node{host}
	r.recordLastObservations(ctx, hosts, lastStatusTime)
	if !isEarly && !sleepUntil(ctx, deadline) {
		return ctx.Err()
	}
	host.launchMu.Lock()
	r.updateNodes(hosts, func(n *node) { n.isGone = true })
	host.launchMu.Unlock()
	r.markStopped(hosts)
	defer r.pool.recordReclaim(host.name)
	// Crash stops the processes at once, but returns only when the kernel has freed them.
	r.history.Append(history.HostGone{Time: history.Now(), Host: host.name, Early: isEarly})
	if isEarly {
		r.progress.printLine("%s: released; killed and erased %.1f s before its deadline", host.name, time.Until(deadline).Seconds())
	} else {
		r.progress.printLine("%s: killed and erased at its deadline", host.name)
	}
	return errors.Join(r.testbed.Crash(host.name), r.testbed.EraseData(host.name))
}

// recordLastObservations saves the counters of nodes that are about to be killed. It returns after
// timeout at the latest.
func (r *runner) recordLastObservations(ctx context.Context, nodes []*node, timeout time.Duration) {
	r.tasks.startTask(func() {
		var hosts []*node
		r.updateNodes(nodes, func(n *node) {
			if !n.isGateway {
				hosts = append(hosts, n)
			}
		})
		_, _ = r.recordUsages(hosts) // the testbed keeps the interface counters of a killed host
	})
	r.refreshStatuses(ctx, nodes, timeout)
}
