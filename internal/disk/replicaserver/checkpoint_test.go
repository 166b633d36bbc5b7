package replicaserver

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

func runClusterWithObjectStore(t *testing.T, test func(*testCluster)) {
	runCluster(t, 0, func(c *testCluster) {
		c.hasObjectStore.Store(true)
		test(c)
	})
}

func (c *testCluster) getCheckpointClient() *checkpointer.Client {
	return c.control.server.replicas.checkpointClient
}

// readCheckpoints also passes the record to the running hosts, as a leader would.
func (c *testCluster) readCheckpoints() diskrecord.Checkpoints {
	c.Helper()
	record, err := c.control.node.ReadRecord(c.Context(), testDisk)
	c.requireSuccess(err)
	c.publishRecord(record)
	return record.Checkpoints
}

// requireCurrentCheckpoint requests an upload after the members have learned the commit point.
func (c *testCluster) requireCurrentCheckpoint() diskrecord.Checkpoint {
	c.Helper()
	if c.record.Log.IsOpen() {
		c.propose(diskrecord.SetLog(c.record.GetVersion(), c.committed, c.record.Log.Members))
	}
	latest, err := c.getCheckpointClient().UploadCheckpoint(c.Context(), testDisk)
	c.requireSuccess(err)
	c.requireCurrentContent(latest)
	return c.readCheckpoints().Latest
}

// requireCurrentContent expects exactly the blocks with lostIndexes to be corrupt.
func (c *testCluster) requireCurrentContent(stored diskrecord.Checkpoint, lostIndexes ...int64) {
	c.Helper()
	reader, err := checkpoint.Open(c.Context(), c.control.store, stored.Manifest, objectstore.FixedPriority(linksched.ClassRepair))
	c.requireSuccess(err)
	blocks, err := reader.ReadExtents(c.Context(), 0, testBlockCount/extentBlockCount)
	if c.requireSuccess(err); stored.Stamp != c.committed {
		c.Fatalf("the checkpoint has stamp %s, expected %s", stored.Stamp, c.committed)
	}
	for _, block := range blocks {
		var expected []byte
		stamp, isLost := c.values[block.Index], slices.Contains(lostIndexes, block.Index)
		if !stamp.IsZero() && !isLost {
			expected = makeBlockData(block.Index, stamp)
		}
		if block.IsIntact() == isLost || !bytes.Equal(block.Data, expected) {
			c.Fatalf("block %d of the checkpoint has stamp %s and is intact: %t, expected the value of %s", block.Index, block.Stamp, block.IsIntact(), stamp)
		}
	}
}

func (c *testCluster) waitUntilCheckpointed() diskrecord.Checkpoint {
	c.Helper()
	c.waitUntil("the checkpoint is current", func() bool {
		checkpoints := c.readCheckpoints()
		return checkpoints.Latest.Stamp == c.committed && !checkpoints.NeedsRewrite
	})
	return c.record.Checkpoints.Latest
}

// damageObject zeroes the last object with blocks.
func (c *testCluster) damageObject() (restore func()) {
	var name string
	var content []byte
	for _, object := range c.bucket.ListObjects() {
		if strings.HasSuffix(object.Name, ".blocks") {
			name = object.Name
		}
	}
	c.bucket.EditObject(name, func(data []byte) []byte {
		content = data
		return make([]byte, len(data))
	})
	return func() { c.bucket.EditObject(name, func([]byte) []byte { return content }) }
}

