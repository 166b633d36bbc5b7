package blockstore

import (
	"cmp"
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
func (s *Store) RecoverUnusedDisk(ctx context.Context, disk ids.VMID) (err error) {
	for err = diskrecord.ErrVersionMismatch; errors.Is(err, diskrecord.ErrVersionMismatch); {
		err = s.initializeReplica(ctx, disk)
	}
	if err != nil {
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
	if hasWrites, err := s.hasStoredWrites(ctx, disk); err != nil || hasWrites {
		return cmp.Or(err, describeUsedDisk(disk, record))
	}
	// The hosts that have a replica come first, because they need no room.
	hosts := slices.Concat(slices.Sorted(maps.Keys(statuses)), s.config.RankHosts(ctx, placement.DiskRequest{Disk: disk, SizeBytes: record.SizeBytes}))
	for _, host := range subtractHosts(hosts, record.ListCompleteHosts()...) {
		if !record.HasReplica(host) {
			request := prepareRequest{Disk: disk, SizeBytes: record.SizeBytes, Version: record.GetVersion(), GroupHosts: []ids.HostID{s.host}, Demand: copyrank.Demand{Rank: copyrank.Second}}
			if s.prepareHost(ctx, record, host, request) != nil {
				continue
			}
			if _, err := s.proposeCommand(ctx, disk, diskrecord.AddReplicas(record.GetVersion(), host)); err != nil {
				return err
			}
		} else if _, hasAnswered := statuses[host]; !hasAnswered {
			continue
		}
		_, err := initializeMethod.Call(ctx, s.config.Transport, host, disk)
		return err
	}
	return fmt.Errorf("no host accepts a replica of the unused disk %s of %d bytes: %w", disk, record.SizeBytes, ErrNoCapacity)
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
