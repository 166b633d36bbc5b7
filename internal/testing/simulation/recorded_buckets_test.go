package simulation

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/zstd"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/format/wire"
)

// recordedObject is an object that an earlier release stored. test/upgrade/testdata/recordbuckets builds each bucket.
type recordedObject struct {
	_            struct{} `cbor:",toarray"`
	Name         string
	ModifiedTime time.Time
	Data         []byte
}

type bucketCheck func(*testing.T, *objectstoretest.Bucket)

func checkRecordedBuckets(t *testing.T, directory string, checks map[string]bucketCheck) {
	t.Parallel()
	requireNoError := func(t *testing.T, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	compressed, err := os.ReadFile("../../../test/upgrade/testdata/" + directory + "/buckets.cbor.zst")
	requireNoError(t, err)
	data, err := zstd.DecodeTo(nil, compressed)
	requireNoError(t, err)
	recorded, err := wire.Decode[map[string][]recordedObject](data)
	requireNoError(t, err)
	for name, objects := range recorded {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := objectstoretest.NewBucket()
			slices.SortFunc(objects, func(a, b recordedObject) int { return a.ModifiedTime.Compare(b.ModifiedTime) })
			synctest.Test(t, func(t *testing.T) {
				for _, object := range objects {
					time.Sleep(time.Until(object.ModifiedTime))
					requireNoError(t, bucket.OpenStore(nil).Put(t.Context(), object.Name, object.Data, oraclePriority))
				}
			})
			checks[name](t, bucket)
		})
	}
}

func expectRestoredDisk(value byte) bucketCheck {
	return func(t *testing.T, source *objectstoretest.Bucket) { requireRestoredDisk(t, source, value) }
}

// expectEarlierDisk expects a reported loss, and a disk with bytes of value unless that is zero.
func expectEarlierDisk(value byte) bucketCheck {
	return func(t *testing.T, source *objectstoretest.Bucket) {
		runBackupCluster(t, source, func(b *backupCluster) {
			if b.requireReportedLoss(); value != 0 {
				b.requireDisk(value)
			}
		})
	}
}

func expectRefusal(earlierVMCount int) bucketCheck {
	return func(t *testing.T, source *objectstoretest.Bucket) {
		runBackupCluster(t, source, func(b *backupCluster) {
			requireErrorCode(b.Cluster, connect.CodeFailedPrecondition, getError(b.restoreBackup()))
			if listing := b.listBackups(); len(listing.EarlierVms) != earlierVMCount {
				b.t.Errorf("the listing is %v, expected %d earlier VMs", listing, earlierVMCount)
			}
		})
	}
}

func checkTimeAfterSlowPuts(t *testing.T, source *objectstoretest.Bucket) {
	var upperBound time.Time
	for _, object := range source.ListObjects() {
		if bound := object.ModifiedTime.Add(-5 * time.Second); checkpoint.IsManifestName(object.Name) && bound.After(upperBound) {
			upperBound = bound
		}
	}
	runBackupCluster(t, source, func(b *backupCluster) {
		response, err := b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: b.listBackups().Vms[0].Id, Stopped: true})
		if b.RequireNoError(err); response.CheckpointTime == nil || response.CheckpointTime.AsTime().After(upperBound) {
			b.t.Errorf("the time of the checkpoint is %v, expected at most %v", response.CheckpointTime, upperBound)
		}
	})
}

func TestRecordedBucketsOfVersion2(t *testing.T) {
	checkRecordedBuckets(t, "version2", map[string]bucketCheck{
		"whole disk":                           expectRestoredDisk(1),
		"import that the document lacks":       expectRestoredDisk(1), // That version uploads no part of such an import.
		"only a part of an import":             expectRefusal(0),
		"snapshot beside a part of an import":  expectEarlierDisk(1),
		"snapshot beside an unuploaded import": expectEarlierDisk(1), // Nothing proves the later checkpoint whole.
		"checkpoint before an import":          expectEarlierDisk(2),
		"lost successor of a snapshot":         expectEarlierDisk(1),
		"blocks of a lost checkpoint":          expectEarlierDisk(1),
		"deleted VM":                           requireNoBackups,
		"copy without a checkpoint":            expectRestoredDisk(1),
		"copy with an unproven checkpoint":     expectRefusal(1),
		"abandoned recovery":                   expectEarlierDisk(0),
		"puts of five seconds":                 checkTimeAfterSlowPuts,
	})
}

func TestRecordedBucketsOfVersion3(t *testing.T) {
	checkRecordedBuckets(t, "version3", map[string]bucketCheck{
		"whole disk":                           expectRestoredDisk(1),
		"import that the document lacks":       expectEarlierDisk(1),
		"only a part of an import":             expectRefusal(0),
		"snapshot beside a part of an import":  expectEarlierDisk(2),
		"snapshot beside an unuploaded import": expectEarlierDisk(2),
		"checkpoint before an import":          expectEarlierDisk(2),
		"lost successor of a snapshot":         expectEarlierDisk(1),
		"blocks of a lost checkpoint":          expectEarlierDisk(1),
		"deleted VM":                           requireNoBackups,
		"copy without a checkpoint":            expectRestoredDisk(1),
		"copy with an unproven checkpoint":     expectRestoredDisk(1),
		"abandoned recovery":                   expectEarlierDisk(0),
		"puts of five seconds":                 checkTimeAfterSlowPuts,
	})
}
