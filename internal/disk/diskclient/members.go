package diskclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicalag"
	"evac/internal/disk/replicastore"
)

const (
	// minReturnDelay is how long a removed member stays out of the log. It doubles with each removal, so a replica that answers
	// polls but cannot keep up stalls the writes ever more rarely.
	minReturnDelay = time.Second
	// slowHostReturnDelay replaces it at a repeated removal from a slow host. The next delay then lasts until the replica is replaced.
	slowHostReturnDelay = 8 * time.Second
	// successorTimeout is how long a member is reported after it has last needed a successor, unless its host is slow.
	successorTimeout = 5 * time.Second
)

// memberManager follows the record for a pipeline, and changes the members of its log. Only the device's goroutine uses it.
type memberManager struct {
	ctx    context.Context
	device *Device
	node   diskpeers.Node
	events *eventQueue
	writer diskrecord.Writer
	record diskrecord.Record
	// required has the members of record and, while isProposing, the proposed ones.
	required []diskrecord.Member
	// isLimited means that record or, while isProposing, the proposal has a commit limit.
	isLimited bool
	// isProposing means that a command which expects the version of record may still be applied.
	isProposing bool
	replicas    map[ids.HostID]*replicaState

	isRefreshing bool
	// refreshTime is when the record was last read, or nothing needed that.
	refreshTime time.Time
	// shortageReadCount is that of noticeObservation.
	shortageReadCount int
}

// replicaState is the writer's memory of one replica.
type replicaState struct {
	// offer is the answer to a poll that no plan has used yet, or zero.
	offer     diskprotocol.Status
	isPolling bool
	// isUnwritable means that the last answer was that of a read-only or a missing replica.
	isUnwritable bool
	pollTime     time.Time
	// returnDelay begins with the replica's last removal.
	returnDelay diskpeers.Backoff
	joinTime    time.Time
	// slowTime is when the replica was last found to be far behind on many writes.
	slowTime time.Time
	// successorTime is when the member last needed a successor that the fleet could supply.
	successorTime time.Time
	// hostIncarnation is the one that the host's heartbeats have last shown.
	hostIncarnation ids.Incarnation
	// isComplete is the last value of diskrecord.Replica.Complete that hasMemberHostChanged has seen.
	isComplete bool
	// isAbsent means that the replica should be a working member and is none. absenceReadCount is the time for which it has been so.
	isAbsent         bool
	absenceReadCount int
}

// hasLaggedBefore is that of lagObservation.
func (s *replicaState) hasLaggedBefore() bool {
	return min(time.Since(s.slowTime), time.Since(s.successorTime), time.Since(s.returnDelay.EndTime)) < diskpeers.MaxBackoff
}

func newMemberManager(ctx context.Context, d *Device, events *eventQueue, writer diskrecord.Writer) *memberManager {
	return &memberManager{
		ctx: ctx, device: d, node: d.client.node, events: events, writer: writer,
		replicas: make(map[ids.HostID]*replicaState), refreshTime: time.Now(),
	}
}

// applyLatestRecord ends any proposal if the record has a new version, because the proposal can no longer be applied.
func (m *memberManager) applyLatestRecord() error {
	record := m.device.getRecord()
	switch {
	case record.GetVersion() == m.record.GetVersion():
		return nil
	case record.Deleted:
		return diskprotocol.ErrDiskLost
	case record.GetWriter() != m.writer || !record.IsLogWritable():
		return errFenced
	}
	maps.DeleteFunc(m.replicas, func(host ids.HostID, _ *replicaState) bool { return !record.HasReplica(host) })
	m.device.watches.SetHosts(m.node.Hosts.Liveness, record.ListHosts())
	for _, replica := range record.Replicas {
		state := m.replicas[replica.Host]
		if state == nil {
			state = &replicaState{hostIncarnation: m.node.Hosts.Liveness.GetStatus(replica.Host).Incarnation, isComplete: replica.Complete}
			m.replicas[replica.Host] = state
		}
		switch wasMember, isMember := m.record.Log.HasMember(replica.Host), record.Log.HasMember(replica.Host); {
		case isMember && !wasMember:
			state.joinTime = time.Now()
		case wasMember && !isMember:
			delay := minReturnDelay
			if state.hasLaggedBefore() && m.isHostSlow(replica.Host) {
				delay = slowHostReturnDelay
			}
			// An answer from before the removal would readmit the replica at once, whatever its return delay.
			state.returnDelay, state.offer = state.returnDelay.Extend(delay, time.Now()), diskprotocol.Status{}
		}
	}
	m.record, m.required, m.isLimited, m.isProposing = record, record.Log.Members, record.Log.HasCommitLimit, false
	return nil
}

