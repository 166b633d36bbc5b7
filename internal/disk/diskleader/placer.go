package diskleader

import (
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

// addReplicas reports whether it has changed the record.
func (p *replicaPlacer) addReplicas(ctx context.Context, o observation, voters []ids.HostID) bool {
	kept := listHosts(o.selectReplicas(func(r replicaObservation) bool { return r.isUsable() && !r.state.IsSuspect() }))
	var added []ids.HostID
	for range o.countMissingReplicas() {
		if host, isFound := p.selectHost(ctx, o.record, slices.Concat(kept, added)); isFound {
			added = append(added, host)
		}
	}
	return p.commitAdditions(ctx, o.record, p.prepareHosts(ctx, o.record, voters, added, diskrecord.MinCopyCount-len(kept)))
}

// restoreMissingReplicas creates the listed replicas that have lost their files, and reports whether it has created any. A
// member waits until it has left the log: an empty replica could deny an entry in a takeover.
func (p *replicaPlacer) restoreMissingReplicas(ctx context.Context, o observation, voters []ids.HostID) bool {
	hosts := listHosts(o.selectReplicas(func(r replicaObservation) bool {
		return r.isMissing && !o.record.Log.HasMember(r.Host) && !p.backoffs[r.Host].IsActive(time.Now())
	}))
	urgentCount := diskrecord.MinCopyCount - len(o.selectReplicas(replicaObservation.isUsable))
	return o.record.AttachCount > 0 && !o.record.Lost && len(p.prepareHosts(ctx, o.record, voters, hosts, urgentCount)) > 0
}

// selectHost returns the best host for one more replica beside those on kept. While writes wait for that replica, it
// ignores the part of a backoff beyond the minimum.
func (p *replicaPlacer) selectHost(ctx context.Context, record diskrecord.Record, kept []ids.HostID) (ids.HostID, bool) {
	ctx, cancel := context.WithTimeout(ctx, diskpeers.CallTimeout)
	defer cancel()
	now, request := time.Now(), placement.DiskRequest{Disk: p.disk, SizeBytes: record.SizeBytes, Keep: kept}
	maps.DeleteFunc(p.backoffs, func(_ ids.HostID, backoff diskpeers.Backoff) bool {
		return now.Sub(backoff.EndTime) > diskpeers.MaxBackoff
	})
	for _, maxDelay := range []time.Duration{diskpeers.MaxBackoff, minAdditionBackoff} {
		request.Excluded = slices.Concat(record.ListHosts(), kept)
		for host, backoff := range p.backoffs {
			if backoff.IsActive(now.Add(max(backoff.Delay-maxDelay, 0))) {
				request.Excluded = append(request.Excluded, host)
			}
		}
		for _, host := range p.RankHosts(ctx, request) {
			if state := p.Node.Hosts.GetState(host); state.IsStable() && !state.IsSuspect() && !slices.Contains(request.Excluded, host) {
				return host, true
			}
		}
		if !request.IsUrgent() || len(p.backoffs) == 0 {
			break
		}
	}
	return 0, false
}

// prepareHosts returns those of hosts that have a replica afterwards. The first urgentCount may displace third copies.
func (p *replicaPlacer) prepareHosts(ctx context.Context, record diskrecord.Record, voters, hosts []ids.HostID, urgentCount int) []ids.HostID {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	for _, host := range hosts {
		p.backoffs[host] = p.backoffs[host].Extend(minAdditionBackoff, time.Now())
	}
	_, errs := diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (struct{}, error) {
		return diskpeers.CallHost(ctx, p.Node, diskprotocol.PrepareMethod, host, diskprotocol.PrepareRequest{
			Disk: p.disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: voters, IsUrgent: slices.Index(hosts, host) < urgentCount,
		})
	}, func(map[ids.HostID]struct{}) bool { return false })
	for _, err := range errs {
		p.Node.Logger.Debug("host refused a disk replica", "disk", p.disk, "error", err)
	}
	return slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool { return errs[host] != nil })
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
		if host, isFound := p.selectHost(ctx, o.record, listHosts(kept)); isFound && isBetter(host) {
			p.commitAdditions(ctx, o.record, p.prepareHosts(ctx, o.record, voters, []ids.HostID{host}, 0))
			break
		}
	}
	return p.search.Delay
}