func TestUploaderMustHaveEveryWriteAfterTheCheckpoint(t *testing.T) {
	stampAt := func(sequence uint64) diskrecord.Stamp { return diskrecord.Stamp{Epoch: 1, Sequence: sequence} }
	holeUpTo := func(sequence uint64) coverage.Set {
		return coverage.NewDiskSet(coverage.Interval{Through: stampAt(sequence)})
	}
	local, restarted, other := diskrecord.Member{Host: 1, Incarnation: 7}, diskrecord.Member{Host: 1, Incarnation: 6}, diskrecord.Member{Host: 2, Incarnation: 7}
	for name, test := range map[string]struct {
		members      []diskrecord.Member
		held         coverage.Coverage
		firstVersion uint64
		isAccepted   bool
	}{
		"member":                         {members: []diskrecord.Member{local}, held: coverage.Coverage{Applied: stampAt(30)}, isAccepted: true},
		"closed log":                     {held: coverage.Coverage{Applied: stampAt(20)}, isAccepted: true},
		"hole in the checkpoint":         {held: coverage.Coverage{Applied: stampAt(20), Holes: holeUpTo(10)}, isAccepted: true},
		"hole in a suspended checkpoint": {held: coverage.Coverage{Applied: stampAt(20), Holes: holeUpTo(10)}, firstVersion: 9},
		"hole after the checkpoint":      {held: coverage.Coverage{Applied: stampAt(20), Holes: holeUpTo(11)}},
		"behind the start of the log":    {held: coverage.Coverage{Applied: stampAt(19)}},
		"restarted member":               {members: []diskrecord.Member{restarted}, held: coverage.Coverage{Applied: stampAt(30)}},
		"outside the log":                {members: []diskrecord.Member{other}, held: coverage.Coverage{Applied: stampAt(30)}},
	} {
		record := diskrecord.Record{
			Replicas: []diskrecord.Replica{{Host: 1}, {Host: 2}}, Log: diskrecord.Log{IsEnabled: true, Members: test.members, Start: stampAt(20)},
			Checkpoints: diskrecord.Checkpoints{Latest: diskrecord.Checkpoint{Version: 1, Stamp: stampAt(10)}, FirstVersion: test.firstVersion},
		}
		if err := (&tracker{replicaSet: &replicaSet{host: 1}}).validateUploader(record, replicastore.CopyStatus{Incarnation: 7, Coverage: test.held}); (err == nil) != test.isAccepted {
			t.Errorf("%s: error is %v, expected acceptance: %t", name, err, test.isAccepted)
		}
	}
}

func TestCheckpointWaitsForAnAcknowledgedEntryThatIsStillPending(t *testing.T) {
	runClusterWithObjectStore(t, func(c *testCluster) {
		c.writeBlocks(0, 10)
		probe := diskprotocol.Append{Disk: testDisk, Version: c.record.GetVersion(), Committed: c.committed}
		go func() {
			time.Sleep(time.Second)
			for _, host := range c.hosts[:3] {
				c.sendAppend(host.id, probe)
			}
		}()
		first, err := c.getCheckpointClient().UploadCheckpoint(c.Context(), testDisk)
		c.requireSuccess(err)
		c.requireCurrentContent(first)
		time.Sleep(time.Second)
		if again := c.requireCurrentCheckpoint(); again.Version != first.Version {
			c.Errorf("an unchanged disk has got checkpoint %d after %d", again.Version, first.Version)
		}
	})
}

func (c *testCluster) requireNoUpload(hosts ...*testHost) {
	c.Helper()
	c.hasObjectStore.Store(true)
	for _, host := range hosts {
		c.getStatus(host)
		_, _, err := checkpointReplica{host.server.replicas.getTracker(testDisk)}.OpenSource(c.Context(), c.record)
		c.requireErrorClass(err, replicastore.ErrIncomplete)
	}
	if _, err := c.getCheckpointClient().UploadCheckpoint(c.Context(), testDisk); err == nil {
		c.Error("the request for a checkpoint has succeeded")
	}
	if time.Sleep(2 * time.Minute); len(c.bucket.ListObjects()) > 0 {
		c.Errorf("the bucket has %v", c.bucket.ListObjects())
	}
}

func TestReplicaThatMayLackWritesUploadsNoCheckpoint(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 10)
		c.setMembers(c.hosts[:2]...)
		c.crashHost(c.hosts[0])
		c.crashHost(c.hosts[1])
		c.startHost(c.hosts[1])
		c.requireNoUpload(c.hosts[1:3]...) // One has restarted, and the other has left the log.
	})
}

func TestReplicaWithAHoleUploadsNoFirstCheckpoint(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.splitHistory(100, 20)
		c.closeLog()
		c.requireNoUpload(c.hosts[3])
	})
}

