package diskleader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/disk/takeover"
	"evac/internal/format/wire"
)

const (
	// The delay between passes over an unsettled disk doubles between these bounds, and is reset by every change of the record.
	minPassDelay = 100 * time.Millisecond
	maxPassDelay = time.Second
	// lossTimeout is how long a disk is unavailable before it is reported as lost.
	lossTimeout = 30 * time.Second
	// abandonedLogTimeout is how long an abandoned log stays open for its writer, or for a successor, who closes it anyway.
	abandonedLogTimeout = 2 * time.Second
	// exclusionTimeout is how long a replica waits for its membership or the closing of the log, after which one fill suffices.
	exclusionTimeout = 5 * time.Second
	// cutFillTimeout exceeds the interval at which a replica looks for sources again.
	cutFillTimeout = 3 * time.Second
	// maxDelayedCopyTime is the link time of the largest disk whose repair waits for the migrations.
	maxDelayedCopyTime = time.Second
)

// writerState is what the leader knows of the device that has attached last.
type writerState uint8

const (
	writerUnknown writerState = iota
	writerRunning
	// writerUnreachable is on a failed host, and may still run.
	writerUnreachable
	writerEnded
)

// controller maintains one disk while the local host leads its group.
type controller struct {
	node    diskpeers.Node
	disk    ids.VMID
	wake    workqueue.Signal
	watches diskpeers.Watches
	placer  replicaPlacer
	// group is guarded by Leader.mu.
	group groupState

	// borrowedUntil, unless it is nil, is the end of the time for which the leader has delegated the disk to the local host.
	borrowedUntil atomic.Pointer[time.Time]
	delegation    delegation

	// published is the last record that was sent to the owner and the replicas.
	published diskrecord.Record
	passDelay time.Duration
	// unavailableTime and abandonTime are when the disk became unavailable and its log abandoned, or zero.
	unavailableTime, abandonTime time.Time
	// silences has the replicas' hosts that had failed at the latest pass.
	silences map[ids.HostID]silenceSum
	// exclusionTime is since when the open log has excluded a replica, or zero.
	exclusionTime time.Time
	// settledSignature is that of the last pass if it found the disk settled, and otherwise nil.
	settledSignature []hostSignature
	settled          observation
	// noticeTimes has when the controller first saw the revocation of each replica's host.
	noticeTimes map[ids.HostID]time.Time
	// cutTimes has since when observation.hasUnusedSource has held for a replica.
	cutTimes map[ids.HostID]time.Time
	// quickCopyTime is when isQuickToCopy last held.
	quickCopyTime time.Time
	// relocationTime is when the last search for a better link began. isRelocating is set while that runs.
	relocationTime time.Time
	isRelocating   atomic.Bool
	relocations    sync.WaitGroup
}

// hostSignature changes with every event on a host that can unsettle a disk.
type hostSignature struct {
	incarnation         ids.Incarnation
	isStable, isSuspect bool
}

func newController(config Config, disk ids.VMID, shared budgets) *controller {
	return &controller{node: config.Node, disk: disk, wake: workqueue.NewSignal(), placer: newReplicaPlacer(config, disk, shared)}
}

// followRecord publishes record and watches the hosts that it concerns. It returns those of the replicas and the writer.
func (c *controller) followRecord(record diskrecord.Record, voters []ids.HostID) []ids.HostID {
	if record.GetVersion() != c.published.GetVersion() {
		c.passDelay, c.settledSignature = 0, nil
	}
	if record.IsLaterThan(c.published) {
		c.publishRecord(record)
	}
	if record.Deleted {
		return nil
	}
	hosts := record.ListHosts()
	if record.Log.IsOpen() && record.Owner != 0 {
		hosts = append(hosts, record.Owner)
	}
	c.watches.SetHosts(c.node.Hosts.Liveness, slices.Concat(hosts, voters, record.FormerHosts))
	return hosts
}

