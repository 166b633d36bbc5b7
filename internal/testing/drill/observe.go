package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
)

const (
	slowPollInterval = time.Second
	// evacuationPollInterval is the resolution of the evacuation time.
	evacuationPollInterval = 50 * time.Millisecond
	// phasePollInterval bounds how long a failpoint holds a migration before the drill notices.
	phasePollInterval = 10 * time.Millisecond
	// evacuationUsageInterval is the resolution of the link use of a host under notice.
	evacuationUsageInterval = 250 * time.Millisecond
	// statusIntervalPerHost spaces the calls of GetStatus in a large cluster, because each asks every host.
	statusIntervalPerHost = 10 * time.Millisecond
	timedListingCount     = 5
)

func (r *runner) startObservers(ctx context.Context) {
	repeat := func(interval time.Duration, observe func()) {
		r.observers.Go(func() {
			for nextTime := time.Now(); sleepUntil(ctx, nextTime); {
				nextTime = time.Now().Add(interval)
				observe()
			}
		})
	}
	// A poll that fails is skipped: hosts are expected to be unreachable at times.
	repeat(max(slowPollInterval, statusIntervalPerHost*time.Duration(len(r.plan.Hosts))), func() { _, _ = r.recordClusterStatus(ctx) })
	repeat(slowPollInterval, func() { _, _ = r.recordUsages(r.listNodes(func(n *node) bool { return n.isRunning && !n.isGateway })) })
	repeat(evacuationUsageInterval, func() { _, _ = r.recordUsages(r.listNodes((*node).isEvacuating)) })
	repeat(slowPollInterval, func() {
		saturations, _ := r.testbed.FindSaturations()
		appendRecords(r.history, saturations)
	})
	repeat(slowPollInterval, func() {
		samples, _ := r.testbed.SampleMachines()
		appendRecords(r.history, samples)
	})
	var cursor string
	repeat(slowPollInterval/2, func() {
		if events, nextCursor, err := r.recordEvents(ctx, cursor); err == nil {
			cursor = nextCursor
			r.progress.printEvents(events)
		}
	})
	repeat(evacuationPollInterval, func() { r.updateProbes(ctx) })
	repeat(statusInterval, func() { r.progress.showStatus(r.formatStatus()) })
}

func (n *node) isEvacuating() bool {
	return n.isRunning && n.notice != nil && n.notice.releasedTime.IsZero()
}

func (r *runner) pollNode(ctx context.Context, n *node) {
	for {
		startTime := time.Now()
		if status, err := r.recordHostStatus(ctx, n); err == nil && !n.isGateway {
			r.handleMigrations(ctx, n, status.Host.GetMigrations())
			r.updateProbeFailpoint(ctx, n)
		}
		select {
		case <-ctx.Done():
			return
		case <-n.pollRequests:
		case <-time.After(r.getPollInterval(n) - time.Since(startTime)):
		}
	}
}

func (r *runner) getPollInterval(n *node) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	isSending := slices.ContainsFunc(n.status.GetHost().GetMigrations(), func(m *evacv1.Migration) bool { return m.Source == n.name })
	switch {
	case !n.isEvacuating() && !isSending:
		return slowPollInterval
	case len(r.waiters) > 0:
		return phasePollInterval
	default:
		return evacuationPollInterval
	}
}

