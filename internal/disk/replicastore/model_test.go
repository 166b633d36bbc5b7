package replicastore

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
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

func (d modelDisk) applyBatch(batch Batch) modelDisk {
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
func drawBatch(random *rand.Rand, stamp, previous diskrecord.Stamp) Batch {
	boundaries := []int64{0, 1, 2, 40, 127, 128, 129, 255, 256, 263}
	drawBoundary := func() int64 { return boundaries[random.IntN(len(boundaries))] }
	batch := Batch{Stamp: stamp, Previous: previous, Acknowledged: previous}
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

// runWriter sends windows of concurrent batches under a new epoch, until the first error.
func (h *faultyHost) runWriter(engine *Engine) error {
	replica, err := engine.CreateReplica(h.t.Context(), 1, testSizeBytes, State{})
	if err != nil {
		return err
	}
	h.epoch++
	version := diskrecord.Version{Epoch: h.epoch, AttachCount: 1, SetVersion: 1}
	status, err := replica.Seal(h.t.Context(), version)
	if err == nil && status.Progress.IsBefore(h.acknowledged) {
		h.t.Fatalf("progress is %s after batch %s was acknowledged", status.Progress, h.acknowledged)
	}
	for stamp, previous := (diskrecord.Stamp{Epoch: h.epoch}), status.Progress; err == nil && !h.hasCrashed(); {
		var writes sync.WaitGroup
		errs, windowStart := make([]error, 1+h.random.IntN(4)), previous
		for position := range errs {
			stamp = GetNextStamp(stamp)
			batch := drawBatch(h.random, stamp, previous)
			batch.Acknowledged, batch.IsPipelined = windowStart, position > 0
			h.disks[stamp], previous = h.disks[previous].applyBatch(batch), stamp
			writes.Go(func() {
				if errs[position] = replica.WriteBatch(h.t.Context(), version, batch, false); errs[position] == nil {
					h.mu.Lock()
					defer h.mu.Unlock()
					h.acknowledged = GetLaterStamp(h.acknowledged, batch.Stamp)
				}
			})
		}
		if h.random.IntN(8) == 0 {
			err = useOtherDisk(h.t, engine)
		}
		writes.Wait()
		err = errors.Join(err, errors.Join(errs...))
	}
	return err
}

func useOtherDisk(t *testing.T, engine *Engine) error {
	other, err := engine.CreateReplica(t.Context(), 2, testSizeBytes, State{})
	if err == nil {
		err = other.WriteBatch(t.Context(), testVersion, makeBatch(1, 0), false)
	}
	if err == nil {
		err = deleteReplica(t, other)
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
			replica := createReplica(t, engine, State{})
			status := getStatus(t, replica)
			if damagedCount := h.checkContent(replica); damagedCount > 0 || status.Rebuilding || status.Progress.IsBefore(h.durable) || len(engine.ListOrphans()) > 0 {
				t.Fatalf("%d damaged blocks, status %+v and orphans %v after batch %s was acknowledged", damagedCount, status, engine.ListOrphans(), h.durable)
			}
			engine.Close()
		}
	})
}

// damageFile applies one kind of silent damage to one of the files. older is an earlier state of them.
func damageFile(t *testing.T, random *rand.Rand, d directory, older map[string][]byte) {
	files := readFiles(t, d)
	names := slices.Sorted(maps.Keys(files))
	name := names[random.IntN(len(names))]
	content := files[name]
	drawPage := func() []byte {
		offset := random.IntN(len(content)/BlockSize+1) >> random.IntN(9) * BlockSize
		return content[offset:min(offset+BlockSize<<random.IntN(2), len(content))]
	}
	switch kind := random.IntN(7); {
	case name == manifestName || kind == 0:
		if older[name] != nil {
			content = older[name]
		}
	case kind == 1:
		clear(drawPage())
	case kind == 2:
		content = content[:random.IntN(len(content)+1)]
	case kind == 3:
		copy(drawPage(), drawPage())
	case kind == 4:
		content = files[names[random.IntN(len(names))]]
	case kind == 5:
		requireNoError(t, d.fs.Remove(d.getPath(name)))
		return
	default:
		if page := drawPage(); len(page) > 0 {
			page[random.IntN(len(page))] ^= 1 << random.IntN(8)
		}
	}
	requireNoError(t, d.replaceFile(name, content))
}

