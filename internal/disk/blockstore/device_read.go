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
	"evac/internal/network/linksched"
)

const (
	// maxReadBlockCount bounds one request to a replica.
	maxReadBlockCount = 64
	readTimeout       = 10 * time.Second
	readRetryInterval = 50 * time.Millisecond
	// stalledReadTime is the duration from which a read casts doubt on its replica's storage.
	stalledReadTime = 2 * time.Second
	// stalledHostTimeout is how long such a replica is read last.
	stalledHostTimeout = 10 * time.Minute
)

// ReadAt fills data with the last acknowledged value of each block, or with zeros if there is
// none. It returns ErrCorrupt if a block is corrupt on every complete replica and no former one repairs it.
// It waits while the only copies of a block cannot be read.
func (d *Device) ReadAt(ctx context.Context, data []byte, offset int64) error {
	if err := d.validateRange(offset, int64(len(data))); err != nil {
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
	// No former replica under exhaustedVersion can supply more.
	var exhaustedVersion diskrecord.Version
	for start := time.Now(); ; {
		record, acknowledged := d.getState()
		hosts, corruptCounts := d.orderReadHosts(record), make([]int, count)
		for _, host := range hosts {
			received, ok := d.readReplica(ctx, host, readRequest{Disk: d.disk, First: first, Count: count}, acknowledged)
			if !ok {
				continue
			}
			isComplete := true
			for position := range received {
				if blocks != nil && blocks[position].IsIntact() {
					received[position] = blocks[position]
				} else if received[position].Corrupt {
					corruptCounts[position]++
				}
				isComplete = isComplete && received[position].IsIntact()
			}
			if blocks = received; isComplete {
				break
			}
		}
		if blocks != nil && !slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return !block.IsIntact() }) {
			return blocks, nil
		}
		if position := slices.Index(corruptCounts, len(hosts)); position >= 0 {
			mayBeRepaired := len(record.FormerHosts) > 0 && record.GetVersion() != exhaustedVersion && time.Since(start) < lossTimeout
			if !mayBeRepaired && len(record.ListTailHolders()) == 0 {
				return nil, fmt.Errorf("disk %s: block %d on hosts %v: %w", d.disk, first+int64(position), hosts, ErrCorrupt)
			}
			if mayBeRepaired && d.store.repairFromFormerHosts(ctx, d.disk, record) {
				exhaustedVersion = record.GetVersion()
			}
			_, _ = d.refreshRecord() // The next round stops a stale device.
		}
		if err := d.waitForReadRetry(ctx); err != nil {
			return nil, err
		}
	}
}

// waitForReadRetry runs a round, which removes the replicas that failed or detects that the device is stale.
func (d *Device) waitForReadRetry(ctx context.Context) error {
	if err := waitUntilClosed(ctx, d.readCtx, d.requestRound()); err != nil {
		return err
	}
	_ = workqueue.Sleep(ctx, readRetryInterval) // It fails only if ctx has ended.
	return ctx.Err()
}

// orderReadHosts prefers the local host, then the local zone, and spares leaving hosts.
func (d *Device) orderReadHosts(record diskrecord.Record) []ids.HostID {
	s := d.store
	local, _ := s.config.Members.GetMember(s.host)
	d.mu.Lock()
	stalledHosts := d.stalledHosts
	if time.Since(d.stallTime) > stalledHostTimeout {
		stalledHosts = nil
	}
	d.mu.Unlock()
	getCost := func(host ids.HostID) int {
		member, _ := s.config.Members.GetMember(host)
		switch {
		case slices.Contains(stalledHosts, host):
			return 4 + slices.Index(stalledHosts, host)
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
	// A backed replica may have to wait for the object store.
	full := filterHosts(hosts, func(host ids.HostID) bool {
		replica, _ := record.GetReplica(host)
		return !replica.IsBacked()
	})
	return append(full, subtractHosts(hosts, full...)...)
}

// readReplica returns false unless host has a complete replica with every acknowledged batch.
func (d *Device) readReplica(ctx context.Context, host ids.HostID, request readRequest, acknowledged diskrecord.Stamp) ([]replicastore.Block, bool) {
	ctx, cancelRead := d.store.cancelOnSuspicion(ctx, host)
	defer cancelRead()
	defer context.AfterFunc(d.ctx, cancelRead)()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	stallTimer := time.AfterFunc(stalledReadTime, func() { d.handleStalledRead(host) })
	status, blocks, err := fetchBlocks[replicastore.Status](ctx, d.store, readMethod, host, request)
	stallTimer.Stop()
	_ = d.store.waitForLink(ctx, linksched.Ingress, host, d.disk, blocks) // The blocks are valid even if the wait ends early.
	return blocks, err == nil && int64(len(blocks)) == request.Count && canServeReads(status, acknowledged)
}

// handleStalledRead sends an empty batch, whose round removes a replica that cannot store it. A probe is answered from memory.
func (d *Device) handleStalledRead(host ids.HostID) {
	d.mu.Lock()
	d.stalledHosts, d.stallTime = append(subtractHosts(filterHosts(d.stalledHosts, d.record.HasReplica), host), host), time.Now()
	d.mu.Unlock()
	_ = d.submitWrites(d.ctx, pendingWrite{}) // It fails only with the device.
}

func canServeReads(status replicastore.Status, acknowledged diskrecord.Stamp) bool {
	return !status.Rebuilding && !status.Progress.IsBefore(acknowledged)
}
