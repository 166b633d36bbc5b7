package blockstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
)

const (
	// A host that was just tried is skipped for a time that doubles between these bounds, so that
	// a host which the owner cannot reach, or whose disk stalls, does not stall writes repeatedly.
	minAdditionBackoff = 2 * time.Second
	maxBackoff         = time.Minute
	// prepareTimeout bounds the wait for a new replica's host, which may have crashed unnoticed.
	prepareTimeout = time.Second
)

// backoff is an exponentially growing delay.
type backoff struct {
	delay time.Duration
	until time.Time
}

func (b backoff) extend(minDelay, maxDelay time.Duration) backoff {
	delay := min(max(2*b.delay, minDelay), maxDelay)
	return backoff{delay: delay, until: time.Now().Add(delay)}
}

func (b backoff) isActive() bool { return time.Now().Before(b.until) }

// addition is a replica that is about to be added.
type addition struct {
	host    ids.HostID
	request placement.DiskRequest
}

// addReplicas adds rebuilding replicas until the record has enough on stable hosts. If too few of those have free capacity, it
// adds up to two on leaving hosts that outlast the others. It reports whether it tried any host.
func (c *controller) addReplicas(ctx context.Context, record diskrecord.Record, info multiraft.GroupInfo) bool {
	s := c.store
	kept := filterHosts(record.ListHosts(), s.isStable)
	// Any rebuilding member may have copied the tail, which the record does not show.
	hasNoSource := record.Lost && !slices.ContainsFunc(listRebuildingHosts(record), s.isAlive)
	if hasNoSource || len(filterHosts(record.ListCompleteHosts(), s.isStable)) >= diskrecord.TargetReplicaCount {
		return false
	}
	maps.DeleteFunc(c.backoffs, func(_ ids.HostID, b backoff) bool { return time.Since(b.until) > maxBackoff })

	// A former host needs only a delta resync, so it may also overtake a running rebuild.
	var added []addition
	listKeptHosts := func() []ids.HostID {
		hosts := slices.Clone(kept)
		for _, planned := range added {
			hosts = append(hosts, planned.host)
		}
		return hosts
	}
	isFormerHostExpected := false
	for _, host := range slices.Backward(record.FormerHosts) {
		status := s.config.Liveness.GetStatus(host)
		_, isMember := s.config.Members.GetMember(host)
		switch state := s.getHostState(host); {
		case !isMember || state.IsCordoned() || !state.IsStable() || c.backoffs[host].isActive():
		case status.Suspect || status.Incarnation == 0:
			isFormerHostExpected = true
		case len(kept)+len(added) <= diskrecord.TargetReplicaCount:
			added = append(added, addition{host, c.buildDiskRequest(record, listKeptHosts())})
		}
	}
	targetCount := diskrecord.TargetReplicaCount
	if isFormerHostExpected {
		targetCount = minStableReplicaCount
	}
	// A writer can drop its second copy only after another replica has joined to hold the tail.
	targetCount = max(targetCount, minStableReplicaCount+len(filterHosts(kept, s.isSuspect)))
	for len(kept)+len(added) < targetCount {
		request := c.buildDiskRequest(record, listKeptHosts())
		host, ok := c.selectHost(ctx, request)
		if !ok {
			break
		}
		added = append(added, addition{host, request})
	}
	added = added[:min(len(added), diskrecord.MaxReplicaCount-len(record.Replicas))]
	c.addHosts(ctx, record, info, added)
	return len(added) > 0
}

// buildDiskRequest describes one more replica beside those on kept.
func (c *controller) buildDiskRequest(record diskrecord.Record, kept []ids.HostID) placement.DiskRequest {
	s := c.store
	request := placement.DiskRequest{
		Disk: c.disk, SizeBytes: record.SizeBytes, Keep: filterHosts(kept, s.isAlive), Excluded: slices.Concat(record.ListHosts(), kept),
		NeededTime: s.estimateLinkTime(record.SizeBytes), TimeToDeadline: hoststate.UnlimitedLifetime,
	}
	var lifetimes []time.Duration
	for _, host := range slices.Concat(kept, subtractHosts(record.ListHosts(), kept...)) {
		lifetimes = append(lifetimes, s.getLifetime(host))
	}
	// A disk whose hosts have all failed has no copy to save.
	if slices.Max(lifetimes) > 0 && request.IsUrgent() {
		request.TimeToDeadline, request.MinLifetime = slices.Max(lifetimes), placement.ComputeMinLifetime(lifetimes, diskrecord.MinCopyCount)
	}
	return request
}

