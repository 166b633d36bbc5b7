package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
)

var backupOptions = Options{HasObjectStore: true, GroupSize: 5, HostCount: 6}

func listSnapshots(c *Cluster, name string) []*evacv1.Snapshot {
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).ListSnapshots, &evacv1.ListSnapshotsRequest{Name: name})
	c.RequireNoError(err)
	return response.Snapshots
}

func createSnapshot(c *Cluster, name, snapshot string) *evacv1.Snapshot {
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).CreateSnapshot, &evacv1.CreateSnapshotRequest{Name: name, Snapshot: snapshot})
	c.RequireNoError(err)
	return response.Snapshot
}

// listObjectNames returns the names that contain part.
func listObjectNames(c *Cluster, part string) (names []string) {
	for _, object := range c.bucket.ListObjects() {
		if strings.Contains(object.Name, part) {
			names = append(names, object.Name)
		}
	}
	return names
}

func TestScheduleKeepsItsSnapshotsAcrossOutages(t *testing.T) {
	runParallelCluster(t, backupOptions, func(t *testing.T, c *Cluster) {
		schedule := &evacv1.SnapshotSchedule{Interval: durationpb.New(time.Minute), KeepCount: 2}
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: subjectVM, SnapshotSchedule: schedule}))
		createSnapshot(c, subjectVM, "manual")
		time.Sleep(70 * time.Second)
		vm, err := getAPIHost(c).GetVM(subjectVM)
		c.RequireNoError(err)
		c.FindHost(vm.Groups[0].Leader).Terminate()
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		time.Sleep(time.Minute)
		c.bucket.SetFaults(objectstoretest.Faults{})
		dueTime := time.Now().UTC().Truncate(time.Minute).Add(2 * time.Minute)
		time.Sleep(time.Until(dueTime) + 30*time.Second)
		var names []string
		for _, snapshot := range listSnapshots(c, subjectVM) {
			names = append(names, snapshot.Name)
		}
		const layout = "auto-20060102T150405Z"
		if expected := []string{"manual", dueTime.Add(-time.Minute).Format(layout), dueTime.Format(layout)}; !slices.Equal(names, expected) {
			t.Errorf("the snapshots are %v, expected %v", names, expected)
		}
	})
}

func TestSnapshotRequestsSpareALaterSnapshotAndTheDisk(t *testing.T) {
	options := backupOptions
	options.Workload = BusyWorkload
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		name, host := createVMs(c, 1)[0], getAPIHost(c)
		deletion := &evacv1.DeleteSnapshotRequest{Name: name, Snapshot: "a", Version: createSnapshot(c, name, "a").Version}
		c.RequireNoError(getError(CallAPI(host, (*apiserver.Server).DeleteSnapshot, deletion)))
		time.Sleep(5 * time.Second)
		createSnapshot(c, name, "a")
		if _, err := CallAPI(host, (*apiserver.Server).DeleteSnapshot, deletion); err == nil || len(listSnapshots(c, name)) != 1 {
			t.Fatalf("a repeated deletion returned %v and left %v", err, listSnapshots(c, name))
		}
		restoration := &evacv1.RestoreSnapshotRequest{Name: name, Snapshot: "a"}
		if _, err := CallAPI(host, (*apiserver.Server).RestoreSnapshot, restoration); err == nil {
			t.Fatal("the disk of a running VM was overwritten")
		}
		c.RequireNoError(host.StopVM(name))
		for _, object := range listObjectNames(c, ".blocks") {
			c.bucket.EditObject(object, func(data []byte) []byte { return data[:len(data)/2] })
		}
		if _, err := CallAPI(host, (*apiserver.Server).RestoreSnapshot, restoration); err == nil {
			t.Fatal("a damaged snapshot was restored")
		}
		c.RequireNoError(host.StartVM(name)) // The oracle checks the disk at the boot.
		c.WaitUntilConverged()
	})
}

func TestObjectsOfAnImageOutliveItUntilItsLastCloneIsDeleted(t *testing.T) {
	runParallelCluster(t, backupOptions, func(t *testing.T, c *Cluster) {
		api := startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c))
		stream, err := api.ImportImage(t.Context())
		c.RequireNoError(err)
		c.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "base", SizeBytes: 4096, Data: []byte{1}}))
		_, err = stream.CloseAndReceive()
		requireErrorCode(c, connect.CodeInvalidArgument, err)
		stream, err = api.ImportImage(t.Context())
		c.RequireNoError(err)
		c.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: "base", SizeBytes: 4096, Data: []byte{1}, ZeroBytes: 4095}))
		imported, err := stream.CloseAndReceive()
		c.RequireNoError(err)
		spec := &evacv1.VMSpec{Name: subjectVM, Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: DefaultDiskBytes, Image: "base"}
		c.RequireNoError(getError(api.CreateVM(t.Context(), &evacv1.CreateVMRequest{Spec: spec, Stopped: true})))
		createSnapshot(c, subjectVM, "a")
		requireErrorCode(c, connect.CodeNotFound, getError(api.DeleteImage(t.Context(), &evacv1.DeleteImageRequest{Name: "base", ImageId: "0000000000000001"})))
		c.RequireNoError(getError(api.DeleteImage(t.Context(), &evacv1.DeleteImageRequest{Name: "base"})))
		c.RequireNoError(c.bucket.OpenStore(nil).Put(t.Context(), "standby/abandoned", nil, objectstore.FixedPriority(0)))
		time.Sleep(2 * time.Minute)
		if names := listObjectNames(c, imported.Image.Id); len(names) != 3 {
			t.Fatalf("the objects with the image's ID are %v, expected its blocks and two objects of its manifest", names)
		}
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		c.WaitUntil(11*time.Minute, func() error { return validateOnlyTombstonesRemain(c) })
	})
}
