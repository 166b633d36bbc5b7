package diskservice_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

// pinnedState is a checkpoint with the values that it must have.
type pinnedState struct {
	checkpoint diskrecord.Checkpoint
	disk       scenarioDisk
}

func (r *scenarioRun) runSnapshotCommand(name string, arguments []string) bool {
	switch name {
	case "pin": // ID
		r.pins[arguments[0]] = pinnedState{r.pinCheckpoint(arguments[0]), r.disk.copyValues()}
	case "unpin": // ID
		r.requireSuccess(r.getObserver().service.UnpinCheckpoint(r.newContext(requestTimeout), r.disk.id, arguments[0]))
	case "collect-deleted": // ID; as package backup does for a deleted VM that retains this pin
		store, record := r.bucket.OpenStore(nil), diskrecord.Record{Deleted: true}
		record.Checkpoints.Pins = []diskrecord.Pin{{ID: arguments[0], Checkpoint: r.pins[arguments[0]].checkpoint}}
		names, err := checkpoint.ListNames(r.Context(), store, checkpoint.GetDiskPrefix(r.disk.id))
		r.requireSuccess(err)
		r.requireSuccess((&checkpoint.Collector{Disk: r.disk.id}).CollectGarbage(r.Context(), store, record, names))
	case "corrupt-pin":
		_, err := r.getObserver().service.PinCheckpoint(r.newContext(requestTimeout), r.disk.id, "corrupt")
		r.requireError(err, diskrecord.ErrCorruptCheckpoint)
	case "remove-lineages": // the manifests become those of format version 2
		r.removeManifestLineages()
	case "continue-after-foreign-checkpoint":
		r.continueAfterForeignCheckpoint()
	case "pin-during-writes": // ID
		r.pinDuringWrites(arguments[0])
	case "clone": // DISK PIN_ID HOST...; the clone has twice the size
		origin := r.pins[arguments[1]]
		reader, err := r.openCheckpoint(origin.checkpoint)
		r.requireSuccess(err)
		d := new(origin.disk.copyValues())
		d.id = r.parseDiskID(arguments[0])
		d.addBlocks(2 * int64(len(d.blocks)))
		hosts, voters := listHostIDs(r.getHosts(arguments[2:]...)), listHostIDs(r.getHosts(voterNames[:2]...))
		r.requireSuccess(r.getObserver().service.CloneDisk(r.newContext(requestTimeout), d.id, d.getSizeBytes(), reader.Manifest, hosts, voters...))
		r.disks[arguments[0]], r.disk = d, d
	default:
		return false
	}
	return true
}

func (d *scenarioDisk) copyValues() scenarioDisk {
	return scenarioDisk{blocks: cloneBlocks(d.blocks), lastValue: d.lastValue, isRandom: d.isRandom}
}

func (r *scenarioRun) pinCheckpoint(id string) diskrecord.Checkpoint {
	pinned, err := r.getObserver().service.PinCheckpoint(r.newContext(15*time.Minute), r.disk.id, id)
	r.requireSuccess(err)
	return pinned
}

// pinDuringWrites requires the disk as of one write, which is not before the last one that was acknowledged before the request.
func (r *scenarioRun) pinDuringWrites(id string) {
	expected, device := r.disk.copyValues(), r.disk.device
	var (
		indexes           []int
		acknowledgedCount atomic.Int64
		hasPinReturned    atomic.Bool
		writer            sync.WaitGroup
	)
	writer.Go(func() {
		for !hasPinReturned.Load() {
			indexes = append(indexes, r.random.IntN(len(expected.blocks)))
			if err := r.changeBlocks(device, fmt.Sprint(indexes[len(indexes)-1]), false, requestTimeout); err != nil {
				r.Error(err)
				return
			}
			acknowledgedCount.Add(1)
		}
	})
	time.Sleep(2 * time.Second)
	minCount := int(acknowledgedCount.Load())
	pinned, err := r.getObserver().service.PinCheckpoint(r.newContext(15*time.Minute), r.disk.id, id)
	hasPinReturned.Store(true)
	writer.Wait()
	r.requireSuccess(err)
	data, err := r.readCheckpoint(pinned)
	r.requireSuccess(err)
	for position, index := range indexes {
		expected.lastValue++
		expected.blocks[index] = []change{{value: expected.lastValue}}
		if position+1 >= minCount && expected.findChange(int64(index), data[index*blockSize:][:blockSize]) >= 0 && expected.checkImage(data) == nil {
			if r.pins[id] = (pinnedState{pinned, expected}); position == len(indexes)-1 {
				r.failf("no write has followed the pinned write %d", position)
			}
			return
		}
	}
	r.failf("the checkpoint is not the disk after any of the writes %d to %d", minCount, len(indexes))
}

