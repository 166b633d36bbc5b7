package diskclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

const (
	// maxReadBlockCount bounds one request to a replica.
	maxReadBlockCount = 64
	// The timeout of a request doubles between these bounds with each pass over the replicas.
	minReadTimeout = 2 * time.Second
	maxReadTimeout = 32 * time.Second
	// stalledHostLifetime is how long a replica is read last after a timeout.
	stalledHostLifetime = 10 * time.Minute
	// unprovenBlockTimeout is how long all replicas must deny a proof of a block before its read fails.
	unprovenBlockTimeout = 30 * time.Second
)

// Range is a range of bytes of a disk.
type Range struct{ Offset, Length int64 }

// ReadAt fills data with the last committed value of each block, or with zeros if there is none. It returns
// diskprotocol.ErrCorrupt if no replica can supply a block, and each has answered or has long failed. Otherwise it waits.
func (d *Device) ReadAt(ctx context.Context, data []byte, offset int64) error {
	if err := d.validateRange(offset, int64(len(data))); err != nil {
		return err
	}
	defer d.logSlowRequest("read", d.waits.getTotals())
	if err := d.WaitUntilReady(ctx); err != nil {
		return err
	}
	// A round that starts now proves that no takeover had completed when the read began.
	confirmed := d.queue.requestRound()
	for chunk := range slices.Chunk(data, maxReadBlockCount*blockSize) {
		if err := d.readChunk(ctx, chunk, offset/blockSize); err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	return waitUntilClosed(ctx, d.readContext, confirmed)
}

// readChunk combines the proven blocks of as many replicas as necessary. From the second pass on, each fills them first.
func (d *Device) readChunk(ctx context.Context, data []byte, first int64) error {
	isServed := make([]bool, len(data)/blockSize)
	request := diskprotocol.ReadRequest{Disk: d.disk, First: first, Count: int64(len(isServed)), BranchID: d.getRecord().GetBranchID()}
	for timeout, denialTime := minReadTimeout, time.Now(); ; timeout = min(2*timeout, maxReadTimeout) {
		hosts, isCorrupt := d.listReadHosts(), make([]bool, len(isServed))
		var silentHosts []ids.HostID
		request.FailedHosts = slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool { return !d.client.node.Hosts.GetState(host).IsFailed() })
		for _, host := range hosts {
			request.Committed = d.getProgress().Final
			blocks, err := d.fetchBlocks(ctx, host, request, timeout)
			if err != nil {
				silentHosts = append(silentHosts, host)
				continue
			}
			for position, block := range blocks {
				if isCorrupt[position] = isCorrupt[position] || block.Corrupt; block.IsIntact() && !isServed[position] {
					destination := data[position*blockSize:][:blockSize]
					clear(destination[copy(destination, block.Data):])
					isServed[position] = true
				}
			}
			if !slices.Contains(isServed, false) {
				return nil
			}
		}
		if !request.MustFill {
			request.MustFill = true
			continue
		}
		// The round detects a later writer, which may have moved the disk to other hosts.
		if err := d.waitForReadRetry(ctx); err != nil {
			return err
		}
		position := slices.Index(isServed, false)
		mayHaveBlock := func(host ids.HostID) bool {
			return !slices.Contains(hosts, host) || slices.Contains(silentHosts, host) && !slices.Contains(request.FailedHosts, host)
		}
		if slices.ContainsFunc(d.getRecord().ListHosts(), mayHaveBlock) || len(request.FailedHosts) > 0 && !d.lacksOnlySingleBlocks(ctx) {
			denialTime = time.Now()
		} else if isCorrupt[position] && len(request.FailedHosts) == 0 || time.Since(denialTime) >= unprovenBlockTimeout {
			return fmt.Errorf("disk %s: block %d on hosts %v: %w", d.disk, first+int64(position), hosts, diskprotocol.ErrCorrupt)
		}
	}
}

// lacksOnlySingleBlocks reports whether a replica that answers has all but a few damaged blocks. The disk is then never reported
// lost, so only an error ends their reads.
func (d *Device) lacksOnlySingleBlocks(ctx context.Context) bool {
	statuses, _ := d.client.node.PollReplicas(ctx, d.getRecord(), diskprotocol.StatusRequest{Disk: d.disk}, nil)
	for _, status := range statuses {
		if status.HoleCount == 0 || status.HasOnlyShortHoles {
			return true
		}
	}
	return false
}

