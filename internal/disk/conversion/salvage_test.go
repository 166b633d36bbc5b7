package conversion_test

import (
	"slices"
	"testing"

	"evac/internal/disk/diskprotocol"
)

func TestSalvagedReplicaIsConvertedWithoutARestart(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r, holder := c.loadState("filled"), c.hosts[0]
		c.requireSuccess(holder.diskFS.Rename(diskDirectory+"/manifest", diskDirectory+"/manifest.damaged"))
		c.startHosts(append(slices.Clone(c.controlHosts), holder)...)
		request := diskprotocol.SurveyRequest{Disk: testDisk, SalvageBytes: testSizeBytes}
		_, err := diskprotocol.SurveyMethod.Call(c.newContext(), c.controlHosts[0].config.Transport, holder.id, request)
		c.requireSuccess(err)
		c.requireSuccess(c.recoverDisk(holder))
		r.requireUniformValues(holder, 0, testBlockCount, 1)
	})
}