// hasMemberHostChanged reports whether the host of a member is suspect, may have restarted or has lost its complete copy, which only a
// round can confirm.
func (m *memberManager) hasMemberHostChanged() (hasChanged bool) {
	for _, member := range m.record.Log.Members {
		state, status := m.replicas[member.Host], m.node.Hosts.Liveness.GetStatus(member.Host)
		latest, _ := m.device.getRecord().GetReplica(member.Host)
		hasChanged = hasChanged || status.Suspect || status.Incarnation != state.hostIncarnation || state.isComplete && !latest.Complete
		state.hostIncarnation, state.isComplete = status.Incarnation, latest.Complete
	}
	return hasChanged
}

// isSettled reports whether every replica that stays is a working member, and is known as such.
func (m *memberManager) isSettled() bool {
	isLimitTemporary := m.isLimited && !needsCommitLimit(m.required)
	return !m.record.Lost && !isLimitTemporary && !m.awaitsDeadline() && !slices.ContainsFunc(m.record.Replicas, func(replica diskrecord.Replica) bool {
		return m.replicas[replica.Host].isAbsent || replica.IsLagging
	})
}

// awaitsDeadline reports whether a deadline will leave the log with fewer than two members.
func (m *memberManager) awaitsDeadline() bool {
	deadlineCount := 0
	for _, member := range m.record.Log.Members {
		if m.node.Hosts.GetState(member.Host).HasDeadline() {
			deadlineCount++
		}
	}
	return deadlineCount > 0 && len(m.record.Log.Members)-deadlineCount < diskrecord.MinCopyCount
}

// maintainMembers starts the polls, the read and the proposal that are due. It takes the oldest round, or nil.
func (m *memberManager) maintainMembers(oldest *round, committed diskrecord.Stamp) {
	replicas, workingCount := m.observeReplicas(oldest), 0
	for _, replica := range replicas {
		if replica.isWorkingMember() {
			workingCount++
		}
	}
	if m.shortageReadCount > 0 && m.observeNotices().stableMemberCount >= diskrecord.MinCopyCount {
		m.shortageReadCount = 0
	}
	isShort := workingCount < m.record.GetMinMemberCount()
	awaitsStayingHosts := oldest.hasWaited(refreshInterval) && oldest.isAcknowledgedBy(m.required) && !m.observeNotices().mayCommit()
	// A read wakes the group, so a round that is only as late as all traffic causes none.
	isBlocked := awaitsStayingHosts || oldest.hasWaited(replicalag.ExtendTimeout(refreshInterval, m.node.Hosts.Liveness.GetCommonDelay(), 1))
	for index, replica := range replicas {
		state := m.replicas[replica.host]
		if replica.needsSuccessor && time.Since(state.successorTime) >= refreshInterval && m.hasPreferredSpare() {
			state.successorTime = time.Now()
		}
		if state.isAbsent = !replica.isWorkingMember() && (isShort || !m.record.Replicas[index].IsLeaving); !state.isAbsent {
			state.absenceReadCount, state.offer = 0, diskprotocol.Status{}
		} else if isShort || awaitsStayingHosts || m.mayReturn(replica.host) {
			m.startPoll(replica.host, state, isShort)
		}
	}
	if isBlocked || !m.isSettled() {
		m.startRefresh(isBlocked, isShort)
	} else {
		m.refreshTime = time.Now()
	}
	if m.isProposing {
		return
	}
	version, minCount := m.record.GetVersion(), m.record.GetMinMemberCount()
	members := planMembers(replicas, minCount)
	isLimited := needsCommitLimit(members) || hasSoleSurvivor(members, replicas)
	if len(members) >= minCount && (!hasSameMembers(members, m.record.Log.Members) || isLimited != m.isLimited) {
		m.node.Logger.Info("changing the members of a disk's log", "disk", m.device.disk, "from", listHosts(m.record.Log.Members), "to", listHosts(members),
			"has_commit_limit", isLimited)
		m.recordRemovals(replicas, members)
		m.startProposal(diskrecord.SetLog(version, committed, members).WithCommitLimit(isLimited))
	} else if lagging := m.listLaggingHosts(isShort); !slices.Equal(lagging, listReportedHosts(m.record)) {
		m.startProposal(diskrecord.ReportLagging(version, lagging))
	} else {
		for _, state := range m.replicas {
			state.offer = diskprotocol.Status{}
		}
	}
}

// mayReturn reports whether neither this disk nor another has lately removed host for its lag.
func (m *memberManager) mayReturn(host ids.HostID) bool {
	backoff := m.replicas[host].returnDelay
	return backoff.Delay == 0 || !backoff.IsActive(time.Now()) && m.device.client.outliers.IsStable(host, time.Now())
}

