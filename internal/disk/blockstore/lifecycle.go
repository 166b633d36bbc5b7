package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport"
)

// CreateDisk creates an empty replica on each of hosts, and then the disk group on those and
// on voters. It returns ErrNoCapacity if one of hosts is full. After a failure it deletes what it
// created; a host that it cannot reach deletes its replica by itself. If the creation of the
// group failed, the ID cannot be used again.
func (s *Store) CreateDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, hosts []ids.HostID, voters ...ids.HostID) error {
	return s.createDisk(ctx, disk, diskrecord.NewRecord(sizeBytes, hosts), 0, voters)
}

func (s *Store) createDisk(ctx context.Context, disk ids.VMID, record diskrecord.Record, originBytes int64, voters []ids.HostID) error {
	sizeBytes, hosts := record.SizeBytes, record.ListHosts()
	if err := replicastore.ValidateSize(sizeBytes); err != nil {
		return err
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(hosts))))
	if len(hosts) == 0 || len(hosts) > diskrecord.TargetReplicaCount || distinctCount != len(hosts) {
		return fmt.Errorf("hosts %v are not 1 to %d distinct hosts: %w", hosts, diskrecord.TargetReplicaCount, ErrInvalidArgument)
	}
	cleanupContext := context.WithoutCancel(ctx)
	if err := callHosts(ctx, s, createMethod, hosts, createRequest{Disk: disk, SizeBytes: sizeBytes, GroupHosts: hosts, OriginBytes: originBytes}); err != nil {
		s.deleteReplicas(cleanupContext, hosts, deleteRequest{Disk: disk, OnlyIfUnused: true})
		return fmt.Errorf("create replicas of disk %s: %w", disk, err)
	}
	voters = slices.Concat(hosts, subtractHosts(voters, hosts...))
	err := diskrecord.Type.Create(ctx, s.config.Groups, disk, voters, record)
	if err == nil {
		return nil
	}
	s.deleteReplicas(cleanupContext, hosts, deleteRequest{Disk: disk, OnlyIfUnused: true})
	cleanupContext, cancel := context.WithTimeout(cleanupContext, groupTimeout)
	defer cancel()
	return errors.Join(fmt.Errorf("create group of disk %s: %w", disk, err),
		s.config.Groups.DestroyGroup(cleanupContext, disk.GetGroup(ids.KindDisk)))
}

// DeleteDisk deletes the replicas, the unpinned objects and then the group of disk. It is idempotent. A host that it
// cannot reach deletes its replica when it learns that the group is destroyed. If no group can be
// found, DeleteDisk deletes the local replica.
func (s *Store) DeleteDisk(ctx context.Context, disk ids.VMID) error {
	record, err := diskrecord.Type.Propose(ctx, s.config.Groups, disk, diskrecord.MarkDeleted())
	if errors.Is(err, multiraft.ErrGroupNotFound) || errors.Is(err, multiraft.ErrGroupUnknown) {
		_, err = s.handleDelete(ctx, s.host, deleteRequest{Disk: disk})
		return err
	}
	if err != nil {
		return fmt.Errorf("mark disk %s as deleted: %w", disk, err)
	}
	s.deleteReplicas(ctx, append(record.ListHosts(), record.FormerHosts...), deleteRequest{Disk: disk})
	return s.config.Groups.DestroyGroup(ctx, disk.GetGroup(ids.KindDisk))
}

func (s *Store) deleteReplicas(ctx context.Context, hosts []ids.HostID, request deleteRequest) {
	hosts = filterHosts(hosts, func(host ids.HostID) bool { return !s.isFailed(host) })
	if err := callHosts(ctx, s, deleteMethod, hosts, request); err != nil {
		s.config.Logger.Debug("replicas are left to garbage collection", "disk", request.Disk, "error", err)
	}
}

// callHosts sends request to all hosts concurrently and joins the errors.
func callHosts[Request any](ctx context.Context, s *Store, method transport.Method[Request, struct{}],
	hosts []ids.HostID, request Request,
) error {
	errs := make([]error, len(hosts))
	var calls sync.WaitGroup
	for index, host := range hosts {
		calls.Go(func() { _, errs[index] = callHost(ctx, s, method, host, request) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// fetchResponses sends request to all hosts concurrently and returns the successful responses.
func fetchResponses[Request, Response any](ctx context.Context, s *Store, method transport.Method[Request, Response],
	hosts []ids.HostID, request Request,
) map[ids.HostID]Response {
	var (
		mu        sync.Mutex
		calls     sync.WaitGroup
		responses = make(map[ids.HostID]Response)
	)
	for _, host := range hosts {
		calls.Go(func() {
			if response, err := callHost(ctx, s, method, host, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				responses[host] = response
			}
		})
	}
	calls.Wait()
	return responses
}
