package hostcontrol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
)

// recordedDisks follows the disks whose records name the local host. Neither the local files nor the
// local Raft replicas can tell: a volume can be missing, and votes move before the copies do.
type recordedDisks struct {
	groups      *multiraft.Node
	host        ids.HostID
	unsubscribe func()
	// localQueue reads the local replica of a disk group, and remoteQueue a group that has moved away.
	localQueue, remoteQueue *workqueue.Queue[ids.VMID]
	// disks has a key for each disk whose last known record names host.
	disks sync.Map
}

func startRecordedDisks(config Config) *recordedDisks {
	d := &recordedDisks{groups: config.Groups, host: config.Transport.GetHost()}
	d.localQueue, d.remoteQueue = workqueue.New(config.Logger, d.readLocalRecord), workqueue.New(config.Logger, d.readRemoteRecord)
	d.unsubscribe = d.groups.OnChange(ids.KindDisk, func(group ids.GroupID) { d.localQueue.Add(ids.VMID(group.Key)) })
	for _, info := range d.groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindDisk {
			d.followDisk(ids.VMID(info.Group.Key))
		}
	}
	return d
}

// followDisk assumes that the record of disk names the host, until it has been read.
func (d *recordedDisks) followDisk(disk ids.VMID) {
	d.disks.Store(disk, nil)
	d.localQueue.Add(disk)
}

func (d *recordedDisks) listDisks() (disks []ids.VMID) {
	for key := range d.disks.Range {
		disks = append(disks, key.(ids.VMID))
	}
	return disks
}

func (d *recordedDisks) stopFollowing() {
	d.unsubscribe()
	d.localQueue.Close()
	d.remoteQueue.Close()
}

func (d *recordedDisks) readLocalRecord(_ context.Context, disk ids.VMID) error {
	record, _, isLocal := diskrecord.Type.GetLocal(d.groups, disk)
	switch _, isRecorded := d.disks.Load(disk); {
	case isLocal && d.isHolder(record):
		d.disks.Store(disk, nil)
	case isLocal:
		d.disks.Delete(disk)
	case isRecorded:
		d.remoteQueue.Add(disk)
	}
	return nil
}

func (d *recordedDisks) isHolder(record diskrecord.Record) bool {
	return !record.Deleted && record.HasReplica(d.host)
}

// readRemoteRecord returns an error while the record may name the host, so that the queue tries again.
func (d *recordedDisks) readRemoteRecord(ctx context.Context, disk ids.VMID) error {
	if _, isLocal := d.groups.GetLocalInfo(disk.GetGroup(ids.KindDisk)); isLocal {
		return nil
	}
	if !d.confirmRemoval(ctx, disk) {
		return fmt.Errorf("the record of disk %s may still name this host", disk)
	}
	d.disks.Delete(disk)
	d.localQueue.Add(disk) // The group may have returned during the read.
	return nil
}

// confirmRemoval reports whether a linearizable read shows that the disk has no replica on the host.
func (d *recordedDisks) confirmRemoval(ctx context.Context, disk ids.VMID) bool {
	ctx, cancel := context.WithTimeout(ctx, shutdownCallTimeout)
	defer cancel()
	record, err := diskrecord.Type.Read(ctx, d.groups, disk)
	return errors.Is(err, multiraft.ErrGroupNotFound) || err == nil && !d.isHolder(record)
}

// countWithoutFiles counts the recorded disks that are not among replicas, and reads their records again.
func (d *recordedDisks) countWithoutFiles(replicas []ids.VMID) (diskCount int) {
	for _, disk := range d.listDisks() {
		if !slices.Contains(replicas, disk) {
			diskCount++
			d.remoteQueue.Add(disk)
		}
	}
	return diskCount
}

// isNeeded reports whether a disk needs the leaving host, which has the files of replicas.
func (c *Controller) isNeeded(replicas []ids.VMID) bool {
	return c.recordedDisks.countWithoutFiles(replicas)+len(replicas) > 0
}

// shouldRenounceVotes reports whether a leaving host asks its groups to go on with fewer than three voters. Only a drained host of
// three does, as the last step of its release. A revoked one keeps its votes until just before its deadline.
func shouldRenounceVotes(status Status, stayingAgentCount int) bool {
	return status.isFreeOfData && !status.Revoked && stayingAgentCount == minStayingHostCount
}

// announceVotes tells the leaders of the local groups whether the host, which has been leaving from since on, renounces its votes.
func (c *Controller) announceVotes(status Status, since time.Time) {
	staying := slices.DeleteFunc(c.listOtherAgents(), func(member membership.Member) bool { return !c.isStayingPeer(member.ID) })
	c.runWhileLeaving(since, func() {
		c.Members.UpdateLocal(func(member *membership.Member) { member.RenouncesVotes = shouldRenounceVotes(status, len(staying)) })
	})
}
