package replicaserver

import (
	"strings"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

func (c *testCluster) uploadCheckpoint(host *testHost) (diskrecord.Checkpoint, error) {
	local, err := host.server.engine.GetCopy(testDisk)
	c.requireSuccess(err)
	result, err := checkpointer.Upload(c.Context(), checkpointer.Request{
		Node: host.node, Copy: local, Store: host.store, Priority: objectstore.FixedPriority(linksched.ClassRepair), ObjectBytes: checkpoint.MaxObjectBytes,
	})
	return result.Record.Checkpoints.Latest, err
}

// requireCurrentCheckpoint uploads from host after the members have learned the commit point.
func (c *testCluster) requireCurrentCheckpoint(host *testHost) diskrecord.Checkpoint {
	c.Helper()
	if c.record.Log.IsOpen() {
		c.propose(diskrecord.SetLog(c.record.GetVersion(), c.committed, c.record.Log.Members))
	}
	latest, err := c.uploadCheckpoint(host)
	if c.requireSuccess(err); latest.Stamp != c.committed {
		c.Fatalf("the checkpoint has stamp %s, expected %s", latest.Stamp, c.committed)
	}
	return latest
}

func TestCheckpointWaitsForAnAcknowledgedEntryThatIsStillPending(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 10)
		go func() {
			time.Sleep(time.Second)
			c.sendAppend(c.hosts[0].id, diskprotocol.Append{Disk: testDisk, Version: c.record.GetVersion(), Committed: c.committed})
		}()
		first, err := c.uploadCheckpoint(c.hosts[0])
		if c.requireSuccess(err); first.Stamp != c.committed {
			c.Errorf("the checkpoint has stamp %s, expected %s", first.Stamp, c.committed)
		}
		if again := c.requireCurrentCheckpoint(c.hosts[1]); again.Version != first.Version {
			c.Errorf("an unchanged disk has got checkpoint %d after %d", again.Version, first.Version)
		}
	})
}

func TestReplicaThatMayLackWritesUploadsNoCheckpoint(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 10)
		c.setMembers(c.hosts[:2]...)
		c.crashHost(c.hosts[1])
		c.startHost(c.hosts[1])
		for _, host := range c.hosts[1:3] { // One has restarted, and the other has left the log.
			_, err := c.uploadCheckpoint(host)
			c.requireErrorClass(err, replicastore.ErrIncomplete)
		}
	})
}

func TestReplicaWithAHoleUploadsNoFirstCheckpoint(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.splitHistory(100, 20)
		c.closeLog()
		_, err := c.uploadCheckpoint(c.hosts[3])
		c.requireErrorClass(err, replicastore.ErrIncomplete)
		if objects := c.bucket.ListObjects(); len(objects) > 0 {
			c.Errorf("the bucket has %v", objects)
		}
	})
}

// loseReplicasAfterCheckpoint leaves all writes only in a checkpoint.
func (c *testCluster) loseReplicasAfterCheckpoint() {
	c.writeBlocks(0, 1000)
	c.writeBlocks(5000, 5100)
	c.requireCurrentCheckpoint(c.hosts[0])
	for _, host := range c.hosts[:3] {
		c.crashHost(host)
	}
}

func TestCheckpointAndLaterWritesMergeIntoTheCurrentDisk(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.loseReplicasAfterCheckpoint()
		c.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		c.addReplicas(c.hosts[3], c.hosts[4])
		c.setMembers(c.hosts[3:5]...)
		c.writeBlocks(900, 1100)
		c.closeLog()
		if time.Sleep(time.Minute); c.getStatus(c.hosts[3]).IsFillBlocked {
			c.Error("an outage of the store counts as a missing source")
		}
		c.bucket.SetFaults(objectstoretest.Faults{})
		c.waitUntilComplete(c.hosts[3:5]...)
		c.requireCurrentDisk(c.hosts[3])
	})
}

func TestReplicaWithAHoleInTheCheckpointExtendsIt(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.loseReplicasAfterCheckpoint()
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
		c.addReplicas(c.hosts[3], c.hosts[4])
		c.setMembers(c.hosts[3:5]...)
		c.writeBlocks(900, 1100)
		c.waitUntil("the damaged object blocks the fill", func() bool { return c.getStatus(c.hosts[3]).IsFillBlocked })
		c.requireCurrentCheckpoint(c.hosts[3])

		c.crashHost(c.hosts[3])
		c.crashHost(c.hosts[4])
		c.bucket.EditObject(name, func([]byte) []byte { return content })
		c.addReplicas(c.hosts[5])
		c.waitUntilComplete(c.hosts[5])
		c.requireCurrentDisk(c.hosts[5])
	})
}