// maintainDisk performs one pass, and returns the delay until the next. Zero waits for an event.
func (c *controller) maintainDisk(ctx context.Context, record diskrecord.Record, voters []ids.HostID, isLeader bool) time.Duration {
	hosts := c.followRecord(record, voters)
	if record.Deleted {
		return 0
	}
	c.sampleSilences(record.ListHosts(), voters)
	signature := c.computeSignature(hosts)
	if c.settledSignature != nil && slices.Equal(signature, c.settledSignature) {
		return c.placer.improvePlacement(ctx, c.settled, voters)
	}
	c.settledSignature, c.placer.search = nil, diskpeers.Backoff{}
	c.updateNoticeTimes(record)
	if isLeader && c.delegateIfCut(ctx, record, voters) {
		c.unavailableTime, c.abandonTime = time.Time{}, time.Time{}
		return maxPassDelay
	}
	if delay := c.computeReplacementDelay(ctx, record); delay > 0 {
		return delay
	}
	c.passDelay = min(max(2*c.passDelay, minPassDelay), maxPassDelay)
	// A blocked writer must not wait for the poll of a silent host.
	if o := c.observeReplicas(record, nil, nil); o.countMissingReplicas() > 0 && (c.placer.replaceReplicas(ctx, o, voters) || c.isPassOutdated(record)) {
		return c.passDelay
	}
	statuses, errs := c.node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: c.disk}, nil)
	o, writer := c.observeReplicas(record, statuses, errs), c.queryWriter(ctx, record)
	c.markCutReplicas(o)
	mustFollowLog := hasLasted(&c.exclusionTime, len(o.listExcludedReplicas()) > 0, exclusionTimeout) || writer != writerRunning && o.hasExpiringMember()
	if mustFollowLog {
		c.advanceReplicas(ctx, o)
	}
	if len(o.listDeletableHosts()) > 0 {
		o.inventories = c.node.PollInventories(ctx, c.disk, record, statuses)
	}
	if usable := o.selectReplicas(replicaObservation.isUsable); len(usable) > diskrecord.TargetReplicaCount {
		o.risk = c.placer.assessRisk(ctx, record, listHosts(usable))
	}
	isLost := c.isLost(o, writer)
	switch command, isNeeded := o.planCommand(); {
	case isLost && !record.Lost && c.isFailureDisputed(ctx, o, record.ListHosts(), voters):
	case isLost != record.Lost:
		c.node.Logger.Warn("disk loss status changed", "disk", c.disk, "lost", isLost, "answers", len(statuses))
		c.proposeChange(ctx, diskrecord.SetLost(record.GetVersion(), isLost))
	case isNeeded && !c.isFailureDisputed(ctx, o, command.ListUnlistedHosts(), voters):
		c.proposeChange(ctx, command)
	case c.mustCloseLog(o, writer) && c.closeLog(ctx, record):
	case mustFollowLog && o.mustPreserveLog() && c.preserveLog(ctx, record):
	case o.isSettled() && (writer == writerRunning || writer == writerUnreachable || !record.Log.IsOpen()):
		c.settledSignature, c.settled, c.placer.lateTime = signature, o, time.Time{}
		return c.placer.improvePlacement(ctx, o, voters)
	case c.placer.restoreMissingReplicas(ctx, o, voters), c.placer.replaceReplicas(ctx, o, voters):
	case len(o.listReceivers()) > 0 && !record.Lost && !o.isAtFullStrength(): // A fill that only improves the placement can wait.
		return min(c.passDelay, c.startRelocation(ctx, o, voters))
	}
	return c.passDelay
}

// isPassOutdated reports whether record has changed or another host maintains the disk by now. Either has woken the controller.
func (c *controller) isPassOutdated(record diskrecord.Record) bool {
	latest, _, isActive := c.getLocalRecord()
	return !isActive || latest.GetVersion() != record.GetVersion()
}

// markCutReplicas sets isCutFromSources in o.
func (c *controller) markCutReplicas(o observation) {
	previous := c.cutTimes
	c.cutTimes = map[ids.HostID]time.Time{}
	for index, r := range o.replicas {
		startTime := previous[r.Host]
		o.replicas[index].isCutFromSources = hasLasted(&startTime, o.hasUnusedSource(r), cutFillTimeout)
		c.cutTimes[r.Host] = startTime
	}
}

// advanceReplicas passes the commit point to the replicas outside the open log. The writes up to it become a hole there, which
// they fill like any other. The next pass repeats a failed call.
func (c *controller) advanceReplicas(ctx context.Context, o observation) {
	commitPoint, hosts := o.planAdvance()
	diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) ([]byte, error) {
		ctx, cancel := c.node.LimitCall(ctx, host, diskpeers.CallTimeout)
		defer cancel()
		return diskprotocol.AppendMethod.Call(ctx, c.node.Transport, host, diskprotocol.EncodeAppend(diskprotocol.NewAppend(c.disk, o.record, commitPoint)).Bytes)
	}, func(map[ids.HostID][]byte) bool { return true })
}

// isFailureDisputed reports whether other voters still hear one of hosts that stays, and has failed in the local view.
func (c *controller) isFailureDisputed(ctx context.Context, o observation, hosts, voters []ids.HostID) bool {
	failed := listHosts(o.selectReplicas(func(r replicaObservation) bool {
		return slices.Contains(hosts, r.Host) && r.state.IsFailed() && !r.state.IsLeaving()
	}))
	return len(failed) > 0 && len(quorumcheck.ListDisputedHosts(ctx, c.node.Transport, c.node.Hosts.Liveness, voters, failed)) > 0
}

