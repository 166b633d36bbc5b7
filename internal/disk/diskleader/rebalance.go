package diskleader

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/diskpeers"
)

// The search for a better placement is repeated at intervals that double between these bounds.
const (
	minSearchInterval = 5 * time.Second
	maxSearchInterval = 30 * time.Second
	// minFailedMoveDelay is the least time from a failed move to the next.
	minFailedMoveDelay = 15 * time.Second
)

// riskAssessment compares sets of hosts by the invariant of package diskrisk. The zero value finds slack on all.
type riskAssessment struct {
	fleet diskrisk.Fleet
	// disk has the hosts that it was on before the latest additions.
	disk diskrisk.Disk
	// others has the disks that have no replica outside the compared hosts.
	others []diskrisk.Disk
}

// hasSlack is diskrisk.Assessment.HasSlack for the disk on hosts. Of the disks on hosts without slack, only the excess must move.
func (a riskAssessment) hasSlack(hosts []ids.HostID) bool {
	switch {
	case a.disk.Hosts == nil:
		return true
	case !slices.ContainsFunc(hosts, func(host ids.HostID) bool { return !slices.Contains(a.disk.Hosts, host) }):
		return !a.fleet.MustMove(a.disk, a.others)
	}
	return a.fleet.AssessDisk(diskrisk.Disk{ID: a.disk.ID, Hosts: hosts, Bytes: a.disk.Bytes}, a.others).HasSlack()
}

// scorePlacement prefers a better result of scoreSpread, and then slack.
func (a riskAssessment) scorePlacement(replicas []replicaObservation) int {
	if a.hasSlack(listHosts(replicas)) {
		return 2*scoreSpread(replicas) + 1
	}
	return 2 * scoreSpread(replicas)
}

// exceedsScore avoids the assessment of replicas where it cannot matter.
func (a riskAssessment) exceedsScore(replicas []replicaObservation, score int) bool {
	return 2*scoreSpread(replicas) >= score && a.scorePlacement(replicas) > score
}

// assessRisk takes at least three hosts, those of the oldest replicas first. An object store or an on-demand host makes the notice irrelevant.
func (p *replicaPlacer) assessRisk(ctx context.Context, record diskrecord.Record, hosts []ids.HostID) riskAssessment {
	if p.HasObjectStore() {
		return riskAssessment{}
	}
	fleet, disk := placement.BuildFleet(p.Node.Hosts.Members), diskrisk.Disk{ID: p.disk, Hosts: hosts[:diskrecord.TargetReplicaCount], Bytes: record.SizeBytes}
	if fleet.GetNotice(disk.Hosts) == 0 {
		return riskAssessment{}
	}
	ctx, cancel := context.WithTimeout(ctx, p.Node.AddCommonDelay(prepareTimeout))
	defer cancel()
	// Every set of three includes one of the asked hosts.
	asked := hosts[:len(hosts)-diskrecord.TargetReplicaCount+1]
	request := placement.SharedDisksRequest{Subject: placement.SharedDisk{Disk: diskrisk.Disk{ID: p.disk, Hosts: hosts}}}
	responses, errs := diskpeers.CollectResults(ctx, asked, func(ctx context.Context, host ids.HostID) ([]placement.SharedDisk, error) {
		return diskpeers.CallHost(ctx, p.Node, placement.SharedDisksMethod, host, request)
	}, func(map[ids.HostID][]placement.SharedDisk) bool { return false })
	if len(errs) == 0 { // Otherwise the previous answers keep a move from being abandoned.
		p.sharedDisks = nil
		isListed := map[ids.VMID]bool{}
		for _, host := range asked {
			for _, shared := range placement.SelectDisks(responses[host], true) {
				if !isListed[shared.ID] {
					p.sharedDisks, isListed[shared.ID] = append(p.sharedDisks, shared), true
				}
			}
		}
	}
	return riskAssessment{fleet: fleet, disk: disk, others: p.sharedDisks}
}

// improvePlacement adds a replica to a settled disk if it would replace another with a strictly better score, which excludes
// oscillation. It returns the delay until the next search. The first one is delayed, so that it does not coincide with a
// change of leader.
func (p *replicaPlacer) improvePlacement(ctx context.Context, o observation, voters []ids.HostID) time.Duration {
	now, isFirstCall := time.Now(), p.search.Delay == 0
	if p.moveTarget != 0 && !o.record.HasReplica(p.moveTarget) {
		p.failedMoves = p.failedMoves.Extend(minFailedMoveDelay, now)
	}
	if p.moveTarget = 0; p.failedMoves.IsActive(now) && !isFirstCall {
		return p.failedMoves.EndTime.Sub(now)
	} else if p.search.IsActive(now) {
		return p.search.EndTime.Sub(now)
	}
	delay := min(max(2*p.search.Delay, minSearchInterval), maxSearchInterval)
	p.search = diskpeers.Backoff{Delay: delay, EndTime: now.Add(delay)}
	spares := slices.DeleteFunc(p.Node.Hosts.ListMembers(hoststate.State.CanHoldReplica), func(member membership.Member) bool { return o.record.HasReplica(member.ID) })
	if isFirstCall || len(spares) == 0 || p.Node.IsCongested() || !p.searches.TrySpend() {
		return delay
	}
	risk := p.assessRisk(ctx, o.record, o.record.ListHosts())
	score := risk.scorePlacement(o.replicas)
	// The random order spreads the disks that leave the same hosts.
	for _, index := range rand.Perm(len(o.replicas)) {
		kept := slices.Clip(slices.Delete(slices.Clone(o.replicas), index, index+1))
		addHost := func(host ids.HostID) []replicaObservation {
			return append(kept, replicaObservation{Replica: diskrecord.Replica{Host: host}, hostObservation: observeHost(p.Node, host)})
		}
		if !slices.ContainsFunc(spares, func(member membership.Member) bool { return risk.exceedsScore(addHost(member.ID), score) }) {
			continue
		}
		request := o.buildDiskRequest(listHosts(kept))
		request.IsOptional = true
		if host, isFound := p.selectHost(ctx, request); isFound && p.assessRisk(ctx, o.record, append(o.record.ListHosts(), host)).exceedsScore(addHost(host), score) {
			if p.commitAdditions(ctx, o, p.prepareHosts(ctx, o.record, voters, additions{host: request})) {
				p.moveTarget = host
			}
			break
		}
	}
	return delay
}
