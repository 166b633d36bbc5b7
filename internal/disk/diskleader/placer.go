package diskleader

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

const (
	// minAdditionBackoff is the time for which a host that was just tried is skipped.
	minAdditionBackoff = 2 * time.Second
	// maxRepetitionBackoff permits three attempts with one host.
	maxRepetitionBackoff = 2 * minAdditionBackoff
	// prepareTimeout bounds the wait for a new replica's host, which may have crashed unnoticed.
	prepareTimeout = time.Second
)

// replicaPlacer adds the replicas of one disk.
type replicaPlacer struct {
	Config
	budgets
	disk ids.VMID
	// backoffs delays the next addition of a host, and formerBackoffs the next question whether it has kept its copy.
	backoffs, formerBackoffs map[ids.HostID]diskpeers.Backoff
	// unfinished has the additions of the latest attempt that were neither committed nor refused.
	unfinished additions
	// lateTime is since when observation.lacksOnlyLateReplicas has held, or zero.
	lateTime time.Time
	// search delays the next search for a better placement.
	search diskpeers.Backoff
	// moveTarget is the host that the last search has added, until the disk has settled again. failedMoves delays the next search
	// if that replica has not stayed.
	moveTarget  ids.HostID
	failedMoves diskpeers.Backoff
	// sharedDisks has the latest complete answer about the disks that have no replica outside the hosts of this one.
	sharedDisks []diskrisk.Disk
}

func newReplicaPlacer(config Config, disk ids.VMID, shared budgets) replicaPlacer {
	return replicaPlacer{Config: config, disk: disk, budgets: shared, backoffs: map[ids.HostID]diskpeers.Backoff{}, formerBackoffs: map[ids.HostID]diskpeers.Backoff{}}
}

// additions has the request for which each host was chosen.
type additions map[ids.HostID]placement.DiskRequest

// replaceReplicas reports whether it has changed the record.
func (p *replicaPlacer) replaceReplicas(ctx context.Context, o observation, voters []ids.HostID) bool {
	return p.readmitFormerHost(ctx, o, voters) || p.addReplicas(ctx, o, voters)
}

// addReplicas reports whether it has changed the record.
func (p *replicaPlacer) addReplicas(ctx context.Context, o observation, voters []ids.HostID) bool {
	if p.mustAwaitLateReplicas(o, voters) || o.lacksOnlyFastReplica() && (p.Node.Groups.GetWorkLimit().IsOverloaded() || !p.replacements.TrySpend()) {
		return false
	}
	kept, added := o.listKeptHosts(), additions{}
	var addedLifetimes []time.Duration
	for range o.countMissingReplicas() {
		request := o.buildDiskRequest(kept, addedLifetimes...)
		host, isFound := p.findUnfinishedHost(request)
		if !isFound {
			host, isFound = p.selectHostOutsideZones(ctx, request, o.listCutZones())
		}
		if !isFound {
			break
		}
		added[host], kept, addedLifetimes = request, append(slices.Clip(kept), host), append(addedLifetimes, observeHost(p.Node, host).lifetime)
	}
	p.unfinished = added
	if !p.commitAdditions(ctx, o, p.prepareHosts(ctx, o.record, voters, added)) {
		return false
	}
	p.unfinished = nil
	return true
}

// findUnfinishedHost returns the host that the previous attempt chose for request. While the local host is overloaded, that
// attempt was probably only late, and another host would create a second replica.
func (p *replicaPlacer) findUnfinishedHost(request placement.DiskRequest) (ids.HostID, bool) {
	for host, previous := range p.unfinished {
		state := p.Node.Hosts.GetState(host)
		isSameRequest := slices.Equal(previous.Keep, request.Keep) && !slices.Contains(request.Excluded, host)
		isUsable := state.CanHoldReplica() && !state.IsSuspect() && p.backoffs[host].Delay <= maxRepetitionBackoff
		if isSameRequest && isUsable && request.MinLifetime == 0 && p.Node.Groups.GetWorkLimit().IsOverloaded() {
			return host, true
		}
	}
	return 0, false
}

// restoreMissingReplicas creates the listed replicas that have lost their files, and reports whether it has created any.
func (p *replicaPlacer) restoreMissingReplicas(ctx context.Context, o observation, voters []ids.HostID) bool {
	restored := additions{}
	for _, r := range o.replicas {
		if r.isMissing && !p.backoffs[r.Host].IsActive(time.Now()) {
			restored[r.Host] = o.buildDiskRequest(o.listKeptHosts())
		}
	}
	// Empty replicas beside none with the history would only hide that the disk is lost.
	return o.record.HasHadData() && slices.ContainsFunc(o.replicas, o.hasHistory) && !o.record.Lost && len(p.prepareHosts(ctx, o.record, voters, restored)) > 0
}

