package replicastore

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the randomized tests")
	seedCount = flag.Uint64("seed-count", 30, "number of seeds of the randomized tests")
)

const sectorSize = 512

func runSeeds(t *testing.T, test func(*testing.T, *rand.Rand)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// modelDisk is the reference for the content of a replica.
type modelDisk [testBlockCount]struct {
	stamp   diskrecord.Stamp
	hasData bool
}

func (d modelDisk) applyBatch(batch testBatch) modelDisk {
	for _, discarded := range batch.Ranges {
		for index := discarded.First; index < discarded.First+discarded.Count; index++ {
			d[index].stamp, d[index].hasData = batch.Stamp, false
		}
	}
	for _, block := range batch.Blocks {
		d[block.Index].stamp, d[block.Index].hasData = batch.Stamp, true
	}
	return d
}

func (d *modelDisk) getBlock(index int64) Block {
	if d[index].hasData {
		return makeBlock(index, d[index].stamp)
	}
	return Block{Index: index, Stamp: d[index].stamp}
}

// drawBatch mixes small writes, whole extents and discards, which often meet in a few blocks.
func drawBatch(random *rand.Rand, stamp, previous diskrecord.Stamp) testBatch {
	boundaries := []int64{0, 1, 2, 40, 127, 128, 129, 255, 256, 263}
	drawBoundary := func() int64 { return boundaries[random.IntN(len(boundaries))] }
	batch := testBatch{Stamp: stamp, Previous: previous, Acknowledged: previous}
	var indexes []int64
	for range 1 + random.IntN(3) {
		switch first := drawBoundary(); random.IntN(10) {
		case 0:
			first = first / ExtentBlockCount * ExtentBlockCount
			indexes = append(indexes, listIndexes(first, min(first+ExtentBlockCount, testBlockCount))...)
		case 1:
			batch.Ranges = append(batch.Ranges, BlockRange{First: first, Count: max(drawBoundary()+1-first, 1), Stamp: stamp})
		default:
			indexes = append(indexes, first)
		}
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		batch.Blocks = append(batch.Blocks, makeBlock(index, stamp))
	}
	return batch
}

// faultyHost runs one engine at a time on a file system that fails operations and loses power.
type faultyHost struct {
	t      *testing.T
	random *rand.Rand
	memory *vfs.MemFS
	epoch  ids.Epoch
	// disks has the content after each batch that was ever sent.
	disks map[diskrecord.Stamp]modelDisk

	mu sync.Mutex
	// The operations from failureStart up to failureEnd fail with failure. Power is lost before crashOperation.
	operationCount, failureStart, failureEnd, crashOperation int
	failure                                                  error
	acknowledged                                             diskrecord.Stamp
	hasFailedRead                                            bool
	// crashed is the file system after the power loss, and durable what was acknowledged before it.
	crashed     *vfs.MemFS
	durable     diskrecord.Stamp
	crashRandom *rand.Rand
}

func (h *faultyHost) injectFault(operation errorfs.Op) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.operationCount++; h.operationCount == h.crashOperation {
		h.crashed, h.durable = losePower(h.t, h.memory, h.crashRandom), h.acknowledged
	}
	if h.failureStart <= h.operationCount && h.operationCount < h.failureEnd {
		h.hasFailedRead = h.hasFailedRead || operation.Kind == errorfs.OpFileReadAt
		return h.failure
	}
	return nil
}

// losePower keeps a random part of the unsynced sectors, so that blocks are torn.
func losePower(t *testing.T, memory *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	percent := 50 * random.IntN(3)
	crashed := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
	if percent != 50 {
		return crashed
	}
	written := readFiles(t, directory{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}), testDirectory})
	for name, content := range readFiles(t, directory{crashed, testDirectory}) {
		if name == manifestName || name == manifestName+".tmp" { // It is replaced, not overwritten.
			continue
		}
		for offset := 0; offset < min(len(content), len(written[name])); offset += sectorSize {
			if random.IntN(2) == 0 {
				copy(content[offset:min(offset+sectorSize, len(content))], written[name][offset:])
			}
		}
		requireNoError(t, directory{crashed, testDirectory}.replaceFile(name, content))
	}
	return crashed
}

func (h *faultyHost) hasCrashed() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.crashed != nil
}

