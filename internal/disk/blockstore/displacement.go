package blockstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
)

// This file frees space on a full host for a copy of an earlier rank. See journal/disks/last-copy-without-a-host.md.

const (
	// demandLifetime exceeds the time until a controller repeats a refused request.
	demandLifetime = 10 * time.Second
	// A replica waits for reservations to end before it displaces a third copy, which takes a part of its prepareTimeout.
	reservationPollInterval = 20 * time.Millisecond
	reservationWaitTime     = 300 * time.Millisecond
)

// localCopy is a replica on the local host, which may have left the record.
type localCopy struct {
	disk      ids.VMID
	sizeBytes int64
	rank      copyrank.Rank
	// cost is 0 for a removed replica, 1 for a rebuilding one and 2 for a complete one.
	cost int
}

// lastsAsLong reports whether a copy on host is worth as much as a local one.
func (s *Store) lastsAsLong(host ids.HostID) bool { return !s.outlasts(s.host, host) }

// confirmLifetimes returns lastsAsLong by the hosts' own answers, because a notice reaches other hosts late.
func (s *Store) confirmLifetimes(ctx context.Context, hosts []ids.HostID) func(ids.HostID) bool {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout/4)
	defer cancel()
	lifetimes := fetchResponses(ctx, s, placement.RetentionMethod, filterHosts(subtractHosts(hosts, s.host), s.isAlive), placement.RetentionRequest{IsQuery: true})
	return func(host ids.HostID) bool {
		return host == s.host || !copyrank.Outlasts(s.getLifetime(s.host), lifetimes[host])
	}
}

// rankLocalCopy counts the other full replicas that last as long. A backed replica, or a rebuild that has begun before
// the local one, makes that only a second copy.
func (s *Store) rankLocalCopy(record diskrecord.Record, lastsAsLong func(ids.HostID) bool) copyrank.Rank {
	precedingCount := len(filterHosts(subtractHosts(record.ListFullHosts(), s.host), lastsAsLong))
	rebuilding := filterHosts(listRebuildingHosts(record), func(host ids.HostID) bool { return lastsAsLong(host) && !s.isSuspect(host) })
	hasOtherCopy := slices.ContainsFunc(subtractHosts(record.ListCompleteHosts(), s.host), lastsAsLong) || slices.Index(rebuilding, s.host) > 0
	if precedingCount == 0 && hasOtherCopy {
		return copyrank.Second
	}
	return copyrank.ComputeRank(precedingCount)
}

// listLocalCopies returns the copies in the order in which they yield: the latest rank first, then the cheapest, and then the largest.
func (s *Store) listLocalCopies(excluded ids.VMID) (copies []localCopy) {
	for _, worker := range s.listWorkers() {
		record := worker.getRecord()
		listed := localCopy{disk: worker.disk, sizeBytes: record.SizeBytes, rank: s.rankLocalCopy(record, s.lastsAsLong)}
		switch local, isMember := record.GetReplica(s.host); {
		case local.Complete:
			listed.cost = 2
		case isMember:
			listed.cost = 1
		case !slices.Contains(record.FormerHosts, s.host):
			continue
		}
		if worker.disk != excluded {
			copies = append(copies, listed)
		}
	}
	slices.SortFunc(copies, func(a, b localCopy) int {
		return cmp.Or(cmp.Compare(b.rank, a.rank), a.cost-b.cost, cmp.Compare(b.sizeBytes, a.sizeBytes))
	})
	return copies
}

func (s *Store) computeOccupancy(copies []localCopy) (occupancy copyrank.Occupancy) {
	occupancy[copyrank.Standby] = s.engine.GetReservedBytes()
	for _, listed := range copies {
		occupancy[listed.rank] += listed.sizeBytes
	}
	return occupancy
}

// retryWithDisplacement frees space for request while allocate returns ErrNoCapacity, provided that enough can be freed.
func (s *Store) retryWithDisplacement(ctx context.Context, request prepareRequest, allocate func() error) error {
	demanded := &pendingReplica{disk: request.Disk, sizeBytes: request.SizeBytes}
	for {
		err := allocate()
		if !errors.Is(err, ErrNoCapacity) {
			return err
		}
		copies := s.listLocalCopies(request.Disk)
		occupancy, missingBytes := s.computeOccupancy(copies), s.getMissingBytes(demanded)+s.sumPrecedingBytes(request)-s.config.CapacityBytes
		victim, isFeasible := request.Demand.FindVictimRank(occupancy, missingBytes)
		if isFeasible && occupancy[copyrank.Standby] > 0 {
			waitTime := s.recordDemand(demanded)
			if waitTime < reservationWaitTime && workqueue.Sleep(ctx, reservationPollInterval) == nil {
				continue
			}
			// Reservations that are slow to end must not cost a deadline. A second copy yields instead of them only at the next request.
			occupancy[copyrank.Standby] = 0
			victim, isFeasible = request.Demand.FindVictimRank(occupancy, missingBytes)
			isFeasible = isFeasible && (victim > copyrank.Second || waitTime >= minAdditionBackoff)
		}
		if !isFeasible || !slices.ContainsFunc(copies, func(listed localCopy) bool {
			return listed.rank >= min(victim, copyrank.Third) && request.Demand.MayDisplace(listed.rank) && s.displaceCopy(ctx, listed, request.Disk)
		}) {
			return err
		}
	}
}

