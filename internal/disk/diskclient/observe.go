package diskclient

import (
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicalag"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport"
)

// This file collects the inputs of the decisions in policy.go.

// countAcknowledgements counts the members that have r and whose hosts still answer.
func (m *memberManager) countAcknowledgements(r *round) (count, stableCount int) {
	for _, member := range m.record.Log.Members {
		if state := r.deliveries[member]; state == nil || !state.isAcknowledged {
			continue
		}
		if host := m.node.Hosts.GetState(member.Host); !host.IsSuspect() {
			if count++; host.IsStable() {
				stableCount++
			}
		}
	}
	return count, stableCount
}

func (m *memberManager) observeNotices() noticeObservation {
	o := noticeObservation{stableHostCount: diskrecord.MinCopyCount, shortageReadCount: m.shortageReadCount}
	for _, member := range m.record.Log.Members {
		host := m.node.Hosts.GetState(member.Host)
		if o.hasMemberWithoutDeadline = o.hasMemberWithoutDeadline || !host.HasDeadline(); host.IsStable() {
			o.stableMemberCount++
		}
		if !m.node.IsExpiring(member.Host) {
			o.lastingMemberCount++
		}
		if !host.HasDeadline() || time.Until(host.Deadline) > catchUpTime {
			o.distantMemberCount++
		}
	}
	if o.stableMemberCount < diskrecord.MinCopyCount {
		// Gossip still lists the hosts that only the writer cannot reach.
		o.hasStableNonmember = slices.ContainsFunc(m.record.Replicas, func(replica diskrecord.Replica) bool {
			isStaying := hoststate.GetGossipedState(m.node.Hosts.Members, replica.Host).IsStayingAgent()
			return isStaying && !m.record.Log.HasMember(replica.Host) && !m.replicas[replica.Host].isUnwritable
		})
		o.stableHostCount = m.countHosts(diskrecord.MinCopyCount, func(state hoststate.State, hasReplica bool) bool {
			return state.CanHoldReplica() || hasReplica && state.IsStayingAgent()
		})
	}
	return o
}

// countHosts counts up to limit, so that a large fleet costs no more than a small one.
func (m *memberManager) countHosts(limit int, isIncluded func(state hoststate.State, hasReplica bool) bool) (count int) {
	for _, member := range m.node.Hosts.Members.ListMembers() {
		if isIncluded(m.node.Hosts.GetState(member.ID), m.record.HasReplica(member.ID)) {
			if count++; count == limit {
				break
			}
		}
	}
	return count
}

// observeReplicas takes the oldest round, or nil.
func (m *memberManager) observeReplicas(oldest *round) (replicas []replicaObservation) {
	for _, replica := range m.record.Replicas {
		member, _ := m.record.Log.GetMember(replica.Host)
		offer := m.replicas[replica.Host].offer
		o := replicaObservation{
			host: replica.Host, memberIncarnation: member.Incarnation, offeredIncarnation: offer.Incarnation,
			isLeaving: replica.IsLeaving || offer.HoleCount >= diskprotocol.MaxHoleCount,
		}
		if host := m.node.Hosts.GetState(replica.Host); host.HasDeadline() {
			o.isEnding = time.Until(host.Deadline) <= limitLeadTime
		}
		if lag, isBehind := m.observeLag(oldest, member); isBehind {
			o.isSilent, o.isRemovable, o.needsSuccessor, o.hasRefused = lag.isSilent(), lag.isRemovable(), lag.needsSuccessor(), lag.hasRefused
			needsVerdict := (o.isRemovable || o.needsSuccessor) && !o.isSilent && !lag.isHostSlow
			if needsVerdict && !m.device.client.outliers.JudgeLag(replica.Host, time.Now()) {
				o.isRemovable, o.needsSuccessor = false, false
			}
		}
		replicas = append(replicas, o)
	}
	return replicas
}