// listLaggingHosts keeps a report until the replica has been a working member for as long as it was last kept out. A leaving
// replica is not absent, but without its report the leader would keep it again.
func (m *memberManager) listLaggingHosts(isShort bool) (hosts []ids.HostID) {
	for _, replica := range m.record.Replicas {
		state := m.replicas[replica.Host]
		isOverdue := state.absenceReadCount >= replacementReadCount || isShort && state.absenceReadCount >= spareReadCount
		isUnproven := state.isAbsent || !m.record.Log.HasMember(replica.Host) || time.Since(state.joinTime) < state.returnDelay.Delay
		needAge := time.Since(state.successorTime)
		needsSuccessor := needAge < successorTimeout || needAge < diskpeers.MaxBackoff && m.isHostSlow(replica.Host)
		if isOverdue || needsSuccessor || replica.IsLagging && isUnproven || m.device.readOrder.isHung(replica.Host) {
			hosts = append(hosts, replica.Host)
		}
	}
	return hosts
}

// startProposal repeats command until its outcome is known. Until then a commit also needs its members and its commit limit.
func (m *memberManager) startProposal(command diskrecord.Command) {
	m.isProposing, m.isLimited = true, m.isLimited || command.Log.HasCommitLimit
	for _, member := range command.Log.Members {
		if !slices.Contains(m.required, member) {
			m.required = append(slices.Clip(m.required), member)
		}
	}
	go func() {
		for m.device.getRecord().GetVersion() == command.Expected {
			record, err := m.node.ProposeCommand(m.ctx, m.device.disk, command)
			if m.device.observeRecord(record); err == nil || errors.Is(err, diskrecord.ErrVersionMismatch) {
				return
			}
			if errors.Is(err, diskprotocol.ErrDiskLost) || multiraft.IsRejected(err) {
				m.events.postEvent(func() error { return err })
				return
			}
			if !workqueue.SleepWhileActive(m.ctx, retryInterval) {
				return
			}
		}
	}()
}

// startPoll asks a replica whether it can join. A suspect host is asked only if the log has too few working members.
func (m *memberManager) startPoll(host ids.HostID, state *replicaState, isShort bool) {
	interval := refreshInterval
	if isShort {
		interval = retryInterval
	}
	if state.isPolling || time.Since(state.pollTime) < interval || !isShort && m.node.Hosts.GetState(host).IsSuspect() {
		return
	}
	state.isPolling, state.pollTime = true, time.Now()
	request := diskprotocol.StatusRequest{Disk: m.device.disk, Version: m.record.GetVersion(), BranchID: m.record.GetBranchID(), SizeBytes: m.record.SizeBytes}
	go func() {
		status, err := diskpeers.CallHost(m.ctx, m.node, diskprotocol.StatusMethod, host, request)
		m.events.postEvent(func() error {
			state.isUnwritable = status.IsReadOnly || errors.Is(err, replicastore.ErrNotFound)
			// The record must name the present incarnation also of a read-only member, for reads and for a takeover.
			if state.isPolling, state.offer = false, status; err != nil || status.IsReadOnly && (!isShort || !m.record.Log.HasMember(host)) {
				state.offer = diskprotocol.Status{}
			}
			return nil
		})
	}()
}

// startRefresh reads the record, whose publication may have been lost. It ends the pipeline if the leader reports the disk
// as lost, and the replicas confirm that.
func (m *memberManager) startRefresh(isBlocked, isShort bool) {
	interval, readCount := m.node.AddCommonDelay(refreshInterval), 1
	isReported := !slices.ContainsFunc(m.record.Replicas, func(replica diskrecord.Replica) bool {
		return m.replicas[replica.Host].isAbsent && !replica.IsLagging
	})
	switch {
	case isBlocked, m.record.Lost:
	case isReported:
		interval = m.node.AddCommonDelay(replacementReadCount * refreshInterval)
	case !isShort:
		interval, readCount = sparseReadCount*interval, sparseReadCount
	}
	if m.isRefreshing || time.Since(m.refreshTime) < interval {
		return
	}
	m.isRefreshing, m.refreshTime = true, time.Now()
	go func() {
		record, err := m.node.ReadRecord(m.ctx, m.device.disk)
		if m.device.observeRecord(record); err == nil && record.Lost {
			if statuses, _ := m.node.PollReplicas(m.ctx, record, diskprotocol.StatusRequest{Disk: m.device.disk}, nil); statuses.IsHistoryMissing(record) {
				err = describeLoss(record)
			}
		}
		m.events.postEvent(func() error { return m.countRead(readCount, err) })
	}()
}

// countRead takes the number of reads for which the one that has ended counts towards an absence.
func (m *memberManager) countRead(readCount int, err error) error {
	m.isRefreshing = false
	if errors.Is(err, diskprotocol.ErrDiskLost) {
		return err
	}
	if m.shortageReadCount++; err != nil {
		m.shortageReadCount = 0
	}
	for _, state := range m.replicas {
		if state.absenceReadCount += readCount; err != nil || !state.isAbsent {
			state.absenceReadCount = 0
		}
	}
	return nil
}
