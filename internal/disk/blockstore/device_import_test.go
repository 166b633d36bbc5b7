package blockstore

import "testing"

// The flag reaches the replicas that are rebuilt during the import, and outlasts a restart.
func TestOnlyAnImportAttachesAPartialImport(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		store := c.getObserver()
		device := store.AttachForImport(testDisk, testSizeBytes, 1)
		c.writeBlock(device, 0, 1)
		device.Close()
		for _, host := range []hostNumber{1, 2, 3} {
			c.crashHost(host)
			c.waitUntil("the replica is replaced", func() bool { return !c.readRecord().HasReplica(host) && len(c.readRecord().ListCompleteHosts()) == 3 })
		}
		c.crashHosts(4, 5, 6)
		for _, host := range []hostNumber{4, 5, 6} {
			c.startHost(host)
		}
		requireError(t, store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(t.Context()), ErrPartialImport)
		device = store.AttachForImport(testDisk, testSizeBytes, 3)
		c.writeBlock(device, 0, 2)
		requireNoError(t, device.FinishImport(t.Context()))
		c.requireBlock(c.attachDisk(4, 4), 0, 2)
	})
}
