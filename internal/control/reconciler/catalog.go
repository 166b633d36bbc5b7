package reconciler

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
)

const (
	// publishInterval is the shortest time between two summaries of one VM.
	publishInterval = 250 * time.Millisecond
	// replacementPublishDelay is the mean time for which a step in the replacement of a leaving voter, or
	// of its disk replica, waits for the next steps. There are about five, for 45 VMs per host.
	replacementPublishDelay = 5 * time.Second
)

func (r *Reconciler) buildSummary(ctx context.Context, record vmrecord.Record, info multiraft.GroupInfo) catalog.Summary {
	summary := catalog.Summary{Record: record, Leader: info.Leader, Voters: info.Voters, ConfigIndex: info.ConfigIndex}
	disk, err := r.getDisk(ctx, record.ID)
	if err != nil { // The status needs the hosts of the copies most when their group has no leader.
		disk, _, _ = diskrecord.Type.GetLocal(r.Groups, record.ID)
	}
	summary.SetDisk(disk)
	summary.GroupsConverged = err == nil && !slices.ContainsFunc(vmGroupKinds, func(kind ids.GroupKind) bool {
		local, _ := r.Groups.GetLocalInfo(record.ID.GetGroup(kind))
		return !hasVoters(local, info.Voters)
	})
	return summary
}

// publishAndPause holds no slot during publishInterval.
func (r *Reconciler) publishAndPause(ctx context.Context, vm ids.VMID) error {
	if err := runLimitedStep(ctx, r, r.publishQueue, vm, r.classifySummary, r.publishSummary); err != nil {
		return err
	}
	var pause time.Duration
	r.withState(vm, func(state *vmState) { pause = publishInterval - time.Since(state.publishTime) })
	return workqueue.Sleep(ctx, pause)
}

func (r *Reconciler) publishSummary(ctx context.Context, vm ids.VMID) error {
	record, info, _ := vmrecord.Type.GetLocal(r.Groups, vm)
	if !info.IsLeader {
		return nil
	}
	if !record.HasEventArchive() {
		return r.proposeCommand(ctx, vm, vmrecord.TrimEvents(0))
	}
	summary := r.buildSummary(ctx, record, info)
	encoded, isPublished, needsAudit := string(summary.EncodeForComparison()), false, false
	r.withState(vm, func(state *vmState) {
		isPublished, needsAudit, state.needsAudit = state.published == encoded, state.needsAudit, false
	})
	// A repeated proposal or a former leader can overwrite a summary with an older one.
	if isPublished && !r.Catalog.NeedsConfirmation(record) && (!needsAudit || !catalog.IsOutdated(ctx, r.Transport, r.Placer.Members, summary)) {
		return nil
	}
	if !isPublished && r.postponeSummary(summary) {
		return nil
	}
	switch err := r.Catalog.PublishVM(ctx, summary); {
	case errors.Is(err, catalog.ErrRemoved):
		// The VM was deleted, or its creation abandoned, while its group could not be reached.
		if _, err := r.Provisioner.SetIntent(ctx, vm, vmrecord.IntentDeleted); err != nil {
			return err
		}
	case err != nil:
		return err
	default:
		if command, isDue := record.PlanTrim(); isDue {
			return r.proposeCommand(ctx, vm, command)
		}
	}
	r.withState(vm, func(state *vmState) {
		state.published, state.publishedRevision, state.publishDeadline = encoded, record.Revision, time.Time{}
		state.publishTime = time.Now()
	})
	return nil
}

// postponeSummary reports whether summary is only a step in the replacement of a leaving voter, and
// then schedules its publication. A new record, a fault and the last step are never postponed.
func (r *Reconciler) postponeSummary(summary catalog.Summary) (isPostponed bool) {
	hasLeavingVoter := false
	for _, host := range summary.Voters {
		state := r.getHostState(host)
		if state.IsSuspect() {
			return false
		}
		hasLeavingVoter = hasLeavingVoter || state.IsLeaving()
	}
	vm := summary.Record.ID
	r.withState(vm, func(state *vmState) {
		if !hasLeavingVoter || summary.DiskLost || state.publishedRevision != summary.Record.Revision {
			return
		}
		if state.publishDeadline.IsZero() {
			delay := replacementPublishDelay/2 + rand.N(replacementPublishDelay)
			state.publishDeadline = time.Now().Add(delay)
			time.AfterFunc(delay, func() { r.publishQueue.Add(vm) })
		}
		isPostponed = time.Now().Before(state.publishDeadline)
	})
	return isPostponed
}

// reconcileShard announces the local replica of a catalog shard, and chooses the shard's voters if
// this host leads it.
func (r *Reconciler) reconcileShard(ctx context.Context, shard catalog.Shard) error {
	info, exists := r.Groups.GetLocalInfo(shard.GetGroup())
	if local, _ := r.Placer.Members.GetMember(r.Transport.GetHost()); exists != (local.CatalogShards&(1<<shard) != 0) {
		r.Placer.Members.UpdateLocal(func(member *membership.Member) {
			if member.CatalogShards &^= 1 << shard; exists {
				member.CatalogShards |= 1 << shard
			}
		})
	}
	var watched []ids.HostID
	if info.IsLeader {
		watched = slices.Concat(info.Voters, info.OutgoingVoters, info.Learners)
	}
	r.mu.Lock()
	r.shardWatches[shard] = r.replaceWatches(r.shardWatches[shard], watched)
	r.mu.Unlock()
	if !info.IsLeader {
		return nil
	}
	request := r.classifyVoters(info)
	request.Count = catalog.VoterCount
	voters, shortage := r.chooseVoters(ctx, request, info)
	if err := errors.Join(r.setVoters(ctx, info.Group, voters, r.chooseObservers(ctx, info, voters)), shortage); err != nil {
		return err
	}
	// Every commit in the shard triggers this step, and choosing voters reads the whole fleet.
	return workqueue.Sleep(ctx, fleetChangeDelay)
}

// removeAbandonedEntries deletes what is left of creations whose agent failed, and repeats those of replacements.
// It returns an error while any are pending, so that the queue calls it again.
func (r *Reconciler) removeAbandonedEntries(ctx context.Context, shard catalog.Shard) (err error) {
	resolvers := map[ids.VMID]func(age time.Duration) error{}
	if info, _ := r.Groups.GetLocalInfo(shard.GetGroup()); info.IsLeader {
		for _, entry := range r.Catalog.ListPendingEntries(shard) {
			resolvers[entry.Record.ID] = func(time.Duration) error { return r.Provisioner.ResolveCreation(ctx, entry) }
		}
		for _, pending := range r.Catalog.ListPendingReplacements(shard) {
			resolvers[pending.ReplacedVM] = func(age time.Duration) error { return r.Provisioner.ResumeReplacement(ctx, pending, age) }
		}
	}
	pendingSince := map[ids.VMID]time.Time{}
	r.mu.Lock()
	for vm := range resolvers {
		since, ok := r.pendingSince[shard][vm]
		if !ok {
			since = time.Now()
		}
		pendingSince[vm] = since
	}
	r.pendingSince[shard] = pendingSince
	r.mu.Unlock()
	for vm, resolveCreation := range resolvers {
		if age := time.Since(pendingSince[vm]); age > r.Groups.GetWorkLimit().ExtendTimeout(2*provision.CreateTimeout) {
			err = errors.Join(err, resolveCreation(age))
		}
	}
	if len(resolvers) > 0 {
		return errors.Join(fmt.Errorf("%d creations are pending", len(resolvers)), err)
	}
	return nil
}