func TestDamagedFilesNeverReturnWrongDataAndAreRepaired(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newFaultyHost(t, random)
		openEngine(t, h.memory).Close()
		for range 4 {
			older := readFiles(t, directory{h.memory, testDirectory})
			h.runUntilCrash()
			for range 1 + random.IntN(3) {
				damageFile(t, random, directory{h.memory, testDirectory}, older)
			}
			engine := openEngine(t, h.memory)
			replica := createReplica(t, engine, State{})
			if h.checkContent(replica) > 0 && replica.GetDamagedExtentCount() == 0 {
				t.Fatal("the damage is not reported")
			}
			// Damage to the journal or the manifest can roll the replica back, which only its peers can tell.
			h.acknowledged = getStatus(t, replica).Progress
			peer := createModelReplica(t, h.disks[h.acknowledged], h.acknowledged)
			copyAllExtents(t, replica, peer, diskrecord.Stamp{}, AcceptNoLoss)
			requireEqualReplicas(t, replica, peer)
			if damaged := replica.ListDamagedExtents(); len(damaged) > 0 {
				t.Fatalf("extents %v are still reported after their repair", damaged)
			}
			engine.Close()
		}
	})
}

// createModelReplica returns a replica at progress with the content of disk.
func createModelReplica(t *testing.T, disk modelDisk, progress diskrecord.Stamp) *Replica {
	batch := Batch{Stamp: progress, IsMerged: true}
	for index := range int64(testBlockCount) {
		if block := disk.getBlock(index); block.Data != nil {
			batch.Blocks = append(batch.Blocks, block)
		} else if !block.Stamp.IsZero() {
			batch.addRange(BlockRange{First: index, Count: 1, Stamp: block.Stamp})
		}
	}
	replica := createTestReplica(t, State{})
	writeBatches(t, replica, batch)
	return replica
}

// The target starts with batches that a takeover has discarded, and receives live writes with a lag.
func TestRebuildUnderLiveWritesEqualsItsSource(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		source, target := createTestReplica(t, State{}), createTestReplica(t, State{})
		var head diskrecord.Stamp
		drawBatches := func(epoch ids.Epoch, count int) (batches []Batch) {
			for range count {
				batches = append(batches, drawBatch(random, diskrecord.Stamp{Epoch: epoch, Sequence: head.Sequence + 1}, head))
				head = batches[len(batches)-1].Stamp
			}
			return batches
		}
		common := drawBatches(1, random.IntN(8))
		fork := head
		writeBatches(t, target, slices.Concat(common, drawBatches(1, random.IntN(4)))...)
		head = fork
		writeBatches(t, source, slices.Concat(common, drawBatches(2, random.IntN(12)))...)
		requireNoError(t, target.BeginRebuild(t.Context(), testVersion))
		var inFlight []Batch
		advanceWrites := func(sentCount, lag int) {
			sent := drawBatches(2, sentCount)
			writeBatches(t, source, sent...)
			for inFlight = append(inFlight, sent...); len(inFlight) > lag; inFlight = inFlight[1:] {
				writeBatches(t, target, inFlight[0])
			}
		}
		advanceWrites(1, 0)
		generation := getStatus(t, target).Generation
		for pass := 0; target.FinishRebuild(t.Context(), generation) != nil; pass++ {
			if pass == 3 {
				t.Fatal("the rebuild is incomplete after a pass without lag")
			}
			pending, err := target.PlanRebuild(t.Context(), generation, summarizeReplica(t, source))
			requireNoError(t, err)
			for _, extent := range pending {
				advanceWrites(random.IntN(3), random.IntN(3-pass))
				if extent.IsEqual {
					_, err := target.VerifyExtent(generation, extent.Extent)
					requireNoError(t, err)
					continue
				}
				staged := stageFrom(t, target, source, extent.Extent, diskrecord.Stamp{}, AcceptNoLoss)
				advanceWrites(random.IntN(3), random.IntN(3-pass))
				requireNoError(t, target.CommitExtents(t.Context(), staged))
			}
		}
		advanceWrites(0, 0)
		requireEqualReplicas(t, target, source)
		requireEqualReplicas(t, reopenReplica(t, target), source)
	})
}

