package clusterstate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// A survey of more than maxDirectGroupCount groups first asks each host only for the groups that it
	// leads, for at most leaderListTimeout. That settles every healthy group at a tenth of the bytes.
	maxDirectGroupCount = 48
	leaderListTimeout   = 200 * time.Millisecond
	// stragglerTimeout is how long a survey waits for leaders that other replicas vouch for, and replicaTimeout for anything else.
	stragglerTimeout = 150 * time.Millisecond
	replicaTimeout   = time.Second
)

// ErrNoLeader is the Err of a catalog shard for which no replica that answers knows a leader.
var ErrNoLeader = errors.New("no replica that answers knows a leader")

// leadersMethod describes the called host's replicas of the given groups or, without any, those that it leads.
var leadersMethod = transport.Method[[]ids.GroupID, []replicaReport]{Name: "clusterstate.leaders", Class: linksched.ClassControl}

// replicaReport is sent only by a replica that knows a leader or expects one soon.
type replicaReport struct {
	Group ids.GroupID `cbor:"1,keyasint"`
	// Leader is zero on the leader itself and if IsElecting is set.
	Leader     ids.HostID `cbor:"2,keyasint,omitempty"`
	IsElecting bool       `cbor:"3,keyasint,omitempty"`
}

func (c *Collector) describeLeaders(_ context.Context, _ ids.HostID, groups []ids.GroupID) (reports []replicaReport, _ error) {
	if len(groups) == 0 {
		for _, info := range c.Groups.ListLocalGroups() {
			if info.IsLeader {
				reports = append(reports, replicaReport{Group: info.Group})
			}
		}
	}
	for _, group := range groups {
		switch info, _ := c.Groups.GetLocalInfo(group); {
		case info.IsLeader:
			reports = append(reports, replicaReport{Group: group})
		case info.Leader != 0 && !c.Liveness.GetStatus(info.Leader).Failed:
			reports = append(reports, replicaReport{Group: group, Leader: info.Leader})
		case c.elections.isElecting(group):
			reports = append(reports, replicaReport{Group: group, IsElecting: true})
		}
	}
	return reports, nil
}

// Leadership is what the replicas of a group say about its leader.
type Leadership struct {
	// HasLeader is also true during an ordinary election, when Leader is zero.
	HasLeader bool
	Leader    ids.HostID
}

type leaderSurvey struct {
	// hasAnswered has a key for each host that gossip lists and whose call has ended.
	hasAnswered map[ids.HostID]bool
	// leaders holds the reports of leaders about themselves, and indirect those of other replicas.
	leaders  map[ids.GroupID]ids.HostID
	indirect map[ids.GroupID][]replicaReport
	// unsettled holds the candidates of the groups that are not in leaders.
	unsettled map[ids.GroupID][]ids.HostID
}

// getLeadership believes a follower only if the observer cannot ask its leader, which may have stepped down.
func (s *leaderSurvey) getLeadership(group ids.GroupID) Leadership {
	if leader := s.leaders[group]; leader != 0 {
		return Leadership{HasLeader: true, Leader: leader}
	}
	for _, report := range s.indirect[group] {
		if report.IsElecting || !s.hasAnswered[report.Leader] {
			return Leadership{HasLeader: true, Leader: report.Leader}
		}
	}
	// During a transfer of the leadership, the old and the new leader can each name the other.
	hasTwoLeaders := slices.ContainsFunc(s.indirect[group], func(report replicaReport) bool { return report.Leader != s.indirect[group][0].Leader })
	return Leadership{HasLeader: hasTwoLeaders}
}

func (s *leaderSurvey) selectSilent(hosts []ids.HostID) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool { return s.hasAnswered[host] })
}

func (s *leaderSurvey) hasSilentAgent() bool {
	return slices.Contains(slices.Collect(maps.Values(s.hasAnswered)), false)
}

// surveyLeaders asks the candidates of each group about it. Hosts in otherHosts may lead one of the groups
// too. It consumes candidates.
func (c *Collector) surveyLeaders(ctx context.Context, candidates map[ids.GroupID][]ids.HostID, otherHosts []ids.HostID) *leaderSurvey {
	s := &leaderSurvey{hasAnswered: map[ids.HostID]bool{}, leaders: map[ids.GroupID]ids.HostID{}, indirect: map[ids.GroupID][]replicaReport{}, unsettled: candidates}
	if len(candidates) > maxDirectGroupCount || len(otherHosts) > 0 {
		requests := map[ids.HostID][]ids.GroupID{}
		for _, hosts := range candidates {
			for _, host := range hosts {
				requests[host] = nil
			}
		}
		for _, host := range otherHosts {
			requests[host] = nil
		}
		c.askHosts(ctx, s, requests, leaderListTimeout)
	}
	requests := map[ids.HostID][]ids.GroupID{}
	for group, hosts := range s.unsettled {
		for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
			requests[host] = append(requests[host], group)
		}
	}
	clear(s.hasAnswered) // A host that is not asked again may have been elected since.
	c.askHosts(ctx, s, requests, replicaTimeout)
	return s
}

// hasLeaderOfEveryGroup is true if the outstanding answers can only confirm a leader, or show that it has just stepped down.
func (s *leaderSurvey) hasLeaderOfEveryGroup() bool {
	for group := range s.unsettled {
		if !s.getLeadership(group).HasLeader {
			return false
		}
	}
	return true
}

// askHosts returns as soon as every group is settled or, after stragglerTimeout, has a leader. It skips the hosts that gossip has given up on.
func (c *Collector) askHosts(ctx context.Context, s *leaderSurvey, requests map[ids.HostID][]ids.GroupID, timeout time.Duration) {
	if len(s.unsettled) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type answer struct {
		host    ids.HostID
		reports []replicaReport
		err     error
	}
	answers, pendingCount := make(chan answer, len(requests)), 0
	for host, groups := range requests {
		if member, _ := c.Members.GetMember(host); member.Alive || host == c.Transport.GetHost() {
			pendingCount++
			go func() {
				reports, err := leadersMethod.Call(ctx, c.Transport, host, groups)
				answers <- answer{host, reports, err}
			}()
		}
	}
	straggler := time.NewTimer(stragglerTimeout)
	defer straggler.Stop()
	for isLate := false; pendingCount > 0 && len(s.unsettled) > 0; {
		select {
		case <-straggler.C:
			isLate = true
		case received := <-answers:
			pendingCount--
			s.hasAnswered[received.host] = received.err == nil
			s.addReports(received.host, received.reports)
		}
		if isLate && s.hasLeaderOfEveryGroup() {
			return
		}
	}
}

func (s *leaderSurvey) addReports(host ids.HostID, reports []replicaReport) {
	for _, report := range reports {
		if report.Leader != 0 || report.IsElecting {
			s.indirect[report.Group] = append(s.indirect[report.Group], report)
		} else {
			s.leaders[report.Group] = host
			delete(s.unsettled, report.Group)
		}
	}
}
