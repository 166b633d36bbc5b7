package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
	"evac/internal/operator/apiserver"
)

const (
	// An import writes whole extents, of which half a disk must have one.
	filledDiskBytes = 4 << 20
	halfDiskBytes   = filledDiskBytes / 2
	// publicationTime suffices for a checkpoint and a document, and is shorter than the interval of their read-back.
	publicationTime = 8 * time.Second
	otherBucketName = "other"
	otherBucketURL  = "http://store.invalid/" + otherBucketName
)

var backupSource = &evacv1.ObjectStoreAccess{Url: objectStoreURL, DataKey: objectstoretest.Key[:], AccessKeyId: "id", SecretAccessKey: "secret"}

// requestHook precedes a put or a get, which fails with its error.
type requestHook func(operation objectstore.Operation, name string) error

// hookedBucket calls the hook of a backupCluster.
type hookedBucket struct {
	objectstore.Bucket
	hook *atomic.Pointer[requestHook]
}

func (b hookedBucket) Put(ctx context.Context, name string, body io.Reader, sizeBytes int64, digest []byte, condition objectstore.Condition) error {
	if err := (*b.hook.Load())(objectstore.OperationPut, name); err != nil {
		return err
	}
	return b.Bucket.Put(ctx, name, body, sizeBytes, digest, condition)
}

func (b hookedBucket) GetRange(ctx context.Context, name string, offset, length int64) (objectstore.Body, error) {
	if err := (*b.hook.Load())(objectstore.OperationGet, name); err != nil {
		return objectstore.Body{}, err
	}
	return b.Bucket.GetRange(ctx, name, offset, length)
}

// backupCluster operates on subjectVM through the API.
type backupCluster struct {
	*Cluster
	api  *client.Client
	hook atomic.Pointer[requestHook]
	// otherBucket is what otherBucketURL denotes.
	otherBucket atomic.Pointer[objectstoretest.Bucket]
}

// runBackupCluster returns the objects that the cluster would leave if it were lost when test returns. If source is
// not nil, the cluster has no store of its own, and reads source as backupSource.
func runBackupCluster(t *testing.T, source *objectstoretest.Bucket, test func(*backupCluster)) *objectstoretest.Bucket {
	return runBackupClusterWithOptions(t, Options{}, source, test)
}

// runBackupClusterWithOptions uses only HostCount and GroupSize of overrides.
func runBackupClusterWithOptions(t *testing.T, overrides Options, source *objectstoretest.Bucket, test func(*backupCluster)) (remains *objectstoretest.Bucket) {
	b := &backupCluster{}
	b.clearHook()
	options := Options{
		Seed: getFirstSeed(t), HostCount: cmp.Or(overrides.HostCount, 3), GroupSize: cmp.Or(overrides.GroupSize, 3), DiskBytes: 64 << 20, HasObjectStore: source == nil,
	}
	options.ConfigureNode = func(host *Host, config *agent.NodeConfig) {
		config.OpenBucket = func(location objectstore.Location, _ objectstore.Credentials, _ *linksched.Scheduler) (objectstore.Bucket, error) {
			if location.Bucket == otherBucketName {
				return b.otherBucket.Load(), nil
			} else if source != nil {
				return hookedBucket{source, &b.hook}, nil
			}
			return hookedBucket{host.cluster.bucket, &b.hook}, nil
		}
	}
	RunCluster(t, options, func(_ *testing.T, c *Cluster) {
		b.Cluster, b.api = c, startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c))
		test(b)
		remains = c.bucket.CloneObjects()
	})
	return remains
}

func (b *backupCluster) setHook(hook requestHook) { b.hook.Store(&hook) }

func (b *backupCluster) clearHook() {
	b.setHook(func(objectstore.Operation, string) error { return nil })
}

// failRequests applies to the objects whose names contain part.
func (b *backupCluster) failRequests(failing objectstore.Operation, part string, err error) {
	b.setHook(func(operation objectstore.Operation, name string) error {
		if operation == failing && strings.Contains(name, part) {
			return err
		}
		return nil
	})
}

func (b *backupCluster) createVMForImport() {
	spec := newSubjectSpec()
	spec.DiskBytes = filledDiskBytes
	b.RequireNoError(getError(b.api.CreateVM(b.t.Context(), &evacv1.CreateVMRequest{Spec: spec, AwaitsImport: true})))
}

// createFilledVM creates a stopped VM, every byte of whose disk is value.
func (b *backupCluster) createFilledVM(value byte) {
	b.createVMForImport()
	b.fillDisk(value)
}

