package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
)

const (
	// blockedStartTimeout exceeds the time for which a start waits for a disk replica that does not answer.
	blockedStartTimeout      = 15 * time.Second
	blockedStartPollInterval = 500 * time.Millisecond
)

var vmGroupKinds = []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress}

// groupState is the result of probeGroups for one group.
type groupState struct {
	hasMajority, isDestroyed bool
	// isSuperseded is true if a gateway knows of a later generation than this agent.
	isSuperseded bool
}

func (s groupState) needsRebuild() bool { return !s.isDestroyed && (!s.hasMajority || s.isSuperseded) }

func (r *run) probeGroups(ctx context.Context, groups []ids.GroupID) []groupState {
	states := make([]groupState, len(groups))
	var probes sync.WaitGroup
	for index, group := range groups {
		probes.Go(func() {
			probeCtx, cancel := context.WithTimeout(ctx, multiraft.QuorumCheckTimeout)
			defer cancel()
			_, err := r.Groups.GetGroupInfo(probeCtx, group)
			states[index] = groupState{
				hasMajority: err == nil, isDestroyed: errors.Is(err, multiraft.ErrGroupNotFound),
				isSuperseded: r.Groups.FetchArchivedGeneration(ctx, group) > r.Groups.GetNewestGeneration(group),
			}
		})
	}
	probes.Wait()
	return states
}

// repeatWhileSilent calls ask until no live agent is silent, or until the run's deadline. Gossip may report
// a silent one as dead meanwhile. A second call also replaces a connection to a host that has restarted.
func (r *run) repeatWhileSilent(ctx context.Context, ask func() (hasSilentAgent bool)) {
	for isRepeated := false; ; isRepeated = true {
		if !ask() || isRepeated && time.Now().After(r.silenceDeadline) || workqueue.Sleep(ctx, silencePollInterval) != nil {
			return
		}
	}
}

// omitIgnoredHosts returns those of hosts that the request does not ignore.
func (r *run) omitIgnoredHosts(hosts []ids.HostID) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool {
		return r.request.isIgnored(host, membership.GetName(r.Placer.Members, host))
	})
}

func (r *run) discoverVMs(ctx context.Context) (discovery catalog.Discovery) {
	r.repeatWhileSilent(ctx, func() bool {
		discovery = r.Catalog.DiscoverVMs(ctx)
		return len(r.omitIgnoredHosts(discovery.SilentHosts)) > 0
	})
	return discovery
}

// collectEvidence omits what cannot change the plan: for a healthy VM that the operator has not named, it asks only the groups.
func (r *run) collectEvidence(ctx context.Context, summary catalog.Summary, discover func() catalog.Discovery) *Evidence {
	e := &Evidence{Record: summary.Record, DiskSetVersion: summary.DiskSetVersion, HostNames: map[ids.HostID]string{}}
	r.collectGroups(ctx, e)
	if e.IsRemoved || !r.request.IsForOneVM && !needsRecovery(e, r.request) {
		return e
	}
	if len(e.UnavailableGroups) > 0 {
		// A removal between the two reads must not look like a missing entry.
		e.IsUnlisted = !r.request.IsForOneVM && r.Catalog.LacksEntry(ctx, e.Record)
		if e.IsRemoved = r.Catalog.IsRemoved(ctx, e.Record); e.IsRemoved {
			return e
		}
	}
	r.collectCopies(ctx, e)
	if e.lacksMajority(ids.KindVM) || e.Record.RecoveryBlock != nil {
		collectRecords(e, discover())
	}
	if needsRecovery(e, r.request) || len(r.request.Sources) > 0 {
		e.Bucket = r.collectBucket(ctx, e)
	}
	for _, host := range slices.Concat(e.LiveAgents, e.listSilentHosts(Request{})) {
		e.HostNames[host] = membership.GetName(r.Placer.Members, host)
	}
	return e
}

