package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/operator/apiserver"
)

func countLedGroups(host *Host, kind ids.GroupKind) int {
	return len(slices.DeleteFunc(host.GetNode().API.Groups.ListLocalGroups(), func(info multiraft.GroupInfo) bool { return !info.IsLeader || info.Group.Kind != kind }))
}

func TestFirstLeaderOfANewVMHoldsNoDiskReplicaAndStays(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		api := getAPIHost(c)
		c.RequireNoError(api.CreateVM(&evacv1.VMSpec{Name: "new"}))
		first, err := api.GetVM("new")
		c.RequireNoError(err)
		time.Sleep(5 * time.Second)
		later, err := api.GetVM("new")
		c.RequireNoError(err)
		leader := first.Groups[0].Leader
		if slices.ContainsFunc(first.DiskReplicas, func(replica *evacv1.DiskReplica) bool { return replica.Host == leader }) ||
			slices.ContainsFunc(later.Groups, func(group *evacv1.Group) bool { return group.Leader != leader }) {
			t.Errorf("the first leader %s of the replicas %v is followed by %v, expected one leader without a replica", leader, first.DiskReplicas, later.Groups)
		}
	})
}

func TestListingDoesNotWaitForASilentLeaderThatItsFollowersKnow(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		name := createVMs(c, 1)[0]
		leader := c.ListHosts()[slices.IndexFunc(c.ListHosts(), func(host *Host) bool { return countLedGroups(host, ids.KindVM) > 0 })]
		api := getAPIHost(c, leader)
		entry, err := api.GetNode().API.Catalog.GetEntry(t.Context(), name)
		c.RequireNoError(err)
		c.network.SetBlocked(leader.GetID(), api.GetID(), true)
		startTime := time.Now()
		outages, err := api.GetNode().API.Cluster.FindOutages(t.Context(), entry)
		if elapsed := time.Since(startTime); err != nil || len(outages) > 0 || elapsed > 200*time.Millisecond {
			t.Errorf("the outages are %v with error %v after %v, expected none within 200ms", outages, err, elapsed)
		}
	})
}

func TestRepeatedListingShowsEveryChange(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		names, api := createVMs(c, 3), getAPIHost(c)
		requireListing := func(expected string) {
			t.Helper()
			response, err := CallAPI(api, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
			c.RequireNoError(err)
			var updateCounts []int
			for _, vm := range response.Vms {
				updateCounts = append(updateCounts, getUpdateCount(vm.Spec.Labels))
			}
			if actual := fmt.Sprint(updateCounts); actual != expected {
				t.Errorf("the listed VMs have the update counts %s, expected %s", actual, expected)
			}
		}
		requireListing("[0 0 0]")
		other := getAPIHost(c, api)
		vm, err := other.GetVM(names[1])
		c.RequireNoError(err)
		c.RequireNoError(other.IncrementLabel(vm))
		requireListing("[0 1 0]")
		c.RequireNoError(other.DeleteVM(names[0]))
		requireListing("[1 0]")
	})
}
