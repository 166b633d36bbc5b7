package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crashAndCopyData crashes hosts at one instant, and returns their data directories.
func crashAndCopyData(hosts []*Host) (directories []*vfs.MemFS) {
	for _, host := range hosts {
		host.Crash()
		directories = append(directories, host.CopyData())
	}
	return directories
}

// replaceDiskVolume crashes host and gives it the disk replicas of the data directory source.
func replaceDiskVolume(c *Cluster, host *Host, source *vfs.MemFS) {
	(&episode{Cluster: c}).mountVolume(host, diskDirectory, source, diskDirectory)
}

// startOnOldVolumes crashes the holders of the VM, and starts the first restoredCount of them with snapshots of
// their disk replicas beside current Raft stores. It returns the holders and their current directories.
func startOnOldVolumes(c *Cluster, restoredCount int) (holders []*Host, current []*vfs.MemFS) {
	createVMs(c, 1)
	holders = getVMHosts(c, subjectVM).replicas
	moveVM(c, subjectVM, holders[0]) // A writer that survives would expose the snapshots.
	c.WaitUntilConverged()
	setWorkload(c, subjectVM, BusyWorkload) // A recovery refuses volumes without any write.
	setWorkload(c, subjectVM, IdleWorkload)
	var snapshots []*vfs.MemFS
	for _, host := range holders[:restoredCount] {
		snapshots = append(snapshots, host.CopyData())
	}
	time.Sleep(restartLimit)
	current = crashAndCopyData(holders)
	for index, snapshot := range snapshots {
		replaceDiskVolume(c, holders[index], snapshot)
	}
	for range 2 { // The evidence must outlast a start on the snapshots.
		for _, host := range holders[:restoredCount] {
			host.Crash()
			host.Start()
		}
		time.Sleep(time.Minute)
		requireBootCount(c, subjectVM, 1)
	}
	return holders, current
}

func TestSnapshotsOfSeveralVolumesServeNoOldData(t *testing.T) {
	for name, restoredCount := range map[string]int{"two-holders": 2, "all-holders": 3} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
				holders, current := startOnOldVolumes(c, restoredCount)
				for index, host := range holders {
					replaceDiskVolume(c, host, current[index])
				}
				restoreCluster(c)
			})
		})
	}
}

func TestRecoveryTrustsSnapshotsOfAllVolumes(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		holders, _ := startOnOldVolumes(c, 3)
		consentToProvenLoss(c, holders[0])
		c.WaitUntilConverged()
		crashAndCopyData(c.ListHosts())
		restoreCluster(c)
	})
}
