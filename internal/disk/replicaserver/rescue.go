package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/repair"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Only a leader can list a new replica. If the group of a disk has no majority, a revoked host with its last copy therefore has another host
// make an unlisted one, and repeats that for the writes that follow. To the protocol it is a stale replica, which a recovery finds.
// An unlisted copy of a lost disk leaves its revoked host in the same way.

const (
	// rescueDelay is the time that a leader gets to list a successor.
	rescueDelay = 2 * time.Second
	// rescueInterval is the time between two steps of a rescue.
	rescueInterval = time.Second
)

// rescueMethod returns when the called host has every write that the caller had at the call.
var rescueMethod = transport.Method[rescueRequest, struct{}]{Name: "disk.v5.rescue", Class: linksched.ClassControl}

type rescueRequest struct {
	// Prepare describes the copy, and Record is the latest one that the caller knows.
	Prepare diskprotocol.PrepareRequest `cbor:"1,keyasint"`
	Record  diskrecord.Record           `cbor:"2,keyasint"`
}

// runRescues starts a rescue for each copy while the host has a notice.
func (r *replicaSet) runRescues() {
	for workqueue.SleepWhileActive(r.ctx, workqueue.AlignDelay(rescueInterval)) {
		if !r.isRevoked() {
			continue
		}
		for _, t := range r.listTrackers() {
			if t.isRescuing.CompareAndSwap(false, true) {
				r.goroutines.Go(t.rescueCopy)
			}
		}
	}
}

func (r *replicaSet) isRevoked() bool {
	return r.config.Node.Hosts.GetState(r.host).Departure == hoststate.Terminating
}

// rescueCopy returns when the notice has ended or the host has no copy.
func (t *tracker) rescueCopy() {
	defer t.isRescuing.Store(false)
	node := t.config.Node
	var target ids.HostID
	var watches, targetWatches diskpeers.Watches
	defer targetWatches.SetHosts(node.Hosts.Liveness, nil)
	defer watches.SetHosts(node.Hosts.Liveness, nil)
	for delay := rescueDelay; workqueue.SleepWhileActive(t.ctx, delay) && t.isRevoked() && t.getTracker(t.disk) == t; delay = rescueInterval {
		record, isNeeded := t.needsRescue(&watches)
		if !isNeeded {
			continue
		}
		var err error
		if target, err = t.requestRescue(record, target, &targetWatches); err != nil {
			node.Logger.Warn("the last copy of a disk has not left its revoked host yet", "disk", t.disk, "error", err)
		}
	}
}

// needsRescue reports whether the local copy is the last one, and no leader can list a successor for it.
func (t *tracker) needsRescue(watches *diskpeers.Watches) (record diskrecord.Record, isNeeded bool) {
	node, record := t.config.Node, t.getRecord()
	local, err := t.engine.GetCopy(t.disk)
	if err != nil || record.Deleted || len(record.Replicas) == 0 || local.GetBranchID() != record.GetBranchID() {
		return record, false
	}
	isLostAndUnlisted := record.Lost && !record.HasReplica(t.host)
	status, err := local.GetStatus()
	isPartial := err != nil || lacksEarliestWrites(status) && !slices.Contains(record.ListCompleteHosts(), t.host)
	if isPartial || isLostAndUnlisted {
		return record, !isPartial
	}
	// Gossip decides first, so that a wave adds no heartbeats and no reads for the disks that have a staying host.
	if slices.ContainsFunc(record.ListHosts(), func(host ids.HostID) bool { return node.Hosts.GetState(host).IsStayingAgent() }) {
		return record, false
	}
	watches.SetHosts(node.Hosts.Liveness, record.ListHosts())
	if slices.ContainsFunc(record.ListHosts(), func(host ids.HostID) bool {
		return node.Hosts.GetState(host).IsRunningAgent() && copyrank.Outlasts(t.getLifetime(host), t.getLifetime(t.host))
	}) {
		return record, false
	}
	_, err = t.readRecord(t.ctx)
	return record, err != nil && !errors.Is(err, diskprotocol.ErrDiskLost)
}

// requestRescue returns the host that has the writes. It asks previous first, unless that is zero.
func (t *tracker) requestRescue(record diskrecord.Record, previous ids.HostID, watches *diskpeers.Watches) (target ids.HostID, err error) {
	node, lifetime := t.config.Node, t.getLifetime(t.host)
	request := placement.DiskRequest{
		Disk: t.disk, SizeBytes: record.SizeBytes, Excluded: append(record.ListHosts(), t.host), TimeToDeadline: lifetime,
		NeededTime: node.EstimateLinkTime(record.SizeBytes), MinLifetime: placement.ComputeMinLifetime([]time.Duration{lifetime}, 1),
	}
	callHost := func(host ids.HostID) bool {
		watches.SetHosts(node.Hosts.Liveness, []ids.HostID{host})
		ctx, cancel := node.LimitCall(t.ctx, host, hoststate.UnlimitedLifetime)
		defer cancel()
		t.goroutines.Go(func() {
			t.waitForReceiverStall(ctx, host, record)
			cancel()
		})
		_, err = rescueMethod.Call(ctx, node.Transport, host, rescueRequest{Record: record, Prepare: diskprotocol.PrepareRequest{
			Disk: t.disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), Demand: request.GetDemand(), MinLifetime: request.MinLifetime,
		}})
		return err == nil
	}
	if err = placement.ErrNoCapacity; previous != 0 && copyrank.Outlasts(t.getLifetime(previous), lifetime) && callHost(previous) {
		return previous, nil
	}
	hosts := t.config.RankHosts(t.ctx, request)
	if index := slices.IndexFunc(hosts, callHost); index >= 0 {
		return hosts[index], nil
	}
	return 0, err
}