// openCheckpoint ignores the faults of the store.
func (r *scenarioRun) openCheckpoint(stored diskrecord.Checkpoint) (*checkpoint.Reader, error) {
	return checkpoint.Open(objectstore.WithoutRetries(r.Context()), r.bucket.CloneObjects().OpenStore(nil), stored.Manifest, testPriority)
}

func (r *scenarioRun) readCheckpoint(stored diskrecord.Checkpoint) ([]byte, error) {
	reader, err := r.openCheckpoint(stored)
	if err != nil {
		return nil, err
	}
	data := make([]byte, reader.Manifest.SizeBytes)
	return data, reader.ReadAt(objectstore.WithoutRetries(r.Context()), data, 0)
}

func (r *scenarioRun) checkCheckpoint(state pinnedState) error {
	data, err := r.readCheckpoint(state.checkpoint)
	if err != nil {
		return err
	}
	return state.disk.checkImage(data)
}

// checkOnlyCheckpoint requires that the store has nothing but stored.
func (r *scenarioRun) checkOnlyCheckpoint(stored diskrecord.Checkpoint) error {
	reader, err := r.openCheckpoint(stored)
	if objects := r.bucket.ListObjects(); err == nil && len(objects) != 2+len(reader.Manifest.Objects) {
		err = fmt.Errorf("the store has %v, expected two manifests and %d other objects", objects, len(reader.Manifest.Objects))
	}
	return err
}

// checkImage takes the blocks beyond data for zeros.
func (d *scenarioDisk) checkImage(data []byte) error {
	data = slices.Concat(data, make([]byte, max(d.getSizeBytes()-int64(len(data)), 0)))
	for index := range int64(len(d.blocks)) {
		if d.findChange(index, data[index*blockSize:][:blockSize]) < 0 {
			return fmt.Errorf("the checkpoint lacks the value of block %d", index)
		}
	}
	return nil
}

func (r *scenarioRun) removeManifestLineages() {
	store := r.bucket.OpenStore(nil)
	names, err := checkpoint.ListNames(r.Context(), store, checkpoint.GetDiskPrefix(r.disk.id))
	r.requireSuccess(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !checkpoint.IsManifestName(name) }) {
		data, err := store.Get(r.Context(), name, testPriority)
		r.requireSuccess(err)
		encoded, err := snappy.Decode(nil, data[1:])
		r.requireSuccess(err)
		manifest, err := wire.Decode[checkpoint.Manifest](encoded)
		r.requireSuccess(err)
		manifest.Lineage = replicastore.Lineage{}
		r.requireSuccess(store.Put(r.Context(), name, append(data[:1], snappy.Encode(nil, wire.Encode(manifest))...), testPriority))
	}
}

// continueAfterForeignCheckpoint stores the manifest of a later recovery whose host's clock is ahead. An upload must then fail
// until an operator accepts the record, and that manifest must outlast the collections.
func (r *scenarioRun) continueAfterForeignCheckpoint() {
	service, store, ctx := r.getObserver().service, r.bucket.OpenStore(nil), r.newContext(time.Hour)
	reader, err := r.openCheckpoint(r.pins["common"].checkpoint)
	r.requireSuccess(err)
	writer := checkpoint.NewWriter(ctx, checkpoint.Destination{
		Store: store, Prefix: checkpoint.GetDiskPrefix(r.disk.id), Version: uint64(time.Now().Add(time.Hour).UnixNano()), Priority: testPriority,
	})
	defer writer.Abort()
	foreignName, err := writer.PutManifest(reader.Manifest)
	r.requireSuccess(err)
	r.runScript("write 6")
	_, err = service.UploadCheckpoint(ctx, r.disk.id)
	r.requireError(err, checkpointer.ErrOutdatedRecord)
	r.requireSuccess(service.ResumeDisk(ctx, r.disk.id, true))
	if later := r.pinCheckpoint("later"); later.Version <= checkpoint.GetVersion(foreignName) {
		r.failf("checkpoint %s precedes the foreign %s", later.Manifest, foreignName)
	}
	time.Sleep(3 * checkpointer.MinSweepInterval)
	_, err = checkpoint.LoadManifest(ctx, store, foreignName, testPriority)
	r.requireSuccess(err)
}
