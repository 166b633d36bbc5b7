package simulation

import (
	"testing"
	"time"
)

var fullLogFaults = []StorageFault{{IsLogFullAtWrite: true}, {IsLogFullAtSync: true}}

// planFullRaftVolumes fails the Raft log of some or all hosts. Each agent that writes to it exits until its volume has room again.
func (e *episode) planFullRaftVolumes() {
	hosts := e.drawHostOrder()
	for _, host := range hosts[:1+e.random.IntN(len(hosts))] {
		fault, outage := drawElement(e, fullLogFaults), e.drawOutage()
		e.addAction(func() {
			p := host.process.Load()
			host.SetStorageFault(fault)
			time.Sleep(outage)
			if host.SetStorageFault(StorageFault{}); p.hasLogError.Load() {
				p.waitForExit()
			}
			host.Start()
		})
	}
}

// waitForExit reports a violation if the agent outlasts an error of its Raft log by maxOutage.
func (p *process) waitForExit() {
	select {
	case <-p.ctx.Done():
	case <-time.After(maxOutage):
		p.cluster.reportViolation("the agent of %s still runs %v after an error of its Raft log", p.host.Name, maxOutage)
	}
}

func TestUpdateIsNotAcknowledgedWhileMostRaftVolumesAreFull(t *testing.T) {
	t.Parallel()
	for _, fault := range fullLogFaults {
		RunCluster(t, Options{HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
			createVMs(c, 1)
			leader := getVMHosts(c, subjectVM).leader
			vm, err := leader.GetVM(subjectVM)
			c.RequireNoError(err)
			for _, host := range listOtherHosts(c, leader) {
				host.SetStorageFault(fault)
			}
			if err := leader.IncrementLabel(vm); err == nil {
				t.Error("an update that only one of three voters could store was acknowledged")
			}
			if count := len(c.ListRunningHosts()); count != 1 {
				t.Errorf("%d agents run, expected only the one whose volume has room", count)
			}
			restoreCluster(c)
		})
	}
}