func TestWritesAreUploadedAndReplacedObjectsCollected(t *testing.T) {
	runClusterWithObjectStore(t, func(c *testCluster) {
		c.writeBlocks(0, 1000)
		c.setMembers(c.hosts[:3]...)
		pinned, err := c.getCheckpointClient().PinCheckpoint(c.Context(), testDisk, "pin")
		c.requireSuccess(err)
		for range 3 {
			c.writeBlocks(0, 1000)
			c.setMembers(c.hosts[:3]...)
			c.requireCurrentContent(c.waitUntilCheckpointed())
		}
		hasPinnedObjects := func() bool {
			c.readCheckpoints()
			return slices.ContainsFunc(c.bucket.ListObjects(), func(object objectstore.ObjectInfo) bool { return checkpoint.GetVersion(object.Name) == pinned.Version })
		}
		if time.Sleep(2 * checkpointer.MinSweepInterval); !hasPinnedObjects() {
			c.Fatal("the objects of the pin have been deleted")
		}
		c.requireSuccess(c.getCheckpointClient().UnpinCheckpoint(c.Context(), testDisk, "pin"))
		c.waitUntil("the objects of the pin are deleted", func() bool { return !hasPinnedObjects() })
		c.requireCurrentContent(c.readCheckpoints().Latest)
	})
}

func TestAnyReplicaSubstitutesForUploadersThatCannotWork(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 10)
		c.setMembers(c.hosts[:3]...)
		for _, uploader := range c.getCheckpointClient().OrderUploaders(testDisk, c.record)[:2] {
			host := c.hosts[slices.Index(listIDs(c.hosts), uploader)]
			c.crashHost(host)
			c.startHost(host)
		}
		c.hasObjectStore.Store(true)
		c.requireCurrentContent(c.waitUntilCheckpointed())
	})
}

func TestScrubReplacesADamagedObject(t *testing.T) {
	runClusterWithObjectStore(t, func(c *testCluster) {
		c.scrubInterval = time.Minute
		for _, host := range c.hosts[:3] {
			c.crashHost(host)
			c.startHost(host)
		}
		c.setMembers(c.hosts[:3]...)
		c.writeBlocks(0, 10)
		c.closeLog()
		damaged := c.requireCurrentCheckpoint()
		c.damageObject()
		for deadline := time.Now().Add(5 * c.scrubInterval); c.readCheckpoints().Latest.Version == damaged.Version; time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				c.Fatal("the checkpoint has not been rewritten")
			}
		}
		c.requireCurrentContent(c.readCheckpoints().Latest)
	})
}

func TestBlockIsUploadedAsCorruptOnlyOnceNoReplicaCanRepairIt(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 4*extentBlockCount)
		c.closeLog()
		c.waitUntilComplete(c.hosts[:3]...)
		for _, host := range c.hosts[:3] {
			c.corruptBlock(host, 5)
		}
		c.crashHost(c.hosts[2])
		c.corruptBlock(c.hosts[0], 300)
		c.corruptBlock(c.hosts[1], 300)
		c.hasObjectStore.Store(true)
		if time.Sleep(2 * time.Minute); c.readCheckpoints().Latest.Version > 0 {
			c.Fatal("a checkpoint was committed while a replica was silent")
		}
		c.startHost(c.hosts[2])
		c.requireCurrentContent(c.waitUntilCheckpointed(), 5)
		_, err := c.getCheckpointClient().PinCheckpoint(c.Context(), testDisk, "pin")
		c.requireErrorClass(err, diskrecord.ErrCorruptCheckpoint)
	})
}

// loseReplicasAfterCheckpoint leaves all writes only in a checkpoint.
func (c *testCluster) loseReplicasAfterCheckpoint() {
	c.writeBlocks(0, 1000)
	c.writeBlocks(5000, 5100)
	c.requireCurrentCheckpoint()
	for _, host := range c.hosts[:3] {
		c.crashHost(host)
	}
}