func (r *run) collectGroups(ctx context.Context, e *Evidence) {
	groups := listGroups(e.Record.ID, vmGroupKinds)
	for index, state := range r.probeGroups(ctx, groups) {
		group := groups[index]
		e.IsRemoved = e.IsRemoved || state.isDestroyed && group.Kind == ids.KindVM
		e.IsDiskDestroyed = e.IsDiskDestroyed || state.isDestroyed && group.Kind == ids.KindDisk
		e.HasSupersededMajority = e.HasSupersededMajority || state.hasMajority && state.isSuperseded
		if state.needsRebuild() {
			e.UnavailableGroups = append(e.UnavailableGroups, group.Kind)
		}
		if state.isSuperseded {
			e.LostRecoveryCount = max(e.LostRecoveryCount, r.Groups.FetchLostRecoveryCount(ctx, group))
		}
	}
	if e.IsRemoved || e.lacksMajority(ids.KindVM) {
		return
	}
	// Only a start that lasts shows that the disk blocks it. For a VM that the operator has named, needsRecovery takes any
	// but a resumption, whose saved state the recovery would discard.
	for start := time.Now(); ; {
		record, disk, err := r.readRecords(ctx, e)
		if record.ID != 0 {
			e.Record = record
		}
		e.NeedsDisk = disk.Lost || time.Since(start) >= blockedStartTimeout
		isDecided := r.request.IsForOneVM && !e.Record.IsSuspended() || needsRecovery(e, Request{}) || e.IsDiskDestroyed
		if isDecided || err == nil && !mayAwaitDisk(record, disk) || workqueue.Sleep(ctx, blockedStartPollInterval) != nil {
			return
		}
	}
}

// mayAwaitDisk reports whether disk may be what keeps the VM of record from running. The load of a saved state can take any
// time, so it counts only until its owner has attached the disk. A recovery that has reached only the disk fences every owner.
func mayAwaitDisk(record vmrecord.Record, disk diskrecord.Record) bool {
	if !record.IsSuspended() {
		return record.HasOwner() && !record.Booted
	}
	isAttached := disk.Epoch == record.Epoch && disk.IsLogWritable()
	return record.HasOwner() && !isAttached || disk.Recovery.Epoch > record.LastEpoch
}

// readRecords returns the zero value for a record that it cannot read.
func (r *run) readRecords(ctx context.Context, e *Evidence) (record vmrecord.Record, disk diskrecord.Record, err error) {
	ctx, cancel := context.WithTimeout(ctx, multiraft.QuorumCheckTimeout)
	defer cancel()
	// The disk is read last, because its loss is what removes the owner of a blocked start.
	if record, err = vmrecord.Type.Read(ctx, r.Groups, e.Record.ID); err == nil && !e.lacksMajority(ids.KindDisk) {
		disk, err = diskrecord.Type.Read(ctx, r.Groups, e.Record.ID)
	}
	if errors.Is(err, multiraft.ErrGroupNotFound) { // The VM has been deleted since the probe.
		e.IsDiskDestroyed = true
	}
	return record, disk, err
}

func (r *run) collectCopies(ctx context.Context, e *Evidence) {
	r.repeatWhileSilent(ctx, func() bool {
		e.LiveAgents = r.listAgents()
		e.Disk = r.Disks.SurveyCopies(ctx, e.Record.ID, e.LiveAgents)
		return needsRecovery(e, r.request) && len(r.omitIgnoredHosts(e.Disk.SilentHosts)) > 0
	})
}

// collectRecords adds what the voters and the catalog's replicas have. An agent that has not reported them counts as silent.
func collectRecords(e *Evidence, discovery catalog.Discovery) {
	for _, summary := range discovery.VMs {
		if summary.Record.ID != e.Record.ID || !e.lacksMajority(ids.KindVM) {
			continue
		}
		if e.DiskSetVersion = max(e.DiskSetVersion, summary.DiskSetVersion); e.Record.IsOlderThan(summary.Record) {
			e.Record = summary.Record
		}
	}
	e.Disk.SilentHosts = append(e.Disk.SilentHosts, discovery.SilentHosts...)
}
