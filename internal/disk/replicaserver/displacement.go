package replicaserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

// This file frees space on a full host for a copy of an earlier rank. To the protocol, a displaced copy is one whose files are
// lost. It stops answering, confirms the other copies, and then changes the record's version, so that no decision can still rely on
// an earlier answer of it. See journal/disks/displacement-without-a-role.md.

// confirmationTimeout bounds the answers of the other replicas' hosts, within the leader's timeout for the new replica.
const confirmationTimeout = 250 * time.Millisecond

// localCopy is a copy that may yield its space.
type localCopy struct {
	*tracker
	sizeBytes int64
	rank      copyrank.Rank
	// cost is 0 for a copy that has left the record, 1 for an incomplete one and 2 for a complete one.
	cost int
}

// rankCopy counts the other full replicas on the hosts that lastsAsLong accepts. A backed replica, or a fill that precedes the one
// on local, makes that only a second copy.
func rankCopy(record diskrecord.Record, local ids.HostID, lastsAsLong func(ids.HostID) bool) copyrank.Rank {
	own, isListed := record.GetReplica(local)
	fullCount, hasOtherCopy, isEarlier := 0, false, isListed && !own.Complete
	for _, replica := range record.Replicas {
		if isEarlier = isEarlier && replica.Host != local; replica.Host == local || !lastsAsLong(replica.Host) {
			continue
		}
		if replica.Complete && !replica.IsBacked() {
			fullCount++
		}
		hasOtherCopy = hasOtherCopy || replica.Complete || isEarlier && record.Log.HasMember(replica.Host)
	}
	if fullCount == 0 && hasOtherCopy {
		return copyrank.Second
	}
	return copyrank.ComputeRank(fullCount)
}

// listLocalCopies returns the copies in the order in which they yield: the latest rank first, then the cheapest, and then the largest.
func (r *replicaSet) listLocalCopies(excluded ids.VMID) (copies []localCopy) {
	lastsAsLong := func(host ids.HostID) bool { return !copyrank.Outlasts(r.getLifetime(r.host), r.getLifetime(host)) }
	for _, t := range r.listTrackers() {
		record := t.getRecord()
		local, err := r.engine.GetCopy(t.disk)
		own, isListed := record.GetReplica(r.host)
		if err != nil || t.disk == excluded || !isListed && !slices.Contains(record.FormerHosts, r.host) {
			continue
		}
		listed := localCopy{tracker: t, sizeBytes: local.GetSizeBytes(), rank: rankCopy(record, r.host, lastsAsLong)}
		if own.Complete {
			listed.cost = 2
		} else if isListed {
			listed.cost = 1
		}
		copies = append(copies, listed)
	}
	slices.SortFunc(copies, func(a, b localCopy) int {
		return cmp.Or(cmp.Compare(b.rank, a.rank), a.cost-b.cost, cmp.Compare(b.sizeBytes, a.sizeBytes), cmp.Compare(a.disk, b.disk))
	})
	return copies
}

func (r *replicaSet) computeOccupancy(copies []localCopy) (occupancy copyrank.Occupancy) {
	occupancy[copyrank.Standby] = r.engine.GetReservedBytes()
	for _, listed := range copies {
		occupancy[listed.rank] += listed.sizeBytes
	}
	return occupancy
}

// yieldSpace reports whether it has deleted the copy for one of beneficiary.
func (c localCopy) yieldSpace(ctx context.Context, beneficiary ids.VMID) bool {
	err := c.displaceCopy(ctx, beneficiary)
	if err != nil {
		c.config.Node.Logger.Debug("disk copy was not displaced", "disk", c.disk, "error", err)
	} else {
		c.config.Node.Logger.Warn("displaced a copy of a disk; add hosts", "disk", c.disk, "rank", c.rank, "for_disk", beneficiary)
	}
	return err == nil
}

func (c localCopy) displaceCopy(ctx context.Context, beneficiary ids.VMID) error {
	local, err := c.engine.GetCopy(c.disk)
	if err != nil {
		return err
	}
	// The first confirmation spares the writer a stall if the second would fail.
	if _, _, err := c.confirmOtherCopies(ctx); err != nil {
		return err
	}
	if err := c.beginDeletion(func() error { return nil }); err != nil {
		return err
	}
	permit, err := c.authorizeDisplacement(ctx, beneficiary)
	return c.finishDeletion(ctx, local, permit, err)
}

