package diskclient

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicalag"
)

// This file has the writer's decisions about members. None of them affects safety, which needs only the commit rule and
// the record's compare-and-swap. journal/disks/log-members.md has the reasons for the values.
const (
	// minLagTimeout is how long a member may lack a round that two members on staying hosts have.
	minLagTimeout = 200 * time.Millisecond
	// minResponsiveLagTimeout replaces it while the member's host answers probes. It spans two retransmissions by TCP.
	minResponsiveLagTimeout = 700 * time.Millisecond
	// lagRatio is the ratio of a lag timeout to the delay of a network, or to the latency of one other member.
	lagRatio = 4
	// commonDelayAllowance is the part of the common delay that one short stall explains. The rest shows a congested network, in
	// which removals only add load, and so extends a lag timeout like a latency.
	commonDelayAllowance = 160 * time.Millisecond
	// minSilenceTimeout is how long a member may lack a round that any other member has.
	minSilenceTimeout = 10 * time.Second
	// minSlowStorageTimeout replaces it once the member has blamed its storage.
	minSlowStorageTimeout = time.Second
	// catchUpTime is the time before the deadlines of all members from which writes wait for a listed replica on a staying host.
	catchUpTime = 3 * time.Minute

	// These durations are counted in successful reads of the record, one per refreshInterval. Time during which the
	// writer is frozen or partitioned from the group thus counts against no replica, and time in a congested network counts less.
	//
	// spareReadCount is the time after which a writer with too few working members reports the others.
	spareReadCount = 3
	// replacementReadCount is the time after which a writer reports a replica that it does not need at once.
	replacementReadCount = 20
	// sparseReadCount is the time between two reads meanwhile, each of which wakes the group.
	sparseReadCount = 5
	// stableWaitReadCount is the time for which a commit waits for members on staying hosts.
	stableWaitReadCount = 4
)

// lagObservation describes a member that lacks the oldest round.
type lagObservation struct {
	// hasFailed means that it has answered with an error, or that its host is silent.
	hasFailed bool
	// isStorageSlow means that it has answered that it needs more time. That counts only beside a faster member.
	isStorageSlow bool
	// hasRefused means that it has answered with any other error.
	hasRefused bool
	// hostSilence is the time since its host has last answered a heartbeat or a probe.
	hostSilence time.Duration
	// hasLaggedBefore means that it has lately been removed, or has been far behind on many writes.
	hasLaggedBefore bool
	// acknowledgementCount other members on responsive hosts have the round, stableAcknowledgementCount of them on staying hosts.
	acknowledgementCount, stableAcknowledgementCount int
	// lagAfterFirst and lagAfterSecond are the times since the first and the second of them have had it.
	lagAfterFirst, lagAfterSecond time.Duration
	// firstWait is how long the first acknowledgement of this round and of recent ones has taken, and secondWait the second of this round.
	firstWait, secondWait time.Duration
	// medianLatency is that of the other hosts that store writes for the local one.
	medianLatency time.Duration
	// isHostSlow means that the member's host reports itself as slow.
	isHostSlow bool
	// commonDelay is that of the heartbeats of many peers.
	commonDelay time.Duration
	// localFactor is the doubt about the writer's own host; see replicalag.ExtendTimeout.
	localFactor int
}

// isSilent reports whether the member needs a replacement even if the log cannot continue without it.
func (o lagObservation) isSilent() bool {
	timeout := minSilenceTimeout
	if o.isStorageSlow {
		timeout = minSlowStorageTimeout
	}
	return o.hasFailed || o.lagAfterFirst >= replicalag.ExtendTimeout(timeout, max(o.firstWait, o.commonDelay), o.localFactor)
}

// isRemovable reports whether the member should leave the log. It is always compared with two members that have done the same
// work, so a writer whose own host or link is slow or partitioned removes nobody. Unless it is silent or its host is slow, that
// must also be one of replicalag.Outliers.
func (o lagObservation) isRemovable() bool {
	return o.acknowledgementCount >= diskrecord.MinCopyCount && o.isSilent() || o.stableAcknowledgementCount >= diskrecord.MinCopyCount && o.isFarBehindTwo()
}

func (o lagObservation) isFarBehindTwo() bool {
	return o.lagAfterSecond >= max(o.getLagTimeout(), min(lagRatio*o.secondWait, replicalag.MaxTimeout))
}

// needsSuccessor reports whether the member delays the writes although the log cannot continue without it, as beside a revoked or a second
// slow member. One faster member does not show that the writer is healthy, so the host must then agree that it is slow. The
// condition of replicalag.Outliers is that of isRemovable.
func (o lagObservation) needsSuccessor() bool {
	isLagging := o.isFarBehindTwo() || o.isHostSlow && o.lagAfterFirst >= o.getLagTimeout()
	return isLagging && o.stableAcknowledgementCount < diskrecord.MinCopyCount
}

