package clusterstate

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	witnessesPerZone = 2
	// witnessTimeout covers a witness's own survey and the round trip to it.
	witnessTimeout = leaderListTimeout + replicaTimeout + 300*time.Millisecond
)

// witnessMethod makes the called agent ask the given hosts about each group. An agent that lacks the method is no witness.
var witnessMethod = transport.Method[[]witnessQuery, witnessReport]{Name: "clusterstate.witness", Class: linksched.ClassControl}

type witnessQuery struct {
	Group ids.GroupID  `cbor:"1,keyasint"`
	Hosts []ids.HostID `cbor:"2,keyasint"`
}

type witnessReport struct {
	GroupsWithLeader []ids.GroupID `cbor:"1,keyasint,omitempty"`
	ResponsiveHosts  []ids.HostID  `cbor:"2,keyasint,omitempty"`
}

// witnessSurvey is what other agents have learned from the hosts that are silent towards the local one.
type witnessSurvey struct {
	// hasWitness is false if no agent has answered. The local one may then be cut off.
	hasWitness   bool
	hasLeader    map[ids.GroupID]bool
	isResponsive map[ids.HostID]bool
}

// confirmsSilence reports whether a witness has answered, and none of hosts has answered any witness.
func (w witnessSurvey) confirmsSilence(hosts []ids.HostID) bool {
	return w.hasWitness && !slices.ContainsFunc(hosts, func(host ids.HostID) bool { return w.isResponsive[host] })
}

func (c *Collector) handleWitnessQueries(ctx context.Context, _ ids.HostID, queries []witnessQuery) (report witnessReport, _ error) {
	candidates := map[ids.GroupID][]ids.HostID{}
	for _, query := range queries {
		candidates[query.Group] = query.Hosts
	}
	survey := c.surveyLeaders(ctx, candidates, nil)
	for _, query := range queries {
		if survey.getLeadership(query.Group).HasLeader {
			report.GroupsWithLeader = append(report.GroupsWithLeader, query.Group)
		}
	}
	maps.DeleteFunc(survey.hasAnswered, func(_ ids.HostID, hasAnswered bool) bool { return !hasAnswered })
	report.ResponsiveHosts = slices.Collect(maps.Keys(survey.hasAnswered))
	return report, ctx.Err()
}

// surveyWitnesses has other agents repeat survey for the groups that have a silent host and no known leader.
func (c *Collector) surveyWitnesses(ctx context.Context, survey *leaderSurvey) witnessSurvey {
	var queries []witnessQuery
	isSilent := map[ids.HostID]bool{}
	for group, hosts := range survey.unsettled {
		if silent := survey.selectSilent(hosts); len(silent) > 0 && !survey.getLeadership(group).HasLeader {
			queries = append(queries, witnessQuery{Group: group, Hosts: slices.Compact(slices.Sorted(slices.Values(hosts)))})
			for _, host := range silent {
				isSilent[host] = true
			}
		}
	}
	result := witnessSurvey{hasLeader: map[ids.GroupID]bool{}, isResponsive: map[ids.HostID]bool{}}
	if len(queries) == 0 {
		return result
	}
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	witnesses := c.selectWitnesses(isSilent)
	type answer struct {
		report witnessReport
		err    error
	}
	answers := make(chan answer, len(witnesses))
	for _, witness := range witnesses {
		go func() {
			report, err := witnessMethod.Call(ctx, c.Transport, witness, queries)
			answers <- answer{report, err}
		}()
	}
	for pendingCount := len(witnesses); pendingCount > 0 && len(result.hasLeader) < len(queries); pendingCount-- {
		received := <-answers
		result.hasWitness = result.hasWitness || received.err == nil
		for _, group := range received.report.GroupsWithLeader {
			result.hasLeader[group] = true
		}
		for _, host := range received.report.ResponsiveHosts {
			result.isResponsive[host] = true
		}
	}
	return result
}

// selectWitnesses samples every zone, because a partition often follows their borders.
func (c *Collector) selectWitnesses(isSilent map[ids.HostID]bool) (witnesses []ids.HostID) {
	members, zoneCounts := c.Members.ListMembers(), map[string]int{}
	for _, index := range rand.Perm(len(members)) {
		member := members[index]
		if member.Role == membership.RoleAgent && member.ID != c.Transport.GetHost() && !isSilent[member.ID] && zoneCounts[member.Zone] < witnessesPerZone {
			witnesses = append(witnesses, member.ID)
			zoneCounts[member.Zone]++
		}
	}
	return witnesses
}
