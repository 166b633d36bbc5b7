package diskleader

import (
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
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
	// failedWriterTimeout is how long the log of a failed host stays open for its successor, who closes it anyway.
	failedWriterTimeout = 2 * time.Second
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

	// published is the last record that was sent to the owner and the replicas.
	published diskrecord.Record
	passDelay time.Duration
	// unavailableTime and unreachableTime are when the disk became unavailable and its writer unreachable, or zero.
	unavailableTime, unreachableTime time.Time
	// settledSignature is that of the last pass if it found the disk settled, and otherwise nil.
	settledSignature []hostSignature
	settled          observation
}

// hostSignature changes with every event on a host that can unsettle a disk.
type hostSignature struct {
	incarnation         ids.Incarnation
	isStable, isSuspect bool
}

func newController(config Config, disk ids.VMID) *controller {
	return &controller{node: config.Node, disk: disk, wake: workqueue.NewSignal(), placer: newReplicaPlacer(config, disk)}
}

// maintainDisk performs one pass, and returns the delay until the next. Zero waits for an event.
func (c *controller) maintainDisk(ctx context.Context, record diskrecord.Record, voters []ids.HostID) time.Duration {
	if record.GetVersion() != c.published.GetVersion() {
		c.passDelay, c.settledSignature = 0, nil
	}
	if record.IsLaterThan(c.published) {
		c.publishRecord(record)
	}
	if record.Deleted {
		return 0
	}
	hosts := record.ListHosts()
	if record.Log.IsOpen() && record.Owner != 0 {
		hosts = append(hosts, record.Owner)
	}
	c.watches.SetHosts(c.node.Hosts.Liveness, slices.Concat(hosts, voters))
	signature := c.computeSignature(hosts)
	if c.settledSignature != nil && slices.Equal(signature, c.settledSignature) {
		return c.placer.improvePlacement(ctx, c.settled, voters)
	}
	c.settledSignature, c.passDelay = nil, min(max(2*c.passDelay, minPassDelay), maxPassDelay)
	// A blocked writer must not wait for the poll of a silent host.
	if o := c.observeReplicas(record, nil, nil); o.countMissingReplicas() > 0 && c.placer.addReplicas(ctx, o, voters) {
		return c.passDelay
	}
	statuses, errs := c.node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: c.disk}, nil)
	o, writer := c.observeReplicas(record, statuses, errs), c.queryWriter(ctx, record)
	if len(o.listDeletableHosts()) > 0 {
		o.inventories = c.node.PollInventories(ctx, c.disk, record, statuses)
	}
	isLost := c.isLost(o, writer, voters)
	switch command, isNeeded := o.planCommand(); {
	case isLost != record.Lost:
		c.node.Logger.Warn("disk loss status changed", "disk", c.disk, "lost", isLost, "answers", len(statuses))
		c.proposeChange(ctx, diskrecord.SetLost(record.GetVersion(), isLost))
	case isNeeded:
		c.proposeChange(ctx, command)
	case c.mustCloseLog(o, writer) && c.closeLog(ctx, record):
	case o.isSettled() && (writer == writerRunning || writer == writerUnreachable || !record.Log.IsOpen()):
		c.settledSignature, c.settled = signature, o
		return c.placer.improvePlacement(ctx, o, voters)
	case !c.placer.restoreMissingReplicas(ctx, o, voters):
		c.placer.addReplicas(ctx, o, voters)
	}
	return c.passDelay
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
	hosts := slices.Concat(record.ListHosts(), c.published.ListHosts(), []ids.HostID{record.Owner, c.published.Owner})
	payload := wire.Encode(diskprotocol.RecordMessage{Disk: c.disk, Record: record})
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if host != 0 && host != c.node.Transport.GetHost() && !c.node.Hosts.GetState(host).IsFailed() {
			c.node.Transport.Send(host, diskprotocol.RecordMessageName, payload)
		}
	}
	c.published = record
}

func (c *controller) observeReplicas(record diskrecord.Record, statuses diskpeers.Statuses, errs map[ids.HostID]error) observation {
	o := observation{record: record}
	for _, replica := range record.Replicas {
		o.replicas = append(o.replicas, replicaObservation{
			Replica: replica, hostObservation: observeHost(c.node, replica.Host),
			status: statuses[replica.Host], isMissing: errors.Is(errs[replica.Host], replicastore.ErrNotFound),
		})
	}
	return o
}

func observeHost(node diskpeers.Node, host ids.HostID) hostObservation {
	member, _ := node.Hosts.Members.GetMember(host)
	state := node.Hosts.GetState(host)
	return hostObservation{state: state, lifetime: state.GetRemainingLifetime(time.Now()), zone: member.Zone, isOnDemand: member.OnDemand}
}

func (c *controller) queryWriter(ctx context.Context, record diskrecord.Record) writerState {
	if !record.Log.IsOpen() || record.Log.IsSuspended {
		return writerEnded
	}
	isRunning, err := diskpeers.CallHost(ctx, c.node, diskprotocol.WriterMethod, record.Owner, diskprotocol.WriterRequest{Disk: c.disk, AttachID: record.AttachID})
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
	isNeglected := hasLasted(&c.unreachableTime, writer == writerUnreachable && o.needsMemberChange(), failedWriterTimeout)
	return o.record.Log.IsOpen() && (writer == writerEnded || isNeglected) && o.getStatuses().CanDenyEntry(o.record.Log)
}

// closeLog reports whether it has changed the record.
func (c *controller) closeLog(ctx context.Context, record diskrecord.Record) bool {
	if !record.Log.IsSuspended {
		c.unreachableTime = time.Time{}
		return c.proposeChange(ctx, diskrecord.SuspendWriter(record.GetVersion()))
	}
	result, err := takeover.RecoverLog(ctx, c.node, c.disk, record)
	if err != nil {
		c.node.Logger.Debug("the log of a disk cannot be closed yet", "disk", c.disk, "error", err)
		return false
	}
	return c.proposeChange(ctx, diskrecord.CloseLog(record.GetVersion(), result.End))
}

// isLost counts the silence of a host only while the leader was in contact with its group. A disk that was never attached
// is not lost: a failed creation deletes the replicas before the group.
func (c *controller) isLost(o observation, writer writerState, voters []ids.HostID) bool {
	isUnavailable := o.record.Log.History.IsUndecided || o.record.HasHadData() && o.isUnavailable(writer == writerRunning && o.record.IsLogWritable())
	if !hasLasted(&c.unavailableTime, isUnavailable, lossTimeout) && !(isUnavailable && o.hasNoFiles()) || o.record.Lost {
		return isUnavailable && o.record.Lost
	}
	return !slices.ContainsFunc(o.replicas, func(r replicaObservation) bool {
		return !r.hasAnswered() && !r.isMissing && c.node.Hosts.Liveness.GetWitnessedSilence(r.Host, voters) < lossTimeout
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