// startRelocation looks for a move in the background, so that the controller stays responsive. It returns the interval of the searches.
func (c *controller) startRelocation(ctx context.Context, o observation, voters []ids.HostID) (interval time.Duration) {
	interval = relocationDelay / 2
	if !slices.ContainsFunc(o.replicas, func(r replicaObservation) bool { return r.state.IsStable() && o.isComplete(r) }) {
		interval = urgentRelocationInterval
	}
	isDue := time.Since(c.relocationTime) >= interval && !c.isRelocating.Load()
	if isDue && (interval == urgentRelocationInterval || !c.node.IsCongested() && c.placer.searches.TrySpend()) {
		c.isRelocating.Store(true)
		c.relocationTime = time.Now()
		c.relocations.Go(func() {
			defer c.isRelocating.Store(false)
			relocator{Config: c.placer.Config, disk: c.disk, o: o, voters: voters}.relocateFill(ctx)
		})
	}
	return interval
}

func (c *controller) updateNoticeTimes(record diskrecord.Record) {
	previous := c.noticeTimes
	c.noticeTimes = map[ids.HostID]time.Time{}
	for _, host := range record.ListHosts() {
		if c.node.Hosts.GetState(host).Departure == hoststate.Terminating {
			c.noticeTimes[host] = cmp.Or(previous[host], time.Now())
		}
	}
}

// computeReplacementDelay is not positive unless the disk is small, and its only problem is one complete replica on a host under notice
// while migrations run. The two other replicas then satisfy every write. A large disk never waits, because link time that it leaves
// unused is missing if a second wave follows.
func (c *controller) computeReplacementDelay(ctx context.Context, record diskrecord.Record) (delay time.Duration) {
	o := c.observeReplicas(record, nil, nil)
	if !o.mayDelayReplacement() {
		return 0
	}
	for _, host := range record.ListHosts() {
		delay = max(delay, c.node.Hosts.Liveness.GetCopyDelay(host, uint64(c.disk)))
	}
	if delay > 0 && time.Since(c.quickCopyTime) > copyrank.DeadlineMargin {
		if !c.isQuickToCopy(ctx, o.listKeptHosts()) {
			return 0
		}
		c.quickCopyTime = time.Now()
	}
	return delay
}

// isQuickToCopy reports whether the holders confirm that the disk needs at most maxDelayedCopyTime of a limited link.
func (c *controller) isQuickToCopy(ctx context.Context, holders []ids.HostID) bool {
	answers, copyBytes := fetchBacklogs(ctx, c.node, holders, diskprotocol.BacklogRequest{Disk: c.disk}), int64(replicastore.BlockSize)
	for _, backlog := range answers {
		copyBytes = max(copyBytes, backlog.CopyBytes)
	}
	copyTime := c.node.EstimateLinkTime(copyBytes)
	return len(answers) == len(holders) && copyTime > 0 && copyTime <= maxDelayedCopyTime
}

func (c *controller) computeSignature(hosts []ids.HostID) (signature []hostSignature) {
	for _, host := range hosts {
		state := c.node.Hosts.GetState(host)
		signature = append(signature, hostSignature{c.node.Hosts.Liveness.GetStatus(host).Incarnation, state.IsStable(), state.IsSuspect()})
	}
	return signature
}

// publishRecord sends record to the hosts that it concerns, which need not be members of the group.
func (c *controller) publishRecord(record diskrecord.Record) {
	hosts := slices.Concat(record.ListHosts(), c.published.ListHosts(), c.published.FormerHosts, []ids.HostID{record.Owner, c.published.Owner})
	sendRecord(c.node, c.disk, record, hosts)
	c.published = record
}

func sendRecord(node diskpeers.Node, disk ids.VMID, record diskrecord.Record, hosts []ids.HostID) {
	payload := wire.Encode(diskprotocol.RecordMessage{Disk: disk, Record: record})
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if host != 0 && host != node.Transport.GetHost() && !node.Hosts.GetState(host).IsFailed() {
			node.Transport.Send(host, diskprotocol.RecordMessageName, payload)
		}
	}
}

func (c *controller) observeReplicas(record diskrecord.Record, statuses diskpeers.Statuses, errs map[ids.HostID]error) observation {
	o := observation{record: record}
	for _, replica := range record.Replicas {
		host := observeHost(c.node, replica.Host)
		removal := copyrank.DescribeRemoval(c.node.Hosts, host.state)
		if noticeTime, hasNotice := c.noticeTimes[replica.Host]; hasNotice && host.state.HasDeadline() {
			removal.Notice = max(host.state.Deadline.Sub(noticeTime), 0)
		}
		o.replicas = append(o.replicas, replicaObservation{
			Replica: replica, hostObservation: host, removal: removal,
			status: statuses[replica.Host], isMissing: errors.Is(errs[replica.Host], replicastore.ErrNotFound),
			isAbandoned: errs[replica.Host] != nil && c.silences[replica.Host].getTotal() >= lossTimeout,
		})
	}
	return o
}

