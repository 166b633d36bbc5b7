package clusterstate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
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

// replicaReport describes the leader of a replica, or its voters if it neither knows a leader nor expects one soon.
type replicaReport struct {
	Group ids.GroupID `cbor:"1,keyasint"`
	// Leader is zero on the leader itself, and if IsElecting or Leaderless is set.
	Leader     ids.HostID          `cbor:"2,keyasint,omitempty"`
	IsElecting bool                `cbor:"3,keyasint,omitempty"`
	Leaderless *voterConfiguration `cbor:"4,keyasint,omitempty"`
}

// voterConfiguration holds the fields of multiraft.GroupInfo that determine a quorum.
type voterConfiguration struct {
	ConfigIndex    uint64       `cbor:"1,keyasint,omitempty"`
	Voters         []ids.HostID `cbor:"2,keyasint,omitempty"`
	OutgoingVoters []ids.HostID `cbor:"3,keyasint,omitempty"`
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
		case len(info.Voters) > 0:
			reports = append(reports, replicaReport{Group: group, Leaderless: &voterConfiguration{info.ConfigIndex, info.Voters, info.OutgoingVoters}})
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
	// hasMissedListing holds the hosts whose LeaderListing has not arrived within leaderListTimeout.
	hasMissedListing map[ids.HostID]bool
	// leaders holds the reports of leaders about themselves, and indirect those of other replicas.
	leaders  map[ids.GroupID]ids.HostID
	indirect map[ids.GroupID][]replicaReport
	// configurations holds the newest configuration that a replica without a leader has reported.
	configurations map[ids.GroupID]voterConfiguration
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

// LeaderListing holds the calls that ask hosts for the groups that they lead.
type LeaderListing struct{ calls leaderCalls }

// StartLeaderListing asks every agent while the caller reads the catalog. The calls end with ctx or with FindListedOutages.
func (c *Collector) StartLeaderListing(ctx context.Context) *LeaderListing {
	return c.startListing(ctx, membership.ListAgents(c.Members))
}

func (c *Collector) startListing(ctx context.Context, hosts []ids.HostID) *LeaderListing {
	requests := make(map[ids.HostID][]ids.GroupID, len(hosts))
	for _, host := range hosts {
		requests[host] = nil
	}
	return &LeaderListing{c.startCalls(ctx, requests)}
}

// surveyLeaders asks the candidates of each group about it, and consumes candidates. listing may be nil.
func (c *Collector) surveyLeaders(ctx context.Context, candidates map[ids.GroupID][]ids.HostID, listing *LeaderListing) *leaderSurvey {
	s := &leaderSurvey{
		hasAnswered: map[ids.HostID]bool{}, leaders: make(map[ids.GroupID]ids.HostID, len(candidates)), indirect: map[ids.GroupID][]replicaReport{}, unsettled: candidates,
		configurations: map[ids.GroupID]voterConfiguration{},
	}
	if listing == nil && len(candidates) > maxDirectGroupCount {
		listing = c.startListing(ctx, slices.Concat(slices.Collect(maps.Values(candidates))...))
	}
	if listing != nil {
		s.collectListing(listing.calls)
	}
	requests := map[ids.HostID][]ids.GroupID{}
	for group, hosts := range s.unsettled {
		for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
			requests[host] = append(requests[host], group)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	s.collectReports(c.startCalls(ctx, requests))
	return s
}

// hasLeaderOfEveryGroup is true if the outstanding answers can only confirm a leader, or show that it has just stepped down.
// Unless isLate is set, each of those leaders must have missed the listing, or still be undecided.
func (s *leaderSurvey) hasLeaderOfEveryGroup(isLate bool) bool {
	for group := range s.unsettled {
		if leadership := s.getLeadership(group); !leadership.HasLeader || !isLate && leadership.Leader != 0 && !s.hasMissedListing[leadership.Leader] {
			return false
		}
	}
	return true
}

type leaderAnswer struct {
	host    ids.HostID
	reports []replicaReport
	err     error
}

// leaderCalls are concurrent calls of leadersMethod. answers has capacity for all of them.
type leaderCalls struct {
	startTime time.Time
	isPending map[ids.HostID]bool
	answers   chan leaderAnswer
	cancel    context.CancelFunc
}

// startCalls skips the hosts that gossip has given up on.
func (c *Collector) startCalls(ctx context.Context, requests map[ids.HostID][]ids.GroupID) leaderCalls {
	ctx, cancel := context.WithCancel(ctx)
	calls := leaderCalls{time.Now(), map[ids.HostID]bool{}, make(chan leaderAnswer, len(requests)), cancel}
	for host, groups := range requests {
		if member, _ := c.Members.GetMember(host); member.Alive || host == c.Transport.GetHost() {
			calls.isPending[host] = true
			go func() {
				reports, err := leadersMethod.Call(ctx, c.Transport, host, groups)
				calls.answers <- leaderAnswer{host, reports, err}
			}()
		}
	}
	return calls
}

// collectListing returns as soon as every group is settled, and otherwise leaderListTimeout after the start of calls.
func (s *leaderSurvey) collectListing(calls leaderCalls) {
	defer calls.cancel()
	timeout := time.NewTimer(leaderListTimeout - time.Since(calls.startTime))
	defer timeout.Stop()
	for isLate := false; len(calls.isPending) > 0 && len(s.unsettled) > 0 && (!isLate || len(calls.answers) > 0); {
		select {
		case <-timeout.C:
			isLate = true
		case received := <-calls.answers:
			delete(calls.isPending, received.host)
			s.addReports(received.host, received.reports)
		}
	}
	s.hasMissedListing = calls.isPending
}

// collectReports returns as soon as every group is settled or hasLeaderOfEveryGroup, which is late after stragglerTimeout.
func (s *leaderSurvey) collectReports(calls leaderCalls) {
	defer calls.cancel()
	straggler := time.NewTimer(stragglerTimeout)
	defer straggler.Stop()
	for isLate := false; len(calls.isPending) > 0 && !s.hasLeaderOfEveryGroup(isLate); {
		select {
		case <-straggler.C:
			isLate = true
		case received := <-calls.answers:
			delete(calls.isPending, received.host)
			s.hasAnswered[received.host] = received.err == nil
			s.addReports(received.host, received.reports)
		}
	}
}

func (s *leaderSurvey) addReports(host ids.HostID, reports []replicaReport) {
	for _, report := range reports {
		if report.Leaderless != nil {
			if report.Leaderless.ConfigIndex >= s.configurations[report.Group].ConfigIndex {
				s.configurations[report.Group] = *report.Leaderless
			}
		} else if report.Leader != 0 || report.IsElecting {
			s.indirect[report.Group] = append(s.indirect[report.Group], report)
		} else {
			s.leaders[report.Group] = host
			delete(s.unsettled, report.Group)
		}
	}
}