// recordHostStatus asks a node for its status. A gateway has no API and is asked through a host.
func (r *runner) recordHostStatus(ctx context.Context, n *node) (status *evacv1.GetHostResponse, err error) {
	r.mu.Lock()
	isAnswering, stopCount := n.isAnswering(), n.stopCount
	r.mu.Unlock()
	startTime := time.Now()
	switch {
	case !isAnswering:
		err = fmt.Errorf("node %s is stopped or paused", n.name)
	case n.hasKindOf(scenario.RoleObjectStore):
		err = fmt.Errorf("node %s is no member of the cluster", n.name)
	case n.isGateway:
		status, err = callObserver(ctx, r, (*client.Client).GetHost, &evacv1.GetHostRequest{Name: n.name})
	default:
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		status, err = r.cluster.GetClient(n.name).GetHost(ctx, &evacv1.GetHostRequest{})
	}
	r.updateNodes([]*node{n}, func(n *node) {
		if n.hasMissedPoll = err != nil; time.Since(startTime) > maxPromptPollTime {
			n.latePollTime = time.Now()
		}
	})
	if err != nil {
		return nil, err
	}
	r.history.Append(history.NewHostStatus(history.Now(), status))
	r.mu.Lock()
	defer r.mu.Unlock()
	if n.stopCount != stopCount {
		return status, nil
	}
	n.status = status
	if notice := n.notice; notice != nil {
		if status.Host.GetVmsEvacuated() && notice.evacuatedTime.IsZero() {
			notice.evacuatedTime = time.Now()
			r.progress.printLine("%s: no VM needs it, %.1f s after its notice", n.name, time.Since(notice.startTime).Seconds())
		}
		if status.Host.GetReleased() && notice.releasedTime.IsZero() {
			notice.releasedTime = time.Now()
		}
	}
	return status, nil
}

// refreshStatuses polls nodes now. A node that does not answer within timeout keeps its last status.
func (r *runner) refreshStatuses(ctx context.Context, nodes []*node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = workqueue.RunForEach(nodes, func(n *node) error {
		_, err := r.recordHostStatus(ctx, n)
		return err
	})
}

func (r *runner) recordClusterStatus(ctx context.Context) (history.ClusterStatus, error) {
	startTime := history.Now()
	response, err := callObserver(ctx, r, (*client.Client).GetStatus, &evacv1.GetStatusRequest{})
	r.recordCall(ctx, history.CallGetStatus, startTime, err)
	if err != nil {
		return history.ClusterStatus{}, err
	}
	status := history.NewClusterStatus(history.Now(), response)
	r.history.Append(status)
	r.progress.setClusterStatus(response)
	return status, nil
}

// recordCall omits a call that the drill itself has ended.
func (r *runner) recordCall(ctx context.Context, name string, startTime history.Time, err error) {
	if ctx.Err() == nil {
		r.history.Append(history.Call{Name: name, Start: startTime, End: history.Now(), Failed: err != nil})
	}
}

// timeVMListings lists all VMs under load, early in the warm-up that ends at endTime, so that no other measure includes the cost.
func (r *runner) timeVMListings(ctx context.Context, endTime time.Time) {
	ctx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	for count := 0; count < timedListingCount && workqueue.SleepWhileActive(ctx, r.plan.Warmup/(2*timedListingCount)); count++ {
		startTime := history.Now()
		_, err := callObserver(ctx, r, (*client.Client).ListVMs, &evacv1.ListVMsRequest{})
		r.recordCall(ctx, history.CallListVMs, startTime, err)
	}
}

func (r *runner) recordLogMessages() {
	messages, err := r.testbed.DigestLogs()
	if appendRecords(r.history, messages); err != nil {
		r.progress.printLine("the digest of the logs is incomplete: %.300s", err)
	}
}

func appendRecords[Record history.Record](writer *history.Writer, records []Record) {
	for _, record := range records {
		writer.Append(record)
	}
}

// recordEvents records all events after cursor, and returns them with the next cursor.
func (r *runner) recordEvents(ctx context.Context, cursor string) ([]*evacv1.Event, string, error) {
	var events []*evacv1.Event
	for {
		response, err := callObserver(ctx, r, (*client.Client).ListEvents, &evacv1.ListEventsRequest{Cursor: cursor})
		if err != nil {
			return nil, "", fmt.Errorf("list events: %w", err)
		}
		for _, event := range response.Events {
			r.history.Append(history.NewEvent(event))
		}
		events = append(events, response.Events...)
		if len(response.Events) == 0 || response.NextCursor == "" || response.NextCursor == cursor {
			return events, cursor, nil
		}
		cursor = response.NextCursor
	}
}

// recordUsages records what the operating system shows of hosts.
func (r *runner) recordUsages(hosts []*node) ([]history.HostUsage, error) {
	if len(hosts) == 0 {
		return nil, nil
	}
	usages, err := r.testbed.GetUsages(getNames(hosts))
	appendRecords(r.history, usages)
	return usages, err
}
