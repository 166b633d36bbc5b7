package poolcontrol

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/poolcontrol/planner"
)

const (
	// silenceTimeout is the age from which a report counts only while its host is not known to have failed.
	silenceTimeout = 6 * time.Second
	// firstReportTimeout bounds the wait of a new leader for its first reports.
	firstReportTimeout = 3 * time.Second
	// maxFirstReportTimeout replaces it for the hosts that are not known to have failed.
	maxFirstReportTimeout = 30 * time.Second
	reportRetryDelay      = 500 * time.Millisecond
	hostCallTimeout       = 5 * time.Second
	demandInterval        = 5 * time.Second
	// maxDemandAge is the age at which the reading of a shard permits no drain.
	maxDemandAge = 30 * time.Second
)

type watchedHost struct {
	stopWatching context.CancelFunc
	report       planner.Host
	// reportTime is zero before the first report.
	reportTime time.Time
}

type demandReading struct {
	demand planner.Demand
	disks  []planner.Disk
	// waitingBytes is planner.Input.WaitingBytes, and groupSizes counts the VMs that should run by anti-affinity group.
	waitingBytes []int64
	groupSizes   map[string]int
	time         time.Time
}

// watchHosts follows the agents that gossip lists, and the pools' hosts whatever it says about them.
func (t *term) watchHosts(ctx context.Context, records hostpool.Records) {
	expected := map[ids.HostID]bool{}
	for _, host := range membership.ListAgents(t.Members) {
		expected[host] = true
	}
	for _, instance := range records.Instances {
		if instance.Host != 0 && instance.State.IsMember() {
			expected[instance.Host] = true
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for host, watched := range t.hosts {
		if !expected[host] && time.Since(watched.reportTime) > silenceTimeout {
			watched.stopWatching()
			delete(t.hosts, host)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(expected)) {
		if t.hosts[host] == nil {
			watchCtx, cancel := context.WithCancel(ctx)
			watched := &watchedHost{stopWatching: cancel}
			t.hosts[host] = watched
			t.tasks.Go(func() { t.collectReports(watchCtx, host, watched) })
		}
	}
}

func (t *term) collectReports(ctx context.Context, host ids.HostID, watched *watchedHost) {
	var known *summary
	var releaseWatch func()
	endWatch := func() {
		if releaseWatch != nil {
			releaseWatch()
			releaseWatch = nil
		}
	}
	defer endWatch()
	for ctx.Err() == nil {
		callCtx, cancel := context.WithTimeout(ctx, 2*reportInterval)
		report, err := reportMethod.Call(callCtx, t.Transport, host, known)
		if cancel(); err != nil {
			if known = nil; releaseWatch == nil {
				releaseWatch = t.Liveness.Watch(host)
			}
			workqueue.SleepWhileActive(ctx, reportRetryDelay)
			continue
		}
		t.mu.Lock()
		watched.report, watched.reportTime = report, time.Now()
		t.mu.Unlock()
		endWatch()
		if current := summarizeReport(report); known == nil || *known != current {
			known = &current
			workqueue.Notify(t.wakeSignal)
		}
	}
}

// reportState says what the planner can use of one host. A higher value makes a plan less reliable.
type reportState uint8

const (
	reportCurrent reportState = iota
	// reportSilent hosts are no supply.
	reportSilent
	// reportLate hosts count with their latest report, because the delay may be the controller's own.
	reportLate
	// reportAwaited hosts have not reported to this term, and keep it from planning.
	reportAwaited
)

// classifyReport takes the age of the latest report or, if there is none, of the term.
func classifyReport(age time.Duration, hasReport bool, isGone func() bool) reportState {
	switch {
	case hasReport && age <= silenceTimeout:
		return reportCurrent
	case !hasReport && age < firstReportTimeout:
		return reportAwaited
	case !hasReport && age >= maxFirstReportTimeout, isGone():
		return reportSilent
	case hasReport:
		return reportLate
	}
	return reportAwaited
}

// isGone reports whether host is leaving or has failed, by evidence that neither a pause nor a cut of the controller produces.
func (t *term) isGone(host ids.HostID) bool {
	responsive, suspects := t.Liveness.ListWatchedHosts()
	witnesses := slices.Concat(responsive, suspects, []ids.HostID{t.Transport.GetHost()})
	return !hoststate.GetGossipedState(t.Members, host).IsStayingAgent() || t.Liveness.GetWitnessedSilence(host, witnesses) >= liveness.FailureTimeout
}

func (t *term) getReportStateLocked(host ids.HostID) reportState {
	watched := t.hosts[host]
	if watched == nil {
		return reportSilent
	}
	return classifyReport(time.Since(cmp.Or(watched.reportTime, t.startTime)), !watched.reportTime.IsZero(), func() bool { return t.isGone(host) })
}

// listReportsLocked returns the reports that count in order of host ID, and the highest state. Of two hosts on one instance, as
// after the loss of a data directory, it keeps the one that has joined last.
func (t *term) listReportsLocked(records hostpool.Records) (reports []planner.Host, highest reportState) {
	for _, host := range slices.Sorted(maps.Keys(t.hosts)) {
		report, state := t.hosts[host].report, t.getReportStateLocked(host)
		recordedHost := records.Instances[report.Instance].Host
		isSuperseded := recordedHost != host && t.getReportStateLocked(recordedHost).isSupply()
		if highest = max(highest, state); state.isSupply() && !isSuperseded {
			reports = append(reports, report)
		}
	}
	return reports, highest
}

func (s reportState) isSupply() bool { return s == reportCurrent || s == reportLate }

func newDemandReading(entries []catalog.Entry) demandReading {
	reading := demandReading{demand: sumDemand(entries), disks: listDisks(entries), groupSizes: map[string]int{}, time: time.Now()}
	for _, entry := range entries {
		record := &entry.Record
		if record.Intent != vmrecord.IntentRunning {
			continue
		}
		if group := record.Spec.AntiAffinityGroup; group != "" {
			reading.groupSizes[group]++
		}
		if !record.HasOwner() && !entry.DiskLost && (record.IsSuspended() || record.WaitReason != "") {
			reading.waitingBytes = append(reading.waitingBytes, record.Spec.MemoryBytes)
		}
	}
	return reading
}

// sumDemand counts the memory that a VM has or will have at its next start, whichever is more.
func sumDemand(entries []catalog.Entry) (demand planner.Demand) {
	for _, entry := range entries {
		record := &entry.Record
		if record.Intent == vmrecord.IntentDeleted {
			continue
		}
		vm := planner.Demand{LargestDiskBytes: record.GetDesiredSpec().DiskBytes}
		vm.DiskBytes = placement.DiskReplicaCount * vm.LargestDiskBytes
		if record.Intent == vmrecord.IntentRunning {
			vm.MemoryBytes = max(record.Spec.MemoryBytes, record.GetDesiredSpec().MemoryBytes)
			vm.RunningCount, vm.SmallestBytes, vm.LargestBytes = 1, vm.MemoryBytes, vm.MemoryBytes
		}
		demand = demand.Merge(vm)
	}
	return demand
}

// listDisks omits the disks of which no copy can be made.
func listDisks(entries []catalog.Entry) (disks []planner.Disk) {
	for _, entry := range entries {
		if record := &entry.Record; record.Intent != vmrecord.IntentDeleted && !entry.DiskLost && record.Spec.DiskBytes > 0 {
			disks = append(disks, planner.Disk{ID: record.ID, SizeBytes: record.Spec.DiskBytes, IsUnused: !entry.IsDiskUsed()})
		}
	}
	return disks
}

// describeRiskHosts returns planner.Input.RiskHosts for reports.
func (t *term) describeRiskHosts(reports []planner.Host) map[ids.HostID]diskrisk.Host {
	if t.IsExemptFromDiskRisk() {
		return nil
	}
	hosts := make(map[ids.HostID]diskrisk.Host, len(reports))
	for _, report := range reports {
		if member, isKnown := t.Members.GetMember(report.ID); isKnown {
			hosts[report.ID] = placement.DescribeHost(member)
		}
	}
	return hosts
}

// refreshDemand reads the catalog, in which a VM counts once, also while it migrates or waits for a host.
func (t *term) refreshDemand(ctx context.Context) {
	t.startCall(ctx, callOptions{callKey{method: "read demand"}, catalogTimeout, demandInterval}, func(ctx context.Context) (*hostpool.Change, error) {
		defer workqueue.Notify(t.wakeSignal)
		shards := make([]catalog.Shard, catalog.ShardCount)
		for index := range shards {
			shards[index] = catalog.Shard(index)
		}
		return nil, workqueue.RunForEach(shards, func(shard catalog.Shard) error {
			entries, err := t.Catalog.ListShardEntries(ctx, shard)
			if err == nil {
				t.mu.Lock()
				defer t.mu.Unlock()
				t.demands[shard] = newDemandReading(entries)
			}
			return err
		})
	})
}

func (t *term) sumDemandLocked() (demand planner.Demand, isComplete bool) {
	isComplete = true
	for _, reading := range t.demands {
		demand, isComplete = demand.Merge(reading.demand), isComplete && time.Since(reading.time) < maxDemandAge
	}
	return demand, isComplete
}

// callHosts makes one call at a time for each instance.
func (t *term) callHosts(ctx context.Context, plan planner.Plan) {
	startCalls := func(instances []hostpool.Instance, nextState hostpool.InstanceState, call func(context.Context, ids.HostID) error) {
		for _, instance := range instances {
			t.startCall(ctx, callOptions{callKey{"change host", instance.ID}, hostCallTimeout, planInterval}, func(ctx context.Context) (*hostpool.Change, error) {
				if err := call(ctx, instance.Host); err != nil || nextState == "" {
					return nil, err
				}
				return &hostpool.Change{Transition: &hostpool.Transition{Instance: instance.ID, State: nextState, Host: instance.Host}}, nil
			})
		}
	}
	startCalls(plan.Drains, "", func(ctx context.Context, host ids.HostID) error {
		return t.changeHost(ctx, host, hostcontrol.Change{DrainForPool: true})
	})
	startCalls(plan.Resumptions, hostpool.StateJoined, t.resumeHost)
	startCalls(plan.Retirements, hostpool.StateRetired, func(ctx context.Context, host ids.HostID) error {
		_, err := hostcontrol.RetireMethod.Call(ctx, t.Transport, host, struct{}{})
		return err
	})
}

// resumeHost also updates the host's report, which would otherwise show a drain that an operator has started.
func (t *term) resumeHost(ctx context.Context, host ids.HostID) error {
	if err := t.changeHost(ctx, host, hostcontrol.Change{EndPoolDrain: true}); err != nil {
		return err
	}
	report, err := reportMethod.Call(ctx, t.Transport, host, nil)
	t.mu.Lock()
	defer t.mu.Unlock()
	if watched := t.hosts[host]; err == nil && watched != nil {
		watched.report, watched.reportTime = report, time.Now()
	}
	return err
}

// changeHost names the host's revision, so that a delayed call undoes no later change.
func (t *term) changeHost(ctx context.Context, host ids.HostID, change hostcontrol.Change) error {
	status, err := hostcontrol.StatusMethod.Call(ctx, t.Transport, host, hostcontrol.StatusRequest{})
	if err != nil {
		return err
	}
	_, err = hostcontrol.ChangeMethod.Call(ctx, t.Transport, host, hostcontrol.ChangeRequest{Change: change, ExpectedRevision: status.Revision})
	return err
}
