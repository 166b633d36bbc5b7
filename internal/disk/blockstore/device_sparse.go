package blockstore

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskclient"
)

// Range is a range of bytes of a disk.
type Range = diskclient.Range

// ListAllocatedRanges returns, in ascending order, the parts of the given range outside which every
// byte is zero. Their unit is the extent. It reads no blocks.
func (d *Device) ListAllocatedRanges(ctx context.Context, offset, length int64) ([]Range, error) {
	if err := d.validateRange(offset, length); err != nil {
		return nil, err
	}
	if err := d.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	for {
		record, acknowledged := d.getState()
		for _, host := range d.orderReadHosts(record) {
			if ranges, ok := d.listReplicaRanges(ctx, host, Range{Offset: offset, Length: length}, acknowledged); ok {
				// The round ends after every batch that the replica had, and proves that the device is not fenced.
				return ranges, waitUntilClosed(ctx, d.readCtx, d.requestRound())
			}
		}
		if err := d.waitForReadRetry(ctx); err != nil {
			return nil, err
		}
	}
}

// listReplicaRanges returns false unless host has a complete replica with every acknowledged batch.
func (d *Device) listReplicaRanges(ctx context.Context, host ids.HostID, within Range, acknowledged diskrecord.Stamp) (ranges []Range, ok bool) {
	limit := within.Offset + within.Length
	for summary, err := range d.store.fetchSummaries(ctx, host, d.disk, within.Offset/extentBytes, (limit+extentBytes-1)/extentBytes, diskrecord.Stamp{}) {
		if err != nil || !canServeReads(summary.Status, acknowledged) {
			return nil, false
		}
		for _, listed := range summary.Extents {
			start, end, last := max(listed.Extent*extentBytes, within.Offset), min((listed.Extent+1)*extentBytes, limit), len(ranges)-1
			switch {
			case listed.IsZero() || start >= end:
			case last >= 0 && ranges[last].Offset+ranges[last].Length == start:
				ranges[last].Length += end - start
			default:
				ranges = append(ranges, Range{Offset: start, Length: end - start})
			}
		}
	}
	return ranges, true
}
