package blockstore

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Range is a range of bytes of a disk.
type Range struct{ Offset, Length int64 }

type allocationResponse struct {
	Extents []int64
	Status  replicastore.Status
}

var allocationMethod = transport.Method[readRequest, allocationResponse]{Name: "disk.v1.allocation", Class: linksched.ClassGuestIO}

func (s *Store) handleAllocation(_ context.Context, _ ids.HostID, request readRequest) (response allocationResponse, err error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return response, err
	}
	response.Status, err = replica.GetStatus()
	for extent, ok := replica.FindAllocatedExtent(request.First); ok && extent < request.First+request.Count; extent, ok = replica.FindAllocatedExtent(extent + 1) {
		response.Extents = append(response.Extents, extent)
	}
	return response, err
}

// ListAllocatedRanges returns, in ascending order, the parts of the given range outside which every byte is zero.
func (d *Device) ListAllocatedRanges(ctx context.Context, offset, length int64) (ranges []Range, err error) {
	if err := d.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	for {
		record, acknowledged := d.getState()
		for _, host := range d.orderReadHosts(record) {
			response, err := callHost(ctx, d.store, allocationMethod, host, readRequest{Disk: d.disk, First: offset / extentBytes, Count: length/extentBytes + 2})
			if err != nil || response.Status.Rebuilding || response.Status.Progress.IsBefore(acknowledged) {
				continue
			}
			for _, extent := range response.Extents {
				start, end := max(extent*extentBytes, offset), min((extent+1)*extentBytes, offset+length)
				if last := len(ranges) - 1; last >= 0 && ranges[last].Offset+ranges[last].Length == start {
					ranges[last].Length += end - start
				} else if start < end {
					ranges = append(ranges, Range{start, end - start})
				}
			}
			return ranges, waitUntilClosed(ctx, d.readCtx, d.requestRound())
		}
		if err := waitUntilClosed(ctx, d.readCtx, d.requestRound()); err != nil {
			return nil, err
		}
		if err := workqueue.Sleep(ctx, readRetryInterval); err != nil {
			return nil, err
		}
	}
}

// DiscardRange returns nil when the range is durably zero on every replica.
func (d *Device) DiscardRange(ctx context.Context, offset, length int64) error {
	ranges, err := d.ListAllocatedRanges(ctx, offset, length)
	for _, allocated := range ranges {
		for start, end := allocated.Offset, allocated.Offset+allocated.Length; start < end && err == nil; start += extentBytes {
			err = d.WriteAt(ctx, make([]byte, min(extentBytes, end-start)), start)
		}
	}
	return err
}
