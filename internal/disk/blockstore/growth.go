package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A growth reserves space on the hosts of the replicas, and then commits the size: that is its only durable step. A
// replica takes the size from the first record, write or peer that has it. A device keeps the size of its attachment.

var reserveGrowthMethod = transport.Method[growthRequest, struct{}]{Name: "disk.v2.reserve_growth", Class: linksched.ClassControl}

// growthRequest replaces the disk's earlier reservation. A SizeBytes of zero only cancels that.
type growthRequest struct {
	Disk      ids.VMID `cbor:"1,keyasint"`
	SizeBytes int64    `cbor:"2,keyasint,omitempty"`
}

// GrowDisk makes disk at least sizeBytes large. It returns placement.ErrNoCapacity if a host of a replica lacks the space.
// confirmGrowth runs before each attempt to commit, while the space is reserved. Its error leaves the disk unchanged.
func (s *Store) GrowDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, confirmGrowth func() error) error {
	if err := replicastore.ValidateSize(sizeBytes); err != nil {
		return err
	}
	record, err := s.readRecord(ctx, disk)
	for err == nil && record.SizeBytes < sizeBytes {
		hosts := record.ListHosts()
		if err = callHosts(ctx, s, reserveGrowthMethod, hosts, growthRequest{disk, sizeBytes}); err == nil {
			err = confirmGrowth()
		}
		if err != nil {
			_ = callHosts(ctx, s, reserveGrowthMethod, hosts, growthRequest{Disk: disk}) // The reservations also expire.
		} else if record, err = s.proposeCommand(ctx, disk, diskrecord.Grow(record.GetVersion(), sizeBytes)); errors.Is(err, diskrecord.ErrVersionMismatch) {
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("grow the disk: %w", err)
	}
	return nil
}

func (s *Store) handleReserveGrowth(_ context.Context, _ ids.HostID, request growthRequest) (struct{}, error) {
	a := &s.admission
	a.mu.Lock()
	a.pending = slices.DeleteFunc(a.pending, func(pending *pendingReplica) bool { return pending.isGrowth && pending.disk == request.Disk })
	a.mu.Unlock()
	if request.SizeBytes == 0 {
		return struct{}{}, nil
	}
	release, err := s.admitReplica(&pendingReplica{disk: request.Disk, sizeBytes: request.SizeBytes, isGrowth: true, rank: copyrank.Surplus}, s.getReserveBytes())
	if err != nil {
		local, _ := s.config.Members.GetMember(s.host)
		return struct{}{}, fmt.Errorf("%w: disk: host %s has a replica: %s", placement.ErrNoCapacity, local.Name, err.Error())
	}
	time.AfterFunc(additionTimeout, release)
	return struct{}{}, nil
}

// getMissingBytes returns the part of pending that the engine does not count yet.
func (s *Store) getMissingBytes(pending *pendingReplica) int64 {
	if replica, err := s.engine.GetReplica(pending.disk); err == nil {
		return max(pending.sizeBytes-replica.GetChargedBytes(), 0)
	}
	return pending.sizeBytes
}

// admitOutgrownCopy refuses to reuse a copy if the disk's growth exceeds the host's capacity.
func (s *Store) admitOutgrownCopy(replica *replicastore.Replica, sizeBytes int64) error {
	s.admission.mu.Lock()
	defer s.admission.mu.Unlock()
	if missingBytes := sizeBytes - replica.GetChargedBytes(); missingBytes > 0 {
		if err := s.validateSpaceLocked(missingBytes, 0); err != nil {
			return err
		}
	}
	replica.Grow(sizeBytes)
	return nil
}

// getLargestSize exceeds the size in the disk's record only if a forced recovery has lost a growth.
func getLargestSize(sizeBytes int64, statuses map[ids.HostID]replicastore.Status) int64 {
	for _, status := range statuses {
		sizeBytes = max(sizeBytes, status.SizeBytes)
	}
	return sizeBytes
}
