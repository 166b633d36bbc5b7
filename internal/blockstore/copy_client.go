package blockstore

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"

	"evac/internal/blockstore/replicastore"
	"evac/internal/driver"
)

const (
	extentBytes = replicastore.ExtentBlockCount * driver.BlockSize
	// copyPipelineDepth is the number of extents that are requested but not yet received.
	copyPipelineDepth = 8
	// installBlockCount is the number of copied blocks from which they are journaled together.
	installBlockCount = 384
)

// copier pulls the blocks in which a rebuilding replica differs from a source.
type copier struct {
	worker     *replicaWorker
	connection net.Conn
	replica    *replicastore.Replica
	// generation is that of the local replica when the copy began.
	generation uint64
	// reportRemaining receives an estimate of the bytes left, before each extent.
	reportRemaining func(byteCount int64)
}

func (c *copier) copyDifferences(ctx context.Context) error {
	for first := int64(0); first < c.replica.GetExtentCount(); {
		extents, end, err := c.compareDigests(first)
		if err != nil {
			return err
		}
		// The rest of the disk is assumed to differ as densely as this part.
		laterCount := int64(len(extents)) * (c.replica.GetExtentCount() - end) / (end - first)
		if err := c.copyExtents(ctx, extents, laterCount); err != nil {
			return err
		}
		first = end
	}
	return nil
}

// compareDigests returns the differing extents from first up to end, which it chooses.
func (c *copier) compareDigests(first int64) (extents []int64, end int64, err error) {
	if err := writeFrame(c.connection, copyRequest{Extent: first, ListDigests: true}); err != nil {
		return nil, 0, err
	}
	local, err := c.replica.ListDigests(first, digestPageSize)
	if err != nil {
		return nil, 0, err
	}
	response, err := receiveResponse(c.connection)
	if err != nil {
		return nil, 0, err
	}
	end = c.replica.GetExtentCount()
	differing := make(map[int64]uint64)
	for _, page := range [][]replicastore.ExtentDigest{local, response.Digests} {
		if len(page) >= digestPageSize {
			end = min(end, page[len(page)-1].Extent+1)
		}
		for _, entry := range page {
			if digest, ok := differing[entry.Extent]; ok && digest == entry.Digest {
				delete(differing, entry.Extent)
			} else {
				differing[entry.Extent] = entry.Digest
			}
		}
	}
	if end <= first {
		return nil, 0, fmt.Errorf("digests requested from extent %d end at extent %d", first, end)
	}
	extents = slices.Sorted(maps.Keys(differing))
	return slices.DeleteFunc(extents, func(extent int64) bool { return extent >= end }), end, nil
}

func (c *copier) copyExtents(ctx context.Context, extents []int64, laterCount int64) error {
	var blocks []replicastore.Block
	requestCount := 0
	for position := range extents {
		c.reportRemaining((int64(len(extents)-position) + laterCount) * extentBytes)
		for ; requestCount < min(len(extents), position+copyPipelineDepth); requestCount++ {
			stamps, err := c.replica.ReadStamps(extents[requestCount])
			if err != nil {
				return err
			}
			if err := writeFrame(c.connection, copyRequest{Extent: extents[requestCount], Stamps: stamps}); err != nil {
				return err
			}
		}
		response, err := receiveResponse(c.connection)
		if err != nil {
			if len(blocks) > 0 {
				_ = c.replica.InstallBlocks(ctx, c.generation, blocks) // It only saves the next attempt work.
			}
			return err
		}
		for _, block := range response.Blocks {
			c.worker.store.copiedBytes.Add(int64(len(block.Data)))
			c.worker.copiedBytes.Add(int64(len(block.Data)))
		}
		blocks = append(blocks, response.Blocks...)
		if len(blocks) >= installBlockCount || position == len(extents)-1 {
			if err := c.replica.InstallBlocks(ctx, c.generation, blocks); err != nil {
				return err
			}
			c.worker.store.reportCorruptBlocks(c.replica.GetDisk(), blocks)
			blocks = nil
		}
	}
	return nil
}