func (b *backupCluster) sendImage(value byte, sentBytes int) (finish func() error) {
	part := &evacv1.ImportDiskRequest{Data: bytes.Repeat([]byte{value}, 512<<10)}
	return startImport(b.t.Context(), b.Cluster, b.api, filledDiskBytes, slices.Repeat([]*evacv1.ImportDiskRequest{part}, sentBytes/len(part.Data))...)
}

func (b *backupCluster) fillDisk(value byte) {
	b.RequireNoError(b.sendImage(value, filledDiskBytes)())
	time.Sleep(publicationTime)
}

// startHalfImport leaves an import unfinished.
func (b *backupCluster) startHalfImport(value byte) {
	finish := b.sendImage(value, halfDiskBytes)
	if time.Sleep(time.Second); finish() == nil {
		b.t.Fatal("an import succeeded with half of its image")
	}
}

// createBusyVM creates a running VM with the snapshot "old", and returns the block objects of that snapshot.
func (b *backupCluster) createBusyVM() (snapshotObjects []string) {
	b.RequireNoError(getAPIHost(b.Cluster).CreateVM(newSubjectSpec()))
	b.WaitUntilConverged()
	setWorkload(b.Cluster, subjectVM, BusyWorkload)
	time.Sleep(time.Second)
	createSnapshot(b.Cluster, subjectVM, "old")
	snapshotObjects = listObjectNames(b.Cluster, ".blocks")
	time.Sleep(publicationTime)
	return snapshotObjects
}

func (b *backupCluster) requireDisk(value byte) {
	b.t.Helper()
	content, _, err := exportSubjectDisk(b.Cluster, b.api)
	if b.RequireNoError(err); !bytes.Equal(content, bytes.Repeat([]byte{value}, filledDiskBytes)) {
		b.t.Fatalf("the disk has runs of the bytes %v, expected only %d", slices.Compact(content), value)
	}
}

func (b *backupCluster) restoreSnapshot(name string) error {
	return getError(b.api.RestoreSnapshot(b.t.Context(), &evacv1.RestoreSnapshotRequest{Name: subjectVM, Snapshot: name}))
}

func (b *backupCluster) deleteSnapshot(name string) error {
	return getError(CallAPI(getAPIHost(b.Cluster), (*apiserver.Server).DeleteSnapshot, &evacv1.DeleteSnapshotRequest{Name: subjectVM, Snapshot: name}))
}

func (b *backupCluster) listBackups() *evacv1.ListBackupsResponse {
	b.t.Helper()
	listing, err := b.api.ListBackups(b.t.Context(), &evacv1.ListBackupsRequest{Source: backupSource})
	b.RequireNoError(err)
	return listing
}

// restoreBackup restores the only VM of backupSource.
func (b *backupCluster) restoreBackup() (*evacv1.RestoreBackupResponse, error) {
	vms := b.listBackups().Vms
	if len(vms) != 1 {
		return nil, fmt.Errorf("the bucket has the VMs %v, expected one", vms)
	}
	return b.api.RestoreBackup(b.t.Context(), &evacv1.RestoreBackupRequest{Source: backupSource, SourceVmId: vms[0].Id})
}

// requireReportedLoss restores twice, and expects that the VM is reported and stays stopped.
func (b *backupCluster) requireReportedLoss() {
	b.t.Helper()
	for range 2 {
		requireErrorCode(b.Cluster, connect.CodeDataLoss, getError(b.restoreBackup()))
		if state := readSubjectVM(b.Cluster, b.api).State; state != evacv1.VMState_VM_STATE_STOPPED {
			b.t.Fatalf("the state of the VM is %v, expected it to be stopped", state)
		}
	}
}

// requireRestoredDisk restores the only VM of source into a new cluster.
func requireRestoredDisk(t *testing.T, source *objectstoretest.Bucket, value byte) {
	runBackupCluster(t, source, func(b *backupCluster) {
		b.RequireNoError(getError(b.restoreBackup()))
		b.requireDisk(value)
	})
}

// editObjects edits the objects whose names contain part, except those of excludedNames.
func editObjects(bucket *objectstoretest.Bucket, part string, excludedNames []string, edit func([]byte) []byte) {
	for _, object := range bucket.ListObjects() {
		if strings.Contains(object.Name, part) && !slices.Contains(excludedNames, object.Name) {
			bucket.EditObject(object.Name, edit)
		}
	}
}

func removeContent([]byte) []byte { return nil }

func flipFirstByte(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) }
