package simulation

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

func TestSnapshotDoesNotWaitForTheFetchRateOfARunningUpload(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		b.RequireNoError(getAPIHost(b.Cluster).GetNode().Objects.SetFetchRate(b.t.Context(), 300))
		b.RequireNoError(getAPIHost(b.Cluster).CreateVM(newSubjectSpec()))
		time.Sleep(publicationTime)
		// This download stands for the fetches of other disks, and outlasts the test.
		store, priority := getAPIHost(b.Cluster).GetNode().Objects.GetStore(), objectstore.FixedPriority(linksched.ClassRepair)
		b.RequireNoError(store.Put(b.t.Context(), "probes/large", make([]byte, 2<<20), priority))
		downloadCtx, cancelDownload := context.WithCancel(b.t.Context())
		var download sync.WaitGroup
		defer download.Wait()
		defer cancelDownload()
		download.Go(func() { _, _ = store.Get(downloadCtx, "probes/large", priority) })
		time.Sleep(publicationTime)
		setWorkload(b.Cluster, subjectVM, BusyWorkload)
		time.Sleep(5 * checkpointInterval) // The read-back of an upload now waits for the limit.
		ctx, cancel := context.WithTimeout(b.t.Context(), 10*time.Second)
		defer cancel()
		b.RequireNoError(getError(b.api.CreateSnapshot(ctx, &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: "prompt"})))
	})
}

func TestFailureOfAnUploadEndsOnAHostThatIsLeaving(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		b.failRequests(objectstore.OperationPut, ".blocks", objectstore.ErrUnavailable)
		b.fillDisk(2)
		time.Sleep(time.Minute)
		b.waitUntilBackupsFail(true)
		for _, host := range b.ListHosts()[1:] { // No other host can take the second copy.
			drainHost(host)
		}
		time.Sleep(publicationTime)
		b.clearHook()
		b.waitUntilBackupsFail(false)
	})
}

// No image has a clone, and their damage is in no listing. Each hour reads a 24th, so most runs need only one.
func TestStatusReportsADamagedObjectOfAnUnusedImage(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 1}, nil, func(b *backupCluster) {
		data := make([]byte, 256<<10)
		for index, random := 0, b.NewRandom(0); index < len(data); index++ {
			data[index] = byte(random.Uint32())
		}
		for index := range 48 {
			stream, err := b.api.ImportImage(b.t.Context())
			b.RequireNoError(err)
			b.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: fmt.Sprint("base-", index), SizeBytes: int64(len(data)), Data: data}))
			b.RequireNoError(getError(stream.CloseAndReceive()))
		}
		editObjects(b.bucket, ".blocks", nil, flipFirstByte)
		backups := getAPIHost(b.Cluster).GetNode().API.Backups
		for deadline := time.Now().Add(25 * time.Hour); backups.GetFailure().Err == nil && time.Now().Before(deadline); {
			time.Sleep(time.Minute)
		}
		if err := backups.GetFailure().Err; err == nil || !strings.Contains(err.Error(), "image base") {
			b.t.Fatalf("the failure is %v, expected one of an image", err)
		}
		b.waitUntilBackupsFail(true)
		editObjects(b.bucket, ".blocks", nil, flipFirstByte)
		time.Sleep(time.Minute)
		b.waitUntilBackupsFail(false)
	})
}
