package blockstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

const (
	// maxReadBlockCount bounds one request to a replica.
	maxReadBlockCount = 64
	readTimeout       = 10 * time.Second
	readRetryInterval = 50 * time.Millisecond
)

// ReadAt fills data with the last acknowledged value of each block, or with zeros if there is
// none. It returns ErrCorrupt if a block fails its checksum on every complete replica.
func (d *Device) ReadAt(ctx context.Context, data []byte, offset int64) error {
	if err := d.validateRange(data, offset); err != nil {
		return err
	}
	if err := d.WaitUntilReady(ctx); err != nil {
		return err
	}
	// A round that starts now proves that no later owner had attached when the read began.
	confirmed := d.requestRound()
	var latest diskrecord.Stamp
	for chunk := range slices.Chunk(data, maxReadBlockCount*blockSize) {
		blocks, err := d.readBlocks(ctx, offset/blockSize, int64(len(chunk)/blockSize))
		if err != nil {
			return err
		}
		for position, block := range blocks {
			destination := chunk[position*blockSize : (position+1)*blockSize]
			clear(destination[copy(destination, block.Data):])
			if latest.IsBefore(block.Stamp) {
				latest = block.Stamp
			}
		}
		offset += int64(len(chunk))
	}
	for {
		if err := waitUntilClosed(ctx, d.readCtx, confirmed); err != nil {
			return err
		}
		// A value from the batch in flight could still be discarded by a takeover.
		if _, acknowledged := d.getState(); !acknowledged.IsBefore(latest) {
			return nil
		}
		confirmed = d.requestRound()
	}
}

// readBlocks combines the intact blocks of as many complete replicas as necessary.
func (d *Device) readBlocks(ctx context.Context, first, count int64) ([]replicastore.Block, error) {
	var blocks []replicastore.Block
	isCorrupt := func(block replicastore.Block) bool { return block.Corrupt }
	for {
		record, acknowledged := d.getState()
		hosts, answerCount := d.orderReadHosts(record), 0
		for _, host := range hosts {
			received, ok := d.readReplica(ctx, host, readRequest{Disk: d.disk, First: first, Count: count}, acknowledged)
			if !ok {
				continue
			}
			answerCount++
			for position, block := range blocks {
				if !block.Corrupt {
					received[position] = block
				}
			}
			if blocks = received; !slices.ContainsFunc(blocks, isCorrupt) {
				return blocks, nil
			}
		}
		if answerCount == len(hosts) {
			index := first + int64(slices.IndexFunc(blocks, isCorrupt))
			return nil, fmt.Errorf("disk %s: block %d on hosts %v: %w", d.disk, index, hosts, ErrCorrupt)
		}
		// The round removes the replicas that failed, or detects that the device is stale.
		if err := waitUntilClosed(ctx, d.readCtx, d.requestRound()); err != nil {
			return nil, err
		}
		if workqueue.Sleep(ctx, readRetryInterval) != nil {
			return nil, ctx.Err()
		}
	}
}

// orderReadHosts prefers the local host, then the local zone, and spares leaving hosts.
func (d *Device) orderReadHosts(record diskrecord.Record) []ids.HostID {
	s := d.store
	local, _ := s.config.Members.GetMember(s.host)
	getCost := func(host ids.HostID) int {
		member, _ := s.config.Members.GetMember(host)
		switch {
		case host == s.host:
			return 0
		case s.isLeaving(host):
			return 3
		case member.Zone == local.Zone:
			return 1
		}
		return 2
	}
	hosts := record.ListCompleteHosts()
	slices.SortStableFunc(hosts, func(a, b ids.HostID) int { return getCost(a) - getCost(b) })
	return hosts
}

// readReplica returns false unless host has a complete replica with every acknowledged batch.
func (d *Device) readReplica(ctx context.Context, host ids.HostID, request readRequest, acknowledged diskrecord.Stamp) ([]replicastore.Block, bool) {
	ctx, cancelRead := d.store.cancelOnSuspicion(ctx, host)
	defer cancelRead()
	defer context.AfterFunc(d.ctx, cancelRead)()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, err := readMethod.Call(ctx, d.store.config.Transport, host, request)
	return response.Blocks, err == nil && int64(len(response.Blocks)) == request.Count &&
		!response.Status.Rebuilding && !response.Status.Progress.IsBefore(acknowledged)
}
