package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/testing/drill/history"
)

const (
	minDiskConnections = 2
	maxDiskConnections = 16
	// maxDiskBacklog bounds the operations that wait on one connection during an outage.
	maxDiskBacklog = 128
	hotBlockCount  = 8
	// seedChunkBlocks is the range of one DISK.FILL or DISK.HASH.
	seedChunkBlocks = 256
	// finalCallTimeout bounds each disk command of the final checks.
	finalCallTimeout = time.Minute
)

// diskClient writes and reads the disk of one VM.
type diskClient struct {
	session *session
	pool    *pool
	content diskContent
	// inFlightCount counts the operations of the load that have not ended.
	inFlightCount atomic.Int64

	// Only runOperations changes these.
	lastValue     uint64
	writtenBlocks []int64
	isWritten     map[int64]bool
}

func newDiskClient(s *session) *diskClient {
	return &diskClient{session: s, pool: newPool(s), content: diskContent{s.seed, s.vm.getSeededBlockCount()}, isWritten: map[int64]bool{}}
}

// seedDisk also opens the disk connections.
func (d *diskClient) seedDisk(ctx context.Context) error {
	d.pool.resizePool(minDiskConnections)
	err := d.visitSeedChunks(ctx, func(ctx context.Context, first, count int64) error {
		result, err := d.pool.callCommand(ctx, "DISK.FILL", first, count, d.content.seed)
		if err == nil && result.answer.kind != '+' {
			err = fmt.Errorf("DISK.FILL of %d blocks from block %d: %s", count, first, result.answer)
		}
		return err
	})
	if err == nil && !waitUntil(ctx, d.pool.isFull) {
		return ctx.Err()
	}
	return err
}

