package blockstore

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
)

// The search for a better placement is repeated at intervals that double between these bounds.
const (
	minRebalanceBackoff = 5 * time.Second
	maxRebalanceBackoff = 30 * time.Second
)

// placementScorer compares sets of hosts for one disk.
type placementScorer struct {
	store *Store
	fleet diskrisk.Fleet
	// disk has the hosts that it was on before the latest additions.
	disk diskrisk.Disk
	// others holds the disks that have no replica outside the compared hosts. It is empty if the sets need no assessment.
	others []diskrisk.Disk
	// isAssessed is false if an object store or an on-demand host makes the notice irrelevant.
	isAssessed bool
}

// newPlacementScorer takes at least three hosts, the oldest replicas first.
func (c *controller) newPlacementScorer(ctx context.Context, record diskrecord.Record, hosts []ids.HostID) placementScorer {
	s := c.store
	scorer := placementScorer{store: s, disk: diskrisk.Disk{ID: c.disk, Hosts: hosts[:diskrecord.TargetReplicaCount], Bytes: record.SizeBytes}}
	if s.HasObjectStore() {
		return scorer
	}
	scorer.fleet = placement.BuildFleet(s.config.Members)
	if scorer.isAssessed = scorer.fleet.GetNotice(scorer.disk.Hosts) > 0; !scorer.isAssessed {
		return scorer
	}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	// Every set of three includes one of the asked hosts.
	asked := hosts[:len(hosts)-diskrecord.TargetReplicaCount+1]
	request := placement.SharedDisksRequest{Subject: placement.SharedDisk{Disk: diskrisk.Disk{ID: c.disk, Hosts: hosts}}}
	responses, isListed := fetchResponses(ctx, s, placement.SharedDisksMethod, asked, request), map[ids.VMID]bool{}
	if len(responses) == len(asked) { // Otherwise the previous answers keep a move from being abandoned.
		c.sharedDisks = nil
		for _, shared := range responses {
			for _, disk := range placement.SelectDisks(shared, true) {
				if !isListed[disk.ID] {
					c.sharedDisks, isListed[disk.ID] = append(c.sharedDisks, disk), true
				}
			}
		}
	}
	scorer.others = c.sharedDisks
	return scorer
}

// hasSlack is diskrisk.Assessment.HasSlack for the disk on hosts. Of the disks on hosts without slack, only the excess must move.
func (p placementScorer) hasSlack(hosts []ids.HostID) bool {
	if !p.isAssessed {
		return true
	}
	if len(subtractHosts(hosts, p.disk.Hosts...)) == 0 {
		return !p.fleet.MustMove(p.disk, p.others)
	}
	return p.fleet.AssessDisk(diskrisk.Disk{ID: p.disk.ID, Hosts: hosts, Bytes: p.disk.Bytes}, p.others).HasSlack()
}

// scoreHosts prefers a better result of scoreSpread, and then slack.
func (p placementScorer) scoreHosts(hosts []ids.HostID) int {
	score := 2 * p.store.scoreSpread(hosts)
	if p.hasSlack(hosts) {
		score++
	}
	return score
}

// exceedsScore avoids the assessment of hosts where it cannot matter.
func (p placementScorer) exceedsScore(hosts []ids.HostID, score int) bool {
	return 2*p.store.scoreSpread(hosts) >= score && p.scoreHosts(hosts) > score
}

// scoreSpread prefers more zones, and then a replica on an on-demand host.
func (s *Store) scoreSpread(hosts []ids.HostID) int {
	var zones []string
	onDemandScore := 0
	for _, host := range hosts {
		member, ok := s.config.Members.GetMember(host)
		if ok && !slices.Contains(zones, member.Zone) {
			zones = append(zones, member.Zone)
		}
		if member.OnDemand {
			onDemandScore = 1
		}
	}
	return 2*len(zones) + onDemandScore
}

// selectBestHosts returns the subset of hosts of the target size with the best score. Ties
// favor more members of complete, and then earlier hosts.
func (p placementScorer) selectBestHosts(hosts, complete []ids.HostID) []ids.HostID {
	var best []ids.HostID
	bestScore := -1
	for mask := range uint(1) << len(hosts) {
		if bits.OnesCount(mask) != diskrecord.TargetReplicaCount {
			continue
		}
		subset := filterHosts(hosts, func(host ids.HostID) bool { return mask&(1<<slices.Index(hosts, host)) != 0 })
		score := p.scoreHosts(subset)*(len(subset)+1) - len(subtractHosts(subset, complete...)) + len(subset)
		if score > bestScore {
			best, bestScore = subset, score
		}
	}
	return best
}

// improvePlacement adds a replica to a disk at full strength if it would replace one of the
// others with a strictly better score, which excludes oscillation. It returns the delay until the
// next search.
func (c *controller) improvePlacement(ctx context.Context, record diskrecord.Record, info multiraft.GroupInfo) time.Duration {
	s := c.store
	if c.rebalance.isActive() {
		return time.Until(c.rebalance.until)
	}
	// The first search is delayed, so that it does not coincide with a change of leader.
	isFirstCall := c.rebalance.delay == 0
	c.rebalance = c.rebalance.extend(minRebalanceBackoff, maxRebalanceBackoff)
	hosts := slices.Clip(record.ListHosts())
	spare := slices.DeleteFunc(s.listUsableMembers(record), func(member membership.Member) bool { return record.HasReplica(member.ID) })
	if isFirstCall || len(spare) == 0 {
		return c.rebalance.delay
	}
	scorer := c.newPlacementScorer(ctx, record, hosts)
	score := scorer.scoreHosts(hosts)
	// The random order spreads the disks that leave the same hosts.
	for _, index := range rand.Perm(len(hosts)) {
		kept := slices.Clip(subtractHosts(hosts, hosts[index]))
		if !slices.ContainsFunc(spare, func(member membership.Member) bool { return scorer.exceedsScore(append(kept, member.ID), score) }) {
			continue
		}
		request := c.buildDiskRequest(record, kept)
		request.IsOptional = true
		if host, ok := c.selectHost(ctx, request); ok && c.newPlacementScorer(ctx, record, append(hosts, host)).exceedsScore(append(kept, host), score) {
			c.addHosts(ctx, record, info, []addition{{host, request}})
			break
		}
	}
	return c.rebalance.delay
}