func (d *Device) waitForReadRetry(ctx context.Context) error {
	if err := waitUntilClosed(ctx, d.readContext, d.queue.requestRound()); err != nil {
		return err
	}
	return workqueue.Sleep(ctx, retryInterval)
}

// fetchBlocks returns request.Count blocks, of which the intact ones have been committed by this device or before it.
func (d *Device) fetchBlocks(ctx context.Context, host ids.HostID, request diskprotocol.ReadRequest, timeout time.Duration) ([]replicastore.Block, error) {
	response, err := d.callReadMethod(ctx, host, request, timeout)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		d.readOrder.recordStall(host)
		d.watchStalledReplica(host, request)
	}
	if err != nil {
		return nil, err
	}
	_, blocks, err := replicastore.DecodeMessage[diskprotocol.ReadResponse](response)
	if err != nil {
		return nil, err
	}
	committed := d.getProgress().Final
	if int64(len(blocks)) != request.Count || slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return block.IsIntact() && committed.IsBefore(block.Stamp) }) {
		return nil, fmt.Errorf("host %s has returned %d of %d blocks, or one after the commit point %s", host, len(blocks), request.Count, committed)
	}
	return blocks, nil
}

// ListAllocatedRanges returns, in ascending order, the parts of the given range outside which every byte is zero. Their
// unit is the extent. It reads no blocks.
func (d *Device) ListAllocatedRanges(ctx context.Context, offset, length int64) (ranges []Range, err error) {
	if err := d.validateRange(offset, length); err != nil {
		return nil, err
	}
	if err := d.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	const extentBytes = replicastore.ExtentBytes
	limit := offset + length
	for extent, endExtent := offset/extentBytes, (limit+extentBytes-1)/extentBytes; extent < endExtent && length > 0; {
		response, err := d.fetchAllocation(ctx, diskprotocol.AllocationRequest{Disk: d.disk, FirstExtent: extent, EndExtent: endExtent, BranchID: d.getRecord().GetBranchID()})
		if err != nil {
			return nil, err
		}
		for _, allocated := range response.Extents {
			start, end := max(allocated*extentBytes, offset), min((allocated+1)*extentBytes, limit)
			if last := len(ranges) - 1; last >= 0 && ranges[last].Offset+ranges[last].Length == start {
				ranges[last].Length += end - start
			} else {
				ranges = append(ranges, Range{start, end - start})
			}
		}
		extent = response.EndExtent
	}
	// A later writer's discards would be in the answers, so this round must follow them.
	return ranges, waitUntilClosed(ctx, d.readContext, d.queue.requestRound())
}

func (d *Device) fetchAllocation(ctx context.Context, request diskprotocol.AllocationRequest) (diskprotocol.AllocationResponse, error) {
	for {
		request.Committed = d.getProgress().Final
		for _, host := range d.listReadHosts() {
			response, err := diskpeers.CallHost(ctx, d.client.node, diskprotocol.AllocationMethod, host, request)
			if err == nil && response.EndExtent > request.FirstExtent {
				return response, nil
			}
		}
		if err := d.waitForReadRetry(ctx); err != nil {
			return diskprotocol.AllocationResponse{}, err
		}
	}
}

// listReadHosts returns all replicas. The order only saves time and traffic: any replica with a proof may serve a block.
func (d *Device) listReadHosts() []ids.HostID {
	node, record := d.client.node, d.getRecord()
	local, _ := node.Hosts.Members.GetMember(node.Transport.GetHost())
	computeCost := func(replica diskrecord.Replica) (cost int) {
		state := node.Hosts.GetState(replica.Host)
		member, _ := node.Hosts.Members.GetMember(replica.Host)
		for _, hasDrawback := range [...]bool{
			state.IsSuspect(), d.readOrder.hasStalled(replica.Host), !record.Log.HasMember(replica.Host), !replica.Complete,
			replica.Host != local.ID, state.IsLeaving(), member.Zone != local.Zone,
		} {
			if cost *= 2; hasDrawback {
				cost++
			}
		}
		return cost
	}
	ordered := diskrecord.Record{Replicas: slices.SortedStableFunc(slices.Values(record.Replicas), func(a, b diskrecord.Replica) int {
		return cmp.Compare(computeCost(a), computeCost(b))
	})}
	return ordered.ListHosts()
}