func observeHost(node diskpeers.Node, host ids.HostID) hostObservation {
	member, _ := node.Hosts.Members.GetMember(host)
	state := node.Hosts.GetState(host)
	return hostObservation{state: state, lifetime: state.GetRemainingLifetime(time.Now()), zone: member.Zone, isOnDemand: member.OnDemand, linkRate: member.LinkBytesPerSecond}
}

func (c *controller) queryWriter(ctx context.Context, record diskrecord.Record) writerState {
	if !record.Log.IsOpen() || record.Log.IsSuspended {
		return writerEnded
	}
	isRunning, err := diskpeers.CallHost(ctx, c.node, diskprotocol.WriterMethod, record.Owner, diskprotocol.WriterRequest{Disk: c.disk, AttachID: record.AttachID, Record: record})
	switch {
	case err == nil && isRunning:
		return writerRunning
	case err == nil:
		return writerEnded
	case c.node.Hosts.GetState(record.Owner).IsFailed():
		return writerUnreachable
	}
	return writerUnknown
}

// mustCloseLog interrupts a writer that may still run only if the log needs other members and the writer has not chosen them.
func (c *controller) mustCloseLog(o observation, writer writerState) bool {
	isNeglected := hasLasted(&c.abandonTime, o.isLogAbandoned(writer), abandonedLogTimeout)
	return o.record.Log.IsOpen() && (writer == writerEnded || isNeglected) && o.getStatuses().CanDenyEntry(o.record.Log)
}

// closeLog reports whether it has changed the record.
func (c *controller) closeLog(ctx context.Context, record diskrecord.Record) bool {
	if record.IsLogWritable() { // Otherwise an attachment has frozen the members, and a second one would race with its repetition.
		c.abandonTime = time.Time{}
		return c.proposeChange(ctx, diskrecord.SuspendWriter(record.GetVersion()))
	}
	result, err := takeover.RecoverLog(ctx, c.node, c.disk, record)
	if err != nil {
		c.node.Logger.Debug("the log of a disk cannot be closed yet", "disk", c.disk, "error", err)
		return len(result.Answers) > 0 && c.proposeChange(ctx, diskrecord.AddAnswers(record.GetVersion(), result.Answers))
	}
	return c.proposeChange(ctx, diskrecord.CloseLog(record.GetVersion(), result.End))
}

// preserveLog reports whether it has changed the record.
func (c *controller) preserveLog(ctx context.Context, record diskrecord.Record) bool {
	answers := takeover.PreserveLog(ctx, c.node, c.disk, record)
	return len(answers) > 0 && c.proposeChange(ctx, diskrecord.AddAnswers(record.GetVersion(), answers))
}

// isLost counts the silence of a host only while the leader was in contact with its group. A disk that was never attached
// is not lost: a failed creation deletes the replicas before the group.
func (c *controller) isLost(o observation, writer writerState) bool {
	isUnavailable := o.record.Log.History.IsUndecided || o.record.HasHadData() && o.isUnavailable(writer == writerRunning && o.record.IsLogWritable())
	isOverdue := hasLasted(&c.unavailableTime, isUnavailable, lossTimeout) || isUnavailable && o.hasNoFiles()
	if !isOverdue || o.record.Lost {
		return isUnavailable && o.record.Lost
	}
	return !slices.ContainsFunc(o.replicas, func(r replicaObservation) bool {
		return !r.hasAnswered() && !r.isMissing && !r.isAbandoned
	})
}

// hasLasted reports whether isTrue has held in every call for timeout. startTime keeps the beginning.
func hasLasted(startTime *time.Time, isTrue bool, timeout time.Duration) bool {
	if !isTrue {
		*startTime = time.Time{}
	} else if startTime.IsZero() {
		*startTime = time.Now()
	}
	return isTrue && time.Since(*startTime) >= timeout
}

// proposeChange proposes command once, and reports whether it was applied. Otherwise the next pass decides again.
func (c *controller) proposeChange(ctx context.Context, command diskrecord.Command) bool {
	_, err := c.node.ProposeCommand(ctx, c.disk, command)
	if err != nil && !multiraft.IsRejected(err) {
		c.node.Logger.Debug("disk record change failed", "disk", c.disk, "error", err)
	}
	return err == nil
}
