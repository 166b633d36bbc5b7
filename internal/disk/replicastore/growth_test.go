package replicastore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// growingDisk has the index that each batch has written. testBatch n is element n-1.
type growingDisk []int64

func (d growingDisk) requireContent(t *testing.T, replica *Replica) {
	t.Helper()
	expected := map[int64]uint64{}
	for position, index := range d[:getStatus(t, replica).Progress.Sequence] {
		expected[index] = uint64(position + 1)
	}
	for _, index := range slices.Sorted(maps.Keys(expected)) {
		blocks := readStoredBlocks(t, replica, index/ExtentBlockCount)[index%ExtentBlockCount:]
		if !isSameBlock(blocks[0], makeBlock(index, makeStamp(expected[index]))) {
			t.Fatalf("block %d has stamp %s, expected the value of batch %d", index, blocks[0].Stamp, expected[index])
		}
	}
	storedBytes := getCopyStatus(t, replica.copy.Load()).StoredBytes
	if storedBytes != int64(len(expected))*BlockSize || replica.engine.GetUsedBytes() != replica.GetSizeBytes() {
		t.Fatalf("%d bytes are stored and %d used, expected %d blocks and %d bytes", storedBytes, replica.engine.GetUsedBytes(), len(expected), replica.GetSizeBytes())
	}
	if requireNoError(t, replica.VerifyIndex()); replica.GetDamagedExtentCount() > 0 {
		t.Fatalf("%d extents are damaged", replica.GetDamagedExtentCount())
	}
}

func TestGrowthSurvivesPowerLossAndTheLossOfTheManifest(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h, disk := newFaultyHost(t, random), growingDisk{0}
		first := createReplica(t, openEngine(t, h.memory), 1)
		writeBatches(t, first, makeBatch(1, 0))
		first.engine.Close()
		h.acknowledged = makeStamp(1)
		for range 3 {
			h.operationCount, h.crashOperation, h.crashed, h.crashRandom = 0, 1+random.IntN(250), nil, rand.New(rand.NewPCG(random.Uint64(), 0))
			engine := openEngine(t, errorfs.Wrap(h.memory, errorfs.InjectorFunc(h.injectFault)))
			replica := engine.ListReplicas()[0]
			for disk = disk[:getStatus(t, replica).Progress.Sequence]; !h.hasCrashed(); {
				if random.IntN(4) == 0 { // Within an extent, within a table chunk, or by several chunks.
					replica.Grow(replica.GetSizeBytes() + []int64{BlockSize, ExtentBytes, 200 << 20}[random.IntN(3)])
				}
				disk = append(disk, []int64{replica.getBlockCount() - 1, disk[random.IntN(len(disk))]}[random.IntN(2)])
				writeBatches(t, replica, makeBatch(uint64(len(disk)), disk[len(disk)-1]))
				h.mu.Lock()
				h.acknowledged = makeStamp(uint64(len(disk)))
				h.mu.Unlock()
			}
			engine.Close()
			h.memory, h.acknowledged = h.crashed, h.durable

			replica = openEngine(t, h.memory.CrashClone(vfs.CrashCloneCfg{})).ListReplicas()[0]
			progress := getStatus(t, replica).Progress
			if disk.requireContent(t, replica); progress.IsBefore(h.durable) {
				t.Fatalf("progress is %s after batch %s was acknowledged", progress, h.durable)
			}
			replica.engine.Close()
			d := replica.engine.directory
			requireNoError(t, d.fs.Rename(d.getPath(manifestName), d.getPath(lostManifestName)))
			engine = openEngine(t, d.fs)
			status, err := engine.SalvageReplica(t.Context(), 1, replica.GetSizeBytes(), false)
			if err != nil || status.Progress != progress {
				t.Fatalf("the salvage returned %+v and %v, expected batch %s", status, err, progress)
			}
			replica = reopenReplica(t, engine.ListReplicas()[0])
			disk.requireContent(t, replica)
			requireNoError(t, deleteReplica(t, replica))
			if orphans, err := d.findOrphans(nil); len(orphans) > 0 || err != nil {
				t.Fatalf("the deletion left %v, with error %v", orphans, err)
			}
		}
	})
}