// readmitFormerHost lists a former host again if it has kept its copy, which needs only the writes that it has missed, and may have
// blocks that the others have lost. It reports whether it has changed the record.
func (p *replicaPlacer) readmitFormerHost(ctx context.Context, o observation, voters []ids.HostID) bool {
	maps.DeleteFunc(p.formerBackoffs, func(host ids.HostID, _ diskpeers.Backoff) bool { return !slices.Contains(o.record.FormerHosts, host) })
	if o.isAtFullStrength() || len(o.replicas) >= diskrecord.MaxReplicaCount {
		return false
	}
	for _, host := range slices.Backward(o.record.FormerHosts) {
		if state := p.Node.Hosts.GetState(host); !state.CanHoldReplica() || state.IsSuspect() || p.formerBackoffs[host].IsActive(time.Now()) {
			continue
		}
		p.formerBackoffs[host] = p.formerBackoffs[host].Extend(minAdditionBackoff, time.Now())
		statusContext, cancel := context.WithTimeout(ctx, p.Node.AddCommonDelay(prepareTimeout/2))
		status, err := diskpeers.CallHost(statusContext, p.Node, diskprotocol.StatusMethod, host, diskprotocol.StatusRequest{Disk: p.disk, BranchID: o.record.GetBranchID()})
		if cancel(); err != nil || status.IsReadOnly || status.IsInFirstFill() {
			continue
		}
		if prepareHost(ctx, p.Node, host, o.record, voters, placement.DiskRequest{Disk: p.disk, IsOptional: true}) == nil {
			firstReceiver := append(listHosts(o.listReceivers()), 0)[0]
			_, err := p.Node.ProposeCommand(ctx, p.disk, diskrecord.OrderReplicas(o.record.GetVersion(), insertHost(o.record.ListHosts(), firstReceiver, host)))
			return err == nil
		}
	}
	return false
}

// selectHostOutsideZones is selectHost with a preference for hosts in other zones than the given ones.
func (p *replicaPlacer) selectHostOutsideZones(ctx context.Context, request placement.DiskRequest, zones []string) (ids.HostID, bool) {
	if len(zones) > 0 {
		outside := request
		outside.Excluded = slices.Clone(request.Excluded)
		for _, member := range p.Node.Hosts.Members.ListMembers() {
			if slices.Contains(zones, member.Zone) {
				outside.Excluded = append(outside.Excluded, member.ID)
			}
		}
		if host, isFound := p.selectHost(ctx, outside); isFound {
			return host, true
		}
	}
	return p.selectHost(ctx, request)
}

// selectHost returns the best host for request. While writes wait for that replica, it ignores the part of a backoff
// beyond the minimum.
func (p *replicaPlacer) selectHost(ctx context.Context, request placement.DiskRequest) (ids.HostID, bool) {
	ctx, cancel := context.WithTimeout(ctx, p.Node.AddCommonDelay(diskpeers.CallTimeout))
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
	hosts := slices.SortedFunc(maps.Keys(added), func(a, b ids.HostID) int { return cmp.Or(len(added[a].Keep)-len(added[b].Keep), cmp.Compare(a, b)) })
	for _, host := range hosts {
		p.backoffs[host] = p.backoffs[host].Extend(minAdditionBackoff, time.Now())
	}
	_, errs := diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (struct{}, error) {
		request := added[host]
		request.Disk = p.disk
		return struct{}{}, prepareHost(ctx, p.Node, host, record, voters, request)
	}, func(map[ids.HostID]struct{}) bool { return false })
	for host, err := range errs {
		if !errors.Is(err, context.DeadlineExceeded) {
			delete(p.unfinished, host)
		}
		p.Node.Logger.Debug("host refused a disk replica", "disk", p.disk, "error", err)
	}
	return slices.DeleteFunc(hosts, func(host ids.HostID) bool { return errs[host] != nil })
}

func prepareHost(ctx context.Context, node diskpeers.Node, host ids.HostID, record diskrecord.Record, voters []ids.HostID, request placement.DiskRequest) error {
	ctx, cancel := context.WithTimeout(ctx, node.AddCommonDelay(prepareTimeout))
	defer cancel()
	request.NeededTime = node.EstimateLinkTime(record.SizeBytes)
	_, err := diskpeers.CallHost(ctx, node, diskprotocol.PrepareMethod, host, diskprotocol.PrepareRequest{
		Disk: request.Disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: voters, Demand: request.GetDemand(),
		MinLifetime: request.MinLifetime, IsMember: record.Log.HasMember(host),
	})
	return err
}

// commitAdditions reports whether the record has changed. The hosts of a rejected command may be chosen again at once.
func (p *replicaPlacer) commitAdditions(ctx context.Context, o observation, hosts []ids.HostID) bool {
	if len(hosts) == 0 {
		return false
	}
	// A fill gets a later rank for each earlier replica that answers its host.
	cut := listHosts(o.selectReplicas(func(r replicaObservation) bool { return r.isCutFromSources }))
	others := listHosts(o.selectReplicas(func(r replicaObservation) bool { return !r.isCutFromSources }))
	record, err := p.Node.ProposeCommand(ctx, p.disk, diskrecord.OrderReplicas(o.record.GetVersion(), slices.Concat(others, hosts, cut)))
	if err != nil {
		for _, host := range hosts {
			delete(p.backoffs, host)
		}
		return false
	}
	sendRecord(p.Node, p.disk, record, hosts) // No next pass publishes it if the notice has moved the leadership meanwhile.
	p.Node.Logger.Info("added disk replicas", "disk", p.disk, "hosts", hosts)
	return true
}