// waitForReceiverStall returns when ctx ends, or the copy on host cannot be written or has not answered for stalledSyncLatency. The
// call itself has no timeout, because the receiver may wait for its link.
func (t *tracker) waitForReceiverStall(ctx context.Context, host ids.HostID, record diskrecord.Record) {
	request := diskprotocol.StatusRequest{Disk: t.disk, BranchID: record.GetBranchID()}
	for answerTime := time.Now(); time.Since(answerTime) < t.config.Node.AddCommonDelay(stalledSyncLatency) && workqueue.SleepWhileActive(ctx, rescueInterval); {
		if status, err := diskpeers.CallHost(ctx, t.config.Node, diskprotocol.StatusMethod, host, request); status.IsReadOnly {
			return
		} else if err == nil {
			answerTime = time.Now()
		}
	}
}

func (r *replicaSet) handleRescue(ctx context.Context, source ids.HostID, request rescueRequest) (struct{}, error) {
	disk, record := request.Prepare.Disk, request.Record
	if _, err := r.engine.GetCopy(disk); errors.Is(err, replicastore.ErrNotFound) {
		if _, err := r.capacity.handlePrepare(ctx, source, request.Prepare); err != nil {
			return struct{}{}, err
		}
	}
	t, local, err := r.findCopy(disk, record.GetVersion())
	if err != nil {
		return struct{}{}, err
	}
	// The other revoked hosts of the disk may call too.
	if err := t.rescueLock.Acquire(ctx, 1); err != nil {
		return struct{}{}, err
	}
	defer t.rescueLock.Release(1)
	if t.getRecord().HasReplica(r.host) {
		return struct{}{}, nil // A leader has listed the copy, and maintains it.
	}
	t.observeRecord(record)
	if content, err := describeContent(local); err == nil && !content.HasProgress {
		if err := t.enterBranch(ctx, local, record, nil); err != nil {
			return struct{}{}, err
		}
	}
	if err := local.ValidateBranch(record.GetBranchID()); err != nil {
		return struct{}{}, err
	}
	if !t.tryGrowth(local, record.SizeBytes) {
		return struct{}{}, fmt.Errorf("the copy of disk %s cannot grow to %d bytes: %w", disk, record.SizeBytes, replicastore.ErrNoCapacity)
	}
	if err := t.copyLogEnd(ctx, local, record, source); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, t.fillUnlistedCopy(ctx, local, record, source)
}

// copyLogEnd gives local the commit point and the pending entries of source. The last acknowledged write is usually among those.
func (t *tracker) copyLogEnd(ctx context.Context, local *replicastore.Copy, record diskrecord.Record, source ids.HostID) error {
	node := t.config.Node
	status, err := diskpeers.CallHost(ctx, node, diskprotocol.StatusMethod, source, diskprotocol.StatusRequest{Disk: t.disk, BranchID: record.GetBranchID()})
	if err != nil {
		return err
	}
	if err := errors.Join(local.ApplyRecord(ctx, record), local.Commit(ctx, status.Applied)); err != nil {
		return err
	}
	for _, stamp := range status.Pending {
		if record.GetEntryOutcome(stamp) == diskrecord.EntryDiscarded {
			continue
		}
		response, err := diskprotocol.EntryMethod.Call(ctx, node.Transport, source, replicastore.EncodeMessage(diskprotocol.EntryRequest{Disk: t.disk, Stamp: stamp}, nil))
		if err != nil {
			return nil //nolint:nilerr // The source has applied the entry, so the next call copies it.
		}
		entry, blocks, err := replicastore.DecodeMessage[diskprotocol.Entry](response)
		if entry.Blocks = blocks; err == nil {
			err = local.Append(ctx, record.GetWriter(), status.Applied, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fillUnlistedCopy returns nil once source and the replicas of record that answer have nothing more for local.
func (t *tracker) fillUnlistedCopy(ctx context.Context, local *replicastore.Copy, record diskrecord.Record, source ids.HostID) error {
	if !record.HasReplica(source) {
		record.Replicas = append(slices.Clip(record.Replicas), diskrecord.Replica{Host: source})
	}
	record.Replicas = append(slices.Clip(record.Replicas), diskrecord.Replica{Host: t.host})
	filler := t.receiver.NewFiller(t.disk, func() diskrecord.Record { return record }, t.checkpoints)
	defer filler.Close()
	for {
		switch outcome, err := filler.RunPass(ctx, local); {
		case outcome == repair.Progressed:
		case outcome != repair.Delayed:
			return nil
		case t.engine.GetWriteError() != nil || !workqueue.SleepWhileActive(ctx, retryInterval):
			return errors.Join(err, ctx.Err(), t.engine.GetWriteError())
		}
	}
}
