package diskleader

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

const (
	// minAdditionBackoff is the time for which a host that was just tried is skipped.
	minAdditionBackoff = 2 * time.Second
	// The search for a better placement is repeated at intervals that double from minSearchInterval on.
	minSearchInterval = 5 * time.Second
	// prepareTimeout bounds the wait for a new replica's host, which may have crashed unnoticed.
	prepareTimeout = time.Second
)

// replicaPlacer adds the replicas of one disk.
type replicaPlacer struct {
	Config
	disk     ids.VMID
	backoffs map[ids.HostID]diskpeers.Backoff
	// search delays the next search for a better placement.
	search diskpeers.Backoff
}

func newReplicaPlacer(config Config, disk ids.VMID) replicaPlacer {
	return replicaPlacer{Config: config, disk: disk, backoffs: make(map[ids.HostID]diskpeers.Backoff)}
}

// additions has the request for which each host was chosen.
type additions map[ids.HostID]placement.DiskRequest

// addReplicas reports whether it has changed the record.
func (p *replicaPlacer) addReplicas(ctx context.Context, o observation, voters []ids.HostID) bool {
	kept, added := o.listKeptHosts(), additions{}
	var addedLifetimes []time.Duration
	for range o.countMissingReplicas() {
		request := o.buildDiskRequest(kept, addedLifetimes...)
		host, isFound := p.selectHost(ctx, request)
		if !isFound {
			break
		}
		added[host], kept, addedLifetimes = request, append(slices.Clip(kept), host), append(addedLifetimes, observeHost(p.Node, host).lifetime)
	}
	return p.commitAdditions(ctx, o.record, p.prepareHosts(ctx, o.record, voters, added))
}

// restoreMissingReplicas creates the listed replicas that have lost their files, and reports whether it has created any. A
// member waits until it has left the log: an empty replica could deny an entry in a takeover.
func (p *replicaPlacer) restoreMissingReplicas(ctx context.Context, o observation, voters []ids.HostID) bool {
	restored := additions{}
	for _, r := range o.replicas {
		if r.isMissing && !o.record.Log.HasMember(r.Host) && !p.backoffs[r.Host].IsActive(time.Now()) {
			restored[r.Host] = o.buildDiskRequest(o.listKeptHosts())
		}
	}
	return o.record.HasHadData() && !o.record.Lost && len(p.prepareHosts(ctx, o.record, voters, restored)) > 0
}

// selectHost returns the best host for request. While writes wait for that replica, it ignores the part of a backoff
// beyond the minimum.
func (p *replicaPlacer) selectHost(ctx context.Context, request placement.DiskRequest) (ids.HostID, bool) {
	ctx, cancel := context.WithTimeout(ctx, diskpeers.CallTimeout)
	defer cancel()
	now, excluded := time.Now(), request.Excluded
	request.Disk, request.NeededTime = p.disk, p.Node.EstimateLinkTime(request.SizeBytes)
	maps.DeleteFunc(p.backoffs, func(_ ids.HostID, backoff diskpeers.Backoff) bool {
		return now.Sub(backoff.EndTime) > diskpeers.MaxBackoff
	})
	for _, maxDelay := range []time.Duration{diskpeers.MaxBackoff, minAdditionBackoff} {
		request.Excluded = slices.Clone(excluded)
		for host, backoff := range p.backoffs {
			if backoff.IsActive(now.Add(max(backoff.Delay-maxDelay, 0))) {
				request.Excluded = append(request.Excluded, host)
			}
		}
		for _, host := range p.RankHosts(ctx, request) {
			if o := observeHost(p.Node, host); !o.state.IsSuspect() && o.lifetime >= cmp.Or(request.MinLifetime, hoststate.UnlimitedLifetime) {
				return host, true
			}
		}
		if !request.IsUrgent() || len(p.backoffs) == 0 {
			break
		}
	}
	return 0, false
}

// prepareHosts returns the hosts that have a replica afterwards, in the order of their ranks.
func (p *replicaPlacer) prepareHosts(ctx context.Context, record diskrecord.Record, voters []ids.HostID, added additions) []ids.HostID {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	hosts := slices.SortedFunc(maps.Keys(added), func(a, b ids.HostID) int { return cmp.Or(len(added[a].Keep)-len(added[b].Keep), cmp.Compare(a, b)) })
	for _, host := range hosts {
		p.backoffs[host] = p.backoffs[host].Extend(minAdditionBackoff, time.Now())
	}
	_, errs := diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (struct{}, error) {
		request := added[host]
		request.NeededTime = p.Node.EstimateLinkTime(request.SizeBytes)
		return diskpeers.CallHost(ctx, p.Node, diskprotocol.PrepareMethod, host, diskprotocol.PrepareRequest{
			Disk: p.disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: voters, Demand: request.GetDemand(), MinLifetime: request.MinLifetime,
		})
	}, func(map[ids.HostID]struct{}) bool { return false })
	for _, err := range errs {
		p.Node.Logger.Debug("host refused a disk replica", "disk", p.disk, "error", err)
	}
	return slices.DeleteFunc(hosts, func(host ids.HostID) bool { return errs[host] != nil })
}

// commitAdditions reports whether the record has changed. The hosts of a rejected command may be chosen again at once.
func (p *replicaPlacer) commitAdditions(ctx context.Context, record diskrecord.Record, hosts []ids.HostID) bool {
	if len(hosts) == 0 {
		return false
	}
	if _, err := p.Node.ProposeCommand(ctx, p.disk, diskrecord.AddReplicas(record.GetVersion(), hosts...)); err != nil {
		for _, host := range hosts {
			delete(p.backoffs, host)
		}
		return false
	}
	p.Node.Logger.Info("added disk replicas", "disk", p.disk, "hosts", hosts)
	return true
}

// improvePlacement adds a replica to a settled disk if it would replace another with a strictly better score, which excludes
// oscillation. It returns the delay until the next search. The first one is delayed, so that it does not coincide with a
// change of leader.
func (p *replicaPlacer) improvePlacement(ctx context.Context, o observation, voters []ids.HostID) time.Duration {
	now, isFirstCall := time.Now(), p.search.Delay == 0
	if p.search.IsActive(now) {
		return p.search.EndTime.Sub(now)
	}
	if p.search = p.search.Extend(minSearchInterval, now); isFirstCall {
		return p.search.Delay
	}
	score, candidates := scorePlacement(o.replicas), p.Node.Hosts.ListMembers(hoststate.State.CanHoldReplica)
	for index := range o.replicas {
		kept := slices.Delete(slices.Clone(o.replicas), index, index+1)
		isBetter := func(host ids.HostID) bool {
			return scorePlacement(append(slices.Clip(kept), replicaObservation{hostObservation: observeHost(p.Node, host)})) > score
		}
		if !slices.ContainsFunc(candidates, func(member membership.Member) bool { return isBetter(member.ID) }) {
			continue
		}
		request := o.buildDiskRequest(listHosts(kept))
		request.IsOptional = true
		if host, isFound := p.selectHost(ctx, request); isFound && isBetter(host) {
			p.commitAdditions(ctx, o.record, p.prepareHosts(ctx, o.record, voters, additions{host: request}))
			break
		}
	}
	return p.search.Delay
}
