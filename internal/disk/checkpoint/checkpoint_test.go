package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// The last extent is partial.
const testBlockCount = 9*replicastore.ExtentBlockCount + 17

var testPriority = objectstore.FixedPriority(linksched.ClassRepair)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testDisk is a disk whose checkpoints are uploaded and collected as a replica's are.
type testDisk struct {
	store     *objectstore.Store
	blocks    []replicastore.Block
	sequence  uint64
	manifest  Manifest
	record    diskrecord.Record
	collector Collector
}

func newTestDisk(store *objectstore.Store) *testDisk {
	d := &testDisk{store: store, blocks: make([]replicastore.Block, testBlockCount), manifest: Manifest{SizeBytes: testBlockCount * blockSize}}
	for index := range d.blocks {
		d.blocks[index].Index = int64(index)
	}
	return d
}

func (d *testDisk) writeBlocks(first, count int, isDiscard bool) {
	d.sequence++
	for index := first; index < min(first+count, testBlockCount); index++ {
		d.blocks[index].Stamp, d.blocks[index].Data = diskrecord.Stamp{Epoch: 1, Sequence: d.sequence}, nil
		if !isDiscard {
			d.blocks[index].Data = bytes.Repeat(binary.LittleEndian.AppendUint64(nil, d.sequence<<16|uint64(index)), blockSize/8)
		}
	}
}

func (d *testDisk) sumLiveBytes() (liveBytes int64) {
	for _, block := range d.blocks {
		liveBytes += int64(len(block.Data))
	}
	return liveBytes
}

func (d *testDisk) uploadCheckpoint(t *testing.T, budgetBytes int64) {
	prefix := GetDiskPrefix(d.collector.Disk)
	writer := NewWriter(t.Context(), Destination{Store: d.store, Prefix: prefix, Version: d.record.Checkpoints.GetNextVersion(), Priority: testPriority, ObjectBytes: 8 << 10})
	defer writer.Abort()
	plan := d.manifest.PlanUpload(Compaction{BudgetBytes: budgetBytes, LiveBytes: d.sumLiveBytes()})
	for blocks := range slices.Chunk(d.blocks, replicastore.ExtentBlockCount) {
		after := plan.GetAfter(blocks[0].Index / replicastore.ExtentBlockCount)
		requireNoError(t, writer.AddExtent(after, slices.DeleteFunc(slices.Clone(blocks), func(block replicastore.Block) bool { return !after.IsBefore(block.Stamp) })))
	}
	objects, err := writer.Flush()
	requireNoError(t, err)
	d.manifest = d.manifest.Extend(plan, objects, diskrecord.Stamp{Epoch: 1, Sequence: d.sequence})
	name, err := writer.PutManifest(d.manifest)
	requireNoError(t, err)
	d.record.Checkpoints.Latest = d.manifest.Describe(name)
	names, err := ListNames(t.Context(), d.store, prefix)
	requireNoError(t, errors.Join(err, d.collector.CollectGarbage(t.Context(), d.store, d.record, names)))
}

func requireBlocks(t *testing.T, store *objectstore.Store, name string, expected []replicastore.Block, comparesStamps bool) {
	t.Helper()
	reader, err := Open(t.Context(), store, name, testPriority)
	requireNoError(t, err)
	actual, err := reader.ReadExtents(t.Context(), 0, reader.Manifest.getExtentCount())
	requireNoError(t, errors.Join(err, reader.Verify(t.Context())))
	extents, err := reader.ListExtents(t.Context())
	requireNoError(t, err)
	for index, block := range expected {
		isListed := slices.Contains(extents, block.Index/replicastore.ExtentBlockCount)
		if !bytes.Equal(actual[index].Data, block.Data) || comparesStamps && actual[index].Stamp != block.Stamp || len(block.Data) > 0 && !isListed {
			t.Fatalf("block %d of %s has stamp %s, expected %s, or other data; listed: %t", index, name, actual[index].Stamp, block.Stamp, isListed)
		}
	}
}

