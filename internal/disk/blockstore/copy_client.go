package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"evac/internal/disk/replicastore"
	"evac/internal/vm/driver"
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
	// claimExtent is that of the copyPass.
	claimExtent func(extent int64) bool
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

// copyExtents receives blocks while the previous ones are journaled. Nothing is stored after it returns.
func (c *copier) copyExtents(ctx context.Context, extents []int64, laterCount int64) (err error) {
	var (
		blocks       []replicastore.Block
		installation errgroup.Group
	)
	// After an error, the remaining blocks only save the next attempt work.
	defer func() { err = errors.Join(err, installation.Wait(), c.installBlocks(ctx, blocks)) }()
	depth := copyPipelineDepth
	if c.claimExtent != nil {
		depth = 1 // A source that turns out to be busy then delays only one extent.
	}
	for pendingCount := 0; ; pendingCount, depth = pendingCount-1, min(depth+1, copyPipelineDepth) {
		for ; len(extents) > 0 && pendingCount < depth; extents = extents[1:] {
			if c.claimExtent != nil && !c.claimExtent(extents[0]) {
				continue
			}
			stamps, err := c.replica.ReadStamps(extents[0])
			if err != nil {
				return err
			}
			if err := writeFrame(c.connection, copyRequest{Extent: extents[0], Stamps: stamps}); err != nil {
				return err
			}
			pendingCount++
		}
		if pendingCount == 0 {
			return nil
		}
		c.reportRemaining((int64(len(extents)+pendingCount) + laterCount) * extentBytes)
		response, err := receiveResponse(c.connection)
		if err != nil {
			return err
		}
		for _, block := range response.Blocks {
			c.worker.store.copiedBytes.Add(int64(len(block.Data)))
			c.worker.copiedBytes.Add(int64(len(block.Data)))
		}
		if blocks = append(blocks, response.Blocks...); len(blocks) >= installBlockCount {
			if err := installation.Wait(); err != nil {
				return err
			}
			received := blocks
			installation.Go(func() error { return c.installBlocks(ctx, received) })
			blocks = nil
		}
	}
}

func (c *copier) installBlocks(ctx context.Context, blocks []replicastore.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	err := c.replica.InstallBlocks(ctx, c.generation, blocks)
	if err == nil {
		c.worker.store.reportCorruptBlocks(c.replica.GetDisk(), blocks)
	}
	return err
}