func TestMergedBatchEqualsItsBatches(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const batchCount, acknowledgedCount = 8, 3
		source, follower := createTestReplica(t, State{}), createTestReplica(t, State{})
		followerProgress := uint64(acknowledgedCount + random.IntN(batchCount-acknowledgedCount+1))
		for sequence := uint64(1); sequence <= batchCount; sequence++ {
			batch := drawBatch(random, makeStamp(sequence), makeStamp(sequence-1))
			batch.Acknowledged = makeStamp(min(sequence-1, acknowledgedCount))
			if writeBatches(t, source, batch); sequence <= followerProgress {
				writeBatches(t, follower, batch)
			}
		}
		source = reopenReplica(t, source)
		merged, _, err := source.ReadChanges(diskrecord.Stamp{})
		requireNoError(t, err)
		requireNoError(t, follower.WriteBatch(t.Context(), testVersion, merged, true))
		requireEqualReplicas(t, follower, source)
	})
}

func TestPinKeepsChangedBlocksWhileWritesContinue(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		replica, disk, head := createTestReplica(t, State{}), modelDisk{}, uint64(0)
		writeRandomBatches := func(count int) {
			for range count {
				head++
				batch := drawBatch(random, makeStamp(head), makeStamp(head-1))
				disk = disk.applyBatch(batch)
				writeBatches(t, replica, batch)
			}
		}
		writeRandomBatches(12)
		after, pinned := makeStamp(random.Uint64N(12)), disk
		pin, err := replica.PinChanges(func(int64) diskrecord.Stamp { return after })
		requireNoError(t, err)
		writeRandomBatches(40)
		var actual, expected []Block
		for _, extent := range pin.ListExtents() {
			blocks, err := pin.ReadExtent(extent)
			requireNoError(t, err)
			actual = append(actual, blocks...)
		}
		for index := range int64(testBlockCount) {
			if after.IsBefore(pinned[index].stamp) {
				expected = append(expected, pinned.getBlock(index))
			}
		}
		if pin.GetStatus().Progress != makeStamp(12) || !pin.IsExact() || !slices.EqualFunc(actual, expected, isSameBlock) {
			t.Fatalf("the %d pinned blocks differ from the %d that changed from %s to %s", len(actual), len(expected), after, pin.GetStatus().Progress)
		}
		pin.Release()
		for _, extent := range pin.ListExtents() {
			blocks, err := pin.ReadExtent(extent)
			requireNoError(t, err)
			remaining := slices.DeleteFunc(slices.Clone(expected), func(block Block) bool {
				return block.Index/ExtentBlockCount != extent || disk[block.Index].stamp != block.Stamp
			})
			if !slices.EqualFunc(blocks, remaining, isSameBlock) {
				t.Fatalf("an ended pin has %d blocks of extent %d, expected the %d that were not overwritten", len(blocks), extent, len(remaining))
			}
		}
		if pin.IsExact() && len(expected) > 0 {
			t.Fatal("an ended pin is exact although its blocks were overwritten")
		}
		if !slices.EqualFunc(readAllBlocks(t, replica), listIndexes(0, testBlockCount), func(block Block, index int64) bool {
			return bytes.Equal(block.Data, disk.getBlock(index).Data)
		}) {
			t.Fatal("the pin has changed the current blocks")
		}
	})
}