func (d *diskClient) visitSeedChunks(ctx context.Context, visit func(ctx context.Context, first, count int64) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(minDiskConnections)
	for first := int64(0); first < d.content.seededBlockCount && groupContext.Err() == nil; first += seedChunkBlocks {
		group.Go(func() error {
			return visit(groupContext, first, min(seedChunkBlocks, d.content.seededBlockCount-first))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// runOperations sends writes at the configured rate, and half as many reads.
func (d *diskClient) runOperations() {
	if d.session.vm.getBlockCount() == 0 {
		return
	}
	random := d.session.newRandom(streamDisk)
	arrivals := schedule{random: random}
	for running := true; running; {
		spec, changed := d.session.getSpec()
		writeRate := spec.VM.Load.DiskWriteRate
		// A guest executes the commands of one connection in order, so the number of connections
		// is the disk's queue depth.
		d.pool.resizePool(int(min(max(writeRate/8, minDiskConnections), maxDiskConnections)))
		running = arrivals.runArrivals(d.session.loadContext, changed, 1.5*writeRate, func(scheduled history.Time) {
			write := random.IntN(3) > 0
			d.sendOperation(history.DiskOperation{VM: d.session.vm.Name, Write: write, Block: d.drawBlock(random, write), Scheduled: scheduled})
		})
	}
}

// drawBlock mixes a few hot blocks, on which operations overlap, with blocks that were written long
// ago, seeded blocks and unallocated ones.
func (d *diskClient) drawBlock(random *rand.Rand, write bool) int64 {
	blockCount := d.session.vm.getBlockCount()
	switch choice := random.IntN(10); {
	case choice < 3:
		return random.Int64N(hotBlockCount) * blockCount / hotBlockCount
	case len(d.writtenBlocks) > 0 && (choice < 4 || !write && choice < 8):
		return d.writtenBlocks[random.IntN(len(d.writtenBlocks))]
	case d.content.seededBlockCount > 0 && choice%2 == 0:
		return random.Int64N(d.content.seededBlockCount)
	default:
		return random.Int64N(blockCount)
	}
}

func (d *diskClient) sendOperation(operation history.DiskOperation) {
	arguments := formatArguments("DISK.READ", operation.Block)
	if operation.Write {
		d.lastValue++
		operation.Value = d.lastValue
		arguments = formatArguments("DISK.WRITE", operation.Block, d.content.buildBlock(operation.Block, operation.Value))
	}
	d.inFlightCount.Add(1)
	complete := func(answer reply, sent, ended history.Time, err error) {
		d.recordOperation(operation, answer, sent, ended, err)
		d.inFlightCount.Add(-1)
	}
	c := d.pool.selectConnection()
	if c != nil {
		// Each operation is followed by a check, so it makes two pending calls.
		if _, pendingCount, _ := c.getState(); pendingCount >= 2*maxDiskBacklog {
			c = nil
		}
	}
	if c == nil || !c.sendCommand(arguments, true, complete) {
		complete(reply{}, 0, operation.Scheduled, errConnectionUnavailable)
	} else if operation.Write && !d.isWritten[operation.Block] {
		d.isWritten[operation.Block] = true
		d.writtenBlocks = append(d.writtenBlocks, operation.Block)
	}
}

func (d *diskClient) recordOperation(operation history.DiskOperation, answer reply, sent, ended history.Time, err error) {
	operation.Sent, operation.Ended = sent, ended
	switch {
	case err != nil:
		operation.Error = err.Error()
	case operation.Write && answer.kind != '+', !operation.Write && answer.kind != '$':
		operation.Error = answer.String()
	case !operation.Write:
		operation.Value, operation.Corrupt = d.content.identifyBlock(operation.Block, answer.data)
	}
	d.session.worker.appendRecord(operation)
}

// checkDisk reads every written block and hashes the seeded range. runOperations must have returned. It starts again if a
// pending operation has ended meanwhile, because that may have written a block between its read and its hash.
func (d *diskClient) checkDisk(ctx context.Context) error {
	for {
		pendingCount := d.inFlightCount.Load()
		checks, err := d.hashSeededRange(ctx)
		if err != nil || d.inFlightCount.Load() == pendingCount {
			for _, check := range checks {
				d.session.worker.appendRecord(check)
			}
			return err
		}
	}
}

// hashSeededRange also returns the checks that have ended before an error.
func (d *diskClient) hashSeededRange(ctx context.Context) (checks []history.SeedCheck, _ error) {
	finalHashes, err := d.readWrittenBlocks(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = d.visitSeedChunks(ctx, func(ctx context.Context, first, count int64) error {
		result, err := d.callFinalCommand(ctx, "DISK.HASH", first, count)
		if err != nil {
			return err
		}
		var expected uint64
		for block := first; block < first+count; block++ {
			hash, written := finalHashes[block]
			if !written {
				hash = hashBlock(block, d.content.buildBlock(block, 0))
			}
			expected ^= hash
		}
		mu.Lock()
		defer mu.Unlock()
		checks = append(checks, history.SeedCheck{
			VM: d.session.vm.Name, Time: result.ended, FirstBlock: first, BlockCount: count,
			Expected: fmt.Sprintf("%016x", expected), Actual: fmt.Sprintf("%.200s", result.answer.data),
		})
		return nil
	})
	return checks, err
}

// readWrittenBlocks returns the hash of each block that it read.
func (d *diskClient) readWrittenBlocks(ctx context.Context) (map[int64]uint64, error) {
	var mu sync.Mutex
	hashes := map[int64]uint64{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDiskConnections)
	for _, block := range d.writtenBlocks {
		group.Go(func() error {
			result, err := d.callFinalCommand(ctx, "DISK.READ", block)
			if err != nil {
				return err
			}
			operation := history.DiskOperation{VM: d.session.vm.Name, Block: block, Scheduled: result.sent, Final: true}
			d.recordOperation(operation, result.answer, result.sent, result.ended, nil)
			hash := hashBlock(block, padBlock(result.answer.data))
			mu.Lock()
			defer mu.Unlock()
			hashes[block] = hash
			return nil
		})
	}
	return hashes, group.Wait()
}

func (d *diskClient) callFinalCommand(ctx context.Context, values ...any) (callResult, error) {
	if ctx.Err() != nil {
		return callResult{}, context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, finalCallTimeout)
	defer cancel()
	return d.pool.callCommand(ctx, values...)
}
