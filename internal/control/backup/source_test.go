package backup

import (
	"errors"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
)

// putCheckpoint stores one of disk 1 with a single block, and returns the name of its manifest.
func putCheckpoint(t *testing.T, store *objectstore.Store, version uint64, isCorrupt bool) string {
	stamp := diskrecord.Stamp{Epoch: 1, Sequence: version}
	writer := checkpoint.NewWriter(t.Context(), checkpoint.Destination{Store: store, Prefix: checkpoint.GetDiskPrefix(1), Version: version, Priority: copyPriority, ObjectBytes: 8 << 10})
	defer writer.Abort()
	addErr := writer.AddExtent(diskrecord.Stamp{}, []replicastore.Block{{Stamp: stamp, Corrupt: isCorrupt}})
	objects, flushErr := writer.Flush()
	name, putErr := writer.PutManifest(checkpoint.Manifest{SizeBytes: replicastore.ExtentBytes, Stamp: stamp, Objects: objects})
	if err := errors.Join(addErr, flushErr, putErr); err != nil {
		t.Fatal(err)
	}
	return name
}

func TestRestoreSkipsACheckpointWithACorruptBlock(t *testing.T) {
	store := objectstoretest.NewBucket().OpenStore(nil)
	intactName := putCheckpoint(t, store, 1, false)
	stored := &storedVM{store: store, manifestNames: []string{putCheckpoint(t, store, 2, true), intactName}}
	if disk, err := stored.findNextDisk(t.Context()); err != nil || disk.name != intactName || !errors.Is(stored.defect, diskrecord.ErrCorruptCheckpoint) {
		t.Errorf("the selected checkpoint is %q with error %v and defect %v, expected %s", disk.name, err, stored.defect, intactName)
	}
}
