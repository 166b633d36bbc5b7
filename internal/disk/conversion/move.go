package conversion

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// No fill can read an unconverted replica, and converting one would decide its last batches. So a revoked host moves the replica as it
// is. The duplicate replaces the original in the record, and gives the same report. The source keeps its files, as an unlisted copy.
// Only that replacement needs the disk's group. Without a majority the duplicate has State.IsUnconfirmed and stays unlisted. It
// supplies blocks to a conversion or a recovery, but says nothing about the end of the history.

// partTimeout bounds the transfer of one part, which may wait for the link behind other last copies.
const partTimeout = time.Minute

var (
	// moveMethod returns when the receiver durably has a duplicate of the sender's replica.
	moveMethod = transport.Method[moveRequest, struct{}]{Name: "disk.v4.conversion_move", Class: linksched.ClassControl}
	// partMethod takes a partRequest, and returns a replicastore.EncodeMessage of a replicastore.ReplicaPart.
	partMethod = transport.RawMethod{Name: "disk.v4.conversion_part", Class: linksched.ClassUrgentRepair}
)

type moveRequest struct {
	Disk      ids.VMID           `cbor:"1,keyasint"`
	SizeBytes int64              `cbor:"2,keyasint"`
	State     replicastore.State `cbor:"3,keyasint,omitzero"`
}

type partRequest struct {
	Disk        ids.VMID `cbor:"1,keyasint"`
	FirstExtent int64    `cbor:"2,keyasint,omitempty"`
}

// replicaMove is the progress of the move of one replica.
type replicaMove struct {
	// target is zero until a host has a duplicate.
	target ids.HostID
	// lacksRecord means that the last read of the record has failed. isUnconfirmed means that target got its duplicate after such a read.
	lacksRecord, isUnconfirmed bool
	// watches has the host that receives or has the duplicate.
	watches diskpeers.Watches
}

// saveReplica performs the remaining steps of move if the local host is revoked. The next attempt repeats a failed one.
func (c *Converter) saveReplica(disk ids.VMID, move *replicaMove) {
	node := c.config.Node
	if node.Hosts.GetState(node.Transport.GetHost()).Departure != hoststate.Terminating {
		return
	}
	if err := c.moveReplica(disk, move); err != nil {
		node.Logger.Warn("an unconverted disk replica has not left its revoked host yet", "disk", disk, "error", err)
	}
}

func (c *Converter) moveReplica(disk ids.VMID, move *replicaMove) error {
	node, host := c.config.Node, c.config.Node.Transport.GetHost()
	replica, err := c.config.Engine.GetReplica(disk)
	if err != nil {
		return err
	}
	report, err := c.handleReport(c.ctx, host, disk)
	if err != nil {
		return err
	}
	request := moveRequest{Disk: disk, SizeBytes: replica.GetSizeBytes(), State: report.State}
	needsTarget := move.target == 0 || node.Hosts.GetState(move.target).IsFailed()
	if move.lacksRecord {
		if stored, _, _ := diskrecord.Type.GetLocal(node.Groups, disk); needsTarget {
			request.State.IsUnconfirmed, move.isUnconfirmed = true, true
			move.target, err = c.duplicateReplica(request, stored, &move.watches)
		}
		return err
	}
	record, err := node.ReadRecord(c.ctx, disk)
	if err == nil && (needsTarget || move.isUnconfirmed && record.HasReplica(host)) {
		var target ids.HostID
		if target, err = c.duplicateReplica(request, record, &move.watches); err == nil {
			move.target, move.isUnconfirmed = target, false
			record, err = node.ReadRecord(c.ctx, disk)
		}
	}
	// The high-water mark does not move, so a duplicate of a replica that it exposes must stay unlisted.
	if err == nil && !record.Log.IsEnabled && record.HasReplica(host) && !report.isBehindHighWaterMark() {
		_, err = node.ProposeCommand(c.ctx, disk, diskrecord.MoveUnconverted(record.GetVersion(), host, move.target))
	}
	return err
}

// duplicateReplica returns the first of the ranked hosts that has completed request.
func (c *Converter) duplicateReplica(request moveRequest, record diskrecord.Record, watches *diskpeers.Watches) (_ ids.HostID, err error) {
	node := c.config.Node
	lifetime := node.Hosts.GetState(node.Transport.GetHost()).GetRemainingLifetime(time.Now())
	err = placement.ErrNoCapacity
	for _, target := range c.config.RankHosts(c.ctx, placement.DiskRequest{
		Disk: request.Disk, SizeBytes: request.SizeBytes, Excluded: slices.Concat(record.ListHosts(), []ids.HostID{node.Transport.GetHost()}),
		TimeToDeadline: lifetime, MinLifetime: placement.ComputeMinLifetime([]time.Duration{lifetime}, 1),
	}) {
		watches.SetHosts(node.Hosts.Liveness, []ids.HostID{target})
		ctx, cancel := node.LimitCall(c.ctx, target, hoststate.UnlimitedLifetime)
		_, err = moveMethod.Call(ctx, node.Transport, target, request)
		if cancel(); err == nil {
			return target, nil
		}
	}
	return 0, err
}

func (c *Converter) handlePart(_ context.Context, _ ids.HostID, payload []byte) ([]byte, error) {
	request, err := wire.Decode[partRequest](payload)
	if err != nil {
		return nil, err
	}
	replica, err := c.config.Engine.GetReplica(request.Disk)
	if err != nil {
		return nil, err
	}
	part, err := replica.ReadPart(request.FirstExtent)
	return replicastore.EncodeMessage(part, part.Blocks), err
}

// handleMove leaves the deletion of an unfinished duplicate to convertReplica.
func (c *Converter) handleMove(ctx context.Context, source ids.HostID, request moveRequest) (struct{}, error) {
	result := make(chan error, 1)
	_, err := c.config.Engine.GetReplica(request.Disk)
	if err == nil || !c.startReplicaConversion(request.Disk, func() { result <- c.receiveReplica(ctx, source, request) }) {
		return struct{}{}, fmt.Errorf("disk %s: %w", request.Disk, diskprotocol.ErrDiskExists)
	}
	return struct{}{}, <-result
}

// receiveReplica stores each part while it fetches the next.
func (c *Converter) receiveReplica(ctx context.Context, source ids.HostID, request moveRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	replica, err := c.config.Engine.CreateArrivingReplica(ctx, request.Disk, request.SizeBytes)
	if err != nil {
		return err
	}
	c.config.TrackReplica(request.Disk)
	stores, storeContext := errgroup.WithContext(ctx)
	stores.SetLimit(1)
	for extent := int64(0); extent != coverage.EndOfDisk; {
		part, err := c.fetchPart(storeContext, source, partRequest{Disk: request.Disk, FirstExtent: extent})
		if err != nil {
			return errors.Join(stores.Wait(), err)
		}
		stores.Go(func() error { return replica.StorePart(storeContext, part) })
		extent = part.EndExtent
	}
	if err := stores.Wait(); err != nil {
		return err
	}
	return replica.FinishArrival(ctx, request.State)
}

func (c *Converter) fetchPart(ctx context.Context, source ids.HostID, request partRequest) (replicastore.ReplicaPart, error) {
	ctx, cancel := c.config.Node.LimitCall(ctx, source, partTimeout)
	defer cancel()
	response, err := partMethod.Call(ctx, c.config.Node.Transport, source, wire.Encode(request))
	if err != nil {
		return replicastore.ReplicaPart{}, err
	}
	part, blocks, err := replicastore.DecodeMessage[replicastore.ReplicaPart](response)
	part.Blocks = blocks
	return part, err
}
