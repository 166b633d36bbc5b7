package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// initializeMethod completes the called host's rebuilding replica of a disk that has had no writer.
var initializeMethod = transport.Method[ids.VMID, struct{}]{Name: "disk.v3.initialize", Class: linksched.ClassControl}

// RecoverUnusedDisk follows ErrDiskLost from ForceRecoverDisk, for a disk that is not known to have had a writer. Such a
// disk is as it was created, so a new replica is as good as a lost one.
func (s *Store) RecoverUnusedDisk(ctx context.Context, disk ids.VMID) error {
	if err := repeatOnMismatch(func() error { return s.initializeReplica(ctx, disk) }); err != nil {
		return err
	}
	return s.ForceRecoverDisk(ctx, disk)
}

func (s *Store) initializeReplica(ctx context.Context, disk ids.VMID) error {
	record, err := s.readUnusedRecord(ctx, disk)
	if err != nil {
		return err
	}
	// A group that was rebuilt from a minority may have lost an attachment.
	statuses := s.fetchStatuses(ctx, disk, membership.ListAgents(s.config.Members))
	if slices.ContainsFunc(slices.Collect(maps.Values(statuses)), isWritten) {
		return describeUsedDisk(disk, record)
	}
	host, err := s.addReplicaForReset(ctx, disk, record, slices.Sorted(maps.Keys(statuses)), record.ListCompleteHosts())
	if err == nil {
		_, err = initializeMethod.Call(ctx, s.config.Transport, host, disk)
	}
	return err
}

// addReplicaForReset returns a host outside excludedHosts that the record names, and whose blocks the caller may replace.
// replicaHosts have a replica already. They come first, because they need no free capacity.
func (s *Store) addReplicaForReset(ctx context.Context, disk ids.VMID, record diskrecord.Record, replicaHosts, excludedHosts []ids.HostID) (ids.HostID, error) {
	hosts := subtractHosts(slices.Concat(replicaHosts, s.config.RankHosts(ctx, placement.DiskRequest{Disk: disk, SizeBytes: record.SizeBytes})), excludedHosts...)
	if index := slices.IndexFunc(hosts, func(host ids.HostID) bool { return record.HasReplica(host) && slices.Contains(replicaHosts, host) }); index >= 0 {
		return hosts[index], nil
	}
	for _, host := range subtractHosts(hosts, record.ListHosts()...) {
		request := prepareRequest{Disk: disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: []ids.HostID{s.host}, Demand: copyrank.Demand{Rank: copyrank.Second}}
		if err := s.prepareHost(ctx, record, host, request); err == nil || errors.Is(err, errHoldsCopy) && slices.Contains(replicaHosts, host) {
			_, err := s.proposeCommand(ctx, disk, diskrecord.AddReplicas(record.GetVersion(), host))
			return host, err
		}
	}
	return 0, fmt.Errorf("no host accepts a new replica of disk %s of %d bytes: %w", disk, record.SizeBytes, ErrNoCapacity)
}

func (s *Store) readUnusedRecord(ctx context.Context, disk ids.VMID) (diskrecord.Record, error) {
	record, err := s.readRecord(ctx, disk)
	if err == nil && record.Epoch != 0 {
		err = describeUsedDisk(disk, record)
	}
	return record, err
}

func describeUsedDisk(disk ids.VMID, record diskrecord.Record) error {
	return fmt.Errorf("none of the hosts %v has a current replica of disk %s, which has had a writer: %w", record.ListCompleteHosts(), disk, ErrDiskLost)
}

func (s *Store) handleInitialize(ctx context.Context, _ ids.HostID, disk ids.VMID) (struct{}, error) {
	replica, err := s.engine.GetReplica(disk)
	if err != nil {
		return struct{}{}, err
	}
	record, err := s.readUnusedRecord(ctx, disk)
	if err != nil {
		return struct{}{}, err
	}
	// Acknowledged is the origin of a clone. It is otherwise zero, which records a full replica.
	if err = replica.ResetToOrigin(ctx, record.Acknowledged); err == nil {
		_, err = s.proposeCommand(ctx, disk, diskrecord.PromoteBackedReplica(record.GetVersion(), s.host, record.Acknowledged))
	}
	return struct{}{}, err
}
