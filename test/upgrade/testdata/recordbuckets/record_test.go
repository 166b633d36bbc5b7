// This file is built inside package simulation of the release of version 3, which also operates at version 2; see
// ../record-version3. It records buckets that clusters left at awkward moments, for recorded_buckets_test.go in that package.
package simulation

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/format/version"
	"evac/internal/format/wire"
)

func buildBuckets(t *testing.T, number version.Number) map[string]*objectstoretest.Bucket {
	options := Options{ClusterVersion: number}
	runCluster := func(test func(*backupCluster)) *objectstoretest.Bucket {
		return runBackupClusterWithOptions(t, options, nil, test)
	}
	interruptImport := func(hasSnapshot, uploadsImport bool) *objectstoretest.Bucket {
		return runCluster(func(b *backupCluster) {
			if b.createFilledVM(1); hasSnapshot {
				createSnapshot(b.Cluster, subjectVM, "old")
			}
			if b.fillDisk(2); !uploadsImport {
				b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
			}
			b.startHalfImport(3)
			time.Sleep(2 * publicationTime)
		})
	}
	loseLaterManifests := func(changeDisk func(*backupCluster)) *objectstoretest.Bucket {
		var oldestManifests []string
		bucket := runCluster(func(b *backupCluster) {
			b.createFilledVM(1)
			createSnapshot(b.Cluster, subjectVM, "old")
			oldestManifests = listObjectNames(b.Cluster, ".manifest")
			changeDisk(b)
		})
		editObjects(bucket, ".manifest", oldestManifests, removeContent)
		return bucket
	}
	whole := runCluster(func(b *backupCluster) { b.createFilledVM(1) })
	return map[string]*objectstoretest.Bucket{
		"whole disk": whole,
		"import that the document lacks": runCluster(func(b *backupCluster) {
			b.createFilledVM(1)
			b.failRequests(objectstore.OperationPut, "vms/", objectstore.ErrUnavailable)
			b.startHalfImport(2)
			time.Sleep(publicationTime)
		}),
		"only a part of an import": runCluster(func(b *backupCluster) {
			b.createVMForImport()
			b.startHalfImport(1)
			time.Sleep(2 * publicationTime)
		}),
		"snapshot beside a part of an import":  interruptImport(true, true),
		"snapshot beside an unuploaded import": interruptImport(true, false),
		"checkpoint before an import":          interruptImport(false, false),
		"lost successor of a snapshot": loseLaterManifests(func(b *backupCluster) {
			b.RequireNoError(b.importBootSector())
			time.Sleep(publicationTime)
		}),
		"blocks of a lost checkpoint": loseLaterManifests(func(b *backupCluster) {
			document := listObjectNames(b.Cluster, "vms/")[0]
			var content []byte
			b.bucket.EditObject(document, func(data []byte) []byte { content = data; return data })
			b.fillDisk(2)
			b.fillDisk(3)
			b.failRequests(objectstore.OperationPut, "vms/", objectstore.ErrUnavailable)
			b.bucket.EditObject(document, func([]byte) []byte { return content })
		}),
		"deleted VM": runCluster(func(b *backupCluster) {
			b.createFilledVM(1)
			createSnapshot(b.Cluster, subjectVM, "old")
			waitForCollection()
			b.RequireNoError(getAPIHost(b.Cluster).DeleteVM(subjectVM))
			time.Sleep(publicationTime)
		}),
		"copy without a checkpoint": buildBucketWithUnfinishedCopy(t, options),
		"copy with an unproven checkpoint": runCluster(func(b *backupCluster) {
			b.addLostVM(whole)
			b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
			b.RequireNoError(getError(b.restoreBackup()))
			b.failRequests(objectstore.OperationPut, "vms/", objectstore.ErrUnavailable)
			createSnapshot(b.Cluster, subjectVM, "later")
		}),
		"abandoned recovery": runTwoRecoveries(t, number, func(*backupCluster, *vfs.MemFS) {}),
		"puts of five seconds": runCluster(func(b *backupCluster) {
			b.createBusyVM()
			b.setHook(func(operation objectstore.Operation, name string) error {
				if operation == objectstore.OperationPut && strings.HasSuffix(name, ".blocks") {
					time.Sleep(5 * time.Second)
				}
				return nil
			})
			time.Sleep(20 * time.Second)
		}),
	}
}

// TestRecordBuckets writes the decrypted objects, which compress well, in the array encoding of type recordedObject.
func TestRecordBuckets(t *testing.T) {
	for _, number := range []version.Number{version.V2, version.V3} {
		recorded := map[string][]any{}
		for name, bucket := range buildBuckets(t, number) {
			synctest.Test(t, func(t *testing.T) {
				store := bucket.OpenStore(nil)
				objects, err := store.List(t.Context(), "")
				for _, object := range objects {
					var data []byte
					if data, err = store.Get(t.Context(), object.Name, oraclePriority); err != nil {
						break
					}
					recorded[name] = append(recorded[name], []any{object.Name, object.ModifiedTime, data})
				}
				if err != nil {
					t.Fatal(err)
				}
			})
		}
		if err := os.WriteFile(fmt.Sprintf("buckets-%d.cbor", number), wire.Encode(recorded), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
