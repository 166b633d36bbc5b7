package simulation

import (
	"testing"
	"time"

	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
)

func TestStalledVolumeDoesNotBlockNextCloudNotice(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		host := c.ListHosts()[0]
		controller := host.GetNode().Controller
		host.SetStorageFault(StorageFault{IsHostStateStalled: true})
		go func() {
			controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Cordon: true}})
			controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Deadline: time.Now().Add(time.Minute)}})
		}()
		if time.Sleep(time.Second); controller.GetState().Deadline.IsZero() {
			t.Error("the host has no deadline")
		}
		host.SetStorageFault(StorageFault{})
		time.Sleep(time.Second)
		host.Crash()
		host.Start()
		if host.GetNode().Controller.GetState().Deadline.IsZero() {
			t.Error("the deadline was not saved after the stall")
		}
		host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{}})
	})
}