// selectHost returns the best host for request. While writes are blocked for lack of replicas, it ignores the part of
// a backoff beyond the minimum.
func (c *controller) selectHost(ctx context.Context, request placement.DiskRequest) (ids.HostID, bool) {
	s, excluded := c.store, request.Excluded
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	findHost := func(isDelayed func(backoff) bool, avoided ...ids.HostID) (ids.HostID, bool) {
		request.Excluded = slices.Concat(excluded, avoided)
		for host, b := range c.backoffs {
			if isDelayed(b) {
				request.Excluded = append(request.Excluded, host)
			}
		}
		for _, host := range subtractHosts(s.config.RankHosts(ctx, request), request.Excluded...) {
			if !s.isSuspect(host) && s.getLifetime(host) >= cmp.Or(request.MinLifetime, hoststate.UnlimitedLifetime) {
				return host, true
			}
		}
		return 0, false
	}
	if avoided := c.listCutZoneHosts(); len(avoided) > 0 {
		if host, ok := findHost(backoff.isActive, avoided...); ok {
			return host, true
		}
	}
	if host, ok := findHost(backoff.isActive); ok || !request.IsUrgent() || len(c.backoffs) == 0 {
		return host, ok
	}
	return findHost(func(b backoff) bool { return time.Until(b.until) > b.delay-minAdditionBackoff })
}

// cutZone is the zone of the last host that the writer could not reach. Its other hosts come last for maxBackoff.
type cutZone struct {
	name string
	time time.Time
}

func (c *controller) listCutZoneHosts() (hosts []ids.HostID) {
	if zone := c.cutZone.Load(); zone != nil && time.Since(zone.time) < maxBackoff {
		for _, member := range c.store.config.Members.ListMembers() {
			if member.Zone == zone.name {
				hosts = append(hosts, member.ID)
			}
		}
	}
	return hosts
}

// prepareHost lets host overwrite a whole copy only if mayOverwriteCopy permits it.
func (s *Store) prepareHost(ctx context.Context, record diskrecord.Record, host ids.HostID, request prepareRequest) error {
	if s.isCutFromWriter(ctx, request.Disk, record, host) {
		return errWriterCannotReach
	}
	if err := s.validateOverwrite(ctx, request.Disk, record, host); err != nil {
		return err
	}
	if slices.Contains(record.FormerHosts, host) && !request.Demand.Rank.IsUrgent() && s.hasTwoLastingCopies(record) {
		if err := s.offerTail(ctx, request.Disk, record, host); err != nil {
			return err
		}
	}
	sendRequest := func() error {
		ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
		defer cancel()
		_, err := callHost(ctx, s, prepareMethod, host, request)
		return err
	}
	err := sendRequest()
	if errors.Is(err, errHoldsCopy) && s.mayOverwriteCopy(ctx, record, host, request) {
		request.MayOverwrite = true
		err = sendRequest()
	}
	return err
}

// addHosts prepares replicas on hosts concurrently, and records each as soon as it is ready.
func (c *controller) addHosts(ctx context.Context, record diskrecord.Record, info multiraft.GroupInfo, additions []addition) {
	s := c.store
	initial, stableLimit := record, len(filterHosts(record.ListHosts(), s.isStable))+len(additions)
	prepared := make(chan ids.HostID, len(additions)) // Zero reports a failure.
	for _, planned := range additions {
		host, request := planned.host, prepareRequest{
			Disk: c.disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: info.Voters,
			Demand: planned.request.GetDemand(), MinLifetime: planned.request.MinLifetime,
		}
		c.backoffs[host] = c.backoffs[host].extend(minAdditionBackoff, maxBackoff)
		go func() {
			if err := s.prepareHost(ctx, initial, host, request); err != nil {
				s.config.Logger.Debug("host refused a disk replica", "disk", c.disk, "error", err)
				if member, _ := s.config.Members.GetMember(host); errors.Is(err, errWriterCannotReach) {
					c.cutZone.Store(&cutZone{name: member.Zone, time: time.Now()})
				}
				host = 0
			}
			prepared <- host
		}()
	}
	for pendingCount := len(additions); pendingCount > 0; {
		ready := []ids.HostID{<-prepared}
		for len(prepared) > 0 {
			ready = append(ready, <-prepared)
		}
		pendingCount -= len(ready)
		record = c.commitAdditions(ctx, initial.GetVersion(), record, subtractHosts(ready, 0), stableLimit)
	}
	if len(additions) > 0 {
		c.wake.Notify() // Other hosts replace those that refused.
	}
}

// commitAdditions adds hosts and returns the latest record seen. It stops at stableLimit replicas
// on stable hosts, because during a change of leader two controllers add replicas.
func (c *controller) commitAdditions(ctx context.Context, prepareVersion diskrecord.Version, record diskrecord.Record,
	hosts []ids.HostID, stableLimit int,
) diskrecord.Record {
	for {
		hosts = subtractHosts(hosts, record.ListHosts()...)
		if record.HasRemovalSince(prepareVersion) {
			// Only a new preparation tells such a replica that it has missed batches.
			hosts = subtractHosts(hosts, record.FormerHosts...)
		}
		count := min(len(hosts), stableLimit-len(filterHosts(record.ListHosts(), c.store.isStable)))
		if count <= 0 {
			return record
		}
		updated, err := c.store.proposeCommand(ctx, c.disk, diskrecord.AddReplicas(record.GetVersion(), hosts[:count]...))
		if err != nil && !errors.Is(err, diskrecord.ErrVersionMismatch) {
			return record
		}
		if err == nil {
			c.store.config.Logger.Info("added disk replicas", "disk", c.disk, "hosts", hosts[:count])
		}
		record = updated
		c.publishRecord(record)
	}
}