// displaceCopy reports whether it has deleted victim for a copy of beneficiary.
func (s *Store) displaceCopy(ctx context.Context, victim localCopy, beneficiary ids.VMID) bool {
	err := s.deleteDisplacedCopy(ctx, victim, beneficiary)
	if err != nil {
		s.config.Logger.Debug("disk copy was not displaced", "disk", victim.disk, "error", err)
	} else {
		s.config.Logger.Warn("displaced a copy of a disk; add hosts", "disk", victim.disk, "rank", victim.rank, "for_disk", beneficiary)
	}
	return err == nil
}

func (s *Store) deleteDisplacedCopy(ctx context.Context, victim localCopy, beneficiary ids.VMID) error {
	replica, err := s.engine.GetReplica(victim.disk)
	if err != nil {
		return err
	}
	status, err := replica.GetStatus()
	if err != nil {
		return err
	}
	record, err := s.readRecord(ctx, victim.disk)
	if err != nil {
		return err
	}
	lastsAsLong := s.confirmLifetimes(ctx, record.ListHosts())
	if s.rankLocalCopy(record, lastsAsLong) < min(victim.rank, copyrank.Third) {
		return diskrecord.ErrTooFewCopies
	}
	if record.HasReplica(s.host) {
		command, err := s.buildDisplacement(ctx, victim, record, lastsAsLong)
		if err != nil {
			return err
		}
		if record, err = s.proposeCommand(ctx, victim.disk, command); err != nil {
			return err
		}
	}
	remaining := removal.Redundancy{
		Disk: victim.disk, SetVersion: record.SetVersion, RecordedHosts: record.ListHosts(), VerifiedHosts: s.listVerifiedCopies(ctx, victim.disk, record, s.isAlive),
	}
	if victim.rank > copyrank.Second {
		return s.deleteUnlessPrepared(ctx, replica, status, remaining)
	}
	return s.deleteUnlessPrepared(ctx, replica, status, removal.Displacement{Remaining: remaining, Beneficiary: beneficiary})
}

// buildDisplacement returns the removal of the local replica, if fresh answers confirm the copies that its rank counts. The command is
// a compare-and-swap, so of two hosts that each rely on the other, one fails.
func (s *Store) buildDisplacement(ctx context.Context, victim localCopy, record diskrecord.Record, lastsAsLong func(ids.HostID) bool) (diskrecord.Command, error) {
	local, _ := record.GetReplica(s.host)
	version, lastingCount := record.GetVersion(), len(s.listVerifiedCopies(ctx, victim.disk, record, lastsAsLong))
	switch {
	case lastingCount >= minStableReplicaCount:
		return diskrecord.RemoveReplicas(version, diskrecord.Stamp{}, s.host), nil
	case victim.rank == copyrank.Second && lastingCount > 0:
		return diskrecord.DiscardReplicas(version, diskrecord.Stamp{}, s.host), nil
	case victim.rank == copyrank.Second && !local.Complete && len(filterHosts(record.ListCompleteHosts(), lastsAsLong)) == 0:
		return diskrecord.RemoveReplicas(version, diskrecord.Stamp{}, s.host), nil
	}
	return diskrecord.Command{}, diskrecord.ErrTooFewCopies
}

// recordDemand asks the owners of reservations to release them for demanded. It returns for how long its disk has waited.
func (s *Store) recordDemand(demanded *pendingReplica) time.Duration {
	a := &s.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	if previous := a.demands[demanded.disk]; previous != demanded {
		if demanded.demandTime = time.Now(); previous != nil {
			demanded.demandTime = previous.demandTime
		}
		a.demands[demanded.disk] = demanded
		s.demanded.Notify()
		time.AfterFunc(demandLifetime, func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			if a.demands[demanded.disk] == demanded {
				delete(a.demands, demanded.disk)
			}
		})
	}
	return time.Since(demanded.demandTime)
}

// GetDemandSignal returns a signal for one receiver, which is notified when Usage.DemandedBytes may have risen.
func (s *Store) GetDemandSignal() workqueue.Signal { return s.demanded }

func (s *Store) sumDemandedBytes() (demandedBytes int64) {
	s.admission.mu.Lock()
	defer s.admission.mu.Unlock()
	for _, refused := range s.admission.demands {
		demandedBytes += s.getMissingBytes(refused)
	}
	return demandedBytes
}
