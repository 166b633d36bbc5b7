package simulation

import (
	"fmt"
	"testing"
	"time"

	"evac/internal/agent"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/supervisor"
	"evac/internal/network/linksched"
)

// waitUntilStandbyFilled returns the holder that the API reports, once it has most pages.
func waitUntilStandbyFilled(c *Cluster, name string) (holder *Host) {
	c.t.Helper()
	c.WaitUntil(time.Minute, func() error {
		vm, err := getAPIHost(c).GetVM(name)
		if err != nil {
			return err
		}
		holder = c.FindHost(vm.StandbyHolder)
		for _, instance := range c.FindHost(vm.Host).GetNode().Supervisor.ListInstances() {
			if status := instance.Standby; instance.Record.Spec.Name == name && holder != nil && status.Holder == holder.GetID() && status.CurrentBytes > DefaultMemoryBytes/2 {
				return nil
			}
		}
		return fmt.Errorf("VM %s has no filled standby copy on host %q", name, vm.StandbyHolder)
	})
	time.Sleep(time.Second)
	return holder
}

func TestRevokedVMLandsOnItsHolderTwiceWithoutItsColdPages(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		for range 2 {
			holder, source := waitUntilStandbyFilled(c, subjectVM), getVMHosts(c, subjectVM).owner
			countSentBytes := func() int64 {
				return source.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{WithDetail: true}).Detail.SentBytes[linksched.ClassMigration]
			}
			c.RequireNoError(source.Revoke(testNotice))
			waitUntilReleased(c, testNotice, source)
			if owner := getVMHosts(c, subjectVM).owner; owner != holder || holder.Zone == source.Zone || countSentBytes() > DefaultMemoryBytes/2 {
				t.Fatalf("the VM moved from %s to %s with %d bytes; its holder was %s", source.Name, owner.Name, countSentBytes(), holder.Name)
			}
			source.EraseData()
			restoreCluster(c)
		}
		requireBootCount(c, subjectVM, 1)
		holder := waitUntilStandbyFilled(c, subjectVM)
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		c.WaitUntil(5*time.Second, func() error {
			if names := holder.GetNode().Standby.ListHeldCopies(); len(names) > 0 {
				return fmt.Errorf("%s still holds %v", holder.Name, names)
			}
			return nil
		})
	})
}

func TestEvacuationSurvivesFaultOfHolder(t *testing.T) {
	for name, injectFault := range map[string]func(c *Cluster, holder *Host){
		"crash":   func(_ *Cluster, holder *Host) { holder.Crash() },
		"revoked": func(c *Cluster, holder *Host) { c.RequireNoError(holder.Revoke(testNotice)) },
		"restart": func(_ *Cluster, holder *Host) {
			holder.ReplaceData(holder.CopyData())
			holder.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 1)
				// Neither host is in the VM's groups, so that only the standby copy is affected.
				replicas := getVMHosts(c, subjectVM).replicas
				setCordoned(c, true, replicas...)
				source := listOtherHosts(c, replicas...)[0]
				moveVM(c, subjectVM, source)
				holder := waitUntilStandbyFilled(c, subjectVM)
				setCordoned(c, false, replicas...)
				// A cordoned holder keeps its copies, but another host becomes the target.
				setCordoned(c, true, holder)
				c.RequireNoError(source.Revoke(testNotice))
				waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool {
					return status.DelegatedBytes > 0 && status.DelegatedBytes < DefaultMemoryBytes*3/4
				})
				injectFault(c, holder)
				c.WaitUntil(testNotice, func() error {
					if len(source.GetNode().Supervisor.ListInstances()) > 0 {
						return fmt.Errorf("%s still has a guest", source.Name)
					}
					return nil
				})
				source.EraseData()
				holder.EraseData()
				restoreCluster(c)
				requireBootCount(c, subjectVM, 1)
			})
		})
	}
}

func TestWithdrawnNoticeEndsQueuedMigrations(t *testing.T) {
	// A migration that adopts a resident copy is not queued.
	keepFilesOnly := func(_ *Host, config *agent.NodeConfig) { config.StandbyOptions.FilesOnly = true }
	runParallelCluster(t, Options{DiskBytes: 8 << 20, ConfigureNode: keepFilesOnly}, func(t *testing.T, c *Cluster) {
		names, source := createVMs(c, 5), c.ListHosts()[0]
		for _, name := range names {
			moveVM(c, name, source)
		}
		for _, name := range names {
			waitUntilStandbyFilled(c, name)
		}
		// A transfer then outlasts the interval between starts, which depends on the processor count.
		c.network.SetLatency(100*time.Millisecond, 100*time.Millisecond)
		controller := source.GetNode().Controller
		controller.ApplyChange(hostcontrol.Change{Drain: true})
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool {
			return status.Queued && status.Phase == supervisor.PhasePrecopy
		})
		controller.ApplyChange(hostcontrol.Change{Uncordon: true})
		c.network.SetLatency(100*time.Microsecond, time.Millisecond)
		c.WaitUntilConverged()
		if status := controller.GetStatus(hostcontrol.StatusRequest{}); status.VMCount == 0 || len(status.Migrations) > 0 {
			t.Errorf("%s has %d VMs and the migrations %+v", source.Name, status.VMCount, status.Migrations)
		}
	})
}