func TestCheckpointAndLaterWritesMergeIntoTheCurrentDisk(t *testing.T) {
	runClusterWithObjectStore(t, func(c *testCluster) {
		c.loseReplicasAfterCheckpoint()
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		c.addReplicas(c.hosts[3], c.hosts[4])
		c.setMembers(c.hosts[3:5]...)
		c.writeBlocks(900, 1100)
		c.closeLog()
		if time.Sleep(time.Minute); c.getStatus(c.hosts[3]).IsFillBlocked {
			c.Error("an outage of the store counts as a missing source")
		}
		if usage := c.hosts[3].server.GetCheckpointUsage(); usage.BackedReplicaCount != 1 || len(usage.FailingDisks) != 1 {
			c.Errorf("usage is %+v, expected one backed replica that fails", usage)
		}
		c.bucket.SetFaults(objectstoretest.Faults{})
		c.waitUntilComplete(c.hosts[3:5]...)
		c.requireCurrentDisk(c.hosts[3])
	})
}

func TestReplicaWithAHoleInTheCheckpointExtendsIt(t *testing.T) {
	runClusterWithObjectStore(t, func(c *testCluster) {
		c.loseReplicasAfterCheckpoint()
		restoreObject := c.damageObject()
		c.addReplicas(c.hosts[3], c.hosts[4])
		c.setMembers(c.hosts[3:5]...)
		c.writeBlocks(900, 1100)
		c.waitUntil("the damaged object blocks the fill", func() bool { return c.getStatus(c.hosts[3]).IsFillBlocked })
		c.setMembers(c.hosts[3:5]...)
		c.waitUntil("the checkpoint is extended", func() bool { return c.readCheckpoints().Latest.Stamp == c.committed })
		if !c.record.Checkpoints.NeedsRewrite {
			c.Error("the record does not show the damaged object")
		}

		c.crashHost(c.hosts[3])
		c.crashHost(c.hosts[4])
		restoreObject()
		c.addReplicas(c.hosts[5])
		c.waitUntilComplete(c.hosts[5])
		c.requireCurrentDisk(c.hosts[5])
	})
}

func TestReadIsNotDeniedDuringAnOutageOfTheStore(t *testing.T) {
	runClusterWithObjectStore(t, func(c *testCluster) {
		c.writeBlocks(0, 10)
		c.closeLog()
		c.requireCurrentCheckpoint()
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		for _, host := range c.hosts[:3] {
			c.crashHost(host)
			host.diskFS = vfs.NewCrashableMem()
		}
		for _, host := range c.hosts[:3] {
			c.startHost(host)
			c.waitUntil("the replica is prepared", func() bool {
				return c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: c.record.GetVersion()}) == nil
			})
		}
		c.readCheckpoints()
		request := replicastore.EncodeMessage(diskprotocol.ReadRequest{Disk: testDisk, Committed: c.committed, Count: 1, MustFill: true}, nil)
		_, err := diskprotocol.ReadMethod.Call(c.Context(), c.control.node.Transport, c.hosts[0].id, request)
		c.requireErrorClass(err, objectstore.ErrUnavailable)
		c.bucket.SetFaults(objectstoretest.Faults{})
		c.waitUntilComplete(c.hosts[0])
		c.requireCurrentDisk(c.hosts[0])
	})
}

func TestUploadsContinueBesideABlockThatEveryCopyLacks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 4*extentBlockCount)
		c.setMembers(c.hosts[:3]...)
		c.waitUntilComplete(c.hosts[:3]...)
		for _, host := range c.hosts[:3] {
			c.corruptBlock(host, 5)
		}
		successors := c.hosts[3:5]
		c.addReplicas(successors...)
		c.setMembers(successors...)
		for _, host := range successors {
			c.waitUntil("only block 5 is missing", func() bool { return c.getStatus(host).HasOnlyBlockHoles && c.getStatus(host).IsFillBlocked })
		}
		for _, host := range c.hosts[:3] {
			c.crashHost(host)
			c.propose(diskrecord.ForgetReplica(c.record.GetVersion(), host.id))
		}
		c.hasObjectStore.Store(true)
		c.requireCurrentContent(c.waitUntilCheckpointed(), 5)
		c.writeBlocks(6, 8)
		c.setMembers(successors...)
		c.requireCurrentContent(c.waitUntilCheckpointed(), 5)
		c.writeBlocks(5, 6)
		c.setMembers(successors...)
		c.requireCurrentContent(c.waitUntilCheckpointed())
	})
}