// runUntilCrash writes to disk 1, also across injected failures, and replaces h.memory by what a power loss leaves.
func (h *faultyHost) runUntilCrash() {
	h.operationCount, h.crashOperation, h.crashed = 0, 1+h.random.IntN(400), nil
	h.failureStart, h.crashRandom = h.random.IntN(600), rand.New(rand.NewPCG(h.random.Uint64(), 0))
	h.failureEnd, h.failure = h.failureStart+1<<h.random.IntN(4), []error{syscall.EIO, syscall.ENOSPC}[h.random.IntN(2)]
	var engine *Engine
	for !h.hasCrashed() {
		var err error
		if engine == nil {
			engine, err = Open(newTestConfig(errorfs.Wrap(h.memory, errorfs.InjectorFunc(h.injectFault))))
		} else {
			err = h.runWriter(engine)
		}
		if err != nil && !errors.Is(err, h.failure) {
			h.t.Fatalf("error is %v, expected only %v", err, h.failure)
		}
		time.Sleep(recoveryInterval)
	}
	if engine != nil {
		engine.Close()
	}
	h.memory, h.acknowledged = h.crashed, h.durable
}

// runWriter commits batches under a new epoch, until the first error.
func (h *faultyHost) runWriter(engine *Engine) error {
	c, err := engine.CreateCopy(h.t.Context(), 1, testSizeBytes)
	if err != nil {
		return err
	}
	h.epoch++
	status, err := c.GetStatus()
	if err == nil && status.Coverage.Applied.IsBefore(h.acknowledged) {
		h.t.Fatalf("the copy has applied %s after the commit of %s", status.Coverage.Applied, h.acknowledged)
	}
	// The last writer's pending entry is kept.
	previous := status.GetHead()
	if err == nil && previous != status.Coverage.Applied {
		err = c.Commit(h.t.Context(), previous)
	}
	for stamp := (diskrecord.Stamp{Epoch: h.epoch}); err == nil && !h.hasCrashed(); previous = stamp {
		stamp = GetNextStamp(stamp)
		batch := drawBatch(h.random, stamp, previous)
		h.disks[stamp] = h.disks[previous].applyBatch(batch)
		if err = writeBatch(h.t.Context(), c.replica, batch); err == nil {
			h.mu.Lock()
			h.acknowledged = stamp
			h.mu.Unlock()
		}
		if err == nil && h.random.IntN(8) == 0 {
			err = useOtherDisk(h.t, engine)
		}
	}
	return err
}

func useOtherDisk(t *testing.T, engine *Engine) error {
	other, err := engine.CreateCopy(t.Context(), 2, testSizeBytes)
	if err == nil {
		err = writeBatch(t.Context(), other.replica, makeBatch(1, 0))
	}
	if err == nil {
		err = deleteReplica(t, other.replica)
	}
	return err
}

// checkContent compares the intact blocks with the model, and returns the number of the others.
func (h *faultyHost) checkContent(replica *Replica) (damagedCount int) {
	h.t.Helper()
	progress := getStatus(h.t, replica).Progress
	expected, isKnown := h.disks[progress]
	if !isKnown {
		h.t.Fatalf("progress %s is no batch that was sent", progress)
	}
	for _, block := range readAllBlocks(h.t, replica) {
		if !block.IsIntact() {
			damagedCount++
		} else if !isSameBlock(block, expected.getBlock(block.Index)) {
			h.t.Fatalf("block %d at progress %s has stamp %s, expected the value of %s", block.Index, progress, block.Stamp, expected[block.Index].stamp)
		}
	}
	return damagedCount
}

func newFaultyHost(t *testing.T, random *rand.Rand) *faultyHost {
	return &faultyHost{t: t, random: random, memory: vfs.NewCrashableMem(), disks: map[diskrecord.Stamp]modelDisk{{}: {}}}
}

func TestPowerLossAndIOErrorsKeepAcknowledgedBatches(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newFaultyHost(t, random)
		for range 5 {
			h.runUntilCrash()
			// The check uses a copy, so that the next run can lose power during its own replay.
			engine := openEngine(t, h.memory.CrashClone(vfs.CrashCloneCfg{}))
			replica := createReplica(t, engine, 1)
			status := getStatus(t, replica)
			if damagedCount := h.checkContent(replica); damagedCount > 0 || status.Rebuilding || status.Progress.IsBefore(h.durable) || len(engine.ListOrphans()) > 0 {
				t.Fatalf("%d damaged blocks, status %+v and orphans %v after batch %s was acknowledged", damagedCount, status, engine.ListOrphans(), h.durable)
			}
			engine.Close()
		}
	})
}