func TestListedExtentsOmitDiscardedOnes(t *testing.T) {
	const extentCount, dataExtent, corruptExtent = 5000, 7, 3000
	store, stamp := objectstoretest.NewBucket().OpenStore(nil), diskrecord.Stamp{Epoch: 1, Sequence: 1}
	writer := NewWriter(t.Context(), Destination{Store: store, Prefix: GetDiskPrefix(1), Version: 1, Priority: testPriority, ObjectBytes: 8 << 10})
	defer writer.Abort()
	for extent := range int64(extentCount) {
		block := replicastore.Block{Index: extent * replicastore.ExtentBlockCount, Stamp: stamp, Corrupt: extent == corruptExtent}
		if extent == dataExtent {
			block.Data = bytes.Repeat([]byte{1}, blockSize)
		}
		requireNoError(t, writer.AddExtent(diskrecord.Stamp{}, []replicastore.Block{block}))
	}
	objects, err := writer.Flush()
	requireNoError(t, err)
	name, err := writer.PutManifest(Manifest{SizeBytes: extentCount * extentBytes, Stamp: stamp, Objects: objects})
	requireNoError(t, err)
	reader, err := Open(t.Context(), store, name, testPriority)
	requireNoError(t, err)
	if extents, err := reader.ListExtents(t.Context()); !slices.Equal(extents, []int64{dataExtent, corruptExtent}) {
		t.Errorf("%d extents are listed with error %v, expected only %d and %d", len(extents), err, dataExtent, corruptExtent)
	}
}

func TestCheckpointsEqualTheDiskAndStayBounded(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, d := rand.New(rand.NewPCG(seed, 0)), newTestDisk(objectstoretest.NewBucket().OpenStore(nil))
			d.writeBlocks(0, testBlockCount, false)
			var pinned []replicastore.Block
			for step := range 150 {
				for range 1 + random.IntN(12) {
					d.writeBlocks(random.IntN(testBlockCount>>random.IntN(1+int(seed))), 1+random.IntN(3), random.IntN(8) == 0)
				}
				if step == 100 {
					d.writeBlocks(100, testBlockCount/2, true)
				}
				if d.uploadCheckpoint(t, 2*extentBytes); step == 20 {
					pinned, d.record.Checkpoints.Pins = slices.Clone(d.blocks), []diskrecord.Pin{{ID: "snapshot", Checkpoint: d.record.Checkpoints.Latest}}
				}
				if step%5 == 0 {
					requireBlocks(t, d.store, d.record.Checkpoints.Latest.Manifest, d.blocks, true)
				}
				for extent := range d.manifest.getExtentCount() {
					if layers := slices.DeleteFunc(slices.Clone(d.manifest.Objects), func(o Object) bool { return !o.overlapsExtents(extent, extent+1) }); len(layers) > maxLayerCount+2 {
						t.Fatalf("extent %d is in %d objects at step %d", extent, len(layers), step)
					}
				}
			}
			requireBlocks(t, d.store, d.record.Checkpoints.Pins[0].Checkpoint.Manifest, pinned, true)
			d.record.Checkpoints.Pins = nil
			for range 10 {
				d.uploadCheckpoint(t, 2*extentBytes)
			}
			names, err := ListNames(t.Context(), d.store, "")
			if requireNoError(t, err); d.manifest.HasExcessGarbage(d.sumLiveBytes()) || len(names) != len(d.manifest.Objects)+2 {
				t.Fatalf("an idle disk keeps garbage: %d objects are stored and %d are listed", len(names), len(d.manifest.Objects))
			}
		})
	}
}

