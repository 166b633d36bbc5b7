package simulation

import (
	"errors"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
)

// A creator has crashed before it created the VM group. The recovery finds its entry, or no replica of the shard.
func TestUnfinishedCreationLeavesNothingAfterCatalogRecovery(t *testing.T) {
	for name, survivorCount := range map[string]int{"survivor": 1, "no-survivor": 0} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
				hosts, vm := c.ListHosts(), ids.New[ids.VMID]()
				node, voters := hosts[0].GetNode(), listHostIDs(hosts)
				entry, err := node.API.Catalog.Register(t.Context(), catalog.Summary{Record: vmrecord.Record{ID: vm, Spec: vmrecord.Spec{Name: subjectVM}}, Voters: voters}, 0)
				c.RequireNoError(err)
				c.RequireNoError(node.Disks.CreateDisk(t.Context(), vm, DefaultDiskBytes, voters, voters...))
				c.RequireNoError(addressrecord.Type.Create(t.Context(), node.Groups, vm, voters, addressrecord.Record{Address: entry.Record.Address}))
				for _, host := range hosts[survivorCount:] {
					host.Crash()
				}
				c.AddHost()
				time.Sleep(gossipTimeout)
				requireRecovery(c, "")
				restoreCluster(c)
			})
		})
	}
}

// Only the gateways know of the earlier recoveries. The returning VM was stopped cleanly, so it waits for no lease.
func TestVMThatReturnsAfterLossOfAllAgentsDoesNotBootUnderReusedName(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 1, GroupSize: 3, AllowWaitingVMs: true}, func(t *testing.T, c *Cluster) {
		replaceAllHosts := func() *Host {
			for _, host := range c.ListHosts() {
				host.Crash()
			}
			added := c.AddHost()
			time.Sleep(gossipTimeout)
			requireRecovery(c, "")
			time.Sleep(3 * time.Second)
			return added
		}
		c.ListHosts()[0].Terminate()
		former := replaceAllHosts()
		c.RequireNoError(former.CreateVM(newSubjectSpec()))
		c.RequireNoError(former.StopVM(subjectVM))
		former.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Drain: true}}) // A restart ends it.
		c.RequireNoError(former.StartVM(subjectVM))

		current := replaceAllHosts()
		c.RequireNoError(current.CreateVM(&evacv1.VMSpec{Name: subjectVM}))
		expectedID := getSubjectID(c)
		restoreCluster(c)
		if id := getSubjectID(c); id != expectedID {
			t.Errorf("VM %s has the name, expected %s", id, expectedID)
		}
	})
}

// A restarted leader publishes before it has applied the destruction in its log, to a recovered catalog
// that lacks the tombstone.
func TestSummaryOfDestroyedGroupRestoresNoEntry(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		node, voters, vm := getAPIHost(c).GetNode(), listHostIDs(c.ListHosts()), ids.New[ids.VMID]()
		node.Groups.AddHints(vm.GetGroup(ids.KindVM), voters)
		c.RequireNoError(node.Groups.PurgeGroup(t.Context(), vm.GetGroup(ids.KindVM), voters))
		record := vmrecord.Record{ID: vm, Spec: vmrecord.Spec{Name: subjectVM}, Revision: 5, Intent: vmrecord.IntentDeleted}
		if err := node.API.Catalog.PublishVM(t.Context(), catalog.Summary{Record: record, Voters: voters}); !errors.Is(err, multiraft.ErrGroupNotFound) {
			t.Errorf("PublishVM returned %v, expected ErrGroupNotFound", err)
		}
		c.WaitUntilConverged()
	})
}

// The creator is cut off from the voters after it has created the groups, which may have booted a guest.
func TestAbandonedCreationKeepsItsNameUntilItsGroupsAreDestroyed(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		c.DisableRelays()
		hosts, vm, spec := c.ListHosts(), ids.New[ids.VMID](), vmrecord.Spec{Name: subjectVM, DiskBytes: DefaultDiskBytes}
		node, voters := hosts[0].GetNode(), listHostIDs(hosts[3:])
		entry, err := node.API.Catalog.Register(t.Context(), catalog.Summary{Record: vmrecord.Record{ID: vm, Spec: spec}, Voters: voters}, 0)
		c.RequireNoError(err)
		record := vmrecord.NewRecord(vm, spec, entry.Record.Address, vmrecord.Owner{}, time.Now())
		record.Intent = vmrecord.IntentStopped
		c.RequireNoError(node.Disks.CreateDisk(t.Context(), vm, DefaultDiskBytes, voters, voters...))
		c.RequireNoError(addressrecord.Type.Create(t.Context(), node.Groups, vm, voters, addressrecord.Record{Address: record.Address}))
		c.RequireNoError(vmrecord.Type.Create(t.Context(), node.Groups, vm, voters, record))
		separateHost(c, hosts[0].GetID(), voters...)
		if node.Reconciler.Provisioner.ResolveCreation(t.Context(), entry) == nil {
			t.Error("ResolveCreation succeeded although no voter answers")
		}
		if entry, err = node.API.Catalog.GetEntry(t.Context(), subjectVM); entry.State != catalog.EntryAbandoned {
			t.Errorf("GetEntry returned state %d and %v, expected an abandoned entry", entry.State, err)
		}
		restoreCluster(c)
	})
}
