package replicaserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// This file describes the links of the host to the leaders that place fills, and to the evacuation of its guests.

// ListLastCopies returns the disks whose history is here, and on no stable host outside revokedHosts. Each counts with all the
// data that no checkpoint has, until another copy is complete.
func (s *Server) ListLastCopies(revokedHosts []ids.HostID) []diskrisk.Disk {
	return s.replicas.listLastCopies(revokedHosts)
}

func (r *replicaSet) listLastCopies(revokedHosts []ids.HostID) (disks []diskrisk.Disk) {
	isStaying := func(host ids.HostID) bool {
		return r.config.Node.Hosts.GetState(host).IsStable() && !slices.Contains(revokedHosts, host)
	}
	for _, t := range r.listTrackers() {
		_, status, record, isListed := t.getListedCopy()
		var sources []ids.HostID
		for _, replica := range record.Replicas {
			// A leaving replica is no longer reported as complete once it has left the log.
			if replica.Complete || replica.IsLeaving && !isStaying(replica.Host) {
				sources = append(sources, replica.Host)
			}
		}
		hasHistory := isListed && (!lacksEarliestWrites(status) || slices.Contains(record.ListCompleteHosts(), r.host))
		if hasHistory && slices.Contains(sources, r.host) && !slices.ContainsFunc(sources, isStaying) {
			disks = append(disks, diskrisk.Disk{ID: t.disk, Hosts: sources, Bytes: t.estimateCopyBytes()})
		}
	}
	return disks
}

// lacksEarliestWrites reports whether the first fill of a copy has not reached the end of the disk.
func lacksEarliestWrites(status replicastore.CopyStatus) bool {
	stamps := status.Coverage.Holes.GetStamps(coverage.EndOfDisk - 1)
	return len(stamps) > 0 && stamps[0].After.IsZero()
}

// estimateCopyBytes returns the data that a new replica needs of the other ones.
func (t *tracker) estimateCopyBytes() int64 {
	local, status, record, isListed := t.getListedCopy()
	if !isListed {
		return 0
	}
	return min(status.StoredBytes, local.EstimateBytesAfter(record.Checkpoints.GetUsableStamp()))
}

// EstimateLastCopyTime takes a result of ListLastCopies. It returns for how long those copies will take the uplink ahead of guest
// memory, and when the last will be complete. It assumes that the guests of every host leave as much of the link as the local ones.
func (s *Server) EstimateLastCopyTime(disks []diskrisk.Disk) (uplinkTime, completionTime time.Duration) {
	r, hosts := s.replicas, map[ids.HostID]diskrisk.Host{}
	for _, disk := range disks {
		for _, host := range disk.Hosts {
			if !r.config.Node.Hosts.GetState(host).IsFailed() {
				hosts[host] = diskrisk.Host{LinkBytesPerSecond: r.getUrgentRate(linksched.Egress), IsLeaving: true}
			}
		}
	}
	projection := diskrisk.NewFleet(hosts).ProjectWave(diskrisk.Wave{CopyCount: 1}, disks)
	return projection.UplinkTimes[r.host], slices.Max(append(slices.Collect(maps.Values(projection.CompletionTimes)), 0))
}

func (r *replicaSet) getUrgentRate(direction linksched.Direction) int64 {
	return r.config.Node.Transport.GetScheduler().GetAvailableRate(direction, linksched.ClassUrgentRepair)
}

// buildLease stands for a fill until that begins.
func buildLease(request diskprotocol.BacklogRequest) (lease linksched.Lease, isAcceptable func(linksched.Offer) bool) {
	return linksched.Lease{VM: request.Disk, Class: linksched.ClassRepair, Rank: int(request.Rank), Bytes: replicastore.ExtentBytes},
		func(offer linksched.Offer) bool { return offer.PrecedingRepairCount <= request.QueueLimit }
}

func (r *replicaSet) handleBacklog(_ context.Context, _ ids.HostID, request diskprotocol.BacklogRequest) (diskprotocol.Backlog, error) {
	if err := request.Validate(); err != nil {
		return diskprotocol.Backlog{}, err
	}
	lease, isAcceptable := buildLease(request)
	backlog := diskprotocol.Backlog{
		IsIdle: isAcceptable(r.config.Node.Transport.GetScheduler().GetOffer(lease)), Fill: r.receiver.DescribeFill(request.Disk),
		IngressRate: r.getUrgentRate(linksched.Ingress),
	}
	if t := r.getTracker(request.Disk); t != nil {
		others := slices.DeleteFunc(r.listLastCopies(nil), func(other diskrisk.Disk) bool { return other.ID == request.Disk })
		backlog.EgressRate, backlog.CopyBytes = r.getUrgentRate(linksched.Egress)/int64(len(others)+1), t.estimateCopyBytes()
	}
	return backlog, nil
}

func (r *replicaSet) handleClaim(_ context.Context, _ ids.HostID, request diskprotocol.BacklogRequest) (isGranted bool, err error) {
	if err = request.Validate(); err == nil {
		_, isGranted = r.config.Node.Transport.GetScheduler().RequestLease(buildLease(request))
	}
	return isGranted, err
}
