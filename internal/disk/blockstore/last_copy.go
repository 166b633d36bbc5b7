package blockstore

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A last copy that would miss its deadline starts over on a host whose link can take more of the
// holders' uplinks. The first receiver keeps its blocks and becomes the second copy. See
// journal/disks/last-copy-scheduling.md.

// minSpeedup is the least gain for which a copy starts over. The estimates of equal links differ by up
// to a quarter, as their guest traffic varies.
const minSpeedup = 1.5

// copyLoad describes a host as a source or a receiver of the last copy of one disk.
type copyLoad struct {
	// IngressRate is the downlink that guests leave, and EgressRate is the disk's share of such an uplink.
	// Both are wire bytes per second.
	IngressRate int64 `cbor:"1,keyasint,omitempty"`
	EgressRate  int64 `cbor:"2,keyasint,omitempty"`
	// StoredBytes is the data in the host's replica that a rebuild copies.
	StoredBytes int64 `cbor:"3,keyasint,omitempty"`
}

var copyLoadMethod = transport.Method[ids.VMID, copyLoad]{Name: "disk.v2.copy_load", Class: linksched.ClassControl}

func (s *Store) handleCopyLoad(_ context.Context, _ ids.HostID, disk ids.VMID) (load copyLoad, err error) {
	otherCount := len(slices.DeleteFunc(s.ListLastCopies(nil), func(other diskrisk.Disk) bool { return other.ID == disk }))
	load = copyLoad{IngressRate: s.getUrgentCopyRate(linksched.Ingress), EgressRate: s.getUrgentCopyRate(linksched.Egress) / int64(otherCount+1)}
	load.StoredBytes, err = s.getCopyBytes(disk)
	return load, err
}

// ListLastCopies returns the disks that have a complete replica here, and none on a stable host outside revokedHosts. A copy
// counts in full until it is complete.
func (s *Store) ListLastCopies(revokedHosts []ids.HostID) (disks []diskrisk.Disk) {
	isStaying := func(host ids.HostID) bool { return s.isStable(host) && !slices.Contains(revokedHosts, host) }
	for _, worker := range s.listWorkers() {
		if hosts := worker.getRecord().ListCompleteHosts(); slices.Contains(hosts, s.host) && !slices.ContainsFunc(hosts, isStaying) {
			byteCount, _ := s.getCopyBytes(worker.disk) // A replica that cannot be read is not sent.
			disks = append(disks, diskrisk.Disk{ID: worker.disk, Hosts: hosts, Bytes: byteCount})
		}
	}
	return disks
}

// getCopyBytes returns the size of a copy of the local replica of disk, or zero if there is none.
func (s *Store) getCopyBytes(disk ids.VMID) (byteCount int64, err error) {
	if replica, lookupErr := s.engine.GetReplica(disk); lookupErr == nil {
		byteCount, err = replica.GetStoredBytes()
		if worker := s.getWorker(disk); worker != nil {
			byteCount = min(byteCount, replica.EstimateTailBytes(worker.getRecord().Checkpoints.GetUsableStamp()))
		}
	}
	return byteCount, err
}

// EstimateLastCopyTime takes a result of ListLastCopies. It returns for how long those copies will take the uplink ahead of guest
// memory, and when the last will be complete. It assumes that the guests of every host leave as much of the link as the local ones.
func (s *Store) EstimateLastCopyTime(disks []diskrisk.Disk) (uplinkTime, completionTime time.Duration) {
	hosts, rate := map[ids.HostID]diskrisk.Host{}, s.getUrgentCopyRate(linksched.Egress)
	for _, disk := range disks {
		for _, host := range disk.Hosts {
			if !s.isFailed(host) {
				hosts[host] = diskrisk.Host{LinkBytesPerSecond: rate, IsLeaving: true}
			}
		}
	}
	projection := diskrisk.NewFleet(hosts).ProjectWave(diskrisk.Wave{CopyCount: 1}, disks)
	return projection.UplinkTimes[s.host], slices.Max(append(slices.Collect(maps.Values(projection.CompletionTimes)), 0))
}

func (s *Store) fetchCopyLoads(ctx context.Context, disk ids.VMID, hosts []ids.HostID) map[ids.HostID]copyLoad {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout/2)
	defer cancel()
	return fetchResponses(ctx, s, copyLoadMethod, hosts, disk)
}

// accelerateLastCopy reports whether it proposed to put another host before receiver.
func (s *Store) accelerateLastCopy(ctx context.Context, disk ids.VMID, record diskrecord.Record, receiver ids.HostID, groupHosts []ids.HostID) bool {
	for _, host := range s.listFasterReceivers(ctx, disk, record, receiver) {
		if _, err := callHost(ctx, s, claimMethod, host, backlogRequest{Disk: disk}); err != nil {
			continue
		}
		var err error
		if !record.HasReplica(host) {
			request := prepareRequest{Disk: disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: groupHosts, Demand: optionalDemand}
			if s.prepareHost(ctx, record, host, request) != nil {
				continue
			}
			if record, err = s.proposeCommand(ctx, disk, diskrecord.AddReplicas(record.GetVersion(), host)); err != nil {
				return true
			}
		}
		if _, err = s.proposeCommand(ctx, disk, diskrecord.MoveRebuild(record.GetVersion(), receiver, host)); err == nil {
			s.config.Logger.Info("moved the last copy of a disk to a faster link", "disk", disk, "from", receiver, "to", host)
		}
		return true
	}
	return false
}

// listFasterReceivers returns the hosts that would finish clearly before receiver, earliest first. It
// returns none if receiver is expected to meet the deadline.
func (s *Store) listFasterReceivers(ctx context.Context, disk ids.VMID, record diskrecord.Record, receiver ids.HostID) []ids.HostID {
	timeToDeadline := s.getTimeToDeadline(record)
	if timeToDeadline < 0 {
		return nil
	}
	loads := s.fetchCopyLoads(ctx, disk, append(record.ListCompleteHosts(), receiver))
	var sourceRate, totalBytes int64
	for _, host := range record.ListCompleteHosts() {
		sourceRate, totalBytes = sourceRate+loads[host].EgressRate, max(totalBytes, loads[host].StoredBytes)
	}
	estimateCopyTime := func(host ids.HostID) time.Duration {
		return computeTransferTime(max(totalBytes-loads[host].StoredBytes, 0), min(loads[host].IngressRate, sourceRate))
	}
	currentTime := estimateCopyTime(receiver)
	if copyrank.AddSafetyMargin(currentTime) < timeToDeadline {
		return nil
	}
	members := s.listUsableMembers(record)
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	slices.SortStableFunc(members, func(a, b membership.Member) int { return cmp.Compare(b.LinkBytesPerSecond, a.LinkBytesPerSecond) })
	hosts := filterHosts(subtractHosts(record.ListHosts(), receiver), s.isStable)
	for _, member := range members[:min(len(members), relocationSampleSize)] {
		if !record.HasReplica(member.ID) {
			hosts = append(hosts, member.ID)
		}
	}
	loads = s.fetchCopyLoads(ctx, disk, hosts)
	hosts = filterHosts(hosts, func(host ids.HostID) bool {
		return loads[host].IngressRate > 0 && time.Duration(minSpeedup*float64(estimateCopyTime(host)))+linksched.LeaseLifetime < currentTime
	})
	slices.SortStableFunc(hosts, func(a, b ids.HostID) int { return cmp.Compare(estimateCopyTime(a), estimateCopyTime(b)) })
	return hosts
}