// authorizeDisplacement requires that the copy answers no request.
func (c localCopy) authorizeDisplacement(ctx context.Context, beneficiary ids.VMID) (removal.Permit, error) {
	record, verified, err := c.confirmOtherCopies(ctx)
	if err != nil {
		return removal.Permit{}, err
	}
	omitLocal := func(hosts []ids.HostID) []ids.HostID {
		return slices.DeleteFunc(hosts, func(host ids.HostID) bool { return host == c.host })
	}
	leaving := append(record.ListLeavingHosts(), c.host)
	report := diskrecord.ReportReplicas(record.GetVersion(), omitLocal(record.ListCompleteHosts()), leaving, omitLocal(record.ListBackedHosts())...)
	if record, err = c.config.Node.ProposeCommand(ctx, c.disk, report); err != nil {
		return removal.Permit{}, err
	}
	remaining := removal.Redundancy{Disk: c.disk, SetVersion: record.SetVersion, RecordedHosts: omitLocal(record.ListHosts()), VerifiedHosts: verified}
	evidence := removal.Displacement{Remaining: remaining, Beneficiary: beneficiary, IsThirdCopy: c.rank > copyrank.Second}
	return c.config.Removals.Authorize(removal.NewDiskSubject(c.disk, c.host), evidence)
}

// confirmOtherCopies returns the record, and the other replicas that have its history. It fails unless fresh answers confirm the rank.
func (c localCopy) confirmOtherCopies(ctx context.Context) (record diskrecord.Record, verified []ids.HostID, err error) {
	node := c.config.Node
	if record, err = node.ReadRecord(ctx, c.disk); err != nil {
		return record, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	statuses, _ := node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: c.disk}, func(statuses diskpeers.Statuses) bool { return len(statuses) > 1 })
	delete(statuses, c.host)
	// A notice reaches other hosts late, so each host reports its own lifetime.
	lifetimes, _ := diskpeers.CollectResults(ctx, statuses.ListHosts(), func(ctx context.Context, host ids.HostID) (time.Duration, error) {
		return diskpeers.CallHost(ctx, node, placement.RetentionMethod, host, placement.RetentionRequest{IsQuery: true})
	}, func(map[ids.HostID]time.Duration) bool { return false })
	lastsAsLong := func(host ids.HostID) bool { return !copyrank.Outlasts(c.getLifetime(c.host), lifetimes[host]) }
	verified, isConfirmed := confirmRank(record, c.host, c.rank, statuses, lastsAsLong)
	if !isConfirmed {
		err = fmt.Errorf("the replicas %v of disk %s do not confirm rank %d: %w", statuses.ListHosts(), c.disk, c.rank, diskrecord.ErrTooFewCopies)
	}
	return record, verified, err
}

// confirmRank reports whether the statuses of the other replicas show that the one on local has rank or a later one. A third copy
// needs two lasting others that have every write. A second one needs one, or a lasting member beside a replica with the history.
func confirmRank(record diskrecord.Record, local ids.HostID, rank copyrank.Rank, statuses diskpeers.Statuses, lastsAsLong func(ids.HostID) bool) (verified []ids.HostID, isConfirmed bool) {
	memberCount, completeCount := 0, 0
	for host, status := range statuses {
		hasHistory := status.HasFullHistory(record) || status.HasBackedHistory(record)
		if hasHistory {
			verified = append(verified, host)
		}
		if lastsAsLong(host) && !status.IsReadOnly && record.Log.ReachesReplica(host, status.Incarnation) {
			if memberCount++; hasHistory {
				completeCount++
			}
		}
	}
	own, _ := record.GetReplica(local)
	switch {
	case rank == copyrank.First, rankCopy(record, local, lastsAsLong) < min(rank, copyrank.Third):
		return verified, false
	case rank == copyrank.Second:
		return verified, completeCount > 0 || !own.Complete && memberCount > 0 && len(verified) > 0
	}
	return verified, completeCount >= diskrecord.MinCopyCount
}
