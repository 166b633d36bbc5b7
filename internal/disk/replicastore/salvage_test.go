package replicastore

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
)

func TestSalvageAfterLossOfManifestKeepsAcknowledgedBatches(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newFaultyHost(t, random)
		replica, head := createReplica(t, openEngine(t, h.memory), 1), uint64(0)
		for range 3 {
			for range 1 + random.IntN(20) {
				head++
				batch := drawBatch(random, makeStamp(head), makeStamp(head-1))
				h.disks[batch.Stamp] = h.disks[batch.Previous].applyBatch(batch)
				writeBatches(t, replica, batch)
			}
			replica.engine.Close()
			d := replica.engine.directory
			requireNoError(t, d.fs.Rename(d.getPath(manifestName), d.getPath(lostManifestName)))
			engine := openEngine(t, h.memory)
			orphan, expectedFiles := engine.ListOrphans()[0], readFiles(t, d)
			_, err := engine.SalvageReplica(t.Context(), 2, testSizeBytes, false)
			requireError(t, err, ErrNotFound)
			// The disk may have grown without this copy.
			status, err := engine.SalvageReplica(t.Context(), 1, 1<<30, true)
			if err != nil || status.Progress != makeStamp(head) || !maps.EqualFunc(readFiles(t, d), expectedFiles, bytes.Equal) {
				t.Fatalf("the dry run changed files, or returned %+v and %v, expected batch %d", status, err, head)
			}
			_, err = engine.SalvageReplica(t.Context(), 1, testSizeBytes, false)
			requireNoError(t, err)
			permit, err := removal.Gate{}.Authorize(removal.NewQuarantinedSubject(1, 1), removal.Deletion{Group: ids.VMID(1).GetGroup(ids.KindDisk)})
			requireNoError(t, err)
			requireError(t, engine.RemoveOrphan(orphan, permit), ErrNotFound)
			replica = reopenReplica(t, engine.ListReplicas()[0])
			if damagedCount := h.checkContent(replica); damagedCount > 0 || getStatus(t, replica).Progress != makeStamp(head) {
				t.Fatalf("%d blocks are damaged under status %+v, expected batch %d", damagedCount, getStatus(t, replica), head)
			}
		}
	})
}

func TestDescriptionIsDurableAtCreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewCrashableMem()
		replica := createReplica(t, openEngine(t, memory), 1)
		writeBatches(t, replica, makeBatch(1, 0))
		crashed, d := memory.CrashClone(vfs.CrashCloneCfg{}), replica.engine.directory
		requireNoError(t, crashed.Rename(d.getPath(manifestName), d.getPath(lostManifestName)))
		if status, err := openEngine(t, crashed).SalvageReplica(t.Context(), 1, testSizeBytes, true); err != nil || status.Progress != makeStamp(1) {
			t.Fatalf("the salvage returned %+v and %v, expected batch 1", status, err)
		}
	})
}

func TestDescriptionFitsItsBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		for _, chunkCount := range []int64{1, (BlockSize - descriptionBaseBytes) / descriptionChunkBytes, MaxSizeBytes / ExtentBytes / chunkRowCount} {
			description := manifestReplica{FileLengths: slices.Repeat([]int64{math.MaxInt64}, maxDataFileCount+1)}
			for index := range chunkCount {
				description.Chunks = append(description.Chunks, chunkReference{Index: index, Digest: random.Uint64()})
			}
			_, limit := (&replicaFiles{chunkCount: chunkCount}).locateDescription()
			if length := descriptionLengthSize + len(encodeManifest(manifest{Replicas: []manifestReplica{description}})); int64(length) > limit {
				t.Errorf("the description of %d chunks has %d bytes, expected at most %d", chunkCount, length, limit)
			}
		}
	})
}