func (m *memberManager) observeLag(oldest *round, member diskrecord.Member) (o lagObservation, isBehind bool) {
	if oldest == nil {
		return o, false
	}
	state := oldest.deliveries[member]
	if state == nil || state.isAcknowledged || state.err == nil && oldest.tick == 0 {
		return o, false
	}
	// A slow host loses its connections to healthy ones, so a lost connection counts only like a missing answer.
	isConnectionLost := errors.Is(state.err, transport.ErrUnreachable) || errors.Is(state.err, transport.ErrConnectionLost)
	isStorageSlow := errors.Is(state.err, replicastore.ErrStorageSlow)
	hasRefused := state.err != nil && !isConnectionLost && !isStorageSlow
	monitor, replica := m.node.Hosts.Liveness, m.replicas[member.Host]
	o = lagObservation{
		hasFailed: hasRefused || monitor.IsSilent(member.Host), isStorageSlow: isStorageSlow, hasRefused: hasRefused,
		firstWait: oldest.firstWait, secondWait: oldest.secondWait, isHostSlow: m.isHostSlow(member.Host),
		commonDelay: monitor.GetCommonDelay(), localFactor: monitor.GetTimeoutFactor(),
		hostSilence:     monitor.GetStatus(member.Host).Silence,
		hasLaggedBefore: replica.hasLaggedBefore(),
		lagAfterFirst:   time.Duration(state.lagTickCounts[0]) * tickInterval, lagAfterSecond: time.Duration(state.lagTickCounts[1]) * tickInterval,
	}
	if o.lagAfterFirst >= minLagTimeout { // No shorter lag depends on the median, which takes a sort.
		o.medianLatency = m.device.client.latencies.GetMedian(member.Host, time.Now())
	}
	o.acknowledgementCount, o.stableAcknowledgementCount = m.countAcknowledgements(oldest)
	return o, true
}

func (m *memberManager) isHostSlow(host ids.HostID) bool {
	return diskpeers.IsHostSlow(m.node.Hosts.GetState(host))
}

// hasPreferredSpare reports whether a host without a replica of the disk is neither slow nor avoided.
func (m *memberManager) hasPreferredSpare() bool {
	return m.countHosts(1, func(state hoststate.State, hasReplica bool) bool {
		return !hasReplica && state.IsPreferred() && !state.IsSlow()
	}) > 0
}

// probeLaggingHosts sends a datagram per tick to each host whose member is a whole tick behind two others. An answer tells a
// delayed connection or sync from a host that has stopped. In a congested network it comes too late for that.
func (m *memberManager) probeLaggingHosts(oldest *round) {
	for member, state := range oldest.deliveries {
		isBehind := !state.isAcknowledged && state.lagTickCounts[1] > 1
		if isBehind && m.node.Hosts.Liveness.GetCommonDelay() == 0 && m.device.client.outliers.TryProbe(member.Host, tickInterval, time.Now()) {
			m.node.Hosts.Liveness.ProbeHost(member.Host)
		}
	}
}

// recordLatencies takes a committed entry. The host of a member that is always slow is told so, and then drains itself.
func (m *memberManager) recordLatencies(r *round) {
	confirmations := make([]replicalag.Confirmation, 0, diskrecord.MaxReplicaCount)
	for _, replica := range m.record.Replicas {
		if member, isMember := m.record.Log.GetMember(replica.Host); isMember && replica.Complete {
			latency := max(r.deliveries[member].latency, m.node.Hosts.Liveness.GetCommonDelay())
			confirmations = append(confirmations, replicalag.Confirmation{Host: member.Host, Latency: latency})
		}
	}
	for _, host := range m.device.client.slowHosts.RecordWrite(confirmations, time.Now()) {
		m.node.Hosts.Liveness.ReportSlowReplica(host, replicalag.VerdictLifetime)
		if state := m.replicas[host]; state != nil {
			state.slowTime = time.Now()
		}
	}
}

// recordRemovals takes the proposed members. A host that keeps being removed for its lag is told so, and then gets no new replicas.
func (m *memberManager) recordRemovals(replicas []replicaObservation, members []diskrecord.Member) {
	for _, replica := range replicas {
		isRemovedForLag := replica.isRemovable && !replica.isSilent && !slices.Contains(listHosts(members), replica.host)
		if isRemovedForLag && m.device.client.removals.RecordRemoval(replica.host, time.Now()) {
			m.node.Hosts.Liveness.ReportSlowReplica(replica.host, replicalag.VerdictLifetime)
		}
	}
}
