package simulation

import (
	"testing"
	"time"
)

// crashCompleteHolders leaves subjectVM with its host and a majority of its voters. It returns the two crashed hosts.
func crashCompleteHolders(c *Cluster) []*Host {
	createVMs(c, 1)
	holders := getVMHosts(c, subjectVM).replicas
	moveVM(c, subjectVM, holders[0])
	holders = holders[1:]
	for _, host := range listOtherHosts(c, holders...) {
		host.SetReplicasStalled(true)
	}
	time.Sleep(20 * time.Second)
	c.oracle.forEachVM(subjectVM, func(vm *vmModel) { vm.mayRestart = false }) // The stalls must not justify a restart.
	for _, host := range holders {
		host.Crash()
	}
	for _, host := range c.ListRunningHosts() {
		host.SetReplicasStalled(false)
	}
	c.allowLossOfDisksWithoutHolder()
	return holders
}

func TestOracleAcceptsRestartAfterDiskIsLostWithItsHolders(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		holders := crashCompleteHolders(c)
		time.Sleep(time.Minute)
		for _, host := range holders {
			host.Start()
		}
		waitUntilBootCount(c, subjectVM, 2, ConvergenceTimeout)
		c.WaitUntilConverged()
	})
}

func TestOracleReportsRestartBeforeDiskIsReportedLost(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		holders := crashCompleteHolders(c)
		c.oracle.mu.Lock()
		guests := c.oracle.listGuestsLocked((*guest).isRunningLocked)
		c.oracle.mu.Unlock()
		requireViolations(c, func() {
			c.RequireNoError(guests[0].Close())
			for _, host := range holders {
				host.Start()
			}
			waitUntilBootCount(c, subjectVM, 2, ConvergenceTimeout)
		}, "restarted although no fault")
	})
}