// getLagTimeout leaves a host that reports itself as slow only a small margin over the others.
func (o lagObservation) getLagTimeout() time.Duration {
	if o.isHostSlow {
		return max(minLagTimeout*time.Duration(o.localFactor), min(lagRatio*o.medianLatency, replicalag.MaxTimeout), o.commonDelay)
	}
	timeout := minResponsiveLagTimeout
	if o.hostSilence >= minLagTimeout || o.hasLaggedBefore {
		timeout = minLagTimeout
	}
	return max(replicalag.ExtendTimeout(timeout, max(o.medianLatency, o.commonDelay-commonDelayAllowance), o.localFactor), lagRatio*o.commonDelay)
}

// replicaObservation is what the writer knows of one replica.
type replicaObservation struct {
	host ids.HostID
	// memberIncarnation is zero outside the log.
	memberIncarnation ids.Incarnation
	// offeredIncarnation, unless zero, is one in which the replica has just answered and can store entries.
	offeredIncarnation ids.Incarnation
	// isSilent, isRemovable, needsSuccessor and hasRefused are those of a member's lagObservation.
	isSilent, isRemovable, needsSuccessor, hasRefused bool
	// isLeaving means that the replica is about to be deleted, or has too many holes to be a member by choice.
	isLeaving bool
	// isEnding means that the deadline of its host is within limitLeadTime.
	isEnding bool
}

func (o replicaObservation) isWorkingMember() bool { return o.memberIncarnation != 0 && !o.isSilent }

// planMembers returns the members that the log should have. A leaving replica joins only if too few others work, and
// leaves once two others are working members.
func planMembers(replicas []replicaObservation, minCount int) (members []diskrecord.Member) {
	workingCount, stayingCount := 0, 0
	for _, replica := range replicas {
		if replica.isWorkingMember() && !replica.isRemovable {
			if workingCount++; !replica.isLeaving {
				stayingCount++
			}
		}
	}
	for _, replica := range replicas {
		isNeeded := !replica.isLeaving || workingCount < minCount
		switch {
		case replica.offeredIncarnation != 0 && replica.offeredIncarnation != replica.memberIncarnation && isNeeded:
			members = append(members, diskrecord.Member{Host: replica.host, Incarnation: replica.offeredIncarnation})
		case replica.memberIncarnation == 0, replica.isRemovable, replica.isLeaving && stayingCount >= diskrecord.MinCopyCount:
		default:
			members = append(members, diskrecord.Member{Host: replica.host, Incarnation: replica.memberIncarnation})
		}
	}
	return members
}

// noticeObservation describes the hosts of the members.
type noticeObservation struct {
	// stableMemberCount members are on staying hosts, of which the cluster has at least stableHostCount that could hold a replica.
	stableMemberCount, stableHostCount int
	hasMemberWithoutDeadline           bool
	// lastingMemberCount members have no deadline within diskprotocol.ClosingLifetime.
	lastingMemberCount int
	// hasStableNonmember reports a listed, writable replica on a staying host, which copies the committed writes with a delay.
	hasStableNonmember bool
	// shortageReadCount is the time for which stableMemberCount has been less than two.
	shortageReadCount int
	// distantMemberCount members have no deadline within catchUpTime.
	distantMemberCount int
}

// mayCommit reports whether a write would outlive the current notices on two hosts, or waiting is unlikely to achieve that.
// A second copy outside the log needs the end of the notice to catch up.
func (o noticeObservation) mayCommit() bool {
	if o.lastingMemberCount < diskrecord.MinCopyCount && o.hasStableNonmember {
		return false
	}
	return o.stableMemberCount >= min(diskrecord.MinCopyCount, o.stableHostCount) || o.shortageReadCount >= stableWaitReadCount && o.isWaitUseless()
}

// isWaitUseless reports whether a write has as good a chance on the present members: one has no deadline, no staying host has taken a
// replica, or one that has can still catch up.
func (o noticeObservation) isWaitUseless() bool {
	hasNoSuccessor := !o.hasStableNonmember && o.lastingMemberCount >= diskrecord.MinCopyCount
	return o.hasMemberWithoutDeadline || hasNoSuccessor || o.distantMemberCount >= diskrecord.MinCopyCount
}

func listHosts(members []diskrecord.Member) (hosts []ids.HostID) {
	for _, member := range members {
		hosts = append(hosts, member.Host)
	}
	return hosts
}

func listReportedHosts(record diskrecord.Record) []ids.HostID {
	return slices.DeleteFunc(record.ListHosts(), func(host ids.HostID) bool {
		replica, _ := record.GetReplica(host)
		return !replica.IsLagging
	})
}

func hasSameMembers(a, b []diskrecord.Member) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(member diskrecord.Member) bool { return !slices.Contains(b, member) })
}
