package diskclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport"
)

// CreateDisk creates an empty replica on each of hosts, and then the disk group on voters and on those, led by the first. It returns
// replicastore.ErrNoCapacity if one of hosts is full. After a failure it deletes what it has created; a host that it cannot
// reach deletes its replica by itself. If the creation of the group has failed, the ID cannot be used again.
func (c *Client) CreateDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, hosts []ids.HostID, voters ...ids.HostID) error {
	return c.CreateDiskFromRecord(ctx, disk, diskrecord.NewLogRecord(sizeBytes, hosts), voters)
}

// CreateDiskFromRecord is CreateDisk for the initial record, which may be that of a clone.
func (c *Client) CreateDiskFromRecord(ctx context.Context, disk ids.VMID, record diskrecord.Record, voters []ids.HostID) error {
	sizeBytes, hosts := record.SizeBytes, record.ListHosts()
	if err := replicastore.ValidateSize(sizeBytes); err != nil {
		return err
	}
	if count := len(listDistinctHosts(hosts)); count != len(hosts) || count < 1 || count > diskrecord.TargetReplicaCount {
		return fmt.Errorf("hosts %v are not 1 to %d distinct hosts: %w", hosts, diskrecord.TargetReplicaCount, replicastore.ErrInvalidArgument)
	}
	cleanupContext, cleanup := context.WithoutCancel(ctx), diskprotocol.DeleteRequest{Disk: disk, OnlyIfUnused: true}
	if err := callHosts(ctx, c.node, diskprotocol.PrepareMethod, hosts, diskprotocol.PrepareRequest{Disk: disk, SizeBytes: sizeBytes, GroupHosts: hosts}); err != nil {
		c.deleteReplicas(cleanupContext, hosts, cleanup)
		return fmt.Errorf("create replicas of disk %s: %w", disk, err)
	}
	if err := diskrecord.Type.Create(ctx, c.node.Groups, disk, listDistinctHosts(slices.Concat(voters, hosts)), record); err != nil {
		c.deleteReplicas(cleanupContext, hosts, cleanup)
		cleanupContext, cancel := context.WithTimeout(cleanupContext, diskpeers.GroupTimeout)
		defer cancel()
		return errors.Join(fmt.Errorf("create group of disk %s: %w", disk, err), c.node.Groups.DestroyGroup(cleanupContext, disk.GetGroup(ids.KindDisk)))
	}
	return nil
}

// DeleteDisk deletes the replicas and then the group of disk. It is idempotent. A host that it cannot reach deletes its
// replica when it learns that the group is destroyed. If no group can be found, DeleteDisk deletes the local replica.
func (c *Client) DeleteDisk(ctx context.Context, disk ids.VMID) error {
	request := diskprotocol.DeleteRequest{Disk: disk}
	switch record, err := diskrecord.Type.Propose(ctx, c.node.Groups, disk, diskrecord.MarkDeleted()); {
	case errors.Is(err, multiraft.ErrGroupNotFound), errors.Is(err, multiraft.ErrGroupUnknown):
		return callHosts(ctx, c.node, diskprotocol.DeleteMethod, []ids.HostID{c.node.Transport.GetHost()}, request)
	case err != nil:
		return fmt.Errorf("mark disk %s as deleted: %w", disk, err)
	default:
		c.deleteReplicas(ctx, record.ListHosts(), request)
		return c.node.Groups.DestroyGroup(ctx, disk.GetGroup(ids.KindDisk))
	}
}

// GrowDisk makes disk at least sizeBytes large. It returns placement.ErrNoCapacity if the host of a member, or of a complete
// replica of a closed log, lacks the space. confirmGrowth runs before each attempt to commit, while the space is reserved, and
// its error leaves the disk unchanged. A device keeps the size of its attachment.
func (c *Client) GrowDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, confirmGrowth func() error) error {
	if err := replicastore.ValidateSize(sizeBytes); err != nil {
		return err
	}
	record, err := c.node.ReadAnyRecord(ctx, disk)
	for (err == nil || errors.Is(err, diskrecord.ErrVersionMismatch)) && record.SizeBytes < sizeBytes {
		hosts := slices.DeleteFunc(record.ListHosts(), func(host ids.HostID) bool {
			replica, _ := record.GetReplica(host)
			return !record.Log.HasMember(host) && (record.Log.IsOpen() || !replica.Complete)
		})
		if err = callHosts(ctx, c.node, diskprotocol.ReserveGrowthMethod, hosts, diskprotocol.GrowthRequest{Disk: disk, SizeBytes: sizeBytes}); err == nil {
			err = confirmGrowth()
		}
		if err != nil {
			_ = callHosts(ctx, c.node, diskprotocol.ReserveGrowthMethod, hosts, diskprotocol.GrowthRequest{Disk: disk}) // The reservations also expire.
			break
		}
		record, err = c.node.ProposeToAnyRecord(ctx, disk, diskrecord.Grow(record.GetVersion(), sizeBytes))
	}
	if record.SizeBytes < sizeBytes {
		return fmt.Errorf("grow the disk: %w", err)
	}
	return nil
}

func (c *Client) deleteReplicas(ctx context.Context, hosts []ids.HostID, request diskprotocol.DeleteRequest) {
	if err := callHosts(ctx, c.node, diskprotocol.DeleteMethod, hosts, request); err != nil {
		c.node.Logger.Debug("replicas are left to garbage collection", "disk", request.Disk, "error", err)
	}
}

// callHosts sends request to all hosts concurrently, and joins the errors.
func callHosts[Request any](ctx context.Context, node diskpeers.Node, method transport.Method[Request, struct{}], hosts []ids.HostID, request Request) error {
	return workqueue.RunForEach(hosts, func(host ids.HostID) error {
		_, err := diskpeers.CallHost(ctx, node, method, host, request)
		return err
	})
}

// listDistinctHosts keeps the order of hosts.
func listDistinctHosts(hosts []ids.HostID) (distinct []ids.HostID) {
	for _, host := range hosts {
		if !slices.Contains(distinct, host) {
			distinct = append(distinct, host)
		}
	}
	return distinct
}
