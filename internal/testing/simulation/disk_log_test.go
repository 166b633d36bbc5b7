package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

// These scenarios run on the disk protocol of package diskprotocol. The oracle checks every read, and the files before every removal.

var diskLogOptions = Options{HostCount: 7, Workload: Workload{Interval: 40 * time.Millisecond, DirtyPageCount: 1}}

func requireDiskLog(c *Cluster) {
	c.t.Helper()
	node := getVMHosts(c, subjectVM).owner.GetNode()
	if record, err := diskrecord.Type.Read(c.t.Context(), node.Groups, node.Supervisor.ListInstances()[0].Record.ID); err != nil || !record.IsLogWritable() || record.Log.Start.IsZero() {
		c.RequireNoError(errors.Join(err, fmt.Errorf("the disk has no open log with earlier writes: %+v", record)))
	}
}

func TestDiskLogFollowsMigrationsStopsAndDeletions(t *testing.T) {
	runParallelCluster(t, diskLogOptions, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		for _, host := range c.ListRunningHosts() {
			moveVM(c, subjectVM, host)
			setWorkload(c, subjectVM, diskLogOptions.Workload)
		}
		requireBootCount(c, subjectVM, 1)
		c.RequireNoError(getAPIHost(c).StopVM(subjectVM))
		c.WaitUntilReplicasIntact()
		c.RequireNoError(getAPIHost(c).StartVM(subjectVM))
		c.WaitUntilConverged()
		requireDiskLog(c)
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		c.WaitUntilConverged()
	})
}

func TestDiskLogSurvivesCrashesAndAPowerLoss(t *testing.T) {
	runParallelCluster(t, diskLogOptions, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		replica := getVMHosts(c, subjectVM).replicas[0]
		moveVM(c, subjectVM, replica)
		replica.Crash()
		waitUntilBootCount(c, subjectVM, 2, ConvergenceTimeout)
		c.WaitUntilConverged()
		for _, host := range c.ListRunningHosts() {
			host.Crash()
		}
		restoreCluster(c)
		requireBootCount(c, subjectVM, 3)
		requireDiskLog(c)
		c.WaitUntilReplicasIntact()
	})
}

func TestDiskLogLeavesRevokedHosts(t *testing.T) {
	runParallelCluster(t, diskLogOptions, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		revoked := hosts.replicas
		if !slices.Contains(revoked, hosts.owner) {
			revoked = append(revoked, hosts.owner)
		}
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(testNotice))
		}
		waitUntilReleased(c, testNotice, revoked...)
		for _, host := range revoked {
			host.EraseData()
		}
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
		requireDiskLog(c)
		c.WaitUntilReplicasIntact()
	})
}

func TestDiskLogKeepsItsCheckpointsCurrentAcrossACrash(t *testing.T) {
	options := diskLogOptions
	options.HasObjectStore = true
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		createSnapshot(c, subjectVM, "before")
		getVMHosts(c, subjectVM).replicas[0].Crash()
		c.WaitUntilConverged()
		c.WaitUntilCheckpointsIntact()
	})
}