func TestClonesAndCopiesKeepTheContentOfTheirOrigin(t *testing.T) {
	origin := newTestDisk(objectstoretest.NewBucket().OpenStore(nil))
	for step := range 12 {
		origin.writeBlocks(step*70, 150, step%4 == 3)
		origin.uploadCheckpoint(t, extentBytes)
	}
	name := origin.record.Checkpoints.Latest.Manifest
	clone := newTestDisk(origin.store)
	clone.collector.Disk, clone.manifest = 2, origin.manifest.Inherit(testBlockCount*blockSize)
	for index, block := range origin.blocks {
		if !block.Stamp.IsZero() {
			clone.blocks[index].Stamp, clone.blocks[index].Data = diskrecord.OriginStamp, block.Data
		}
	}
	for step := range 30 {
		clone.writeBlocks(step*30, 100, false)
		clone.uploadCheckpoint(t, extentBytes)
		requireBlocks(t, clone.store, clone.record.Checkpoints.Latest.Manifest, clone.blocks, true)
	}
	reader, err := Open(t.Context(), origin.store, name, testPriority)
	requireNoError(t, err)
	copied, err := Copy(t.Context(), reader, origin.store, "image/")
	requireNoError(t, errors.Join(err, DeleteAll(t.Context(), origin.store, GetDiskPrefix(0))))
	requireBlocks(t, origin.store, copied, origin.blocks, false)
	if err := reader.Verify(t.Context()); !errors.Is(err, objectstore.ErrNotFound) {
		t.Fatalf("the verification of a deleted checkpoint returned %v", err)
	}
}

func TestCollectionKeepsUploadsInProgressAndObjectsFromBeforeARecovery(t *testing.T) {
	d := newTestDisk(objectstoretest.NewBucket().OpenStore(nil))
	prefix := GetDiskPrefix(0)
	kept := []string{generateName(prefix, 4, blocksSuffix), generateName(prefix, 6, blocksSuffix), prefix + "notes"}
	for _, name := range append(kept, generateName(prefix, 5, blocksSuffix)) {
		requireNoError(t, d.store.Put(t.Context(), name, []byte{1}, testPriority))
	}
	d.record.Checkpoints.FirstVersion = 5
	d.uploadCheckpoint(t, 0)
	if objects, err := d.store.List(t.Context(), prefix); err != nil || len(objects) != len(kept)+2 {
		t.Fatalf("the store has %v (error %v), expected a manifest, its copy and %v", objects, err, kept)
	}
}

func FuzzDecodeObjects(f *testing.F) {
	var builder frameBuilder
	builder.addExtent(0, []replicastore.Block{{Index: 1, Data: zeroBlock[:]}, {Index: 2}})
	frame, _ := builder.appendFrame(nil)
	f.Add(frame)
	f.Add(encodeManifest(Manifest{SizeBytes: extentBytes, Objects: []Object{{SizeBytes: 2, IndexOffset: 1, Spans: []Span{{End: 1}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := decodeManifest(data); err == nil {
			manifest.Extend(manifest.PlanUpload(Compaction{BudgetBytes: 1}), nil, manifest.Stamp)
		}
		blocks, _ := decodeFrame(data, 0, 1)
		if slices.ContainsFunc(blocks, func(block replicastore.Block) bool {
			return block.Index < 0 || block.Index >= replicastore.ExtentBlockCount
		}) {
			t.Fatal("a block is outside the requested extent")
		}
	})
}

func TestVerificationFindsAnObjectThatLacksOneByte(t *testing.T) {
	bucket := objectstoretest.NewBucket()
	store := bucket.OpenStore(nil)
	writer := NewWriter(t.Context(), Destination{Store: store, Prefix: "disk/", Version: 1, Priority: testPriority})
	defer writer.Abort()
	manifest := Manifest{SizeBytes: 2 * extentBytes}
	for extent := range int64(2) {
		requireNoError(t, writer.AddExtent(diskrecord.Stamp{}, []replicastore.Block{{Index: extent * replicastore.ExtentBlockCount, Stamp: diskrecord.OriginStamp}}))
	}
	objects, err := writer.Flush()
	requireNoError(t, err)
	manifest.Objects = objects
	name, err := writer.PutManifest(manifest)
	requireNoError(t, err)
	reader, err := Open(t.Context(), store, name, testPriority)
	requireNoError(t, errors.Join(err, reader.Verify(t.Context())))
	bucket.EditObject(objectstoretest.Key.GetDirectory()+objects[1].Name, func(data []byte) []byte { return data[:len(data)-1] })
	if err := reader.Verify(t.Context()); !errors.Is(err, objectstore.ErrNotFound) {
		t.Fatalf("the verification returned %v, expected %v", err, objectstore.ErrNotFound)
	}
}
